//! A record batch in Kafka's second format, which producers have sent since Kafka 0.11. Numbers are big-endian.
//!
//! ```text
//! first offset i64 | length i32 | leader epoch i32 | magic i8 | checksum u32 | attributes i16 | last offset delta i32 |
//! base time i64 | latest time i64 | producer i64 | its epoch i16 | first sequence i32 | count i32 | records
//! ```
//!
//! The length counts what follows it, and the checksum covers what follows that. So a batch can be given its offset
//! without being unpacked or summed again.

use std::borrow::Cow;

use anabranch_model::Timestamp;
use anabranch_model::{Checksum, MAX_PAYLOAD_BYTES};
use bytes::{BufMut, Bytes, BytesMut};

use crate::codec::{Codec, MAX_UNPACKED_BYTES};
use crate::record::{self, Parts, Record, Records};

/// It leaves room in an event for the header that a listener adds.
pub const MAX_BATCH_BYTES: usize = MAX_PAYLOAD_BYTES - 64;

const LENGTH_AT: usize = 8;
const LEADER_EPOCH_AT: usize = 12;
const MAGIC_AT: usize = 16;
const CHECKSUM_AT: usize = 17;
const ATTRIBUTES_AT: usize = 21;
const LAST_DELTA_AT: usize = 23;
const BASE_TIME_AT: usize = 27;
const LATEST_TIME_AT: usize = 35;
const PRODUCER_AT: usize = 43;
const EPOCH_AT: usize = 51;
const SEQUENCE_AT: usize = 53;
const COUNT_AT: usize = 57;
const RECORDS_AT: usize = 61;

const MAGIC: u8 = 2;
const CODEC_BITS: i16 = 0b111;
const TRANSACTIONAL: i16 = 1 << 4;

/// Why a batch is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error("a batch is cut short, or does not match its checksum")]
    Corrupt,
    #[error("a batch is in a format from before Kafka 0.11")]
    OldFormat,
    #[error("a batch is compressed with an unknown codec")]
    UnknownCodec,
    #[error("a batch is over the limit of {MAX_BATCH_BYTES} bytes")]
    TooLarge,
    #[error("a batch's records are over the limit of {MAX_UNPACKED_BYTES} bytes once they are decompressed")]
    UnpacksTooLarge,
    #[error("a record is dated after the year 9999; give its timestamp in milliseconds")]
    WrongTimeUnit,
    #[error("a batch is not valid, since {0}")]
    Invalid(&'static str),
}

/// Who sent an idempotent batch, and the sequence numbers of its records. They go from `i32::MAX` round to 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Producer {
    pub id: i64,
    pub epoch: i16,
    pub first: i32,
    pub last: i32,
}

/// One whole batch, whose header adds up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch(Bytes);

impl Batch {
    /// Checks only the header.
    pub fn parse(bytes: Bytes) -> Result<Self, Flaw> {
        if bytes.get(MAGIC_AT).is_some_and(|magic| *magic < MAGIC) {
            return Err(Flaw::OldFormat);
        }
        let batch = Some(Self(bytes)).filter(|it| it.0.len() >= RECORDS_AT && it.0[MAGIC_AT] == MAGIC);
        let batch = batch.ok_or(Flaw::Corrupt)?;
        match usize::try_from(batch.int(LENGTH_AT)).map(|length| length + LEADER_EPOCH_AT) {
            Ok(end) if end == batch.0.len() && batch.int(LAST_DELTA_AT) >= 0 => Ok(batch),
            Ok(end) if (RECORDS_AT..batch.0.len()).contains(&end) => {
                Err(Flaw::Invalid("more follows it for the same partition"))
            }
            _ => Err(Flaw::Corrupt),
        }
    }

    /// As [`Batch::parse`], for one that [`Batch::padded`] gave.
    pub(crate) fn parse_padded(mut bytes: Bytes) -> Result<Self, Flaw> {
        let length = bytes.get(LENGTH_AT..).and_then(|rest| rest.first_chunk()).ok_or(Flaw::Corrupt)?;
        bytes.truncate(LEADER_EPOCH_AT + u32::from_be_bytes(*length) as usize);
        Self::parse(bytes)
    }

    /// With at least a byte for each record, however well they are compressed.
    pub(crate) fn padded(&self) -> Cow<'_, [u8]> {
        let mut bytes = Cow::Borrowed(&self.0[..]);
        let records = (self.int(COUNT_AT).max(0) as usize).min(MAX_BATCH_BYTES);
        if records > bytes.len() {
            bytes.to_mut().resize(records, 0);
        }
        bytes
    }

    /// Checks every record of what a producer has sent, since one that is unsound would stop each consumer. It corrects the
    /// batch's latest time, which some clients leave out.
    pub fn from_producer(bytes: Bytes) -> Result<Self, Flaw> {
        if bytes.len() > MAX_BATCH_BYTES {
            return Err(Flaw::TooLarge);
        }
        let batch = Self::parse(bytes)?;
        if batch.field(CHECKSUM_AT) != checksum(&batch.0) {
            return Err(Flaw::Corrupt);
        }
        require(
            batch.attributes() & !(CODEC_BITS | TRANSACTIONAL) == 0,
            "it has an attribute that only a broker sets",
        )?;
        let is_numbered = |it: Producer| it.epoch >= 0 && it.first >= 0;
        require(batch.producer().is_none_or(is_numbered), "its producer has no epoch or sequence number")?;
        let Records { unpacked, base_time_ms } = batch.records()?;
        let (mut rest, mut count, mut latest_ms) = (&unpacked[..], 0, i64::MIN);
        while !rest.is_empty() {
            let record = Parts::take(&mut rest, base_time_ms).ok_or(record::UNSOUND)?;
            require(record.offset_delta == count, "its records' offsets do not count up from 0")?;
            (count, latest_ms) = (count + 1, latest_ms.max(record.time_ms));
        }
        let counts = [batch.int(COUNT_AT).into(), batch.offsets()];
        require(counts == [i64::from(count); 2], "it has another number of records than it says")?;
        if latest_ms > (Timestamp::LATEST.0 / 1000) as i64 {
            return Err(Flaw::WrongTimeUnit);
        }
        if latest_ms == batch.latest_time_ms() {
            return Ok(batch);
        }
        let mut corrected = batch.0.to_vec();
        (&mut corrected[LATEST_TIME_AT..]).put_i64(latest_ms);
        Ok(Self::finish(corrected))
    }

    /// An uncompressed batch without a producer.
    pub(crate) fn of_one<'a>(
        key: Option<&[u8]>,
        value: Option<&[u8]>,
        headers: impl Iterator<Item = (&'a str, &'a [u8])> + Clone,
        time_ms: i64,
    ) -> Self {
        let mut bytes = Self::header(0, 1, [time_ms; 2]);
        record::put_first(&mut bytes, key, value, headers);
        Self::finish(bytes)
    }

    /// It has no records, and takes up so many offsets, at least one. Java's consumer steps over them, but not every client does.
    pub fn gap(offsets: i32) -> Self {
        Self::finish(Self::header(offsets.max(1) - 1, 0, [-1; 2]))
    }

    pub(crate) fn header(last_delta: i32, count: i32, times_ms: [i64; 2]) -> Vec<u8> {
        let mut bytes = vec![0; LAST_DELTA_AT];
        bytes[MAGIC_AT] = MAGIC;
        bytes.put_i32(last_delta);
        times_ms.into_iter().for_each(|time_ms| bytes.put_i64(time_ms));
        bytes.put_bytes(0xff, COUNT_AT - PRODUCER_AT);
        bytes.put_i32(count);
        bytes
    }

    /// Fills in the length and the checksum.
    pub(crate) fn finish(mut bytes: Vec<u8>) -> Self {
        let (length, checksum) = ((bytes.len() - LEADER_EPOCH_AT) as i32, checksum(&bytes));
        (&mut bytes[LENGTH_AT..]).put_i32(length);
        (&mut bytes[CHECKSUM_AT..]).put_slice(&checksum);
        Self(bytes.into())
    }

    /// A copy that begins at this offset, and names no leader's epoch.
    #[must_use]
    pub fn at_offset(&self, offset: i64) -> Self {
        let mut bytes = BytesMut::from(&self.0[..]);
        (&mut bytes[..]).put_i64(offset);
        (&mut bytes[LEADER_EPOCH_AT..]).put_i32(-1);
        Self(bytes.freeze())
    }

    pub fn bytes(&self) -> &Bytes {
        &self.0
    }

    pub fn first_offset(&self) -> i64 {
        i64::from_be_bytes(self.field(0))
    }

    /// How many offsets it takes up, which is at least one.
    pub fn offsets(&self) -> i64 {
        i64::from(self.int(LAST_DELTA_AT)) + 1
    }

    /// Just past its last.
    pub fn end_offset(&self) -> i64 {
        self.first_offset().saturating_add(self.offsets())
    }

    pub fn latest_time_ms(&self) -> i64 {
        i64::from_be_bytes(self.field(LATEST_TIME_AT))
    }

    pub fn is_compressed(&self) -> bool {
        self.attributes() & CODEC_BITS != 0
    }

    pub fn is_transactional(&self) -> bool {
        self.attributes() & TRANSACTIONAL != 0
    }

    pub fn producer(&self) -> Option<Producer> {
        let (id, first) = (i64::from_be_bytes(self.field(PRODUCER_AT)), self.int(SEQUENCE_AT));
        let last = first.wrapping_add(self.int(LAST_DELTA_AT)) & i32::MAX;
        (id >= 0).then(|| Producer { id, epoch: i16::from_be_bytes(self.field(EPOCH_AT)), first, last })
    }

    pub fn is_empty(&self) -> bool {
        self.0.len() == RECORDS_AT
    }

    /// The same offsets, with only some of the records. One that is unsound, which no listener stores, stays as it is.
    pub(crate) fn keeping(&self, mut keeps: impl FnMut(&Record) -> bool) -> Result<Self, Flaw> {
        let Ok(mut records) = self.records() else { return Ok(self.clone()) };
        let (all, mut kept, mut count) = (records.unpacked.clone(), Vec::new(), 0);
        while let (start, Some(record)) = (all.len() - records.bytes(), records.next()) {
            let Ok(record) = record else { return Ok(self.clone()) };
            if keeps(&record) {
                kept.put_slice(&all[start..all.len() - records.bytes()]);
                count += 1;
            }
        }
        if kept.len() == all.len() {
            return Ok(self.clone());
        }
        // Its producer may have packed it harder than its codec does by default.
        let codecs = if kept.is_empty() { [Codec::None; 2] } else { [self.codec()?, Codec::Zstd] };
        for (codec, is_last_resort) in codecs.into_iter().zip([false, true]) {
            let mut bytes = [&self.0[..RECORDS_AT], &codec.pack(&kept, is_last_resort)].concat();
            (&mut bytes[ATTRIBUTES_AT..]).put_i16(self.attributes() & !CODEC_BITS | codec as i16);
            (&mut bytes[COUNT_AT..]).put_i32(count);
            if bytes.len() <= MAX_BATCH_BYTES {
                return Ok(Self::finish(bytes));
            }
        }
        Err(Flaw::TooLarge)
    }

    fn codec(&self) -> Result<Codec, Flaw> {
        Codec::ALL.get((self.attributes() & CODEC_BITS) as usize).copied().ok_or(Flaw::UnknownCodec)
    }

    /// Decompresses it.
    pub fn records(&self) -> Result<Records, Flaw> {
        let base_time_ms = i64::from_be_bytes(self.field(BASE_TIME_AT));
        Ok(Records { unpacked: self.codec()?.unpack(self.0.slice(RECORDS_AT..))?, base_time_ms })
    }

    fn attributes(&self) -> i16 {
        i16::from_be_bytes(self.field(ATTRIBUTES_AT))
    }

    fn int(&self, at: usize) -> i32 {
        i32::from_be_bytes(self.field(at))
    }

    fn field<const BYTES: usize>(&self, at: usize) -> [u8; BYTES] {
        *self.0[at..].first_chunk().expect("a batch has a whole header")
    }
}

fn checksum(batch: &[u8]) -> [u8; 4] {
    Checksum::of(&batch[ATTRIBUTES_AT..]).0.to_be_bytes()
}

fn require(holds: bool, or_else: &'static str) -> Result<(), Flaw> {
    holds.then_some(()).ok_or(Flaw::Invalid(or_else))
}
