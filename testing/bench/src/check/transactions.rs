//! Settles each transaction's outcome.
//!
//! One whose workers all asked to commit, and never heard, counts as committed if anyone saw any of its output. It
//! must then be whole. If nobody did, it counts as aborted, and its input must have been done again.

use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Breach, Findings};
use crate::history::{Answer, Attempt, AttemptId, Ending, History, Reading, Request};

pub struct Txn {
    /// One for each worker that took part.
    pub attempts: Vec<Attempt>,
    pub committed: bool,
}

impl Txn {
    pub fn name(&self) -> String {
        let Attempt { id, txn, stage, .. } = self.attempts[0];
        format!("transaction {} (stage {stage}, attempt {})", txn.unwrap_or_default(), id.0)
    }
}

pub struct Transactions {
    all: Vec<Txn>,
    /// Indexes into `all`, by attempt.
    by_attempt: FxHashMap<u32, usize>,
}

impl Transactions {
    pub fn settle(history: &History, findings: &Findings) -> Self {
        let mut attempts = history.attempts.clone();
        excuse_unreplaced(&mut attempts, history.notes.ending);
        attempts.sort_by_key(|attempt| attempt.txn);
        let origins =
            |reading: &Reading| reading.events().map(|seen| seen.origin.0).collect::<FxHashSet<_>>();
        let visible = history.readings.par_iter().flat_map_iter(origins).collect();
        let shared = attempts.chunk_by(|a, b| a.txn.is_some() && a.txn == b.txn);
        let all: Vec<_> = shared.map(|attempts| settle(attempts, &visible, findings)).collect();
        let indexes = all.iter().enumerate();
        let by_attempt =
            indexes.flat_map(|(index, txn)| txn.attempts.iter().map(move |a| (a.id.0, index))).collect();
        Self { all, by_attempt }
    }

    pub fn index_of(&self, attempt: AttemptId) -> Option<usize> {
        self.by_attempt.get(&attempt.0).copied()
    }

    pub fn of(&self, attempt: AttemptId) -> Option<&Txn> {
        self.index_of(attempt).map(|index| &self.all[index])
    }

    pub fn all(&self) -> &[Txn] {
        &self.all
    }

    pub fn into_all(self) -> Vec<Txn> {
        self.all
    }
}

/// The end of a run sends every abandoned commit. If its worker's replacement had taken no input by then, it may not
/// have joined, and the store may answer as it would any other commit.
fn excuse_unreplaced(attempts: &mut [Attempt], ending: Option<Ending>) {
    attempts.sort_by_key(|attempt| (attempt.stage, attempt.worker, attempt.id.0));
    for of_worker in attempts.chunk_by_mut(|a, b| (a.stage, a.worker) == (b.stage, b.worker)) {
        let last = of_worker.last_mut().expect("no chunk is empty");
        if last.request == Request::LateCommit
            && ending.is_some_and(|end| !end.drained && last.answered >= end.at)
        {
            last.request = Request::Commit;
        }
    }
}

fn settle(attempts: &[Attempt], visible: &FxHashSet<u32>, findings: &Findings) -> Txn {
    let told_committed =
        |a: &Attempt| matches!(a.request, Request::Commit | Request::LateCommit) && a.answer == Answer::Ok;
    let told = attempts.iter().any(told_committed);
    let possible = attempts.iter().all(|a| a.request == Request::Commit && a.answer != Answer::Refused);
    let seen = attempts.iter().any(|attempt| visible.contains(&attempt.id.0));
    let txn = Txn { attempts: attempts.to_vec(), committed: possible && (told || seen) };
    if told && !possible {
        let why = "committed, though a worker abandoned it, aborted it, did not finish it or was refused";
        findings.add(Breach::WrongOutcome, || format!("{} {why}", txn.name()));
    }
    if attempts.iter().any(|a| a.request == Request::LateCommit && a.answer == Answer::Unknown) {
        findings
            .add(Breach::WrongOutcome, || format!("the commit of abandoned {} was not refused", txn.name()));
    }
    txn
}
