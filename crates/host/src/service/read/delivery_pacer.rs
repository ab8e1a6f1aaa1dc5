//! Spreads the delivery of a large commit to a worker over part of the time until that worker's own tick.
//!
//! A commit makes seconds of events readable at one instant. Delivered at once, they would come straight back as the
//! next stage's writes, and fill every host's thread and disk while terminals waited. Nothing is gained by that, since
//! the worker commits at its tick either way. A worker that is slower than this pace is not held up.

use std::time::{Duration, Instant};

use anabranch_wire::calls::events::Ticks;

use crate::tuning::{
    ENDS_BEFORE, LEAST_DIVIDED_BYTES, LINGERS_PER_INTERVAL, LONGEST_LINGER, LONGEST_SPREAD, SPREAD_OVER,
};

pub(crate) struct DeliveryPacer {
    some_tick: Instant,
    interval: Duration,
    ends_at: Option<Instant>,
}

impl DeliveryPacer {
    pub fn new(ticks: Ticks, now: Instant) -> Self {
        let (next_in, interval) = (ticks.next_in_ms.into(), ticks.every_ms.max(1).into());
        Self {
            some_tick: now + Duration::from_millis(next_in),
            interval: Duration::from_millis(interval),
            ends_at: None,
        }
    }

    /// How long to hold back the next `bytes` of `unread_bytes`. `chance`, from 0 to 1, keeps segments out of step.
    pub fn pause(&mut self, now: Instant, bytes: u64, unread_bytes: u64, chance: f64) -> Duration {
        if self.ends_at.is_none() && unread_bytes >= LEAST_DIVIDED_BYTES {
            let spare = self.until_tick(now).saturating_sub(self.interval.mul_f64(ENDS_BEFORE));
            self.ends_at = Some(now + spare.min(self.interval.mul_f64(SPREAD_OVER)).min(LONGEST_SPREAD));
        }
        let left = self.ends_at.map(|at| at.saturating_duration_since(now)).unwrap_or_default();
        // The earliest of so many moments drawn evenly from what is left.
        left.mul_f64(1.0 - chance.powf(bytes as f64 / unread_bytes as f64))
    }

    /// How long to gather the next delivery, which is longest while the tick is far off.
    pub fn linger(&self, now: Instant) -> Duration {
        let longest = (self.interval / LINGERS_PER_INTERVAL).min(LONGEST_LINGER);
        (self.until_tick(now).saturating_sub(longest) / 3).min(longest)
    }

    pub fn note_caught_up(&mut self) {
        self.ends_at = None;
    }

    fn until_tick(&self, now: Instant) -> Duration {
        let into_interval =
            |late: Duration| Duration::from_nanos((late.as_nanos() % self.interval.as_nanos()) as u64);
        match now.checked_duration_since(self.some_tick) {
            Some(late) => self.interval - into_interval(late),
            None => self.some_tick - now,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const DELIVERY_BYTES: u64 = 256 << 10;

    /// When each part of a burst is delivered, from when it came, for ticks at 10 s, 20 s and so on.
    #[expect(clippy::disallowed_methods, reason = "any instant will do")]
    fn times(came_at: Duration, bytes: u64, rng: &mut fastrand::Rng) -> Vec<Duration> {
        let zero = Instant::now();
        let mut burst = DeliveryPacer::new(Ticks { next_in_ms: 10_000, every_ms: 10_000 }, zero);
        let mut waited = Duration::ZERO;
        let deliver = |sent| {
            let unread_bytes = bytes - sent;
            waited += burst.pause(
                zero + came_at + waited,
                DELIVERY_BYTES.min(unread_bytes),
                unread_bytes,
                rng.f64(),
            );
            waited
        };
        (0..bytes).step_by(DELIVERY_BYTES as usize).map(deliver).collect()
    }

    #[test]
    fn many_segments_bursts_add_up_to_an_even_flow() {
        let (mut rng, mut tenths) = (fastrand::Rng::with_seed(1), [0; 35]);
        for time in (0..1000).flat_map(|_| times(SECOND * 30, 7 * DELIVERY_BYTES, &mut rng)) {
            tenths[time.as_millis() as usize / 100] += 1;
        }
        assert!(tenths.iter().all(|count| (150..250).contains(count)), "{tenths:?}");
    }

    #[test]
    fn burst_ends_well_before_the_tick_and_a_trickle_never_waits() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut end = |came_at, bytes| times(came_at, bytes, &mut rng).pop().unwrap();
        assert!((SECOND..=SECOND * 3 / 2).contains(&end(SECOND * 6, 100 << 20)));
        assert_eq!(end(SECOND * 18, 100 << 20), Duration::ZERO);
        assert_eq!(end(SECOND, LEAST_DIVIDED_BYTES - 1), Duration::ZERO);
    }
}
