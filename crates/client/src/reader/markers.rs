//! How a position says that its reader has stopped inside one of a topic's batches.
//!
//! Hosts read only from the start of a batch. So such a position stays before the batch, and has a *marker*: the place of
//! the hash beside the partition's, which has no events, is at the id of the next record. It is then saved, divided and
//! joined like any other. But a marker is no place to read from, so a cursor is moved only to an [`Unmarked`] position.

use std::collections::BTreeMap;

use anabranch_model::{EventId, KeyHash, KeyRange, Place, Position};
use anabranch_records::Partition;

use super::cursor::Cursor;
use crate::kind::StreamKind;

/// In each of these partitions, the records before this id have been given.
pub type Skips = BTreeMap<Partition, EventId>;

/// A position whose places are all at the starts of events.
pub struct Unmarked(Position);

impl Unmarked {
    /// Also gives what its markers said.
    pub fn of(mut position: Position, kind: StreamKind) -> (Self, Skips) {
        let skips = match kind {
            StreamKind::Plain => Skips::new(),
            StreamKind::Topic { .. } => take_markers(&mut position.places),
        };
        (Self(position), skips)
    }

    pub fn at(cursor: &Cursor) -> Self {
        Self(cursor.position().clone())
    }

    pub fn get(&self) -> &Position {
        &self.0
    }
}

fn marker_of(partition: Partition) -> KeyRange {
    let start = partition.keys().start() ^ 1;
    KeyRange::new(start, start + 1).expect("there is an even number of hashes")
}

/// It needs none if the partition's place is past `next`. Returns false if it needs one and has no room for it, which only
/// a boundary between the two hashes can cause.
#[must_use]
pub fn add(position: &mut Position, partition: Partition, next: EventId) -> bool {
    let (places, marker) = (&mut position.places, marker_of(partition));
    let Some(&own) = Place::overlapping(places, partition.keys()).first().filter(|it| it.next_id() < next)
    else {
        return true;
    };
    let is_beside =
        |it: &Place| it.range.covers(marker) && (it.segment, own.segment.id) == (own.segment, next.segment);
    let Some(at) = places.iter().position(is_beside) else { return false };
    let place = places[at];
    let beside = |start, end| KeyRange::new(start, end).map(|range| Place { range, ..place });
    let marked = Place { range: marker, offset: next.offset, ..place };
    let parts =
        [beside(place.range.start(), marker.start()), Some(marked), beside(marker.end(), place.range.end())];
    places.splice(at..=at, parts.into_iter().flatten());
    true
}

/// Each marker's hash goes back to its partition's place.
fn take_markers(places: &mut Vec<Place>) -> Skips {
    let mut skips = Skips::new();
    for at in 0..places.len() {
        let marker = places[at];
        let partition = Partition::near(KeyHash(marker.range.start() as u32));
        let is_own = |it: &&Place| it.range.contains(partition.hash()) && it.segment == marker.segment;
        let own = places[at.saturating_sub(1)..].iter().take(3).find(is_own).map(|own| own.offset);
        if let Some(own) = own.filter(|own| marker.range == marker_of(partition) && *own < marker.offset) {
            skips.insert(partition, marker.next_id());
            places[at].offset = own;
        }
    }
    places.dedup_by(|next, place| {
        (place.segment, place.offset) == (next.segment, next.offset)
            && place.range.join(next.range).map(|both| place.range = both).is_some()
    });
    skips
}
