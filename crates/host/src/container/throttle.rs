//! Slows appends as room runs out, in the log or in the index of what is there.
//!
//! While half the room is free there is no limit. Below that the allowed rate falls with the square of what is left.
//! So it settles where it equals the rate at which tiering frees room, without having to measure that, and it reaches
//! zero gently, with room to spare, if tiering stops.
//!
//! Stages that are catching up want all the room that tiering frees, for as long as that takes. So most of the rate is
//! reserved for writers. What they do not use of it is anyone's, and so is the rest.

use std::time::{Duration, Instant};

use anabranch_ledger::Room;

use super::admission::Kind;
use crate::tuning::{HORIZON_S, LIMITED_BELOW, POLL_INTERVAL, STOPPED_BELOW, TIMER_GRAIN, WRITERS_SHARE};

pub(super) struct Throttle {
    bytes_per_s: Option<f64>,
    /// Negative after an append that was larger than what had been saved.
    credit_bytes: f64,
    /// The same for the writers' share. They may spend it whatever the others owe.
    reserved_bytes: f64,
    updated: Instant,
}

impl Throttle {
    pub fn new(now: Instant) -> Self {
        Self { bytes_per_s: None, credit_bytes: 0.0, reserved_bytes: 0.0, updated: now }
    }

    /// `index_use` is the share of the index's room that is taken. Gives whether limiting has just begun.
    pub fn update(&mut self, now: Instant, room: Room, index_use: f64) -> bool {
        let total_bytes = room.total_bytes as f64;
        let free = (room.free_bytes as f64 / total_bytes.max(1.0)).min(1.0 - index_use);
        let free = if free < STOPPED_BELOW { 0.0 } else { free };
        let rate = (free < LIMITED_BELOW).then(|| total_bytes * free / HORIZON_S * free / LIMITED_BELOW);
        let elapsed_s = now.duration_since(self.updated).as_secs_f64();
        for (bytes, share) in [(&mut self.credit_bytes, 1.0), (&mut self.reserved_bytes, WRITERS_SHARE)] {
            *bytes = rate.map_or(0.0, |rate| {
                (*bytes + rate * share * elapsed_s).min(rate * share * POLL_INTERVAL.as_secs_f64())
            });
        }
        self.updated = now;
        std::mem::replace(&mut self.bytes_per_s, rate).is_none() && rate.is_some()
    }

    pub fn is_limiting(&self) -> bool {
        self.bytes_per_s.is_some()
    }

    pub fn allows(&self, kind: Kind) -> bool {
        !self.is_limiting() || self.credit_bytes > 0.0 || self.has_reserve_for(kind)
    }

    fn has_reserve_for(&self, kind: Kind) -> bool {
        kind == Kind::Writer && self.reserved_bytes > 0.0
    }

    /// When to look again, unless everything is allowed now.
    pub fn allows_at(&self) -> Option<Instant> {
        let rate = self.bytes_per_s.filter(|rate| *rate > 0.0 && self.credit_bytes <= 0.0)?;
        let writers_owe_bytes = if self.reserved_bytes > 0.0 { f64::MAX } else { -self.reserved_bytes };
        let owed_bytes = (writers_owe_bytes / WRITERS_SHARE).min(-self.credit_bytes);
        let wait = Duration::from_secs_f64((owed_bytes / rate).min(POLL_INTERVAL.as_secs_f64()));
        Some(self.updated + wait.max(TIMER_GRAIN))
    }

    pub fn spend(&mut self, kind: Kind, bytes: usize) {
        self.credit_bytes -= bytes as f64;
        if self.has_reserve_for(kind) {
            self.reserved_bytes -= bytes as f64;
        }
    }
}
