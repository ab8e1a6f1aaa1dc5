//! The records of a batch, once it is unpacked. Each number here is a zigzag varint, and a length of -1 means null.
//!
//! ```text
//! record:  length | attributes u8 | time delta | offset delta | key | value | number of headers | header ...
//! header:  name | value
//! ```

use anabranch_model::Timestamp;
use bytes::{Buf, BufMut, Bytes};

use crate::Flaw;

pub(crate) const UNSOUND: Flaw = Flaw::Invalid("a record's parts do not add up");

/// It shares memory with the others of its batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// From its batch's first offset.
    pub offset_delta: u32,
    /// Since 1970. It is -1 if its producer gave none.
    pub time_ms: i64,
    pub key: Option<Bytes>,
    /// `None` in a tombstone.
    pub value: Option<Bytes>,
    headers: Bytes,
}

impl Record {
    /// Its time, given that of its batch's event. A native writer's has the microseconds.
    pub fn time_in(&self, event: Timestamp) -> Timestamp {
        let time_ms = self.time_ms.max(0) as u64;
        if event.0 / 1000 == time_ms { event } else { Timestamp(time_ms.saturating_mul(1000)) }
    }

    pub fn headers(&self) -> RecordHeaders<'_> {
        RecordHeaders(&self.headers)
    }
}

/// Names and values, in the order written. A name may come more than once.
#[derive(Clone, Debug)]
pub struct RecordHeaders<'a>(&'a [u8]);

impl<'a> Iterator for RecordHeaders<'a> {
    type Item = (&'a str, Option<&'a [u8]>);

    fn next(&mut self) -> Option<Self::Item> {
        let mut rest = self.0;
        let header = (str::from_utf8(take_bytes(&mut rest)??).ok()?, take_bytes(&mut rest)?);
        self.0 = rest;
        Some(header)
    }
}

/// Ends after the first error.
#[derive(Clone, Debug, Default)]
pub struct Records {
    pub(crate) unpacked: Bytes,
    pub(crate) base_time_ms: i64,
}

impl Records {
    /// Of those that are left.
    pub fn bytes(&self) -> usize {
        self.unpacked.len()
    }
}

impl Iterator for Records {
    type Item = Result<Record, Flaw>;

    fn next(&mut self) -> Option<Self::Item> {
        let unpacked = Some(std::mem::take(&mut self.unpacked)).filter(|it| !it.is_empty())?;
        let mut rest = &unpacked[..];
        let Some(parts) = Parts::take(&mut rest, self.base_time_ms) else { return Some(Err(UNSOUND)) };
        self.unpacked = unpacked.slice_ref(rest);
        Some(Ok(Record {
            offset_delta: parts.offset_delta,
            time_ms: parts.time_ms,
            key: parts.key.map(|key| unpacked.slice_ref(key)),
            value: parts.value.map(|value| unpacked.slice_ref(value)),
            headers: unpacked.slice_ref(parts.headers),
        }))
    }
}

/// A record that has been checked, where it lies.
pub(crate) struct Parts<'a> {
    pub offset_delta: u32,
    pub time_ms: i64,
    key: Option<&'a [u8]>,
    value: Option<&'a [u8]>,
    headers: &'a [u8],
}

impl<'a> Parts<'a> {
    pub fn take(records: &mut &'a [u8], base_time_ms: i64) -> Option<Self> {
        let mut rest = take_bytes(records)??;
        rest.try_get_u8().ok()?;
        let time_ms = base_time_ms.checked_add(take_varint(&mut rest, LONG_BYTES)?)?;
        let offset_delta = take_int(&mut rest)?.try_into().ok()?;
        let (key, value) = (take_bytes(&mut rest)?, take_bytes(&mut rest)?);
        let count = usize::try_from(take_int(&mut rest)?).ok()?;
        let mut headers = RecordHeaders(rest);
        let adds_up = headers.by_ref().count() == count && headers.0.is_empty();
        adds_up.then_some(Self { offset_delta, time_ms, key, value, headers: rest })
    }
}

/// The first record of a batch.
pub(crate) fn put_first<'a>(
    out: &mut Vec<u8>,
    key: Option<&[u8]>,
    value: Option<&[u8]>,
    headers: impl Iterator<Item = (&'a str, &'a [u8])> + Clone,
) {
    let mut body = vec![0; 3];
    put_bytes(&mut body, key);
    put_bytes(&mut body, value);
    put_varint(&mut body, headers.clone().count() as i64);
    for (name, value) in headers {
        put_bytes(&mut body, Some(name.as_bytes()));
        put_bytes(&mut body, Some(value));
    }
    put_bytes(out, Some(&body));
}

/// Kafka's Java consumer fails on a varint that is longer, so none is let in.
const INT_BYTES: u32 = 5;
const LONG_BYTES: u32 = 10;

fn take_varint(bytes: &mut &[u8], most_bytes: u32) -> Option<i64> {
    let mut zigzag = 0_u64;
    for index in 0..most_bytes {
        let byte = bytes.try_get_u8().ok()?;
        zigzag |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            return Some((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64));
        }
    }
    None
}

fn take_int(bytes: &mut &[u8]) -> Option<i32> {
    take_varint(bytes, INT_BYTES)?.try_into().ok()
}

fn take_bytes<'a>(bytes: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    match take_int(bytes)? {
        -1 => Some(None),
        length => bytes.split_off(..usize::try_from(length).ok()?).map(Some),
    }
}

pub(crate) fn put_varint(out: &mut Vec<u8>, number: i64) {
    let mut zigzag = ((number << 1) ^ (number >> 63)) as u64;
    while zigzag >= 0x80 {
        out.put_u8(zigzag as u8 | 0x80);
        zigzag >>= 7;
    }
    out.put_u8(zigzag as u8);
}

pub(crate) fn put_bytes(out: &mut Vec<u8>, bytes: Option<&[u8]>) {
    put_varint(out, bytes.map_or(-1, |it| it.len() as i64));
    out.put_slice(bytes.unwrap_or_default());
}
