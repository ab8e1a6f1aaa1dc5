//! Keeps retention going while the controller's log is full, since full storage may be why it is.
//!
//! The cluster's clock stops meanwhile, so that nothing times out that could not go on. Events must age all the same, so
//! the leader notes when the clock stopped, and paces these rounds by its own.

use std::time::{Duration, Instant};

use anabranch_ledger::ReserveBackoff;

use crate::state::Uptime;

/// Past this, every other one is dropped, which can only make events seem younger.
const MAX_STOPS: usize = 1024;

#[derive(Default)]
pub struct FullLogRetention {
    /// What the cluster's clock showed, and when. Oldest first.
    stops: Vec<(Uptime, Instant)>,
    last_round: Option<Instant>,
    reserve: ReserveBackoff,
    round_has_turn: bool,
}

impl FullLogRetention {
    /// Tells whether a round is due.
    pub fn on_tick(&mut self, is_full: bool, uptime: Uptime, now: Instant, interval: Duration) -> bool {
        if !is_full {
            self.reserve.reset();
            return false;
        }
        if self.stops.len() >= MAX_STOPS {
            self.stops = self.stops.iter().copied().step_by(2).collect();
        }
        if self.stops.last().is_none_or(|(last, _)| *last < uptime) {
            self.stops.push((uptime, now));
        }
        let is_due = self.last_round.is_none_or(|last| now >= last + interval);
        if is_due {
            (self.last_round, self.round_has_turn) = (Some(now), false);
        }
        is_due
    }

    /// Whether this round may use the reserve. Only a round that has something to log takes a turn.
    pub fn may_use_reserve(&mut self, now: Instant) -> bool {
        self.round_has_turn = self.round_has_turn || self.reserve.take_turn(now);
        self.round_has_turn
    }

    /// At least so long has passed since the cluster's clock showed `then`. It is zero unless that has stopped since.
    pub fn time_since(&self, then: Uptime, now: Instant) -> Duration {
        let next_stop = self.stops.get(self.stops.partition_point(|(uptime, _)| *uptime <= then));
        next_stop.map_or(Duration::ZERO, |&(uptime, at)| uptime.since(then) + (now - at))
    }
}
