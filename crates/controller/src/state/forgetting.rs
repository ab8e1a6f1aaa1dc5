//! Forgets the segments that retention has emptied, so that a stream can be scaled for ever.
//!
//! A segment has *expired* once the stream's first epoch has passed it. Most are then dropped, here and in their containers.
//!
//! | who may still name one | what it gets |
//! | --- | --- |
//! | a reader, or a new group | the start of the first epoch if it has missed nothing, and otherwise that it is truncated |
//! | a group | the segments of its committed position are kept. A commit that names others is treated as a reader is |
//! | a writer | its final mark, by way of the stream's first segment in that container, which is kept |
//! | a named writer | the same. The segments of epoch 0 are kept too, since they say which container is a name's primary |
//! | a cut that has been waiting for another stream | it fails, and its caller takes another |
//! | a transaction | nothing is forgotten that the map which it began with can have had. With an older map it is aborted |

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use anabranch_model::Resource::MetadataBytes;
use anabranch_model::{
    ContainerId, Epoch, Error, KeyRange, Offset, Place, Position, Result, Segment, SegmentId, StreamId,
};
use anabranch_wire::calls::orders::Order;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::accounts::bytes_of;
use super::anchors::Anchors;
use super::position::{Spot, Spots, is_in_order, key_range, span, spots_within};
use super::{Bounds, Record, State, Stream, Streams, Uptime};

/// Beyond this many ranges, the latest end stands for all keys. Some readers that have missed nothing are then refused.
const MAX_ENDS: usize = 16_384;
/// One record forgets about this many segments at most. A leader or a host that took all of a long history at once would
/// fall silent, and so would its successor.
const MAX_FORGOTTEN_AT_ONCE: usize = 16_384;
/// A stream that has shrunk and grown back only once has had up to so many segments for each that it has now.
const HISTORY_PER_SEGMENT: usize = 5;

#[derive(Default, Serialize, Deserialize)]
pub struct Expired {
    /// Every segment that was sealed by this epoch has expired.
    pub first_epoch: Epoch,
    /// That epoch's segments, in key order. There are none while it is epoch 0.
    first_segments: Vec<Segment>,
    /// The newest segment that has expired.
    newest: SegmentId,
    /// For each key, the end of the last expired segment that had any events.
    ends: Spots,
    /// The keys that each container had in the segments that it has been told to forget.
    forgotten: BTreeMap<ContainerId, RangeSet<u64>>,
    /// Later epochs before which all has been truncated, each with when that was done.
    emptied: VecDeque<(Uptime, Epoch)>,
    /// Of all the above but `emptied`, which is charged with the epochs.
    pub(super) encoded_bytes: u64,
    #[serde(skip)]
    pub(super) anchors: Anchors,
}

/// How long segments are kept once they are empty.
#[derive(Clone, Copy, Debug)]
pub struct SegmentMemory {
    pub usual: Duration,
    /// For a stream whose owner has used over half of its room. It must be longer than a client trusts a map for.
    pub least: Duration,
}

impl Expired {
    pub(super) fn note_truncated_before(&mut self, epoch: Epoch, now: Uptime) {
        if epoch > self.emptied.back().map_or(self.first_epoch, |(_, latest)| *latest) {
            self.emptied.push_back((now, epoch));
        }
    }

    pub fn forgotten_keys(&self) -> impl Iterator<Item = (ContainerId, KeyRange)> {
        self.forgotten
            .iter()
            .flat_map(|(&container, keys)| keys.iter().map(move |it| (container, key_range(it))))
    }

    pub(super) fn has_any_to_forget(&self) -> bool {
        !self.emptied.is_empty()
    }

    pub fn may_be_due(&self, now: Uptime, least: Duration) -> bool {
        self.emptied.front().is_some_and(|&(at, _)| now.since(at) >= least)
    }

    /// The first epoch's segments for these keys.
    pub(super) fn first_within(&self, keys: KeyRange) -> &[Segment] {
        let first = self.first_segments.partition_point(|it| it.range.end() <= keys.start());
        &self.first_segments[first..self.first_segments.partition_point(|it| it.range.start() < keys.end())]
    }

    /// Where the keys go on from a spot in an expired segment.
    pub(super) fn successors(&self, keys: KeyRange, spot: Spot) -> Result<&[Segment]> {
        match spots_within(&self.ends, keys).find(|(_, end)| spot < *end) {
            Some((_, Spot { segment, offset })) => Err(Error::Truncated { segment, head: offset }),
            None => Ok(self.first_within(keys)),
        }
    }
}

impl Streams {
    /// An id that is not known, and is old enough, is taken to have been the stream's.
    pub fn has_expired(&self, stream: &Stream, segment: SegmentId) -> bool {
        segment <= stream.expired.newest
            && self.segment(segment).is_none_or(|life| {
                life.stream == stream.id()
                    && life.seal.as_ref().is_some_and(|seal| seal.epoch <= stream.expired.first_epoch)
            })
    }

    pub fn successors_of_expired<'a>(&self, stream: &'a Stream, place: &Place) -> Result<&'a [Segment]> {
        let Place { range, segment: Segment { id: segment, .. }, offset } = *place;
        if !self.has_expired(stream, segment) {
            return Err(Error::NotFound(format!(
                "segment {segment} in container {}",
                place.segment.container
            )));
        }
        stream.expired.successors(range, Spot { segment, offset })
    }

    /// The same position, without any segment that has been forgotten. One that is out of order is left for its check.
    pub(super) fn renewed<'a>(&self, stream: &Stream, position: &'a Position) -> Result<Cow<'a, Position>> {
        if stream.compacted.has_base() && position.stream == stream.id() && is_in_order(position) {
            let places = position.places.iter().map(|place| stream.compacted.renewed(place));
            return Ok(Cow::Owned(Position { places: places.collect::<Result<_>>()?, ..*position }));
        }
        let is_forgotten = |id| self.has_expired(stream, id) && self.segment(id).is_none();
        if position.stream != stream.id()
            || !position.places.iter().any(|place| is_forgotten(place.segment.id))
            || !is_in_order(position)
        {
            return Ok(Cow::Borrowed(position));
        }
        let mut places = Vec::new();
        for place in &position.places {
            match is_forgotten(place.segment.id) {
                true => places.extend(starts(self.successors_of_expired(stream, place)?, place.range)),
                false => places.push(*place),
            }
        }
        Ok(Cow::Owned(Position { places, ..*position }))
    }
}

/// The starts of these segments, for these keys.
pub(super) fn starts(segments: &[Segment], keys: KeyRange) -> impl Iterator<Item = Place> {
    let start = move |&segment: &Segment| {
        Some(Place { range: segment.range.intersection(keys)?, segment, offset: Offset(0) })
    };
    segments.iter().filter_map(start)
}

impl State {
    /// Gives no record if nothing is due, or if a commit may still need it.
    pub fn admit_forget(
        &self,
        stream: &Stream,
        now: Uptime,
        memory: SegmentMemory,
        bounds: &Bounds,
    ) -> Option<Record> {
        if stream.pulling > 0 {
            return None;
        }
        let has_room = self.accounts.is_under(stream.owner(), MetadataBytes, 2, bounds);
        let wait = if has_room { memory.usual } else { memory.least };
        let oldest_began = self.oldest_that_may_name(stream.id());
        let due = stream.expired.emptied.iter().take_while(|&&(at, _)| {
            now.since(at) >= wait
                && oldest_began.is_none_or(|began| began > at && began.since(at) >= memory.least)
        });
        let &(_, due) = due.last()?;
        let too_far = stream.segments.get(MAX_FORGOTTEN_AT_ONCE).and_then(|&id| self.streams.segment(id));
        let epoch = too_far.map_or(due, |life| life.created.clamp(stream.expired.first_epoch.next(), due));
        Some(Record::Forget(stream.id(), epoch))
    }

    /// Whether autoscaling should stop shrinking a stream. Its history then all but stops growing, with the stream at its
    /// peak size. Otherwise the room could run out while it is small, and it could never grow again.
    pub fn is_history_too_long(&self, stream: &Stream, bounds: &Bounds) -> bool {
        stream.segments.len() > HISTORY_PER_SEGMENT * stream.latest.segments.len()
            && !self.accounts.is_under(stream.owner(), MetadataBytes, 2, bounds)
    }

    /// It looks only at the segments that are older than `first_epoch`, of which few were left by the last such record.
    pub(super) fn forget(&mut self, id: StreamId, first_epoch: Epoch) {
        let mut expired = std::mem::take(&mut self.streams.stream_mut(id).expired);
        let stream = self.streams.get(id).expect("an admitted record names a stream that exists");
        let in_use =
            BTreeSet::from_iter(self.groups.positions_in(id).flat_map(|it| it.iter().map(|it| it.1.segment)));
        let (mut anchored, mut kept, mut successors_bytes) = (BTreeSet::new(), Vec::new(), 0);
        let mut dropped = BTreeMap::<_, Vec<_>>::new();
        expired.first_segments.clear();
        for life in self.streams.history(stream).take_while(|life| life.created <= first_epoch) {
            let Segment { id: segment, container, range } = life.segment;
            let is_needed =
                anchored.insert(container) || life.created == Epoch(0) || in_use.contains(&segment);
            let Some(seal) = life.seal.as_ref().filter(|seal| seal.epoch <= first_epoch) else {
                expired.first_segments.push(life.segment);
                kept.push(segment);
                continue;
            };
            assert!(seal.length.is_some_and(|end| end <= life.start), "only an empty segment is forgotten");
            expired.newest = expired.newest.max(segment);
            if seal.epoch > expired.first_epoch && life.start > Offset(0) {
                expired.ends.insert(span(range), Spot { segment, offset: life.start });
            }
            if is_needed {
                kept.push(segment);
            } else {
                successors_bytes += bytes_of(&seal.successors);
                expired.forgotten.entry(container).or_default().insert(span(range));
                dropped.entry(container).or_default().push(segment);
            }
        }
        let count: usize = dropped.values().map(Vec::len).sum();
        for (container, segments) in dropped {
            segments.iter().for_each(|&segment| self.streams.remove_segment(segment));
            self.queues.push(container, Order::Forget { stream: id, segments });
        }
        let stream = self.streams.stream_mut(id);
        stream.segments.splice(..kept.len() + count, kept);
        stream.epochs.drain(..(first_epoch.0 - expired.first_epoch.0) as usize);
        stream.retained.note_forgotten(count);
        stream.successors_bytes -= successors_bytes;
        stream.expired = expired.moved_to(first_epoch);
        self.charge_stream(id);
    }
}

impl Expired {
    fn moved_to(mut self, first_epoch: Epoch) -> Self {
        self.first_epoch = first_epoch;
        self.first_segments.sort_unstable_by_key(|segment| segment.range);
        self.emptied.retain(|(_, epoch)| *epoch > first_epoch);
        if let Some(latest) =
            self.ends.iter().map(|(_, end)| *end).max().filter(|_| self.ends.len() > MAX_ENDS)
        {
            self.ends.insert(span(KeyRange::ALL), latest);
        }
        self.encoded_bytes = bytes_of(&(&self.first_segments, &self.ends, &self.forgotten));
        self
    }
}
