//! One key's state, as it changes hands between two workers while commits are late, lost or not yet merged.
//!
//! The state is a count, and each transaction adds one. None of them moves a position, as when only a timer has fired.
//! That is the hardest case, since the controller's check of positions then catches nothing.

use stateright::{Model, Property};

use crate::require;

pub const NO_DRIFT: &str = "each commit goes on from the state of the one before";
pub const CAME_BACK: &str = "a worker commits before and after another";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A restore reads up to a cut, which waits for the merges of all earlier commits.
    RestoreToACut,
    /// Changes reach the cache only when their commit is known.
    Overlay,
    /// A worker that gives up waiting for a commit ends that transaction, and learns its outcome.
    Settle,
    DropBeforeRelease,
    /// A worker uses no share until its release has been answered.
    AwaitRelease,
    AbortOnDismissal,
}

#[derive(Clone, Copy, Debug)]
pub struct KeyedState {
    pub txns: usize,
    pub without: Option<Rule>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    holder: usize,
    /// Each committed count, and who wrote it.
    changelog: Vec<(u8, usize)>,
    merged: usize,
    txns: Vec<Txn>,
    workers: [Worker; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Txn {
    worker: usize,
    count: u8,
    /// `None` while it is undecided.
    is_committed: Option<bool>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Worker {
    thinks_it_holds: bool,
    cache: Option<u8>,
    awaited: Option<usize>,
    has_release_in_flight: bool,
    /// It does not know that.
    is_dismissed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    HearOfGrant(usize),
    Restore(usize),
    AskToCommit(usize),
    StopWaiting(usize),
    AskToRelease(usize),
    Release(usize),
    Dismiss(usize),
    Decide { txn: usize, commits: bool },
    Merge,
}

impl KeyedState {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn act(&self, state: &mut State, action: Action) -> Option<()> {
        let State { holder, changelog, merged, txns, workers } = state;
        match action {
            Action::HearOfGrant(at) => {
                require(
                    *holder == at && !(workers[at].has_release_in_flight && self.has(Rule::AwaitRelease)),
                )?;
                workers[at].thinks_it_holds = true;
            }
            Action::Restore(at) => {
                require(workers[at].thinks_it_holds && workers[at].cache.is_none())?;
                require(*merged == changelog.len() || !self.has(Rule::RestoreToACut))?;
                workers[at].cache = Some(changelog[..*merged].last().map_or(0, |last| last.0));
            }
            Action::AskToCommit(at) => {
                let worker = &mut workers[at];
                require(worker.thinks_it_holds && worker.awaited.is_none() && !worker.is_dismissed)?;
                let count = worker.cache.filter(|_| txns.len() < self.txns)? + 1;
                if !self.has(Rule::Overlay) {
                    worker.cache = Some(count);
                }
                worker.awaited = Some(txns.len());
                txns.push(Txn { worker: at, count, is_committed: None });
            }
            Action::StopWaiting(at) => {
                let txn = &mut txns[workers[at].awaited.take()?];
                if self.has(Rule::Settle) {
                    txn.is_committed.get_or_insert(false);
                }
                if txn.is_committed == Some(true) {
                    workers[at].cache = Some(txn.count);
                }
            }
            Action::AskToRelease(at) => {
                let worker = &mut workers[at];
                require(worker.thinks_it_holds && worker.awaited.is_none())?;
                (worker.thinks_it_holds, worker.has_release_in_flight) = (false, true);
                worker.cache.take_if(|_| self.has(Rule::DropBeforeRelease));
            }
            Action::Release(at) => {
                require(*holder == at && std::mem::take(&mut workers[at].has_release_in_flight))?;
                *holder = 1 - at;
            }
            Action::Dismiss(at) => {
                (*holder, workers[at].is_dismissed) = (1 - at, true);
                for txn in txns.iter_mut().filter(|txn| txn.worker == at && self.has(Rule::AbortOnDismissal))
                {
                    txn.is_committed.get_or_insert(false);
                }
            }
            Action::Decide { txn, commits } => {
                require(txns[txn].is_committed.replace(commits).is_none())?;
                changelog.extend(commits.then_some((txns[txn].count, txns[txn].worker)));
            }
            Action::Merge => *merged = changelog.len().min(*merged + 1),
        }
        Some(())
    }
}

impl Model for KeyedState {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for action in [HearOfGrant, Restore, AskToCommit, StopWaiting, AskToRelease, Release, Dismiss] {
            actions.extend([0, 1].map(action));
        }
        actions.extend(
            (0..state.txns.len()).flat_map(|txn| [true, false].map(|commits| Decide { txn, commits })),
        );
        actions.push(Merge);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.act(&mut next, action).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        type Promise = Property<KeyedState>;
        vec![
            Promise::always(NO_DRIFT, |_, state| {
                state.changelog.iter().zip(1..).all(|(it, due)| it.0 == due)
            }),
            Promise::sometimes(CAME_BACK, |_, state| state.changelog.iter().map(|it| it.1).eq([0, 1, 0])),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::Rule::*;
    use super::*;
    use crate::check::Check;

    #[test]
    fn a_count_never_drifts() {
        KeyedState { txns: 5, without: None }.holds(&[CAME_BACK]);
    }

    #[test]
    fn a_count_drifts_without_any_one_of_the_rules() {
        for rule in [RestoreToACut, Overlay, Settle, DropBeforeRelease, AwaitRelease, AbortOnDismissal] {
            KeyedState { txns: 3, without: Some(rule) }.breaks(NO_DRIFT);
        }
    }
}
