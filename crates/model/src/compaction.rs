//! Compacted streams, and places in the part of one that has been compacted.
//!
//! That part is read in the order of its events' ids, so a place in it is only the least id that has yet to be read.
//! The segment in that id may have been forgotten, and need not have had all the place's keys.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ContainerId, EventId, KeyRange, Place, Segment};

/// Set in the container of a place in the compacted part. Its low bits are [`Place::first_base`].
const COMPACTED: u32 = 1 << 31;
/// Set beside that if the place's reader began at a time, and not at the head.
const FROM_A_TIME: u32 = 1 << 30;

/// A compacted stream keeps each key's latest event, and lets the earlier ones go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compaction {
    /// The least time for which a tombstone stays, so that readers who are behind learn of the deletion.
    pub keep_tombstones: Duration,
}

impl Default for Compaction {
    fn default() -> Self {
        Self { keep_tombstones: Duration::from_secs(24 * 3600) }
    }
}

impl Place {
    /// A place in the compacted part of a stream.
    pub fn compacted(range: KeyRange, next: EventId, began_after_pass: u32) -> Self {
        let container = ContainerId(COMPACTED | began_after_pass);
        Self { range, segment: Segment { id: next.segment, container, range }, offset: next.offset }
    }

    /// The start of a reader from a time, in the base of this pass. It may have seen any value, so it needs every tombstone.
    pub fn compacted_at_a_time(range: KeyRange, next: EventId, pass: u32) -> Self {
        Self::compacted(range, next, FROM_A_TIME | pass)
    }

    /// The same place, as one in the compacted part.
    pub fn into_base(self) -> Self {
        let origin = if self.is_compacted() { self.segment.container.0 } else { 0 };
        Self::compacted(self.range, self.next_id(), origin)
    }

    /// Where the same reader is once it has gone on within the compacted part.
    pub fn moved_in_base(self, next: EventId) -> Self {
        Self { segment: Segment { id: next.segment, ..self.segment }, offset: next.offset, ..self }
    }

    pub fn is_compacted(&self) -> bool {
        self.segment.container.0 & COMPACTED != 0
    }

    /// How many passes of compaction there had been when its reader began at the head, or 0 if that is not known. The
    /// reader has seen no value that those passes removed, so it does not need their tombstones.
    pub fn began_after_pass(&self) -> u32 {
        if self.began_at_a_time() { 0 } else { self.first_base() }
    }

    fn began_at_a_time(&self) -> bool {
        self.is_compacted() && self.segment.container.0 & FROM_A_TIME != 0
    }

    /// The pass in whose base its reader began, or an earlier one, or 0. The reader is owed nothing that was gone by then.
    pub fn first_base(&self) -> u32 {
        if self.is_compacted() { self.segment.container.0 & !(COMPACTED | FROM_A_TIME) } else { 0 }
    }

    /// Every event of its keys that has a lower id has been read.
    pub fn next_id(&self) -> EventId {
        EventId { segment: self.segment.id, offset: self.offset }
    }

    /// Whether any of `places`, which are in key order, is further on with some of its keys.
    pub fn is_behind(&self, places: &[Self]) -> bool {
        Self::overlapping(places, self.range).iter().any(|other| self.next_id() < other.next_id())
    }

    /// Those of `places`, which are in key order, that have any of these keys.
    pub fn overlapping(places: &[Self], keys: KeyRange) -> &[Self] {
        let first = places.partition_point(|place| place.range.end() <= keys.start());
        &places[first..places.partition_point(|place| place.range.start() < keys.end())]
    }
}
