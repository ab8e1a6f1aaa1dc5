//! The start of a reader's next page, which is made while its caller is still parsing the last.
//!
//! A draft holds only events, and never a page's end. So whether a page is done is still decided after it was asked for.
//! Its text takes spare room, and it stops when there is none.

use std::collections::VecDeque;
use std::pin::pin;
use std::task::{Context, Poll, ready};

use anabranch_client::{Position, Reader};
use tokio::sync::OwnedSemaphorePermit;

use super::pages::{FULL_CHUNK_BYTES, Filling};
use super::read_ahead::ReadAhead;

pub struct Draft {
    /// Where the page begins. The reader is past its events.
    pub from: Position,
    pub filling: Filling,
    pub chunks: VecDeque<(Vec<u8>, OwnedSemaphorePermit)>,
}

impl Draft {
    pub fn new(from: Position, limit: usize) -> Self {
        Self { from, filling: Filling::new(limit), chunks: VecDeque::new() }
    }

    /// Fills one chunk, and gives whether there may be more to do.
    pub fn poll_chunk(&mut self, cx: &mut Context<'_>, reader: &mut Reader, room: &ReadAhead) -> Poll<bool> {
        while self.filling.has_room() && self.filling.rest.is_none() {
            if self.chunks.back().is_none_or(|(text, _)| text.len() >= FULL_CHUNK_BYTES) {
                let Some(permit) = room.take_spare(2 * FULL_CHUNK_BYTES) else { break };
                self.chunks.push_back((Vec::new(), permit));
            }
            let event = match reader.buffered_event() {
                Some(event) => event,
                // The request will meet any failure itself, since the next read tries again.
                None => match ready!(pin!(reader.next_event()).poll(cx)) {
                    Ok(Some(event)) => event,
                    Ok(None) | Err(_) => break,
                },
            };
            let (text, _) = self.chunks.back_mut().expect("one has been begun");
            self.filling.add(event, text);
            if text.len() >= FULL_CHUNK_BYTES {
                return Poll::Ready(true);
            }
        }
        Poll::Ready(false)
    }
}
