//! A long-term object's name and layout.
//!
//! ```text
//! block: contents | version u8 | checksum u32
//! ```
//!
//! Every block but the last is [`BLOCK_BYTES`] long, so any can be fetched and checked alone. The checksum also covers
//! the object's name and the block's place, so right bytes in the wrong place are damage too.
//!
//! No object is a whole number of sectors long, as a file is whose copying was interrupted. So a listing shows those.

use std::fmt;
use std::ops::Range;

use anabranch_model::{Checksum, ContainerId, Error, OwnerEpoch, Result, StreamId, formats};
use bytes::{BufMut, Bytes, BytesMut};

use crate::state::ObjectNumber;

pub(super) const BLOCK_BYTES: u64 = 256 << 10;
const TRAILER_BYTES: usize = 5;
const CONTENT_BYTES: u64 = BLOCK_BYTES - TRAILER_BYTES as u64;
const SECTOR_BYTES: u64 = 512;
const VERSION: u8 = formats::OBJECTS.version;

/// It carries its maker's epoch, so an owner that has been replaced can overwrite nothing that counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ObjectName {
    pub container: ContainerId,
    pub stream: StreamId,
    pub number: ObjectNumber,
    pub maker: OwnerEpoch,
}

impl ObjectName {
    pub fn folder(container: ContainerId) -> String {
        format!("container-{container}/")
    }

    pub fn parse(container: ContainerId, name: &str) -> Option<Self> {
        let (stream, file) =
            name.strip_prefix(&Self::folder(container))?.strip_prefix("stream-")?.split_once('/')?;
        let (number, maker) = file.split_once('-')?;
        let (stream, number, maker) = (stream.parse().ok()?, number.parse().ok()?, maker.parse().ok()?);
        Some(Self {
            container,
            stream: StreamId(stream),
            number: ObjectNumber(number),
            maker: OwnerEpoch(maker),
        })
    }

    pub fn checksum(&self, index: u64, block: &[u8]) -> Checksum {
        let place = [self.container.0.into(), self.stream.0, self.number.0, self.maker.0, index]
            .map(u64::to_le_bytes);
        Checksum::of_parts([place.as_flattened(), block])
    }

    /// Adds the trailer to a block's contents.
    pub fn seal(&self, index: u64, mut block: BytesMut) -> Bytes {
        block.put_u8(VERSION);
        block.put_u32_le(self.checksum(index, &block).0);
        block.freeze()
    }

    /// Gives a block's contents, if it is intact.
    pub fn open(&self, index: u64, block: &Bytes) -> Result<Bytes> {
        let intact = block
            .split_last_chunk()
            .filter(|(rest, sum)| self.checksum(index, rest).0 == u32::from_le_bytes(**sum));
        match intact.and_then(|(rest, _)| rest.last()) {
            Some(&VERSION) => Ok(contents(block)),
            Some(&found) => Err(Error::WrongVersion {
                what: self.to_string(),
                found: found.into(),
                supported: VERSION.into(),
            }),
            None => Err(self.damaged(index)),
        }
    }

    pub fn damaged(&self, index: u64) -> Error {
        Error::Damaged(format!(
            "block {index} of the long-term object {self} is not intact; restore the object"
        ))
    }
}

impl fmt::Display for ObjectName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{}stream-{}/{:012}-{}",
            Self::folder(self.container),
            self.stream,
            self.number.0,
            self.maker
        )
    }
}

/// Whether an object of this size cannot be whole. One that was cut short within a sector is not told apart.
pub(super) fn is_cut_short(bytes: u64) -> bool {
    bytes.is_multiple_of(SECTOR_BYTES)
}

pub(super) fn contents(block: &Bytes) -> Bytes {
    block.slice(..block.len() - TRAILER_BYTES)
}

/// Each block that `bytes` of contents from `at` lie in, and where in its contents.
pub(super) fn blocks_of(at: u64, bytes: u64) -> impl Iterator<Item = (u64, Range<usize>)> {
    (at / CONTENT_BYTES..(at + bytes).div_ceil(CONTENT_BYTES)).map(move |index| {
        let base = index * CONTENT_BYTES;
        (index, (at.max(base) - base) as usize..(at + bytes - base).min(CONTENT_BYTES) as usize)
    })
}

/// An object's blocks, and the checksum of each as a whole.
#[derive(Clone, Default)]
pub(super) struct Object {
    pub blocks: Vec<Bytes>,
    pub checksums: Vec<Checksum>,
}

/// An object that is being put together. Each block is checksummed as soon as it is full, while the CPU still has it.
pub(super) struct Draft {
    name: ObjectName,
    sealed: Object,
    /// Never full.
    open: BytesMut,
}

impl Draft {
    pub fn new(name: ObjectName) -> Self {
        Self { name, sealed: Object::default(), open: BytesMut::new() }
    }

    pub fn add(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            self.open.reserve(BLOCK_BYTES as usize - self.open.len());
            let (part, rest) = bytes.split_at(bytes.len().min(CONTENT_BYTES as usize - self.open.len()));
            self.open.extend_from_slice(part);
            if self.open.len() as u64 == CONTENT_BYTES {
                let full = std::mem::take(&mut self.open);
                self.seal(full);
            }
            bytes = rest;
        }
    }

    pub fn finish(mut self) -> Object {
        if self.open.is_empty() || is_cut_short((self.open.len() + TRAILER_BYTES) as u64) {
            self.add(&[0]);
        }
        if !self.open.is_empty() {
            // A small object may stay in the cache, where only its length counts.
            let mut fitted = BytesMut::with_capacity(self.open.len() + TRAILER_BYTES);
            fitted.extend_from_slice(&self.open);
            self.seal(fitted);
        }
        self.sealed
    }

    fn seal(&mut self, contents: BytesMut) {
        let block = self.name.seal(self.sealed.blocks.len() as u64, contents);
        self.sealed.checksums.push(Checksum::of(&block));
        self.sealed.blocks.push(block);
    }
}
