//! One stream's way into long-term storage: what it has waiting in the log, and the objects made so far.
//!
//! An object holds one stream's bytes, and objects are numbered without gaps. So retention frees a prefix of the
//! numbers, and nothing need be remembered about any single object. Detours free their objects in any order, and
//! transactions can leave *holes*: unused objects that follow one in use.

use std::collections::VecDeque;
use std::ops::Range;

use anabranch_ledger::BodyPlace;
use anabranch_model::Lsn;
use serde::{Deserialize, Serialize};

use super::{MakerNumber, ObjectNumber};
use crate::tuning::MOST_SHADOWS_PER_OBJECT;

#[derive(Default, Serialize, Deserialize)]
pub struct TieringQueue {
    /// The entries with bytes of this stream that are not tiered. Dropped shadows still count.
    backlog: VecDeque<Logged>,
    backlog_bytes: u64,
    next_object: ObjectNumber,
    /// Each maker that has made objects, with the first that it made.
    makers: Vec<(ObjectNumber, MakerNumber)>,
    /// The numbers of objects that nothing refers to, though a page of the index may span them. In order.
    pub holes: Vec<Range<u64>>,
}

#[derive(Serialize, Deserialize)]
struct Logged {
    lsn: Lsn,
    /// How many later entries have been joined to it (`log_pages`), counting those that have nothing of this stream.
    joined: u64,
    bytes: u64,
    /// How many begin in it.
    shadows: u32,
}

impl Logged {
    fn end(&self) -> Lsn {
        self.lsn.next() + self.joined
    }
}

impl TieringQueue {
    /// For a restored stream. `makers` have each one's first object.
    pub fn with_objects(makers: Vec<(ObjectNumber, MakerNumber)>, next_object: ObjectNumber) -> Self {
        Self { next_object, makers, ..Self::default() }
    }

    pub fn backlog_bytes(&self) -> u64 {
        self.backlog_bytes
    }

    pub fn oldest_entry(&self) -> Option<Lsn> {
        self.backlog.front().map(|logged| logged.lsn)
    }

    /// Whether any of the backlog is in this entry or a later one.
    pub fn reaches(&self, lsn: Lsn) -> bool {
        self.backlog.back().is_some_and(|logged| logged.lsn >= lsn)
    }

    /// The first of the backlog's entries among `entries`, enough to hold `limit_bytes`, and what they hold. Very
    /// many shadows count as that much, however small they are.
    pub fn next_batch(&self, entries: Range<Lsn>, limit_bytes: u64) -> Option<(Range<Lsn>, u64)> {
        let first = self.backlog.partition_point(|logged| logged.lsn < entries.start);
        let (mut batch, mut shadows): (Option<(Range<Lsn>, u64)>, _) = (None, 0);
        for logged in self.backlog.range(first..).take_while(|logged| logged.lsn < entries.end) {
            let (taken, taken_bytes) = batch.get_or_insert((logged.lsn..logged.lsn, 0));
            (taken.end, *taken_bytes) = (logged.end(), *taken_bytes + logged.bytes);
            shadows += logged.shadows;
            if *taken_bytes >= limit_bytes || shadows >= MOST_SHADOWS_PER_OBJECT {
                *taken_bytes = limit_bytes.max(*taken_bytes);
                break;
            }
        }
        batch
    }

    pub fn next_object(&self) -> ObjectNumber {
        self.next_object
    }

    /// The maker whose object of this number counts, if any does yet. Others may have left one of their own.
    pub fn maker(&self, object: ObjectNumber) -> Option<MakerNumber> {
        let (_, maker) = self.makers.iter().rfind(|(first, _)| *first <= object)?;
        (object < self.next_object).then_some(*maker)
    }

    /// Of all the objects that have been recorded, oldest first.
    pub fn makers(&self) -> impl DoubleEndedIterator<Item = MakerNumber> {
        self.makers.iter().map(|(_, maker)| *maker)
    }

    pub(super) fn note_logged(&mut self, body: BodyPlace, begins_shadow: bool) {
        let (bytes, shadows) = (u64::from(body.bytes), u32::from(begins_shadow));
        match self.backlog.back_mut() {
            Some(last) if last.lsn == body.lsn => {
                (last.bytes, last.shadows) = (last.bytes + bytes, last.shadows + shadows)
            }
            _ => self.backlog.push_back(Logged { lsn: body.lsn, joined: 0, bytes, shadows }),
        }
        self.backlog_bytes += bytes;
    }

    fn items_in(&self, entries: &Range<Lsn>) -> Range<usize> {
        let place = |lsn| self.backlog.partition_point(|logged| logged.lsn < lsn);
        place(entries.start)..place(entries.end)
    }

    pub(super) fn join(&mut self, entries: &Range<Lsn>) {
        let items = self.items_in(entries);
        let later = Vec::from_iter(self.backlog.drain(items.start + 1..items.end));
        let first = &mut self.backlog[items.start];
        for logged in later {
            first.joined = logged.end() - first.lsn.next();
            (first.bytes, first.shadows) = (first.bytes + logged.bytes, first.shadows + logged.shadows);
        }
    }

    pub(super) fn note_tiered(&mut self, before: Lsn) {
        let tiered = self.backlog.partition_point(|logged| logged.end() <= before);
        self.backlog_bytes -= self.backlog.drain(..tiered).map(|logged| logged.bytes).sum::<u64>();
    }

    pub(super) fn add_object(&mut self, object: ObjectNumber, maker: MakerNumber) {
        assert_eq!(object, self.next_object, "objects are recorded in order");
        if self.makers.last().is_none_or(|(_, last)| *last != maker) {
            self.makers.push((object, maker));
        }
        self.next_object.0 += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_small_shadows_fill_an_object_but_as_many_small_appends_do_not() {
        let batch = |are_shadows| {
            let mut tiering_queue = TieringQueue::default();
            for lsn in (0..10_000).map(Lsn) {
                tiering_queue.note_logged(BodyPlace { lsn, offset: 0, bytes: 1 }, are_shadows);
            }
            tiering_queue.next_batch(Lsn(0)..Lsn(10_000), 1 << 20)
        };
        assert_eq!(batch(true), Some((Lsn(0)..Lsn(MOST_SHADOWS_PER_OBJECT.into()), 1 << 20)));
        assert_eq!(batch(false), Some((Lsn(0)..Lsn(10_000), 10_000)));
    }
}
