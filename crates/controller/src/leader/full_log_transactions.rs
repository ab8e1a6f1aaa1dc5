//! Ends transactions and sweeps their events away while the controller's log is full, since they may be what fills storage.
//!
//! The cluster's clock stops meanwhile, so the leader counts the time itself. A transaction is spared if it has asked to
//! commit or to be renewed, and only the full log stood in the way.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anabranch_ledger::ReserveBackoff;
use anabranch_model::{AbortReason, TxnId};
use anabranch_wire::calls::control::ControlCall;

use super::Leader;
use super::log_space::Room;
use crate::state::Record;

#[derive(Default)]
pub struct FullLogTransactions {
    /// Every open transaction has had at least so much time that the cluster's clock does not show.
    uncounted: Duration,
    spared: BTreeSet<TxnId>,
    last_round: Option<Instant>,
    reserve: ReserveBackoff,
    /// The last round ran out of time, so the next needs no new turn.
    keeps_turn: bool,
}

impl FullLogTransactions {
    /// For a call that may give a transaction a new deadline.
    pub fn restart_count(&mut self) {
        self.uncounted = Duration::ZERO;
    }
}

impl Leader {
    /// For a call that the log has no room for.
    pub(super) fn spare_transaction_of(&mut self, call: &ControlCall) {
        let txn = match call {
            ControlCall::Renew(call) => call.request.txn,
            ControlCall::HandIn(call) => call.request.txn,
            ControlCall::Commit(call) => call.request.txn,
            ControlCall::CommitParts(call) => call.request.txn,
            ControlCall::CommitAndBegin(call) => call.request.commit.txn,
            _ => return,
        };
        if self.state().transactions.get(txn).is_ok() {
            self.full_log_transactions.spared.insert(txn);
        }
    }

    /// Is called once in each tick.
    pub(super) fn end_transactions_on_a_full_log(&mut self) {
        let (this, settings) = (&mut self.full_log_transactions, &self.context.settings);
        let (state, is_full) = (self.journal.state(), self.journal.is_full());
        if !is_full {
            this.restart_count();
            this.reserve.reset();
        } else if self.hosts.placer.is_reachable() {
            this.uncounted += settings.tick;
        }
        if this.last_round.is_some_and(|last| self.now < last + settings.sweep_interval) {
            return;
        }
        this.last_round = Some(self.now);
        this.spared.retain(|&txn| state.transactions.get(txn).is_ok());
        if !is_full {
            return;
        }
        // The clock may have run for most of the first tick.
        let due = state.transactions.due_by(self.uptime + this.uncounted.saturating_sub(settings.tick));
        let due = Vec::from_iter(due.filter(|txn| !this.spared.contains(txn)));
        let forget_before = self.uptime - settings.outcome_memory;
        let has_work = !due.is_empty() || state.admit_sweep(forget_before).is_some();
        if !has_work || !self.has_room(Room::Spare) {
            return;
        }
        let this = &mut self.full_log_transactions;
        if !std::mem::take(&mut this.keeps_turn) && !this.reserve.take_turn(self.now) {
            return;
        }
        self.start_time_slice();
        for txn in due {
            self.context.env.count("transaction_timed_out");
            self.propose(Record::Abort(txn, AbortReason::TimedOut));
            if self.is_out_of_time() {
                self.full_log_transactions.keeps_turn = true;
                return;
            }
        }
        self.propose_any(self.state().admit_sweep(forget_before));
    }
}
