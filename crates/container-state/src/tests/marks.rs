//! Each event is stored once, and in order.

use std::ops::RangeInclusive;

use anabranch_model::{Offset, Resource, SegmentId, Sequence, Timestamp, WriterId, codec};
use anabranch_wire::calls::events::{Mark, Outcome, Sequenced, Source};
use anabranch_wire::calls::orders::Order;

use super::{Bench, MAX_HELD, Record, event};

pub(super) fn sequenced(writer: u32, previous: u64, events: RangeInclusive<u64>, stamp: u64) -> Sequenced {
    Sequenced {
        writer: WriterId::Anonymous(u128::from(writer).to_le_bytes()),
        opening: None,
        previous: Sequence(previous),
        first: Sequence(*events.start()),
        last: Sequence(*events.end()),
        acknowledged: Sequence(0),
        oldest_stamp: Timestamp(stamp),
        newest_stamp: Timestamp(stamp),
    }
}

pub(super) fn numbered(writer: u32, previous: u64, events: RangeInclusive<u64>, stamp: u64) -> Source {
    Source::Writer(sequenced(writer, previous, events, stamp))
}

pub(super) fn mark(sequence: u64) -> Outcome {
    Outcome::Mark(Mark { sequence: Sequence(sequence), sealed: false, stored: false, counter: None })
}

impl Bench {
    /// Gives the outcome, and apart from it whether anything was stored, having checked that it said so.
    pub(super) fn offer(&mut self, segment: u64, source: Source) -> (Outcome, bool) {
        let entries = self.bodies.len();
        let mut outcome = self.append(segment, source, &event(b"event")).unwrap();
        let stored = self.bodies.len() > entries;
        if let Outcome::Mark(mark) = &mut outcome {
            assert_eq!(std::mem::take(&mut mark.stored), stored);
        }
        let client = self.caller.client;
        let limit = self.limits().of(client, Resource::AnonymousWriters);
        for expiry in self.state.marks().anonymous.evictions(client, limit) {
            self.apply(&Record::Expire(expiry), &[]);
        }
        (outcome, stored)
    }

    /// Does what a container does when it finds that this stamp has grown old.
    pub(super) fn age(&mut self, stamp: u64) {
        for expiry in self.state.marks().anonymous.expiries(Timestamp(stamp)) {
            self.apply(&Record::Expire(expiry), &[]);
        }
        self.apply(&Record::CompactMarks { before: Timestamp(stamp) }, &[]);
    }
}

#[test]
fn a_repeat_is_answered_with_the_mark_even_after_a_takeover() {
    let mut bench = Bench::with_segments(1);
    assert_eq!(bench.offer(1, numbered(1, 0, 1..=3, 10)), (mark(3), true));
    bench.restart_from_snapshot();
    assert_eq!(bench.offer(1, numbered(1, 0, 1..=3, 10)), (mark(3), false));
    assert_eq!(bench.offer(1, numbered(1, 0, 2..=5, 10)), (mark(3), false));
}

#[test]
fn an_append_that_overtakes_its_predecessor_is_not_stored() {
    let mut bench = Bench::with_segments(1);
    assert_eq!(bench.offer(1, numbered(1, 1, 2..=2, 10)), (mark(0), false));
    assert_eq!(bench.offer(1, numbered(1, 0, 1..=1, 10)), (mark(1), true));
    assert_eq!(bench.offer(1, numbered(1, 1, 2..=2, 10)), (mark(2), true));
}

#[test]
fn a_lost_acknowledgement_is_answered_after_a_seal_and_a_truncation() {
    let (mut bench, segment) = (Bench::with_segments(1), SegmentId(1));
    bench.offer(1, numbered(1, 0, 1..=1, 10));
    bench.order(Order::Seal { segment, successors: Vec::new() });
    bench.order(Order::Truncate { segment, offset: Offset(u64::MAX) });
    let last_word = Outcome::Mark(Mark { sequence: Sequence(1), sealed: true, stored: false, counter: None });
    assert_eq!(bench.offer(1, numbered(1, 0, 1..=1, 10)), (last_word.clone(), false));
    assert_eq!(bench.offer(1, numbered(1, 1, 2..=2, 10)), (last_word, false));
}

#[test]
fn a_writer_costs_one_mark_however_many_segments_it_has_written_to() {
    let mut bench = Bench::with_segments(100);
    let send = |number: u64| {
        Source::Writer(Sequenced {
            acknowledged: Sequence(number - 1),
            ..sequenced(1, 0, number..=number, 10)
        })
    };
    bench.offer(1, numbered(2, 0, 1..=1, 10));
    let bytes_before = codec::encode(bench.state.marks()).len();
    for number in 1..=100 {
        assert_eq!(bench.offer(number, send(number)), (mark(number), true));
    }
    assert!(codec::encode(bench.state.marks()).len() - bytes_before < 28);
    assert_eq!(bench.offer(7, send(7)), (mark(99), false), "a late copy is still known for a repeat");
}

#[test]
fn a_retry_too_old_to_check_is_refused_and_an_idle_writer_goes_on() {
    let mut bench = Bench::with_segments(2);
    bench.offer(1, numbered(1, 0, 1..=1, 10));
    bench.age(11);
    assert_eq!(bench.offer(1, numbered(1, 0, 1..=1, 10)), (Outcome::Stale, false));

    let fresh = bench.state.marks().anonymous.fresh_stamp(bench.caller).unwrap().0;
    assert_eq!(bench.offer(2, numbered(1, 0, 2..=2, fresh)), (mark(2), true));
    assert_eq!(
        bench.offer(1, numbered(1, 0, 1..=1, 10)),
        (Outcome::Stale, false),
        "a new entry does not revive old marks"
    );
}

#[test]
fn the_idlest_writers_go_first_when_there_are_too_many() {
    let mut bench = Bench::with_segments(1);
    let held = |bench: &Bench| bench.state.marks().anonymous.held().total();
    for writer in 1..=MAX_HELD as u32 {
        bench.offer(1, numbered(writer, 0, 1..=1, writer.into()));
    }
    assert_eq!(held(&bench), 100);
    bench.offer(1, numbered(101, 0, 1..=1, 101));
    assert_eq!(held(&bench), 75);
    assert_eq!(bench.offer(1, numbered(26, 0, 1..=1, 26)), (Outcome::Stale, false));
    assert_eq!(bench.offer(1, numbered(27, 0, 1..=1, 27)), (mark(1), false));
}
