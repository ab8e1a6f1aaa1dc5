//! What has been counted of a partition: its end, its latest batches, and checkpoints to read the others from.

use std::collections::VecDeque;
use std::ops::Range;

use anabranch_records::Batch;
use serde::{Deserialize, Serialize};

use super::counter::{Checkpoint, Counted};
use crate::tuning::{CHECKPOINT_BYTES, MAX_BOOKMARKS, MAX_CHECKPOINTS};

/// What a batch in the cache takes beside its bytes.
const ENTRY_BYTES: usize = 160;

/// From one checkpoint to the next.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stretch {
    pub from: Checkpoint,
    /// None of its records is later.
    pub latest_ms: i64,
}

/// A search goes by these numbers, since a look at each batch would miss the processor's cache.
struct Entry {
    /// From the end of the batch before it.
    offsets: Range<i64>,
    bytes_before: usize,
    batch: Batch,
}

pub struct Log {
    /// In order, from the head. There is at least one, and the last goes on to `end`.
    pub stretches: Vec<Stretch>,
    pub end: Checkpoint,
    /// The last few, up to `end`.
    cache: VecDeque<Entry>,
    /// Of all the batches that have been added.
    added_bytes: usize,
    bookmarks: VecDeque<Checkpoint>,
    /// How many passes of compaction it knows of.
    passes: u32,
}

impl Log {
    pub fn new(head: Checkpoint) -> Self {
        let passes = head.place.began_after_pass();
        Self { passes, ..Self::resumed(vec![Stretch { from: head, latest_ms: i64::MIN }], head) }
    }

    pub fn resumed(stretches: Vec<Stretch>, end: Checkpoint) -> Self {
        Self { stretches, end, cache: VecDeque::new(), added_bytes: 0, bookmarks: VecDeque::new(), passes: 0 }
    }

    pub fn head(&self) -> Checkpoint {
        self.stretches[0].from
    }

    pub fn add(&mut self, Counted { from, batch, .. }: Counted) {
        self.advance(from);
        let last = self.stretches.last_mut().expect("a log has a stretch");
        last.latest_ms = last.latest_ms.max(batch.latest_time_ms());
        let (offsets, bytes_before) = (from.offset..batch.end_offset(), self.added_bytes);
        self.added_bytes += batch.bytes().len();
        self.cache.push_back(Entry { offsets, bytes_before, batch });
    }

    /// Every batch before `end` has been added.
    pub fn advance(&mut self, end: Checkpoint) {
        self.end = end;
        let last = self.stretches.last_mut().expect("a log has a stretch");
        if last.from.offset == end.offset {
            // Other partitions' batches need not be looked through again.
            last.from = end;
        } else if distance_bytes(last.from, end) >= CHECKPOINT_BYTES {
            self.stretches.push(Stretch { from: end, latest_ms: i64::MIN });
            self.thin_out();
        }
    }

    /// Joins the two neighbours with the fewest records, which keeps them even.
    fn thin_out(&mut self) {
        let records = |&at: &usize| self.stretches[at + 1].from.offset - self.stretches[at - 1].from.offset;
        if self.stretches.len() > MAX_CHECKPOINTS
            && let Some(at) = (1..self.stretches.len() - 1).min_by_key(records)
        {
            let latest_ms = self.stretches.remove(at).latest_ms;
            self.stretches[at - 1].latest_ms = self.stretches[at - 1].latest_ms.max(latest_ms);
        }
    }

    /// Retention or a pass has moved the head. One that is beyond the end must wait until that much has been counted.
    pub fn drop_before(&mut self, head: Checkpoint) {
        // The cache may have a value that the pass has erased, and its tombstone may be gone from the store soon.
        if self.passes < head.place.began_after_pass() {
            self.passes = head.place.began_after_pass();
            self.cache.clear();
        }
        if self.head().rank() < head.rank() && head.rank() <= self.end.rank() {
            let passed = self.stretches.partition_point(|it| it.from.rank() <= head.rank());
            self.stretches.drain(..passed - 1);
            self.stretches[0].from = head;
        }
    }

    pub fn trim_cache(&mut self, limit_bytes: usize) {
        while self.bytes_from(0) + self.cache.len() * ENTRY_BYTES > limit_bytes {
            self.cache.pop_front();
        }
    }

    /// The batches from the one that has this offset, unless some have left the cache.
    pub fn cached_from(&self, offset: i64) -> Option<impl Iterator<Item = &Batch>> {
        Some(self.cache.range(self.place_of(offset)?..).map(|entry| &entry.batch))
    }

    /// The size of those.
    pub fn cached_bytes(&self, offset: i64) -> Option<usize> {
        Some(self.bytes_from(self.place_of(offset)?))
    }

    fn place_of(&self, offset: i64) -> Option<usize> {
        let oldest = self.cache.front().map_or(self.end.offset, |entry| entry.offsets.start);
        (offset >= oldest).then(|| self.cache.partition_point(|entry| entry.offsets.end <= offset))
    }

    fn bytes_from(&self, place: usize) -> usize {
        self.cache.get(place).map_or(0, |entry| self.added_bytes - entry.bytes_before)
    }

    /// The nearest place from which to read up to this offset.
    pub fn checkpoint_before(&self, offset: i64) -> Checkpoint {
        let stretch = self.stretches.partition_point(|it| it.from.offset <= offset).saturating_sub(1);
        let bookmarks = self.bookmarks.iter().copied().filter(|it| it.offset <= offset);
        bookmarks.chain([self.stretches[stretch].from]).max_by_key(Checkpoint::rank).expect("there is one")
    }

    pub fn add_bookmark(&mut self, bookmark: Checkpoint) {
        self.bookmarks.truncate(MAX_BOOKMARKS - 1);
        self.bookmarks.push_front(bookmark);
    }

    /// The first stretch that may have a record of this time or later, of those that end after `after`.
    pub fn stretch_with_time(&self, time_ms: i64, after: Checkpoint) -> Option<[Checkpoint; 2]> {
        let ends = self.stretches.iter().skip(1).map(|it| it.from).chain([self.end]);
        let mut stretches = self.stretches.iter().zip(ends);
        stretches
            .find(|(it, end)| it.latest_ms >= time_ms && end.rank() > after.rank())
            .map(|(it, end)| [it.from, end])
    }
}

/// About how much a reader must look through between two checkpoints. A change of segment counts as a long way.
pub fn distance_bytes(from: Checkpoint, to: Checkpoint) -> u64 {
    match from.place.segment == to.place.segment {
        true => to.place.offset.0.saturating_sub(from.place.offset.0),
        false => CHECKPOINT_BYTES + to.place.offset.0,
    }
}
