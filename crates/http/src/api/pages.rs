//! Makes pages of a reader's events, a chunk at a time and only as fast as they are sent.
//!
//! JSON can be six times as large as an event, so neither a page nor a large event is ever held as text.

use std::time::Duration;

use anabranch_client::{Position, StoredEvent};
use anabranch_model::{Error, Result, Token};
use anabranch_platform::Env;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};

use super::caller::DEADLINE;
use super::source::Source;
use crate::admission::Admitted;
use crate::json::{self, Unwritten};

const FULL_PAGE_BYTES: usize = 1 << 20;
const FULL_CHUNK_BYTES: usize = 64 << 10;
const BEGINNING: &str = r#"{"events":["#;

pub struct Pages {
    env: Env,
    source: Source,
    limit: usize,
    /// How long a page that has an event waits for more.
    gather: Duration,
    revoked: Shared<BoxFuture<'static, ()>>,
    /// The page that has been begun.
    page: Option<Page>,
    /// What is left of its last event.
    rest: Option<Unwritten>,
    /// It came after some events. Their page is ended as any other, and this is given next.
    failure: Option<Error>,
}

struct Page {
    events: usize,
    bytes: usize,
    alarm: BoxFuture<'static, ()>,
}

pub struct Chunk {
    pub text: Vec<u8>,
    /// `None` unless it ends a page.
    pub ending: Option<Ending>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    /// No event came in time. Sending such a page also finds out a follower that has vanished.
    Empty,
    More,
    Done,
}

impl Pages {
    pub fn new(env: &Env, admitted: &Admitted, source: Source, limit: usize, gather: Duration) -> Self {
        let (env, revoked) = (env.clone(), admitted.revoked());
        Self { env, source, limit, gather, revoked, page: None, rest: None, failure: None }
    }

    /// It tells where the reader starts.
    pub fn empty_page(&self) -> Vec<u8> {
        format!("{BEGINNING}{}", self.end(Ending::Empty)).into()
    }

    /// Between pages, unless it has failed.
    pub fn into_source(self) -> Option<Source> {
        self.failure.is_none().then_some(self.source)
    }

    pub fn position(&self) -> Position {
        self.source.reader.position()
    }

    /// Whether a page has been begun, and not ended.
    pub fn is_within_page(&self) -> bool {
        self.page.is_some()
    }

    /// An error comes between pages, unless the token is revoked in the middle of an event.
    pub async fn next(&mut self) -> Result<Chunk> {
        self.failure.take().map_or(Ok(()), Err)?;
        if self.rest.is_some() && self.revoked.clone().now_or_never().is_some() {
            return Err(revocation());
        }
        let mut text = Vec::new();
        while text.len() < FULL_CHUNK_BYTES {
            let before = text.len();
            if let Some((page, rest)) = self.page.as_mut().zip(self.rest.take()) {
                self.rest = rest.write_piece(&mut text);
                page.bytes += text.len() - before;
                continue;
            }
            // A chunk's first event is waited for, so that a revocation or a late page is noticed once for each chunk.
            let at_hand = (before > 0 && self.has_room()).then(|| self.source.reader.buffered_event());
            let next = match at_hand.flatten() {
                Some(event) => Ok(Ok(event)),
                None => self.next_event().await,
            };
            let ending = match (next, self.page.is_some()) {
                (Ok(Ok(event)), is_begun) => {
                    text.extend(if is_begun { "," } else { BEGINNING }.as_bytes());
                    self.rest = json::write_first_piece(event, &mut text);
                    let begin = || Page { events: 0, bytes: 0, alarm: self.env.sleep(self.gather) };
                    let page = self.page.get_or_insert_with(begin);
                    (page.events, page.bytes) = (page.events + 1, page.bytes + text.len() - before);
                    continue;
                }
                (Ok(Err(ending)), _) => ending,
                (Err(error), false) => return Err(error),
                (Err(error), true) => {
                    self.failure = Some(error);
                    Ending::More
                }
            };
            text.extend(if self.page.take().is_some() { "" } else { BEGINNING }.as_bytes());
            text.extend(self.end(ending).as_bytes());
            return Ok(Chunk { text, ending: Some(ending) });
        }
        Ok(Chunk { text, ending: None })
    }

    fn has_room(&self) -> bool {
        self.page.as_ref().is_none_or(|page| page.events < self.limit && page.bytes < FULL_PAGE_BYTES)
    }

    /// Or why the page ends here.
    async fn next_event(&mut self) -> Result<Result<StoredEvent, Ending>> {
        if !self.has_room() {
            return Ok(Err(Ending::More));
        }
        let (alarm, if_late) = match &mut self.page {
            None => (&mut self.env.sleep(DEADLINE), Ending::Empty),
            Some(page) => (&mut page.alarm, Ending::More),
        };
        tokio::select! {
            biased;
            () = self.revoked.clone() => Err(revocation()),
            event = self.source.next_event() => Ok(event?.ok_or(Ending::Done)),
            () = alarm => Ok(Err(if_late)),
        }
    }

    fn end(&self, ending: Ending) -> String {
        let (position, done) = (Token::from(self.position()), ending == Ending::Done);
        format!("],\"position\":\"{position}\",\"done\":{done}}}\n")
    }
}

fn revocation() -> Error {
    Error::Denied("the token has been revoked".into())
}
