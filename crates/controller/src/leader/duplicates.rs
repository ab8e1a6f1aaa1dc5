//! Gathers late commits into batches, each of which adds its duplicate epochs.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anabranch_model::TxnId;

use super::Leader;
use crate::state::{Record, Stream};

/// Verified commits with shadows of replaced segments, and when each was found to be late.
pub type Late = BTreeMap<TxnId, Instant>;

impl Leader {
    /// Late commits wait for a scale that has been planned, so they go before the next plan.
    pub(super) fn may_scale(&self, stream: &Stream) -> bool {
        let duplicates = self.around.settings.duplicate_epochs.is_some();
        stream.may_scale() && !(duplicates && self.commits.holds_back_scale(stream.id()))
    }

    /// Commits a batch once its first has waited for `gather`. Gives the time of the next.
    pub(super) fn commit_late(&mut self, gather: Duration) -> Option<Instant> {
        let due = *self.commits.late.values().min()? + gather;
        if due > self.now {
            return Some(due);
        }
        let late = std::mem::take(&mut self.commits.late);
        let batch = self.state().late_batch(late.keys().copied(), &self.around.settings.limits);
        if !batch.is_empty() {
            self.around.env.count("epochs_duplicated");
            self.propose(Record::CommitLate(batch.clone()));
            batch.into_iter().for_each(|txn| self.drop_preparation(txn));
        }
        late.into_keys().for_each(|txn| self.take_step(txn));
        self.follow_changes();
        self.commits.late.values().min().map(|&first| first + gather)
    }
}
