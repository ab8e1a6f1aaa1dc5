//! Where appends wait while their container is being taken over.
//!
//! Sent away, hundreds of workers and thousands of terminals would try again and again, and slow the takeover with
//! their packets. So it stays open until the takeover ends, unless that has long been waiting for something that is missing.

use std::time::Duration;

use anabranch_container::Pending;
use anabranch_model::{ContainerId, OwnerEpoch};
use bytes::Bytes;

use crate::server::Host;

#[derive(Default)]
pub(crate) struct TakeoverBuffer {
    waiting: Vec<Pending>,
    held_bytes: u64,
    is_closed: bool,
}

impl TakeoverBuffer {
    /// Gives the append back if it cannot wait here.
    fn admit(&mut self, mut pending: Pending, limit_bytes: u64) -> Option<Pending> {
        if self.is_closed || self.held_bytes > limit_bytes {
            return Some(pending);
        }
        // It would otherwise keep all of its connection's read buffer.
        pending.events = Bytes::copy_from_slice(&pending.events);
        self.held_bytes += pending.held_bytes();
        self.waiting.push(pending);
        None
    }

    fn close(&mut self) -> Vec<Pending> {
        self.is_closed = true;
        std::mem::take(&mut self.waiting)
    }
}

impl Host {
    /// Keeps an append until its container has been taken over here, or gives it back.
    pub fn await_takeover(&self, pending: Pending) -> Option<Pending> {
        match self.slots.lock().buffer_if_absent(pending.append.container) {
            Some(takeover_buffer) => takeover_buffer.admit(pending, self.settings.queue_bytes() / 2),
            None => Some(pending),
        }
    }

    /// Waits while appends to a container would wait in its takeover buffer.
    pub async fn await_open_buffer(&self, id: ContainerId) {
        let is_open = || {
            self.slots.lock().buffer_if_absent(id).is_some_and(|takeover_buffer| !takeover_buffer.is_closed)
        };
        while let changed = self.context.report_due.notified()
            && is_open()
        {
            self.env.timeout(self.settings.rpc_timeout, changed).await;
        }
    }

    /// Closes a takeover buffer for good. Those in it go to their container if it serves, and otherwise fail.
    pub fn empty_takeover_buffer(&self, id: ContainerId, epoch: OwnerEpoch) {
        let waiting = self.slots.lock().takeover_buffer(id, epoch).map(TakeoverBuffer::close);
        for pending in waiting.into_iter().flatten() {
            self.env.count("append_awaited_takeover");
            match self.container(id) {
                Ok(container) => container.submit(pending, Duration::ZERO),
                Err(error) => pending.slot.fail(error),
            }
        }
    }
}
