//! Gives a topic's records as events, one batch after another.
//!
//! A record's id is its batch's, with its offset's delta added. A batch takes at least a byte for each record, so no two
//! have the same, and compaction changes none.
//!
//! A reader may stop inside a batch, but hosts read only from the start of one. Its position then stays before the batch,
//! and has a *marker*: the place of the hash beside the partition's, which has no events, is at the id of the next
//! record. So such a position is saved, divided and joined like any other.

use std::collections::BTreeMap;

use anabranch_model::{Error, EventId, KeyRange, NewEvent, Offset, Place, Position, Result, Timestamp};
use anabranch_records::{Partition, Records, StoredBatch};
use bytes::BytesMut;

use super::{Allowance, BatchLimit, Before, ReadOptions, Reader, StoredEvent};
use crate::Stream;
use crate::tuning::FULL_BATCH_BYTES;

const ONE: BatchLimit = BatchLimit { events: 1, bytes: usize::MAX };

/// In each of these partitions, the records before this id have been given.
type Skips = BTreeMap<Partition, EventId>;

#[derive(Default)]
pub struct Unpacker {
    /// Only the records with this key are given.
    key: Option<Vec<u8>>,
    skips: Skips,
    /// The last that the reader has taken.
    batch: Option<OpenBatch>,
    /// The first record of the last read that may have had several, and the position before it.
    last_read: Option<(EventId, Position)>,
    buffer: BytesMut,
}

struct OpenBatch {
    partition: Partition,
    /// Its event, until that has been unpacked.
    packed: Option<StoredBatch>,
    rest: Records,
    id: EventId,
    commit: Option<anabranch_model::CommitNumber>,
    time: Timestamp,
    /// Its records with a lower delta have been given or passed over.
    passed: u64,
}

impl Stream {
    /// The hashes that a reader of this key reads.
    pub fn keys_of(&self, key: &[u8]) -> KeyRange {
        match self.partitions() {
            Some(partitions) => with_marker(Partition::for_record_key(key, partitions)),
            None => KeyRange::of_key(key),
        }
    }
}

impl Unpacker {
    /// `None` unless the reader is to give a topic's records. Leaves the position and the options fit for reading batches.
    pub fn for_reader(
        stream: &Stream,
        from: &mut Position,
        options: &mut ReadOptions,
    ) -> Result<Option<Box<Self>>> {
        if stream.partitions().is_none() || options.keeps_batches {
            return Ok(None);
        }
        if options.until.clone().is_some_and(|mut until| !take_markers(&mut until).is_empty()) {
            return Err(Error::Invalid(
                "a read cannot stop inside a batch of Kafka's records; give it a cut".into(),
            ));
        }
        let key = options.key.take();
        options.keys = key.as_ref().map_or(options.keys, |key| stream.keys_of(key));
        Ok(Some(Box::new(Self { key, skips: take_markers(from), ..Self::default() })))
    }

    fn open(&mut self, event: &StoredEvent) {
        self.batch = StoredBatch::from_event(event).map(|stored| OpenBatch {
            partition: stored.partition,
            passed: (self.skips.remove(&stored.partition))
                .filter(|next| next.segment == event.segment)
                .map_or(0, |next| next.offset.0.saturating_sub(event.offset.0)),
            packed: Some(stored),
            rest: Records::default(),
            id: event.id(),
            commit: event.commit,
            time: event.time(),
        });
    }

    /// A record that cannot be given is not passed over, so the error comes again.
    fn next(&mut self, allowance: Option<&dyn Allowance>) -> Result<Option<StoredEvent>> {
        let Some(batch) = &mut self.batch else { return Ok(None) };
        let EventId { segment, offset } = batch.id;
        let unreadable =
            |why: String| Error::Invalid(format!("at offset {offset} of segment {segment}, {why}"));
        if let Some(StoredBatch { batch: packed, .. }) = &batch.packed {
            let records = packed.records().map_err(|flaw| unreadable(flaw.to_string()))?;
            if let Some(allowance) = allowance.filter(|_| packed.is_compressed()) {
                allowance.allow_unpacked(records.bytes())?;
            }
            (batch.rest, batch.packed) = (records, None);
        }
        loop {
            let mut rest = batch.rest.clone();
            let Some(record) = rest.next().transpose().map_err(|flaw| unreadable(flaw.to_string()))? else {
                return Ok(None);
            };
            let (key, index) = (record.key.as_deref().unwrap_or_default(), u64::from(record.offset_delta));
            let encode = || {
                let headers =
                    Vec::from_iter(record.headers().map(|(name, value)| (name, value.unwrap_or_default())));
                let time = record.time_in(batch.time);
                NewEvent { key, payload: record.value.as_deref(), headers: &headers, time }
                    .encode_copy(&mut self.buffer)
            };
            let is_wanted = index >= batch.passed && self.key.as_ref().is_none_or(|wanted| wanted == key);
            let event = is_wanted.then(encode).transpose();
            let event =
                event.map_err(|error| unreadable(format!("a record needs a Kafka client, since {error}")))?;
            (batch.rest, batch.passed) = (rest, batch.passed.max(index + 1));
            if let Some(event) = event {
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

fn unpacker_of(reader: &mut Reader) -> &mut Unpacker {
    reader.unpacker.as_mut().expect("it reads a topic")
}

pub async fn next(reader: &mut Reader, most: usize) -> Result<Option<Vec<StoredEvent>>> {
    loop {
        let records = take(reader, most)?;
        if !records.is_empty() {
            return Ok(Some(records));
        }
        let Some(events) = reader.next(|| ONE).await? else { return Ok(None) };
        unpacker_of(reader).open(&events[0]);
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
                unpacker_of(reader).open(&event);
            }
            Err(error) if records.is_empty() => return Err(error),
            Err(_) => break,
        }
    }
    unpacker_of(reader).last_read = records.first().map(StoredEvent::id).zip(before);
    Ok(records)
}

/// Of any reader.
pub fn position(reader: &Reader) -> Position {
    let batch = reader.unpacker.as_ref().and_then(|unpacker| unpacker.batch.as_ref());
    position_within(
        reader,
        batch.filter(|it| it.packed.is_some() || it.rest.bytes() > 0).map(|it| (it, it.passed)),
    )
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
    let passed = passed.filter(|(_, count)| *count > 0);
    if let Some((batch, _)) = passed {
        // A marker must be in its place's segment, and a place in a base may be several segments behind the next batch.
        let own = position
            .places
            .iter_mut()
            .filter(|it| it.is_compacted() && it.range.contains(batch.partition.hash()));
        own.for_each(|place| *place = place.moved_in_base(batch.id));
    }
    let open = passed
        .map(|(batch, count)| (batch.partition, EventId { offset: batch.id.offset + count, ..batch.id }));
    let skips = unpacker.skips.iter().map(|(partition, next)| (*partition, *next));
    skips.chain(open).for_each(|(partition, next)| add_marker(&mut position, partition, next));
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
    let Some(mut before) = whole_read.or_else(within) else {
        return false;
    };
    let unpacker = unpacker_of(reader);
    (unpacker.skips, unpacker.batch) = (take_markers(&mut before), None);
    reader.seek(&before);
    true
}

/// A partition's hash, and its marker's.
fn with_marker(partition: Partition) -> KeyRange {
    let start = partition.keys().start() & !1;
    KeyRange::new(start, start + 2).expect("there is an even number of hashes")
}

fn marker_of(partition: Partition) -> KeyRange {
    let start = partition.keys().start() ^ 1;
    KeyRange::new(start, start + 1).expect("there is an even number of hashes")
}

fn add_marker(position: &mut Position, partition: Partition, next: EventId) {
    let is_before = |place: &Place| place.segment.id == next.segment && place.offset < next.offset;
    let Some(at) =
        position.places.iter().position(|it| is_before(it) && it.range.covers(with_marker(partition)))
    else {
        return;
    };
    let (place, marker) = (position.places[at], marker_of(partition));
    let beside = |start, end| KeyRange::new(start, end).map(|range| Place { range, ..place });
    let marked = Place { range: marker, offset: next.offset, ..place };
    let parts =
        [beside(place.range.start(), marker.start()), Some(marked), beside(marker.end(), place.range.end())];
    position.places.splice(at..=at, parts.into_iter().flatten());
}

fn take_markers(position: &mut Position) -> Skips {
    let (mut skips, places) = (Skips::new(), &mut position.places);
    for at in 0..places.len() {
        let marker = places[at];
        let partition = Partition::near(anabranch_model::KeyHash(marker.range.start() as u32));
        let is_own = |it: &&Place| it.range.contains(partition.hash()) && it.segment == marker.segment;
        let own = places[at.saturating_sub(1)..].iter().take(3).find(is_own).map(|own| own.offset);
        if let Some(Offset(own)) =
            own.filter(|own| marker.range == marker_of(partition) && *own < marker.offset)
        {
            skips.insert(partition, marker.next_id());
            places[at].offset = Offset(own);
        }
    }
    skips
}
