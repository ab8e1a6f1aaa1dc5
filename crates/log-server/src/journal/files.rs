//! Which files are in use, and by whom. A full file is free once every entry in it is truncated.

use std::collections::BTreeMap;
use std::ops::Range;

use anabranch_model::{LedgerNumber, LogId, Lsn};
use anabranch_wire::calls::log_server::LogStart;

use super::cursor::packed_bytes;
use super::{Geometry, Listed, Record, Slot, Turn};

pub struct File {
    pub listed: Listed,
    pins: BTreeMap<(LogId, LedgerNumber), Pin>,
}

/// What one ledger has in a file.
struct Pin {
    first: Lsn,
    end: Lsn,
    bytes: u64,
    records: u64,
}

impl File {
    /// Where `log` must be truncated to let go of this file, if it has not yet.
    pub fn pinned_before(&self, log: LogId) -> Option<Lsn> {
        self.pins.range((log, LedgerNumber(0))..=(log, LedgerNumber(u64::MAX))).map(|(_, pin)| pin.end).max()
    }

    pub fn pinned_bytes(&self) -> u64 {
        self.pins.values().map(|pin| pin.bytes).sum()
    }

    /// At most what the containers' entries would take if they lay together.
    pub fn containers_bytes(&self, geometry: Geometry) -> u64 {
        let pins = self.pins.iter().filter(|((log, _), _)| *log != LogId::Controller);
        pins.map(|(_, pin)| packed_bytes(geometry, pin.bytes, pin.records)).sum()
    }

    /// Some entries within these ranges may lie in other files.
    pub fn pinned(&self) -> impl Iterator<Item = (LogId, LedgerNumber, Range<Lsn>)> {
        self.pins.iter().map(|(&(log, ledger), pin)| (log, ledger, pin.first..pin.end))
    }

    pub fn logs(&self) -> impl Iterator<Item = LogId> {
        self.pins.keys().map(|&(log, _)| log)
    }
}

#[derive(Default)]
pub struct Files {
    used: BTreeMap<Turn, File>,
    /// The last freed is used first, which keeps the files in circulation few.
    free: Vec<Slot>,
}

impl Files {
    pub fn count(&self) -> usize {
        self.used.len() + self.free.len()
    }

    pub fn used_count(&self) -> usize {
        self.used.len()
    }

    pub fn slot(&self, turn: Turn) -> Slot {
        self.used[&turn].listed.slot
    }

    pub fn get(&self, turn: Turn) -> Option<&File> {
        self.used.get(&turn)
    }

    pub fn listing(&self) -> Vec<Listed> {
        self.used.values().map(|file| file.listed).collect()
    }

    /// Oldest first.
    pub fn turns(&self) -> impl Iterator<Item = Turn> {
        self.used.keys().copied()
    }

    /// Oldest first.
    pub fn full(&self) -> impl Iterator<Item = &File> {
        self.used.values().filter(|file| file.listed.summary.is_some())
    }

    /// The file that is being filled.
    pub fn newest(&mut self) -> Option<&mut Listed> {
        self.used.values_mut().next_back().map(|file| &mut file.listed).filter(|file| file.summary.is_none())
    }

    /// A file that was never written is slower, so it is the last to be taken.
    pub fn add_free(&mut self, slot: Slot) {
        self.free.insert(0, slot);
    }

    pub fn take_free(&mut self) -> Option<Slot> {
        self.free.pop()
    }

    pub fn add_used(&mut self, listed: Listed) {
        self.used.insert(listed.turn, File { listed, pins: BTreeMap::new() });
    }

    pub fn pin(&mut self, turn: Turn, record: &Record) {
        let file = self.used.get_mut(&turn).expect("a record lies in a file that is in use");
        let lsn = record.entry.lsn;
        let pin = file.pins.entry((record.log, record.ledger)).or_insert(Pin {
            first: lsn,
            end: lsn,
            bytes: 0,
            records: 0,
        });
        (pin.first, pin.end) = (pin.first.min(lsn), pin.end.max(lsn.next()));
        pin.bytes += u64::from(record.extent.bytes);
        pin.records += 1;
    }

    pub fn truncate(&mut self, log: LogId, start: LogStart) {
        for file in self.used.values_mut() {
            file.pins
                .retain(|&(of, ledger), pin| of != log || (ledger >= start.ledger && pin.end > start.lsn));
        }
        self.release();
    }

    /// Lets go of what earlier ledgers have from where `later` begins.
    pub fn supersede(&mut self, log: LogId, later: LogStart) {
        for file in self.used.values_mut() {
            let earlier = (log, LedgerNumber(0))..(log, later.ledger);
            let is_spent = |_: &_, pin: &mut Pin| {
                pin.end = pin.end.min(later.lsn);
                pin.first >= pin.end
            };
            file.pins.extract_if(earlier, is_spent).for_each(drop);
        }
        self.release();
    }

    /// For a full file whose entries are all durable elsewhere.
    pub fn unpin(&mut self, turn: Turn) {
        self.used.entry(turn).and_modify(|file| file.pins.clear());
        self.release();
    }

    pub fn release(&mut self) {
        let unpinned =
            self.used.extract_if(.., |_, file| file.listed.summary.is_some() && file.pins.is_empty());
        self.free.extend(unpinned.map(|(_, file)| file.listed.slot));
    }
}
