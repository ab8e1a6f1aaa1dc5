//! Decides what becomes of each write, and what the server says of itself. Nothing here does I/O.

use std::collections::BTreeMap;
use std::ops::Range;

use anabranch_model::{BootId, Error, LedgerNumber, LogId, Lsn, OwnerEpoch, Result};
use anabranch_wire::calls::log_server::{
    Append, ConfirmedMarks, Entry, EntryInfo, Fence, Identity, LogSpace, LogStart, Parts, ReplicaStatus,
    SpaceClass, Stored, Superseded, Tail, WriteBack,
};
use bytes::Bytes;

use crate::budget::{Budget, Fit, is_worth_copying};
use crate::compaction::{Run, Survivor};
use crate::index::Index;
use crate::journal::{Batch, File, Journal, Label, Position, Slot, Turn, packed_bytes};

/// An [`Append`] or a [`WriteBack`], whose entries match their checksums.
pub struct Write {
    label: Label,
    owner: OwnerEpoch,
    space_class: SpaceClass,
    boot: BootId,
    /// For an append: the entries that must be here already.
    follows: Option<Range<Lsn>>,
    /// Each with its head and body.
    entries: Vec<(EntryInfo, Bytes)>,
}

impl Write {
    pub fn append(append: &Append, body: Bytes) -> Result<Self> {
        let &Append { log, owner, ledger, boot, first, acknowledged, space_class, entry } = append;
        let (label, follows) = (Label { log, ledger, acknowledged }, Some(first..entry.lsn));
        Ok(Self { label, owner, space_class, boot, follows, entries: verify(&[entry], body)? })
    }

    pub fn write_back(write_back: &WriteBack, body: Bytes) -> Result<Self> {
        let &WriteBack { log, owner, ledger, boot, acknowledged, space_class, ref entries } = write_back;
        let label = Label { log, ledger, acknowledged };
        Ok(Self { label, owner, space_class, boot, follows: None, entries: verify(entries, body)? })
    }

    pub fn log(&self) -> LogId {
        self.label.log
    }

    pub fn bytes(&self) -> u64 {
        self.entries.iter().map(|(_, payload)| payload.len() as u64).sum()
    }
}

fn verify(entries: &[EntryInfo], mut body: Bytes) -> Result<Vec<(EntryInfo, Bytes)>> {
    let take = |&info: &EntryInfo| {
        if info.lsn == Lsn(u64::MAX) {
            return Err(Error::Invalid(format!("{} is not an entry's number", info.lsn)));
        }
        let rest = body.clone();
        let entry = Entry::split_from(info, Parts::Whole, &mut body)?;
        Ok((info, rest.slice(..entry.bytes())))
    };
    let entries = entries.iter().map(take).collect::<Result<_>>()?;
    match body.len() {
        0 => Ok(entries),
        extra => Err(Error::Malformed(format!("{extra} bytes follow the last entry"))),
    }
}

/// Where each piece of some held entries begins, and whose it is.
pub type HeldPieces = BTreeMap<Position, (LogId, LedgerNumber, EntryInfo)>;

pub enum Admission {
    /// It is stored once the journal is durable up to here.
    Accepted(Position),
    Refused(Stored),
    /// Offer it again when a job is done or a file has been allocated.
    Later,
}

pub struct Store {
    pub journal: Journal,
    pub index: Index,
    budget: Budget,
    identity: Identity,
    damaged: bool,
    /// A write is waiting for one.
    needs_file: bool,
    /// A log has been fenced or truncated since the last mark, so the registry has changed.
    pub has_news: bool,
    /// Goes in the answers to fences and surveys.
    pub confirmed: ConfirmedMarks,
}

impl Store {
    pub fn new(journal: Journal, index: Index, budget: Budget, identity: Identity, damaged: bool) -> Self {
        let confirmed = ConfirmedMarks::default();
        Self { journal, index, budget, identity, damaged, needs_file: false, has_news: false, confirmed }
    }

    /// Accepts all of a write or none of it.
    pub fn admit(&mut self, write: &Write) -> Admission {
        let (log, ledger) = (self.index.log(write.label.log), write.label.ledger);
        if !log.raise_fence(write.owner) {
            return Admission::Refused(Stored::Fenced);
        }
        if write.boot != self.identity.boot {
            return Admission::Refused(Stored::Restarted);
        }
        if write
            .follows
            .clone()
            .is_some_and(|earlier| ledger < log.start.ledger || log.lacks_any(ledger, earlier))
        {
            return Admission::Refused(Stored::Gap);
        }
        // Only a takeover on a stale registry sends such copies, and it must not count on them.
        if write.follows.is_none() && write.entries.iter().any(|(info, _)| log.is_past_end(ledger, info.lsn))
        {
            return Admission::Refused(Stored::Gap);
        }
        if write.entries.iter().any(|(info, _)| log.conflicts_with(ledger, info)) {
            return Admission::Refused(Stored::Conflict);
        }
        let wanted: Vec<_> = write.entries.iter().filter(|(info, _)| log.wants(ledger, info.lsn)).collect();
        if wanted.is_empty() {
            return Admission::Accepted(log.last_write);
        }
        let after = self.journal.usage_after(wanted.iter().map(|(_, payload)| payload.len() as u64));
        match self.budget.fit(&self.journal, after, write.space_class) {
            Fit::No => Admission::Refused(Stored::Full(self.room())),
            Fit::WithMoreFiles => {
                self.needs_file = true;
                Admission::Later
            }
            Fit::Now if self.journal.is_backed_up() => Admission::Later,
            // Events wait in the queue instead, where the controller's entries can overtake them.
            Fit::Now if write.log() != LogId::Controller && self.journal.has_long_backlog() => {
                Admission::Later
            }
            Fit::Now => {
                for (info, payload) in wanted {
                    log.accept(ledger, *info, self.journal.add(write.label, *info, payload));
                }
                Admission::Accepted(log.last_write)
            }
        }
    }

    pub fn note_written(&mut self, batch: Batch) {
        for record in self.journal.note_written(batch) {
            self.index.add(&record);
        }
    }

    /// Takes effect at once. The log's [`Store::tail`] is final when the journal is durable up to the result.
    pub fn fence(&mut self, fence: &Fence) -> Result<Position, Superseded> {
        self.has_news = true;
        let log = self.index.log(fence.log);
        log.raise_fence(fence.owner).then_some(log.last_write).ok_or(Superseded)
    }

    /// The log's start stands in for entries whose files have been used again, and of which no trace is left.
    pub fn tail(&mut self, log: LogId, ledger: LedgerNumber) -> Tail {
        let log = self.index.log(log);
        let (start, ledger) = (log.start.lsn, log.ledgers.get(&ledger));
        Tail {
            identity: self.identity,
            damaged: self.damaged,
            held: ledger.into_iter().flat_map(|ledger| ledger.held()).collect(),
            end: ledger.map_or(start, |ledger| ledger.end.max(start)),
            acknowledged: ledger.map_or(Lsn(0), |ledger| ledger.acknowledged),
            confirmed: self.confirmed,
        }
    }

    pub fn truncate(&mut self, id: LogId, start: LogStart) {
        let log = self.index.log(id);
        if log.truncate(start) {
            self.journal.files.truncate(id, log.start);
            self.has_news = true;
        }
    }

    /// A roll sends what is unacknowledged again. The first copies would otherwise take room for as long as the second.
    /// The ledgers before `from` have been cut short already, at the same entry or an earlier one.
    pub fn supersede(&mut self, id: LogId, from: LedgerNumber, later: LogStart) {
        let log = self.index.log(id);
        if log.supersede(from, later) {
            self.journal.files.supersede(id, later);
            self.journal.files.truncate(id, log.start);
        }
    }

    pub fn keep_room(&mut self, id: LogId, snapshot_bytes: u64, deletions: u64) {
        if self.index.log(id).ledgers.is_empty() {
            self.budget.snapshot_bytes.remove(&id);
            self.budget.deletions.remove(&id);
        } else if snapshot_bytes > 0 {
            self.budget.snapshot_bytes.insert(id, snapshot_bytes);
            self.budget.deletions.insert(id, deletions);
        }
    }

    pub fn holdings(&mut self, id: LogId) -> ReplicaStatus {
        let log = self.index.log(id);
        let ledgers = log.ledgers.iter();
        ReplicaStatus {
            fence: log.fence(),
            latest: log.ledgers.last_key_value().map(|(&number, ledger)| (number, ledger.acknowledged)),
            scrub: Default::default(),
            held: ledgers.flat_map(|(&number, ledger)| ledger.held().map(move |run| (number, run))).collect(),
            identity: self.identity,
            room: self.room(),
            pinned_before: self.budget.pinned_before(&self.journal, id),
            confirmed: self.confirmed,
        }
    }

    pub fn room(&self) -> LogSpace {
        self.budget.room(&self.journal)
    }

    /// See [`Budget::leave_to_keeper`].
    pub fn leave_to_keeper(&mut self, bytes: u64) -> Option<usize> {
        self.budget.leave_to_keeper(self.journal.geometry(), bytes)
    }

    /// Follows [`Store::leave_to_keeper`]. Tells whether the journal's files are gone, or about to go.
    pub fn leave_reserve_to_keeper(&mut self, bytes: u64) -> bool {
        let surplus = self.budget.surplus_files_in_reserve(&self.journal);
        if surplus > 0 {
            self.journal.delete_files(surplus);
        }
        self.budget.has_left(&self.journal, bytes)
    }

    pub fn shrink_to_budget(&mut self) {
        let surplus = self.budget.surplus_files(&self.journal);
        if surplus > 0 {
            self.journal.delete_files(surplus);
        }
    }

    pub fn pieces_in(&self, turn: Turn) -> HeldPieces {
        let (geometry, mut pieces) = (self.journal.geometry(), HeldPieces::new());
        for (log, ledger, pinned) in self.journal.files.get(turn).into_iter().flat_map(File::pinned) {
            for entry in self.index.ledger(log, ledger).into_iter().flat_map(|it| it.among(pinned.clone())) {
                let places = entry.extents.iter().map(|extent| extent.start);
                let here = places.filter(|&place| geometry.turn_and_offset(place).0 == turn);
                pieces.extend(here.map(|place| (place, (log, ledger, entry.info))));
            }
        }
        pieces
    }

    /// See [compaction](crate::compaction).
    pub fn files_to_compact(&self) -> impl Iterator<Item = Turn> {
        let files = self.may_compact().then(|| self.journal.files.full()).into_iter().flatten();
        files.filter(|file| self.is_compactable(file)).map(|file| file.listed.turn)
    }

    /// A file with damage must stay, so that the next start finds that too, and the index does not say which those are.
    fn may_compact(&self) -> bool {
        !self.damaged && self.budget.is_reserve_low(&self.journal)
    }

    /// The controller's entries are never copied, since it can truncate them.
    fn is_compactable(&self, file: &File) -> bool {
        let geometry = self.journal.geometry();
        file.pinned_before(LogId::Controller).is_none()
            && is_worth_copying(geometry, file.containers_bytes(geometry))
            && file.listed.turn < geometry.turn_and_offset(self.journal.durable()).0
    }

    /// `None` if the file is not to be compacted after all.
    pub fn runs_to_copy(&self, turn: Turn) -> Option<Vec<Run>> {
        self.may_compact().then(|| self.runs_in(turn))?
    }

    /// The entries that lie in a file, even in part. An entry that has proved damaged keeps its file: its record there may
    /// be all that tells the next start that this server once had it.
    fn runs_in(&self, turn: Turn) -> Option<Vec<Run>> {
        let (geometry, mut runs, mut bytes) = (self.journal.geometry(), Vec::<Run>::new(), 0);
        for (log, ledger, pinned) in
            self.journal.files.get(turn).filter(|it| self.is_compactable(it))?.pinned()
        {
            for entry in self.index.all_of(log, ledger, pinned)? {
                if entry.extents.iter().all(|extent| geometry.turn_and_offset(extent.start).0 != turn) {
                    continue;
                }
                bytes += packed_bytes(geometry, entry.bytes().into(), 1);
                let lsn = entry.info.lsn;
                match runs
                    .last_mut()
                    .filter(|run| (run.log, run.ledger, run.entries.end) == (log, ledger, lsn))
                {
                    Some(run) => run.entries.end = lsn.next(),
                    None => runs.push(Run { log, ledger, entries: lsn..lsn.next() }),
                }
            }
        }
        is_worth_copying(geometry, bytes).then_some(runs)
    }

    /// Gives where the copies end. It makes none if there is no room, or the file's `runs` have changed since they were read.
    pub fn copy_forward(&mut self, turn: Turn, runs: &[Run], survivors: &[Survivor]) -> Option<Position> {
        self.runs_in(turn).filter(|now| now == runs)?;
        let after = self.journal.usage_after(survivors.iter().map(|it| it.payload.len() as u64));
        let fit = self.budget.fit(&self.journal, after, SpaceClass::Reclaim);
        self.needs_file |= matches!(fit, Fit::WithMoreFiles);
        matches!(fit, Fit::Now).then(|| {
            survivors.iter().fold(Position::default(), |_, &Survivor { log, ledger, info, ref payload }| {
                let acknowledged = self.index.ledger(log, ledger).expect("it has runs").acknowledged;
                self.journal.add(Label { log, ledger, acknowledged }, info, payload)
            })
        })
    }

    /// The index names a copy only once that is durable.
    pub fn release_if_copied(&mut self, turn: Turn) -> bool {
        let is_copied = self.runs_in(turn).is_some_and(|runs| runs.is_empty());
        if is_copied {
            self.journal.files.unpin(turn);
        }
        is_copied
    }

    pub fn lets_data_finish_a_file(&self) -> bool {
        self.budget.lets_data_finish_a_file(&self.journal)
    }

    pub fn wants_file(&self) -> bool {
        let needed =
            self.needs_file || self.budget.disk_is_full || self.budget.is_short_of_files(&self.journal);
        needed && self.budget.allows_another_file(&self.journal)
    }

    /// `None` means that the file system had no room for it.
    pub fn note_allocated(&mut self, slot: Option<Slot>) {
        self.needs_file = false;
        self.budget.disk_is_full = slot.is_none();
        if let Some(slot) = slot {
            self.journal.files.add_free(slot);
        }
    }
}
