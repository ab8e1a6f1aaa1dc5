//! How long a commit's work may wait to be batched with others': a small share of the transaction's age.
//!
//! A wide commit sends an order to nearly every host, and each call costs the leader's machine more than the order's
//! bytes. Events that have been in a transaction for ten seconds lose little by a further 200 ms, while those of a short
//! one wait for next to nothing. The time counts from the last batch, so in a quiet cluster nothing waits at all.

use std::time::Duration;

use anabranch_model::{CommitNumber, TxnId};
use anabranch_wire::calls::control::ControlCall;
use anabranch_wire::calls::orders::Order;
use rustc_hash::FxHashMap;

use crate::state::State;
use crate::tuning::{
    DECISION_LINGER_DIVISOR, LONGEST_COUNTED_AGE, MERGE_LINGER_DIVISOR, SHORT_TRANSACTION, SHORTEST_LINGER,
};

/// How soon some orders should leave. Sooner is less, and a batch has the least of its orders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Departure {
    /// Even while earlier calls are unanswered.
    Pipelined,
    /// As soon as the container has no call to answer, or is slow to answer one.
    Prompt,
    /// As soon as it has no call to answer. Nobody waits for them, so they are not worth repeating a slow call's orders.
    Unhurried,
    /// This long after the last round of such calls.
    Lingering(Duration),
}

/// Works out a commit's departure once for all its merges.
pub struct Departures<'a> {
    state: &'a State,
    of_commits: FxHashMap<CommitNumber, Departure>,
}

impl<'a> Departures<'a> {
    pub fn new(state: &'a State) -> Self {
        Self { state, of_commits: FxHashMap::default() }
    }

    pub fn of(&mut self, order: &Order) -> Departure {
        let work_out = || Departure::of(order, self.state);
        match order {
            Order::Merge { commit, .. } => *self.of_commits.entry(*commit).or_insert_with(work_out),
            _ => work_out(),
        }
    }
}

impl Departure {
    fn of(order: &Order, state: &State) -> Self {
        let (age, is_awaited) = match order {
            Order::Merge { pieces, .. } => state.age_of_merging(pieces[0].shadow.txn),
            Order::Sweep(_) => return Self::Unhurried,
            _ => return Self::Prompt,
        };
        match is_awaited {
            _ if age < SHORT_TRANSACTION => Self::Pipelined,
            true => Self::Prompt,
            false => Self::Lingering(age.min(LONGEST_COUNTED_AGE) / MERGE_LINGER_DIVISOR),
        }
    }
}

/// How long after the last write to the log the records of this call may wait. Only a worker's commit may, since a
/// worker has chosen its interval, and any other transaction's age says nothing of its caller's hurry.
pub fn log_linger(call: &ControlCall, state: &State) -> Duration {
    let of = |txn: TxnId| state.age_of_workers(txn).unwrap_or_default();
    let age = match call {
        ControlCall::Commit(call) => of(call.request.txn),
        ControlCall::CommitAndBegin(call) => of(call.request.commit.txn),
        _ => Duration::ZERO,
    };
    let linger = age.min(LONGEST_COUNTED_AGE) / DECISION_LINGER_DIVISOR;
    if linger < SHORTEST_LINGER { Duration::ZERO } else { linger }
}
