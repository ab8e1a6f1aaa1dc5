//! Has deletions of streams wait a moment for a backup that they would otherwise overtake again and again.
//!
//! The backup cannot leave a deleted stream out instead. Its events may have been moved to another stream after the cut,
//! and a restore would then have them in neither. No deletion waits twice, and nothing here is logged.

use std::time::{Duration, Instant};

use anabranch_wire::calls::control::{ControlCall, DelayDeletions};
use anabranch_wire::rpc::Inbound;

use super::backlog::Backlog;

#[derive(Default)]
pub struct DelayedDeletions {
    until: Option<Instant>,
    waiting: Vec<ControlCall>,
}

impl DelayedDeletions {
    pub fn set(&mut self, call: Inbound<DelayDeletions>, now: Instant, backlog: &mut Backlog) {
        self.release(backlog);
        self.until = call.request.is_on.then(|| now + DelayDeletions::LONGEST);
        call.responder.reply(&());
    }

    /// Does nothing if they are being delayed already.
    pub fn begin(&mut self, span: Duration, now: Instant) {
        self.until.get_or_insert(now + span);
    }

    /// Gives a new call back, unless it has to wait.
    pub fn pass(&mut self, call: ControlCall) -> Option<ControlCall> {
        if self.until.is_none() || !may_delete_streams(&call) {
            return Some(call);
        }
        self.waiting.push(call);
        None
    }

    pub fn on_tick(&mut self, now: Instant, backlog: &mut Backlog) {
        if self.until.take_if(|until| *until <= now).is_some() {
            self.release(backlog);
        }
    }

    fn release(&mut self, backlog: &mut Backlog) {
        self.waiting.drain(..).for_each(|call| backlog.wake(call));
    }
}

/// A group's changelog is a stream.
fn may_delete_streams(call: &ControlCall) -> bool {
    match call {
        ControlCall::DeleteStream(_) | ControlCall::DeleteGroup(_) => true,
        ControlCall::ResetGroup(call) => call.request.state.is_some() && !call.request.is_dry_run,
        _ => false,
    }
}
