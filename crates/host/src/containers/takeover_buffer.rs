//! Where appends wait while their container is being taken over.
//!
//! Sent away, hundreds of workers and thousands of terminals would try again and again, and slow the takeover with
//! their packets. So it stays open until the takeover ends, unless that has long been waiting for something that is missing.

use anabranch_container::Pending;
use bytes::Bytes;

#[derive(Default)]
pub(super) struct TakeoverBuffer {
    waiting: Vec<Pending>,
    held_bytes: u64,
    is_closed: bool,
}

impl TakeoverBuffer {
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

    pub fn is_open(&self) -> bool {
        !self.is_closed
    }

    pub fn close(&mut self) -> Vec<Pending> {
        self.is_closed = true;
        std::mem::take(&mut self.waiting)
    }
}
