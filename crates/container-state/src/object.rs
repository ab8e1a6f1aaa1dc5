//! A long-term object's name and layout.
//!
//! ```text
//! name:   container-C/stream-S/NUMBER-MAKER_NONCE, and .atPLACE if it is pinned
//! block:  contents | version u8 | checksum u32
//! header: magic [u8; 4] | the object's size u32 | bytes put before u32 | log position u64 | checksum u32
//! ```
//!
//! Every block but the last is [`BLOCK_BYTES`] long, so any can be fetched and checked alone. The checksum also covers
//! the object's name and the block's place, so right bytes in the wrong place are damage too. The first block's contents
//! begin with the header, which shows whether the object has been cut short (`sizes`).
//!
//! No object is a whole number of sectors long, as a file is whose copying was interrupted. So a listing shows those.
//!
//! An object whose name has no nonce is in the oldest format. Its header is as long, with two sizes of 64 bits and no position.

use std::fmt;
use std::ops::Range;

use anabranch_model::{Checksum, ContainerId, Error, Lsn, Result, StreamId, formats};
use bytes::{Buf, BufMut, Bytes, BytesMut};

use super::object_set::ObjectId;
use crate::{Maker, ObjectNumber, Series, State};

/// Each cluster's folder in long-term storage has this, and then its id, or `Restoration::folder`.
pub const CLUSTER_FOLDER_PREFIX: &str = "cluster-";
pub const BLOCK_BYTES: u64 = 256 << 10;
pub const HEADER_BYTES: u64 = 24;
/// No text begins like this.
const MAGIC: &[u8] = b"\xffANB";
const TRAILER_BYTES: usize = 5;
const CONTENT_BYTES: u64 = BLOCK_BYTES - TRAILER_BYTES as u64;
const SECTOR_BYTES: u64 = 512;
const VERSION_WITHOUT_NONCES: u8 = 4;

/// It carries its maker, so neither a replaced owner nor a copy of the cluster can overwrite an object that counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ObjectName {
    pub container: ContainerId,
    pub stream: StreamId,
    pub number: ObjectNumber,
    pub maker: Maker,
}

impl ObjectName {
    pub fn folder(container: ContainerId) -> String {
        format!("container-{container}/")
    }

    /// All of the name but its maker.
    pub fn stem(container: ContainerId, (stream, number): ObjectId) -> String {
        format!("{}stream-{stream}/{:012}-", Self::folder(container), number.0)
    }

    pub fn id(&self) -> ObjectId {
        (self.stream, self.number)
    }

    pub fn series(&self) -> Series {
        (self.stream, self.maker)
    }

    /// Whether this is the object that the log has recorded under its number. Other makers may have left one too.
    pub fn is_recorded(&self, state: &State) -> bool {
        let recorded = state.shelves().get(&self.stream).and_then(|queue| queue.maker(self.number));
        recorded.is_some_and(|number| state.makers().get(number) == self.maker)
    }

    fn version(&self) -> u8 {
        self.maker.nonce.map_or(VERSION_WITHOUT_NONCES, |_| formats::OBJECTS.version)
    }

    pub fn parse(container: ContainerId, name: &str) -> Option<Self> {
        let (stream, file) =
            name.strip_prefix(&Self::folder(container))?.strip_prefix("stream-")?.split_once('/')?;
        let (number, maker) = file.split_once('-')?;
        let (stream, number) = (StreamId(stream.parse().ok()?), ObjectNumber(number.parse().ok()?));
        Some(Self { container, stream, number, maker: Maker::parse(maker)? })
    }

    pub fn checksum(&self, index: u64, block: &[u8]) -> Checksum {
        let place = [self.container.0.into(), self.stream.0, self.number.0, self.maker.number.0, index]
            .map(u64::to_le_bytes);
        let nonce = self.maker.nonce.map(u64::to_le_bytes);
        Checksum::of_parts([place.as_flattened(), nonce.as_slice().as_flattened(), block])
    }

    /// Adds the trailer to a block's contents.
    pub fn seal(&self, index: u64, mut block: BytesMut) -> Bytes {
        block.put_u8(self.version());
        block.put_u32_le(self.checksum(index, &block).0);
        block.freeze()
    }

    /// Gives a block's contents, if it is intact.
    pub fn open(&self, index: u64, block: &Bytes) -> Result<Bytes> {
        let intact = block
            .split_last_chunk()
            .filter(|(rest, sum)| self.checksum(index, rest).0 == u32::from_le_bytes(**sum));
        match intact.and_then(|(rest, _)| rest.last()) {
            Some(&found) if found == self.version() => Ok(contents(block)),
            Some(&found) => Err(Error::WrongVersion {
                what: self.to_string(),
                found: found.into(),
                supported: self.version().into(),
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
        write!(f, "{}{}", Self::stem(self.container, self.id()), self.maker)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub object_bytes: u64,
    /// The size of all the objects that the same owner has made for the stream before this one. It wraps around.
    pub bytes_before: u32,
    /// How much of the log was acknowledged when the object was planned.
    pub position: Lsn,
}

impl Header {
    /// For an object that holds so many bytes of events and pages.
    pub fn new(payload_bytes: u64, bytes_before: u32, position: Lsn) -> Self {
        let content_bytes = HEADER_BYTES + payload_bytes;
        let with_trailers = |bytes: u64| bytes + bytes.div_ceil(CONTENT_BYTES) * TRAILER_BYTES as u64;
        let padding_bytes = u64::from(is_cut_short(with_trailers(content_bytes)));
        Self { object_bytes: with_trailers(content_bytes + padding_bytes), bytes_before, position }
    }

    /// The next object's `bytes_before`.
    pub fn end(&self) -> u32 {
        self.bytes_before.wrapping_add(self.object_bytes as u32)
    }

    fn encode(&self, name: &ObjectName) -> Vec<u8> {
        let mut encoded = MAGIC.to_vec();
        assert!(name.maker.nonce.is_some(), "the oldest format is only read");
        encoded.put_u32_le(self.object_bytes.try_into().expect("places in an object have 32 bits"));
        encoded.put_u32_le(self.bytes_before);
        encoded.put_u64_le(self.position.0);
        encoded.put_u32_le(name.checksum(u64::MAX, &encoded).0);
        encoded
    }

    pub fn decode(name: &ObjectName, encoded: &[u8]) -> Option<Self> {
        let (covered, checksum) = encoded.split_last_chunk()?;
        let is_intact = name.checksum(u64::MAX, covered).0 == u32::from_le_bytes(*checksum);
        let mut fields =
            covered.strip_prefix(MAGIC).filter(|_| is_intact && encoded.len() as u64 == HEADER_BYTES)?;
        let (object_bytes, bytes_before, position) = match name.maker.nonce {
            Some(_) => (fields.get_u32_le().into(), fields.get_u32_le(), fields.get_u64_le()),
            None => (fields.get_u64_le(), fields.get_u64_le() as u32, 0),
        };
        Some(Self { object_bytes, bytes_before, position: Lsn(position) })
    }
}

pub fn begins_like_an_object(start: &[u8]) -> bool {
    start.iter().zip(MAGIC).all(|(found, expected)| found == expected)
}

/// Whether an object of this size cannot be whole. Only its header shows one that was cut short within a sector.
pub fn is_cut_short(bytes: u64) -> bool {
    bytes.is_multiple_of(SECTOR_BYTES)
}

pub fn contents(block: &Bytes) -> Bytes {
    block.slice(..block.len() - TRAILER_BYTES)
}

/// Each block that `bytes` of payload from `at` lie in, and where in its contents.
pub fn blocks_of(at: u64, bytes: u64) -> impl Iterator<Item = (u64, Range<usize>)> {
    let at = HEADER_BYTES + at;
    (at / CONTENT_BYTES..(at + bytes).div_ceil(CONTENT_BYTES)).map(move |index| {
        let base = index * CONTENT_BYTES;
        (index, (at.max(base) - base) as usize..(at + bytes - base).min(CONTENT_BYTES) as usize)
    })
}

/// An object's blocks, and the checksum of each as a whole.
#[derive(Clone, Default)]
pub struct Object {
    pub blocks: Vec<Bytes>,
    pub checksums: Vec<Checksum>,
}

/// An object that is being put together. Each block is checksummed as soon as it is full, while the CPU still has it.
pub struct Draft {
    name: ObjectName,
    header: Header,
    sealed: Object,
    /// Never full.
    open: BytesMut,
}

impl Draft {
    pub fn new(name: ObjectName, header: Header) -> Self {
        let mut draft = Self { name, header, sealed: Object::default(), open: BytesMut::new() };
        draft.add(&header.encode(&name));
        draft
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
        let bytes: usize = self.sealed.blocks.iter().map(Bytes::len).sum();
        assert_eq!(bytes as u64, self.header.object_bytes, "an object is as long as its header says");
        self.sealed
    }

    fn seal(&mut self, contents: BytesMut) {
        let block = self.name.seal(self.sealed.blocks.len() as u64, contents);
        self.sealed.checksums.push(Checksum::of(&block));
        self.sealed.blocks.push(block);
    }
}
