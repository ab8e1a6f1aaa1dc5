//! Estimates how much of a stream lies past a position.
//!
//! A segment's bytes, and those that follow it, are taken to be spread evenly over its keys. Each segment is visited once
//! at most, however many positions are asked about, and none that is older than them all.

use std::collections::BTreeMap;

use anabranch_model::{KeyRange, Offset, Place, Position, Segment, SegmentId, StreamId, Timestamp};
use anabranch_wire::calls::control::GroupDescription;

use super::forgetting::starts;
use super::{State, Stream, Streams};

/// A length that a segment of a stream has reached.
pub type BacklogEnd = (StreamId, SegmentId, Offset);
/// Lengths that groups are behind, each with a time by which it had been reached. They are only for people to read.
pub type Backlogs = BTreeMap<BacklogEnd, Timestamp>;

pub struct Unread<'a> {
    streams: &'a Streams,
    stream: &'a Stream,
    history: &'a [SegmentId],
    /// For each of the latest segments, the newest first: its bytes, and all that follow for its keys.
    from_start: Vec<f64>,
}

impl<'a> Unread<'a> {
    pub fn new(streams: &'a Streams, stream: &'a Stream) -> Self {
        Self { streams, stream, history: &stream.segments, from_start: Vec::new() }
    }

    pub fn bytes_after(&mut self, position: &Position, length: impl Fn(SegmentId) -> Offset) -> u64 {
        let (mut bytes, mut places) = (0.0, Vec::new());
        for place in &position.places {
            match self.streams.has_expired(self.stream, place.segment.id) {
                _ if place.is_compacted() => {
                    for (base_bytes, onward) in self.stream.compacted.rest_after(place) {
                        bytes += base_bytes;
                        places.push(onward);
                    }
                }
                true => places.extend(starts(self.stream.expired.first_within(place.range), place.range)),
                false => places.push(*place),
            }
        }
        for place in places {
            self.go_back_to(place.segment.id, &length);
            let read = place.offset.min(length(place.segment.id)).0 as f64;
            bytes += (self.bytes_from(place.segment.id) - read) * share(place.range, place.segment);
        }
        bytes.ceil() as u64
    }

    fn go_back_to(&mut self, oldest: SegmentId, length: impl Fn(SegmentId) -> Offset) {
        let unvisited = &self.history[..self.history.len() - self.from_start.len()];
        for &id in unvisited.iter().rev().take_while(|&&id| id >= oldest) {
            let life = self.streams.segment(id).expect("a stream's segments exist");
            // The successors of one that has expired may have been forgotten.
            let seal = life.seal.iter().filter(|seal| seal.epoch > self.stream.expired.first_epoch);
            let successors = seal.flat_map(|seal| &seal.successors);
            let later = successors.map(|&next| self.bytes_from(next.id) * share(life.segment.range, next));
            self.from_start.push(length(id).0 as f64 + later.sum::<f64>());
        }
    }

    fn bytes_from(&self, segment: SegmentId) -> f64 {
        self.from_start[self.history.len() - self.history.partition_point(|&id| id <= segment)]
    }
}

impl State {
    /// `length` is as for [`Unread::bytes_after`].
    pub fn add_members_lag(&self, groups: &mut [GroupDescription], length: impl Fn(SegmentId) -> Offset) {
        let mut unread = BTreeMap::new();
        for group in groups.iter_mut().filter(|group| group.lag_bytes > 0) {
            for source in group.sources() {
                let id = source.position.stream;
                let stream = self.streams.get(id).expect("a stream outlives its groups");
                let unread = unread.entry(id).or_insert_with(|| Unread::new(&self.streams, stream));
                for member in &mut group.members {
                    member.lag_bytes +=
                        unread.bytes_after(&part_of(&source.position, &member.ranges), &length);
                }
            }
        }
    }

    /// A commit is answered before its merges have made the segments any longer.
    pub fn add_unmerged_lag(&self, groups: &mut [GroupDescription]) {
        // A shadow that a scale has divided is a piece of several merges.
        let pieces = self.queues.merges().flat_map(|(stream, pieces)| {
            pieces.iter().map(move |piece| ((stream, piece.shadow), piece.length.0))
        });
        let mut unmerged = BTreeMap::<StreamId, u64>::new();
        for ((stream, _), bytes) in BTreeMap::from_iter(pieces) {
            *unmerged.entry(stream).or_default() += bytes;
        }
        let bytes_in = |position: &Position| unmerged.get(&position.stream).copied().unwrap_or(0);
        for group in groups {
            group.lag_bytes += bytes_in(&group.position);
            for source in &mut group.other_sources {
                source.lag_bytes += bytes_in(&source.position);
                group.lag_bytes += bytes_in(&source.position);
            }
        }
    }
}

/// A position for only these keys, which are in order.
pub fn part_of(position: &Position, keys: &[KeyRange]) -> Position {
    let within = |&keys: &KeyRange| {
        let places = Place::overlapping(&position.places, keys).iter();
        places.filter_map(move |place| Some(Place { range: place.range.intersection(keys)?, ..*place }))
    };
    Position { cluster: None, stream: position.stream, places: keys.iter().flat_map(within).collect() }
}

/// The part of a segment's keys that are in `keys`.
pub fn share(keys: KeyRange, segment: Segment) -> f64 {
    keys.intersection(segment.range).map_or(0, KeyRange::width) as f64 / segment.range.width() as f64
}
