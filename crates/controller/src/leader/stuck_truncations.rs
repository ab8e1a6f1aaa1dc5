//! Gets truncations into a container whose full log holds up its answers. They may be what makes room.

use std::time::{Duration, Instant};

use anabranch_ledger::ReserveBackoff;
use anabranch_wire::calls::orders::Order;

use crate::state::Queue;

#[derive(Default)]
pub struct StuckTruncations {
    /// The next call is to follow the unanswered ones, and its answer may use the reserve.
    are_urgent: bool,
    looked: Option<Instant>,
    asked_urgently: Option<Instant>,
    reserve: ReserveBackoff,
}

impl StuckTruncations {
    pub fn are_urgent(&self) -> bool {
        self.are_urgent
    }

    /// For a container that has yet to answer the call that left at `called`.
    pub fn look(&mut self, queue: &Queue, called: Instant, patience: Duration, now: Instant) {
        if !self.are_urgent && now >= self.looked.map_or(called, |looked| looked.max(called)) + patience {
            self.looked = Some(now);
            let mut unaccepted = queue.between(queue.accepted(), queue.last());
            self.are_urgent =
                unaccepted.any(|it| matches!(it, Order::Truncate { .. })) && self.reserve.take_turn(now);
        }
    }

    pub fn note_urgent_call(&mut self, now: Instant) {
        (self.are_urgent, self.asked_urgently) = (false, Some(now));
    }

    /// An answer that no urgent call has helped shows that the log has room.
    pub fn note_answer(&mut self, called: Instant) {
        if Some(called) > self.asked_urgently {
            self.reserve.reset();
        }
    }
}
