//! Clients: they fill shadows, take detours, hand in receipts and make plain writes.

use super::controller::Status;
use super::stream::{Epoch, KEYS, Key, SegmentId};
use super::{Action, Author, Commits, Event, Rule, Shadow, Start, State, TxnId};
use crate::require;

const MAX_EVENTS: usize = 3;

/// What a transaction's participant will do. It is chosen at the start, which saves interleaving the choices.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub(super) struct Txn {
    /// Each event's origin, and the part in which it is acknowledged. It is sent to every earlier part too.
    places: [Option<(SegmentId, u8)>; MAX_EVENTS],
    /// How many of the events its receipt names.
    pub named: u8,
}

impl Txn {
    /// Every shadow that anything is sent to, in the order of origins and parts.
    pub fn shadows(self, txn: TxnId) -> Vec<Shadow> {
        let parts = |(origin, last)| (0..=last).map(move |part| Shadow { txn, origin, part });
        let mut shadows: Vec<_> = self.places.into_iter().flatten().flat_map(parts).collect();
        shadows.sort();
        shadows.dedup();
        shadows
    }

    /// How much of a shadow the receipt names.
    pub fn length(self, shadow: Shadow) -> u8 {
        let named = &self.places[..self.named.into()];
        named.iter().filter(|&&place| place == Some((shadow.origin, shadow.part))).count() as u8
    }

    /// The indexes of the events that are sent to a shadow. Those beyond its length may arrive at any time.
    fn sent(self, shadow: Shadow) -> impl Iterator<Item = usize> {
        let is_sent = move |(origin, part)| origin == shadow.origin && part >= shadow.part;
        (0..MAX_EVENTS).filter(move |&index| self.places[index].is_some_and(is_sent))
    }

    fn last_part(self, origin: SegmentId) -> u8 {
        let parts = self.places.into_iter().flatten().filter(|&(other, _)| other == origin);
        parts.map(|(_, part)| part).max().unwrap_or(0)
    }
}

impl Commits {
    pub(super) fn all_txns(&self) -> Vec<Vec<Txn>> {
        self.txns.iter().fold(vec![Vec::new()], |earlier, keys| {
            let ways = self.ways_to_write(keys);
            earlier.iter().flat_map(|txns| ways.iter().map(|&txn| [&txns[..], &[txn]].concat())).collect()
        })
    }

    /// Before any event, a participant may hear of a later epoch or take a detour. It never goes back.
    fn ways_to_write(&self, keys: &[Key]) -> Vec<Txn> {
        let last_epoch = if self.start == Start::Empty { self.epochs.last() } else { 0 };
        let mut ways = vec![(0, self.detours, Txn { places: [None; MAX_EVENTS], named: 0 })];
        for (index, &key) in keys.iter().enumerate() {
            for (known, detours_left, txn) in std::mem::take(&mut ways) {
                for epoch in known..=last_epoch {
                    let origin = self.epochs.segment(epoch, key);
                    ways.extend((0..=detours_left).map(|detours| {
                        let mut next = txn;
                        next.places[index] = Some((origin, txn.last_part(origin) + detours));
                        (epoch, detours_left - detours, next)
                    }));
                }
            }
        }
        let named = keys.len() as u8 - u8::from(self.false_receipts)..=keys.len() as u8;
        ways.into_iter()
            .flat_map(|(.., Txn { places, .. })| named.clone().map(move |named| Txn { named, places }))
            .collect()
    }

    pub(super) fn event(&self, txn: TxnId, index: usize) -> Event {
        Event { author: txn as Author, index: index as u8, key: self.txns[txn][index] }
    }

    /// What a shadow holds once everything that was sent to it has arrived.
    pub(super) fn contents(&self, txn: Txn, shadow: Shadow) -> impl Iterator<Item = Event> {
        txn.sent(shadow).map(move |index| self.event(shadow.txn, index))
    }

    pub(super) fn clients_actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (txn, it) in state.txns.iter().enumerate() {
            let stored = |shadow| state.containers[state.holder(shadow)].proposed().stored(shadow).into();
            let unfinished = it.shadows(txn).into_iter().filter(|&of| it.sent(of).count() > stored(of));
            actions.extend(unfinished.map(Action::Append));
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
        require(self.published(state, self.epochs.created(shadow.origin)) && !state.damaged)?;
        require((0..shadow.part).all(|part| self.vouched(state, Shadow { part, ..shadow })))?;
        state.containers[state.holder(shadow)].propose().append(shadow)
    }

    /// Whether the client can have a voucher for as much of a shadow as its receipt will name.
    fn vouched(&self, state: &State, shadow: Shadow) -> bool {
        self.container(state, state.holder(shadow)).stored(shadow) >= state.txns[shadow.txn].length(shadow)
    }

    /// Each write may come from another client, which knows any published epoch. One that a closed segment holds
    /// counts as asked for when it is let in, which can only put more answers before it.
    pub(super) fn write(&self, state: &mut State, key: Key, epoch: Epoch) -> Option<()> {
        require(self.published(state, epoch))?;
        let (author, segment) = (self.txns.len() as Author + state.writes, self.epochs.segment(epoch, key));
        state.after[author as usize] = self.answered(state);
        state.writes += 1;
        let container = state.containers[state.home(segment)].propose();
        self.store(container, segment, Event { author, index: 0, key })
    }

    pub(super) fn ask_to_commit(&self, state: &mut State, txn: TxnId) -> Option<()> {
        let shadows = state.txns[txn].shadows(txn);
        require(shadows.iter().all(|it| self.published(state, self.epochs.created(it.origin))))?;
        let vouched = shadows.iter().all(|&shadow| self.vouched(state, shadow));
        require(vouched || self.false_receipts)?;
        state.after[txn] = self.answered(state);
        state.controller.propose().statuses[txn] = Status::Preparing { vouched };
        Some(())
    }

    /// The shadows that a receipt names, and their lengths.
    pub(super) fn receipt(&self, state: &State, txn: TxnId) -> Vec<(Shadow, u8)> {
        let length = |shadow| {
            if self.has(Rule::LateAcknowledgementsAreIgnored) {
                state.txns[txn].length(shadow)
            } else {
                self.container(state, state.holder(shadow)).stored(shadow)
            }
        };
        let shadows = state.txns[txn].shadows(txn).into_iter();
        shadows.map(|shadow| (shadow, length(shadow))).filter(|&(_, length)| length > 0).collect()
    }

    pub(super) fn skip_to_the_start(&self, state: &mut State) {
        for (txn, it) in state.txns.clone().into_iter().enumerate() {
            for shadow in it.shadows(txn) {
                let stored = match self.start {
                    Start::Empty => 0,
                    Start::Written => it.length(shadow).into(),
                    Start::Asked => it.sent(shadow).count(),
                };
                let holder = state.containers[state.holder(shadow)].propose();
                (0..stored).for_each(|_| holder.append(shadow).expect("its origin is in the first epoch"));
            }
            if self.start == Start::Asked {
                state.controller.propose().statuses[txn] = Status::Preparing { vouched: true };
            }
        }
    }
}
