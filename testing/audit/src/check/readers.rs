//! The promises to readers: each sees a stretch of what the store finally holds, and cuts end where they should.

use std::collections::BTreeMap;

use anabranch_client::{KeyRange, SegmentId, TxnId};
use rustc_hash::FxHashMap;

use super::history::{History, Lane, Stored};
use super::{Promise, Verdict};
use crate::event::{EventId, Topic};
use crate::record::{Fact, ReaderId, Sighting, Time};

type FirstAcknowledged = BTreeMap<Lane, Vec<Option<(Time, EventId)>>>;

struct Reader {
    id: ReaderId,
    only: Option<Topic>,
    keys: KeyRange,
    from_cut: Option<(Time, Time)>,
    /// The place in each lane of the event that should come next.
    next: FxHashMap<Lane, usize>,
    /// Since the last cut: how many events it has seen of each transaction, and the one that was written last.
    parts: FxHashMap<TxnId, usize>,
    newest: Option<(Time, EventId)>,
}

pub fn judge(history: &History, facts: &[Fact], verdict: &mut Verdict) {
    let firsts =
        history.lanes.iter().map(|(&lane, events)| (lane, history.first_acknowledged_from(events))).collect();
    let met = history.lanes.iter().map(|(&lane, events)| (lane, history.first_met_from(events))).collect();
    let mut readers = FxHashMap::default();
    for fact in facts {
        match *fact {
            Fact::Opened { reader: id, only, keys, from_cut } => {
                let (next, parts) = Default::default();
                readers.insert(id, Reader { id, only, keys, from_cut, next, parts, newest: None });
            }
            Fact::Saw { reader, topic, segment, ref events } => {
                let reader = readers.get_mut(&reader).expect("a reader is opened before it reads");
                events.iter().for_each(|&event| reader.saw(history, &firsts, topic, segment, event, verdict));
            }
            Fact::Glimpsed { reader, topic, ref events } => {
                let reader = readers.get_mut(&reader).expect("a reader is opened before it reads");
                for &(id, key) in events {
                    let Some(&Stored { segment, event, .. }) = history.stored.get(&id) else {
                        verdict.fail(Promise::ReadsStay, || {
                            format!("{:?} saw {id:?}, which is gone", reader.id)
                        });
                        continue;
                    };
                    reader.saw(history, &firsts, topic, segment, Sighting { key, ..event }, verdict);
                }
            }
            Fact::Reached { reader, asked, answered, .. } => {
                let reader = readers.get_mut(&reader).expect("a reader is opened before it reads");
                reader.judge_currency(history, &firsts, asked, answered, verdict);
                reader.judge_met(history, &met, asked, verdict);
                reader.judge_splits(history, verdict);
            }
            _ => {}
        }
    }
}

impl Reader {
    fn wants(&self, (topic, key): Lane) -> bool {
        self.only.is_none_or(|only| only == topic) && self.keys.contains(key.point())
    }

    fn saw(
        &mut self,
        history: &History,
        firsts: &FirstAcknowledged,
        topic: Topic,
        segment: SegmentId,
        event: Sighting,
        verdict: &mut Verdict,
    ) {
        let (id, lane) = (self.id, (topic, event.key));
        // Looking where it should be comes first, so that an event that is stored twice is blamed only on the store.
        let due = history.lanes.get(&lane).and_then(|events| events.get(*self.next.get(&lane)?));
        let stored = due.filter(|due| due.event == event).or(history.stored.get(&event.id));
        let Some(stored) =
            stored.filter(|stored| (stored.topic, stored.segment, stored.event) == (topic, segment, event))
        else {
            verdict.fail(Promise::ReadsStay, || {
                format!("{id:?} saw {event:?} in {segment:?}, which is now {stored:?}")
            });
            return;
        };
        let expected =
            self.next.get(&lane).copied().unwrap_or_else(|| self.start(history, lane, stored.index));
        let evidence = || format!("{id:?} saw {stored:?} when index {expected} was next");
        verdict.require(stored.index <= expected, Promise::ReadersSkipNothing, evidence);
        verdict.require(stored.index >= expected, Promise::OneOrderForAll, evidence);
        verdict.require(self.wants(lane), Promise::Intact, || format!("{id:?} did not ask for {stored:?}"));
        if let (Some((asked, _)), Some((acknowledged, old))) = (self.from_cut, firsts[&lane][stored.index]) {
            verdict.require(acknowledged >= asked, Promise::CutsAreCurrent, || {
                format!("{id:?} starts at a cut that lacks {old:?}")
            });
        }
        self.next.insert(lane, expected.max(stored.index + 1));
        self.newest = self.newest.max(Some((history.written_at(event.id), event.id)));
        if let Some(txn) = history.txn_of(event.id) {
            *self.parts.entry(txn).or_default() += 1;
        }
    }

    /// The last place, up to `at_most`, at which it may have started in a lane.
    fn start(&self, history: &History, lane: Lane, at_most: usize) -> usize {
        let Some((_, answered)) = self.from_cut else { return 0 };
        history.lanes[&lane][..at_most]
            .iter()
            .take_while(|stored| history.written_at(stored.event.id) <= answered)
            .count()
    }

    fn judge_currency(
        &mut self,
        history: &History,
        firsts: &FirstAcknowledged,
        asked: Time,
        answered: Time,
        verdict: &mut Verdict,
    ) {
        let id = self.id;
        for (lane, firsts) in firsts.iter().filter(|&(&lane, _)| self.wants(lane)) {
            let next =
                self.next.get(lane).copied().unwrap_or_else(|| self.start(history, *lane, firsts.len() - 1));
            if let Some((acknowledged, unread)) = firsts[next] {
                verdict.require(acknowledged >= asked, Promise::CutsAreCurrent, || {
                    format!("{id:?} lacks {unread:?}, acknowledged at {acknowledged:?}, at a cut asked for at {asked:?}")
                });
            }
        }
        if let Some((written, event)) = self.newest.take() {
            verdict.require(written <= answered, Promise::CutsAreCurrent, || {
                format!("{id:?} saw {event:?}, written at {written:?}, before a cut given at {answered:?}")
            });
        }
    }

    /// Once anyone has read one event of a transaction, every later cut has all of it.
    fn judge_met(&self, history: &History, met: &FirstAcknowledged, asked: Time, verdict: &mut Verdict) {
        for (lane, firsts) in met.iter().filter(|&(&lane, _)| self.wants(lane)) {
            let next =
                self.next.get(lane).copied().unwrap_or_else(|| self.start(history, *lane, firsts.len() - 1));
            if let Some((met, unread)) = firsts[next] {
                verdict.require(met >= asked, Promise::OneReadShowsAll, || {
                    format!("a cut asked for at {asked:?} lacks {unread:?}, whose commit was read at {met:?}")
                });
            }
        }
    }

    fn judge_splits(&mut self, history: &History, verdict: &mut Verdict) {
        for (txn, seen) in std::mem::take(&mut self.parts) {
            let events = history.transactions[&txn].events.iter();
            let wanted = events
                .map(|id| history.given[id])
                .filter(|given| self.wants((given.topic, given.key)))
                .count();
            verdict.require(seen >= wanted, Promise::CutsSplitNothing, || {
                format!("{:?} saw {seen} of the {wanted} events of {txn:?} up to a cut", self.id)
            });
        }
    }
}
