//! The part of a [`SpillMap`](super::spill_map::SpillMap) that is on disk: a redb database in a file without a name.
//!
//! The file goes with its process however that ends, so it is never synced and never found stale. redb checks its pages
//! only when it repairs a file, and a damaged one could hide a key. So every block is checked as it is read, against a
//! checksum that is kept in memory.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::{Bound, Range};
use std::path::Path;

use anabranch_model::Checksum;
use parking_lot::Mutex;
use redb::{
    BackendError, Database, ReadOnlyTable, ReadableDatabase, ReadableTable, StorageBackend, Table,
    TableDefinition,
};

use super::entry::Encoded;
use super::spill_map::SortKey;

pub type DiskResult<T> = Result<T, redb::Error>;
type Slice = &'static [u8];

const TABLE: TableDefinition<Slice, Slice> = TableDefinition::new("state");
/// redb's page.
const BLOCK_BYTES: usize = 4096;

#[cfg(test)]
thread_local! {
    pub static WRITTEN_BYTES: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

pub struct SpillFile {
    /// As of the last write. It is `None` during one, so that the pages which that replaces can be used again.
    table: Option<ReadOnlyTable<Slice, Slice>>,
    database: Database,
    #[cfg(test)]
    pub raw: File,
}

impl SpillFile {
    pub fn create(folder: &Path, cache_bytes: usize) -> DiskResult<Self> {
        let file = tempfile::tempfile_in(folder)?;
        Ok(Self {
            #[cfg(test)]
            raw: file.try_clone()?,
            database: Database::builder().set_cache_size(cache_bytes).create_with_backend(CheckedFile(
                Mutex::new(Blocks { file, checksums: Vec::new(), bytes: 0 }),
            ))?,
            table: None,
        })
    }

    pub fn get(&self, key: &SortKey) -> DiskResult<Encoded> {
        let found = self.table().get(&key.encode()[..])?;
        Ok(found.map(|value| Encoded::from_slice(value.value())).unwrap_or_default())
    }

    pub fn first_key(&self, from: Bound<&SortKey>) -> DiskResult<Option<SortKey>> {
        let from = from.map(SortKey::encode);
        let first = self.table().range((from.as_ref().map(|it| &it[..]), Bound::Unbounded))?.next();
        Ok(first.transpose()?.map(|(key, _)| SortKey::decode(key.value())))
    }

    /// An empty value removes its key.
    pub fn set_all(&mut self, entries: impl Iterator<Item = (SortKey, Encoded)>) -> DiskResult<()> {
        self.write(|table| {
            for (key, value) in entries {
                match value.is_empty() {
                    true => table.remove(&key.encode()[..])?,
                    false => table.insert(&key.encode()[..], &value[..])?,
                };
            }
            Ok(())
        })
    }

    pub fn remove_range(&mut self, keys: Range<&SortKey>) -> DiskResult<()> {
        let (start, end) = (keys.start.encode(), keys.end.encode());
        self.write(|table| Ok(table.retain_in(&start[..]..&end[..], |_, _| false)?))
    }

    fn write(&mut self, change: impl FnOnce(&mut Table<Slice, Slice>) -> DiskResult<()>) -> DiskResult<()> {
        self.table = None;
        let transaction = self.database.begin_write()?;
        change(&mut transaction.open_table(TABLE)?)?;
        transaction.commit()?;
        self.table = Some(self.database.begin_read()?.open_table(TABLE)?);
        Ok(())
    }

    fn table(&self) -> &ReadOnlyTable<Slice, Slice> {
        self.table.as_ref().expect("a file is read only after a write, and is dropped if one fails")
    }
}

#[derive(Debug)]
struct CheckedFile(Mutex<Blocks>);

#[derive(Debug)]
struct Blocks {
    /// Always of whole blocks.
    file: File,
    checksums: Vec<Checksum>,
    bytes: u64,
}

impl Blocks {
    /// Reads whole blocks.
    fn read(&mut self, first: usize, out: &mut [u8]) -> io::Result<()> {
        self.file.seek(SeekFrom::Start((first * BLOCK_BYTES) as u64))?;
        self.file.read_exact(out)?;
        let is_intact = |(block, index)| self.checksums.get::<usize>(index) == Some(&Checksum::of(block));
        match out.chunks(BLOCK_BYTES).zip(first..).all(is_intact) {
            true => Ok(()),
            false => Err(io::Error::new(io::ErrorKind::InvalidData, "a block does not match its checksum")),
        }
    }

    /// Writes whole blocks.
    fn write(&mut self, first: usize, data: &[u8]) -> io::Result<()> {
        self.file.seek(SeekFrom::Start((first * BLOCK_BYTES) as u64))?;
        self.file.write_all(data)?;
        #[cfg(test)]
        WRITTEN_BYTES.set(WRITTEN_BYTES.get() + data.len());
        for (checksum, block) in self.checksums.iter_mut().skip(first).zip(data.chunks(BLOCK_BYTES)) {
            *checksum = Checksum::of(block);
        }
        Ok(())
    }

    /// The blocks that have some of these bytes, unless the bytes are whole blocks already.
    fn around(&mut self, offset: usize, bytes: usize) -> io::Result<Option<Vec<u8>>> {
        let padded_bytes = (offset % BLOCK_BYTES + bytes).next_multiple_of(BLOCK_BYTES);
        if padded_bytes == bytes {
            return Ok(None);
        }
        let mut blocks = vec![0; padded_bytes];
        self.read(offset / BLOCK_BYTES, &mut blocks).map(|()| Some(blocks))
    }
}

impl StorageBackend for CheckedFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.lock().bytes)
    }

    fn set_len(&self, bytes: u64) -> Result<(), BackendError> {
        let (mut blocks, count) = (self.0.lock(), (bytes as usize).div_ceil(BLOCK_BYTES));
        blocks.file.set_len((count * BLOCK_BYTES) as u64)?;
        blocks.checksums.resize(count, Checksum::of(&[0; BLOCK_BYTES]));
        blocks.bytes = bytes;
        Ok(())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let (mut blocks, offset) = (self.0.lock(), offset as usize);
        match blocks.around(offset, out.len())? {
            Some(around) => out.copy_from_slice(&around[offset % BLOCK_BYTES..][..out.len()]),
            None => blocks.read(offset / BLOCK_BYTES, out)?,
        }
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let (mut blocks, offset) = (self.0.lock(), offset as usize);
        let mut around = blocks.around(offset, data.len())?;
        if let Some(around) = &mut around {
            around[offset % BLOCK_BYTES..][..data.len()].copy_from_slice(data);
        }
        Ok(blocks.write(offset / BLOCK_BYTES, around.as_deref().unwrap_or(data))?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }
}
