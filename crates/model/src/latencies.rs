//! How long things have taken, as a histogram that is cheap to add to and to send.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Latencies {
    /// How many took at most each of [`Latencies::BOUNDS_US`] and more than the one before. Last, how many took longer.
    pub counts: [u64; Latencies::BOUNDS_US.len() + 1],
    pub sum_us: u64,
}

impl Latencies {
    #[rustfmt::skip]
    pub const BOUNDS_US: [u64; 17] = [
        250, 500, 1_000, 2_000, 3_000, 5_000, 7_500, 10_000, 20_000, 50_000, 100_000, 200_000, 500_000,
        1_000_000, 3_000_000, 10_000_000, 30_000_000,
    ];

    pub fn note(&mut self, took: Duration) {
        let took_us = took.as_micros() as u64;
        self.counts[Self::BOUNDS_US.partition_point(|&bound_us| bound_us < took_us)] += 1;
        self.sum_us += took_us;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bound_belongs_to_its_own_bucket_and_nothing_is_too_long() {
        let mut latencies = Latencies::default();
        [250, 251, 3_600_000_000].into_iter().for_each(|us| latencies.note(Duration::from_micros(us)));
        assert!(matches!(latencies.counts, [1, 1, 0, .., 0, 1]));
        assert_eq!(latencies.sum_us, 3_600_000_501);
    }
}
