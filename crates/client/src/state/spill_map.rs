//! An ordered map of any size, in a bounded amount of memory.
//!
//! Changes go to memory. When that is full, one stretch of neighbouring keys moves to disk, and the next time the
//! stretch after it does. So each spill is short, and rewrites only pages that it fills with many keys. A map that fits
//! in memory never touches the disk.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::path::PathBuf;

use anabranch_model::KeyHash;
use smallvec::SmallVec;

use super::entry::Encoded;
use super::spill_file::{DiskResult, SpillFile};
use crate::tuning::{SPILL_FILE_CACHE_PARTS, SPILLS_PER_SWEEP};

/// A key and a value in a B-tree's node, which is little over half full if keys come in order.
const ENTRY_BYTES: usize = 120;

/// A user's key, after a number that it is sorted by: its hash, or a time.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SortKey {
    pub number: u64,
    pub bytes: SmallVec<[u8; 16]>,
}

impl SortKey {
    pub fn new(number: u64, key: &[u8]) -> Self {
        Self { number, bytes: SmallVec::from_slice(key) }
    }

    pub fn hashed(key: &[u8]) -> Self {
        Self::new(KeyHash::of(key).0.into(), key)
    }

    /// The bytes sort as the keys do.
    pub fn encode(&self) -> SmallVec<[u8; 64]> {
        let mut encoded = SmallVec::from_slice(&self.number.to_be_bytes());
        encoded.extend_from_slice(&self.bytes);
        encoded
    }

    pub fn decode(encoded: &[u8]) -> Self {
        let (number, key) = encoded.split_first_chunk().expect("only encoded keys are stored");
        Self::new(u64::from_be_bytes(*number), key)
    }
}

/// An ordered map that knows how much memory it takes.
#[derive(Clone, Default)]
pub struct Memtable {
    entries: BTreeMap<SortKey, Encoded>,
    bytes: usize,
}

impl Memtable {
    pub fn entries(&self) -> &BTreeMap<SortKey, Encoded> {
        &self.entries
    }

    pub fn into_entries(self) -> BTreeMap<SortKey, Encoded> {
        self.entries
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn insert(&mut self, key: SortKey, value: Encoded) {
        let key_bytes = ENTRY_BYTES + heap_bytes(&key.bytes);
        self.bytes += key_bytes + heap_bytes(&value);
        self.bytes -= self.entries.insert(key, value).map_or(0, |old| key_bytes + heap_bytes(&old));
    }

    pub fn first_key(&self, from: Bound<&SortKey>) -> Option<SortKey> {
        self.entries.range((from, Bound::Unbounded)).next().map(|(key, _)| key.clone())
    }

    /// Removes entries for as long as it is iterated.
    fn drain(&mut self, from: SortKey, to: Bound<SortKey>) -> impl Iterator<Item = (SortKey, Encoded)> {
        let taken = self.entries.extract_if((Bound::Included(from), to), |_, _| true);
        taken.inspect(|entry| self.bytes -= entry_bytes(entry))
    }
}

pub fn entry_bytes((key, value): &(SortKey, Encoded)) -> usize {
    ENTRY_BYTES + heap_bytes(&key.bytes) + heap_bytes(value)
}

fn heap_bytes<A: smallvec::Array>(bytes: &SmallVec<A>) -> usize {
    if bytes.spilled() { bytes.capacity() } else { 0 }
}

/// An empty value stands for none. After an error it must be dropped.
pub struct SpillMap {
    /// An empty value here hides the file's.
    memory: Memtable,
    limit_bytes: usize,
    file_cache_bytes: usize,
    /// Where the next spill starts.
    sweep: SortKey,
    pub(super) folder: PathBuf,
    pub(super) file: Option<SpillFile>,
}

impl SpillMap {
    pub fn new(folder: PathBuf, memory_bytes: usize) -> Self {
        let file_cache_bytes = memory_bytes / SPILL_FILE_CACHE_PARTS;
        let (memory, sweep, limit_bytes) =
            (Memtable::default(), SortKey::default(), memory_bytes - file_cache_bytes);
        Self { memory, limit_bytes, file_cache_bytes, sweep, folder, file: None }
    }

    pub fn get(&self, key: &SortKey) -> DiskResult<Encoded> {
        match (self.memory.entries.get(key), &self.file) {
            (Some(value), _) => Ok(Encoded::from_slice(value)),
            (None, Some(file)) => file.get(key),
            (None, None) => Ok(Encoded::new()),
        }
    }

    /// It may give a key that has no value.
    pub fn first_key(&self, from: Bound<&SortKey>) -> DiskResult<Option<SortKey>> {
        let on_disk = self.file.as_ref().map(|file| file.first_key(from)).transpose()?.flatten();
        Ok(self.memory.first_key(from).into_iter().chain(on_disk).min())
    }

    /// Whether it could be set without a spill.
    pub fn has_room_for(&self, entry: &(SortKey, Encoded)) -> bool {
        self.memory.bytes + entry_bytes(entry) <= self.limit_bytes
    }

    pub fn set(&mut self, key: SortKey, value: Encoded) -> DiskResult<()> {
        match value.is_empty() && self.file.is_none() {
            true => self.memory.drain(key.clone(), Bound::Included(key)).for_each(drop),
            false => self.memory.insert(key, value),
        }
        while self.memory.bytes > self.limit_bytes {
            self.spill()?;
        }
        Ok(())
    }

    pub fn remove_range(&mut self, numbers: Range<u64>) -> DiskResult<()> {
        let (start, end) = (SortKey::new(numbers.start, &[]), SortKey::new(numbers.end, &[]));
        self.memory.drain(start.clone(), Bound::Excluded(end.clone())).for_each(drop);
        self.file.as_mut().map_or(Ok(()), |file| file.remove_range(&start..&end))
    }

    pub fn clear(&mut self) {
        (self.memory, self.file) = (Memtable::default(), None);
    }

    fn spill(&mut self) -> DiskResult<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(SpillFile::create(&self.folder, self.file_cache_bytes)?),
        };
        let (start, mut bytes) = (std::mem::take(&mut self.sweep), 0);
        let mut stretch = self.memory.drain(start.clone(), Bound::Unbounded);
        let next = || {
            (bytes <= self.limit_bytes / SPILLS_PER_SWEEP)
                .then(|| stretch.next())?
                .inspect(|it| bytes += entry_bytes(it))
        };
        file.set_all(std::iter::from_fn(next))?;
        drop(stretch);
        self.sweep = self.memory.first_key(Bound::Included(&start)).unwrap_or_default();
        Ok(())
    }
}
