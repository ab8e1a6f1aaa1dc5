//! How long a transaction's events may wait, here and at their host, without delaying the commit.

use std::time::{Duration, Instant};

use crate::tuning::{
    DEFERRABLE_WINDOWS, DEFERRAL_ENDS_BEFORE, FIRST_SCOUT_AFTER, LAST_CALL_BEFORE, LAST_STRETCH,
    SCOUTING_TIME,
};

#[derive(Clone, Copy)]
pub struct Pacing {
    pub linger: Duration,
    pub longest_deferral: Duration,
    /// See [`Settings::leisurely_call_bytes`](crate::Settings::leisurely_call_bytes).
    pub leisurely_call_bytes: usize,
    pub window_bytes: usize,
    /// When the flush is expected, if that is known.
    pub flush_at: Option<Instant>,
    /// It lasts a fraction of a second, so nothing of it may wait for an object.
    pub is_short: bool,
    /// Many others will flush at the same moment.
    pub is_in_crowd: bool,
}

impl Pacing {
    /// Gathering gets shorter as the flush comes near, so that the flush has little left to send.
    pub fn gather_until(self, now: Instant) -> Instant {
        match self.flush_at.map(|at| at.saturating_duration_since(now)) {
            Some(left) if left > LAST_CALL_BEFORE => now + self.linger.min(left - LAST_CALL_BEFORE),
            // Each participant has its own linger, so a crowd's last sends are spread over the last stretch.
            Some(left) if left > LAST_STRETCH && self.is_in_crowd => {
                now + self.linger.min(left - (self.linger / 7).min(LAST_STRETCH))
            }
            Some(left) if left > LAST_STRETCH => now + self.linger.min(left * 3 / 4),
            _ => now + self.linger,
        }
    }

    /// Whether what is gathered, if kept any longer, would lose its chance to bypass the log.
    pub fn is_last_call(self, now: Instant) -> bool {
        let left = self.flush_at.map(|at| at.saturating_duration_since(now)).unwrap_or_default();
        (LAST_CALL_BEFORE - SCOUTING_TIME..=LAST_CALL_BEFORE).contains(&left)
            && !self.longest_deferral.is_zero()
    }

    /// A crowd's flushes add up, so however thinly its events are spread, it leaves only the last stretch's for those.
    pub fn is_last_send(self, now: Instant) -> bool {
        self.is_in_crowd && self.flush_at.is_some_and(|at| at <= now + LAST_STRETCH)
    }

    /// Whether a gathering that begins now is the last to end before the flush.
    pub fn is_last_gathering(self, now: Instant) -> bool {
        let is_near = |time| self.flush_at.is_some_and(|at| at <= time + LAST_STRETCH);
        !is_near(now) && is_near(self.gather_until(now))
    }

    /// A stream scales itself at a crowd's commit, so the map that their next transactions begin with may be old.
    pub fn first_scout_at(self, now: Instant) -> Option<Instant> {
        Some(now + FIRST_SCOUT_AFTER)
            .filter(|&at| self.is_in_crowd && self.flush_at > Some(at + LAST_STRETCH))
    }

    pub fn max_defer(self, now: Instant) -> Duration {
        let left = self.flush_at.map(|at| at.saturating_duration_since(now + DEFERRAL_ENDS_BEFORE));
        left.unwrap_or_default().min(self.longest_deferral)
    }

    pub fn window_bytes(self, is_deferred: bool) -> usize {
        self.window_bytes * if is_deferred { DEFERRABLE_WINDOWS } else { 1 }
    }
}
