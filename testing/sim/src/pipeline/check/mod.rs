//! Judges a history against the promises, event by event.
//!
//! It goes only by what clients wrote and read, and by one last reading of each stream: the *truth*. What retention
//! or a deletion has taken is judged as far as some reader saw it in time.

mod administration;
mod counts;
mod order;
mod transactions;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{Position, Retention, StreamId};

use super::administration::Administration;
use super::history::{Ending, EventId, Fact, Fate, History, Moment, Notes, Reading, TakenCut};

/// All that some streams held at one cut.
pub struct Truth {
    pub cut: TakenCut,
    /// One for each position, from its stream's head.
    pub streams: Vec<Reading>,
    /// A stream that had these limits until this time.
    pub trimmed: Option<(StreamId, Retention, Duration)>,
    /// Each event of the first stream has been turned into one of the second.
    pub stages: Vec<(StreamId, StreamId)>,
    /// What administrators did, and the stream that their groups read.
    pub(super) administration: Option<(Arc<Administration>, StreamId)>,
}

struct Case<'a> {
    notes: &'a Notes,
    truth: &'a Truth,
    stored: BTreeSet<EventId>,
}

type ByKey = BTreeMap<u32, Vec<EventId>>;

impl History {
    /// Panics at the first broken promise.
    pub fn check(&self, truth: &Truth) {
        let mut stored = BTreeSet::new();
        for &event in truth.streams.iter().flat_map(|reading| &reading.events) {
            assert!(stored.insert(event), "read twice: {event:?}");
        }
        let case = Case { notes: &self.notes(), truth, stored };
        case.failures_never_appear();
        case.saved_events_stay();
        case.retention_keeps_enough();
        case.transactions_are_whole();
        case.transactions_have_one_order();
        case.segments_have_no_gaps();
        case.keys_keep_their_order();
        case.notes.counted.iter().for_each(|counted| case.counts_are_exact(counted));
        case.notes.cuts.iter().for_each(|cut| case.cut_is_consistent(cut));
        case.notes.readings.iter().for_each(|reading| case.reading_is_exact(reading));
        truth.stages.iter().for_each(|&(source, sink)| case.stage_is_exactly_once(source, sink));
        if let Some((administration, source)) = &truth.administration {
            case.deleted_streams_save_nothing(administration);
            case.lifted_limits_take_nothing(administration);
            case.each_group_life_is_exactly_once(administration, *source);
            administration.check_sightings();
        }
    }
}

impl<'a> Case<'a> {
    fn fact(&self, event: EventId) -> &'a Fact {
        &self.notes.events[event.0]
    }

    fn facts(&self) -> impl Iterator<Item = (EventId, &'a Fact)> + use<'a> {
        (0..).map(EventId).zip(&self.notes.events)
    }

    fn truth_of(&self, stream: StreamId) -> Option<&'a Reading> {
        self.truth.streams.iter().find(|reading| reading.from.stream == stream)
    }

    fn by_key(&self, events: impl IntoIterator<Item = EventId>) -> ByKey {
        let mut keys = ByKey::new();
        events.into_iter().for_each(|event| keys.entry(self.fact(event).key).or_default().push(event));
        keys
    }

    /// When its writer heard that it was saved, or its transaction committed.
    fn saved(&self, fact: &Fact) -> Option<Moment> {
        match fact.fate {
            Fate::Saved(at) => Some(at),
            Fate::Within(txn) => match self.notes.endings.get(&txn)? {
                Ending::Committed(_, at) => Some(*at),
                Ending::Unknown | Ending::Aborted => None,
            },
            Fate::Unknown | Fate::NotStored => None,
        }
    }

    /// Whether the store had a right to drop it.
    fn may_be_gone(&self, fact: &Fact) -> bool {
        let Some(truth) = self.truth_of(fact.stream) else { return true };
        self.truth.trimmed.is_some_and(|(stream, Retention { age, .. }, until)| {
            stream == fact.stream
                && age.is_none_or(|age| fact.made_at + age <= until)
                && is_before(fact, &truth.from).is_none_or(|before| before)
        })
    }

    fn failures_never_appear(&self) {
        for (_, fact) in self.facts().filter(|(_, fact)| fact.seen.is_some()) {
            let may_appear = match fact.fate {
                Fate::Unknown | Fate::Saved(_) => true,
                Fate::NotStored => false,
                Fate::Within(txn) => self.notes.endings.get(&txn).is_some_and(|it| *it != Ending::Aborted),
            };
            assert!(may_appear, "appeared, though refused, aborted or never committed: {fact:?}");
        }
    }

    fn saved_events_stay(&self) {
        for (event, fact) in self.facts() {
            let is_owed = match fact.seen {
                Some(_) => {
                    self.truth_of(fact.stream).and_then(|truth| is_before(fact, &truth.to)) == Some(true)
                }
                None => self.saved(fact).is_some_and(|at| Some(at) < self.truth.cut.asked),
            };
            assert!(!is_owed || self.stored.contains(&event) || self.may_be_gone(fact), "lost: {fact:?}");
        }
    }

    fn retention_keeps_enough(&self) {
        let Some((stream, Retention { bytes: Some(least), .. }, _)) = self.truth.trimmed else { return };
        let truth = self.truth_of(stream).expect("the trimmed stream was read");
        let kept: u64 =
            truth.events.iter().filter_map(|&it| self.fact(it).seen).map(|it| it.end - it.offset).sum();
        let mut gone = self.facts().filter(|(event, fact)| {
            let was_stored = self.saved(fact).is_some_and(|at| Some(at) < self.truth.cut.asked);
            fact.stream == stream && was_stored && !self.stored.contains(event)
        });
        assert!(kept >= least || gone.next().is_none(), "retention kept {kept} bytes, not {least}");
    }

    /// Within what the truth covers, a reader gave just what lies between its two positions, in order.
    fn reading_is_exact(&self, Reading { from, to, events }: &Reading) {
        let lies_between = |event: &EventId, from, to| {
            (is_before(self.fact(*event), from), is_before(self.fact(*event), to))
                == (Some(false), Some(true))
        };
        let Some(truth) = self.truth_of(from.stream) else { return };
        let given = events.iter().copied().filter(|event| lies_between(event, &truth.from, &truth.to));
        let due = truth.events.iter().copied().filter(|event| lies_between(event, from, to));
        assert_eq!(self.by_key(given), self.by_key(due), "a reader went wrong between {from:?} and {to:?}");
    }

    fn stage_is_exactly_once(&self, source: StreamId, sink: StreamId) {
        let events =
            |stream| self.truth_of(stream).expect("a stage's streams were read").events.iter().copied();
        let processed = self.by_key(events(sink).filter_map(|event| self.fact(event).input));
        assert_eq!(processed, self.by_key(events(source)), "a stage's output does not match its input");
    }
}

/// `None` if no one has seen the event, or the position does not cover its key.
fn is_before(fact: &Fact, position: &Position) -> Option<bool> {
    let seen = fact.seen.filter(|_| fact.stream == position.stream)?;
    let hash = fact.hash();
    let place = position.places.iter().find(|place| place.range.contains(hash))?;
    Some((seen.segment, seen.offset) < (place.segment.id, place.offset))
}
