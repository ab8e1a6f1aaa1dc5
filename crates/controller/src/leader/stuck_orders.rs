//! Gets the orders that free storage into a container whose full log holds up its answers. They may be what makes room.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anabranch_ledger::ReserveBackoff;
use anabranch_wire::calls::orders::Order;

use crate::state::{Queue, Streams};

/// Each has its own turns in the reserve, so that many of one kind do not delay the first of another.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Truncation,
    Sweep,
    /// Of a stream whose head has no other cut to move to.
    FirstCut,
}

impl Kind {
    fn of(order: &Order, streams: &Streams) -> Option<Self> {
        match order {
            Order::Truncate { .. } => Some(Self::Truncation),
            Order::Sweep(_) => Some(Self::Sweep),
            Order::Measure { segments } => {
                let stream = streams.get(streams.segment(*segments.first()?)?.stream).ok()?;
                stream.lacks_a_cut_to_expire().then_some(Self::FirstCut)
            }
            _ => None,
        }
    }
}

#[derive(Default)]
pub struct StuckOrders {
    /// The next call is to follow the unanswered ones, and its answer may use the reserve.
    are_urgent: bool,
    looked: Option<Instant>,
    asked_urgently: Option<Instant>,
    reserve: BTreeMap<Kind, ReserveBackoff>,
}

impl StuckOrders {
    pub fn are_urgent(&self) -> bool {
        self.are_urgent
    }

    /// For a container that has yet to answer the call that left at `called`.
    pub fn look(
        &mut self,
        queue: &Queue,
        streams: &Streams,
        called: Instant,
        patience: Duration,
        now: Instant,
    ) {
        if !self.are_urgent && now >= self.looked.map_or(called, |looked| looked.max(called)) + patience {
            self.looked = Some(now);
            let unaccepted = queue.between(queue.accepted(), queue.last());
            for kind in BTreeSet::from_iter(unaccepted.filter_map(|it| Kind::of(it, streams))) {
                self.are_urgent |= self.reserve.entry(kind).or_default().take_turn(now);
            }
        }
    }

    /// The next order of each kind waits for no turn.
    pub fn hurry(&mut self) {
        self.reserve.clear();
    }

    pub fn note_urgent_call(&mut self, now: Instant) {
        (self.are_urgent, self.asked_urgently) = (false, Some(now));
    }

    /// An answer that no urgent call has helped shows that the log has room.
    pub fn note_answer(&mut self, called: Instant) {
        if Some(called) > self.asked_urgently {
            self.hurry();
        }
    }
}
