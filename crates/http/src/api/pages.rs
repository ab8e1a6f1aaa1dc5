//! Makes pages of a reader's events, a chunk at a time and only as fast as they are sent.
//!
//! JSON can be six times as large as an event, so neither a page nor a large event is ever held as text.

use std::iter::Peekable;
use std::time::Duration;

use anabranch_client::{Reader, StoredEvent};
use anabranch_model::{Error, Result, Token};
use anabranch_platform::Env;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};

use super::caller::DEADLINE;
use crate::admission::Admitted;
use crate::json::{self, Pieces};

const FULL_PAGE_BYTES: usize = 1 << 20;
const FULL_CHUNK_BYTES: usize = 64 << 10;
const BEGINNING: &str = r#"{"events":["#;

pub struct Pages {
    env: Env,
    reader: Reader,
    limit: usize,
    /// How long a page that has an event waits for more.
    gather: Duration,
    revoked: Shared<BoxFuture<'static, ()>>,
    /// The page that has been begun.
    page: Option<Page>,
    /// What is left of its last event.
    rest: Option<Peekable<Pieces>>,
    /// It came after some events. Their page is ended as any other, and this is given next.
    failure: Option<Error>,
}

struct Page {
    events: usize,
    bytes: usize,
    alarm: BoxFuture<'static, ()>,
}

pub struct Chunk {
    pub text: String,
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
    pub fn new(env: &Env, admitted: &Admitted, reader: Reader, limit: usize, gather: Duration) -> Self {
        let (env, revoked) = (env.clone(), admitted.revoked());
        Self { env, reader, limit, gather, revoked, page: None, rest: None, failure: None }
    }

    /// It tells where the reader starts.
    pub fn empty_page(&self) -> String {
        format!("{BEGINNING}{}", self.end(Ending::Empty))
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
        let mut text = String::new();
        while text.len() < FULL_CHUNK_BYTES {
            if let Some((page, piece)) = self.page.as_mut().zip(self.rest.as_mut().and_then(Iterator::next)) {
                page.bytes += piece.len();
                text += &piece;
                self.rest.take_if(|rest| rest.peek().is_none());
                continue;
            }
            let ending = match (self.next_event().await, self.page.is_some()) {
                (Ok(Ok(event)), is_begun) => {
                    text += if is_begun { "," } else { BEGINNING };
                    let begin = || Page { events: 0, bytes: 0, alarm: self.env.sleep(self.gather) };
                    self.page.get_or_insert_with(begin).events += 1;
                    self.rest = Some(json::event_in_pieces(event).peekable());
                    continue;
                }
                (Ok(Err(ending)), _) => ending,
                (Err(error), false) => return Err(error),
                (Err(error), true) => {
                    self.failure = Some(error);
                    Ending::More
                }
            };
            text += if self.page.take().is_some() { "" } else { BEGINNING };
            return Ok(Chunk { text: text + &self.end(ending), ending: Some(ending) });
        }
        Ok(Chunk { text, ending: None })
    }

    /// Or why the page ends here.
    async fn next_event(&mut self) -> Result<Result<StoredEvent, Ending>> {
        let (alarm, if_late) = match &mut self.page {
            None => (&mut self.env.sleep(DEADLINE), Ending::Empty),
            Some(page) if page.events < self.limit && page.bytes < FULL_PAGE_BYTES => {
                (&mut page.alarm, Ending::More)
            }
            Some(_) => return Ok(Err(Ending::More)),
        };
        tokio::select! {
            biased;
            () = self.revoked.clone() => Err(revocation()),
            event = self.reader.next_event() => Ok(event?.ok_or(Ending::Done)),
            () = alarm => Ok(Err(if_late)),
        }
    }

    fn end(&self, ending: Ending) -> String {
        let (position, done) = (Token::from(self.reader.position()), ending == Ending::Done);
        format!("],\"position\":\"{position}\",\"done\":{done}}}\n")
    }
}

fn revocation() -> Error {
    Error::Denied("the token has been revoked".into())
}
