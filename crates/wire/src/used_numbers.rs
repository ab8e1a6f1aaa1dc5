//! The numbers of a named writer that are used, whatever their events' keys are.
//!
//! A mark speaks only for its own segment's keys. But once every event of one opening is stored up to some number, all
//! the numbers from its first to that one are used, including any that it passed over. Numbers below its first are not,
//! since an earlier opening may have left events there that are still to be replayed.

use anabranch_model::Sequence;
use serde::{Deserialize, Serialize};

const MAX_RANGES: usize = 4;

/// A few ranges with both their ends, in order, and with a gap between any two. Those not in use come last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsedNumbers([Option<(Sequence, Sequence)>; MAX_RANGES]);

impl UsedNumbers {
    pub fn ranges(&self) -> impl Iterator<Item = (Sequence, Sequence)> + use<> {
        self.0.into_iter().flatten()
    }

    pub fn highest(&self) -> Sequence {
        self.ranges().last().map_or(Sequence(0), |(_, through)| through)
    }

    /// With one range too many, the lowest gap is closed. Several openings have then gone on above it, and each of them
    /// was bound to begin with whatever was not known to be saved.
    #[must_use]
    pub fn with(self, from: Sequence, through: Sequence) -> Self {
        if from > through || self.ranges().any(|range| range.0 <= from && through <= range.1) {
            return self;
        }
        let mut ranges = Vec::from_iter(self.ranges().chain([(from, through)]));
        ranges.sort_unstable();
        ranges.dedup_by(|next, range| {
            let touches = next.0.0 <= range.1.0.saturating_add(1);
            range.1 = if touches { range.1.max(next.1) } else { range.1 };
            touches
        });
        if ranges.len() > MAX_RANGES {
            ranges[0].1 = ranges.remove(1).1;
        }
        Self(std::array::from_fn(|at| ranges.get(at).copied()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(added: &[(u64, u64)]) -> Vec<(u64, u64)> {
        let add = |used: UsedNumbers, &(from, through)| used.with(Sequence(from), Sequence(through));
        added.iter().fold(UsedNumbers::default(), add).ranges().map(|(from, to)| (from.0, to.0)).collect()
    }

    #[test]
    fn ranges_that_touch_are_joined_and_a_gap_stays_until_there_are_too_many() {
        assert_eq!(after(&[(4, 6), (1, 3), (2, 2), (9, 8)]), [(1, 6)]);
        assert_eq!(after(&[(5, u64::MAX), (1, 3), (6, 7)]), [(1, 3), (5, u64::MAX)]);
        assert_eq!(after(&[(1, 1), (5, 5), (7, 7), (2, 9)]), [(1, 9)]);
        assert_eq!(after(&[(9, 9), (7, 7), (5, 5), (3, 3), (1, 1)]), [(1, 3), (5, 5), (7, 7), (9, 9)]);
    }
}
