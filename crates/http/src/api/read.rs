//! Reads. Events come in pages, each with the position just after it, from which any host can go on.

use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{ReadOptions, Start, parse_time};
use anabranch_model::{Error, KeyShare, Resource, Result, Right, Token};
use anabranch_platform::Env;
use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use serde::Deserialize;

use super::caller::{DEADLINE, Target};
use super::pages::{Chunk, Ending, Pages};
use super::source::Source;
use super::{Gateway, Parameters, read_ahead};
use crate::failure::{Answer, Failure};
use crate::json::{either, invalid};

const DEFAULT_PAGE_EVENTS: usize = 1000;
/// A position can be far larger than an event, so a follower's page waits this long for more.
const GATHER: Duration = Duration::from_millis(10);
/// For a time, or for a key's latest event. Either would wait for ever for a host that is away.
const LONGEST_SEARCH: Duration = Duration::from_secs(30);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Options {
    from: Option<String>,
    until: Option<String>,
    share: Option<String>,
    key: Option<String>,
    key_base64: Option<String>,
    #[serde(default)]
    latest: bool,
    #[serde(default)]
    rewind: bool,
    limit: Option<std::num::NonZeroUsize>,
}

/// One page, which stops at `until`, or at a cut that is taken now.
pub async fn page(
    State(gateway): State<Arc<Gateway>>,
    target: Target,
    Parameters(options): Parameters<Options>,
) -> Answer<Response> {
    let is_search = options.key.is_some() || options.key_base64.is_some();
    let mut pages = open(&gateway, &target, options, false).await?;
    let start = pages.position();
    let Chunk { text, ending } = pages.next().await.map_err(Failure::harmless)?;
    let body = match ending {
        // A search may look through a long stream for many pages before it finds anything.
        Some(Ending::Empty) if !is_search || pages.position() == start => {
            let reason = "no host has answered, or slower readers have all the room for large events";
            return Err(Error::Unavailable(reason.into()).into());
        }
        Some(ending) => {
            end_page(&gateway, pages, ending);
            Body::from(text)
        }
        None => Body::from_stream(
            stream::iter([Ok(text)]).chain(stream::try_unfold(Some((gateway, pages)), rest_of_page)),
        ),
    };
    Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
}

type Unfinished = Option<(Arc<Gateway>, Pages)>;

async fn rest_of_page(unfinished: Unfinished) -> Result<Option<(Vec<u8>, Unfinished)>> {
    let Some((gateway, mut pages)) = unfinished else { return Ok(None) };
    let Chunk { text, ending } = pages.next().await?;
    let Some(ending) = ending else { return Ok(Some((text, Some((gateway, pages))))) };
    end_page(&gateway, pages, ending);
    Ok(Some((text, None)))
}

fn end_page(gateway: &Gateway, pages: Pages, ending: Ending) {
    if let Some((source, limit)) = pages.into_source().filter(|_| ending == Ending::More) {
        gateway.idle_sources.keep(&gateway.env, source, limit);
    }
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
async fn further_lines(pages: Option<Pages>) -> Result<Option<(Vec<u8>, Option<Pages>)>> {
    let Some(mut pages) = pages else { return Ok(None) };
    match pages.next().await {
        Ok(Chunk { text, ending }) => Ok(Some((text, (ending != Some(Ending::Done)).then_some(pages)))),
        Err(error) if pages.is_within_page() => Err(error),
        Err(error) => Ok(Some((format!("{}\n", Failure::harmless(error).json()).into(), None))),
    }
}

async fn open(gateway: &Gateway, target: &Target, options: Options, follows: bool) -> Answer<Pages> {
    target.require(Right::Read)?;
    target.admitted.take(Resource::HttpReaders, 1)?;
    let (stream, last_cut) = target.open_to_read().await?;
    // A position of another version or cluster is the request's fault, and not the server's.
    let position = async |mut tokens: Vec<Token>, rewinds: bool| {
        let checked = async {
            if rewinds {
                for token in &mut tokens {
                    let own = token.position_in(stream.id(), stream.name())?;
                    *token = target.caller.client.rewind_position(own).await?.into();
                }
            }
            let position =
                target.caller.client.join_tokens(tokens).await?.position_in(stream.id(), stream.name())?;
            stream.require_position(&position).await.map(|()| position)
        };
        match checked.await {
            Err(error @ Error::WrongCluster { .. }) => Err(invalid(error)),
            checked => checked,
        }
    };
    let from = match options.from.as_deref() {
        None | Some("head") => Start::Head,
        Some("tail") => Start::Tail,
        Some(text) => match (tokens(text), parse_time(text, gateway.env.wall_clock())) {
            (Ok(tokens), _) => Start::At(position(tokens, options.rewind).await?),
            (_, Ok(time)) => Start::Time(time),
            (Err(error), _) => {
                return Err(invalid(format!(
                    "{error}, nor head or tail, nor a time such as 2027-01-08T18:00:00Z"
                ))
                .into());
            }
        },
    };
    let until = match options.until {
        Some(text) => Some(position(tokens(&text).map_err(invalid)?, false).await?),
        None => None,
    };
    let key = either("key", options.key, options.key_base64)?;
    if key.is_some() && options.share.is_some() {
        return Err(invalid("give either `key` or `share`").into());
    }
    if options.latest && (key.is_none() || follows) {
        return Err(invalid("`latest` is for a page of one `key`").into());
    }
    let keys = options.share.as_deref().unwrap_or("0/1").parse::<KeyShare>()?.keys();
    let wanted = ReadOptions {
        from,
        until_or_later: until.is_none() && !follows,
        until,
        keys,
        key,
        buffer_bytes: read_ahead::SPARE_BYTES_PER_READER as u32,
        ..ReadOptions::default()
    };
    let allowance = gateway.read_ahead.allowance(&target.admitted);
    let limit = options.limit.map_or(DEFAULT_PAGE_EVENTS, usize::from);
    let open = async {
        if options.latest {
            return Source::open_at_last(stream, wanted, allowance, last_cut).await;
        }
        match gateway.idle_sources.take(&wanted, limit, &last_cut, &target.admitted) {
            Some(source) => Ok(source),
            None => Source::open(stream, wanted, allowance, last_cut).await,
        }
    };
    let source = search(&gateway.env, open).await?;
    Ok(Pages::new(&gateway.env, &target.admitted, source, limit, if follows { GATHER } else { DEADLINE }))
}

pub async fn search<T>(env: &Env, search: impl Future<Output = Result<T>>) -> Answer<T> {
    let late = || Error::Unavailable("the search has not ended in time".into());
    env.timeout(LONGEST_SEARCH, search).await.ok_or_else(late)?.map_err(Failure::harmless)
}

/// The positions of several shares may be given together, with commas between them.
fn tokens(text: &str) -> Result<Vec<Token>> {
    text.split(',').map(str::parse).collect()
}
