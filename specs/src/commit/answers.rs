//! What clients are told. Each answer depends only on the controller's log, so a retry gets the same one.

use super::controller::{Cut, Order, Status};
use super::stream::Epoch;
use super::{Author, CUT, Commits, Rule, State, TxnId};
use crate::{Set, require};

/// The transactions that have ever been given each outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub(super) struct Heard {
    pub committed: Set,
    pub aborted: Set,
}

impl Commits {
    pub(super) fn published(&self, state: &State, epoch: Epoch) -> bool {
        let controller = self.controller(state);
        let matters = |of: Epoch| of == epoch || of < epoch && self.has(Rule::PublishInOrder);
        let holds_it_up = |order: &Order| match *order {
            Order::Create { epoch, .. } => matters(epoch),
            Order::Seal { epoch, .. } => matters(epoch) && self.has(Rule::PublishAfterSeals),
            _ => false,
        };
        epoch <= controller.epoch && !controller.pending().any(holds_it_up)
    }

    pub(super) fn says_committed(&self, state: &State, txn: TxnId) -> bool {
        let controller = self.controller(state);
        let Status::Committed { epoch, in_open_stream, .. } = controller.statuses[txn] else { return false };
        let waits = if self.has(Rule::OpenAtTheDecision) { in_open_stream } else { controller.open };
        let merged = || !controller.is_merging(txn) || !self.has(Rule::OpenCommitsWaitForMerges);
        let published = || {
            self.published(state, epoch)
                || !self.has(Rule::OpenCommitsWaitForPublishing)
                || controller.deleted && !self.has(Rule::DeletionAnswersNoCommit)
        };
        !waits || merged() && published()
    }

    /// The answer to a caller that has asked to wait until its commit can be read.
    pub(super) fn says_readable(&self, state: &State, txn: TxnId) -> bool {
        let controller = self.controller(state);
        let Status::Committed { epoch, .. } = controller.statuses[txn] else { return false };
        !controller.is_merging(txn)
            && (self.published(state, epoch) || !self.has(Rule::ReadableAfterPublishing))
    }

    pub(super) fn cut_answer(&self, state: &State) -> Option<Cut> {
        let controller = self.controller(state);
        let cut = controller.cut?;
        require(!cut.refused && !controller.pending().any(|order| matches!(order, Order::Measure { .. })))?;
        require(self.published(state, cut.epoch) || !self.has(Rule::CutAfterPublishing))?;
        Some(cut)
    }

    /// The authors whose commit, write or cut has been acknowledged.
    pub(super) fn answered(&self, state: &State) -> Set {
        let stored = (0..2).flat_map(|container| self.container(state, container).events.iter());
        let writes =
            stored.map(|(_, event)| event.author).filter(|&author| author as usize >= self.txns.len());
        let cut = self.cut_answer(state).map(|_| CUT);
        state.heard.committed.iter().chain(writes).chain(cut).collect()
    }

    pub(super) fn hear_outcomes(&self, state: &mut State) {
        for txn in 0..self.txns.len() {
            if self.says_committed(state, txn) {
                state.heard.committed.insert(txn as Author);
            } else if self.controller(state).statuses[txn] == Status::Aborted {
                state.heard.aborted.insert(txn as Author);
            }
        }
    }
}
