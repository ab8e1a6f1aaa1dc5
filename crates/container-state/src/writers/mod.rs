//! How far each writer's events are stored, so that none is stored twice.
//!
//! A writer has a mark in each segment. It also says how far *all* its events are acknowledged, and marks at or
//! below that need not be kept one by one. So a writer costs about one mark, however many segments it writes to.
//!
//! Marks cannot be kept for ever. `anonymous` and `named` each say why dropping theirs lets no late copy be stored.

mod anonymous;
mod by_stream;
mod counters;
mod hashed;
mod named;
mod old_numbers;
mod page_index;
mod page_sort;
mod streak;

use anabranch_model::{CallerId, ClientId, KeyRange, SegmentId, Sequence, StreamId, Timestamp, WriterId};
use anabranch_wire::calls::events::{Opening, Sequenced};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use self::anonymous::AnonymousWriters;
pub use self::anonymous::Expiry;
use self::named::NamedWriters;
pub use self::named::{SavedWriter, SavedWriters};
pub use self::old_numbers::{NumberPage, SortedPages};
pub use self::page_sort::{PageSort, SortStep};

/// So many marks take about as much memory as the rest of a writer's entry.
const MARKS_PER_WEIGHT: usize = 8;

#[derive(Default, Serialize, Deserialize)]
pub struct Marks {
    pub anonymous: AnonymousWriters,
    #[serde(deserialize_with = "NamedWriters::deserialize_and_index")]
    pub named: NamedWriters,
}

/// What storing an append does to its writer's marks.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct MarkUpdate {
    caller: CallerId,
    writer: WriterId,
    /// With the number of its first event, and how many it stores.
    opening: Option<(Opening, Sequence, u64)>,
    pub displaces_others: Displacement,
    mark: Sequence,
    acknowledged: Sequence,
    stamp: Timestamp,
}

/// Which of a name's recent numbers there is no room to go on keeping. They become old ones, which a replay must look up.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Displacement {
    Nothing,
    /// The acknowledged ones that other openings have left.
    Acknowledged,
    All,
}

impl MarkUpdate {
    pub fn new(caller: CallerId, append: &Sequenced, events: u64) -> Self {
        let stamp = append.newest_stamp.max(append.oldest_stamp);
        let opening = append.opening.map(|opening| (opening, append.first, events));
        Self {
            caller,
            writer: append.writer,
            opening,
            displaces_others: Displacement::Nothing,
            mark: append.last,
            acknowledged: append.acknowledged,
            stamp,
        }
    }
}

impl Marks {
    pub(super) fn update(
        &mut self,
        stream: StreamId,
        segment: SegmentId,
        keys: KeyRange,
        update: &MarkUpdate,
    ) {
        match update.writer {
            WriterId::Anonymous(id) => self.anonymous.update((stream, id), segment, update),
            WriterId::Named(name, _) => self.named.update((stream, name), segment, keys, update),
        }
    }

    /// Replaces what is remembered of dropped writers, token by token and client by client, with one number for all.
    pub(super) fn compact(&mut self, before: Timestamp) {
        self.anonymous.compact(before);
        self.named.compact();
    }

    pub fn can_compact(&self, before: Timestamp) -> bool {
        self.anonymous.can_compact(before) || self.named.can_compact()
    }

    pub(super) fn drop_stream(&mut self, stream: StreamId) {
        self.anonymous.drop_stream(stream);
        self.named.drop_stream(stream);
    }

    pub(super) fn drop_client(&mut self, client: ClientId) {
        self.anonymous.drop_client(client);
        self.named.drop_client(client);
    }
}

/// One writer's marks in one stream.
#[derive(Default, Serialize, Deserialize)]
struct WriterMarks {
    acknowledged: Sequence,
    /// Those above `acknowledged`. There is usually one.
    marks: SmallVec<[(SegmentId, Sequence); 1]>,
}

impl WriterMarks {
    fn own(&self, segment: SegmentId) -> Option<Sequence> {
        self.marks.iter().find(|(of, _)| *of == segment).map(|(_, mark)| *mark)
    }

    fn mark(&self, segment: SegmentId) -> Sequence {
        self.own(segment).unwrap_or(self.acknowledged)
    }

    fn update(&mut self, segment: SegmentId, update: &MarkUpdate) {
        self.acknowledged = self.acknowledged.max(update.acknowledged);
        self.marks.retain(|(of, mark)| *of != segment && *mark > self.acknowledged);
        self.marks.push((segment, update.mark));
        // Memory that its weight no longer accounts for must be given back.
        if self.marks.capacity() > 2 * MARKS_PER_WEIGHT * self.weight() as usize {
            self.marks.shrink_to_fit();
        }
    }

    /// How many writers it counts as. One that never says what is acknowledged keeps a mark in every segment.
    fn weight(&self) -> u64 {
        weight_of(self.marks.len())
    }

    fn weight_with(&self, segment: SegmentId, append: &Sequenced) -> u64 {
        let acknowledged = self.acknowledged.max(append.acknowledged);
        let kept = self.marks.iter().filter(|(of, mark)| *of != segment && *mark > acknowledged);
        weight_of(kept.count() + 1)
    }
}

fn weight_of(marks: usize) -> u64 {
    marks.div_ceil(MARKS_PER_WEIGHT).max(1) as u64
}
