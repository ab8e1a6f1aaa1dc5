//! Every number that a name has stored can be found, and yet the name stays small.

use std::collections::BTreeSet;
use std::ops::Range;

use anabranch_model::{ClientId, Offset, OpeningId, Sequence, WriterGeneration, WriterId, WriterName, codec};
use anabranch_wire::calls::events::{MAX_CALL_ITEMS, Opening, Sequenced, Source};
use anabranch_wire::calls::orders::Order;
use fastrand::Rng;

use super::marks::sequenced;
use super::named::TILL;
use super::{Bench, STREAM};
use crate::{NumberPage, PageSort, Record, SortStep};

impl Bench {
    /// As the only event of a term of its own, unless `term` is the same as before.
    fn store(&mut self, name: (WriterName, WriterGeneration), term: u64, number: u64) {
        self.store_unsorted(name, term, number);
        self.sort_all();
    }

    fn store_unsorted(&mut self, (name, generation): (WriterName, WriterGeneration), term: u64, number: u64) {
        let opening = Some(Opening { id: OpeningId(term), term, ..Opening::default() });
        let (writer, acknowledged) = (WriterId::Named(name, generation), Sequence(number - 1));
        let append = Sequenced { writer, opening, acknowledged, ..sequenced(0, 0, number..=number, 0) };
        assert!(self.offer(1, Source::Writer(append)).1);
    }

    fn number_page(&self, range: Range<Offset>) -> NumberPage {
        let located = self.state.number_pages(STREAM).unwrap().locate(&range, self.state.runs()).unwrap();
        codec::decode(&Vec::from_iter(located.iter().flat_map(|it| self.fetch(it)))).unwrap()
    }

    /// As a container does in the background.
    fn sort_all(&mut self) {
        while let Some(&key) = self.state.names_to_sort().first() {
            let mut sort = self.state.plan_sort(key).unwrap();
            while !self.step_sort(key.1, &mut sort) {}
        }
    }

    /// Tells whether it has finished.
    fn step_sort(&mut self, name: WriterName, sort: &mut PageSort) -> bool {
        match sort.next_step() {
            SortStep::Read(range) => sort.take(self.number_page(range)),
            SortStep::Write(page) => {
                let (start, body) = (self.state.number_pages(STREAM).unwrap().length, codec::encode(&page));
                self.apply(&Record::SortedPage { stream: STREAM }, &body);
                sort.note_written(&page, start, body.len() as u32);
            }
            SortStep::Finish(pages) => {
                self.apply(&Record::PagesSorted { stream: STREAM, name, pages }, &[]);
                return true;
            }
        }
        false
    }

    /// Gives those that are used, and how many pages were read.
    fn find(&self, (name, generation): (WriterName, WriterGeneration), numbers: &[u64]) -> (Vec<u64>, usize) {
        let (named, key) = (&self.state.marks().named, (STREAM, name));
        let asked = Vec::from_iter(numbers.iter().copied().map(Sequence));
        let (mut search, mut pages) = (named.search(key, generation, &asked, Offset(0)).unwrap().1, 0);
        while let Some(range) = search.next_page() {
            search.take(self.number_page(range));
            pages += 1;
        }
        let recent = named.registration(key).used;
        let is_used = |(number, is_old): &(Sequence, bool)| {
            (*is_old && *number <= recent.evicted_through()) || recent.series().any(|it| it.contains(*number))
        };
        (asked.into_iter().zip(search.used).filter(is_used).map(|(number, _)| number.0).collect(), pages)
    }
}

#[test]
fn exactly_the_stored_numbers_are_found_in_whatever_order_openings_have_written_them() {
    for seed in 0..20 {
        let (mut rng, mut bench, mut truth) =
            (Rng::with_seed(seed), Bench::with_segments(1), BTreeSet::new());
        let name = (TILL, bench.open(TILL).unwrap());
        for term in 1..=100 {
            let mut number = rng.u64(1..10_000);
            for _ in 0..rng.usize(..80) {
                number += rng.u64(1..2 + 3 * seed);
                if truth.insert(number) {
                    bench.store(name, term, number);
                }
            }
            bench.restart_from_snapshot();
        }
        let all = Vec::from_iter(1..20_000);
        let found = all.chunks(MAX_CALL_ITEMS).flat_map(|numbers| bench.find(name, numbers).0);
        assert!(found.eq(truth), "seed {seed}");
    }
}

#[test]
fn a_name_with_very_many_irregular_numbers_stays_small_and_each_is_found_in_a_few_pages() {
    let mut bench = Bench::with_segments(1);
    let (name, number) = ((TILL, bench.open(TILL).unwrap()), |step: u64| 1_700_000_000_000 + 2 * step * step);
    for step in 0..100_000 {
        bench.store(name, 1, number(step));
        assert!(step % 97 > 0 || codec::encode(bench.state.marks()).len() < 800);
    }
    assert_eq!(bench.state.marks().named.surplus().total(), 0);
    for step in (0..100_000).step_by(331) {
        let (found, pages) = bench.find(name, &[number(step), number(step) + 1]);
        assert!(found == [number(step)] && pages <= 12, "{found:?} in {pages} pages");
    }
}

#[test]
fn pages_are_dropped_only_when_no_name_needs_them() {
    let mut bench = Bench::with_segments(1);
    let names = [TILL, WriterName([1; 16])].map(|name| (name, bench.open(name).unwrap()));
    for (step, name) in (1..=400).flat_map(|step| names.map(|name| (step, name))) {
        bench.store(name, 1, step * step);
    }
    let kept = |bench: &Bench| bench.state.number_pages(STREAM).map(|it| it.head..it.length).unwrap();
    bench.change(TILL, bench.forgetting()).unwrap();
    assert!(kept(&bench).start > Offset(0));
    assert_eq!(bench.find(names[1], &[1, 2, 4, 10_000]).0, [1, 4, 10_000]);
    let again = (TILL, bench.open(TILL).unwrap());
    assert_eq!(bench.find(again, &[1, 4]).0, [0; 0]);

    bench.order(Order::FreeClient(ClientId::default()));
    assert!(kept(&bench).is_empty());
    bench.order(Order::Delete { stream: STREAM });
    assert!(bench.state.shelves().is_empty() && bench.state.runs().all().next().is_none());
}

/// Each page gets numbers of both, and so spans all that the lower one has yet to write.
#[test]
fn a_lookup_reads_few_pages_though_two_processes_have_ranges_that_are_far_apart() {
    let mut bench = Bench::with_segments(1);
    let (name, number) = ((TILL, bench.open(TILL).unwrap()), |step: u64| step * step);
    for turn in 1..=2000 {
        for (term, range) in [(2 * turn, 0), (2 * turn + 1, 1 << 50)] {
            (5 * turn..5 * turn + 5).for_each(|step| bench.store(name, term, range + number(step)));
        }
    }
    let (found, pages) = bench.find(name, &[number(20_000)]);
    assert!(found.is_empty());
    assert!(pages <= 30, "a lookup read too many pages: {pages}");
}

#[test]
fn a_lookup_reads_few_pages_and_few_are_written_however_many_ranges_there_are() {
    let mut bench = Bench::with_segments(1);
    let (name, number) =
        ((TILL, bench.open(TILL).unwrap()), |range: u64, step: u64| (range << 40) + step * step);
    for (turn, range) in (1..=100).flat_map(|turn| (0..100).map(move |range| (turn, range))) {
        (5 * turn..5 * turn + 5).for_each(|step| bench.store(name, 100 * turn + range, number(range, step)));
    }
    for range in 0..100 {
        let (found, pages) = bench.find(name, &[number(range, 5), number(range, 505)]);
        assert!(found == [number(range, 5)] && pages <= 40, "{found:?} in {pages} pages");
    }
    let pages = bench.state.number_pages(STREAM).unwrap();
    assert!(pages.length.0 < 30 * bench.state.marks().named.pages().needed_bytes[&STREAM]);
}

/// Sorts overlap with writes and with other names' ends, and some are given up.
#[test]
fn no_number_is_lost_or_made_up_by_a_sort_and_little_garbage_is_left() {
    for seed in 0..20 {
        let (mut rng, mut bench) = (Rng::with_seed(seed), Bench::with_segments(1));
        let names = [0, 1, 2].map(|it| WriterName([it; 16]));
        let mut writers = names.map(|name| ((name, bench.open(name).unwrap()), BTreeSet::new()));
        let mut under_way: Option<(WriterName, PageSort)> = None;
        for term in 1..=3000 {
            let (writer, truth) = &mut writers[rng.usize(..3)];
            for number in BTreeSet::from_iter((0..5).map(|_| rng.u64(1..20_000))) {
                if truth.insert(number) {
                    bench.store_unsorted(*writer, term, number);
                }
            }
            if rng.u32(..1000) == 0 {
                under_way.take_if(|(name, _)| *name == writer.0);
                bench.change(writer.0, bench.forgetting()).unwrap();
                (writer.1, *truth) = (bench.open(writer.0).unwrap(), BTreeSet::new());
            } else if rng.u32(..200) == 0 {
                under_way = None;
                bench.restart_from_snapshot();
            }
            let due = rng.choice(bench.state.names_to_sort());
            under_way = under_way.or_else(|| due.map(|key| (key.1, bench.state.plan_sort(key).unwrap())));
            let steps = rng.u32(..4);
            under_way.take_if(|(name, sort)| (0..steps).any(|_| bench.step_sort(*name, sort)));
        }
        let all = Vec::from_iter(1..20_000);
        for _ in 0..2 {
            for (writer, truth) in &writers {
                let found = all.chunks(MAX_CALL_ITEMS).flat_map(|numbers| bench.find(*writer, numbers).0);
                assert!(found.eq(truth.iter().copied()), "seed {seed}");
            }
            bench.sort_all();
        }
        let pages = bench.state.number_pages(STREAM).unwrap();
        assert!(pages.length - pages.head <= bench.state.marks().named.pages().needed_bytes[&STREAM] * 3 / 2);
    }
}
