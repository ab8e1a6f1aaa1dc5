//! Opens, forgets and unlocks named writers.
//!
//! A host may be paused with a request in hand, and carry it out long after its sender has repeated it elsewhere. So a
//! request that appends or forgets says which generation of the writer it means, and only opening begins a new one.

pub use anabranch_model::GenerationInStream as Generation;
use anabranch_model::Right;
use axum::Json;
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::json;

use super::Parameters;
use super::caller::Target;
use crate::failure::Answer;
use crate::json::invalid;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Open {
    writer: String,
    generation: Option<Generation>,
}

pub async fn open(target: Target, Parameters(Open { writer, generation }): Parameters<Open>) -> Answer {
    if writer.is_empty() {
        return Err(invalid("`writer` is empty").into());
    }
    target.require(Right::Write)?;
    let stream = target.open().await?;
    let opened = match generation {
        Some(generation) => stream.resume_writer(&writer, generation).await?,
        None => stream.named_writer(&writer).await?,
    };
    Ok(Json(json!({ "generation": opened.generation().to_string() })))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Forget {
    writer: String,
    generation: Generation,
    #[serde(default)]
    force: bool,
}

pub async fn forget(
    target: Target,
    Parameters(Forget { writer, generation, force }): Parameters<Forget>,
) -> Answer<StatusCode> {
    target.require(Right::Write)?;
    target.open().await?.forget_writer_with(&writer, Some(generation), force.into()).await?;
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Unlock {
    writer: String,
}

pub async fn unlock(target: Target, Parameters(Unlock { writer }): Parameters<Unlock>) -> Answer<StatusCode> {
    target.require(Right::Write)?;
    target.open().await?.unlock_writer(&writer).await?;
    Ok(StatusCode::NO_CONTENT)
}
