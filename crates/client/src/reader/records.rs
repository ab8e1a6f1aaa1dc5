//! Gives a topic's records as events, one batch after another.
//!
//! A record's id is its batch's, with its offset's delta added. A batch takes at least a byte for each record, so no two
//! have the same, and compaction changes none.
//!
//! A stage of release 0.4.0 stores most of its output in a topic as it is, in no batch. Such an *unplaced* event has no
//! offset, so Kafka's consumers cannot get it. It is given here like any record.

use std::collections::BTreeMap;

use anabranch_model::{CommitNumber, Error, EventId, KeyRange, NewEvent, Position, Result, Timestamp, Token};
use anabranch_records::{Batch, Partition, Records, StoredBatch};
use bytes::BytesMut;

use super::markers::{self, Skips, Unmarked};
use super::{Allowance, BatchLimit, Before, ReadOptions, Reader, StoredEvent, topic_key};
use crate::Stream;
use crate::kind::StreamKind;
use crate::tuning::FULL_BATCH_BYTES;

const ONE: BatchLimit = BatchLimit { events: 1, bytes: usize::MAX };

#[derive(Default)]
pub struct Unpacker {
    /// Only the records with this key are given.
    key: Option<Vec<u8>>,
    skips: Skips,
    /// By partition: the records with lower ids had been deleted when the reader was opened.
    first_ids: BTreeMap<u32, EventId>,
    /// The last that the reader has taken.
    batch: Option<OpenBatch>,
    /// The first record of the last read that may have had several, and the position before it.
    last_read: Option<(EventId, Position)>,
    buffer: BytesMut,
}

struct OpenBatch {
    /// `None` for an unplaced event.
    partition: Option<Partition>,
    rest: Rest,
    id: EventId,
    commit: Option<CommitNumber>,
    time: Timestamp,
    /// Its records with a lower delta have been given or passed over.
    passed: u64,
}

enum Rest {
    Packed(Batch),
    Records(Records),
    Unplaced(StoredEvent),
}

/// Why the next record cannot be given. It is not passed over, so this comes again.
enum Obstacle {
    NoRoom(Error),
    /// With how many of its batch's offsets a reader would have to pass, if not all.
    Unreadable(String, Option<u64>),
}

impl Stream {
    /// The hashes that a reader of this key reads.
    pub fn keys_of(&self, key: &[u8]) -> KeyRange {
        match self.kind() {
            StreamKind::Plain => KeyRange::of_key(key),
            StreamKind::Topic { .. } => KeyRange::ALL,
        }
    }
}

impl Unpacker {
    /// For a topic. Checks that the positions cover what is to be read, and leaves the options fit for reading batches.
    pub async fn for_reader(
        stream: &Stream,
        partitions: u32,
        mut from: Position,
        options: &mut ReadOptions,
    ) -> Result<(Box<Self>, Unmarked)> {
        if options.until.clone().is_some_and(|until| !Unmarked::of(until, stream.kind()).1.is_empty()) {
            return Err(Error::Invalid(
                "a read cannot stop inside a batch of Kafka's records; give it a cut".into(),
            ));
        }
        let key = options.key.take();
        topic_key::require_own(&from, key.as_deref())?;
        if let Some(key) = &key {
            options.until.iter().try_for_each(|until| topic_key::require_covers(until, key))?;
            (from, options.keys) = (topic_key::widen(stream, from, key, partitions).await?, KeyRange::ALL);
        } else {
            options.require_covered(&from)?;
        }
        let (from, skips) = Unmarked::of(from, stream.kind());
        let first_ids = stream.first_ids().await?;
        Ok((Box::new(Self { key, skips, first_ids, ..Self::default() }), from))
    }

    /// For a reader that has been moved.
    pub fn restart(&mut self, skips: Skips) {
        (self.skips, self.batch, self.last_read) = (skips, None, None);
    }

    /// That of the last record given, unless that was an unplaced event.
    pub fn partition(&self) -> Option<Partition> {
        self.batch.as_ref()?.partition
    }

    fn open(&mut self, event: StoredEvent) {
        let (id, commit, time) = (event.id(), event.commit, event.time());
        let (partition, mut rest) = match StoredBatch::from_event(&event) {
            Some(stored) => (Some(stored.partition), Rest::Packed(stored.batch)),
            None => (None, Rest::Unplaced(event)),
        };
        let next = partition.and_then(|it| self.skips.remove(&it)).filter(|next| next.segment == id.segment);
        let first = partition.and_then(|it| self.first_ids.get(&it.index()).copied());
        let passed = match next.max(first).filter(|next| id < *next) {
            None => 0,
            Some(next) if next.segment == id.segment => next.offset - id.offset,
            Some(_) => u64::MAX,
        };
        if matches!(&rest, Rest::Packed(batch) if passed >= batch.offsets() as u64) {
            rest = Rest::Records(Records::default());
        }
        self.batch = Some(OpenBatch { partition, rest, id, commit, time, passed });
    }

    fn next(&mut self, allowance: Option<&dyn Allowance>) -> Result<Option<StoredEvent>, Obstacle> {
        let Some(batch) = &mut self.batch else { return Ok(None) };
        let is_wanted = |key: &[u8]| self.key.as_ref().is_none_or(|wanted| wanted == key);
        let unsound = |flaw: anabranch_records::Flaw| Obstacle::Unreadable(flaw.to_string(), None);
        loop {
            let mut rest = match &batch.rest {
                Rest::Records(rest) => rest.clone(),
                Rest::Packed(packed) => {
                    let records = packed.records().map_err(unsound)?;
                    if let Some(allowance) = allowance.filter(|_| packed.is_compressed()) {
                        allowance.allow_unpacked(records.bytes()).map_err(Obstacle::NoRoom)?;
                    }
                    batch.rest = Rest::Records(records);
                    continue;
                }
                Rest::Unplaced(event) => {
                    let event = is_wanted(event.key()).then(|| event.clone());
                    (batch.rest, batch.passed) = (Rest::Records(Records::default()), 1);
                    return Ok(event);
                }
            };
            let Some(record) = rest.next().transpose().map_err(unsound)? else { return Ok(None) };
            let (key, index) = (record.key.as_deref().unwrap_or_default(), u64::from(record.offset_delta));
            let encode = || {
                let headers =
                    Vec::from_iter(record.headers().map(|(name, value)| (name, value.unwrap_or_default())));
                let time = record.time_in(batch.time);
                NewEvent { key, payload: record.value.as_deref(), headers: &headers, time }
                    .encode_to_read(&mut self.buffer)
            };
            let too_large = |error| {
                let after = (rest.bytes() > 0).then_some(index + 1);
                Obstacle::Unreadable(format!("a record needs a Kafka client, since {error}"), after)
            };
            let event =
                (index >= batch.passed && is_wanted(key)).then(encode).transpose().map_err(too_large)?;
            (batch.rest, batch.passed) = (Rest::Records(rest), batch.passed.max(index + 1));
            if let Some(event) = event {
                let EventId { segment, offset } = batch.id;
                return Ok(Some(StoredEvent {
                    event,
                    segment,
                    offset: offset + index,
                    commit: batch.commit,
                }));
            }
        }
    }
}

impl Obstacle {
    fn explain(self, reader: &Reader) -> Error {
        let (why, passed) = match self {
            Self::NoRoom(error) => return error,
            Self::Unreadable(why, passed) => (why, passed),
        };
        let batch = reader.unpacker.as_ref().and_then(|it| it.batch.as_ref()).expect("it is in a batch");
        let (EventId { segment, offset }, mut after) =
            (batch.id, position_within(reader, Some(batch).zip(passed)));
        crate::position::name_cluster(&mut after, reader.stream.hosts());
        let after = Token::from(after);
        Error::Invalid(format!(
            "at offset {offset} of segment {segment}, {why}. To leave it out, go on from {after}"
        ))
    }
}

fn unpacker_of(reader: &mut Reader) -> &mut Unpacker {
    reader.unpacker.as_mut().expect("it reads a topic")
}

pub async fn next(reader: &mut Reader, most: usize) -> Result<Option<Vec<StoredEvent>>> {
    loop {
        let records = take(reader, most)?;
        if !records.is_empty() {
            return Ok(Some(records));
        }
        let Some(mut events) = reader.next(|| ONE).await? else { return Ok(None) };
        unpacker_of(reader).open(events.remove(0));
    }
}

/// Those that are at hand.
pub fn take(reader: &mut Reader, most: usize) -> Result<Vec<StoredEvent>> {
    let (before, allowance) = ((most > 1).then(|| position(reader)), reader.allowance.clone());
    let (mut records, mut bytes) = (Vec::<StoredEvent>::new(), 0);
    while records.len() < most && bytes < FULL_BATCH_BYTES {
        match unpacker_of(reader).next(allowance.as_deref()) {
            Ok(Some(record)) => {
                bytes += record.encoded().len();
                records.push(record);
            }
            Ok(None) => {
                let mut taken = None;
                reader.take(ONE, |event| taken = Some(event));
                let Some(event) = taken else { break };
                unpacker_of(reader).open(event);
            }
            Err(obstacle) if records.is_empty() => return Err(obstacle.explain(reader)),
            Err(_) => break,
        }
    }
    unpacker_of(reader).last_read = records.first().map(StoredEvent::id).zip(before);
    Ok(records)
}

/// Of any reader.
pub fn position(reader: &Reader) -> Position {
    let batch = reader.unpacker.as_ref().and_then(|unpacker| unpacker.batch.as_ref());
    let is_finished = |it: &OpenBatch| matches!(&it.rest, Rest::Records(rest) if rest.bytes() == 0);
    position_within(reader, batch.filter(|it| !is_finished(it)).map(|it| (it, it.passed)))
}

/// `passed` says how far it is into the batch that it took last, unless it is past that.
fn position_within(reader: &Reader, passed: Option<(&OpenBatch, u64)>) -> Position {
    let mut position = reader.cursor.position().clone();
    let Some(unpacker) = &reader.unpacker else { return position };
    match passed.and(reader.last_read.as_ref()) {
        None => {}
        Some((_, Before::Position(before))) => position = before.clone(),
        Some((_, Before::Place(before))) => position
            .places
            .iter_mut()
            .filter(|place| place.range == before.range)
            .for_each(|place| *place = *before),
    }
    let open =
        passed.filter(|(_, count)| *count > 0).and_then(|(it, count)| Some((it.partition?, it.id, count)));
    if let Some((partition, id, _)) = open {
        // A marker must be in its place's segment, and a place in a base may be several segments behind the next batch.
        let own =
            position.places.iter_mut().filter(|it| it.is_compacted() && it.range.contains(partition.hash()));
        own.for_each(|place| *place = place.moved_in_base(id));
    }
    let open = open.map(|(partition, id, count)| (partition, EventId { offset: id.offset + count, ..id }));
    for (partition, next) in unpacker.skips.iter().map(|(partition, next)| (*partition, *next)).chain(open) {
        if !markers::add(&mut position, partition, next) {
            let topic = reader.stream.name();
            tracing::warn!(%topic, %partition, "a boundary beside this partition makes positions repeat part of a batch");
        }
    }
    unpacker.key.iter().for_each(|key| topic_key::narrow(&mut position, key));
    position
}

/// See [`Reader::unread`].
pub fn unread(reader: &mut Reader, first: &StoredEvent) -> bool {
    let taken = reader.last_read.as_ref().map(|(id, _)| *id);
    let unpacker = unpacker_of(reader);
    let whole_read = unpacker.last_read.take().filter(|(id, _)| *id == first.id()).map(|(_, before)| before);
    let is_last_given = |it: &&OpenBatch| {
        Some(it.id) == taken
            && first.id().successor() == EventId { offset: it.id.offset + it.passed, ..it.id }
    };
    let passed = unpacker.batch.as_ref().filter(is_last_given).map(|it| it.passed - 1);
    let within =
        || Some(position_within(reader, Some(reader.unpacker.as_ref()?.batch.as_ref().zip(passed)?)));
    whole_read.or_else(within).inspect(|before| reader.seek(before)).is_some()
}
