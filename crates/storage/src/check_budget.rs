//! Rations the checks that are made before a put, so that a busy host spends nearly all its requests on objects.
//!
//! Such checks notice storage that has been put back to an earlier state. They matter most while puts are rare, since the
//! witness that every put needs is replaced only as objects are added. So each rare put is checked, and few of many.

use std::time::{Duration, Instant};

/// A short burst of puts is checked in full.
const MOST_SAVED: f64 = 8.0;
/// A check takes up to ten requests, which is then a sixth of one for each put.
const PUTS_PER_CHECK: f64 = 64.0;
/// A put that comes this long after the last check is always checked.
const TIME_PER_CHECK: Duration = Duration::from_secs(30);

pub struct CheckBudget {
    saved: f64,
    updated: Instant,
}

impl CheckBudget {
    pub fn new(now: Instant) -> Self {
        Self { saved: MOST_SAVED, updated: now }
    }

    /// Counts a put, and tells whether to check before it.
    pub fn allows_check(&mut self, now: Instant) -> bool {
        let waited = now - std::mem::replace(&mut self.updated, now);
        self.saved =
            MOST_SAVED.min(self.saved + waited.div_duration_f64(TIME_PER_CHECK) + 1.0 / PUTS_PER_CHECK);
        let is_allowed = self.saved >= 1.0;
        self.saved -= f64::from(u8::from(is_allowed));
        is_allowed
    }
}
