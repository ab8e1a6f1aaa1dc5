use std::collections::BTreeMap;

use anabranch_model::{
    CommitNumber, Error, Event, KeyRange, Offset, Place, Position, Segment, SegmentId, StreamId, codec,
};
use anabranch_wire::calls::events::{Delivery, Stretch};
use bytes::Bytes;
use fastrand::Rng;

use super::cursor::{COMPARISONS, Cursor, Leg};
use super::subscription::check;
use crate::position;
use crate::testing::{Epochs, KEYS, by_key, eighths, event, take_any};

/// A stream whose events are all one unit long.
struct Stream {
    epochs: Epochs,
    events: BTreeMap<SegmentId, Vec<Event>>,
    written: Vec<Event>,
}

impl Stream {
    fn new(cuts: &[u64]) -> Self {
        Self { epochs: Epochs::new(cuts), events: BTreeMap::new(), written: Vec::new() }
    }

    fn write(&mut self, key: u64) {
        let event = event(key, self.written.len() as u64);
        let segment = self.epochs.latest().segment_for(event.key_hash()).id;
        self.events.entry(segment).or_default().push(event.clone());
        self.written.push(event);
    }

    fn live_a_while(&mut self, rng: &mut Rng) {
        for _ in 0..rng.u8(..40) {
            match rng.u8(..8) {
                0 => self.epochs.scale_at_random(rng),
                _ => self.write(rng.u64(..KEYS)),
            }
        }
    }

    fn stored(&self, segment: Segment) -> &[Event] {
        self.events.get(&segment.id).map_or(&[], Vec::as_slice)
    }

    fn tail(&self) -> Position {
        let end = |&segment: &Segment| Place {
            range: segment.range,
            segment,
            offset: Offset(self.stored(segment).len() as u64),
        };
        Position {
            cluster: None,
            stream: StreamId(1),
            places: self.epochs.latest().segments.iter().map(end).collect(),
        }
    }

    /// Moves a leg on by one event, or past its segment's end. Tells whether it could.
    fn serve(&self, leg: Leg, cursor: &mut Cursor, read: &mut Vec<Event>) -> bool {
        let Place { range, segment, offset } = leg.from;
        assert!(leg.until.is_none_or(|until| offset < until));
        if let Some(event) = self.stored(segment).get(offset.0 as usize) {
            read.extend(range.contains(event.key_hash()).then(|| event.clone()));
            cursor.advance(range, offset.next());
            return true;
        }
        self.epochs.successors(segment).map(|successors| cursor.pass(range, &successors)).is_some()
    }

    /// Serves legs in random order, up to `steps` times, and tells whether there may be more to read.
    fn read(&self, cursor: &mut Cursor, steps: u32, rng: &mut Rng, read: &mut Vec<Event>) -> bool {
        (0..steps).all(|_| {
            let mut legs = cursor.legs();
            std::iter::from_fn(|| take_any(rng, &mut legs)).any(|leg| self.serve(leg, cursor, read))
        })
    }
}

fn part(position: &Position, range: KeyRange) -> Position {
    Position {
        cluster: None,
        stream: position.stream,
        places: position::within(&position.places, range).collect(),
    }
}

fn segments(legs: Vec<Leg>) -> Vec<u64> {
    legs.iter().map(|leg| leg.from.segment.id.0).collect()
}

#[test]
fn a_reader_that_restarts_anywhere_gets_exactly_the_events_between_two_cuts() {
    for seed in 0..3000 {
        let (mut rng, mut stream) = (Rng::with_seed(seed), Stream::new(&[4]));
        let [(from, before), (until, through), _] = [(); 3].map(|()| {
            stream.live_a_while(&mut rng);
            (stream.tail(), stream.written.len())
        });
        let keys = if rng.bool() { KeyRange::ALL } else { eighths(rng.u64(..4), rng.u64(5..=KEYS)) };
        let (mut cursor, mut read) = (Cursor::new(part(&from, keys), Some(until.clone())), Vec::new());
        while stream.read(&mut cursor, rng.u32(1..10), &mut rng, &mut read) {
            let saved = codec::decode(&codec::encode(cursor.position())).unwrap();
            position::require_valid(&saved, StreamId(1)).unwrap();
            cursor = Cursor::new(saved, Some(until.clone()));
        }
        let expected = stream.written[before..through].iter().filter(|event| keys.contains(event.key_hash()));
        assert_eq!(by_key(&read), by_key(expected), "seed {seed}");
        assert!(cursor.is_finished(), "seed {seed}");
    }
}

#[test]
fn keys_that_change_hands_are_read_once_and_end_up_in_one_place_for_each_segment() {
    for seed in 0..3000 {
        let (mut rng, mut stream, mut read) = (Rng::with_seed(seed), Stream::new(&[4]), Vec::new());
        let mut position = stream.tail();
        for _ in 0..6 {
            stream.live_a_while(&mut rng);
            let start = rng.u64(..KEYS);
            let mut member = Cursor::new(part(&position, eighths(start, rng.u64(start + 1..=KEYS))), None);
            stream.read(&mut member, rng.u32(..60), &mut rng, &mut read);
            position = position::extended(member.position(), &position);
        }
        let mut heir = Cursor::new(position, None);
        stream.read(&mut heir, u32::MAX, &mut rng, &mut read);
        assert_eq!(by_key(&read), by_key(&stream.written), "seed {seed}");
        assert_eq!(*heir.position(), stream.tail(), "seed {seed}");
    }
}

/// If each place were compared with every other in its segment's range, this would take ten billion steps.
#[test]
fn a_hundred_thousand_places_in_one_segment_are_planned_without_comparing_each_with_all() {
    let mut position = Stream::new(&[]).tail();
    let whole = position.places[0];
    let place = |index: u64| Place { range: KeyRange::new(2 * index, 2 * index + 1).unwrap(), ..whole };
    position.places = (0..100_000).map(place).collect();
    let before = COMPARISONS.get();
    assert_eq!(Cursor::new(position, None).legs().len(), 100_000);
    assert!(COMPARISONS.get() - before <= 3 * 100_000);
}

#[test]
fn a_leg_ends_at_the_cut() {
    let mut stream = Stream::new(&[]);
    let from = stream.tail();
    stream.write(0);
    assert_eq!(Cursor::new(from, Some(stream.tail())).legs()[0].until, Some(Offset(1)));
}

#[test]
fn merge_waits_for_both_predecessors() {
    let mut stream = Stream::new(&[4]);
    let mut cursor = Cursor::new(stream.tail(), None);
    stream.epochs.scale(&[]);
    stream.serve(cursor.legs()[0], &mut cursor, &mut Vec::new());
    assert_eq!(segments(cursor.legs()), [2]);
    stream.serve(cursor.legs()[0], &mut cursor, &mut Vec::new());
    assert_eq!(segments(cursor.legs()), [3]);
}

#[test]
fn a_merge_does_not_wait_for_keys_that_are_another_readers() {
    let mut stream = Stream::new(&[4]);
    let mut cursor = Cursor::new(part(&stream.tail(), eighths(0, 4)), None);
    stream.epochs.scale(&[]);
    stream.serve(cursor.legs()[0], &mut cursor, &mut Vec::new());
    assert_eq!(segments(cursor.legs()), [3]);
}

#[test]
fn an_empty_segment_that_is_sealed_under_a_waiting_reader_is_passed() {
    let (mut stream, mut rng, mut read) = (Stream::new(&[]), Rng::with_seed(0), Vec::new());
    let mut cursor = Cursor::new(stream.tail(), None);
    assert!(!stream.read(&mut cursor, 1, &mut rng, &mut read));
    stream.epochs.scale(&[4]);
    stream.epochs.scale(&[]);
    stream.write(5);
    stream.read(&mut cursor, u32::MAX, &mut rng, &mut read);
    assert_eq!(read.len(), 1);
}

#[test]
fn a_place_that_is_behind_its_neighbour_catches_up_alone_and_no_further() {
    let mut stream = Stream::new(&[]);
    let behind = part(&stream.tail(), eighths(0, 4));
    stream.write(0);
    let mut cursor = Cursor::new(position::extended(&behind, &stream.tail()), None);
    assert_eq!(cursor.legs(), [Leg { from: behind.places[0], until: Some(Offset(1)) }]);
}

#[test]
fn positions_that_are_cut_up_differently_may_mean_the_same() {
    let mut stream = Stream::new(&[]);
    let whole = stream.tail();
    assert!(!position::differ(&whole, &position::extended(&part(&whole, eighths(2, 3)), &whole)));
    stream.write(0);
    assert!(position::differ(&whole, &position::extended(&part(&stream.tail(), eighths(2, 3)), &whole)));
}

#[test]
fn a_position_that_overlaps_itself_or_is_another_streams_is_refused() {
    let mut position = Stream::new(&[]).tail();
    assert!(matches!(position::require_valid(&position, StreamId(2)), Err(Error::Invalid(_))));
    position.places.push(position.places[0]);
    assert!(matches!(position::require_valid(&position, StreamId(1)), Err(Error::Malformed(_))));
}

/// Two events of one commit, at the start of a sealed segment.
fn delivery() -> (Leg, Delivery, Vec<u8>) {
    let body = [event(0, 1), event(0, 2)].map(|event| event.encoded().clone()).concat();
    let stretch = Stretch { offset: Offset(0), bytes: body.len() as u32, commit: Some(CommitNumber(7)) };
    let delivery =
        Delivery { stretches: vec![stretch], next: Offset(body.len() as u64), successors: Some(vec![]) };
    (Leg { from: Stream::new(&[]).tail().places[0], until: None }, delivery, body)
}

#[test]
fn a_delivery_with_any_bit_flipped_is_reported_and_not_delivered() {
    let (leg, delivery, body) = delivery();
    assert_eq!(check(leg, delivery.clone(), body.clone().into()).unwrap().events.len(), 2);
    for bit in 0..body.len() * 8 {
        let mut body = body.clone();
        body[bit / 8] ^= 1 << (bit % 8);
        assert!(matches!(check(leg, delivery.clone(), body.into()), Err(Error::Damaged(_))));
    }
}

#[test]
fn what_lies_past_a_legs_end_is_dropped() {
    let (leg, delivery, body) = delivery();
    let until = Offset(body.len() as u64 / 2);
    let verified = check(Leg { until: Some(until), ..leg }, delivery, Bytes::from(body)).unwrap();
    assert_eq!(
        Vec::from_iter(verified.events.iter().map(|it| (it.end(), it.commit))),
        [(until, Some(CommitNumber(7)))]
    );
    assert_eq!((verified.next, verified.successors, verified.ends_leg), (until, None, true));
}

#[test]
fn a_delivery_that_repeats_what_was_read_is_refused() {
    let (mut leg, delivery, body) = delivery();
    leg.from.offset = Offset(body.len() as u64 / 2);
    assert!(matches!(check(leg, delivery, body.into()), Err(Error::Malformed(_))));
}
