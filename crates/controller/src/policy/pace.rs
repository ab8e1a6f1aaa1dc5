//! Limits how often messages are sent, so that under load each carries more. When it is quiet, none waits.

use std::time::{Duration, Instant};

/// How far ahead of the rate a burst may get.
const BURST: Duration = Duration::from_millis(50);

pub struct Pace {
    cost: Duration,
    /// When all that has been sent would have been, at the steady rate.
    paid_at: Instant,
}

impl Pace {
    pub fn new(per_s: u32, now: Instant) -> Self {
        Self { cost: Duration::from_secs(1) / per_s.max(1), paid_at: now }
    }

    /// When more may be sent, unless that is now.
    pub fn wait_until(&self, now: Instant) -> Option<Instant> {
        (self.paid_at > now + BURST).then(|| self.paid_at - BURST)
    }

    /// For a message that counts as one part in so many.
    pub fn spend_part(&mut self, parts: u32, now: Instant) {
        self.paid_at = self.paid_at.max(now) + self.cost / parts;
    }

    pub fn spend(&mut self, messages: u32, now: Instant) {
        self.paid_at = self.paid_at.max(now) + self.cost * messages;
    }
}
