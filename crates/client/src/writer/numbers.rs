//! The numbers that one opening of a name has been given.
//!
//! A container keeps the number of each event that it stores, until the opening says that all up to there are
//! acknowledged. So the opening limits how far it runs ahead, and it names a series that can take their place.

use std::collections::{BTreeMap, VecDeque};

use anabranch_model::{ContainerId, Segment, SegmentId, Sequence};
use anabranch_wire::used_numbers::{Series, UsedNumbers, WINDOW_EVENTS};

use crate::append::Stored;
use crate::tuning::CROWDED_EVENTS;

#[derive(Default)]
pub struct Numbers {
    /// Those that are not in `used` yet, in order.
    window: VecDeque<Sequence>,
    used: UsedNumbers,
    /// The containers that may be keeping many of them, with a segment in each.
    crowded: BTreeMap<ContainerId, SegmentId>,
}

impl Numbers {
    pub fn push(&mut self, number: Sequence) {
        self.window.push_back(number);
    }

    /// The event that must be acknowledged, with all before it, for there to be room for another.
    pub fn must_be_acknowledged(&self) -> Option<Sequence> {
        self.window.len().checked_sub(WINDOW_EVENTS).map(|place| self.window[place])
    }

    /// Notes that all up to this one are acknowledged. Gives the latest series of used numbers, unless it is so short
    /// that it would save a container no room.
    pub fn acknowledge(&mut self, through: Sequence, earlier: &Stored) -> Option<Series> {
        while let Some(number) = self.window.front().copied().filter(|number| *number <= through) {
            self.window.pop_front();
            // Some containers will not have been told how far other openings had come. And if they take turns with this
            // one, only their numbers together are consecutive.
            let before = earlier.range_through(Sequence(number.0 - 1));
            let before = before.filter(|range| self.used.series().all(|own| range.first <= own.first));
            // What is evicted here is kept by the containers that stored it.
            _ = self.used.acknowledge(number, before);
            _ = self.used.acknowledge(number, Some(Series::one(number)));
        }
        if self.window.is_empty() {
            self.window.shrink_to(CROWDED_EVENTS);
        }
        self.used.latest().filter(|series| series.steps > 1)
    }

    pub fn acknowledged(&self) -> Sequence {
        self.used.acknowledged()
    }

    pub fn note_sending(&mut self, segment: Segment) {
        if self.window.len() > CROWDED_EVENTS {
            self.crowded.insert(segment.container, segment.id);
        }
    }

    pub fn take_crowded(&mut self) -> BTreeMap<ContainerId, SegmentId> {
        std::mem::take(&mut self.crowded)
    }
}
