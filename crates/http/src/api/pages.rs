//! Makes pages of a reader's events, a chunk at a time and only as fast as they are sent.
//!
//! JSON can be six times as large as an event, so no large event is ever held as text, and a page only as a [draft](super::draft).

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
pub const FULL_CHUNK_BYTES: usize = 64 << 10;
const BEGINNING: &str = r#"{"events":["#;

pub struct Pages {
    env: Env,
    source: Source,
    /// How long a page that has an event waits for more.
    gather: Duration,
    revoked: Shared<BoxFuture<'static, ()>>,
    filling: Filling,
    /// Ends the page that has been begun.
    alarm: Option<BoxFuture<'static, ()>>,
    /// It came after some events. Their page is ended as any other, and this is given next.
    failure: Option<Error>,
}

/// How full a page is.
pub struct Filling {
    pub limit: usize,
    events: usize,
    bytes: usize,
    /// What is left of its last event.
    pub rest: Option<Unwritten>,
}

impl Filling {
    pub fn new(limit: usize) -> Self {
        Self { limit, events: 0, bytes: 0, rest: None }
    }

    pub fn has_room(&self) -> bool {
        self.events < self.limit && self.bytes < FULL_PAGE_BYTES
    }

    pub fn add(&mut self, event: StoredEvent, text: &mut Vec<u8>) {
        let before = text.len();
        text.extend(if self.events > 0 { "," } else { BEGINNING }.as_bytes());
        self.rest = json::write_first_piece(event, text);
        (self.events, self.bytes) = (self.events + 1, self.bytes + text.len() - before);
    }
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
    pub fn new(env: &Env, admitted: &Admitted, mut source: Source, limit: usize, gather: Duration) -> Self {
        let (env, revoked) = (env.clone(), admitted.revoked());
        let mut filling = Filling::new(limit);
        source.draft.iter_mut().for_each(|draft| std::mem::swap(&mut draft.filling, &mut filling));
        Self { env, source, gather, revoked, filling, alarm: None, failure: None }
    }

    /// It tells where the reader starts.
    pub fn empty_page(&self) -> Vec<u8> {
        format!("{BEGINNING}{}", page_end(self.source.start(), Ending::Empty)).into()
    }

    /// Between pages, unless it has failed. It also gives their limit.
    pub fn into_source(self) -> Option<(Source, usize)> {
        self.failure.is_none().then_some((self.source, self.filling.limit))
    }

    pub fn position(&self) -> Position {
        self.source.reader.position()
    }

    /// Whether a page has been begun, and not ended.
    pub fn is_within_page(&self) -> bool {
        self.filling.events > 0
    }

    /// An error comes between pages, unless the token is revoked in the middle of an event or a draft.
    pub async fn next(&mut self) -> Result<Chunk> {
        self.failure.take().map_or(Ok(()), Err)?;
        let drafted = self.source.draft.as_mut().and_then(|draft| draft.chunks.pop_front());
        let drafted = drafted.map(|(text, _)| text).filter(|text| !text.is_empty());
        if (drafted.is_some() || self.filling.rest.is_some()) && self.revoked.clone().now_or_never().is_some()
        {
            return Err(revocation());
        }
        if let Some(text) = drafted {
            return Ok(Chunk { text, ending: None });
        }
        let mut text = Vec::new();
        while text.len() < FULL_CHUNK_BYTES {
            let before = text.len();
            if let Some(rest) = self.filling.rest.take() {
                self.filling.rest = rest.write_piece(&mut text);
                self.filling.bytes += text.len() - before;
                continue;
            }
            // A chunk's first event is waited for, so that a revocation or a late page is noticed once for each chunk.
            let at_hand =
                (before > 0 && self.filling.has_room()).then(|| self.source.reader.buffered_event());
            let next = match at_hand.flatten() {
                Some(event) => Ok(Ok(event)),
                None => self.next_event().await,
            };
            let ending = match (next, self.is_within_page()) {
                (Ok(Ok(event)), _) => {
                    self.filling.add(event, &mut text);
                    continue;
                }
                (Ok(Err(ending)), _) => ending,
                (Err(error), false) => return Err(error),
                (Err(error), true) => {
                    self.failure = Some(error);
                    Ending::More
                }
            };
            text.extend(if self.is_within_page() { "" } else { BEGINNING }.as_bytes());
            (self.filling, self.alarm) = (Filling::new(self.filling.limit), None);
            text.extend(page_end(self.position(), ending).as_bytes());
            return Ok(Chunk { text, ending: Some(ending) });
        }
        Ok(Chunk { text, ending: None })
    }

    /// Or why the page ends here.
    async fn next_event(&mut self) -> Result<Result<StoredEvent, Ending>> {
        if !self.filling.has_room() {
            return Ok(Err(Ending::More));
        }
        let (alarm, if_late) = match self.is_within_page() {
            false => (&mut self.env.sleep(DEADLINE), Ending::Empty),
            true => (self.alarm.get_or_insert_with(|| self.env.sleep(self.gather)), Ending::More),
        };
        tokio::select! {
            biased;
            () = self.revoked.clone() => Err(revocation()),
            event = self.source.next_event() => Ok(event?.ok_or(Ending::Done)),
            () = alarm => Ok(Err(if_late)),
        }
    }
}

fn page_end(position: Position, ending: Ending) -> String {
    let (position, done) = (Token::from(position), ending == Ending::Done);
    format!("],\"position\":\"{position}\",\"done\":{done}}}\n")
}

fn revocation() -> Error {
    Error::Denied("the token has been revoked".into())
}
