//! Where a restored cluster's counters begin.
//!
//! They must rise, and must miss the ids of two kinds of cluster that they cannot ask: the original, which went on after
//! the backup, and any other that was restored from its backups. So each skips more than the original can have used, and
//! then a random distance, which follows from the new cluster's id. That is at most a fixed part of the ids that are left,
//! so a long line of restores does not use them up. No clock is involved.
//!
//! A topic's offsets must also be higher than those of any earlier restore, since a consumer cannot be sent back. Only a
//! clock can order clusters that know nothing of each other, so [`IdGap::offset_after_restore`] uses one if it is plausible.

use xxhash_rust::xxh3::xxh3_64;

use crate::{ClusterId, Timestamp};

/// JavaScript and `jq` round greater numbers.
const EXACT_IN_JSON: u64 = 1 << 53;
const PARTS: u64 = 8;
/// More than one partition takes. Offsets stay exact in JSON until about 2110.
const OFFSETS_PER_MICROSECOND: u64 = 2;

#[derive(Clone, Copy)]
pub struct IdGap {
    least: u64,
    /// The random distance never leads past this.
    ceiling: u64,
}

impl IdGap {
    /// For streams, segments and writers' generations.
    pub const NAMES: Self = Self { least: 1 << 26, ceiling: EXACT_IN_JSON / 2 };
    /// For transactions and commits. The least is a year of 30,000 a second.
    pub const TRANSACTIONS: Self = Self { least: 1 << 40, ceiling: EXACT_IN_JSON / 2 };
    /// For a partition's offsets. The least is a year of 500,000 records a second.
    const OFFSETS: Self = Self { least: 1 << 44, ceiling: EXACT_IN_JSON / 2 };
    /// A backup does not have this counter, so it starts from zero. The least is the share of a million leaders.
    pub const REQUESTS: Self = Self { least: 1 << 60, ceiling: u64::MAX };

    /// The id that `cluster` takes for the last one given out, if its backup's was `last`.
    pub fn skip(self, last: u64, cluster: ClusterId) -> u64 {
        let unused = last.saturating_add(self.least);
        let choices = self.ceiling.saturating_sub(unused) / PARTS;
        unused + xxh3_64(&cluster.0.to_le_bytes()) % choices.max(1)
    }

    /// Where a topic goes on that has been through so many `restores` before, and whose highest known offset is `last`.
    pub fn offset_after_restore(last: u64, restores: u64, cluster: ClusterId, now: Timestamp) -> u64 {
        let least = Self::OFFSETS.least;
        let by_time = OFFSETS_PER_MICROSECOND * now.min(Timestamp::LATEST).0 + 2 * least * restores;
        if by_time >= last.saturating_add(least) { by_time } else { Self::OFFSETS.skip(last, cluster) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clusters_that_are_restored_from_one_original_begin_far_apart() {
        for gap in [IdGap::NAMES, IdGap::TRANSACTIONS, IdGap::OFFSETS, IdGap::REQUESTS] {
            let mut starts = Vec::from_iter((1..=20).map(|id| gap.skip(id % 3, ClusterId(id))));
            starts.sort_unstable();
            assert!(starts[0] >= gap.least);
            assert!(starts.windows(2).all(|pair| pair[1] - pair[0] > 1 << 32), "{starts:?}");
        }
    }

    #[test]
    fn a_later_restore_has_higher_offsets_and_a_wrong_clock_reuses_none() {
        let at = |seconds: u64| Timestamp((1_800_000_000 + seconds) * 1_000_000);
        let (first, own) = (IdGap::offset_after_restore(50, 0, ClusterId(1), at(0)), ClusterId(9));
        for (last, restores) in [(50, 0), (first + 50, 1)] {
            let later = (1..20).map(|it| IdGap::offset_after_restore(last, restores, ClusterId(it), at(it)));
            assert!(later.is_sorted_by(|one, next| last + (1 << 44) <= *one && one + 1_000_000 < *next));
        }
        assert!(IdGap::offset_after_restore(first, 1, own, Timestamp(0)) >= first + (1 << 44));
        assert!(first < EXACT_IN_JSON);
    }

    #[test]
    fn ids_rise_through_a_thousand_restores_and_stay_exact_in_json() {
        for gap in [IdGap::NAMES, IdGap::TRANSACTIONS] {
            let mut last = 0;
            for id in 1..=1000 {
                let next = gap.skip(last, ClusterId(id));
                assert!((last + gap.least..EXACT_IN_JSON).contains(&next));
                last = next;
            }
        }
    }
}
