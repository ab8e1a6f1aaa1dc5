//! The numbers of a named writer that are used, whatever their events' keys are.
//!
//! A mark speaks only for its own segment's keys, so these are kept too. An event under one of them is acknowledged and
//! not stored. So they must never include a number that no one has written, such as one that a writer passed over.
//! To leave a number out is far less harmful: the marks still recognise its event if that comes with the same key.

use anabranch_model::Sequence;
use serde::{Deserialize, Serialize};

pub const MAX_RANGES: usize = 8;

/// The highest few ranges, with both their ends, in order, and with a gap between any two. Numbers begin at 1, so the
/// places that are not in use hold zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsedNumbers([(Sequence, Sequence); MAX_RANGES]);

impl UsedNumbers {
    pub fn ranges(&self) -> impl Iterator<Item = (Sequence, Sequence)> + use<> {
        self.0.into_iter().filter(|(from, _)| *from > Sequence(0))
    }

    pub fn highest(&self) -> Sequence {
        self.ranges().last().map_or(Sequence(0), |(_, through)| through)
    }

    /// Where the range that has this number begins.
    pub fn start_of(&self, number: Sequence) -> Option<Sequence> {
        self.ranges().find(|(from, through)| (from..=through).contains(&&number)).map(|(from, _)| from)
    }

    /// With one range too many, the lowest is forgotten. Old numbers are the likeliest to be under every mark.
    pub fn add(&mut self, mut from: Sequence, mut through: Sequence) {
        if from == Sequence(0) || from > through {
            return;
        }
        let mut ranges = [Default::default(); MAX_RANGES + 1];
        for (place, range) in ranges.iter_mut().zip(self.ranges()) {
            if range.0.0 <= through.0.saturating_add(1) && from.0 <= range.1.0.saturating_add(1) {
                (from, through) = (from.min(range.0), through.max(range.1));
            } else {
                *place = range;
            }
        }
        ranges[MAX_RANGES] = (from, through);
        ranges.sort_unstable();
        self.0.copy_from_slice(&ranges[1..]);
    }

    #[must_use]
    pub fn with(mut self, other: Self) -> Self {
        other.ranges().for_each(|(from, through)| self.add(from, through));
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(added: impl IntoIterator<Item = (u64, u64)>) -> Vec<(u64, u64)> {
        let mut used = UsedNumbers::default();
        added.into_iter().for_each(|(from, through)| used.add(Sequence(from), Sequence(through)));
        used.ranges().map(|(from, through)| (from.0, through.0)).collect()
    }

    #[test]
    fn ranges_that_touch_are_joined() {
        assert_eq!(after([(4, 6), (1, 3), (2, 2), (9, 8), (0, 0)]), [(1, 6)]);
        assert_eq!(after([(5, u64::MAX), (1, 3), (6, 7)]), [(1, 3), (5, u64::MAX)]);
        assert_eq!(after([(1, 1), (5, 5), (7, 7), (2, 9)]), [(1, 9)]);
    }

    #[test]
    fn with_too_many_ranges_the_lowest_are_forgotten_and_no_gap_is_closed() {
        let ranges = Vec::from_iter((1..=20).map(|tens| (10 * tens, 10 * tens + 8)));
        assert_eq!(after(ranges.iter().copied()), ranges[20 - MAX_RANGES..]);
        assert_eq!(after(ranges.iter().copied().rev()), ranges[20 - MAX_RANGES..]);
    }
}
