//! Where appends wait while their container is being taken over.
//!
//! Sent away, hundreds of workers and thousands of terminals would try again and again, and slow the takeover with
//! their packets. It is open only at first, since a takeover that is slow may be made elsewhere instead.

use bytes::Bytes;

use crate::write::Pending;

#[derive(Default)]
pub(crate) struct Lobby {
    waiting: Vec<Pending>,
    held_bytes: u64,
    is_closed: bool,
}

impl Lobby {
    /// Gives the append back if it cannot wait here.
    pub fn admit(&mut self, mut pending: Pending, limit_bytes: u64) -> Option<Pending> {
        if self.is_closed || self.held_bytes > limit_bytes {
            return Some(pending);
        }
        // It would otherwise keep all of its connection's read buffer.
        pending.events = Bytes::copy_from_slice(&pending.events);
        self.held_bytes += pending.held_bytes();
        self.waiting.push(pending);
        None
    }

    pub fn close(&mut self) -> Vec<Pending> {
        self.is_closed = true;
        std::mem::take(&mut self.waiting)
    }
}
