//! The store's time, as a client knows it.

use std::time::Instant;

use anabranch_model::Timestamp;

/// The last stamp that it gave, and the time since that was asked for. So it errs ahead, since
/// a stamp that lagged would be too old to check too soon. The client's own wall clock plays no part.
#[derive(Clone, Copy, Debug)]
pub struct StoreClock {
    stamp: Timestamp,
    asked_at: Instant,
}

impl StoreClock {
    pub fn new(stamp: Timestamp, asked_at: Instant) -> Self {
        Self { stamp, asked_at }
    }

    pub fn stamp(self, now: Instant) -> Timestamp {
        self.stamp + now.saturating_duration_since(self.asked_at)
    }
}
