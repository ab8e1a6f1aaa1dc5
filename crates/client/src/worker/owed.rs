//! Input whose commit was lost without the caller's being told so. A worker leaves with success only once all of it is
//! known to be committed.

use std::collections::BTreeSet;

use anabranch_model::Error;

use super::inputs::Positions;
use crate::Timer;
use crate::state::StateStore;

/// What one transaction has been given.
#[derive(Clone)]
pub struct Input {
    pub read_to: Positions,
    /// No position shows these.
    pub timers: Vec<Timer>,
}

#[derive(Default)]
pub struct Owed {
    /// Why the latest commit was lost.
    error: Option<Error>,
    read_to: Vec<Positions>,
    timers: BTreeSet<Timer>,
}

impl Owed {
    pub fn add(&mut self, error: &Error, Input { read_to, timers }: Input) {
        self.on_position(&read_to);
        self.read_to.push(read_to);
        self.timers.extend(timers);
        self.error = Some(error.clone());
    }

    pub fn on_commit(&mut self, input: &Input) {
        self.on_position(&input.read_to);
        input.timers.iter().for_each(|timer| _ = self.timers.remove(timer));
    }

    pub fn on_position(&mut self, committed: &Positions) {
        self.read_to.retain(|read_to| committed.may_be_behind(read_to));
    }

    /// A timer may since have been cancelled, or have fired in another worker. Only the changelog tells.
    pub async fn forget_ended_timers(&mut self, state: &mut StateStore) {
        if !self.timers.is_empty() && state.has_committed_any(&self.timers).await == Ok(false) {
            self.timers.clear();
        }
    }

    /// `None` if nothing is owed.
    pub fn error(&self) -> Option<Error> {
        self.error.clone().filter(|_| !self.read_to.is_empty() || !self.timers.is_empty())
    }
}
