//! An external merge sort of entries, in which a key's last entry wins.
//!
//! Its file has no name, and each block is checked against a checksum that is kept in memory, as the spill file's are.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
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
    offset: u64,
    /// The length and checksum of each that has yet to be read.
    blocks: VecDeque<(u32, Checksum)>,
    unread: Bytes,
}

/// Gives each key's last entry, in order.
pub struct Sorted {
    file: Option<File>,
    runs: Vec<Run>,
    /// The next entry of each run. The least key is on top, and of equal ones the latest run's.
    heads: BinaryHeap<(Reverse<SortKey>, usize, Encoded)>,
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
        let (mut run, mut block) = (Run { offset: file.stream_position()?, ..Run::default() }, Vec::new());
        self.unsorted.sort_by(|a, b| a.0.cmp(&b.0));
        let mut entries = self.unsorted.drain(..).peekable();
        while let Some((key, value)) = entries.next() {
            if entries.peek().is_some_and(|(next, _)| *next == key) {
                continue;
            }
            block.put_u64_le(key.number);
            for bytes in [&key.bytes[..], &value] {
                block.put_u32_le(bytes.len() as u32);
                block.put_slice(bytes);
            }
            if block.len() >= SORTED_BLOCK_BYTES || entries.peek().is_none() {
                file.write_all(&block)?;
                run.blocks.push_back((block.len() as u32, Checksum::of(&block)));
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
        let Some((Reverse(key), run, value)) = self.heads.pop() else { return Ok(None) };
        self.read_head(run)?;
        while self.heads.peek().is_some_and(|(next, ..)| next.0 == key) {
            let (_, older, _) = self.heads.pop().expect("it has just been seen");
            self.read_head(older)?;
        }
        Ok(Some((key, value)))
    }

    fn read_head(&mut self, index: usize) -> io::Result<()> {
        let Run { offset, blocks, unread } = &mut self.runs[index];
        if unread.is_empty() {
            let Some((bytes, checksum)) = blocks.pop_front() else { return Ok(()) };
            let (file, mut block) =
                (self.file.as_mut().expect("a run is in the file"), vec![0; bytes as usize]);
            file.seek(SeekFrom::Start(*offset))?;
            file.read_exact(&mut block)?;
            if Checksum::of(&block) != checksum {
                return Err(io::Error::new(
                    io::ErrorKind::InvalidData,
                    "a block does not match its checksum",
                ));
            }
            (*offset, *unread) = (*offset + u64::from(bytes), block.into());
        }
        let number = unread.get_u64_le();
        let [key, value] = [(); 2].map(|()| {
            let bytes = unread.get_u32_le();
            unread.split_to(bytes as usize)
        });
        self.heads.push((Reverse(SortKey::new(number, &key)), index, Encoded::from_slice(&value)));
        Ok(())
    }
}
