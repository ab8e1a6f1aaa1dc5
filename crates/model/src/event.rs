//! An event's bytes. The writer encodes them once, and they reach the reader unchanged.
//!
//! ```text
//! event:   checksum u32 | body bytes u24 | flags u8 | key hash u32 | time u64 | key bytes u16 | key | body
//! body:    [headers bytes u16 | header ...] | payload | [trailer | trailer bytes u8]
//! header:  name bytes u8 | value bytes u16 | name | value
//! ```
//!
//! Numbers are little-endian, and the checksum covers all that follows it. A segment is such events end to
//! end. Each part in brackets is there only if its flag is set, so an event pays nothing for what it does not use.
//! Stored events are never rewritten, so the layout can change only by a new flag.

use bytes::{Buf, BufMut, Bytes, BytesMut};

use crate::{Checksum, Error, KeyHash, Result, Timestamp};

/// An event's headers count as part of its payload.
pub const MAX_PAYLOAD_BYTES: usize = 8 << 20;
pub const MAX_KEY_BYTES: usize = 1024;
pub const MAX_EVENT_BYTES: usize = EventHeader::BYTES + MAX_KEY_BYTES + MAX_PAYLOAD_BYTES + MAX_TRAILER_BYTES;
/// Of all an event's headers. Each takes three bytes beside its name and value.
pub const MAX_HEADERS_BYTES: usize = u16::MAX as usize;
pub const MAX_HEADER_NAME_BYTES: usize = u8::MAX as usize;
/// With the byte that gives its length.
const MAX_TRAILER_BYTES: usize = 32;
const CHECKSUM_BYTES: usize = 4;
const TIME_AT: usize = 12;

const BODY_BITS: u32 = 24;
const TOMBSTONE: u8 = 1;
const HAS_HEADERS: u8 = 2;
const HAS_TRAILER: u8 = 4;

/// Stands in a segment where committed events should be, if an operator has given them up as lost. It is a header with
/// a wrong checksum, so no client can write it, and no reader can pass it unawares.
pub const LOSS_MARKER: &[u8; EventHeader::BYTES] =
    b"lost\0\0\0\0\0\0\0\0\xff\xff\xff\xff\xff\xff\xff\xff\0\0";

/// A [`LOSS_MARKER`] for events that were dated no later than this, so that readers from a later time need not meet it.
pub fn dated_loss_marker(latest: Timestamp) -> [u8; EventHeader::BYTES] {
    let mut marker = *LOSS_MARKER;
    marker[TIME_AT..][..size_of::<u64>()].copy_from_slice(&latest.0.to_le_bytes());
    // One time in four billion makes the checksum right.
    if EventHeader::verify(&marker).is_ok() { *LOSS_MARKER } else { marker }
}

/// Enough of an event to route it or step over it.
#[derive(Clone, Copy, Debug)]
pub struct EventHeader {
    checksum: Checksum,
    body_bytes: u32,
    flags: u8,
    pub key_hash: KeyHash,
    pub time: Timestamp,
    key_bytes: usize,
}

impl EventHeader {
    pub const BYTES: usize = 22;

    /// Reads the header at the start of `bytes`, if all of it is there. Checks nothing.
    pub fn peek(bytes: &[u8]) -> Option<Self> {
        let mut bytes = bytes.get(..Self::BYTES)?;
        let (checksum, body_and_flags) = (Checksum(bytes.get_u32_le()), bytes.get_u32_le());
        Some(Self {
            checksum,
            body_bytes: body_and_flags & ((1 << BODY_BITS) - 1),
            flags: (body_and_flags >> BODY_BITS) as u8,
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
        let payload_bytes = match header.flags {
            0 => header.body_bytes as usize,
            _ => {
                header
                    .body(bytes)
                    .filter(|body| body.is_valid(header.flags))
                    .ok_or_else(malformed)?
                    .counted_bytes
            }
        };
        check_sizes(header.key_bytes, payload_bytes)?;
        Ok(header)
    }

    /// See [`LOSS_MARKER`]. A client could choose a time that makes the checksum right, but must give its key's true hash.
    pub fn is_loss_marker(&self) -> bool {
        self.checksum.0.to_le_bytes() == LOSS_MARKER[..CHECKSUM_BYTES]
            && (self.event_bytes(), self.flags, self.key_hash.0) == (Self::BYTES, 0, 0)
    }

    /// The key of the event that this header was [verified](Self::verify) in.
    pub fn key<'a>(&self, event: &'a [u8]) -> &'a [u8] {
        &event[Self::BYTES..][..self.key_bytes]
    }

    /// The size of the whole event, this header included.
    pub fn event_bytes(&self) -> usize {
        Self::BYTES + self.key_bytes + self.body_bytes as usize
    }

    fn body<'a>(&self, event: &'a [u8]) -> Option<Body<'a>> {
        let mut rest = event.get(Self::BYTES + self.key_bytes..self.event_bytes())?;
        let (mut headers, mut trailer): (&[u8], &[u8]) = (&[], &[]);
        if self.flags & HAS_TRAILER != 0 {
            let (&bytes, before) = rest.split_last()?;
            (rest, trailer) = before.split_at(before.len().checked_sub(bytes.into())?);
        }
        let counted_bytes = rest.len();
        if self.flags & HAS_HEADERS != 0 {
            let bytes = rest.try_get_u16_le().ok()?;
            (headers, rest) = rest.split_at_checked(bytes.into())?;
        }
        Some(Body { headers, payload: rest, trailer, counted_bytes })
    }
}

struct Body<'a> {
    headers: &'a [u8],
    payload: &'a [u8],
    trailer: &'a [u8],
    /// All but the trailer.
    counted_bytes: usize,
}

impl Body<'_> {
    fn is_valid(&self, flags: u8) -> bool {
        let mut headers = Headers(self.headers);
        headers.by_ref().for_each(drop);
        flags & !(TOMBSTONE | HAS_HEADERS | HAS_TRAILER) == 0
            && headers.0.is_empty()
            && (flags & TOMBSTONE == 0 || self.payload.is_empty())
            && self.trailer.len() < MAX_TRAILER_BYTES
    }
}

/// An event's headers, as names and values, in the order written. A name may come more than once.
#[derive(Clone, Debug)]
pub struct Headers<'a>(&'a [u8]);

impl<'a> Iterator for Headers<'a> {
    type Item = (&'a str, &'a [u8]);

    fn next(&mut self) -> Option<Self::Item> {
        let mut rest = self.0;
        let (name_bytes, value_bytes) = (rest.try_get_u8().ok()?, rest.try_get_u16_le().ok()?);
        let (name, rest) = rest.split_at_checked(name_bytes.into())?;
        let (value, rest) = rest.split_at_checked(value_bytes.into())?;
        let name = str::from_utf8(name).ok()?;
        self.0 = rest;
        Some((name, value))
    }
}

/// All that a writer can say in an event.
#[derive(Clone, Copy, Debug)]
pub struct NewEvent<'a> {
    pub key: &'a [u8],
    /// `None` makes a tombstone, which says that the key has been deleted.
    pub payload: Option<&'a [u8]>,
    pub headers: &'a [(&'a str, &'a [u8])],
    pub time: Timestamp,
}

impl NewEvent<'_> {
    /// Encodes it in `buffer`'s spare room, so that many events can share one allocation.
    #[inline]
    pub fn encode(self, buffer: &mut BytesMut) -> Result<Event> {
        self.time.require_plausible()?;
        self.encode_copy(buffer)
    }

    /// As [`NewEvent::encode`], but with any time. It is for a time that comes from a stored event.
    #[inline]
    pub fn encode_copy(self, buffer: &mut BytesMut) -> Result<Event> {
        self.encode_within(buffer, check_sizes)
    }

    /// As [`NewEvent::encode_copy`], but as large as the layout allows, which is more than can be stored. It is for a reader
    /// of Kafka's records, whose limits are others.
    pub fn encode_to_read(self, buffer: &mut BytesMut) -> Result<Event> {
        self.encode_within(buffer, |key_bytes, body_bytes| {
            Error::require_size("a key", key_bytes, u16::MAX.into())?;
            Error::require_size("a payload", body_bytes, (1 << BODY_BITS) - 1)
        })
    }

    #[inline]
    fn encode_within(
        self,
        buffer: &mut BytesMut,
        check_sizes: impl Fn(usize, usize) -> Result<()>,
    ) -> Result<Event> {
        let Self { key, headers, time, .. } = self;
        let payload = self.payload.unwrap_or_default();
        let (mut flags, mut body_bytes) = (if self.payload.is_none() { TOMBSTONE } else { 0 }, payload.len());
        let headers_bytes = headers.iter().map(|(name, value)| 3 + name.len() + value.len()).sum();
        if let Some(longest_name) = headers.iter().map(|(name, _)| name.len()).max() {
            Error::require_size("a header's name", longest_name, MAX_HEADER_NAME_BYTES)?;
            Error::require_size("an event's list of headers", headers_bytes, MAX_HEADERS_BYTES)?;
            (flags, body_bytes) = (flags | HAS_HEADERS, body_bytes + 2 + headers_bytes);
        }
        check_sizes(key.len(), body_bytes)?;
        buffer.clear();
        buffer.reserve(EventHeader::BYTES + key.len() + body_bytes);
        buffer.put_u64_le(0);
        buffer.put_u32_le(KeyHash::of(key).0);
        buffer.put_u64_le(time.0);
        buffer.put_u16_le(key.len() as u16);
        buffer.put_slice(key);
        if !headers.is_empty() {
            buffer.put_u16_le(headers_bytes as u16);
        }
        for (name, value) in headers {
            buffer.put_u8(name.len() as u8);
            buffer.put_u16_le(value.len() as u16);
            buffer.put_slice(name.as_bytes());
            buffer.put_slice(value);
        }
        buffer.put_slice(payload);
        Ok(Event::finish(buffer, body_bytes, flags))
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
        NewEvent { key, payload: Some(payload), headers: &[], time }.encode(buffer)
    }

    /// An event that says that its key has been deleted. Compaction removes the key's earlier events, and later this one.
    pub fn tombstone(buffer: &mut BytesMut, key: &[u8], time: Timestamp) -> Result<Self> {
        NewEvent { key, payload: None, headers: &[], time }.encode(buffer)
    }

    /// A copy with these few bytes of the store's own in place of any that it has. Empty ones take no room.
    pub fn with_trailer(&self, buffer: &mut BytesMut, trailer: &[u8]) -> Self {
        assert!(trailer.len() < MAX_TRAILER_BYTES, "a trailer is short");
        let before_body = EventHeader::BYTES + self.header.key_bytes;
        let mut flags = self.header.flags & !HAS_TRAILER;
        buffer.clear();
        buffer.put_slice(&self.bytes[..before_body + self.body().counted_bytes]);
        if !trailer.is_empty() {
            buffer.put_slice(trailer);
            buffer.put_u8(trailer.len() as u8);
            flags |= HAS_TRAILER;
        }
        Self::finish(buffer, buffer.len() - before_body, flags)
    }

    /// Fills in the first two fields.
    #[inline]
    fn finish(buffer: &mut BytesMut, body_bytes: usize, flags: u8) -> Self {
        (&mut buffer[CHECKSUM_BYTES..]).put_u32_le(body_bytes as u32 | u32::from(flags) << BODY_BITS);
        let checksum = Checksum::of(&buffer[CHECKSUM_BYTES..]);
        buffer[..CHECKSUM_BYTES].copy_from_slice(&checksum.0.to_le_bytes());
        let header = EventHeader::peek(buffer).expect("the header was just written");
        Self { header, bytes: buffer.split().freeze() }
    }

    /// Takes the first event off `bytes`, without copying it.
    pub fn split_from(bytes: &mut Bytes) -> Result<Self> {
        let header = EventHeader::verify(bytes)?;
        Ok(Self { header, bytes: bytes.split_to(header.event_bytes()) })
    }

    /// A copy that shares no memory with other events.
    pub fn detached(&self) -> Self {
        Self { header: self.header, bytes: Bytes::copy_from_slice(&self.bytes) }
    }

    /// It fails only for one from [`NewEvent::encode_to_read`].
    #[inline]
    pub fn require_storable(&self) -> Result<()> {
        let EventHeader { key_bytes, body_bytes, .. } = self.header;
        check_sizes(key_bytes, body_bytes as usize)
            .or_else(|_| check_sizes(key_bytes, self.body().counted_bytes))
    }

    pub fn key(&self) -> &[u8] {
        self.header.key(&self.bytes)
    }

    /// A tombstone's is empty.
    pub fn payload(&self) -> &[u8] {
        self.body().payload
    }

    pub fn is_tombstone(&self) -> bool {
        self.header.flags & TOMBSTONE != 0
    }

    pub fn headers(&self) -> Headers<'_> {
        Headers(self.body().headers)
    }

    /// The value of its last header with this name.
    pub fn header(&self, name: &str) -> Option<&[u8]> {
        self.headers().filter(|(found, _)| *found == name).last().map(|(_, value)| value)
    }

    /// See [`Event::with_trailer`].
    pub fn trailer(&self) -> &[u8] {
        self.body().trailer
    }

    fn body(&self) -> Body<'_> {
        self.header.body(&self.bytes).expect("an event has been verified")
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

fn malformed() -> Error {
    Error::Malformed("an event has unknown flags, or parts that do not add up".into())
}

fn check_sizes(key_bytes: usize, payload_bytes: usize) -> Result<()> {
    Error::require_size("a key", key_bytes, MAX_KEY_BYTES)?;
    Error::require_size("a payload", payload_bytes, MAX_PAYLOAD_BYTES)
}
