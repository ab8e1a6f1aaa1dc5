//! An external merge sort of entries, in which a key's last entry wins.
//!
//! Its file has no name, and each block is checked against a checksum that is kept in memory, as the spill file's are.
//! A large value lies apart from its entry's block, and is read only when its turn comes, since a merge holds a block of every run.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anabranch_model::Checksum;
use bytes::{Buf, BufMut, Bytes};

use super::entry::Encoded;
use super::spill_map::{SortKey, entry_bytes};
use crate::tuning::SORTED_BLOCK_BYTES;

pub struct Sorter {
    folder: PathBuf,
    limit_bytes: usize,
    unsorted: Vec<(SortKey, Encoded)>,
    unsorted_bytes: usize,
    /// `None` until there is a run.
    file: Option<File>,
    /// Oldest first.
    runs: Vec<Run>,
}

/// Entries in the order of their keys, one for each.
#[derive(Default)]
struct Run {
    /// Those that have yet to be read.
    blocks: VecDeque<Extent>,
    unread: Bytes,
    /// The same, for the values that lie apart.
    large_values: VecDeque<Extent>,
    /// That of the run's entry among the heads.
    head: Option<Value>,
}

enum Value {
    Read(Bytes),
    Apart(Extent),
}

/// Stands in a block for the length of a value that lies apart.
const APART: u32 = u32::MAX;

struct Extent {
    offset: u64,
    bytes: u32,
    checksum: Checksum,
}

impl Extent {
    fn append(mut file: &File, bytes: &[u8]) -> io::Result<Self> {
        let offset = file.stream_position()?;
        file.write_all(bytes)?;
        Ok(Self { offset, bytes: bytes.len() as u32, checksum: Checksum::of(bytes) })
    }

    fn read(self, file: &Option<File>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.bytes as usize];
        file.as_ref().expect("a run is in the file").read_exact_at(&mut bytes, self.offset)?;
        let damaged = || io::Error::new(io::ErrorKind::InvalidData, "a block does not match its checksum");
        (Checksum::of(&bytes) == self.checksum).then_some(bytes).ok_or_else(damaged)
    }
}

/// Gives each key's last entry, in order.
pub struct Sorted {
    file: Option<File>,
    runs: Vec<Run>,
    /// The next entry of each run. The least key is on top, and of equal ones the latest run's.
    heads: BinaryHeap<(Reverse<SortKey>, usize)>,
}

impl Sorter {
    pub fn new(folder: PathBuf, limit_bytes: usize) -> Self {
        Self { folder, limit_bytes, unsorted: Vec::new(), unsorted_bytes: 0, file: None, runs: Vec::new() }
    }

    pub fn push(&mut self, entry: (SortKey, Encoded)) -> io::Result<()> {
        self.unsorted_bytes += entry_bytes(&entry);
        self.unsorted.push(entry);
        if self.unsorted_bytes > self.limit_bytes { self.write_run() } else { Ok(()) }
    }

    pub fn finish(mut self) -> io::Result<Sorted> {
        if !self.unsorted.is_empty() {
            self.write_run()?;
        }
        let mut sorted = Sorted { file: self.file, runs: self.runs, heads: BinaryHeap::new() };
        (0..sorted.runs.len()).try_for_each(|run| sorted.read_head(run))?;
        Ok(sorted)
    }

    fn write_run(&mut self) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(tempfile::tempfile_in(&self.folder)?),
        };
        let (mut run, mut block) = (Run::default(), Vec::new());
        self.unsorted.sort_by(|a, b| a.0.cmp(&b.0));
        let mut entries = self.unsorted.drain(..).peekable();
        while let Some((key, value)) = entries.next() {
            if entries.peek().is_some_and(|(next, _)| *next == key) {
                continue;
            }
            block.put_u64_le(key.number);
            block.put_u32_le(key.bytes.len() as u32);
            block.put_slice(&key.bytes);
            if value.len() > SORTED_BLOCK_BYTES {
                block.put_u32_le(APART);
                run.large_values.push_back(Extent::append(file, &value)?);
            } else {
                block.put_u32_le(value.len() as u32);
                block.put_slice(&value);
            }
            if block.len() >= SORTED_BLOCK_BYTES || entries.peek().is_none() {
                run.blocks.push_back(Extent::append(file, &block)?);
                block.clear();
            }
        }
        self.unsorted_bytes = 0;
        self.runs.push(run);
        Ok(())
    }

    #[cfg(test)]
    pub fn raw(&self) -> &File {
        self.file.as_ref().unwrap()
    }
}

impl Sorted {
    pub fn pop(&mut self) -> io::Result<Option<(SortKey, Encoded)>> {
        let Some((Reverse(key), run)) = self.heads.pop() else { return Ok(None) };
        let value = match self.runs[run].head.take().expect("each head has a value") {
            Value::Read(bytes) => Encoded::from_slice(&bytes),
            Value::Apart(extent) => extent.read(&self.file)?.into(),
        };
        self.read_head(run)?;
        while self.heads.peek().is_some_and(|(next, _)| next.0 == key) {
            let (_, older) = self.heads.pop().expect("it has just been seen");
            self.read_head(older)?;
        }
        Ok(Some((key, value)))
    }

    fn read_head(&mut self, index: usize) -> io::Result<()> {
        let Run { blocks, unread, large_values, head } = &mut self.runs[index];
        if unread.is_empty() {
            let Some(block) = blocks.pop_front() else { return Ok(()) };
            *unread = block.read(&self.file)?.into();
        }
        let (number, key_bytes) = (unread.get_u64_le(), unread.get_u32_le());
        let key = SortKey::new(number, &unread.split_to(key_bytes as usize));
        *head = Some(match unread.get_u32_le() {
            APART => Value::Apart(large_values.pop_front().expect("it was written with its entry")),
            bytes => Value::Read(unread.split_to(bytes as usize)),
        });
        self.heads.push((Reverse(key), index));
        Ok(())
    }
}

#[test]
fn a_merge_holds_no_large_value_before_its_turn() {
    let (mut sorter, large) = (Sorter::new(std::env::temp_dir(), 1 << 20), 1 << 20);
    let entry =
        |number: u8, fill, bytes| (SortKey::new(number.into(), b"key"), Encoded::from_elem(fill, bytes));
    for (number, fill, bytes) in [(3, 0, large), (1, 1, 5), (2, 2, large), (3, 3, large)] {
        sorter.push(entry(number, fill, bytes)).unwrap();
    }
    let mut sorted = sorter.finish().unwrap();
    let held =
        |run: &Run| run.unread.len() + if let Some(Value::Read(it)) = &run.head { it.len() } else { 0 };
    assert!(sorted.runs.iter().map(held).sum::<usize>() < 100);
    let all = Vec::from_iter(std::iter::from_fn(|| sorted.pop().unwrap()));
    assert!(all == [entry(1, 1, 5), entry(2, 2, large), entry(3, 3, large)]);
}
