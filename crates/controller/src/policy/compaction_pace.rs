//! When a compacted stream gets its next pass. Every pass writes all the live data again, so passes must be earned.

use std::time::Duration;

/// A stream that has not earned a pass is rewritten no faster than this, which is 3 GB a day.
const QUIET_BYTES_PER_S: u64 = 32 << 10;
/// But it gets one this often, so that deleted values leave the storage.
const LONGEST_QUIET_WAIT: Duration = Duration::from_secs(24 * 3600);
/// A pass is at least this fast, in each segment or container. One that has failed is repeated at that pace.
const LEAST_PASS_BYTES_PER_S: u64 = 1 << 20;
/// Beside its own work, a pass may wait for groups, a failover and a retry.
const LEAST_TIME_FOR_A_PASS: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug)]
pub struct CompactionPace {
    /// A pass costs a transaction for each segment, so it is not hurried for less than this much in each.
    pub least_segment_bytes: u64,
    /// How soon a small stream has a pass after any write at all. A single tombstone can make most of it garbage.
    pub quiet_interval: Duration,
}

impl Default for CompactionPace {
    fn default() -> Self {
        Self { least_segment_bytes: 512 << 10, quiet_interval: Duration::from_secs(15) }
    }
}

impl CompactionPace {
    /// So much new data starts a pass at once. Half of the base keeps a busy stream within twice its live data, with room
    /// for the base's ids and for what is written during the pass.
    pub(crate) fn enough_bytes(&self, base_bytes: u64, segments: usize) -> u64 {
        (base_bytes / 2).max(self.least_segment_bytes * segments as u64).max(1)
    }

    /// A pass over so many bytes that has taken longer is stuck.
    pub(crate) fn overdue_after(bytes: u64, containers: usize) -> Duration {
        LEAST_TIME_FOR_A_PASS + Duration::from_secs(bytes / (LEAST_PASS_BYTES_PER_S * containers as u64))
    }

    pub(crate) fn wait_to_retry(&self, base_bytes: u64, segments: usize) -> Duration {
        self.quiet_interval.max(Duration::from_secs(base_bytes / (LEAST_PASS_BYTES_PER_S * segments as u64)))
    }

    /// From the last pass to one for less than [`Self::enough_bytes`].
    pub(crate) fn quiet_wait(&self, base_bytes: u64) -> Duration {
        self.quiet_interval.max(Duration::from_secs(base_bytes / QUIET_BYTES_PER_S).min(LONGEST_QUIET_WAIT))
    }
}

#[test]
fn a_trickle_of_updates_rewrites_a_table_of_any_size_at_a_bounded_rate_or_once_a_day() {
    let waits = [100_000, 5_000_000, 500_000_000, 1 << 40]
        .map(|it| CompactionPace::default().quiet_wait(it).as_secs());
    assert_eq!(waits, [15, 152, 15_258, 86_400]);
}
