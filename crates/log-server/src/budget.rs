//! Who may use how much of the disk.
//!
//! A tenth or more is kept in reserve, both of the budget and of the files that exist so far. So when the file system
//! fills before the budget does, there is still room for the writes that let logs be truncated.
//!
//! A server may start with more files than a lowered budget allows. It then takes no data until the journal fits. Other
//! writes may use the files that it has, since they are what frees room. The surplus files are then deleted.

use std::collections::BTreeMap;

use anabranch_model::{LogId, Lsn};
use anabranch_wire::calls::log_server::{ENTRY_CHARGE_BYTES, LogSpace, SpaceClass};

use crate::journal::{File, Geometry, Journal, Usage, packed_bytes};

const RESERVE_SHARE: u64 = 10;
/// What it takes to free room does not shrink with the budget: a snapshot of each log, and some takeovers. So a
/// small budget gives up to one part in `SMALL_RESERVE_SHARE`, for a reserve of this much.
const WANTED_RESERVE_BYTES: u64 = 128 << 20;
const SMALL_RESERVE_SHARE: u64 = 4;
/// Or for this many of the controller's snapshots. It gives the reserve back by writing one beside the last, and both must
/// fit in the part that only takeovers use.
const CONTROLLER_SNAPSHOTS: u64 = 4;
/// The reserve grows with the logs' snapshots, up to one part in this many.
const LARGEST_RESERVE_SHARE: u64 = 2;
/// An administrator may use one part in this many of the reserve, and entries that only order things half of that.
const ADMINISTRATION_SHARE: u64 = 2;
/// Or as little as this, if the controller needs the rest to give the reserve back.
const LEAST_ADMINISTRATION_SHARE: u64 = 8;
/// What is kept for deletions comes on top of the reserve, up to one part in this many of the budget.
const LARGEST_DELETIONS_SHARE: u64 = 4;
/// About what a container logs for one.
const DELETION_BYTES: u64 = 32;
const FILES_TO_RECYCLE: u64 = 3;
/// A file is nearly empty when less than one part in this many is still needed.
const NEARLY_EMPTY_SHARE: u64 = 8;
/// A log may keep this many times its snapshot's size in nearly empty files before it is asked not to.
const TOLERATED_SNAPSHOTS: u64 = 32;
/// That is within these limits, and an eighth of the budget's files at most.
const TOLERATED_FILES: (usize, usize) = (2, 16);
/// A compaction has all that it copies in memory.
const MAX_COPIED_BYTES: u64 = 32 << 20;

/// Whether copying so much is worth a file.
pub fn is_worth_copying(geometry: Geometry, bytes: u64) -> bool {
    bytes <= MAX_COPIED_BYTES.min(geometry.file_bytes / 2)
}

pub enum Fit {
    Now,
    /// It is within the budget, but another file must be allocated first.
    WithMoreFiles,
    No,
}

pub struct Budget {
    max_files: usize,
    /// What the journal's files and the keeper's have between them, and how many the journal always keeps.
    shared: (u64, usize),
    /// What each log that is here expects its next snapshot to take.
    pub snapshot_bytes: BTreeMap<LogId, u64>,
    /// How many deletions each may have to log.
    pub deletions: BTreeMap<LogId, u64>,
    /// The last try to allocate a file failed.
    pub disk_is_full: bool,
}

impl Budget {
    pub fn new(max_files: usize) -> Self {
        let (snapshot_bytes, deletions) = Default::default();
        Self { max_files, shared: (0, max_files), snapshot_bytes, deletions, disk_is_full: false }
    }

    #[must_use]
    pub fn shared_with_keeper(self, bytes: u64, least_files: usize) -> Self {
        Self { shared: (bytes, least_files), ..self }
    }

    /// Lowers the journal's budget, if it must. Gives how many files that has if it was low enough already.
    pub fn leave_to_keeper(&mut self, geometry: Geometry, keeper_bytes: u64) -> Option<usize> {
        let (bytes, least_files) = self.shared;
        let files = (bytes.saturating_sub(keeper_bytes) / geometry.file_bytes) as usize;
        let was_enough = self.max_files <= files;
        self.max_files = self.max_files.min(files.max(least_files));
        was_enough.then_some(files)
    }

    pub fn fit(&self, journal: &Journal, after: Usage, space_class: SpaceClass) -> Fit {
        let fits = |files| self.room_bytes(journal, files, after, space_class).is_some();
        if !fits(self.file_limit(journal, space_class)) {
            Fit::No
        } else if fits(journal.files.count()) {
            Fit::Now
        } else {
            Fit::WithMoreFiles
        }
    }

    pub fn room(&self, journal: &Journal) -> LogSpace {
        let room = |files, usage| self.room_bytes(journal, files, usage, SpaceClass::Data).unwrap_or(0);
        let unused = Usage { files: 0, free_bytes: 0 };
        LogSpace {
            free_bytes: self.free_bytes(journal, SpaceClass::Data),
            control_bytes: self.free_bytes(journal, SpaceClass::Control),
            administration_bytes: self.free_bytes(journal, SpaceClass::Administration),
            total_bytes: room(self.file_limit(journal, SpaceClass::Data), unused),
            budget_bytes: self.file_limit(journal, SpaceClass::Data) as u64 * journal.geometry().file_bytes,
            // Logs are truncated until half is free, and data must fit in that twice. A full disk may be cleared.
            largest_event_bytes: room(self.max_files, unused) / 4,
            snapshot_bytes: self.snapshot_bytes.values().fold(0, |sum, bytes| sum.saturating_add(*bytes)),
        }
    }

    /// Only a finished file is ever freed, and owners stop writing a little before their room ends.
    pub fn lets_data_finish_a_file(&self, journal: &Journal) -> bool {
        let file_bytes = journal.geometry().file_bytes;
        journal.files.count() >= FILES_TO_RECYCLE as usize
            || self.room(journal).total_bytes >= file_bytes + file_bytes / NEARLY_EMPTY_SHARE
    }

    pub fn allows_another_file(&self, journal: &Journal) -> bool {
        journal.files.count() < self.max_files
    }

    /// How many files to delete now. None goes until the reserve is whole without it.
    pub fn surplus_files(&self, journal: &Journal) -> usize {
        let surplus = journal.files.count().saturating_sub(self.max_files);
        if surplus > 0 && self.free_bytes(journal, SpaceClass::Data) > 0 { surplus } else { 0 }
    }

    /// The same, for a keeper that cannot wait. The reserve gives files up while it would still hold every log's snapshot.
    pub fn surplus_files_in_reserve(&self, journal: &Journal) -> usize {
        let recycling_bytes = self.bytes_to_recycle(journal.geometry().file_bytes);
        let kept_bytes =
            self.snapshot_bytes.values().fold(recycling_bytes, |sum, it| sum.saturating_add(*it));
        let left_bytes =
            self.room_bytes(journal, self.max_files, journal.usage_after([]), SpaceClass::Reclaim);
        if left_bytes > Some(kept_bytes) { journal.files.count().saturating_sub(self.max_files) } else { 0 }
    }

    /// Whether the journal has been cut down to leave so much, though its last files may not be deleted yet.
    pub fn has_left(&self, journal: &Journal, keeper_bytes: u64) -> bool {
        let files = journal.files.count().max(self.max_files) as u64;
        files * journal.geometry().file_bytes + keeper_bytes <= self.shared.0
    }

    /// Whether a write may soon have to wait for a file.
    pub fn is_short_of_files(&self, journal: &Journal) -> bool {
        self.room_bytes(journal, journal.files.count(), journal.usage_after([]), SpaceClass::Data)
            .is_none_or(|bytes| bytes < journal.geometry().file_bytes)
    }

    /// Where `log` should truncate, if the files that it keeps matter: the older half when the server is half
    /// full, or else many that hold little. A truncation costs its owner a snapshot, so it is not asked idly.
    pub fn pinned_before(&self, journal: &Journal, log: LogId) -> Option<Lsn> {
        let (room, files) = (self.room(journal), &journal.files);
        let nearly_empty =
            |file: &&File| file.pinned_bytes() < journal.geometry().file_bytes / NEARLY_EMPTY_SHARE;
        let snapshot_bytes = self.snapshot_bytes.get(&log).copied().unwrap_or(0);
        if room.free_bytes < room.total_bytes / 2 {
            let older_half = files.full().take(files.used_count() / 2);
            // No older file may come free while long-term storage is out, and the controller must go on logging
            // takeovers. These fill files that other logs have little in, so it can give that part of the reserve back.
            let may_recycle = self.is_reserve_low(journal)
                && self.free_bytes(journal, SpaceClass::Reclaim) > snapshot_bytes;
            let is_sparse =
                |file: &File| is_worth_copying(journal.geometry(), file.containers_bytes(journal.geometry()));
            let is_own = |file: &&File| {
                may_recycle
                    && (file.logs().all(|it| it == log) || (log == LogId::Controller && is_sparse(file)))
            };
            let own = files.full().filter(is_own).filter(nearly_empty);
            return older_half.chain(own).filter_map(|file| file.pinned_before(log)).max();
        }
        let ends: Vec<_> =
            files.full().filter(nearly_empty).filter_map(|file| file.pinned_before(log)).collect();
        let worth_bytes = snapshot_bytes.saturating_mul(TOLERATED_SNAPSHOTS);
        let worth_files = (worth_bytes / journal.geometry().file_bytes) as usize;
        let tolerated = worth_files.min(self.max_files / 8).clamp(TOLERATED_FILES.0, TOLERATED_FILES.1);
        ends.iter().copied().max().filter(|_| ends.len() > tolerated)
    }

    /// Whether only the part that is kept for takeovers, and for freeing room, is left.
    pub fn is_reserve_low(&self, journal: &Journal) -> bool {
        self.free_bytes(journal, SpaceClass::Administration) < ENTRY_CHARGE_BYTES
    }

    fn free_bytes(&self, journal: &Journal, space_class: SpaceClass) -> u64 {
        self.room_bytes(journal, self.file_limit(journal, space_class), journal.usage_after([]), space_class)
            .unwrap_or(0)
    }

    fn file_limit(&self, journal: &Journal, space_class: SpaceClass) -> usize {
        let present = journal.files.count();
        match space_class {
            _ if self.disk_is_full => present,
            SpaceClass::Data => self.max_files,
            _ => self.max_files.max(present),
        }
    }

    fn reserve_bytes(&self, all_bytes: u64) -> u64 {
        let snapshot_bytes = self.snapshot_bytes.get(&LogId::Controller).copied().unwrap_or(0);
        let wanted_bytes = WANTED_RESERVE_BYTES.max(snapshot_bytes.saturating_mul(CONTROLLER_SNAPSHOTS));
        wanted_bytes.clamp(all_bytes / RESERVE_SHARE, all_bytes / SMALL_RESERVE_SHARE)
    }

    /// What the controller needs to give back the files that it fills with takeovers: a snapshot beside the last, and the
    /// files that are begun before and between them.
    fn bytes_to_recycle(&self, file_bytes: u64) -> u64 {
        let snapshot_bytes = self.snapshot_bytes.get(&LogId::Controller);
        snapshot_bytes
            .map_or(0, |bytes| bytes.saturating_mul(2).saturating_add(FILES_TO_RECYCLE * file_bytes))
    }

    /// A file that is up to half padding is not compacted, so each may take twice its size.
    fn deletions_bytes(&self, geometry: Geometry) -> u64 {
        let count = self.deletions.values().fold(0, |sum: u64, count| sum.saturating_add(*count));
        count.saturating_mul(2 * packed_bytes(geometry, DELETION_BYTES, 1))
    }

    /// What `usage` leaves of so many files for writes of this space class, or `None` if it is more than they may have.
    fn room_bytes(
        &self,
        journal: &Journal,
        files: usize,
        usage: Usage,
        space_class: SpaceClass,
    ) -> Option<u64> {
        let file_bytes = journal.geometry().file_bytes;
        let all_bytes = files as u64 * file_bytes;
        let reserve_bytes = self.reserve_bytes(all_bytes);
        let with_snapshots =
            self.snapshot_bytes.values().fold(reserve_bytes, |sum, bytes| sum.saturating_add(*bytes));
        let most_bytes = all_bytes / LARGEST_RESERVE_SHARE;
        let shared_bytes = reserve_bytes / ADMINISTRATION_SHARE;
        let for_reclaim = (with_snapshots.min(most_bytes) - shared_bytes).max(
            self.bytes_to_recycle(file_bytes).min(most_bytes - reserve_bytes / LEAST_ADMINISTRATION_SHARE),
        );
        let for_all = (for_reclaim + shared_bytes).min(most_bytes);
        let for_deletions = self.deletions_bytes(journal.geometry()).min(all_bytes / LARGEST_DELETIONS_SHARE);
        let withheld_bytes = match space_class {
            SpaceClass::Data => for_deletions + for_all,
            SpaceClass::Control => for_deletions + for_reclaim.midpoint(for_all),
            SpaceClass::Administration => for_reclaim,
            SpaceClass::Reclaim => 0,
        };
        (files.checked_sub(usage.files)? as u64 * file_bytes + usage.free_bytes).checked_sub(withheld_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The simulator tries such snapshots on small budgets, of which the reserve is a quarter.
    #[test]
    fn a_large_budget_has_as_much_reserve_for_a_large_snapshot_as_a_small_one() {
        for all_bytes in [256 << 20, 1 << 30, 2 << 30] {
            let mut budget = Budget::new(32);
            assert_eq!(budget.reserve_bytes(all_bytes), (all_bytes / 10).max(128 << 20).min(all_bytes / 4));
            budget.snapshot_bytes.insert(LogId::Controller, all_bytes / 16);
            assert_eq!(budget.reserve_bytes(all_bytes), all_bytes / 4);
        }
    }
}
