//! What a reader gives for each event.

use std::ops::Deref;

use anabranch_model::{CommitNumber, Event, EventId, KeyRange, Offset, Place, SegmentId};

/// An event, and where it was first stored. It shares memory with the others that arrived with it.
#[derive(Clone, Debug)]
pub struct StoredEvent {
    pub event: Event,
    pub segment: SegmentId,
    pub offset: Offset,
    /// `None` if it was written outside any transaction.
    pub commit: Option<CommitNumber>,
}

impl StoredEvent {
    /// It stays the same however often the event is read, so a sink can use it to drop repeats.
    pub fn id(&self) -> EventId {
        EventId { segment: self.segment, offset: self.offset }
    }

    /// Whether a reader with these places, which are in key order, is past it.
    pub fn is_before(&self, places: &[Place]) -> bool {
        Place::overlapping(places, KeyRange::of_key(self.key()))
            .iter()
            .any(|place| self.id() < place.next_id())
    }

    /// The offset of the segment's next event, unless this one has been compacted.
    pub fn end(&self) -> Offset {
        self.offset + self.encoded().len() as u64
    }
}

impl Deref for StoredEvent {
    type Target = Event;

    fn deref(&self) -> &Event {
        &self.event
    }
}
