//! The store's rules on marks, in the fewest words.

use std::collections::BTreeMap;

use anabranch_model::{ContainerId, Event, Segment, SegmentId, Sequence, Timestamp, WriterId};
use anabranch_wire::calls::events::{Append, Mark, Outcome, Source};

use crate::append::{Layout, Parcel};
use crate::testing::Epochs;

pub struct Store {
    pub epochs: Epochs,
    events: BTreeMap<SegmentId, Vec<Event>>,
    writers: BTreeMap<(ContainerId, WriterId), Memory>,
    /// The newest stamp of any writer that has been forgotten.
    horizon: Option<Timestamp>,
}

/// What one container remembers of one writer.
#[derive(Clone, Default)]
struct Memory {
    acknowledged: Sequence,
    marks: BTreeMap<SegmentId, Sequence>,
    stamp: Timestamp,
}

impl Memory {
    fn mark(&self, segment: SegmentId) -> Sequence {
        self.marks.get(&segment).copied().unwrap_or(self.acknowledged)
    }
}

impl Store {
    pub fn new(cuts: &[u64]) -> Self {
        Self { epochs: Epochs::new(cuts), events: BTreeMap::new(), writers: BTreeMap::new(), horizon: None }
    }

    /// In an order that a reader might see.
    pub fn events(&self) -> impl Iterator<Item = &Event> {
        self.events.values().flatten()
    }

    pub fn append(&mut self, parcel: &Parcel) -> Outcome {
        let Append { container, segment, source: Source::Writer(append), .. } = parcel.ticket.append else {
            unreachable!()
        };
        let mut memory = self.writers.get(&(container, append.writer)).cloned().unwrap_or_default();
        let (mark, sealed) = (memory.mark(segment), self.epochs.is_sealed(segment));
        let is_old =
            matches!(append.writer, WriterId::Anonymous(_)) && Some(append.oldest_stamp) <= self.horizon;
        if is_old && !memory.marks.contains_key(&segment) && mark < append.first {
            return Outcome::Stale;
        }
        if sealed || !(append.previous..append.first).contains(&mark) {
            return Outcome::Mark(Mark { sequence: mark, sealed, stored: false });
        }
        memory.acknowledged = memory.acknowledged.max(append.acknowledged);
        memory.stamp = memory.stamp.max(append.newest_stamp);
        memory.marks.retain(|_, mark| *mark > memory.acknowledged);
        memory.marks.insert(segment, append.last);
        self.writers.insert((container, append.writer), memory);
        for bytes in &parcel.body {
            let event = Event::split_from(&mut bytes.clone()).unwrap();
            assert_eq!(self.epochs.latest().segment_for(event.key_hash()).id, segment);
            self.events.entry(segment).or_default().push(event);
        }
        Outcome::Mark(Mark { sequence: append.last, sealed, stored: true })
    }

    pub fn expire_marks(&mut self) {
        let dropped = self.writers.extract_if(.., |(_, writer), _| matches!(writer, WriterId::Anonymous(_)));
        self.horizon = self.horizon.max(dropped.map(|(_, memory)| memory.stamp).max());
    }

    pub fn layout(&self, epoch: usize, named: Option<WriterId>) -> Layout {
        let map = self.epochs.maps[epoch].clone();
        let all = self.epochs.maps[..=epoch].iter().flat_map(|map| &map.segments);
        let mark = |it: &Segment| Some((it.range, self.writers.get(&(it.container, named?))?.mark(it.id)));
        let marks = all.filter_map(mark).collect();
        Layout::new(map, marks)
    }
}
