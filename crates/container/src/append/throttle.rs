//! Slows appends as room runs out, in the log or in the index of what is there.
//!
//! While half the room is free there is no limit. Below that the allowed rate falls with the square of what is left.
//! So it settles where it equals the rate at which tiering frees room, without having to measure that, and it reaches
//! zero gently, with room to spare, if tiering stops.
//!
//! Room comes free in steps, as uploads end. The longer they take, the lower the whole curve, so that what is left
//! lasts until the next step and writers are slowed, not stopped.
//!
//! The room that counts is what tiering can free. What snapshots hold stays taken however slowly writers go.
//!
//! Stages that are catching up want all the room that tiering frees, for as long as that takes. So most of the rate is
//! reserved for writers, and the rest for transactions and pulls. What either class does not use is the other's.
//! While a pull is waiting, its class gets more. Cuts, scales and readers wait for pulls, and those come to an end.
//!
//! An append waits until its class has saved up its size. If it could overdraw, everyone else would wait for its debt.
//! Meanwhile smaller appends, whose turns come sooner, are paid for out of the same savings.

use std::time::{Duration, Instant};

use anabranch_ledger::LogSpace;

use super::admission::Class;
use crate::tuning::{
    LEAST_EVENTS_SHARE, LIMITED_BELOW, LONGEST_HORIZON, POLL_INTERVAL, SHORTEST_HORIZON, SNAPSHOTS_IN_A_LOG,
    STOPPED_BELOW, TIMER_GRAIN, UPLOADS_PER_HORIZON, WRITERS_SHARE, WRITERS_SHARE_BESIDE_PULLS,
};

/// For each class, the size of the append whose turn it is, if any is waiting.
pub type Wanted = [Option<u64>; 2];

pub(crate) struct Throttle {
    bytes_per_s: Option<f64>,
    /// By class.
    saved_bytes: [f64; 2],
    /// No bulk append has been answered since limiting began. One that waited now would not know why, and would make a detour.
    is_unannounced: bool,
    updated: Instant,
    pub is_pull_waiting: bool,
    pub upload_time: Duration,
}

impl Throttle {
    pub fn new(now: Instant) -> Self {
        Self {
            bytes_per_s: None,
            saved_bytes: [0.0; 2],
            is_unannounced: false,
            updated: now,
            is_pull_waiting: false,
            upload_time: Duration::ZERO,
        }
    }

    /// `index_use` is the share of the index's room that is taken. Gives whether limiting has just begun.
    pub fn update(&mut self, now: Instant, room: LogSpace, index_use: f64, wanted: Wanted) -> bool {
        let rate = allowed_rate(
            room,
            index_use,
            (self.upload_time * UPLOADS_PER_HORIZON).clamp(SHORTEST_HORIZON, LONGEST_HORIZON),
        );
        match rate {
            Some(rate) if !self.is_limiting() => {
                self.is_unannounced = true;
                self.earn(rate, Duration::MAX, wanted);
            }
            Some(rate) => self.earn(rate, now - self.updated, wanted),
            None => self.saved_bytes = [0.0; 2],
        }
        self.updated = now;
        std::mem::replace(&mut self.bytes_per_s, rate).is_none() && rate.is_some()
    }

    /// A class saves for its next append, and beyond that only what the log could take between two looks.
    fn earn(&mut self, rate: f64, elapsed: Duration, wanted: Wanted) {
        let (earned_bytes, spare_bytes) = (rate * elapsed.as_secs_f64(), rate * POLL_INTERVAL.as_secs_f64());
        let room_bytes = [0, 1].map(|class| {
            let saved_bytes = &mut self.saved_bytes[class];
            if wanted[class].is_none() {
                *saved_bytes = saved_bytes.min(spare_bytes);
            }
            (spare_bytes + wanted[class].unwrap_or(0) as f64 - *saved_bytes).max(0.0)
        });
        let writers_share = if self.is_pull_waiting { WRITERS_SHARE_BESIDE_PULLS } else { WRITERS_SHARE };
        let shares = [1.0 - writers_share, writers_share];
        for (class, other) in [(0, 1), (1, 0)] {
            let others_bytes = room_bytes[other].min(earned_bytes * shares[other]);
            self.saved_bytes[class] += room_bytes[class].min(earned_bytes - others_bytes);
        }
    }

    /// `None` while there is no limit.
    pub fn bytes_per_s(&self) -> Option<f64> {
        self.bytes_per_s
    }

    pub fn is_limiting(&self) -> bool {
        self.bytes_per_s.is_some()
    }

    pub fn is_stopped(&self) -> bool {
        self.bytes_per_s == Some(0.0)
    }

    pub fn allows(&self, class: Class, bytes: u64) -> bool {
        let is_free = self.is_unannounced && class == Class::Bulk;
        !self.is_limiting()
            || (!self.is_stopped() && (is_free || self.saved_bytes[class as usize] >= bytes as f64))
    }

    /// When to look again, unless no append is waiting for time to pass.
    pub fn allows_at(&self, wanted: Wanted) -> Option<Instant> {
        let rate = self.bytes_per_s.filter(|rate| *rate > 0.0)?;
        let lacking = [0, 1].into_iter().filter_map(|it| Some(wanted[it]? as f64 - self.saved_bytes[it]));
        let lacking_bytes = lacking.filter(|bytes| *bytes > 0.0).reduce(f64::min)?;
        let wait = Duration::from_secs_f64((lacking_bytes / rate).min(POLL_INTERVAL.as_secs_f64()));
        Some(self.updated + wait.max(TIMER_GRAIN))
    }

    pub fn spend(&mut self, class: Class, bytes: usize) {
        self.is_unannounced &= class != Class::Bulk;
        let saved_bytes = &mut self.saved_bytes[class as usize];
        *saved_bytes = (*saved_bytes - bytes as f64).max(0.0);
    }
}

/// In bytes a second, or `None` if there is no limit.
fn allowed_rate(room: LogSpace, index_use: f64, horizon: Duration) -> Option<f64> {
    let (free_bytes, total_bytes) = (room.free_bytes as f64, (room.total_bytes as f64).max(1.0));
    let index_free = 1.0 - index_use;
    if (free_bytes / total_bytes).min(index_free) < STOPPED_BELOW {
        return Some(0.0);
    }
    let events_bytes =
        (total_bytes - SNAPSHOTS_IN_A_LOG * room.snapshot_bytes as f64).max(total_bytes * LEAST_EVENTS_SHARE);
    let curve = |bytes: f64, free: f64| {
        (free < LIMITED_BELOW).then(|| bytes * free / horizon.as_secs_f64() * free / LIMITED_BELOW)
    };
    let rates = [curve(events_bytes, free_bytes / events_bytes), curve(total_bytes, index_free)];
    rates.into_iter().flatten().reduce(f64::min)
}
