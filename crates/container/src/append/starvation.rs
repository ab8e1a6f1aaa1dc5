//! Tells whether a host is *starved*: it is kept from running, as by a neighbour on its machine, and not just busy.
//!
//! A busy host's timers are late too, but it has the processor time to show for that.

use std::time::{Duration, Instant};

use crate::tuning::{STANDING_DELAY, STARVATION_SPAN, STARVED_FROM_SHARE};

pub struct Starvation {
    /// When the present span began, and the processor time until then.
    began: (Instant, Duration),
    /// How long the driver has been overdue in it.
    stalled: Duration,
    /// When the driver last ran, and when it meant to run next.
    last_step: Instant,
    due: Option<Instant>,
    is_starved: bool,
}

impl Starvation {
    pub fn new(now: Instant, cpu_time: Duration) -> Self {
        Self { began: (now, cpu_time), stalled: Duration::ZERO, last_step: now, due: None, is_starved: false }
    }

    pub fn is_starved(&self) -> bool {
        self.is_starved
    }

    pub fn expect_step_by(&mut self, at: Option<Instant>) {
        self.due = self.due.into_iter().chain(at).min();
    }

    pub fn on_step(&mut self, now: Instant, cpu_time: impl FnOnce() -> Duration) {
        let last_step = std::mem::replace(&mut self.last_step, now);
        let late = self.due.take().map(|due| now.saturating_duration_since(due.max(last_step)));
        self.stalled += late.filter(|late| *late > STANDING_DELAY).unwrap_or_default();
        let span = now - self.began.0;
        if span >= STARVATION_SPAN {
            let cpu_time = cpu_time();
            let not_running = span.saturating_sub(cpu_time.saturating_sub(self.began.1));
            self.is_starved = self.stalled.min(not_running) > span.mul_f64(STARVED_FROM_SHARE);
            (self.began, self.stalled) = ((now, cpu_time), Duration::ZERO);
        }
    }
}

#[cfg(test)]
mod tests {
    use anabranch_world::World;

    use super::*;

    /// The driver wants to run every 10 ms, does so every `step_ms`, and has the processor for `cpu_share` of the time.
    fn is_starved(step_ms: u64, cpu_share: f64) -> bool {
        let start = World::run(0, async |world| world.env().now());
        let mut starvation = Starvation::new(start, Duration::ZERO);
        for elapsed in (0..1000).step_by(step_ms as usize).map(Duration::from_millis) {
            starvation.on_step(start + elapsed, || elapsed.mul_f64(cpu_share));
            starvation.expect_step_by(Some(start + elapsed + Duration::from_millis(10)));
        }
        starvation.is_starved()
    }

    #[test]
    fn only_a_host_that_is_late_without_having_worked_is_starved() {
        assert_eq!([is_starved(12, 0.1), is_starved(70, 0.95), is_starved(70, 0.3)], [false, false, true]);
    }
}
