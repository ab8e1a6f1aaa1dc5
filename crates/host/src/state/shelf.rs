//! One stream's way into long-term storage: what it has waiting in the log, and the objects made so far.
//!
//! An object holds one stream's bytes, and objects are numbered without gaps. So retention frees a prefix of the
//! numbers, and nothing need be remembered about any single object.

use std::collections::VecDeque;
use std::ops::Range;

use anabranch_ledger::BodyPlace;
use anabranch_model::{Lsn, OwnerEpoch};
use serde::{Deserialize, Serialize};

use super::ObjectNumber;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Shelf {
    /// The entries with bytes of this stream that are not tiered, and how many. Dropped shadows still count.
    backlog: VecDeque<(Lsn, u64)>,
    backlog_bytes: u64,
    next_object: ObjectNumber,
    /// Each owner that has made objects, with the first that it made.
    makers: Vec<(ObjectNumber, OwnerEpoch)>,
}

impl Shelf {
    pub fn backlog_bytes(&self) -> u64 {
        self.backlog_bytes
    }

    pub fn oldest_entry(&self) -> Option<Lsn> {
        self.backlog.front().map(|(lsn, _)| *lsn)
    }

    /// The first of the backlog's entries among `entries`, enough to hold `limit_bytes`, and what they hold.
    pub fn next_batch(&self, entries: Range<Lsn>, limit_bytes: u64) -> Option<(Range<Lsn>, u64)> {
        let first = self.backlog.partition_point(|(lsn, _)| *lsn < entries.start);
        let mut batch: Option<(Range<Lsn>, u64)> = None;
        for &(lsn, bytes) in self.backlog.range(first..).take_while(|(lsn, _)| *lsn < entries.end) {
            let (taken, taken_bytes) = batch.get_or_insert((lsn..lsn, 0));
            (taken.end, *taken_bytes) = (lsn.next(), *taken_bytes + bytes);
            if *taken_bytes >= limit_bytes {
                break;
            }
        }
        batch
    }

    pub fn next_object(&self) -> ObjectNumber {
        self.next_object
    }

    /// The owner whose object of this number counts, if any does yet. Others may have left one of their own.
    pub fn maker(&self, object: ObjectNumber) -> Option<OwnerEpoch> {
        let (_, epoch) = self.makers.iter().rfind(|(first, _)| *first <= object)?;
        (object < self.next_object).then_some(*epoch)
    }

    pub(super) fn note_logged(&mut self, body: BodyPlace) {
        match self.backlog.back_mut() {
            Some((lsn, bytes)) if *lsn == body.lsn => *bytes += u64::from(body.bytes),
            _ => self.backlog.push_back((body.lsn, body.bytes.into())),
        }
        self.backlog_bytes += u64::from(body.bytes);
    }

    pub(super) fn note_tiered(&mut self, before: Lsn) {
        let tiered = self.backlog.partition_point(|(lsn, _)| *lsn < before);
        self.backlog_bytes -= self.backlog.drain(..tiered).map(|(_, bytes)| bytes).sum::<u64>();
    }

    pub(super) fn add_object(&mut self, object: ObjectNumber, maker: OwnerEpoch) {
        assert_eq!(object, self.next_object, "objects are recorded in order");
        if self.makers.last().is_none_or(|(_, last)| *last != maker) {
            self.makers.push((object, maker));
        }
        self.next_object.0 += 1;
    }
}
