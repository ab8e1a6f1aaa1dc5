//! Reads. Events come in pages, each with the position just after it, from which any host can go on.

use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{ReadOptions, Start};
use anabranch_model::{Error, KeyShare, Position, Resource, Result, Right, Token};
use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use serde::Deserialize;

use super::caller::{DEADLINE, Target};
use super::pages::{Chunk, Ending, Pages};
use super::{Gateway, Parameters, read_ahead};
use crate::failure::{Answer, Failure};
use crate::json::invalid;

const DEFAULT_PAGE_EVENTS: usize = 1000;
/// A position can be far larger than an event, so a follower's page waits this long for more.
const GATHER: Duration = Duration::from_millis(10);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Options {
    from: Option<String>,
    until: Option<String>,
    share: Option<String>,
    limit: Option<std::num::NonZeroUsize>,
}

/// One page, which stops at `until`, or at a cut that is taken now.
pub async fn page(
    State(gateway): State<Arc<Gateway>>,
    target: Target,
    Parameters(options): Parameters<Options>,
) -> Answer<Response> {
    let mut pages = open(&gateway, &target, options, false).await?;
    let Chunk { text, ending } = pages.next().await.map_err(Failure::harmless)?;
    let body = match ending {
        Some(Ending::Empty) => {
            let reason = "no host has answered, or slower readers have all the room for large events";
            return Err(Error::Unavailable(reason.into()).into());
        }
        Some(_) => Body::from(text),
        None => {
            Body::from_stream(stream::iter([Ok(text)]).chain(stream::try_unfold(Some(pages), rest_of_page)))
        }
    };
    Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
}

async fn rest_of_page(pages: Option<Pages>) -> Result<Option<(String, Option<Pages>)>> {
    let Some(mut pages) = pages else { return Ok(None) };
    let Chunk { text, ending } = pages.next().await?;
    Ok(Some((text, ending.is_none().then_some(pages))))
}

/// A page on each line, as events come. The first is empty, and tells where the reader starts.
pub async fn follow(
    State(gateway): State<Arc<Gateway>>,
    target: Target,
    Parameters(options): Parameters<Options>,
) -> Answer<Response> {
    let pages = open(&gateway, &target, options, true).await?;
    let lines = stream::iter([Ok(pages.empty_page())]).chain(stream::try_unfold(Some(pages), further_lines));
    Ok(([(header::CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)).into_response())
}

/// An error breaks the connection, so that half a page is not taken for the end.
async fn further_lines(pages: Option<Pages>) -> Result<Option<(String, Option<Pages>)>> {
    let Some(mut pages) = pages else { return Ok(None) };
    match pages.next().await {
        Ok(Chunk { text, ending }) => Ok(Some((text, (ending != Some(Ending::Done)).then_some(pages)))),
        Err(error) if pages.is_within_page() => Err(error),
        Err(error) => Ok(Some((format!("{}\n", Failure::harmless(error).json()), None))),
    }
}

async fn open(gateway: &Gateway, target: &Target, options: Options, follows: bool) -> Answer<Pages> {
    target.require(Right::Read)?;
    target.admitted.take(Resource::HttpReaders, 1)?;
    let stream = target.open().await?;
    // A position of another version or cluster is the request's fault, and not the server's.
    let position = |token: Token| match token.position_in(stream.id(), stream.name())? {
        Position { cluster: Some(found), .. } if found != target.caller.client.cluster() => {
            let (what, expected) = ("that cut or position".into(), target.caller.client.cluster());
            Err(invalid(Error::WrongCluster { what, found, expected }))
        }
        position => Ok(position),
    };
    let from = match options.from.as_deref() {
        None | Some("head") => Start::Head,
        Some("tail") => Start::Tail,
        Some(text) => {
            Start::At(position(joined(text).map_err(|error| invalid(format!("{error}, nor head or tail")))?)?)
        }
    };
    let until = match options.until {
        Some(text) => Some(position(joined(&text).map_err(invalid)?)?),
        None if follows => None,
        None => Some(stream.tail().await.map_err(Failure::harmless)?),
    };
    let keys = options.share.as_deref().unwrap_or("0/1").parse::<KeyShare>()?.keys();
    let wanted = ReadOptions {
        from,
        until,
        keys,
        buffer_bytes: read_ahead::OWN_BYTES as u32,
        ..ReadOptions::default()
    };
    let allowance = gateway.read_ahead.allowance(&target.admitted);
    let reader = stream.reader_within(wanted, allowance).await.map_err(Failure::harmless)?;
    let limit = options.limit.map_or(DEFAULT_PAGE_EVENTS, usize::from);
    Ok(Pages::new(&gateway.env, &target.admitted, reader, limit, if follows { GATHER } else { DEADLINE }))
}

/// The positions of several shares may be given together, with commas between them.
fn joined(text: &str) -> Result<Token> {
    match text.contains(',') {
        true => Token::join(&text.split(',').map(str::parse).collect::<Result<Vec<_>>>()?),
        false => text.parse(),
    }
}
