//! No copy of a named writer's calls does any harm, however late it comes.

use anabranch_model::{
    ClientId, ContainerId, Error, OpeningId, Resource, Result, SegmentId, Sequence, WriterGeneration,
    WriterId, WriterName, WritersRevision, codec,
};
use anabranch_wire::calls::events::{
    COUNTERS_PER_NAME, Opening, Outcome, Registration, Sequenced, Source, Term, WriterChange,
};
use anabranch_wire::calls::orders::Order;
use anabranch_wire::input_digest::InputDigest;
use anabranch_wire::used_numbers::{HISTORY_SERIES, Series};

use super::marks::{mark, sequenced};
use super::{Bench, Limits, Record, STREAM, event};

pub(super) const TILL: WriterName = WriterName([0; 16]);

pub(super) fn nth_event(name: WriterName, generation: WriterGeneration, number: u64) -> Source {
    Source::Writer(Sequenced {
        writer: WriterId::Named(name, generation),
        ..sequenced(0, 0, number..=number, 0)
    })
}

impl Bench {
    fn registration(&self, name: WriterName) -> Registration {
        self.state.marks().named.registration((STREAM, name))
    }

    pub(super) fn change(
        &mut self,
        name: WriterName,
        change: WriterChange,
    ) -> Result<Option<WriterGeneration>> {
        let client = self.caller.client;
        let limit = self.limits().of(client, Resource::NamedWriters);
        if self.state.marks().named.validate(client, (STREAM, name), change, limit)? {
            self.apply(&Record::ChangeWriter { client, stream: STREAM, name, change }, &[]);
        }
        Ok(self.registration(name).generation)
    }

    /// What a client would now ask, to begin a generation.
    fn opening(&self) -> WriterChange {
        let now = self.registration(TILL);
        WriterChange::Register { generation: now.next_generation(), seen: now.revision }
    }

    pub(super) fn forgetting(&self) -> WriterChange {
        WriterChange::Forget { before: self.registration(TILL).next_generation() }
    }

    pub(super) fn open(&mut self, name: WriterName) -> Result<WriterGeneration> {
        self.change(name, self.opening()).map(Option::unwrap)
    }
}

#[test]
fn a_name_keeps_counters_for_only_its_latest_openings_and_says_what_it_has_dropped() {
    let mut bench = Bench::with_segments(1);
    let writer = WriterId::Named(TILL, bench.open(TILL).unwrap());
    let write_two = |bench: &mut Bench, opening: u64, last: u64| {
        let opening = Some(Opening { id: OpeningId(opening), ..Opening::default() });
        let source = Source::Writer(Sequenced { writer, opening, ..sequenced(0, 0, last - 1..=last, 0) });
        let Ok(Outcome::Mark(mark)) = bench.append(1, source, &event(b"event").repeat(2)) else { panic!() };
        bench.restart_from_snapshot();
        mark.counter.map(|it| (it.number, it.stored, it.dropped_through.0)).unwrap()
    };
    assert_eq!([2, 4, 4].map(|last| write_two(&mut bench, 0, last)), [(0, 2, 0), (0, 4, 0), (0, 4, 0)]);
    for opening in 1..=COUNTERS_PER_NAME {
        assert_eq!(write_two(&mut bench, 0, 4), (0, 4, 0));
        assert_eq!(write_two(&mut bench, opening, 4 + 2 * opening), (opening, 2, 0));
    }
    assert_eq!(write_two(&mut bench, 0, 4), (COUNTERS_PER_NAME + 1, 0, 4));
    (100..1100).for_each(|opening| _ = write_two(&mut bench, opening, 2 * opening));
    assert!(codec::encode(bench.state.marks()).len() < 200);
}

/// A server needs a budget of four times the snapshots of its logs.
#[test]
fn three_containers_that_are_full_of_the_largest_names_fit_in_a_log_servers_budget() {
    const BUDGET_BYTES: u64 = 256_000_000;
    let mut bench = Bench::with_segments(8);
    let writer = WriterId::Named(TILL, bench.open(TILL).unwrap());
    // No three of these numbers are at equal intervals, and each takes as many bytes as any can.
    let number = |step: u64| u64::MAX / 2 + 1 + ((step * step) << 48);
    let mut write = |segment: u64, step: u64, acknowledged: u64| {
        let (number, acknowledged) = (number(step), Sequence(number(acknowledged) - 1));
        let opening = Some(Opening { id: OpeningId(u64::MAX - step), ..Opening::default() });
        let append = Sequenced { writer, opening, acknowledged, ..sequenced(0, 0, number..=number, 0) };
        bench.append(segment, Source::Writer(append), &event(b"event")).unwrap();
    };
    (0..100).for_each(|step| write(1, step, step));
    (100..128).for_each(|step| write(1 + step % 8, step, 0));
    assert_eq!(bench.registration(TILL).used.series().count(), HISTORY_SERIES + 15);
    assert_eq!(bench.state.marks().named.held().total(), 1);

    let limits = Limits { max_writers: usize::MAX, budget_bytes: BUDGET_BYTES, ..bench.limits() };
    let names = limits.of(ClientId::default(), Resource::NamedWriters).total;
    let name_bytes = codec::encode(bench.state.marks()).len() as u64;
    assert!(4 * 3 * names * name_bytes <= BUDGET_BYTES, "{names} names of {name_bytes} bytes");
}

#[test]
fn a_late_append_is_refused_after_its_writer_is_forgotten_and_in_the_names_next_use() {
    let mut bench = Bench::with_segments(1);
    let monday = bench.open(TILL).unwrap();
    let late = nth_event(TILL, monday, 2);
    assert_eq!(bench.offer(1, late), (mark(2), true));
    bench.change(TILL, bench.forgetting()).unwrap();
    assert_eq!(bench.append(1, late, &event(b"late")), Err(Error::WriterForgotten));

    bench.age(u64::MAX);
    bench.restart_from_snapshot();
    let tuesday = bench.open(TILL).unwrap();
    assert_eq!(bench.append(1, late, &event(b"late")), Err(Error::WriterForgotten));
    assert_eq!(bench.offer(1, nth_event(TILL, tuesday, 1)), (mark(1), true));
}

#[test]
fn a_late_flush_uses_up_no_number_of_the_names_next_use() {
    let mut bench = Bench::with_segments(1);
    let (through, used) = (Sequence(9), Some(Series::between(Sequence(1), Sequence(9), 1)));
    let late =
        WriterChange::Flushed { generation: bench.open(TILL).unwrap(), opening: OpeningId(1), through, used };
    bench.change(TILL, late).unwrap();
    bench.restart_from_snapshot();
    assert_eq!(bench.registration(TILL).used.latest(), used);
    bench.change(TILL, bench.forgetting()).unwrap();
    assert_eq!(bench.change(TILL, late), Ok(None));
    bench.open(TILL).unwrap();
    bench.change(TILL, late).unwrap();
    assert_eq!(bench.registration(TILL).used, Default::default());
}

fn term(number: u64) -> Term {
    Term { number, opening: OpeningId(number) }
}

fn in_term(generation: WriterGeneration, term: u64, number: u64) -> Source {
    let opening = Some(Opening { id: OpeningId(term), term, ..Opening::default() });
    let writer = WriterId::Named(TILL, generation);
    Source::Writer(Sequenced { writer, opening, ..sequenced(0, 0, number..=number, 0) })
}

#[test]
fn a_fence_stops_earlier_terms_and_a_late_copy_of_it_does_nothing() {
    let mut bench = Bench::with_segments(1);
    let generation = bench.open(TILL).unwrap();
    assert!(bench.offer(1, in_term(generation, 1, 5)).1);
    let fence = |number| WriterChange::Fence { generation, term: term(number) };
    bench.change(TILL, fence(2)).unwrap();
    bench.restart_from_snapshot();
    assert_eq!(bench.offer(1, in_term(generation, 1, 6)), (Outcome::Fenced(term(2)), false));
    assert!(
        bench.offer(1, in_term(generation, 2, 4)).1,
        "the earlier term's mark hid a number that it left out"
    );
    [1, 2].into_iter().for_each(|late| _ = bench.change(TILL, fence(late)));
    assert!(!bench.offer(1, in_term(generation, 2, 4)).1);
    assert_eq!(
        Vec::from_iter(bench.registration(TILL).used.series().flat_map(Series::numbers)),
        [4, 5].map(Sequence)
    );

    bench.change(TILL, bench.forgetting()).unwrap();
    bench.open(TILL).unwrap();
    bench.change(TILL, fence(3)).unwrap();
    assert_eq!(bench.registration(TILL).term, Term::default());
}

#[test]
fn only_the_latest_term_enlists_a_container() {
    let mut bench = Bench::with_segments(1);
    let generation = bench.open(TILL).unwrap();
    bench.change(TILL, WriterChange::Fence { generation, term: term(2) }).unwrap();
    for number in [1, 2, 2, 3] {
        let (container, segment) = (ContainerId(number as _), SegmentId(number));
        bench
            .change(TILL, WriterChange::Enlist { generation, term: term(number), container, segment })
            .unwrap();
    }
    assert_eq!(bench.registration(TILL).enlisted, [(ContainerId(2), SegmentId(2))]);
}

#[test]
fn numbers_that_are_not_acknowledged_count_against_the_quota_until_they_are() {
    let mut bench = Bench::with_segments(1);
    let empty_bytes = codec::encode(bench.state.marks()).len();
    let generation = bench.open(TILL).unwrap();
    (1..=1000).for_each(|step| assert!(bench.offer(1, in_term(generation, 1, step * step)).1));
    assert_eq!(bench.state.marks().named.surplus().total(), 21);
    bench
        .change(
            TILL,
            WriterChange::Flushed {
                generation,
                opening: term(1).opening,
                through: Sequence(1_000_000),
                used: None,
            },
        )
        .unwrap();
    assert_eq!(bench.state.marks().named.held().total(), 1);
    assert_eq!(bench.state.marks().named.surplus().total(), 0);
    let name_bytes = codec::encode(bench.state.marks()).len() - empty_bytes;
    assert!(name_bytes < 288, "{name_bytes}");
}

#[test]
fn one_names_burst_takes_the_place_of_no_other_name() {
    let names_beside = |events: u64| {
        let mut bench = Bench::with_segments(1);
        let generation = bench.open(TILL).unwrap();
        (1..=events).for_each(|step| assert!(bench.offer(1, in_term(generation, 1, step * step)).1));
        let others = (1..u128::MAX).map(|name| WriterName(name.to_le_bytes()));
        others.take_while(|name| bench.open(*name).is_ok()).count()
    };
    assert_eq!(names_beside(1000), names_beside(1));
}

#[test]
fn another_openings_scattered_numbers_are_kept_unless_the_room_is_needed() {
    let mut bench = Bench::with_segments(1);
    let generation = bench.open(TILL).unwrap();
    (1..=1000).for_each(|step| assert!(bench.offer(1, in_term(generation, 1, step * step)).1));
    let go_on = |bench: &mut Bench, step: u64| {
        let Source::Writer(append) = in_term(generation, 2, 2_000_000 + step * step) else { unreachable!() };
        assert!(bench.offer(1, Source::Writer(Sequenced { acknowledged: Sequence(2_000_000), ..append })).1);
        bench.registration(TILL).used.evicted_through()
    };
    assert_eq!(go_on(&mut bench, 1), Sequence(0));
    // Other names' numbers take only half of the room, so they fill the container only if its limit is then lowered.
    bench.extra_writers = super::MAX_HELD;
    let mut others = (1..u128::MAX).map(|name| WriterName(name.to_le_bytes()));
    others.find(|name| {
        let generation = bench.open(*name).unwrap();
        (1..=1000).any(|step| {
            let Source::Writer(append) = in_term(generation, 1, step * step) else { unreachable!() };
            let source = Source::Writer(Sequenced { writer: WriterId::Named(*name, generation), ..append });
            bench.append(1, source, &event(b"x")).unwrap();
            bench.registration(*name).used.evicted_through() > Sequence(0)
        })
    });
    bench.extra_writers = 0;
    assert!((2..200).map(|step| go_on(&mut bench, step)).max() > Some(Sequence(0)));
}

#[test]
fn a_late_request_to_forget_spares_the_names_next_use_and_so_does_age() {
    let mut bench = Bench::with_segments(1);
    bench.open(TILL).unwrap();
    let late = bench.forgetting();
    assert_eq!(bench.change(TILL, late), Ok(None));
    let tuesday = bench.open(TILL).unwrap();
    bench.offer(1, nth_event(TILL, tuesday, 1));
    bench.change(TILL, late).unwrap();
    bench.age(u64::MAX);
    assert_eq!(bench.offer(1, nth_event(TILL, tuesday, 1)), (mark(1), false));
}

#[test]
fn a_late_registration_brings_no_writer_back() {
    for (is_freed, is_compacted) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut bench = Bench::with_segments(1);
        let late = bench.opening();
        assert!(bench.change(TILL, late).unwrap().is_some());
        match is_freed {
            true => bench.order(Order::FreeClient(bench.caller.client)),
            false => _ = bench.change(TILL, bench.forgetting()),
        }
        if is_compacted {
            bench.age(0);
        }
        assert_eq!(bench.change(TILL, late), Ok(None));
        assert!(bench.state.usage().is_empty());
    }
}

/// This container is not the name's primary, and was never told that the first generation had been forgotten.
#[test]
fn a_new_generation_replaces_an_old_one_and_a_late_registration_does_not_replace_it() {
    let mut bench = Bench::with_segments(1);
    let [monday, tuesday] = [7, 9].map(WriterGeneration);
    let register = |generation, seen| WriterChange::Register { generation, seen: WritersRevision(seen) };
    bench.change(TILL, register(monday, 0)).unwrap();
    bench.offer(1, nth_event(TILL, monday, 5));
    assert_eq!(bench.change(TILL, register(tuesday, 1)), Ok(Some(tuesday)));
    assert_eq!(bench.offer(1, nth_event(TILL, tuesday, 1)), (mark(1), true));
    for repeat in [register(monday, 0), register(tuesday, 1), register(tuesday, 2)] {
        assert_eq!(bench.change(TILL, repeat), Ok(Some(tuesday)));
    }
    assert_eq!(bench.state.marks().named.mark((STREAM, TILL), SegmentId(1)), Sequence(1));
    assert_eq!(bench.state.marks().named.held().total(), 1);
}

#[test]
fn a_registration_is_not_held_up_by_other_names_or_other_clients_being_forgotten() {
    let mut bench = Bench::with_segments(1);
    let opening = bench.opening();
    bench.change(WriterName([1; 16]), bench.forgetting()).unwrap();
    bench.caller.client = ClientId(1);
    bench.change(TILL, bench.forgetting()).unwrap();
    bench.order(Order::FreeClient(ClientId(1)));
    bench.caller.client = ClientId::default();
    assert!(bench.change(TILL, opening).unwrap().is_some());
}

#[test]
fn a_name_keeps_its_last_few_inputs_whatever_comes_late_until_it_is_forgotten() {
    let mut bench = Bench::with_segments(1);
    let generation = bench.open(TILL).unwrap();
    let digest =
        |(first, last)| InputDigest { first: Sequence(first), last: Sequence(last), ..Default::default() };
    let record = |seen, numbers| WriterChange::RecordInput { generation, seen, input: digest(numbers) };
    for (seen, numbers) in (0..).zip([(1, 1), (2, 2), (3, 3), (4, 4), (5, 5), (5, 9)]).chain([(4, (5, 5))]) {
        bench.change(TILL, record(seen, numbers)).unwrap();
    }
    assert_eq!(bench.registration(TILL).inputs.digests, [(5, 9), (4, 4), (3, 3), (2, 2)].map(digest));
    bench.change(TILL, bench.forgetting()).unwrap();
    bench.open(TILL).unwrap();
    bench.change(TILL, record(0, (1, 1))).unwrap();
    assert_eq!(bench.registration(TILL).inputs.digests, []);
}
