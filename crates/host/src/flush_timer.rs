//! When a batch that is being gathered should leave.
//!
//! After a quiet spell, at once. Otherwise on the next multiple of a period, by the wall clock. Hosts whose clocks
//! agree then relay just before the owners write, so that the two waits do not add up, and their entries reach a log
//! server together and share a sync. Clocks that disagree lose only that.

use std::time::{Duration, Instant};

use anabranch_platform::Env;

pub(crate) struct FlushTimer {
    period: Duration,
    /// How long before each multiple it falls.
    lead: Duration,
    next: Option<Instant>,
}

impl FlushTimer {
    pub fn new(period: Duration, lead: Duration) -> Self {
        Self { period, lead, next: None }
    }

    pub fn next(&self) -> Option<Instant> {
        self.next
    }

    /// Gives whether a batch may leave now, and if so, sets the time of the next.
    pub fn take(&mut self, env: &Env) -> bool {
        let now = env.now();
        if self.next.is_some_and(|next| now < next) {
            return false;
        }
        let period_us = (self.period.as_micros() as u64).max(1);
        let into_period = Duration::from_micros((env.wall_clock() + self.lead).0 % period_us);
        self.next = Some(now + self.period - into_period);
        true
    }
}
