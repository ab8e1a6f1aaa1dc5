//! What one synced write puts in a journal file.
//!
//! ```text
//! checksum u32 | salt u64 | position u64 | payload bytes u32 | records bytes u32 | records checksum u32
//! payload: each entry's head and body | records | zeros | time u64 | time checksum u32, at the end of a block
//! ```
//!
//! A header counts only at its own position, so what an earlier turn left in the file is never taken for new.
//! It must also have the file's salt, which never leaves the server, so a payload cannot pose as a header.
//! The time tells an offline backup how old a folder is. Releases up to 0.3.0 wrote zeros there.

use anabranch_model::{Checksum, LedgerNumber, LogId, Lsn, Timestamp, codec};
use anabranch_platform::AlignedBuffer;
use anabranch_wire::calls::log_server::EntryInfo;
use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

use super::{Extent, Geometry, Position};

pub const HEADER_BYTES: u64 = 32;
const CHECKSUM_BYTES: usize = 4;
const TIME_BYTES: usize = size_of::<u64>() + CHECKSUM_BYTES;

/// The room that is set aside for a record. It covers the longest encoding, and the length of a list.
pub const RECORD_BYTES: u64 = 88;

/// Says where an entry lies, or a piece of one that did not fit in a batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub log: LogId,
    pub ledger: LedgerNumber,
    pub acknowledged: Lsn,
    pub entry: EntryInfo,
    pub extent: Extent,
    pub piece: Option<Piece>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Piece {
    /// How much of the entry lies in earlier pieces.
    pub earlier_bytes: u32,
    pub checksum: Checksum,
}

impl Record {
    pub fn matches(&self, bytes: &[u8]) -> bool {
        match self.piece {
            Some(piece) => Checksum::of(bytes) == piece.checksum,
            None => {
                let (head, body) = bytes.split_at(self.entry.head_bytes as usize);
                Checksum::of(head) == self.entry.head_checksum
                    && Checksum::of(body) == self.entry.body_checksum
            }
        }
    }
}

/// A batch's whole length, which is known before its records are encoded.
pub fn batch_bytes(geometry: Geometry, payload_bytes: u64, records: u64) -> u64 {
    geometry.round_up(HEADER_BYTES + payload_bytes + records * RECORD_BYTES)
}

/// A batch that is being filled or written. Entries are copied once, straight into what the disk is given.
pub struct Batch {
    pub start: Position,
    pub buffer: AlignedBuffer,
    pub records: Vec<Record>,
    /// What follows the records, once it is sealed.
    padding_bytes: usize,
}

impl Batch {
    pub fn begin(start: Position, mut buffer: AlignedBuffer) -> Self {
        buffer.resize(HEADER_BYTES as usize);
        Self { start, buffer, records: Vec::new(), padding_bytes: 0 }
    }

    pub fn end(&self) -> Position {
        Position(self.start.0 + self.buffer.len() as u64)
    }

    pub fn seal(&mut self, geometry: Geometry, salt: u64) {
        let payload_bytes = self.buffer.len() as u64 - HEADER_BYTES;
        let records = codec::encode(&self.records);
        assert!(records.len() as u64 <= self.records.len() as u64 * RECORD_BYTES, "records fit their room");
        self.buffer.extend_from_slice(&records);
        let bytes = batch_bytes(geometry, payload_bytes, self.records.len() as u64) as usize;
        self.padding_bytes = bytes - self.buffer.len();
        self.buffer.resize(bytes);

        let (checksum, fields) = self.buffer[..HEADER_BYTES as usize].split_at_mut(CHECKSUM_BYTES);
        let mut unfilled = &mut *fields;
        unfilled.put_u64_le(salt);
        unfilled.put_u64_le(self.start.0);
        unfilled.put_u32_le(payload_bytes as u32);
        unfilled.put_u32_le(records.len() as u32);
        unfilled.put_u32_le(Checksum::of(&records).0);
        checksum.copy_from_slice(&Checksum::of(fields).0.to_le_bytes());
    }

    /// Only records whose numbers are all near their limits leave no room for it.
    pub fn date(&mut self, time: Timestamp) {
        if self.padding_bytes >= TIME_BYTES {
            *self.buffer.last_chunk_mut().expect("it is sealed") = encode_time(time);
        }
    }
}

fn encode_time(time: Timestamp) -> [u8; TIME_BYTES] {
    let (mut encoded, time) = ([0; TIME_BYTES], time.0.to_le_bytes());
    let mut unfilled = &mut encoded[..];
    unfilled.put_slice(&time);
    unfilled.put_u32_le(Checksum::of(&time).0);
    encoded
}

fn decode_time(padding: &[u8]) -> Option<Timestamp> {
    let encoded = padding.last_chunk::<TIME_BYTES>()?;
    Some(Timestamp((&encoded[..]).get_u64_le())).filter(|time| encode_time(*time) == *encoded)
}

/// A batch whose header was read back intact.
pub struct Found {
    pub start: Position,
    pub end: Position,
    /// Empty if they are damaged.
    pub records: Vec<Record>,
    /// Those of `records` whose bytes are damaged.
    pub spoiled: Vec<Record>,
    pub written: Option<Timestamp>,
}

impl Found {
    /// Reads the batch at the front of `bytes`, which are the rest of a file from `start` on.
    pub fn at(start: Position, bytes: &[u8], geometry: Geometry, salt: u64) -> Option<Self> {
        let mut header = bytes.get(..HEADER_BYTES as usize)?;
        let (checksum, fields) = (Checksum(header.get_u32_le()), header);
        if header.get_u64_le() != salt || header.get_u64_le() != start.0 || Checksum::of(fields) != checksum {
            return None;
        }
        let (payload_bytes, records_bytes) = (header.get_u32_le() as usize, header.get_u32_le() as usize);
        let records_checksum = Checksum(header.get_u32_le());
        let records: Vec<Record> = bytes
            .get(HEADER_BYTES as usize + payload_bytes..)
            .and_then(|rest| rest.get(..records_bytes))
            .filter(|records| Checksum::of(records) == records_checksum)
            .and_then(|records| codec::decode(records).ok())
            .unwrap_or_default();
        let payload = |extent: Extent| &bytes[(extent.start.0 - start.0) as usize..][..extent.bytes as usize];
        let spoiled =
            records.iter().filter(|record| !record.matches(payload(record.extent))).cloned().collect();
        let end = Position(start.0 + batch_bytes(geometry, payload_bytes as u64, records.len() as u64));
        let padding = HEADER_BYTES as usize + payload_bytes + records_bytes..(end.0 - start.0) as usize;
        Some(Self { start, end, records, spoiled, written: bytes.get(padding).and_then(decode_time) })
    }

    pub fn is_intact(&self) -> bool {
        !self.records.is_empty() && self.spoiled.is_empty()
    }
}
