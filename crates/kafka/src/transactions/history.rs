//! What is kept of a transactional id's transactions before its last. No I/O happens here.

use serde::{Deserialize, Serialize};

use super::rows::{ProducerEpoch, Stage, StoredTxn};
use crate::tuning::MAX_COMMITTED_RUNS;

/// Under the transactional id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The epochs that ended with a commit, oldest first. Each run has its first, and the number of its last.
    committed: Vec<(ProducerEpoch, i16)>,
    /// The latest that has been dropped from those.
    forgotten: Option<ProducerEpoch>,
    /// How many transactions this epoch has outlasted although they were aborted.
    aborts: (ProducerEpoch, u32),
}

impl History {
    /// For the last transaction, when one of the `next` epoch takes its place.
    pub fn note_replaced(&mut self, last: &StoredTxn, next: ProducerEpoch) {
        let ended @ ProducerEpoch { id, epoch } = last.producer;
        if last.stage != Stage::Committed || last.successor.is_none() || ended == next {
            return;
        }
        match self.committed.last_mut() {
            Some((first, end)) if first.id == id && *end + 1 == epoch => *end = epoch,
            _ => self.committed.push((ended, epoch)),
        }
        if self.committed.len() > MAX_COMMITTED_RUNS {
            let (first, epoch) = self.committed.remove(0);
            self.forgotten = Some(ProducerEpoch { epoch, ..first });
        }
    }

    /// Whether this epoch ended with a commit. `None` if that has been forgotten.
    pub fn has_committed(&self, ProducerEpoch { id, epoch }: ProducerEpoch) -> Option<bool> {
        let has_it =
            |(first, end): &(ProducerEpoch, i16)| first.id == id && (first.epoch..=*end).contains(&epoch);
        let is_forgotten = self.forgotten.is_some_and(|it| it.id == id && epoch <= it.epoch);
        (!is_forgotten).then(|| self.committed.iter().any(has_it))
    }

    pub fn note_abort(&mut self, producer: ProducerEpoch) {
        self.aborts = (producer, self.aborts_of(producer).wrapping_add(1));
    }

    pub fn aborts_of(&self, producer: ProducerEpoch) -> u32 {
        if self.aborts.0 == producer { self.aborts.1 } else { 0 }
    }
}
