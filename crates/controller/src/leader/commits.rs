//! Sees each commit through verifying and carrying to its decision, and tells its outcome.
//!
//! None of this is logged. Verifying and carrying can be repeated, so a new leader does them again, without
//! the vouchers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use anabranch_model::{AbortReason, ContainerId, Error, Participant, Result, StreamId, TxnId};
use anabranch_platform::{Task, Timing};
use anabranch_wire::calls::control::{Commit, GetOutcome};
use anabranch_wire::calls::orders::{Carry, FalseReceipt, Piece, Verify};
use anabranch_wire::rpc::Responder;
use anabranch_wire::voucher::{Voucher, VoucherKey};

use super::Leader;
use super::backlog::Job;
use crate::state::{Carried, Change, Record, Step};

#[derive(Default)]
pub struct Commits {
    /// Of the host that last said that it serves each container.
    voucher_keys: BTreeMap<ContainerId, VoucherKey>,
    preparations: BTreeMap<TxnId, Preparation>,
    awaiting_publication: BTreeMap<StreamId, BTreeSet<TxnId>>,
    /// Commits that a scale has sent back to carry again, or woken when there was no time for them. The stream's next
    /// scale waits for them, and they wait only for scales that have begun, so neither starves and there is no cycle.
    overtaken: BTreeSet<(StreamId, TxnId)>,
    /// Each with the time at which it asked.
    callers: BTreeMap<TxnId, Vec<(Responder<Commit>, Instant)>>,
    /// Those who asked for the outcome of a transaction that was being merged.
    askers: BTreeMap<TxnId, Vec<Responder<GetOutcome>>>,
}

#[derive(Default)]
struct Preparation {
    /// Shadows to verify and carries to finish.
    outstanding: usize,
    carrying: Vec<Task>,
    carried: Vec<Carried>,
    carried_in: BTreeSet<StreamId>,
}

impl Commits {
    pub fn note_voucher_key(&mut self, container: ContainerId, key: VoucherKey) {
        self.voucher_keys.insert(container, key);
    }

    pub fn await_outcome(&mut self, txn: TxnId, responder: Responder<Commit>, now: Instant) {
        self.callers.entry(txn).or_default().push((responder, now));
    }

    pub fn await_merges(&mut self, txn: TxnId, responder: Responder<GetOutcome>) {
        self.askers.entry(txn).or_default().push(responder);
    }

    pub fn holds_back_scale(&self, stream: StreamId) -> bool {
        self.overtaken.range((stream, TxnId(0))..(stream.next(), TxnId(0))).next().is_some()
    }

    pub fn drop_callers(&mut self) {
        self.callers.clear();
        self.askers.clear();
    }
}

impl Leader {
    pub(super) fn resume_commits(&mut self) {
        let open = self.state().transactions.iter();
        let open: Vec<(_, Vec<_>)> =
            open.map(|(txn, it)| (txn, it.receipts.keys().copied().collect())).collect();
        for (txn, participants) in open.into_iter().filter(|(_, participants)| !participants.is_empty()) {
            self.around.env.count("commit_resumed");
            participants.into_iter().for_each(|participant| self.verify(txn, participant, None));
            self.take_step(txn);
        }
    }

    /// Has containers check a receipt that has been handed in, unless its voucher makes that needless.
    pub(super) fn verify(&mut self, txn: TxnId, participant: Participant, voucher: Option<Voucher>) {
        let state = self.journal.state();
        let Ok(transaction) = state.transactions.get(txn) else { return };
        let receipt = &transaction.receipts[&participant];
        let preparation = self.commits.preparations.entry(txn).or_default();
        if voucher.is_some() {
            if voucher == state.voucher_for(txn, receipt, &self.commits.voucher_keys) {
                return;
            }
            self.around.env.count("voucher_did_not_add_up");
        }
        for (container, shadow, length) in state.unsealed_shadows(txn, receipt) {
            self.couriers.verify(container, shadow, length);
            preparation.outstanding += 1;
        }
    }

    pub(super) fn note_verified(&mut self, request: &Verify, false_receipts: &[TxnId]) {
        false_receipts.iter().for_each(|&txn| self.refuse(txn, AbortReason::FalseReceipt));
        for shadows in request.shadows.chunk_by(|a, b| a.0.txn == b.0.txn) {
            self.note_done(shadows[0].0.txn, shadows.len());
        }
    }

    pub(super) fn note_carried(
        &mut self,
        txn: TxnId,
        carry: Carry,
        answer: Result<Result<Vec<Piece>, FalseReceipt>>,
    ) {
        let answer = answer.inspect_err(|error| tracing::warn!(%txn, %error, "cannot carry"));
        match (answer, self.commits.preparations.get_mut(&txn)) {
            (Ok(Ok(pieces)), Some(preparation)) => preparation.carried.push((carry, pieces)),
            (Err(Error::TooLarge { .. }), Some(_)) => self.refuse(txn, AbortReason::EventTooLarge),
            _ => self.refuse(txn, AbortReason::FalseReceipt),
        }
        self.note_done(txn, 1);
    }

    fn refuse(&mut self, txn: TxnId, reason: AbortReason) {
        if let Some(abort) = self.state().admit_refusal(txn, reason) {
            self.around.env.count("receipt_refused");
            self.propose(abort);
        }
    }

    fn note_done(&mut self, txn: TxnId, count: usize) {
        if let Some(preparation) = self.commits.preparations.get_mut(&txn) {
            preparation.outstanding -= count;
            self.take_step(txn);
        }
    }

    pub(super) fn wake_commits(&mut self, stream: StreamId) {
        for txn in self.commits.awaiting_publication.remove(&stream).into_iter().flatten() {
            let has_stepped = self.take_step(txn);
            if let Some(preparation) = self.commits.preparations.get_mut(&txn).filter(|_| !has_stepped) {
                preparation.carried_in.insert(stream);
                self.commits.overtaken.insert((stream, txn));
            }
        }
    }

    /// Returns `false` if there is no time, and the step has been left for a later turn.
    pub(super) fn take_step(&mut self, txn: TxnId) -> bool {
        let is_out_of_time = self.is_out_of_time();
        match self.journal.state().transactions.owner(txn).filter(|_| is_out_of_time) {
            Some(owner) => self.backlog.add_job(owner, Job::Commit(txn)),
            None => self.take_step_now(txn),
        }
        !is_out_of_time
    }

    pub(super) fn take_step_now(&mut self, txn: TxnId) {
        let state = self.journal.state();
        let is_complete = state.transactions.get(txn).is_ok_and(|transaction| transaction.is_complete());
        let is_ready = |preparation: &&Preparation| is_complete && preparation.outstanding == 0;
        let Some(preparation) = self.commits.preparations.get(&txn).filter(is_ready) else { return };
        let step = state.next_step(txn, &preparation.carried, &self.bounds());
        let Commits { preparations, overtaken, awaiting_publication, .. } = &mut self.commits;
        let preparation = preparations.get_mut(&txn).expect("it was just found");
        if !matches!(step, Step::Decide(_)) && !preparation.carried_in.is_empty() {
            self.around.env.count("carry_overtaken");
            overtaken.extend(preparation.carried_in.iter().map(|&stream| (stream, txn)));
        }
        match step {
            Step::AwaitPublication(stream) => {
                self.around.env.count("commit_awaited_publication");
                awaiting_publication.entry(stream).or_default().insert(txn);
            }
            Step::Carry(carries) => {
                self.around.env.count("commit_carried");
                let targets = carries.iter().filter_map(|carry| state.streams.segment(carry.targets[0].id));
                preparation.carried_in.extend(targets.map(|life| life.stream));
                preparation.outstanding = carries.len();
                preparation.carrying =
                    carries.into_iter().map(|carry| self.couriers.carry(txn, carry)).collect();
            }
            Step::Decide(record) => {
                if let Record::Abort(_, AbortReason::PositionConflict) = record {
                    self.around.env.count("position_conflict");
                }
                let scales = self.scales_awaiting(txn);
                self.propose(record);
                self.drop_preparation(txn);
                scales.into_iter().for_each(|stream| self.scale_with_load(stream));
            }
        }
    }

    fn drop_preparation(&mut self, txn: TxnId) {
        for stream in self.commits.preparations.remove(&txn).into_iter().flat_map(|it| it.carried_in) {
            if self.commits.overtaken.remove(&(stream, txn)) {
                self.changes.push_back((Change::Stream(stream), false));
            }
        }
    }

    /// A last merge proves that the decision is durable, so that answer does not wait for the log.
    pub(super) fn announce_outcome(&mut self, txn: TxnId, is_certain: bool) {
        self.drop_preparation(txn);
        for asker in self.commits.askers.remove(&txn).into_iter().flatten() {
            self.journal.answer(asker, self.state().transactions.status(txn));
        }
        let Some(callers) = self.commits.callers.remove(&txn) else { return };
        let outcome = self.state().transactions.outcome(txn).expect("it has ended");
        let env = self.around.env.clone();
        let tell = move || {
            for (responder, asked) in callers {
                responder.finish(outcome.clone());
                env.vitals().time(Timing::Commit, env.now() - asked);
            }
        };
        if is_certain { tell() } else { self.journal.when_durable(tell) }
    }
}
