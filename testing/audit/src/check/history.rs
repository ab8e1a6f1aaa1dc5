//! A record's facts, gathered by event, by transaction and by key.

use std::collections::BTreeMap;

use anabranch_client::{CommitNumber, SegmentId, TxnId};
use rustc_hash::FxHashMap;

use crate::event::{EventId, Key, Topic};
use crate::record::{Answer, Call, Fact, Given, Request, Sighting, Time};

/// One key of one stream: the unit of order.
pub type Lane = (Topic, Key);

#[derive(Default)]
pub struct History {
    /// The first time that each event was given.
    pub given: BTreeMap<EventId, Given>,
    pub writes: FxHashMap<EventId, Vec<Call>>,
    pub transactions: BTreeMap<TxnId, Transaction>,
    /// The final read, in the order in which it read each lane.
    pub lanes: BTreeMap<Lane, Vec<Stored>>,
    pub stored: FxHashMap<EventId, Stored>,
    /// When a reader at the tail first had an event of each commit.
    pub met: FxHashMap<CommitNumber, Time>,
}

#[derive(Clone, Copy, Debug)]
pub struct Stored {
    pub topic: Topic,
    pub segment: SegmentId,
    pub event: Sighting,
    /// Its place in its lane.
    pub index: usize,
}

#[derive(Default)]
pub struct Transaction {
    pub events: Vec<EventId>,
    pub calls: Vec<Call>,
    pub doomed: bool,
    /// When anyone first heard that it had committed.
    pub acknowledged: Option<Time>,
}

impl History {
    /// `None` if there is no final read.
    pub fn gather(facts: &[Fact]) -> Option<Self> {
        let last = facts.iter().rev().find_map(|fact| match fact {
            Fact::Reached { reader, whole: true, .. } => Some(*reader),
            _ => None,
        })?;
        let mut history = Self::default();
        for fact in facts {
            match *fact {
                Fact::Gave(given) => history.gave(given),
                Fact::Called(call) => history.called(call),
                Fact::Doomed { txn } => history.transactions.entry(txn).or_default().doomed = true,
                Fact::Met { commit, at } => drop(history.met.entry(commit).or_insert(at)),
                Fact::Saw { reader, topic, segment, ref events } if reader == last => {
                    events.iter().for_each(|&event| history.holds(topic, segment, event));
                }
                _ => {}
            }
        }
        Some(history)
    }

    fn gave(&mut self, given: Given) {
        self.given.entry(given.id).or_insert(given);
        if let Some(txn) = given.txn {
            self.transactions.entry(txn).or_default().events.push(given.id);
        }
    }

    fn called(&mut self, call: Call) {
        match call.request {
            Request::Write(id) => self.writes.entry(id).or_default().push(call),
            Request::Commit(txn) | Request::Abort(txn) | Request::Outcome(txn) => {
                let transaction = self.transactions.entry(txn).or_default();
                transaction.calls.push(call);
                if let Answer::Committed(_) = call.answer {
                    transaction.acknowledged =
                        Some(call.answered.min(transaction.acknowledged.unwrap_or(Time::NEVER)));
                }
            }
            Request::Scale(_) | Request::WriteByName(_) | Request::Change(..) | Request::Forget => {}
        }
    }

    fn holds(&mut self, topic: Topic, segment: SegmentId, event: Sighting) {
        let lane = self.lanes.entry((topic, event.key)).or_default();
        let stored = Stored { topic, segment, event, index: lane.len() };
        lane.push(stored);
        self.stored.entry(event.id).or_insert(stored);
    }

    pub fn txn_of(&self, id: EventId) -> Option<TxnId> {
        self.given.get(&id)?.txn
    }

    pub fn written_at(&self, id: EventId) -> Time {
        self.given.get(&id).map_or(Time::default(), |given| given.at)
    }

    /// When anyone first heard that the event was saved, or that its transaction had committed.
    pub fn acknowledged_at(&self, id: EventId) -> Option<Time> {
        match self.txn_of(id) {
            Some(txn) => self.transactions[&txn].acknowledged,
            None => self
                .writes
                .get(&id)?
                .iter()
                .filter(|call| call.answer == Answer::Done)
                .map(|call| call.answered)
                .min(),
        }
    }

    /// For each place in a lane, and for its end: the event from there on that was acknowledged first, and when.
    pub fn first_acknowledged_from(&self, lane: &[Stored]) -> Vec<Option<(Time, EventId)>> {
        Self::first_from(lane, |stored| self.acknowledged_at(stored.event.id))
    }

    /// Likewise, the event whose commit was met first, in whichever stream.
    pub fn first_met_from(&self, lane: &[Stored]) -> Vec<Option<(Time, EventId)>> {
        Self::first_from(lane, |stored| self.met.get(&stored.event.commit?).copied())
    }

    fn first_from(lane: &[Stored], time: impl Fn(&Stored) -> Option<Time>) -> Vec<Option<(Time, EventId)>> {
        let mut firsts = vec![None; lane.len() + 1];
        for (index, stored) in lane.iter().enumerate().rev() {
            let own = time(stored).map(|time| (time, stored.event.id));
            firsts[index] = own.into_iter().chain(firsts[index + 1]).min();
        }
        firsts
    }
}
