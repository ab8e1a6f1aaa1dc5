//! Finds the unused objects that follow one in use, as an aborted transaction or a long open one leaves them.
//!
//! A page of the index is known by its oldest and newest objects, and a later page may span a hole. So holes are logged
//! before their objects go, or the next owner would take those for missing.

use std::ops::Range;

use anabranch_container_state::object_set::ObjectSet;
use anabranch_container_state::{ObjectNumber, Record, State};
use anabranch_ledger::SpaceClass;
use anabranch_model::StreamId;

use super::gc::gaps;
use crate::Container;
use crate::tuning::HOLES_PER_DOUBLING;

pub(super) struct Holes {
    /// Of all the container's streams.
    count: usize,
}

impl Holes {
    pub fn of(state: &State) -> Self {
        Self { count: state.shelves().values().map(|it| it.holes.len()).sum() }
    }

    /// `spans` cover all that is referred to among the objects before `next`. Tells whether nothing is left to record.
    pub fn record_new(
        &mut self,
        container: &Container,
        stream: StreamId,
        spans: Vec<Range<u64>>,
        next: ObjectNumber,
        known: &mut Vec<Range<u64>>,
    ) -> bool {
        let Some(holes) = self.with_new(known, spans, next) else { return true };
        let Ok(mut core) = container.serving() else { return false };
        known.clone_from(&holes);
        core.propose(Record::Holes { stream, holes }, SpaceClass::Control);
        container.work.notify_one();
        true
    }

    /// All before the oldest object in use becomes one hole, so that those which retention has passed are forgotten.
    fn with_new(
        &mut self,
        known: &[Range<u64>],
        spans: Vec<Range<u64>>,
        next: ObjectNumber,
    ) -> Option<Vec<Range<u64>>> {
        let (mut holes, mut own_count, mut has_new) = (known.to_vec(), known.len(), false);
        for gap in gaps(0..next.0, &joined(spans)) {
            let Some(unknown) = gaps(gap.clone(), known).next() else { continue };
            if gap.start > 0 && unknown == gap {
                let doublings = (own_count / HOLES_PER_DOUBLING.0).max(self.count / HOLES_PER_DOUBLING.1);
                if ((gap.end - gap.start).ilog2() as usize) < doublings {
                    continue;
                }
                (own_count, self.count) = (own_count + 1, self.count + 1);
            }
            has_new |= gap.start > 0 || known.get(1).is_some_and(|second| second.end <= gap.end);
            holes.push(gap);
        }
        has_new.then(|| joined(holes))
    }
}

fn joined(ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    ObjectSet::from_iter(ranges.into_iter().map(|it| (StreamId(0), it))).ranges().map(|(_, it)| it).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_small_holes_leave_room_for_a_large_one_and_are_forgotten_once_retention_passes_them() {
        let mut spans = Vec::from_iter((0..1000).map(|it| 2 * it..2 * it + 1));
        spans.push(2100..2101);
        let with_new = |known: &[_], spans: &[_]| {
            Holes { count: known.len() }.with_new(known, spans.to_vec(), ObjectNumber(2101))
        };
        let holes = with_new(&[], &spans).unwrap();
        assert_eq!((holes.len(), holes.last()), (HOLES_PER_DOUBLING.0 + 1, Some(&(1999..2100))));
        assert_eq!(with_new(&holes, &spans), None);
        assert_eq!(with_new(&holes, &spans[999..]), Some(vec![0..1998, 1999..2100]));
        assert_eq!(with_new(&[], &spans[1000..]), None);
    }
}
