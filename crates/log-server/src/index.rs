//! Which entries of each log the server has, and where.
//!
//! An entry is *accepted* once it is on its way to the disk, and *held* once it is durable. Only held entries
//! are ever told of.

use std::collections::BTreeMap;
use std::ops::Range;

use anabranch_model::{LedgerNumber, LogId, Lsn, OwnerEpoch};
use anabranch_wire::calls::log_server::{EntryInfo, LogStart};
use rangemap::RangeSet;
use smallvec::SmallVec;

use crate::journal::{Extent, Position, Record};

#[derive(Clone)]
pub struct Located {
    pub info: EntryInfo,
    pub extents: SmallVec<[Extent; 1]>,
}

impl Located {
    pub fn bytes(&self) -> u32 {
        self.extents.iter().map(|extent| extent.bytes).sum()
    }
}

#[derive(Default)]
pub struct Ledger {
    /// Includes what is held.
    accepted: RangeSet<Lsn>,
    held: RangeSet<Lsn>,
    entries: BTreeMap<Lsn, Located>,
    /// Those that are accepted, and not yet held.
    arriving: BTreeMap<Lsn, EntryInfo>,
    /// A later ledger begins here. Entries from here on may still be on their way to the disk, but are never held.
    superseded_from: Option<Lsn>,
    pub end: Lsn,
    pub acknowledged: Lsn,
}

impl Ledger {
    pub fn held(&self) -> impl Iterator<Item = Range<Lsn>> {
        self.held.iter().cloned()
    }

    /// Consecutive entries, for as long as they are held.
    pub fn run_from(&self, first: Lsn) -> impl Iterator<Item = &Located> {
        let numbered = self.entries.range(first..).zip(first.0..);
        numbered.map_while(|((lsn, entry), expected)| (lsn.0 == expected).then_some(entry))
    }

    /// Those of these entries that are held.
    pub fn among(&self, entries: Range<Lsn>) -> impl Iterator<Item = &Located> {
        self.entries.range(entries).map(|(_, entry)| entry)
    }

    fn forget(&mut self, entries: Range<Lsn>) {
        if !entries.is_empty() {
            self.accepted.remove(entries.clone());
            self.held.remove(entries.clone());
            self.arriving.extract_if(entries.clone(), |_, _| true).for_each(drop);
            self.entries.extract_if(entries, |_, _| true).for_each(drop);
        }
    }
}

/// Never dropped, so a fence outlives the ledgers that it was raised for.
#[derive(Default)]
pub struct Log {
    fence: OwnerEpoch,
    pub start: LogStart,
    pub ledgers: BTreeMap<LedgerNumber, Ledger>,
    /// Where the last write that was accepted ends.
    pub last_write: Position,
}

impl Log {
    pub fn fence(&self) -> OwnerEpoch {
        self.fence
    }

    /// Fences the epochs before `owner`, and tells whether `owner` itself is still unfenced.
    pub fn raise_fence(&mut self, owner: OwnerEpoch) -> bool {
        self.fence = self.fence.max(owner);
        self.fence == owner
    }

    pub fn lacks_any(&self, ledger: LedgerNumber, entries: Range<Lsn>) -> bool {
        let needed = entries.start.max(self.start.lsn)..entries.end;
        let covers =
            |ledger: &Ledger| ledger.accepted.get(&needed.start).is_some_and(|run| run.end >= needed.end);
        !needed.is_empty() && !self.ledgers.get(&ledger).is_some_and(covers)
    }

    pub fn wants(&self, ledger: LedgerNumber, lsn: Lsn) -> bool {
        ledger >= self.start.ledger && self.lacks_any(ledger, lsn..lsn.next())
    }

    /// Whether it has accepted a different entry under the same number.
    pub fn conflicts_with(&self, ledger: LedgerNumber, info: &EntryInfo) -> bool {
        self.ledgers.get(&ledger).is_some_and(|Ledger { entries, arriving, .. }| {
            let own = entries.get(&info.lsn).map(|entry| &entry.info).or(arriving.get(&info.lsn));
            own.is_some_and(|own| own != info)
        })
    }

    /// Whether a later ledger is known to have taken over from `ledger` at or before `lsn`.
    pub fn is_past_end(&self, ledger: LedgerNumber, lsn: Lsn) -> bool {
        let superseded_from = self.ledgers.get(&ledger).and_then(|it| it.superseded_from);
        superseded_from.is_some_and(|end| lsn >= end) || (ledger < self.start.ledger && lsn >= self.start.lsn)
    }

    pub fn accept(&mut self, ledger: LedgerNumber, info: EntryInfo, end: Position) {
        let ledger = self.ledgers.entry(ledger).or_default();
        ledger.accepted.insert(info.lsn..info.lsn.next());
        ledger.arriving.insert(info.lsn, info);
        self.last_write = end;
    }

    /// Tells whether the start has moved.
    pub fn truncate(&mut self, start: LogStart) -> bool {
        let start =
            LogStart { ledger: start.ledger.max(self.start.ledger), lsn: start.lsn.max(self.start.lsn) };
        self.ledgers.retain(|&number, _| number >= start.ledger);
        self.ledgers.values_mut().for_each(|ledger| ledger.forget(Lsn(0)..start.lsn));
        std::mem::replace(&mut self.start, start) != start
    }

    /// Forgets what the ledgers from `from` up to `later` have from where `later` begins. Tells whether they had anything.
    pub fn supersede(&mut self, from: LedgerNumber, later: LogStart) -> bool {
        let mut had_any = false;
        for ledger in self.ledgers.range_mut(from.min(later.ledger)..later.ledger).map(|(_, ledger)| ledger) {
            had_any |= ledger.accepted.overlaps(&(later.lsn..Lsn(u64::MAX)));
            ledger.forget(later.lsn..Lsn(u64::MAX));
            ledger.superseded_from = Some(ledger.superseded_from.map_or(later.lsn, |lsn| lsn.min(later.lsn)));
        }
        had_any
    }

    /// Stops holding an entry whose bytes at `place` proved damaged, unless it has since been put elsewhere.
    pub fn discard(&mut self, ledger: LedgerNumber, lsn: Lsn, place: Position) -> bool {
        let lies_there = |entry: &Located| entry.extents.iter().any(|extent| extent.start == place);
        let ledger =
            self.ledgers.get_mut(&ledger).filter(|ledger| ledger.entries.get(&lsn).is_some_and(lies_there));
        ledger.map(|ledger| ledger.forget(lsn..lsn.next())).is_some()
    }

    fn hold(&mut self, record: &Record, entry: Located) {
        if record.ledger < self.start.ledger {
            return;
        }
        let (ledger, lsn) = (self.ledgers.entry(record.ledger).or_default(), record.entry.lsn);
        ledger.arriving.remove(&lsn);
        ledger.end = ledger.end.max(lsn.next());
        ledger.acknowledged = ledger.acknowledged.max(record.acknowledged);
        if lsn >= self.start.lsn && ledger.superseded_from.is_none_or(|end| lsn < end) {
            ledger.accepted.insert(lsn..lsn.next());
            ledger.held.insert(lsn..lsn.next());
            ledger.entries.insert(lsn, entry);
        }
    }
}

#[derive(Default)]
pub struct Index {
    logs: BTreeMap<LogId, Log>,
    /// The first pieces of an entry, while its last is still to come.
    unfinished: Option<(LogId, LedgerNumber, Located)>,
}

impl Index {
    pub fn log(&mut self, log: LogId) -> &mut Log {
        self.logs.entry(log).or_default()
    }

    /// Those of these entries that are not truncated, or `None` if it does not hold them all.
    pub fn all_of(&self, log: LogId, ledger: LedgerNumber, entries: Range<Lsn>) -> Option<Vec<&Located>> {
        let first = entries.start.max(self.logs.get(&log)?.start.lsn);
        let count = entries.end.0.saturating_sub(first.0) as usize;
        Some(Vec::from_iter(self.ledger(log, ledger)?.run_from(first).take(count)))
            .filter(|it| it.len() == count)
    }

    pub fn ledgers(&self) -> impl Iterator<Item = (LogId, LedgerNumber, &Ledger)> {
        self.logs.iter().flat_map(|(&id, log)| log.ledgers.iter().map(move |(&number, it)| (id, number, it)))
    }

    pub fn ledger(&self, log: LogId, ledger: LedgerNumber) -> Option<&Ledger> {
        self.logs.get(&log)?.ledgers.get(&ledger)
    }

    /// Takes each durable record, in the journal's order. An entry that lacks any of its pieces is left out.
    pub fn add(&mut self, record: &Record) {
        let earlier_bytes = record.piece.map_or(0, |piece| piece.earlier_bytes);
        let continues = |(log, ledger, entry): &(_, _, Located)| {
            (*log, *ledger, entry.info, entry.bytes())
                == (record.log, record.ledger, record.entry, earlier_bytes)
        };
        let mut entry = match self.unfinished.take().filter(continues) {
            Some((.., entry)) => entry,
            None if earlier_bytes == 0 => Located { info: record.entry, extents: SmallVec::new() },
            None => return,
        };
        entry.extents.push(record.extent);
        if entry.bytes() == entry.info.head_bytes + entry.info.body_bytes {
            self.log(record.log).hold(record, entry);
        } else {
            self.unfinished = Some((record.log, record.ledger, entry));
        }
    }
}
