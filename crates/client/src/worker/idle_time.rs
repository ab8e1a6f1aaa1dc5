//! How long a worker whose [window](super::slow_start) is full lets the store take over its output.
//!
//! A flush sends the output through the log, three times over, and a worker fills its window several times in its first
//! transaction and whenever its load doubles. If it has mostly been waiting for input, it loses nothing by waiting for an
//! object instead, since it will catch up long before its tick. One that has a backlog has not been idle, and does not wait.

use std::time::{Duration, Instant};

use crate::tuning::{FULL_WINDOW_WAIT, FULL_WINDOW_WAITS_BEFORE_TICK};

/// One transaction's.
pub struct IdleTime {
    /// Its beginning or its last flush, put off by the time that has gone on batches since.
    since: Instant,
    /// When the wait that is under way ends. It outlasts a step that is cancelled.
    wait_ends: Option<Instant>,
}

impl IdleTime {
    pub fn new(now: Instant) -> Self {
        Self { since: now, wait_ends: None }
    }

    pub fn on_batch(&mut self, took: Duration) {
        self.since += took;
    }

    pub fn wait_ends(&self) -> Option<Instant> {
        self.wait_ends
    }

    /// Gives when the wait ends, or `None` if there is too little time for an object.
    pub fn begin_wait(&mut self, now: Instant, tick: Instant) -> Option<Instant> {
        let (shortest, longest) = FULL_WINDOW_WAIT;
        let before_tick = tick.saturating_duration_since(now) / FULL_WINDOW_WAITS_BEFORE_TICK;
        let wait = now.saturating_duration_since(self.since).min(before_tick).min(longest);
        self.wait_ends = (wait >= shortest).then(|| now + wait);
        self.wait_ends
    }

    pub fn on_flushed(&mut self, now: Instant) {
        *self = Self::new(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::some_instant;

    #[test]
    fn a_worker_waits_no_longer_than_it_was_idle_and_not_near_its_tick() {
        let wait_ms = |(full_at, busy)| {
            let (start, ms) = (some_instant(), Duration::from_millis);
            let mut idle = IdleTime::new(start);
            idle.on_batch(ms(busy));
            let now = start + ms(full_at);
            idle.begin_wait(now, start + ms(10_000)).map_or(0, |end| (end - now).as_millis())
        };
        let cases = [(50, 0), (600, 100), (3000, 0), (3000, 2900), (8000, 0), (9500, 0)];
        assert_eq!(cases.map(wait_ms), [0, 500, 1000, 0, 500, 0]);
    }
}
