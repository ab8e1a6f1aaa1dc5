//! The store's rules on marks and terms, in the fewest words.

use std::cell::Cell;
use std::collections::BTreeMap;

use anabranch_model::{
    ContainerId, Event, Offset, OpeningId, Segment, SegmentId, Sequence, Timestamp, WriterId,
};
use anabranch_wire::calls::control::History;
use anabranch_wire::calls::events::{
    Append, COUNTERS_PER_NAME, Counter, Mark, Outcome, Registration, Source, Term,
};
use anabranch_wire::used_numbers::{Series, UsedNumbers};

use crate::append::{Bid, Layout, LookedUp, Lookup, OutgoingAppend, Searched, Stored};
use crate::testing::Epochs;

pub struct Store {
    pub epochs: Epochs,
    events: BTreeMap<SegmentId, Vec<Event>>,
    writers: BTreeMap<(ContainerId, WriterId), Memory>,
    /// The newest stamp of any writer that has been forgotten.
    horizon: Option<Timestamp>,
    openings: Cell<u64>,
    /// If set, openings share the marks as they do in a stream of one segment, though this one may have more.
    pub shares_marks: bool,
    /// The latest of the one name that there is.
    term: Term,
    /// The truth, which no container knows for long.
    pub stored_by: BTreeMap<OpeningId, u64>,
}

/// What one container remembers of one writer.
#[derive(Clone, Default)]
struct Memory {
    acknowledged: Sequence,
    marks: BTreeMap<SegmentId, Sequence>,
    stamp: Timestamp,
    used: UsedNumbers,
    evicted: Vec<Series>,
    term: Term,
    /// All that were ever begun, each with its count and its highest event. Only the last few are looked at.
    counters: Vec<(OpeningId, u64, Sequence)>,
}

impl Memory {
    fn mark(&self, segment: SegmentId) -> Sequence {
        self.marks.get(&segment).copied().unwrap_or(self.acknowledged)
    }

    fn registration(&self) -> Registration {
        let (used, next_counter) = (self.used.clone(), self.counters.len() as u64);
        Registration { used, next_counter, term: self.term, ..Registration::default() }
    }

    fn counter(&self, opening: OpeningId) -> Counter {
        let dropped_before = |number: usize| number.saturating_sub(COUNTERS_PER_NAME as usize);
        let next = self.counters.len();
        let number = (dropped_before(next)..next).find(|at| self.counters[*at].0 == opening).unwrap_or(next);
        let dropped = self.counters[..dropped_before(number)].iter().map(|(.., highest)| *highest);
        let stored = self.counters.get(number).map_or(0, |(_, stored, _)| *stored);
        Counter { number: number as u64, stored, dropped_through: dropped.max().unwrap_or_default() }
    }
}

impl Store {
    pub fn new(cuts: &[u64]) -> Self {
        let (events, writers, horizon, openings, term, stored_by) = Default::default();
        Self {
            epochs: Epochs::new(cuts),
            events,
            writers,
            horizon,
            openings,
            shares_marks: false,
            term,
            stored_by,
        }
    }

    pub fn new_opening(&self) -> OpeningId {
        OpeningId(self.openings.replace(self.openings.get() + 1))
    }

    /// In an order that a reader might see.
    pub fn events(&self) -> impl Iterator<Item = &Event> {
        self.events.values().flatten()
    }

    pub fn append(&mut self, outgoing: &OutgoingAppend) -> Outcome {
        let Append { container, segment, source: Source::Writer(append), .. } = outgoing.ticket.append else {
            unreachable!()
        };
        if append.opening.is_some_and(|opening| opening.term() < self.term) {
            return Outcome::Fenced(self.term);
        }
        let mut memory = self.writers.get(&(container, append.writer)).cloned().unwrap_or_default();
        let (mark, sealed) = (memory.mark(segment), self.epochs.is_sealed(segment));
        let is_old =
            matches!(append.writer, WriterId::Anonymous(_)) && Some(append.oldest_stamp) <= self.horizon;
        if is_old && !memory.marks.contains_key(&segment) && mark < append.first {
            return Outcome::Stale;
        }
        let counter = |memory: &Memory| append.opening.map(|opening| memory.counter(opening.id));
        if sealed || !(append.previous..append.first).contains(&mark) {
            return Outcome::Mark(Mark { sequence: mark, sealed, stored: false, counter: counter(&memory) });
        }
        memory.acknowledged = memory.acknowledged.max(append.acknowledged);
        memory.stamp = memory.stamp.max(append.newest_stamp);
        memory.marks.retain(|_, mark| *mark > memory.acknowledged);
        memory.marks.insert(segment, append.last);
        if let Some(opening) = append.opening {
            memory.term = opening.term();
            memory.used.turn_to(opening.id);
            memory.evicted.extend(memory.used.acknowledge(append.acknowledged, opening.used));
            opening.gaps.numbers(append.first, append.last).into_iter().for_each(|it| memory.used.add(it));
            let (number, events) = (memory.counter(opening.id).number as usize, outgoing.body.len() as u64);
            match memory.counters.get_mut(number) {
                Some((_, stored, highest)) => {
                    (*stored, *highest) = (*stored + events, append.last.max(*highest))
                }
                None => memory.counters.push((opening.id, events, append.last)),
            }
            *self.stored_by.entry(opening.id).or_default() += events;
        }
        let counter = counter(&memory);
        self.writers.insert((container, append.writer), memory);
        for bytes in &outgoing.body {
            let event = Event::split_from(&mut bytes.clone()).unwrap();
            assert_eq!(self.epochs.latest().segment_for(event.key_hash()).id, segment);
            self.events.entry(segment).or_default().push(event);
        }
        Outcome::Mark(Mark { sequence: append.last, sealed, stored: true, counter })
    }

    pub fn expire_marks(&mut self) {
        let dropped = self.writers.extract_if(.., |(_, writer), _| matches!(writer, WriterId::Anonymous(_)));
        self.horizon = self.horizon.max(dropped.map(|(_, memory)| memory.stamp).max());
    }

    /// Fences every container at one moment.
    pub fn begin_term(&mut self, Bid { opening, above, .. }: Bid) -> (Term, Stored) {
        self.term = Term { number: above.max(self.term.number) + 1, opening };
        let fence = |(&(container, _), memory): (_, &mut Memory)| {
            (memory.term, memory.acknowledged, memory.marks) = (self.term, Sequence(0), BTreeMap::new());
            (container, Registration { counter: Some(memory.counter(opening)), ..memory.registration() })
        };
        let fenced = Vec::from_iter(self.writers.iter_mut().map(fence));
        (self.term, Stored::new(&fenced, &history(self.segments(self.epochs.maps.len() - 1))))
    }

    /// Each evicted series counts as a page.
    pub fn look_up(&self, Lookup { term, numbers, places }: Lookup) -> LookedUp {
        let (mut unsearched, mut pages) = (Vec::<Series>::new(), BTreeMap::new());
        for ((container, _), since) in places {
            let (_, memory) = self.writers.iter().find(|((of, _), _)| *of == container).unwrap();
            unsearched.extend(&memory.evicted[since.0 as usize..]);
            pages.insert(container, Offset(memory.evicted.len() as u64));
        }
        let with_use = |number| (number, unsearched.iter().any(|series| series.contains(number)));
        LookedUp { numbers: numbers.into_iter().map(with_use).collect(), searched: Searched { term, pages } }
    }

    fn segments(&self, through_epoch: usize) -> Vec<Segment> {
        self.epochs.maps[..=through_epoch].iter().flat_map(|map| map.segments.iter().copied()).collect()
    }

    pub fn layout(&self, epoch: usize, named: Option<WriterId>) -> Layout {
        let map = self.epochs.maps[epoch].clone();
        if named.is_none() || self.shares_marks {
            return Layout::new(map);
        }
        let found = self.writers.iter().map(|(&(container, _), memory)| (container, memory.registration()));
        Layout {
            map,
            is_traced: false,
            named: Stored::new(&Vec::from_iter(found), &history(self.segments(epoch))),
        }
    }
}

fn history(segments: Vec<Segment>) -> History {
    History { segments, ..History::default() }
}
