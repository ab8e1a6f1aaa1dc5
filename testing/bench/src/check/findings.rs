//! What the checker found: for each kind of breach, how often, and a few cases in full.

use std::collections::BTreeMap;

use parking_lot::Mutex;

const CASES_KEPT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Breach {
    Lost,
    Doubled,
    Reordered,
    Damaged,
    /// An event that nobody wrote there.
    Foreign,
    /// Part of a transaction that did not commit.
    Uncommitted,
    HalfApplied,
    Interleaved,
    /// Segments disagree on the order of transactions.
    Tangled,
    SplitByCut,
    /// A transaction both committed and did not, or committed after it was abandoned.
    WrongOutcome,
    Unacknowledged,
    WrongBalance,
    /// An output was made from a count or a sum that had drifted.
    WrongState,
    /// Retention kept an event too long. That misses a bound, but breaks no promise.
    Overkept,
}

#[derive(Default)]
pub struct Findings(Mutex<BTreeMap<Breach, (u64, Vec<String>)>>);

impl Findings {
    pub fn add(&self, breach: Breach, describe: impl FnOnce() -> String) {
        let mut found = self.0.lock();
        let (count, cases) = found.entry(breach).or_default();
        *count += 1;
        if cases.len() < CASES_KEPT {
            cases.push(describe());
        }
    }

    pub fn waive(&self, breaches: &[Breach]) {
        self.0.lock().retain(|breach, _| !breaches.contains(breach));
    }

    pub fn violations(&self) -> Vec<String> {
        self.describe(|breach| breach != Breach::Overkept)
    }

    pub fn misses(&self) -> Vec<String> {
        self.describe(|breach| breach == Breach::Overkept)
    }

    #[cfg(test)]
    pub fn breaches(&self) -> Vec<Breach> {
        self.0.lock().keys().copied().collect()
    }

    fn describe(&self, wanted: impl Fn(Breach) -> bool) -> Vec<String> {
        let found = self.0.lock();
        let chosen = found.iter().filter(|(breach, _)| wanted(**breach));
        chosen
            .map(|(breach, (count, cases))| format!("{breach:?}, {count} times: {}", cases.join("; ")))
            .collect()
    }
}
