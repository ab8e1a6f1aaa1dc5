//! When a batch that is being gathered should leave.
//!
//! After a quiet spell, at once. Otherwise on the next multiple of a period, by the wall clock. Hosts whose clocks
//! agree then relay just before the owners write, so that the two waits do not add up, and their entries reach a log
//! server together and share a sync. Clocks that disagree lose only that.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_platform::Env;

use crate::beat::Beat;

pub struct FlushTimer {
    /// The period and the lead shrink as it does.
    beat: Arc<Beat>,
    period: Duration,
    /// How long before each multiple it falls.
    lead: Duration,
    next: Option<Instant>,
}

impl FlushTimer {
    pub fn new(beat: &Arc<Beat>, period: Duration, lead: Duration) -> Self {
        Self { beat: beat.clone(), period, lead, next: None }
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
        let divisor = self.beat.divisor();
        let (period, lead) = (self.period / divisor, self.lead / divisor);
        let period_us = (period.as_micros() as u64).max(1);
        let into_period = Duration::from_micros((env.wall_clock() + lead).0 % period_us);
        self.next = Some(now + period - into_period);
        true
    }
}
