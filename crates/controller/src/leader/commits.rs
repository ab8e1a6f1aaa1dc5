//! Decides each transaction as soon as its receipts are in, and tells its outcome to those who are waiting for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anabranch_model::{AbortReason, CommitNumber, ContainerId, Result, TxnId};
use anabranch_platform::Timing;
use anabranch_wire::calls::control::{
    AwaitMerges, Commit, CommitAndBegin, CommitParts, Enlisted, GetOutcome,
};
use anabranch_wire::rpc::Responder;

use super::Leader;
use super::backlog::{Account, Job};
use super::quarantine::Suspect;
use crate::state::{Obstacle, Record};
use crate::tuning::STUCK_MERGE_DELAY;

#[derive(Default)]
pub struct Commits {
    blocked: BTreeMap<Obstacle, BTreeSet<TxnId>>,
    /// The undecided ones that have been let in to wait. They keep that place.
    have_waited: BTreeSet<TxnId>,
    /// Each with the time at which it asked.
    callers: BTreeMap<TxnId, Vec<(Caller, Instant)>>,
    pub askers: BTreeMap<TxnId, Vec<Responder<GetOutcome>>>,
    pub awaiting_merges: BTreeMap<TxnId, Vec<Responder<AwaitMerges>>>,
}

pub enum Caller {
    Commit(Responder<Commit>),
    CommitParts(Responder<CommitParts>),
    /// With the transaction that the call has begun.
    CommitAndBegin(Responder<CommitAndBegin>, Option<Enlisted>),
}

impl Caller {
    fn is_charged_to(&self, account: &Account) -> bool {
        match self {
            Self::Commit(responder) => responder.is_charged_to(account),
            Self::CommitParts(responder) => responder.is_charged_to(account),
            Self::CommitAndBegin(responder, _) => responder.is_charged_to(account),
        }
    }

    fn has_begun_another(&self) -> bool {
        matches!(self, Self::CommitAndBegin(_, Some(_)))
    }

    fn finish(self, outcome: Result<CommitNumber>) {
        match self {
            Self::Commit(responder) => responder.finish(outcome),
            Self::CommitParts(responder) => responder.finish(outcome),
            Self::CommitAndBegin(responder, begun) => responder.finish(outcome.map(|commit| (commit, begun))),
        }
    }
}

impl Commits {
    pub fn add_caller(&mut self, txn: TxnId, caller: Caller, now: Instant) {
        self.callers.entry(txn).or_default().push((caller, now));
    }

    pub fn drop_callers(&mut self) {
        let Self { blocked, have_waited, .. } = std::mem::take(self);
        *self = Self { blocked, have_waited, ..Self::default() };
    }

    pub fn drop_callers_of(&mut self, account: &Account) {
        self.callers.values_mut().for_each(|all| all.retain(|(it, _)| !it.is_charged_to(account)));
        self.askers.values_mut().for_each(|all| all.retain(|it| !it.is_charged_to(account)));
        self.awaiting_merges.values_mut().for_each(|all| all.retain(|it| !it.is_charged_to(account)));
    }
}

impl Leader {
    pub(super) fn resume_commits(&mut self) {
        let complete = self.state().transactions.iter().filter(|(_, transaction)| transaction.is_complete());
        for txn in Vec::from_iter(complete.map(|(txn, _)| txn)) {
            self.context.env.count("commit_resumed");
            self.decide(txn);
        }
    }

    pub(super) fn unblock_commits(&mut self, obstacle: Obstacle) {
        self.commits.blocked.remove(&obstacle).into_iter().flatten().for_each(|txn| self.decide(txn));
    }

    pub(super) fn unblock_commits_if_room(&mut self, container: ContainerId) {
        let with_room = self.commits.blocked.iter().filter_map(|(&obstacle, blocked)| {
            let Obstacle::Container(it, stream) = obstacle else { return None };
            (it == container && self.state().takes_merges(*blocked.first()?, stream, &self.bounds())(it))
                .then_some(obstacle)
        });
        for obstacle in Vec::from_iter(with_room) {
            self.unblock_commits(obstacle);
        }
    }

    /// Leaves it for a later turn if this one's time is up.
    pub(super) fn decide(&mut self, txn: TxnId) {
        match self.journal.state().transactions.owner(txn).filter(|_| self.is_out_of_time()) {
            Some(owner) => self.backlog.add_job(owner, Job::Commit(txn)),
            None => self.decide_now(txn),
        }
    }

    pub(super) fn decide_now(&mut self, txn: TxnId) {
        if self.salvage.is_some()
            || self.state().transactions.get(txn).is_err()
            || self.context.quarantine.begin(Suspect::Job(Job::Commit(txn)), self.now).is_err()
        {
            return;
        }
        let decision = self.state().decide(txn, &self.bounds());
        match decision.or_else(|obstacle| self.turn_away(txn, obstacle).ok_or(obstacle)) {
            Ok(record) => {
                if let Record::Abort(_, AbortReason::PositionConflict) = record {
                    self.context.env.count("position_conflict");
                }
                let scales = self.scales_awaiting(txn);
                self.propose(record);
                scales.into_iter().for_each(|stream| self.scale_with_load(stream));
            }
            Err(obstacle) => {
                self.context.env.count(match obstacle {
                    Obstacle::Container(..) => "commit_awaited_room",
                    Obstacle::Stream(_) => "commit_awaited_seals",
                });
                self.commits.blocked.entry(obstacle).or_default().insert(txn);
                self.commits.have_waited.insert(txn);
            }
        }
        self.context.quarantine.end();
    }

    /// Gives an abort if too many commits wait for a stream, and the wait may be endless.
    fn turn_away(&self, txn: TxnId, obstacle: Obstacle) -> Option<Record> {
        if self.commits.have_waited.contains(&txn) {
            return None;
        }
        let of_stream = self.commits.blocked.iter().filter(|(it, _)| it.stream() == obstacle.stream());
        let waiting = of_stream.map(|(_, blocked)| blocked.len() as u64).sum();
        let abort = self.state().admit_turning_away(txn, waiting, &self.bounds())?;
        let is_stuck = |(container, delay)| {
            delay > STUCK_MERGE_DELAY && self.state().queues.has_merges(container, obstacle.stream())
        };
        self.state().merge_delays(self.uptime).any(is_stuck).then_some(abort)
    }

    /// A merge proves that the decision is durable, so an answer that follows from one does not wait for the log.
    pub(super) fn announce_outcome(&mut self, txn: TxnId, is_certain: bool) {
        self.commits.have_waited.remove(&txn);
        for asker in self.commits.askers.remove(&txn).into_iter().flatten() {
            self.journal.answer(asker, self.state().transactions.status(txn));
        }
        if !self.state().transactions.is_merging(txn) {
            self.commits.blocked.retain(|_, blocked| !(blocked.remove(&txn) && blocked.is_empty()));
            for responder in self.commits.awaiting_merges.remove(&txn).into_iter().flatten() {
                self.journal.answer(responder, self.state().transactions.outcome(txn).expect("it has ended"));
            }
        }
        let Some(callers) = self.commits.callers.remove(&txn) else { return };
        let outcome = self.state().transactions.outcome(txn).expect("it has an outcome");
        let env = self.context.env.clone();
        let is_merging = self.state().transactions.is_merging(txn);
        // A merge proves nothing of a record that came after the decision.
        let is_certain = is_certain && !callers.iter().any(|(caller, _)| caller.has_begun_another());
        let tell = move || {
            if is_merging {
                env.count("commit_answered_before_its_merges");
            }
            for (responder, asked) in callers {
                responder.finish(outcome.clone());
                env.metrics().time(Timing::Commit, env.now() - asked);
            }
        };
        if is_certain { tell() } else { self.journal.when_durable(tell) }
    }

    /// The containers that are taking too long over their merges.
    pub(super) fn overdue_merges(&self) -> impl Iterator<Item = (ContainerId, Duration)> {
        self.state().merge_delays(self.uptime).filter(|(_, delay)| *delay > self.context.settings.rpc_timeout)
    }
}
