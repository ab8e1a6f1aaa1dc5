//! A worker whose commits begin its later transactions, and which fills one transaction while the last commits.
//!
//! The worker keeps a counter, and each transaction writes its next value. No position moves, as when only a timer has
//! fired, so the controller's check of positions (`group.rs`) cannot help: the worker's own rules must keep the values in
//! order. The controller runs ahead of its log, and a failover loses what is not durable, transactions' ids included.

use stateright::{Model, Property};

use crate::require;

pub const IN_ORDER: &str = "the committed values are 1, 2, 3 and so on";
pub const IDS_ARE_UNIQUE: &str = "no transaction is given to the worker and to a stranger";

pub const OVERLAPPED: &str = "a transaction that was filled during the last commit has committed";
pub const SPARE_COMMITTED: &str = "a transaction that a commit began has committed";
pub const SUCCESSOR_LOST: &str = "a failed commit has taken its successor with it";

/// The rules that can be taken out, one at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A receipt leaves only once the commit before it has been answered.
    OneCommitInFlight,
    FailureSpoilsSuccessor,
    /// The worker asks what is committed only while no commit is in flight.
    SettleBeforeRestoring,
    /// An answer that names a new transaction waits for that record too, though the decision is durable.
    BeginIsDurable,
}

#[derive(Clone, Copy, Debug)]
pub struct Overlap {
    pub txns: usize,
    pub without: Option<Rule>,
}

type TxnId = usize;

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Record {
    /// With the transaction whose commit began it, if one did. Its id is the number of such records before it.
    Begin(Option<TxnId>),
    Commit(TxnId, u8),
    Abort(TxnId),
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Work {
    txn: TxnId,
    value: u8,
    overlapped: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    log: Vec<Record>,
    durable: usize,
    /// `None` while only the store knows it.
    counter: Option<u8>,
    spare: Option<TxnId>,
    work: Option<Work>,
    in_flight: Option<Work>,
    /// Each may arrive at any time, and any number of times.
    requests: Vec<Work>,
    strangers: Option<TxnId>,
    has_lost_successor: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Restore,
    Fill,
    StartCommit,
    HearAnswer,
    /// The stage gives up its open work.
    Abort,
    Handle(usize),
    TimeOut(TxnId),
    StrangerBegins,
    SyncOne,
    FailOver,
}

impl State {
    fn begins(&self) -> impl Iterator<Item = (usize, Option<TxnId>)> {
        self.log.iter().enumerate().filter_map(|(at, record)| match *record {
            Record::Begin(after) => Some((at, after)),
            _ => None,
        })
    }

    /// A call of its own, which is answered once it is durable.
    fn begin(&mut self, limit: usize) -> Option<TxnId> {
        let txn = self.begins().count();
        require(txn < limit)?;
        self.log.push(Record::Begin(None));
        self.durable = self.log.len();
        Some(txn)
    }

    /// Where its decision is in the log, and whether that is a commit.
    fn decision(&self, txn: TxnId) -> Option<(usize, bool)> {
        self.log.iter().enumerate().find_map(|(at, record)| match *record {
            Record::Commit(it, _) if it == txn => Some((at, true)),
            Record::Abort(it) if it == txn => Some((at, false)),
            _ => None,
        })
    }

    /// The transaction that this one's commit began, and where that is in the log.
    fn begun_by(&self, txn: TxnId) -> Option<(TxnId, usize)> {
        self.begins().enumerate().find_map(|(id, (at, after))| (after == Some(txn)).then_some((id, at)))
    }

    fn values(&self) -> impl Iterator<Item = u8> {
        self.log[..self.durable].iter().filter_map(|record| match *record {
            Record::Commit(_, value) => Some(value),
            _ => None,
        })
    }

    fn has_committed(&self, txn: TxnId) -> bool {
        self.decision(txn).is_some_and(|(at, is_commit)| is_commit && at < self.durable)
    }
}

impl Overlap {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn handle(&self, state: &mut State, Work { txn, value, .. }: Work) {
        if state.decision(txn).is_none() {
            state.log.push(Record::Commit(txn, value));
        }
        let is_committed = state.decision(txn).is_some_and(|(_, is_commit)| is_commit);
        if is_committed && state.begun_by(txn).is_none() && state.begins().count() < self.txns {
            state.log.push(Record::Begin(Some(txn)));
        }
    }

    fn hear_answer(&self, state: &mut State) -> Option<()> {
        let txn = state.in_flight.take()?.txn;
        let (at, is_commit) = state.decision(txn)?;
        require(at < state.durable)?;
        if let Some((next, at)) = state.begun_by(txn) {
            require(at < state.durable || !self.has(Rule::BeginIsDurable))?;
            state.spare = Some(next);
        }
        if !is_commit {
            state.counter = None;
            if self.has(Rule::FailureSpoilsSuccessor) {
                state.has_lost_successor |= state.work.take().is_some();
            }
        }
        Some(())
    }
}

impl Model for Overlap {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Restore, Fill, StartCommit, HearAnswer, Abort, StrangerBegins, SyncOne, FailOver]);
        actions.extend((0..state.requests.len()).map(Handle));
        actions.extend((0..state.begins().count()).map(TimeOut));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let state = &mut next;
        match action {
            Action::Restore => {
                require(state.counter.is_none())?;
                require(state.in_flight.is_none() || !self.has(Rule::SettleBeforeRestoring))?;
                state.durable = state.log.len();
                state.counter = Some(state.values().last().unwrap_or(0));
            }
            Action::Fill => {
                require(state.work.is_none())?;
                let value = state.counter? + 1;
                let txn = state.spare.take().or_else(|| state.begin(self.txns))?;
                state.counter = Some(value);
                state.work = Some(Work { txn, value, overlapped: state.in_flight.is_some() });
            }
            Action::StartCommit => {
                require(state.in_flight.is_none() || !self.has(Rule::OneCommitInFlight))?;
                let work = state.work.take()?;
                state.requests.push(work);
                state.in_flight = Some(work);
            }
            Action::HearAnswer => self.hear_answer(state)?,
            Action::Abort => (state.work, state.counter) = (None, None),
            Action::Handle(request) => self.handle(state, state.requests[request]),
            Action::TimeOut(txn) => {
                require(state.decision(txn).is_none())?;
                state.log.push(Record::Abort(txn));
            }
            Action::StrangerBegins => {
                require(state.strangers.is_none())?;
                state.strangers = Some(state.begin(self.txns)?);
            }
            Action::SyncOne => {
                require(state.durable < state.log.len())?;
                state.durable += 1;
            }
            Action::FailOver => state.log.truncate(state.durable),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        type Promise = Property<Overlap>;
        vec![
            Promise::always(IN_ORDER, |_, state| state.values().zip(1..).all(|(value, due)| value == due)),
            Promise::always(IDS_ARE_UNIQUE, |_, state| {
                let used = state.work.iter().chain(&state.requests).map(|work| work.txn);
                used.chain(state.spare).all(|txn| Some(txn) != state.strangers)
            }),
            Promise::sometimes(OVERLAPPED, |_, state| {
                state.requests.iter().any(|work| work.overlapped && state.has_committed(work.txn))
            }),
            Promise::sometimes(SPARE_COMMITTED, |_, state| {
                state
                    .begins()
                    .enumerate()
                    .any(|(txn, (_, after))| after.is_some() && state.has_committed(txn))
            }),
            Promise::sometimes(SUCCESSOR_LOST, |_, state| state.has_lost_successor),
        ]
    }
}
