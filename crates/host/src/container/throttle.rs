//! Slows appends as room runs out, in the log or in the index of what is there.
//!
//! While half the room is free there is no limit. Below that the allowed rate falls with the square of what is left.
//! So it settles where it equals the rate at which tiering frees room, without having to measure that, and it reaches
//! zero gently, with room to spare, if tiering stops.

use std::time::{Duration, Instant};

use anabranch_ledger::Room;

const LIMITED_BELOW: f64 = 0.5;
/// The curve alone would let a trickle through for ever.
const STOPPED_BELOW: f64 = 1.0 / 64.0;
/// The rate at which limiting starts would use up what is left in this long.
const HORIZON_S: f64 = 2.0;
/// The most that may be saved up.
const BURST_S: f64 = 0.05;
/// However low the rate, it is looked at again within this time.
const MAX_WAIT_S: f64 = 0.1;
const MIN_WAIT_S: f64 = 0.001;

pub(super) struct Throttle {
    bytes_per_s: Option<f64>,
    /// Negative after an append that was larger than what had been saved.
    credit_bytes: f64,
    updated: Instant,
}

impl Throttle {
    pub fn new(now: Instant) -> Self {
        Self { bytes_per_s: None, credit_bytes: 0.0, updated: now }
    }

    /// `index_use` is the share of the index's room that is taken. Gives whether limiting has just begun.
    pub fn update(&mut self, now: Instant, room: Room, index_use: f64) -> bool {
        let total_bytes = room.total_bytes as f64;
        let free = (room.free_bytes as f64 / total_bytes.max(1.0)).min(1.0 - index_use);
        let free = if free < STOPPED_BELOW { 0.0 } else { free };
        let rate = (free < LIMITED_BELOW).then(|| total_bytes * free / HORIZON_S * free / LIMITED_BELOW);
        let earned = |rate: f64| rate * now.duration_since(self.updated).as_secs_f64();
        self.credit_bytes = rate.map_or(0.0, |rate| (self.credit_bytes + earned(rate)).min(rate * BURST_S));
        self.updated = now;
        std::mem::replace(&mut self.bytes_per_s, rate).is_none() && rate.is_some()
    }

    pub fn is_limiting(&self) -> bool {
        self.bytes_per_s.is_some()
    }

    pub fn allows(&self) -> bool {
        !self.is_limiting() || self.credit_bytes > 0.0
    }

    /// When to look again, if nothing is allowed now.
    pub fn allows_at(&self) -> Option<Instant> {
        let rate = self.bytes_per_s.filter(|_| !self.allows())?;
        let wait_s = (-self.credit_bytes / rate.max(1.0)).clamp(MIN_WAIT_S, MAX_WAIT_S);
        (rate > 0.0).then(|| self.updated + Duration::from_secs_f64(wait_s))
    }

    pub fn spend(&mut self, bytes: usize) {
        self.credit_bytes -= bytes as f64;
    }
}
