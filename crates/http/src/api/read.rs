//! Reads. Events come in pages, each with the position just after it, from which any host can go on.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{ReadOptions, Reader, Start, Stream};
use anabranch_model::{Error, Resource, Result, Token};
use anabranch_platform::Env;
use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use serde::Deserialize;

use super::admission::Admitted;
use super::caller::{DEADLINE, Target};
use super::{Gateway, Parameters};
use crate::failure::{Answer, Failure};
use crate::json::{self, invalid};

const READ_AHEAD_BYTES: u32 = 1 << 20;
const FULL_PAGE_BYTES: usize = 1 << 20;
const DEFAULT_PAGE_EVENTS: usize = 1000;
/// A position can be far larger than an event, so a follower's page waits this long for more.
const GATHER: Duration = Duration::from_millis(10);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Options {
    from: Option<String>,
    until: Option<String>,
    limit: Option<std::num::NonZeroUsize>,
}

/// One page, which stops at `until`, or at a cut that is taken now.
pub async fn page(
    State(gateway): State<Arc<Gateway>>,
    admitted: Admitted,
    target: Target,
    Parameters(options): Parameters<Options>,
) -> Answer<Response> {
    let read = async |stream| {
        let mut pages = Pages::open(&gateway, admitted, &stream, options, false).await?;
        match pages.next(DEADLINE).await? {
            page if page.events.is_empty() && !page.done => {
                Err(Error::Unavailable("no host has answered".into()))
            }
            page => Ok((pages.render(&page), pages.admitted)),
        }
    };
    let (page, admitted) = read(target.open().await?).await.map_err(Failure::harmless)?;
    // The room is held for as long as the page is, however slowly that is taken.
    let body = bytes::Bytes::from_owner(Held(page, admitted));
    Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
}

/// A page on each line, as events come. The first is empty, and tells where the reader starts.
pub async fn follow(
    State(gateway): State<Arc<Gateway>>,
    admitted: Admitted,
    target: Target,
    Parameters(options): Parameters<Options>,
) -> Answer<Response> {
    let pages = Pages::open(&gateway, admitted, &target.open().await?, options, true)
        .await
        .map_err(Failure::harmless)?;
    let first = pages.render(&Page::default());
    let rest = stream::unfold(Some(pages), async |pages| {
        let mut pages = pages?;
        Some(match pages.next(GATHER).await {
            Ok(page) => (pages.render(&page), (!page.done).then_some(pages)),
            Err(error) => (format!("{}\n", Failure::harmless(error).json()), None),
        })
    });
    let lines = stream::iter([first]).chain(rest).map(Ok::<_, Infallible>);
    Ok(([(header::CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)).into_response())
}

struct Held(String, #[expect(dead_code, reason = "it is given back when dropped")] Admitted);

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        self.0.as_bytes()
    }
}

#[derive(Default)]
struct Page {
    events: Vec<String>,
    done: bool,
}

struct Pages {
    env: Env,
    reader: Reader,
    limit: usize,
    admitted: Admitted,
}

impl Pages {
    async fn open(
        gateway: &Gateway,
        admitted: Admitted,
        stream: &Stream,
        options: Options,
        follows: bool,
    ) -> Result<Self> {
        admitted.take(Resource::HttpReaders, 1)?;
        let position = |token: Token| token.position_in(stream.id(), stream.name());
        let from = match options.from.as_deref() {
            None | Some("head") => Start::Head,
            Some("tail") => Start::Tail,
            Some(text) => Start::At(position(
                text.parse().map_err(|error| invalid(format!("{error}, nor head or tail")))?,
            )?),
        };
        let until = match options.until {
            Some(text) => Some(position(text.parse()?)?),
            None if follows => None,
            None => Some(stream.tail().await?),
        };
        let wanted = ReadOptions { from, until, buffer_bytes: READ_AHEAD_BYTES, ..ReadOptions::default() };
        let limit = options.limit.map_or(DEFAULT_PAGE_EVENTS, usize::from);
        Ok(Self { env: gateway.env.clone(), reader: stream.reader(wanted).await?, limit, admitted })
    }

    /// Empty if no event comes in time, which also finds out a follower that has vanished.
    async fn next(&mut self, gather: Duration) -> Result<Page> {
        let (mut page, mut bytes, mut alarm) = (Page::default(), 0, self.env.sleep(DEADLINE));
        while page.events.len() < self.limit && bytes < FULL_PAGE_BYTES && !page.done {
            let event = tokio::select! {
                biased;
                event = self.reader.next_event() => event?.as_ref().map(json::event),
                () = &mut alarm => break,
            };
            if page.events.is_empty() {
                alarm = self.env.sleep(gather);
            }
            (bytes, page.done) = (bytes + event.as_ref().map_or(0, String::len), event.is_none());
            page.events.extend(event);
        }
        Ok(page)
    }

    fn render(&self, Page { events, done }: &Page) -> String {
        let (events, position) = (events.join(","), Token::from(self.reader.position()));
        format!("{{\"events\":[{events}],\"position\":\"{position}\",\"done\":{done}}}\n")
    }
}
