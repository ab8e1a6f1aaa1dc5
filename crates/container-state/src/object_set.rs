//! A set of one container's objects, kept as ranges of their numbers.

use std::collections::BTreeMap;
use std::ops::Range;

use anabranch_model::StreamId;

use crate::ObjectNumber;

pub type ObjectId = (StreamId, ObjectNumber);

/// Each range's end, by its first object. None is empty, and no two touch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ObjectSet(BTreeMap<ObjectId, ObjectNumber>);

impl ObjectSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, object: &ObjectId) -> bool {
        let before = self.0.range(..=object).next_back();
        before.is_some_and(|((stream, _), end)| *stream == object.0 && object.1 < *end)
    }

    pub fn ranges(&self) -> impl Iterator<Item = (StreamId, Range<u64>)> {
        self.0.iter().map(|(&(stream, first), end)| (stream, first.0..end.0))
    }

    pub fn objects(&self) -> impl Iterator<Item = ObjectId> {
        self.ranges().flat_map(|(stream, numbers)| numbers.map(move |number| (stream, ObjectNumber(number))))
    }

    pub fn newest_of_each_stream(&self) -> BTreeMap<StreamId, ObjectNumber> {
        self.ranges().map(|(stream, numbers)| (stream, ObjectNumber(numbers.end - 1))).collect()
    }
}

impl FromIterator<(StreamId, Range<u64>)> for ObjectSet {
    fn from_iter<I: IntoIterator<Item = (StreamId, Range<u64>)>>(ranges: I) -> Self {
        let mut ranges = Vec::from_iter(ranges.into_iter().filter(|(_, numbers)| !numbers.is_empty()));
        ranges.sort_unstable_by_key(|(stream, numbers)| (*stream, numbers.start));
        ranges.dedup_by(|(stream, next), (last_stream, last)| {
            let touches = stream == last_stream && next.start <= last.end;
            if touches {
                last.end = last.end.max(next.end);
            }
            touches
        });
        let entry = |(stream, it): (_, Range<u64>)| ((stream, ObjectNumber(it.start)), ObjectNumber(it.end));
        Self(ranges.into_iter().map(entry).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_that_touch_are_joined_only_within_a_stream() {
        let (a, b) = (StreamId(1), StreamId(2));
        let set = ObjectSet::from_iter([(a, 7..8), (b, 8..9), (a, 0..3), (a, 1..2), (a, 3..4), (a, 5..5)]);
        assert_eq!(Vec::from_iter(set.ranges()), [(a, 0..4), (a, 7..8), (b, 8..9)]);
        let numbers =
            |stream| Vec::from_iter((0..10).filter(|it| set.contains(&(stream, ObjectNumber(*it)))));
        assert_eq!((numbers(a), numbers(b)), (vec![0, 1, 2, 3, 7], vec![8]));
    }
}
