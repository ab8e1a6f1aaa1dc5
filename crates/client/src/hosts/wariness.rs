//! Stretches a client's patience while one host after another seems to fall silent.
//!
//! That is more likely a congested network than so many failures. Giving up on a connection then only means making
//! another, which adds to the congestion, and may never get through within one patience.

use std::time::{Duration, Instant};

const MOST_STRETCH: u32 = 8;
/// How long all must go well for patience to be as it was.
const CALM: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Wariness {
    silences: u32,
    until: Option<Instant>,
}

impl Wariness {
    /// One silence is taken at face value, and each further one doubles the patience.
    pub fn stretch(&self, now: Instant) -> u32 {
        2_u32.saturating_pow(self.silences(now).saturating_sub(1)).min(MOST_STRETCH)
    }

    pub fn is_calm(&self, now: Instant) -> bool {
        self.silences(now) == 0
    }

    fn silences(&self, now: Instant) -> u32 {
        if self.until.is_some_and(|until| now < until) { self.silences } else { 0 }
    }

    /// Notes a call that was slow, from `sent` until `now`, and whether another host has been given up for it.
    pub fn note_slow_call(&mut self, sent: Instant, now: Instant, is_new_silence: bool) {
        *self = Self { silences: self.silences(sent) + u32::from(is_new_silence), until: Some(now + CALM) };
    }
}
