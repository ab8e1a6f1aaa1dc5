//! Every stream's [`TieringQueue`], with what is asked of all of them together kept up to date as each changes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::OnceLock;

use anabranch_ledger::BodyPlace;
use anabranch_model::{Lsn, StreamId};
use serde::{Deserialize, Serialize};

use super::TieringQueue;
use super::changed_streams::ChangedStreams;

#[derive(Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Shelves {
    queues: BTreeMap<StreamId, TieringQueue>,
    /// Made when it is first needed.
    #[serde(skip)]
    backlogs: OnceLock<Backlogs>,
    #[serde(skip)]
    changed: ChangedStreams,
    #[serde(skip)]
    removals: u64,
}

#[derive(Default)]
struct Backlogs {
    by_oldest_entry: BTreeSet<(Lsn, StreamId)>,
    bytes: u64,
}

/// A queue's oldest entry, and its bytes.
type Backlog = (Option<Lsn>, u64);

fn backlog_of(queue: &TieringQueue) -> Backlog {
    (queue.oldest_entry(), queue.backlog_bytes())
}

impl Backlogs {
    fn replace(&mut self, stream: StreamId, before: Backlog, after: Backlog) {
        self.bytes = self.bytes + after.1 - before.1;
        if before.0 != after.0 {
            before.0.inspect(|lsn| _ = self.by_oldest_entry.remove(&(*lsn, stream)));
            self.by_oldest_entry.extend(after.0.map(|lsn| (lsn, stream)));
        }
    }
}

impl Deref for Shelves {
    type Target = BTreeMap<StreamId, TieringQueue>;

    fn deref(&self) -> &Self::Target {
        &self.queues
    }
}

impl Shelves {
    fn backlogs(&self) -> &Backlogs {
        self.backlogs.get_or_init(|| {
            let mut all = Backlogs::default();
            self.queues.iter().for_each(|(&stream, queue)| all.replace(stream, (None, 0), backlog_of(queue)));
            all
        })
    }

    pub fn oldest_entry(&self) -> Option<Lsn> {
        self.backlogs().by_oldest_entry.first().map(|(lsn, _)| *lsn)
    }

    pub fn backlog_bytes(&self) -> u64 {
        self.backlogs().bytes
    }

    /// The streams whose queues have changed or gone since the last call. The first gives all that have a backlog.
    pub fn take_changed(&self) -> Vec<StreamId> {
        let with_backlogs = || self.backlogs().by_oldest_entry.iter().map(|(_, stream)| *stream).collect();
        self.changed.take().unwrap_or_else(with_backlogs)
    }

    /// It rises whenever a stream is deleted.
    pub fn removals(&self) -> u64 {
        self.removals
    }

    /// Makes the queue if there is none.
    pub(super) fn change(&mut self, stream: StreamId, change: impl FnOnce(&mut TieringQueue)) {
        let queue = self.queues.entry(stream).or_default();
        let before = backlog_of(queue);
        change(queue);
        if let Some(backlogs) = self.backlogs.get_mut() {
            backlogs.replace(stream, before, backlog_of(queue));
        }
        self.changed.note(stream);
    }

    pub(super) fn add(&mut self, stream: StreamId) {
        self.queues.entry(stream).or_default();
    }

    pub(super) fn note_logged(&mut self, stream: StreamId, body: BodyPlace, begins_shadow: bool) {
        self.change(stream, |queue| queue.note_logged(body, begins_shadow));
    }

    pub(super) fn remove(&mut self, stream: StreamId) {
        self.change(stream, |queue| *queue = TieringQueue::default());
        self.queues.remove(&stream);
        self.removals += 1;
    }
}
