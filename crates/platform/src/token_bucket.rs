//! A token bucket: a limit on a rate that still allows bursts.
//!
//! In any span of time, no more tokens are taken than the capacity, plus one for each interval, plus those that were
//! put back. The bucket does no I/O and has no timer. It keeps only the time at which it will be full again.

use std::time::{Duration, Instant};

#[derive(Clone, Debug)]
pub struct TokenBucket {
    /// How long one token takes to come back.
    interval: Duration,
    capacity: f64,
    /// `None` until a token has been taken.
    full_at: Option<Instant>,
}

impl TokenBucket {
    /// It starts full.
    pub fn new(interval: Duration, capacity: u32) -> Self {
        assert!(!interval.is_zero(), "a token takes some time to come back");
        Self { interval, capacity: capacity.into(), full_at: None }
    }

    /// Negative while the bucket is in debt.
    pub fn tokens(&self, now: Instant) -> f64 {
        self.capacity - self.time_until_full(now).div_duration_f64(self.interval)
    }

    /// Takes the tokens only if all of them are there.
    pub fn try_take(&mut self, tokens: f64, now: Instant) -> bool {
        let has_enough = self.time_until(tokens, now).is_zero();
        if has_enough {
            self.take(tokens, now);
        }
        has_enough
    }

    /// Takes the tokens, and goes into debt for those that are not there.
    pub fn take(&mut self, tokens: f64, now: Instant) {
        self.full_at = Some(now + self.time_until_full(now) + self.interval.mul_f64(tokens));
    }

    /// Adds tokens. Those beyond the capacity are lost.
    pub fn put(&mut self, tokens: f64) {
        self.full_at = self.full_at.and_then(|at| at.checked_sub(self.interval.mul_f64(tokens)));
    }

    /// How long it will take until the bucket holds so many tokens, if none is taken or put meanwhile. With zero
    /// tokens, that is how long its debt lasts.
    pub fn time_until(&self, tokens: f64, now: Instant) -> Duration {
        let (until_full, spare) = (self.time_until_full(now), self.capacity - tokens);
        match spare >= 0.0 {
            true => until_full.saturating_sub(self.interval.mul_f64(spare)),
            false => Duration::MAX,
        }
    }

    fn time_until_full(&self, now: Instant) -> Duration {
        self.full_at.map_or(Duration::ZERO, |at| at.saturating_duration_since(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[expect(clippy::disallowed_methods, reason = "any instant will do")]
    fn start() -> (TokenBucket, Instant) {
        (TokenBucket::new(SECOND, 3), Instant::now())
    }

    fn drain(bucket: &mut TokenBucket, now: Instant) -> usize {
        std::iter::repeat_with(|| bucket.try_take(1.0, now)).take_while(|taken| *taken).count()
    }

    #[test]
    fn a_burst_is_bounded_by_the_capacity_and_what_follows_by_the_rate() {
        let (mut bucket, now) = start();
        assert_eq!([0, 0, 2, 100].map(|at| drain(&mut bucket, now + SECOND * at)), [3, 0, 2, 3]);
        assert!(!bucket.try_take(4.0, now + SECOND * 1000));
    }

    #[test]
    fn a_debt_is_repaid_before_more_is_given() {
        let (mut bucket, now) = start();
        bucket.take(5.0, now);
        assert_eq!((bucket.tokens(now), bucket.time_until(0.0, now)), (-2.0, SECOND * 2));
        assert_eq!([2, 3].map(|at| drain(&mut bucket, now + SECOND * at)), [0, 1]);
    }

    #[test]
    fn parts_of_tokens_add_up_but_never_beyond_the_capacity() {
        let (mut bucket, now) = start();
        drain(&mut bucket, now);
        (0..5).for_each(|_| bucket.put(0.25));
        assert_eq!(drain(&mut bucket, now), 1);
        bucket.put(10.0);
        assert_eq!(drain(&mut bucket, now), 3);
    }
}
