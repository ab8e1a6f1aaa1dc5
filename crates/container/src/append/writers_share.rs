//! Keeps writers from starving transactions on a container that is [behind](super::overload).
//!
//! Writers go first, and nothing else limits them. Offered more than it can carry, a host would spend itself on taking
//! events in, and the stages that they are for would get none of them out. So on such a container writers may store the
//! most of these three, and the rest of what they offer waits:
//!
//! | writers get | so that |
//! | --- | --- |
//! | what they stored before the container fell behind | an overload that they did not cause does not slow them |
//! | as much for each stream as transactions store in their busiest | a pipeline takes in what it puts out |
//! | whatever transactions have no use for | a stage that is slow for reasons of its own holds up no one |

use std::collections::BTreeMap;
use std::time::Instant;

use anabranch_model::StreamId;

use super::overload::OverloadDetector;
use crate::tuning::{POLL_INTERVAL, SMALL_OBJECT_SHARE, USUAL_RATE_MARGIN, USUAL_RATE_SPAN};

pub struct WritersShare {
    /// What writers may still store by each of the first two rules. They may overdraw, so that no append is too large.
    usual_credit_bytes: f64,
    even_credit_bytes: f64,
    /// Transactions are stored an object at a time, so a credit must cover that much, either way.
    object_bytes: f64,
    /// Sums over about [`USUAL_RATE_SPAN`]. The writers' stands still while the container is behind.
    writers_bytes: f64,
    transactions_bytes: BTreeMap<StreamId, f64>,
    /// The part of those that the busiest stream has.
    busiest_share: f64,
    /// They come to more than a trickle.
    has_stages: bool,
    summed: Instant,
    updated: Instant,
    is_behind: bool,
    is_contended: bool,
}

impl WritersShare {
    pub fn new(object_bytes: u64, now: Instant) -> Self {
        let object_bytes = object_bytes as f64;
        Self {
            usual_credit_bytes: object_bytes,
            even_credit_bytes: object_bytes,
            object_bytes,
            writers_bytes: 0.0,
            transactions_bytes: BTreeMap::new(),
            busiest_share: 1.0,
            has_stages: false,
            summed: now,
            updated: now,
            is_behind: false,
            is_contended: false,
        }
    }

    pub fn update(&mut self, now: Instant, overload: &OverloadDetector, are_transactions_overdue: bool) {
        let spans = (now - std::mem::replace(&mut self.updated, now)).div_duration_f64(USUAL_RATE_SPAN);
        if now >= self.summed + POLL_INTERVAL {
            self.sum_transactions(now);
        }
        self.is_behind = overload.is_behind();
        // A stage also waits where no queue shows it: in sockets, and for its deliveries.
        self.is_contended =
            self.is_behind && (are_transactions_overdue || (self.has_stages && !overload.is_easing()));
        if self.is_behind {
            let earned_bytes = self.writers_bytes * spans * USUAL_RATE_MARGIN;
            self.usual_credit_bytes = (self.usual_credit_bytes + earned_bytes).min(self.object_bytes);
        } else {
            self.writers_bytes *= (-spans).exp();
            (self.usual_credit_bytes, self.even_credit_bytes) = (self.object_bytes, self.object_bytes);
        }
    }

    fn sum_transactions(&mut self, now: Instant) {
        let decay =
            (-(now - std::mem::replace(&mut self.summed, now)).div_duration_f64(USUAL_RATE_SPAN)).exp();
        self.transactions_bytes.values_mut().for_each(|bytes| *bytes *= decay);
        self.transactions_bytes.retain(|_, bytes| *bytes >= 1.0);
        let all_bytes = self.transactions_bytes.values().sum::<f64>().max(1.0);
        self.busiest_share = self.transactions_bytes.values().copied().fold(1.0, f64::max) / all_bytes;
        self.has_stages = all_bytes > (self.object_bytes / SMALL_OBJECT_SHARE as f64).max(1.0);
    }

    pub fn transactions_bytes_per_s(&self, stream: StreamId) -> f64 {
        self.transactions_bytes.get(&stream).map_or(0.0, |bytes| bytes / USUAL_RATE_SPAN.as_secs_f64())
    }

    pub fn allows_writers(&self) -> bool {
        !self.is_contended || self.usual_credit_bytes > 0.0 || self.even_credit_bytes > 0.0
    }

    pub fn on_writer_stored(&mut self, bytes: u64) {
        let bytes = bytes as f64;
        // What was stored under another rule must not hold up the usual rate afterwards.
        if self.usual_credit_bytes > 0.0 {
            self.usual_credit_bytes -= bytes;
        }
        self.even_credit_bytes = (self.even_credit_bytes - bytes).max(-self.object_bytes);
        if !self.is_behind {
            self.writers_bytes += bytes;
        }
    }

    /// Writers to so many streams are waiting.
    pub fn on_transaction_stored(&mut self, stream: StreamId, bytes: u64, writers_streams: usize) {
        let earned_bytes = bytes as f64 * writers_streams.max(1) as f64 * self.busiest_share;
        self.even_credit_bytes = (self.even_credit_bytes + earned_bytes).min(self.object_bytes);
        *self.transactions_bytes.entry(stream).or_default() += bytes as f64;
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use anabranch_model::Lsn;
    use anabranch_world::World;

    use super::*;

    /// What writers store in each spell of a minute. A spell says whether the thread is ever idle, what writers offer,
    /// and what each of three stages stores. All rates are in KB a step.
    fn stored_in<const N: usize>(spells: [(bool, u64, u64); N]) -> [u64; N] {
        let mut now = World::run(0, async |world| world.env().now());
        let (mut share, mut overload) = (WritersShare::new(1 << 20, now), OverloadDetector::new(now));
        spells.map(|(is_idle, offered_kb, staged_kb)| {
            let step = |_| {
                now += Duration::from_millis(100);
                overload.update(now, Lsn(0), if is_idle { Duration::ZERO } else { Duration::MAX });
                share.update(now, &overload, false);
                (0..3).for_each(|stage| share.on_transaction_stored(StreamId(stage), staged_kb * 1000, 1));
                (0..offered_kb)
                    .map_while(|_| share.allows_writers().then(|| share.on_writer_stored(1000)))
                    .count()
            };
            (Vec::from_iter((0..600).map(step))[500..].iter().sum::<usize>() as f64 / 100.0).round() as u64
        })
    }

    #[test]
    fn a_flood_of_writers_is_held_to_the_pace_of_the_stages_only_if_there_are_any() {
        assert_eq!(stored_in([(true, 10, 10), (false, 500, 100)]), [10, 100]);
        assert_eq!(stored_in([(true, 10, 0), (false, 500, 0)]), [10, 500]);
    }

    #[test]
    fn slow_stages_take_from_writers_neither_idle_time_nor_their_usual_rate() {
        assert_eq!(stored_in([(true, 500, 10), (false, 500, 10)]), [500, 500]);
    }
}
