//! A worker's copy of its keys' state: what is committed, and over that each transaction's changes. It makes no calls.
//!
//! The cache takes only what is known to be committed. The changes of a transaction stay in an overlay, which reads see
//! first, until its outcome is known. So a rollback only drops an overlay.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Bound, Range};
use std::path::PathBuf;
use std::sync::Arc;

use anabranch_model::{Timestamp, TxnId};

use super::entry::{Alarm, Encoded, Entry};
use super::sorter::Sorter;
use super::spill_file::DiskResult;
use super::spill_map::{Memtable, SortKey, SpillMap};
use crate::tuning::STATE_MEMORY_PARTS;

pub struct Layers {
    pub(super) cache: SpillMap,
    /// Overlays whose commits have begun, oldest first.
    sealed: VecDeque<Sealed>,
    /// The overlay that takes changes. An empty value in an overlay is a deletion.
    open: Memtable,
    overlay_bytes: usize,
    /// While there is a savepoint: what each key that has changed since had then.
    savepoint: Option<BTreeMap<SortKey, Encoded>>,
    /// Has each key under the time when each alarm of its entry, as reads see it, is next due. Other times may be left over.
    schedule: SpillMap,
    /// For each [`Alarm`]: none of its items in the schedule is before this. `None` if it has none.
    schedule_floors: [Option<SortKey>; 2],
}

/// An item's number is its time, and has its [`Alarm`] in the bit above these.
const TIME_BITS: u32 = 63;
const LATEST_TIME: u64 = (1 << TIME_BITS) - 1;

struct Sealed {
    txn: TxnId,
    is_committed: bool,
    /// Shared with the commit that is writing them.
    changes: Arc<Memtable>,
}

impl Layers {
    pub fn new(folder: PathBuf, memory_bytes: usize) -> Self {
        let part_bytes = memory_bytes / STATE_MEMORY_PARTS;
        Self {
            cache: SpillMap::new(folder.clone(), memory_bytes - 3 * part_bytes),
            sealed: VecDeque::new(),
            open: Memtable::default(),
            overlay_bytes: part_bytes,
            savepoint: None,
            schedule: SpillMap::new(folder, part_bytes),
            schedule_floors: Default::default(),
        }
    }

    pub fn get(&self, key: &SortKey) -> DiskResult<Encoded> {
        match self.overlays().find_map(|overlay| overlay.entries().get(key)) {
            Some(value) => Ok(Encoded::from_slice(value)),
            None => self.cache.get(key),
        }
    }

    /// It may give a key that has nothing.
    pub fn first_key(&self, from: Bound<&SortKey>) -> DiskResult<Option<SortKey>> {
        Ok(self
            .overlays()
            .filter_map(|overlay| overlay.first_key(from))
            .chain(self.cache.first_key(from)?)
            .min())
    }

    /// The key's entry, or none if it cannot have a timer or an expiry. That spares most stages a read for each change.
    pub fn get_if_scheduled(&self, key: &SortKey) -> DiskResult<Encoded> {
        if self.schedule_floors.iter().any(Option::is_some) { self.get(key) } else { Ok(Encoded::new()) }
    }

    pub fn change(&mut self, key: SortKey, old: &Encoded, new: Encoded) -> DiskResult<()> {
        if self.savepoint.as_ref().is_some_and(|before| !before.contains_key(&key)) {
            let before = self.get(&key)?;
            self.savepoint.get_or_insert_default().insert(key.clone(), before);
        }
        self.reschedule(&key, old, &new)?;
        self.open.insert(key, new);
        Ok(())
    }

    pub fn begin_savepoint(&mut self) {
        self.savepoint = Some(BTreeMap::new());
    }

    pub fn end_savepoint(&mut self, rolls_back: bool) -> DiskResult<()> {
        let mut before = self.savepoint.take().filter(|_| rolls_back).into_iter().flatten();
        before.try_for_each(|(key, before)| self.change(key.clone(), &self.get(&key)?, before))
    }

    /// For a key that is in no overlay.
    pub fn restore(&mut self, key: SortKey, new: Encoded) -> DiskResult<()> {
        self.reschedule(&key, &self.get_if_scheduled(&key)?, &new)?;
        self.cache.set(key, new)
    }

    /// For keys that are in no overlay, unless it is committed.
    pub fn remove_range(&mut self, hashes: Range<u64>) -> DiskResult<()> {
        self.fold_committed()?;
        self.cache.remove_range(hashes)
    }

    pub fn changes(&self) -> impl ExactSizeIterator<Item = (&SortKey, &Encoded)> {
        self.open.entries().iter()
    }

    pub fn is_full(&self) -> bool {
        self.open.bytes() > self.overlay_bytes
    }

    /// Gives the [changes](Self::changes), without all of which `txn` must not commit.
    pub fn seal(&mut self, txn: TxnId) -> Arc<Memtable> {
        let changes = Arc::new(std::mem::take(&mut self.open));
        self.sealed.push_back(Sealed { txn, is_committed: false, changes: changes.clone() });
        changes
    }

    /// The latest transaction that has used state, and whose outcome has not been told.
    pub fn undecided(&self) -> Option<TxnId> {
        self.sealed.iter().rfind(|it| !it.is_committed).map(|it| it.txn)
    }

    pub fn on_commit(&mut self, txn: TxnId) {
        self.sealed.iter_mut().filter(|it| it.txn == txn).for_each(|it| it.is_committed = true);
    }

    pub fn on_abort(&mut self, txn: TxnId) -> DiskResult<()> {
        while let Some(index) = self.sealed.iter().rposition(|it| it.txn == txn) {
            let aborted = self.sealed.remove(index).expect("it has just been found");
            self.undo(&aborted.changes)?;
        }
        Ok(())
    }

    pub fn drop_changes(&mut self) -> DiskResult<()> {
        self.savepoint = None;
        let changes = std::mem::take(&mut self.open);
        self.undo(&changes)
    }

    /// This may write to disk, so it is kept apart from the commit, whose latency it would add to.
    pub fn fold_committed(&mut self) -> DiskResult<()> {
        while self.sealed.front().is_some_and(|it| it.is_committed) {
            let committed =
                Arc::unwrap_or_clone(self.sealed.pop_front().expect("it has just been seen").changes);
            committed.into_entries().into_iter().try_for_each(|(key, value)| self.cache.set(key, value))?;
        }
        Ok(())
    }

    /// Forgets every key, but not which transactions are undecided.
    pub fn clear(&mut self) {
        self.cache.clear();
        self.schedule.clear();
        (self.open, self.schedule_floors) = Default::default();
        self.sealed.iter_mut().for_each(|it| it.changes = Arc::default());
    }

    /// No entry has this alarm due before this.
    pub fn next_due(&self, alarm: Alarm) -> Option<Timestamp> {
        self.schedule_floors[alarm as usize].as_ref().map(|floor| Timestamp(floor.number & LATEST_TIME))
    }

    /// Looks at the alarm's first item in the schedule. If that is a key which `is_held` and is due, it gives the key and its
    /// entry, which the caller must change so that it no longer is. Otherwise it moves [`Self::next_due`] on.
    pub fn poll_schedule(
        &mut self,
        alarm: Alarm,
        now: Timestamp,
        is_held: impl Fn(u64) -> bool,
    ) -> DiskResult<Option<(SortKey, Encoded)>> {
        let floor = self.schedule_floors[alarm as usize].clone();
        let Some(item) = floor.filter(|it| it.number & LATEST_TIME <= now.0) else { return Ok(None) };
        if !self.schedule.get(&item)?.is_empty() {
            let key = SortKey::hashed(&item.bytes);
            let entry = self.get(&key)?;
            if is_held(key.number) && item_number(alarm, &decoded(&entry)) == Some(item.number) {
                return Ok(Some((key, entry)));
            }
            self.schedule.set(item.clone(), Encoded::new())?;
        }
        let next = self.schedule.first_key(Bound::Excluded(&item))?;
        self.schedule_floors[alarm as usize] = next.filter(|it| it.number >> TIME_BITS == alarm as u64);
        Ok(None)
    }

    /// Newest first.
    fn overlays(&self) -> impl Iterator<Item = &Memtable> {
        [&self.open].into_iter().chain(self.sealed.iter().rev().map(|it| &*it.changes))
    }

    /// For an overlay that has just been removed. A timer that it fired is due again.
    fn undo(&mut self, removed: &Memtable) -> DiskResult<()> {
        removed.entries().iter().try_for_each(|(key, undone)| self.reschedule(key, undone, &self.get(key)?))
    }

    fn reschedule(&mut self, key: &SortKey, old: &Encoded, new: &Encoded) -> DiskResult<()> {
        for (old, new) in schedule_items(key, old).into_iter().zip(schedule_items(key, new)) {
            if old != new {
                old.map_or(Ok(()), |old| self.schedule.set(old, Encoded::new()))?;
                new.map_or(Ok(()), |new| self.add_to_schedule(new))?;
            }
        }
        Ok(())
    }

    pub(super) fn add_to_schedule(&mut self, item: SortKey) -> DiskResult<()> {
        let floor = &mut self.schedule_floors[(item.number >> TIME_BITS) as usize];
        *floor = floor.take().into_iter().chain([item.clone()]).min();
        self.schedule.set(item, Encoded::from_slice(&[1]))
    }

    /// It takes the memory of an overlay, since a worker takes no input while it restores.
    pub(super) fn sorter(&self) -> Sorter {
        Sorter::new(self.cache.folder.clone(), self.overlay_bytes)
    }
}

/// The key under the time when each alarm of its entry is next due, if ever.
pub fn schedule_items(key: &SortKey, entry: &Encoded) -> [Option<SortKey>; 2] {
    let entry = decoded(entry);
    Alarm::ALL.map(|alarm| item_number(alarm, &entry).map(|number| SortKey::new(number, &key.bytes)))
}

/// Decodes what the layers hold.
pub fn decoded(encoded: &[u8]) -> Entry<'_> {
    Entry::decode(encoded).expect("entries are checked on their way in")
}

fn item_number(alarm: Alarm, entry: &Entry) -> Option<u64> {
    entry.due(alarm).map(|at| (alarm as u64) << TIME_BITS | at.0.min(LATEST_TIME))
}
