//! How far a long command has come, for whoever cares to look.

use std::fmt::Display;
use std::sync::Arc;

use parking_lot::Mutex;

#[derive(Clone, Default)]
pub struct Progress(Arc<Mutex<Step>>);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Step {
    /// Such as "copying events".
    pub doing: String,
    pub done_bytes: u64,
    /// 0 if the step has no measure.
    pub total_bytes: u64,
    /// For nodes, which may never come.
    pub is_waiting: bool,
}

impl Progress {
    pub fn step(&self) -> Step {
        self.0.lock().clone()
    }

    pub(crate) fn begin(&self, doing: impl Into<String>, total_bytes: u64) {
        *self.0.lock() = Step { doing: doing.into(), total_bytes, ..Step::default() };
    }

    pub(crate) fn wait_for(&self, what: impl Display) {
        *self.0.lock() = Step { doing: format!("waiting for {what}"), is_waiting: true, ..Step::default() };
    }

    pub(crate) fn advance(&self, bytes: usize) {
        self.0.lock().done_bytes += bytes as u64;
    }
}
