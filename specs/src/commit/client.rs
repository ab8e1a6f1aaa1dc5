//! Clients: they fill shadows, hand in receipts, write directly, and hear answers.

use super::container::Run;
use super::controller::{Attempt, Status};
use super::stream::{Epoch, KEYS, Key, SegmentId};
use super::{Action, Author, CUT, Commits, Event, Shadow, State, TxnId};
use crate::{Set, require};

const MAX_EVENTS: usize = 3;

/// What a transaction's participant will do. It is chosen at the start, which saves interleaving the choices.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub(super) struct Txn {
    /// The segment to whose shadow each event goes.
    segments: [Option<SegmentId>; MAX_EVENTS],
    /// How many of the events its receipt names.
    pub named: u8,
}

impl Txn {
    fn named_segments(self) -> impl Iterator<Item = SegmentId> {
        self.segments.into_iter().flatten().take(self.named.into())
    }

    /// The segments whose shadows the receipt names.
    pub fn receipt(self) -> Set {
        self.named_segments().collect()
    }

    pub fn receipt_length(self, of: SegmentId) -> u8 {
        self.named_segments().filter(|&segment| segment == of).count() as u8
    }

    pub fn shadowed(self) -> Set {
        self.segments.into_iter().flatten().collect()
    }
}

impl Commits {
    pub(super) fn all_txns(&self) -> Vec<Vec<Txn>> {
        self.txns.iter().fold(vec![Vec::new()], |earlier, keys| {
            let ways = self.ways_to_write(keys);
            earlier.iter().flat_map(|txns| ways.iter().map(|&txn| [&txns[..], &[txn]].concat())).collect()
        })
    }

    /// A participant may hear of a later epoch before any event, and never goes back.
    fn ways_to_write(&self, keys: &[Key]) -> Vec<Txn> {
        let mut ways = vec![(0, [None; MAX_EVENTS])];
        for (index, &key) in keys.iter().enumerate() {
            let go_on = |(known, mut segments): (Epoch, [_; MAX_EVENTS])| {
                (known..=self.epochs.last()).map(move |epoch| {
                    segments[index] = Some(self.epochs.segment(epoch, key));
                    (epoch, segments)
                })
            };
            ways = ways.into_iter().flat_map(go_on).collect();
        }
        let named = keys.len() as u8 - u8::from(self.false_receipts)..=keys.len() as u8;
        ways.into_iter()
            .flat_map(|(_, segments)| named.clone().map(move |named| Txn { segments, named }))
            .collect()
    }

    pub(super) fn events(&self, txn: TxnId) -> impl Iterator<Item = Event> {
        (0..).zip(self.txns[txn]).map(move |(index, &key)| Event { author: txn as Author, index, key })
    }

    pub(super) fn clients_actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (txn, it) in state.txns.iter().enumerate() {
            actions.extend(it.shadowed().iter().map(|of| Action::Append(Shadow { txn, of })));
            if state.controller.proposed().statuses[txn] == Status::Open {
                actions.push(Action::AskToCommit(txn));
            }
        }
        if state.writes < self.writes {
            for epoch in 0..=self.epochs.last() {
                actions.extend(KEYS.map(|key| Action::Write { key, epoch }));
            }
        }
    }

    /// Stores the event that the shadow needs next. Appends at any other offset change nothing.
    pub(super) fn append(&self, state: &mut State, shadow: Shadow) -> Option<()> {
        require(self.published(state, self.epochs.created(shadow.of)))?;
        let segments = state.txns[shadow.txn].segments;
        let mut events = self.events(shadow.txn).filter(|it| segments[it.index as usize] == Some(shadow.of));
        let log = &mut state.containers[state.home(shadow.of)];
        let event = events.nth(log.proposed().mark(shadow.of, shadow).into())?;
        let Run { mark, events } = log.propose().run_mut(shadow.of, shadow)?;
        events.push(event);
        *mark += 1;
        Some(())
    }

    /// Each write may come from another client, which knows any published epoch.
    pub(super) fn write(&self, state: &mut State, key: Key, epoch: Epoch) -> Option<()> {
        require(self.published(state, epoch))?;
        let (author, segment) = (self.txns.len() as Author + state.writes, self.epochs.segment(epoch, key));
        state.after[author as usize] = self.answered(state);
        state.writes += 1;
        state.containers[state.home(segment)].propose().write(segment, Event { author, index: 0, key })
    }

    pub(super) fn ask_to_commit(&self, state: &mut State, txn: TxnId) -> Option<()> {
        let it = state.txns[txn];
        for of in it.receipt().iter() {
            let stored = self.container(state, state.home(of)).mark(of, Shadow { txn, of });
            require(stored == it.receipt_length(of) || self.false_receipts)?;
            require(self.published(state, self.epochs.created(of)))?;
        }
        state.after[txn] = self.answered(state);
        state.controller.propose().statuses[txn] = Status::Closed;
        state.attempts[txn] = Some(Attempt::at(state.controller.proposed().epoch));
        Some(())
    }

    /// The authors whose commit, write or cut has been acknowledged.
    pub(super) fn answered(&self, state: &State) -> Set {
        let commits = (0..self.txns.len()).filter(|&txn| self.says_committed(state, txn));
        let stored = (0..2).flat_map(|container| self.container(state, container).events.iter());
        let writes =
            stored.map(|(_, event)| event.author).filter(|&author| author as usize >= self.txns.len());
        let cut = self.cut_answer(state).map(|_| CUT);
        commits.map(|txn| txn as Author).chain(writes).chain(cut).collect()
    }
}
