//! An event's bytes. The writer encodes them once, and they reach the reader unchanged.
//!
//! ```text
//! checksum u32 | payload bytes u32 | key hash u32 | time u64 | key bytes u16 | key | payload
//! ```
//!
//! Numbers are little-endian, and the checksum covers all that follows it. A segment is such events end to
//! end. The layout is versioned by what holds it: the wire, the log and long-term objects.

use bytes::{Buf, BufMut, Bytes, BytesMut};

use crate::{Checksum, Error, KeyHash, Result, Timestamp};

pub const MAX_PAYLOAD_BYTES: usize = 8 << 20;
pub const MAX_KEY_BYTES: usize = 1024;
pub const MAX_EVENT_BYTES: usize = EventHeader::BYTES + MAX_KEY_BYTES + MAX_PAYLOAD_BYTES;
const CHECKSUM_BYTES: usize = 4;

/// Stands in a segment where committed events should be, if an operator has given them up as lost. It is a header with
/// a wrong checksum, so no client can write it, and no reader can pass it unawares.
pub const LOSS_MARKER: &[u8; EventHeader::BYTES] =
    b"lost\0\0\0\0\0\0\0\0\xff\xff\xff\xff\xff\xff\xff\xff\0\0";

/// Enough of an event to route it or step over it.
#[derive(Clone, Copy, Debug)]
pub struct EventHeader {
    checksum: Checksum,
    payload_bytes: usize,
    pub key_hash: KeyHash,
    pub time: Timestamp,
    key_bytes: usize,
}

impl EventHeader {
    pub const BYTES: usize = 22;

    /// Reads the header at the start of `bytes`, if all of it is there. Checks nothing.
    pub fn peek(bytes: &[u8]) -> Option<Self> {
        let mut bytes = bytes.get(..Self::BYTES)?;
        Some(Self {
            checksum: Checksum(bytes.get_u32_le()),
            payload_bytes: bytes.get_u32_le() as usize,
            key_hash: KeyHash(bytes.get_u32_le()),
            time: Timestamp(bytes.get_u64_le()),
            key_bytes: bytes.get_u16_le().into(),
        })
    }

    /// Reads the header of the event at the start of `bytes`, if that event is whole and intact.
    pub fn verify(bytes: &[u8]) -> Result<Self> {
        let cut_short = || Error::Damaged("an event is cut short".into());
        let header = Self::peek(bytes).ok_or_else(cut_short)?;
        let covered = bytes.get(CHECKSUM_BYTES..header.event_bytes()).ok_or_else(cut_short)?;
        if Checksum::of(covered) != header.checksum {
            return Err(Error::Damaged(match header.is_loss_marker() {
                true => "some of a transaction's events were damaged before they could be merged here".into(),
                false => "an event does not match its checksum".into(),
            }));
        }
        check_sizes(header.key_bytes, header.payload_bytes)?;
        Ok(header)
    }

    /// See [`LOSS_MARKER`]. Every field counts, since a client could choose any one of them to make the checksum right.
    pub fn is_loss_marker(&self) -> bool {
        self.checksum.0.to_le_bytes() == LOSS_MARKER[..CHECKSUM_BYTES]
            && (self.event_bytes(), self.key_hash.0, self.time.0) == (Self::BYTES, 0, u64::MAX)
    }

    /// The key of the event that this header was [verified](Self::verify) in.
    pub fn key<'a>(&self, event: &'a [u8]) -> &'a [u8] {
        &event[Self::BYTES..][..self.key_bytes]
    }

    /// The size of the whole event, this header included.
    pub fn event_bytes(&self) -> usize {
        Self::BYTES + self.key_bytes + self.payload_bytes
    }
}

/// One whole, intact event.
#[derive(Clone, Debug)]
pub struct Event {
    header: EventHeader,
    bytes: Bytes,
}

impl Event {
    /// Encodes an event in `buffer`'s spare room, so that many events can share one allocation.
    pub fn encode(buffer: &mut BytesMut, key: &[u8], payload: &[u8], time: Timestamp) -> Result<Self> {
        check_sizes(key.len(), payload.len())?;
        buffer.clear();
        buffer.reserve(EventHeader::BYTES + key.len() + payload.len());
        buffer.put_u32_le(0);
        buffer.put_u32_le(payload.len() as u32);
        buffer.put_u32_le(KeyHash::of(key).0);
        buffer.put_u64_le(time.0);
        buffer.put_u16_le(key.len() as u16);
        buffer.put_slice(key);
        buffer.put_slice(payload);
        let checksum = Checksum::of(&buffer[CHECKSUM_BYTES..]);
        buffer[..CHECKSUM_BYTES].copy_from_slice(&checksum.0.to_le_bytes());
        let header = EventHeader::peek(buffer).expect("the header was just written");
        Ok(Self { header, bytes: buffer.split().freeze() })
    }

    /// Takes the first event off `bytes`, without copying it.
    pub fn split_from(bytes: &mut Bytes) -> Result<Self> {
        let header = EventHeader::verify(bytes)?;
        Ok(Self { header, bytes: bytes.split_to(header.event_bytes()) })
    }

    pub fn key(&self) -> &[u8] {
        self.header.key(&self.bytes)
    }

    pub fn payload(&self) -> &[u8] {
        &self.bytes[EventHeader::BYTES + self.header.key_bytes..]
    }

    pub fn key_hash(&self) -> KeyHash {
        self.header.key_hash
    }

    pub fn time(&self) -> Timestamp {
        self.header.time
    }

    pub fn encoded(&self) -> &Bytes {
        &self.bytes
    }
}

fn check_sizes(key_bytes: usize, payload_bytes: usize) -> Result<()> {
    Error::require_size("a key", key_bytes, MAX_KEY_BYTES)?;
    Error::require_size("a payload", payload_bytes, MAX_PAYLOAD_BYTES)
}
