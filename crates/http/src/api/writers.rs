//! Opens and forgets named writers.
//!
//! A host may be paused with a request in hand, and carry it out long after its sender has repeated it elsewhere. So a
//! request that appends or forgets says which generation of the writer it means, and only opening begins a new one.

use std::fmt;

use anabranch_client::Stream;
use anabranch_model::{Error, Result, Right, StreamId, WriterGeneration};
use axum::Json;
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::json;

use super::Parameters;
use super::caller::Target;
use crate::failure::Answer;
use crate::json::invalid;

/// A request has only its stream's name, which another stream may have taken since. So this says which stream it is.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "String")]
pub struct Generation(StreamId, WriterGeneration);

impl Generation {
    pub fn within(self, stream: &Stream) -> Result<WriterGeneration> {
        (self.0 == stream.id()).then_some(self.1).ok_or(Error::WriterForgotten)
    }
}

impl fmt::Display for Generation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.0, self.1)
    }
}

impl TryFrom<String> for Generation {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let parse = || {
            let (stream, generation) = text.split_once('-')?;
            Some(Self(StreamId(stream.parse().ok()?), WriterGeneration(generation.parse().ok()?)))
        };
        parse().ok_or("give the generation that opening the writer returned")
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Open {
    writer: String,
}

pub async fn open(target: Target, Parameters(Open { writer }): Parameters<Open>) -> Answer {
    if writer.is_empty() {
        return Err(invalid("`writer` is empty").into());
    }
    target.require(Right::Write)?;
    let stream = target.open().await?;
    let generation = Generation(stream.id(), stream.named_writer(&writer).await?.generation());
    Ok(Json(json!({ "generation": generation.to_string() })))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Forget {
    writer: String,
    generation: Generation,
}

pub async fn forget(
    target: Target,
    Parameters(Forget { writer, generation }): Parameters<Forget>,
) -> Answer<StatusCode> {
    target.require(Right::Write)?;
    let stream = target.open().await?;
    // A deleted stream's writers were forgotten with it.
    if let Ok(generation) = generation.within(&stream) {
        stream.forget_writer_generation(&writer, generation).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}
