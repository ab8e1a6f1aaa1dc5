//! Lets small entries share packets while their log server's answers are queueing.
//!
//! A busy log sends a hundred entries a second to each server, and those are a third of a machine's packets. If they went
//! on at that rate into a full queue, little of the machine's capacity would be left for the backlog that has filled it.
//! So the longer answers are queued, the further apart the sends are. A log that is answered promptly never waits.

use std::time::{Duration, Instant};

/// An entry waits for at most one part in this many of the queueing delay, so a delay grows by a quarter on average.
const QUEUEING_DIVISOR: u32 = 2;
/// Entries are this far apart anyway, so a shorter pause would save nothing.
const SHORTEST_PAUSE: Duration = Duration::from_millis(5);
/// So much fills its packets already, and a pause after it could leave the link idle.
const FULL_BURST_BYTES: usize = 32 << 10;

pub(crate) struct Coalescing {
    best_round_trip: Duration,
    next_burst_at: Option<Instant>,
}

impl Coalescing {
    pub fn new() -> Self {
        Self { best_round_trip: Duration::MAX, next_burst_at: None }
    }

    /// `None` if entries may be sent now.
    pub fn paused_until(&self, now: Instant) -> Option<Instant> {
        self.next_burst_at.filter(|at| now < *at)
    }

    /// The oldest unanswered entry was sent at `oldest`.
    pub fn on_sent(&mut self, bytes: usize, oldest: Instant, now: Instant) {
        self.next_burst_at = self.pause(oldest, now).filter(|_| bytes < FULL_BURST_BYTES).map(|it| now + it);
    }

    /// The pause ends as soon as the queue has gone, as it does at once when a stalled disk goes on.
    pub fn on_answered(&mut self, sent: Instant, oldest: Option<Instant>, now: Instant) {
        self.best_round_trip = self.best_round_trip.min(now - sent);
        if oldest.is_none_or(|oldest| self.pause(oldest, now).is_none()) {
            self.next_burst_at = None;
        }
    }

    fn pause(&self, oldest: Instant, now: Instant) -> Option<Duration> {
        // An entry may have to wait for one sync before its own.
        let queueing = (now - oldest).saturating_sub(self.best_round_trip.saturating_mul(2));
        Some(queueing / QUEUEING_DIVISOR).filter(|pause| *pause >= SHORTEST_PAUSE)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// An entry comes every 10 ms. The first is answered after `best_ms`, and the others after `round_trip_ms`.
    #[expect(clippy::disallowed_methods, reason = "any instant will do")]
    fn bursts_per_s(best_ms: u64, round_trip_ms: u64, entry_bytes: usize) -> usize {
        let (mut coalescing, start, ms) = (Coalescing::new(), Instant::now(), Duration::from_millis);
        coalescing.on_answered(start, None, start + ms(best_ms));
        let (mut in_flight, mut waiting) = (VecDeque::new(), 0);
        let sends = |at: &u64| {
            let now = start + ms(*at);
            while let Some(sent) = in_flight.pop_front_if(|sent| *sent + ms(round_trip_ms) <= now) {
                coalescing.on_answered(sent, in_flight.front().copied(), now);
            }
            waiting += usize::from(at.is_multiple_of(10));
            let is_due = waiting > 0 && coalescing.paused_until(now).is_none();
            if is_due {
                in_flight.push_back(now);
                coalescing.on_sent(std::mem::take(&mut waiting) * entry_bytes, in_flight[0], now);
            }
            is_due
        };
        (1000..12_000).filter(sends).filter(|at| *at >= 2000).count() / 10
    }

    #[test]
    fn only_small_entries_to_a_server_whose_answers_are_queued_share_packets() {
        assert_eq!(
            [bursts_per_s(2, 2, 500), bursts_per_s(200, 200, 500), bursts_per_s(2, 200, 50_000)],
            [100; 3]
        );
        assert!((10..=16).contains(&bursts_per_s(2, 200, 500)), "{}", bursts_per_s(2, 200, 500));
    }
}
