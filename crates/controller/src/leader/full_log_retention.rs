//! Keeps retention going while the controller's log is full, since full storage may be why it is.
//!
//! The cluster's clock stops meanwhile, so that nothing times out that could not go on. Events must age all the same, so
//! the leader notes when the clock stopped, and paces these rounds by its own.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anabranch_ledger::ReserveBackoff;
use anabranch_model::StreamId;

use crate::state::{Stream, Uptime};

/// Past this, every other one is dropped, which can only make events seem younger.
const MAX_STOPS: usize = 1024;

#[derive(Default)]
pub struct FullLogRetention {
    /// What the cluster's clock showed, and when. Oldest first.
    stops: Vec<(Uptime, Instant)>,
    /// The bytes before each stream's newest cut, and when a round first saw that. The clock cannot date one from after its stop.
    newest_cuts: BTreeMap<StreamId, (u64, Instant)>,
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

    /// The next round waits for no turn.
    pub fn hurry(&mut self) {
        self.reserve.reset();
    }

    /// Forgets all other streams.
    pub fn note_cuts<'a>(&mut self, streams: impl Iterator<Item = &'a Stream>, now: Instant) {
        let newest_cut = |stream: &Stream| {
            let known = self.newest_cuts.get(&stream.id()).filter(|(bytes, _)| *bytes == stream.cut_bytes());
            (stream.id(), known.copied().unwrap_or((stream.cut_bytes(), now)))
        };
        self.newest_cuts = streams.map(newest_cut).collect();
    }

    /// The least age of a stream's first `bytes`, which a cut had measured by `then`.
    pub fn age(&self, stream: StreamId, then: Uptime, bytes: u64, now: Instant) -> Duration {
        let seen = self.newest_cuts.get(&stream).filter(|(newest, _)| bytes <= *newest);
        self.time_since(then, now).max(seen.map_or(Duration::ZERO, |(_, seen)| now - *seen))
    }

    /// At least so long has passed since the cluster's clock showed `then`. It is zero unless that has stopped since.
    fn time_since(&self, then: Uptime, now: Instant) -> Duration {
        let next_stop = self.stops.get(self.stops.partition_point(|(uptime, _)| *uptime <= then));
        next_stop.map_or(Duration::ZERO, |&(uptime, at)| uptime.since(then) + (now - at))
    }
}
