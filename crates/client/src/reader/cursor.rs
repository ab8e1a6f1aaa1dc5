//! A reader's position, and which parts of it may be read now.
//!
//! Each key has one place, which moves to a successor only at its segment's end. That alone keeps a key's events in
//! order. The other rules keep subscriptions few, and a segment's events in their stored order: a segment is started
//! only when all the reader's keys for it have arrived, and a place waits for a neighbour that is behind it in the
//! same segment, so that the two can go on as one.

use std::iter::repeat;

use anabranch_model::{KeyRange, Offset, Place, Position, Segment};

use crate::position::within;

#[cfg(test)]
thread_local! {
    /// Of one place with another.
    pub static COMPARISONS: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// A stretch of one segment that can be read now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leg {
    pub from: Place,
    pub until: Option<Offset>,
}

pub struct Cursor {
    position: Position,
    until: Option<Position>,
}

/// Where a place must stop in its present segment.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stop {
    AtEnd,
    At(Offset),
    Here,
}

impl Cursor {
    /// With `until`, only the keys that it covers are read.
    pub fn new(position: Position, until: Option<Position>) -> Self {
        Self { position, until }
    }

    pub fn position(&self) -> &Position {
        &self.position
    }

    pub fn seek(&mut self, position: Position) {
        self.position = position;
    }

    /// Moves the place of one of the latest legs.
    pub fn advance(&mut self, range: KeyRange, offset: Offset) {
        let index = self.index_of(range);
        self.position.places[index].offset = offset;
    }

    /// Replaces the place of one of the latest legs.
    pub fn replace(&mut self, place: Place) {
        let index = self.index_of(place.range);
        self.position.places[index] = place;
    }

    /// The parts of a place, each with where it is to stop.
    pub fn split_by_limit(&self, place: Place) -> Vec<(Place, Option<Place>)> {
        let Some(until) = &self.until else { return vec![(place, None)] };
        within(&until.places, place.range)
            .map(|limit| (Place { range: limit.range, ..place }, Some(limit)))
            .collect()
    }

    /// Moves the keys that are to stop in the base into it. In the stream's own segments, such a stop may lie inside an event.
    pub fn follow_limits_into_base(&mut self) {
        if self.until.iter().flat_map(|until| &until.places).any(Place::is_compacted) {
            let enter = |(place, limit): (Place, Option<Place>)| match limit {
                Some(it) if it.is_compacted() && place.next_id() < it.next_id() => place.into_base(),
                _ => place,
            };
            let parts = self.position.places.iter().flat_map(|place| self.split_by_limit(*place));
            self.position.places = parts.map(enter).collect();
        }
    }

    /// Lets each key go on at least to `cut`, which must cover all that are being read.
    pub fn stop_no_sooner_than(&mut self, cut: &[Place]) {
        let Some(until) = &mut self.until else { return };
        let later = |limit: Place| {
            let later = move |it: Place| {
                if it.next_id() > limit.next_id() { it } else { Place { range: it.range, ..limit } }
            };
            within(cut, limit.range).map(later)
        };
        if until.places.iter().any(|limit| limit.is_behind(cut)) {
            until.places = until.places.iter().copied().flat_map(later).collect();
        }
    }

    /// Moves the place of one of the latest legs past the end of its segment.
    pub fn pass(&mut self, range: KeyRange, successors: &[Segment]) {
        let index = self.index_of(range);
        let start = |&segment: &Segment| {
            Some(Place { range: segment.range.intersection(range)?, segment, offset: Offset(0) })
        };
        self.position.places.splice(index..=index, successors.iter().filter_map(start));
    }

    pub fn is_finished(&self) -> bool {
        self.until.is_some() && self.unfinished_places() == 0
    }

    pub fn unfinished_places(&self) -> usize {
        self.stops().iter().filter(|(_, stop)| *stop != Stop::Here).count()
    }

    /// Joins the places that can be joined, and gives those that can be read.
    ///
    /// It takes time in proportion to the places, whatever they are, since a position may have been made up.
    pub fn legs(&mut self) -> Vec<Leg> {
        let mut stops = self.stops();
        stops.dedup_by(|(next, next_stop), (place, stop)| {
            let alike = (place.segment, place.offset, *stop) == (next.segment, next.offset, *next_stop);
            alike && place.range.join(next.range).map(|both| place.range = both).is_some()
        });
        self.position.places = stops.iter().map(|(place, _)| *place).collect();
        stops.retain(|(_, stop)| *stop != Stop::Here);
        let moving: Vec<_> = stops.iter().map(|(place, _)| *place).collect();
        let mut from_right = await_earlier_segments(moving.iter().rev());
        from_right.reverse();
        let from_left = await_earlier_segments(moving.iter());
        let arrived = (0..moving.len()).filter(|&index| !from_left[index] && !from_right[index]);
        let beside = |index: usize| &moving[index.saturating_sub(1)..moving.len().min(index + 2)];
        arrived.filter_map(|index| leg(moving[index], stops[index].1, beside(index))).collect()
    }

    fn stops(&self) -> Vec<(Place, Stop)> {
        let places = &self.position.places;
        let Some(until) = &self.until else {
            return places.iter().map(|&place| (place, Stop::AtEnd)).collect();
        };
        let stop = |place: Place, limit: &Place| {
            if (place.segment.id, place.offset) >= (limit.segment.id, limit.offset) {
                Stop::Here
            } else if place.segment.id == limit.segment.id {
                Stop::At(limit.offset)
            } else {
                Stop::AtEnd
            }
        };
        let pairs = until.places.iter().flat_map(|limit| within(places, limit.range).zip(repeat(limit)));
        pairs.map(|(place, limit)| (place, stop(place, limit))).collect()
    }

    fn index_of(&self, range: KeyRange) -> usize {
        self.position.places.binary_search_by_key(&range, |place| place.range).expect("a leg has a place")
    }
}

/// For each place, whether one of those before it has keys of its segment, and is still in an earlier segment.
fn await_earlier_segments<'a>(places: impl Iterator<Item = &'a Place>) -> Vec<bool> {
    // The places so far that no later one is as far behind as. If the nearest has no keys of a segment, none has.
    let mut behind: Vec<&Place> = Vec::new();
    let awaits = |place: &'a Place| {
        while behind.pop_if(|other| other.segment.id >= place.segment.id).is_some() {}
        let awaits =
            behind.last().is_some_and(|other| other.range.intersection(place.segment.range).is_some());
        behind.push(place);
        awaits
    };
    places.map(awaits).collect()
}

fn leg(place: Place, stop: Stop, near: &[Place]) -> Option<Leg> {
    if place.is_compacted() {
        return Some(Leg { from: place, until: None });
    }
    let mut until = if let Stop::At(offset) = stop { Some(offset) } else { None };
    #[cfg(test)]
    COMPARISONS.set(COMPARISONS.get() + near.len());
    for other in near {
        let beside = other.range.join(place.range).or(place.range.join(other.range)).is_some();
        let neighbour = beside && other.segment == place.segment;
        if neighbour && other.offset < place.offset {
            return None;
        }
        if neighbour && other.offset > place.offset {
            until = Some(until.map_or(other.offset, |until| until.min(other.offset)));
        }
    }
    Some(Leg { from: place, until })
}
