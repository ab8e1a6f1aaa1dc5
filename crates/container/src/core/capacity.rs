//! Whether an append whose turn it is may go into the log now.

use anabranch_container_state::{CheckedEvents, Limits, State};
use anabranch_ledger::Replicated;
use anabranch_wire::calls::events::Append;

use crate::Pending;
use crate::append::admission::Class;
use crate::append::cut_pauses::CutPauses;
use crate::append::throttle::Throttle;
use crate::append::window::Window;

pub(super) struct Capacity<'a> {
    pub machine: &'a Replicated<State>,
    pub throttle: &'a Throttle,
    pub window: &'a Window,
    pub cut_pauses: &'a CutPauses,
    pub limits: &'a Limits,
}

impl Capacity<'_> {
    pub fn has_room_for(&self, class: Class, pending: &Pending) -> bool {
        self.window.has_room(class, flying_bytes(self.machine))
            && !self.cut_pauses.holds(&pending.append, self.machine.state())
            && self
                .machine
                .allowance()
                .is_some_and(|limit_bytes| self.is_paid_for(class, pending, limit_bytes))
    }

    /// Nothing is saved up for an append that will not be stored, since its sender needs the answer to go on.
    fn is_paid_for(&self, class: Class, Pending { append, events, .. }: &Pending, limit_bytes: u64) -> bool {
        let bytes = events.len() as u64;
        let would_be_stored = || bytes <= limit_bytes && self.would_store(append);
        self.throttle.allows(class, bytes) || (!self.throttle.is_stopped() && !would_be_stored())
    }

    /// Provided that its events are sound.
    pub fn would_store(&self, append: &Append) -> bool {
        let verdict = self.machine.state().judge(append, Ok(&CheckedEvents::default()), self.limits);
        verdict.is_ok_and(|verdict| verdict.record.is_some())
    }
}

pub(super) fn flying_bytes(machine: &Replicated<State>) -> u64 {
    machine.log().unacknowledged_bytes() + machine.open_bytes() as u64
}
