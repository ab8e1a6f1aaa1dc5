//! The store's rules on marks, in the fewest words.

use std::collections::BTreeMap;

use anabranch_model::{Event, SegmentId, Sequence, Timestamp, WriterId};
use anabranch_wire::calls::events::{Mark, Outcome, Source};

use crate::append::{Layout, Parcel};
use crate::testing::Epochs;

pub struct Store {
    pub epochs: Epochs,
    events: BTreeMap<SegmentId, Vec<Event>>,
    marks: BTreeMap<(SegmentId, WriterId), (Sequence, Timestamp)>,
    /// The newest stamp of any mark that has been dropped.
    horizon: Option<Timestamp>,
}

impl Store {
    pub fn new(cuts: &[u64]) -> Self {
        Self { epochs: Epochs::new(cuts), events: BTreeMap::new(), marks: BTreeMap::new(), horizon: None }
    }

    /// In an order that a reader might see.
    pub fn events(&self) -> impl Iterator<Item = &Event> {
        self.events.values().flatten()
    }

    pub fn append(&mut self, parcel: &Parcel) -> Outcome {
        let segment = parcel.ticket.append.segment;
        let Source::Writer(append) = parcel.ticket.append.source else { unreachable!() };
        let known = self.marks.get(&(segment, append.writer)).copied();
        let expires = matches!(append.writer, WriterId::Anonymous(_));
        if expires && known.is_none() && Some(append.oldest_stamp) <= self.horizon {
            return Outcome::Stale;
        }
        let (mut sequence, stamp) = known.unwrap_or_default();
        let sealed = self.epochs.is_sealed(segment);
        if !sealed && append.previous <= sequence && sequence < append.first {
            sequence = append.last;
            self.marks.insert((segment, append.writer), (sequence, stamp.max(append.newest_stamp)));
            for bytes in &parcel.body {
                let event = Event::split_from(&mut bytes.clone()).unwrap();
                assert_eq!(self.epochs.latest().segment_for(event.key_hash()).id, segment);
                self.events.entry(segment).or_default().push(event);
            }
        }
        Outcome::Mark(Mark { sequence, sealed })
    }

    pub fn expire_marks(&mut self, through: Timestamp) {
        let old = |&(_, writer): &_, &mut (_, stamp): &mut _| {
            matches!(writer, WriterId::Anonymous(_)) && through >= stamp
        };
        let dropped = self.marks.extract_if(.., old).map(|(_, (_, stamp))| stamp).max();
        self.horizon = self.horizon.max(dropped);
    }

    pub fn layout(&self, epoch: usize, named: Option<WriterId>) -> Layout {
        let map = self.epochs.maps[epoch].clone();
        let earlier = self.epochs.maps[..epoch].iter().flat_map(|map| &map.segments);
        let sealed = earlier.filter(|segment| !map.segments.contains(segment));
        let marks = sealed.filter_map(|it| Some((it.range, self.marks.get(&(it.id, named?))?.0))).collect();
        Layout::new(map, marks)
    }
}
