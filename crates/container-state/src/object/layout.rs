//! Where an object's blocks are.
//!
//! ```text
//! table: count u32 | each block's stored size u32 ... | count u32 | checksum u32
//! ```
//!
//! A compressed object has its table at both ends, so that one damaged sector costs no more than the blocks in it.

use std::ops::Range;
use std::sync::Arc;

use anabranch_model::Result;
use bytes::{BufMut, Bytes};

use super::{BLOCK_BYTES, HEADER_BYTES, Header, ObjectName, is_cut_short};

/// The header and the table lie within so many bytes of the start, and the table's copy within as many of the end.
pub const HEAD_BYTES: u64 = 4096;
/// An object with more stays plain. It would be sixteen times the usual size.
const MOST_COMPRESSED_BLOCKS: usize = (HEAD_BYTES - HEADER_BYTES) as usize / 4 - 3;
/// Stands for a block's number in the table's checksum.
const TABLE_INDEX: u64 = u64::MAX - 1;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Layout {
    Plain,
    Compressed(Table),
}

/// Where each of a compressed object's blocks begins, and then where the last one ends.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Table(Arc<[u32]>);

impl Layout {
    /// `head` is an object's first [`HEAD_BYTES`], or more. `None` if they are damaged.
    pub fn decode(name: &ObjectName, head: &[u8]) -> Option<Self> {
        if !Header::decode(name, head)?.is_compressed {
            return Some(Self::Plain);
        }
        let rest = &head[HEADER_BYTES as usize..];
        let blocks = u32::from_le_bytes(*rest.first_chunk()?);
        Table::decode(name, rest.get(..Table::encoded_bytes(blocks as usize))?).map(Self::Compressed)
    }

    /// From a compressed object's last [`HEAD_BYTES`], or more.
    pub fn decode_copy(name: &ObjectName, tail: &[u8]) -> Option<Self> {
        let blocks = u32::from_le_bytes(*tail.last_chunk::<8>()?.first_chunk()?);
        let start = tail.len().checked_sub(Table::encoded_bytes(blocks as usize))?;
        Table::decode(name, &tail[start..]).map(Self::Compressed)
    }

    /// The stored bytes of these blocks. It may reach past the end of the object.
    pub fn range_of(&self, blocks: &Range<u64>) -> Range<u64> {
        let start = |index: u64| match self {
            Self::Plain => index * BLOCK_BYTES,
            Self::Compressed(table) => table.0[index.min(table.blocks()) as usize].into(),
        };
        start(blocks.start)..start(blocks.end)
    }

    /// What there is of a block among `bytes`, which were read from `offset` on.
    pub fn block_among(&self, index: u64, offset: u64, bytes: &Bytes) -> Bytes {
        let Range { start, end } = self.range_of(&(index..index + 1));
        let place = |at: u64| (at.saturating_sub(offset) as usize).min(bytes.len());
        bytes.slice(place(start)..place(end))
    }
}

impl Table {
    /// `None` unless there is a sensible number of blocks, each of a sensible size.
    pub(super) fn of_sizes(sizes: &[u32]) -> Option<Self> {
        let is_sound = (1..=MOST_COMPRESSED_BLOCKS).contains(&sizes.len())
            && sizes.iter().all(|size| u64::from(*size) <= BLOCK_BYTES);
        let first = HEADER_BYTES as u32 + Self::encoded_bytes(sizes.len()) as u32;
        let ends = sizes.iter().scan(first, |end, size| {
            *end += size;
            Some(*end)
        });
        is_sound.then(|| Self([first].into_iter().chain(ends).collect()))
    }

    pub fn blocks(&self) -> u64 {
        self.0.len() as u64 - 1
    }

    /// Where the blocks end.
    pub(super) fn end(&self) -> u64 {
        self.0[self.0.len() - 1].into()
    }

    /// Of all but the last, which is seldom full.
    pub fn mean_block_bytes(&self) -> Option<u64> {
        u64::from(self.0[self.0.len() - 2] - self.0[0]).checked_div(self.blocks() - 1)
    }

    fn encoded_bytes(blocks: usize) -> usize {
        4 * (blocks + 3)
    }

    pub(super) fn encode(&self, name: &ObjectName) -> Vec<u8> {
        let (count, sizes) = (self.blocks() as u32, self.0.windows(2).map(|it| it[1] - it[0]));
        let mut encoded =
            Vec::from_iter([count].into_iter().chain(sizes).chain([count]).flat_map(u32::to_le_bytes));
        encoded.put_u32_le(name.checksum(TABLE_INDEX, &encoded).0);
        encoded
    }

    /// All that follows the blocks.
    pub(super) fn encode_ending(&self, name: &ObjectName) -> Vec<u8> {
        let mut ending = self.encode(name);
        if is_cut_short(self.end() + ending.len() as u64) {
            ending.insert(0, 0);
        }
        ending
    }

    fn decode(name: &ObjectName, encoded: &[u8]) -> Option<Self> {
        let numbers = Vec::from_iter(encoded.as_chunks().0.iter().copied().map(u32::from_le_bytes));
        let [_, sizes @ .., _, _] = &numbers[..] else { return None };
        Self::of_sizes(sizes).filter(|table| table.encode(name) == encoded)
    }
}

/// Checks every byte of a whole object, a block at a time. Each step gives how many bytes it has checked, or else the
/// fault. A fault in the header or the table counts as the first block's, and one after the blocks as the last one's.
pub fn verify(name: ObjectName, object: &Bytes) -> Result<impl Iterator<Item = Result<u64>>> {
    let (header, layout) =
        Header::decode(&name, object).zip(Layout::decode(&name, object)).ok_or_else(|| name.damaged(0))?;
    let (blocks, has_sound_end) = match &layout {
        Layout::Plain => (header.object_bytes.div_ceil(BLOCK_BYTES), true),
        Layout::Compressed(table) => {
            (table.blocks(), object.get(table.end() as usize..) == Some(&table.encode_ending(&name)))
        }
    };
    let has_sound_end = has_sound_end && header.object_bytes == object.len() as u64;
    Ok((0..blocks.max(1)).map(move |index| {
        let block = layout.block_among(index, 0, object);
        name.open(index, &block)?;
        (has_sound_end || index + 1 < blocks).then_some(block.len() as u64).ok_or_else(|| name.damaged(index))
    }))
}
