//! Has changes to streams wait a moment for a backup that they would otherwise overtake again and again.
//!
//! The backup cannot leave a deleted stream out instead. Its events may have been moved to another stream after the cut,
//! and a restore would then have them in neither. And its cut needs a moment at which no stream is being created or scaled.
//! No change waits twice, and nothing here is logged.

use std::time::Instant;

use anabranch_wire::calls::control::{ControlCall, DelayDeletions};
use anabranch_wire::rpc::Inbound;

use super::backlog::Backlog;

#[derive(Default)]
pub struct DelayedChanges {
    pub deletions: Delay,
    /// Creations and scales.
    pub new_epochs: Delay,
}

#[derive(Default)]
pub struct Delay {
    until: Option<Instant>,
    /// The leader has begun it, and not a backup.
    is_for_cut: bool,
    waiting: Vec<ControlCall>,
}

impl DelayedChanges {
    pub fn set(&mut self, call: Inbound<DelayDeletions>, now: Instant, backlog: &mut Backlog) {
        self.deletions.end(backlog);
        self.deletions.until = call.request.is_on.then(|| now + DelayDeletions::LONGEST);
        call.responder.reply(&());
    }

    /// Gives a new call back, unless it has to wait.
    pub fn pass(&mut self, call: ControlCall) -> Option<ControlCall> {
        let delay = match call {
            ControlCall::CreateStream(_) | ControlCall::Scale(_) => &mut self.new_epochs,
            _ if may_delete_streams(&call) => &mut self.deletions,
            _ => return Some(call),
        };
        if delay.until.is_none() {
            return Some(call);
        }
        delay.waiting.push(call);
        None
    }

    pub fn on_tick(&mut self, now: Instant, backlog: &mut Backlog) {
        for delay in [&mut self.deletions, &mut self.new_epochs] {
            if delay.until.is_some_and(|until| until <= now) {
                delay.end(backlog);
            }
        }
    }
}

impl Delay {
    /// Does nothing if they are being delayed already.
    pub fn begin_for_cut(&mut self, now: Instant) {
        if self.until.is_none() {
            (self.until, self.is_for_cut) = (Some(now + DelayDeletions::LONGEST), true);
        }
    }

    /// The cut needs it no later than this.
    pub fn end_for_cut(&mut self, latest: Instant) {
        if self.is_for_cut {
            self.until = self.until.min(Some(latest));
        }
    }

    fn end(&mut self, backlog: &mut Backlog) {
        std::mem::take(self).waiting.into_iter().for_each(|call| backlog.wake(call));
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
