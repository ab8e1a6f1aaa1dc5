//! The promises about transactions: whole or absent, side by side, in one order, and with one outcome.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_client::{SegmentId, TxnId};

use super::history::{History, Stored, Transaction};
use super::{Promise, Verdict};
use crate::record::{Answer, Call, Request};

/// The default of `--outcome-memory`.
const OUTCOME_MEMORY_US: u64 = 600_000_000;

pub fn judge(history: &History, verdict: &mut Verdict) {
    let mut numbered = BTreeMap::new();
    for (&txn, transaction) in &history.transactions {
        let stored: Vec<_> = transaction.events.iter().filter_map(|id| history.stored.get(id)).collect();
        verdict.require(
            stored.is_empty() || stored.len() == transaction.events.len(),
            Promise::Whole,
            || {
                format!(
                    "{txn:?} has {} of its {} events in the store",
                    stored.len(),
                    transaction.events.len()
                )
            },
        );
        judge_outcome(txn, transaction, &stored, verdict);
        judge_repeats(history, txn, transaction, !stored.is_empty(), verdict);
        judge_memory(history, txn, transaction, verdict);
        if let Some(number) = stored.first().and_then(|stored| stored.event.commit) {
            let other = numbered.insert(number, txn);
            verdict.require(other.is_none(), Promise::CommitOrder, || {
                format!("{txn:?} and {other:?} share {number:?}")
            });
        }
    }
    let mut segments = BTreeMap::<SegmentId, Vec<&Stored>>::new();
    history
        .lanes
        .values()
        .flatten()
        .for_each(|stored| segments.entry(stored.segment).or_default().push(stored));
    for segment in segments.values_mut() {
        segment.sort_by_key(|stored| stored.event.offset);
        judge_segment(history, segment, verdict);
    }
}

fn judge_outcome(txn: TxnId, transaction: &Transaction, stored: &[&Stored], verdict: &mut Verdict) {
    let calls = &transaction.calls;
    let told = calls
        .iter()
        .map(|call| call.answer)
        .filter(|answer| matches!(answer, Answer::Committed(_) | Answer::Aborted));
    let told: BTreeSet<_> = told.collect();
    let shown = stored.iter().filter_map(|stored| stored.event.commit.map(Answer::Committed));
    let numbers: BTreeSet<_> =
        told.iter().copied().filter(|&answer| answer != Answer::Aborted).chain(shown).collect();
    let evidence =
        || format!("{txn:?} has {} events in the store, as {numbers:?}, after {calls:?}", stored.len());

    verdict.require(told.len() <= 1 && numbers.len() <= 1, Promise::OneOutcome, evidence);
    if numbers.is_empty() && stored.is_empty() {
        return;
    }
    verdict.require(
        stored.is_empty() || !told.contains(&Answer::Aborted),
        Promise::AbortedNeverAppears,
        evidence,
    );
    let commits: Vec<_> =
        calls.iter().filter(|call| call.request == Request::Commit(txn)).map(|call| call.answer).collect();
    verdict.require(!transaction.doomed && !commits.is_empty(), Promise::OnlyRightfulCommits, evidence);
    let denied = !commits.is_empty() && commits.iter().all(|&answer| answer == Answer::NotApplied);
    verdict.require(!denied && !commits.contains(&Answer::Refused), Promise::ErrorsAreTrue, evidence);
}

/// A commit that is asked for again answers for the earlier requests too. So if the last is "not applied", none was.
fn judge_repeats(
    history: &History,
    txn: TxnId,
    transaction: &Transaction,
    is_stored: bool,
    verdict: &mut Verdict,
) {
    // Several workers may commit one transaction, and each knows only of its own requests.
    if transaction.events.iter().any(|id| history.given[id].source.is_some()) {
        return;
    }
    let mut commits: Vec<_> =
        transaction.calls.iter().filter(|call| call.request == Request::Commit(txn)).collect();
    commits.sort_by_key(|call| call.asked);
    if let [.., earlier, last] = commits[..] {
        let how = format!("after {}", super::describe_answer(earlier.answer));
        verdict.count("commits asked again", &how, 1);
        verdict.require(!is_stored || last.answer != Answer::NotApplied, Promise::ErrorsAreTrue, || {
            format!("{txn:?} is in the store after {commits:?}")
        });
    }
}

/// Once told, an outcome is told again, for as long as is promised.
fn judge_memory(history: &History, txn: TxnId, transaction: &Transaction, verdict: &mut Verdict) {
    let answered =
        |wanted: fn(Answer) -> bool| transaction.calls.iter().filter(move |call| wanted(call.answer));
    let told = answered(|answer| matches!(answer, Answer::Committed(_) | Answer::Aborted))
        .min_by_key(|call| call.answered);
    for call in answered(|answer| matches!(answer, Answer::Open | Answer::Committing)) {
        verdict.require(told.is_none_or(|told| told.answered >= call.asked), Promise::OneOutcome, || {
            format!("{call:?} follows {told:?}")
        });
    }
    // A transaction ends, and its outcome starts to age, no earlier than this, give or take the call that began it.
    let written = transaction.events.iter().map(|&id| history.written_at(id));
    let Some(began) = written.chain(transaction.calls.iter().map(|call| call.asked)).min() else { return };
    for Call { answered, .. } in answered(|answer| answer == Answer::Forgotten) {
        let age_us = answered.0.saturating_sub(began.0);
        verdict.require(age_us >= OUTCOME_MEMORY_US * 9 / 10, Promise::OutcomeRemembered, || {
            format!("{txn:?} was forgotten at {answered:?}, after {} s", age_us / 1_000_000)
        });
    }
}

fn judge_segment(history: &History, segment: &[&Stored], verdict: &mut Verdict) {
    for stored in segment {
        let given = history.given.get(&stored.event.id);
        let is_transacted = given.is_some_and(|given| given.txn.is_some() || given.source.is_some());
        let agrees = stored.event.commit.is_some() == is_transacted;
        verdict
            .require(agrees, Promise::Intact, || format!("{stored:?} is wrong about being in a transaction"));
    }
    let (mut met, mut latest) = (BTreeSet::new(), None);
    for run in segment.chunk_by(|a, b| history.txn_of(a.event.id) == history.txn_of(b.event.id)) {
        let (first, Some(txn)) = (run[0], history.txn_of(run[0].event.id)) else { continue };
        if !met.insert(txn) {
            verdict.fail(Promise::SideBySide, || format!("{txn:?} resumes at {first:?}"));
            continue;
        }
        verdict.require(latest < first.event.commit, Promise::CommitOrder, || {
            format!("{first:?} follows {latest:?}")
        });
        latest = first.event.commit;
    }
}
