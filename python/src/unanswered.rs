//! The calls that the cluster has not answered, so that a program's own timeout makes no dead letter in an outage.
//!
//! A timeout around a thread, a task group or a shield does not have the call among its causes, and a thread does not
//! know which block it works for. So all of the process's calls count, except those that only wait for more input.

use std::collections::BTreeMap;
use std::sync::MutexGuard;
use std::time::{Duration, Instant};

use pyo3::prelude::*;

use crate::process::Process;

/// A bad event's own error may come while a call beside it is under way, but a healthy cluster answers far sooner than this.
const OVERDUE_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Unanswered {
    /// When each began to wait.
    waiting: BTreeMap<u64, (Instant, Awaited)>,
    /// Numbers the waits, the calls that were given up, and the watches, in the order of happening.
    last_number: u64,
    last_given_up: u64,
    last_given_up_overdue: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Awaited {
    Answer,
    /// A healthy cluster may have none for any length of time.
    Events,
}

impl Unanswered {
    fn of(process: &Process) -> MutexGuard<'_, Self> {
        process.unanswered.lock().expect("nothing panics with this lock")
    }

    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }
}

fn is_overdue((since, awaited): (Instant, Awaited), now: Instant) -> bool {
    awaited == Awaited::Answer && now >= since + OVERDUE_AFTER
}

/// One call's wait. Dropping it gives the call up.
pub struct Wait {
    process: &'static Process,
    number: u64,
}

impl Wait {
    pub fn begin(process: &'static Process, awaited: Awaited) -> Self {
        let mut calls = Unanswered::of(process);
        let number = calls.next_number();
        calls.waiting.insert(number, (process.env.now(), awaited));
        Self { process, number }
    }

    pub fn answered(self) {
        Unanswered::of(self.process).waiting.remove(&self.number);
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        let mut calls = Unanswered::of(self.process);
        let Some(wait) = calls.waiting.remove(&self.number) else { return };
        let number = if wait.1 == Awaited::Events { self.number } else { calls.next_number() };
        calls.last_given_up = calls.last_given_up.max(number);
        if is_overdue(wait, self.process.env.now()) {
            calls.last_given_up_overdue = number;
        }
    }
}

/// Tells of the calls that still wait, or have been given up since it was made. A read counts only if it began since then.
#[pyclass(frozen, module = "anabranch._native")]
pub struct CallWatch(u64);

#[pymethods]
impl CallWatch {
    #[new]
    fn new(py: Python<'_>) -> PyResult<Self> {
        Ok(Self(Unanswered::of(Process::current(py)?).next_number()))
    }

    fn is_any_unanswered(&self, py: Python<'_>) -> PyResult<bool> {
        let calls = Unanswered::of(Process::current(py)?);
        let counts =
            |(number, wait): (&u64, &(Instant, Awaited))| *number > self.0 || wait.1 == Awaited::Answer;
        Ok(calls.last_given_up > self.0 || calls.waiting.iter().any(counts))
    }

    fn is_any_overdue(&self, py: Python<'_>) -> PyResult<bool> {
        let process = Process::current(py)?;
        let (calls, now) = (Unanswered::of(process), process.env.now());
        Ok(calls.last_given_up_overdue > self.0 || calls.waiting.values().any(|wait| is_overdue(*wait, now)))
    }
}
