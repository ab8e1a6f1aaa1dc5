//! Divides the news of named writers into what a backup has and what lies beyond its cut.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::{Offset, SegmentId, StreamId};
use anabranch_wire::calls::backup::{WriterEvent, WriterFact, WriterLife};

/// How far a cut reaches.
#[derive(Default)]
pub struct Extent {
    lengths: BTreeMap<SegmentId, Offset>,
    newest: BTreeMap<StreamId, SegmentId>,
}

pub struct Division<'a> {
    cut: &'a Extent,
    /// Those that have stored something before the cut, lately.
    active: BTreeSet<WriterLife>,
}

impl Extent {
    pub fn of(segments: impl IntoIterator<Item = (StreamId, SegmentId, Offset)>) -> Self {
        let mut extent = Self::default();
        for (stream, segment, length) in segments {
            extent.lengths.insert(segment, length);
            extent.newest.entry(stream).and_modify(|it| *it = segment.max(*it)).or_insert(segment);
        }
        extent
    }

    /// A segment that the cut lacks has either been truncated away, or was made later.
    fn covers(&self, stream: StreamId, segment: SegmentId, end: Offset) -> bool {
        match self.lengths.get(&segment) {
            Some(length) => end <= *length,
            None => self.newest.get(&stream).is_some_and(|newest| segment < *newest),
        }
    }

    /// `active` are known to have stored something before the cut.
    ///
    /// `None` if the cut has events of one generation of a name, and lacks some of an earlier one. No replay could then
    /// bring those back.
    pub fn divide<'a>(
        &self,
        mut active: BTreeSet<WriterLife>,
        news: impl Iterator<Item = &'a WriterEvent>,
    ) -> Option<Division<'_>> {
        let mut beyond = BTreeSet::new();
        for event in news {
            if let &WriterEvent::Writer(life, WriterFact::Stored { segment, end, .. }) = event {
                let side = if self.covers(life.stream, segment, end) { &mut active } else { &mut beyond };
                side.insert(life);
            }
        }
        let is_overtaken = |life: &WriterLife| {
            let next = active.range(*life..).find(|it| *it != life);
            next.is_some_and(|it| (it.stream, it.name) == (life.stream, life.name))
        };
        (!beyond.iter().any(is_overtaken)).then_some(Division { cut: self, active })
    }
}

impl Division<'_> {
    /// A change to a name has no offset. It is left for the next cut, unless an event before this one depends on it.
    pub fn includes(&self, event: &WriterEvent) -> bool {
        let WriterEvent::Writer(life, fact) = event else { return true };
        match *fact {
            WriterFact::Stored { segment, end, .. } => self.cut.covers(life.stream, segment, end),
            WriterFact::Registered(_) => self.active.contains(life),
            WriterFact::EarlierForgotten => false,
            WriterFact::Used { .. }
            | WriterFact::Enlisted(..)
            | WriterFact::Inputs(_)
            | WriterFact::BackedUp
            | WriterFact::Locked
            | WriterFact::Unlocked => true,
        }
    }
}

pub fn user_of_numbers(event: &WriterEvent) -> Option<WriterLife> {
    match event {
        WriterEvent::Writer(life, WriterFact::Stored { .. } | WriterFact::Used { .. }) => Some(*life),
        _ => None,
    }
}
