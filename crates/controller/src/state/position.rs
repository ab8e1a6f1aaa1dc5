//! What positions mean.
//!
//! One position can be written in many ways: its keys may be cut into places anywhere, and the end of a sealed
//! segment is also the start of its successors. Positions are compared only after both differences are removed.

use std::ops::Range;

use anabranch_model::{Error, KeyRange, Offset, Place, Position, Result, Segment, SegmentId, StreamId};
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

use super::Streams;

/// Bounds any search whose steps could otherwise be as many as places times segments.
pub const MAX_STEPS: usize = 400_000;

/// A place without its keys. For any one key, a later spot is a greater one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Spot {
    pub segment: SegmentId,
    pub offset: Offset,
}

/// How far each key has been read. Neighbouring keys at the same spot are always one entry.
pub type Spots = RangeMap<u64, Spot>;

pub fn span(range: KeyRange) -> Range<u64> {
    range.start()..range.end()
}

pub fn key_range(span: &Range<u64>) -> KeyRange {
    KeyRange::new(span.start, span.end).expect("a span of keys is not empty")
}

pub fn is_in_order(position: &Position) -> bool {
    position.places.is_sorted_by(|a, b| a.range.end() <= b.range.start())
}

pub fn spots_of(position: &Position) -> impl Iterator<Item = (KeyRange, Spot)> {
    position
        .places
        .iter()
        .map(|place| (place.range, Spot { segment: place.segment.id, offset: place.offset }))
}

pub fn to_spots(places: impl Iterator<Item = (KeyRange, Spot)>) -> Spots {
    places.map(|(range, spot)| (span(range), spot)).collect()
}

pub fn spots_within(spots: &Spots, range: KeyRange) -> impl Iterator<Item = (KeyRange, Spot)> {
    let overlapping = spots.overlapping(span(range));
    overlapping.filter_map(move |(keys, &spot)| Some((key_range(keys).intersection(range)?, spot)))
}

impl Streams {
    /// Checks all that can be checked of a position without asking a host.
    pub(super) fn require_position(&self, stream: StreamId, position: &Position) -> Result<()> {
        let real = |place: &Place| {
            self.segment(place.segment.id).is_some_and(|life| {
                (life.stream, life.segment) == (stream, place.segment)
                    && life.segment.range.covers(place.range)
                    && life.final_length().is_none_or(|length| place.offset <= length)
            })
        };
        let is_in_base = |place: &Place| {
            place.is_compacted() && self.get(stream).is_ok_and(|it| it.compacted.contains(place))
        };
        let is_valid = |place: &Place| real(place) || is_in_base(place);
        if position.stream != stream || !is_in_order(position) || !position.places.iter().all(is_valid) {
            return Err(Error::Invalid(format!("that is not a position in stream {stream}")));
        }
        Ok(())
    }

    /// The one way to write a valid position: each key as far on as it can be without passing an event. Returns `None`
    /// if that takes more steps than are left.
    pub(super) fn meaning(&self, spots: &Spots, steps_left: &mut usize) -> Option<Spots> {
        let (mut unsettled, mut meaning) = (Vec::from_iter(spots_within(spots, KeyRange::ALL)), Spots::new());
        while let Some((range, spot)) = unsettled.pop() {
            let Some(successors) = self.successors_at(range, spot) else {
                meaning.insert(span(range), spot);
                continue;
            };
            for next in &successors[successors.partition_point(|it| it.range.end() <= range.start())..] {
                let Some(keys) = next.range.intersection(range) else { break };
                *steps_left = steps_left.checked_sub(1)?;
                unsettled.push((keys, Spot { segment: next.id, offset: Offset(0) }));
            }
        }
        Some(meaning)
    }

    /// Whether, for some key, anything has been written between a valid position and a cut. If it takes more steps than
    /// are left to find out, it is taken to be so.
    pub(super) fn is_behind(&self, spots: &Spots, cut: &Position, steps_left: &mut usize) -> bool {
        self.meaning(spots, steps_left).is_none_or(|meaning| {
            spots_of(cut).any(|(keys, end)| spots_within(&meaning, keys).any(|(_, spot)| spot < end))
        })
    }

    /// Where the events just after a valid position are or will be, unless that takes more steps than are left.
    pub fn next_places(&self, position: &Position, steps_left: &mut usize) -> Vec<(SegmentId, Offset)> {
        let meaning = self.meaning(&to_spots(spots_of(position)), steps_left).unwrap_or_default();
        meaning.iter().map(|(_, spot)| (spot.segment, spot.offset)).collect()
    }

    /// Where the keys go on, if the spot is at the end of a sealed segment and that is still known.
    fn successors_at(&self, keys: KeyRange, spot: Spot) -> Option<&[Segment]> {
        let life = self.segment(spot.segment)?;
        let seal = life.seal.as_ref().filter(|seal| seal.length == Some(spot.offset))?;
        let expired = &self.get(life.stream).ok()?.expired;
        if seal.epoch <= expired.first_epoch {
            expired.successors(keys, spot).ok()
        } else {
            Some(&seal.successors)
        }
    }

    pub(super) fn position(
        &self,
        stream: StreamId,
        spots: impl Iterator<Item = (KeyRange, Spot)>,
    ) -> Position {
        let compacted = self.get(stream).ok().map(|stream| &stream.compacted);
        let place = |(range, spot): (KeyRange, Spot)| {
            if let Some(place) = compacted.and_then(|compacted| compacted.place(range, spot)) {
                return place;
            }
            let segment = self.segment(spot.segment).expect("a group's segments are kept").segment;
            Place { range, segment, offset: spot.offset }
        };
        Position { cluster: None, stream, places: spots.map(place).collect() }
    }
}

/// Whether `to` has the same keys as `from`, and has gone back in none.
pub fn moves_forward(from: &Spots, to: &Spots) -> bool {
    let keys = |spots: &Spots| spots.gaps(&span(KeyRange::ALL)).collect::<Vec<_>>();
    keys(from) == keys(to)
        && to.iter().all(|(keys, spot)| from.overlapping(keys).all(|(_, earlier)| earlier <= spot))
}
