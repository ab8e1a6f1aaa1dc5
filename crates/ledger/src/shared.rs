//! What a log's tasks share.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Once};

use anabranch_model::{LogId, Lsn, NodeName, OwnerEpoch};
use anabranch_registry::records::{LogRecord, Salvage};
use anabranch_wire::calls::log_server::{GetReplicaStatus, LogSpace, LogStart};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::ownership::Ownership;
use crate::window::Window;
use crate::{Confirmation, LogClient, Stopped, Wait};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Progress {
    /// Every entry before this is durable, and will be there for every later owner.
    pub acknowledged: Lsn,
    /// See [`Log::confirm_ownership`](crate::Log::confirm_ownership).
    pub confirmed: Confirmation,
    pub room: LogSpace,
    /// Whether enough servers are answering. If not, the log may well have another owner by now.
    pub has_quorum: bool,
    /// Whether the last look for other servers found enough for a ledger, or none was needed.
    pub has_servers_to_roll_to: bool,
    /// A server would like the log truncated at this entry.
    pub pinned_before: Option<Lsn>,
    /// Acknowledged entries that end here are on no server. What they had must be stored anew, from memory, and then truncated.
    pub lost_before: Option<Lsn>,
    pub stopped: Option<Stopped>,
}

pub(crate) struct Shared {
    pub client: LogClient,
    pub id: LogId,
    pub epoch: OwnerEpoch,
    pub salvage: Option<Salvage>,
    pub window: Mutex<Window>,
    /// Held across a write to the record, so that there is one at a time.
    pub ownership: tokio::sync::Mutex<Ownership>,
    /// The record as it was last written.
    pub record: watch::Sender<Arc<LogRecord>>,
    pub progress: watch::Sender<Progress>,
    /// The start and the checkpoint that the user has asked for.
    pub wanted_truncation: watch::Sender<(Lsn, Lsn)>,
    pub wanted_confirmation: watch::Sender<Confirmation>,
    /// Servers that missed their last survey. Reads try them last.
    pub silent: Mutex<BTreeSet<NodeName>>,
    /// What the next snapshot is expected to take.
    pub snapshot_bytes: AtomicU64,
    /// The same, as servers were last told. If it is far short, they are told again at once.
    pub announced_bytes: AtomicU64,
    /// See [`GetReplicaStatus::deletions`].
    pub deletions: AtomicU64,
    pub outgrown: Notify,
    pub appended: Notify,
    pub troubled: Notify,
    pub halted: Notify,
}

impl Shared {
    pub fn stop(&self, stopped: Stopped) {
        self.progress.send_if_modified(|progress| {
            if progress.stopped.is_some() {
                return false;
            }
            tracing::info!(log = %self.id, epoch = %self.epoch, "stopping: {stopped}");
            self.client.env.count("log_owner_stopped");
            progress.stopped = Some(stopped);
            self.halted.notify_one();
            true
        });
    }

    /// Changes the window, and tells everyone what has come of it.
    pub fn change_window<T>(&self, change: impl FnOnce(&mut Window) -> T) -> T {
        let mut window = self.window.lock();
        let (trouble_before, was_full) = (window.trouble(), window.is_full());
        let result = change(&mut window);
        if window.trouble() != trouble_before {
            self.troubled.notify_one();
        }
        let now = (window.acknowledged(), window.room(), window.has_quorum());
        let has_room_again = was_full && !window.is_full();
        self.progress.send_if_modified(|progress| {
            let changed = progress.stopped.is_none()
                && (has_room_again || now != (progress.acknowledged, progress.room, progress.has_quorum));
            if changed {
                (progress.acknowledged, progress.room, progress.has_quorum) = now;
            }
            changed
        });
        result
    }

    pub fn survey_request(&self) -> GetReplicaStatus {
        let record = self.record();
        GetReplicaStatus {
            log: self.id,
            start: record.log_start(),
            snapshot_bytes: record.snapshot_bytes.max(self.snapshot_bytes.load(Relaxed)),
            deletions: record.deletions.max(self.deletions.load(Relaxed)),
            later_ledgers: record
                .ledgers
                .iter()
                .skip(1)
                .map(|it| LogStart { ledger: it.number, lsn: it.first })
                .collect(),
            checks_files: false,
        }
    }

    pub fn record(&self) -> Arc<LogRecord> {
        self.record.borrow().clone()
    }

    /// A registry that has gone back takes the write if this record has not changed since. So it is checked before,
    /// that it may not be given a truncation, and again after, since the write may have waited through its restore.
    pub async fn update(
        &self,
        ownership: &mut Ownership,
        change: impl FnOnce(&mut LogRecord),
    ) -> Result<(), Stopped> {
        let LogClient { marks, registry, .. } = &self.client;
        if !marks.is_checked(registry) {
            marks.require_current(registry).await?;
        }
        ownership.update(change, &self.warn_once("a change to its record")).await?;
        marks.require_still_current(registry).await?;
        self.record.send_replace(Arc::new(ownership.record().clone()));
        Ok(())
    }

    pub fn warn_once(&self, what: &'static str) -> impl Fn(Wait) + Sync + use<> {
        let (log, warning) = (self.id, Once::new());
        move |wait| warning.call_once(|| tracing::warn!(%log, "{what} waits for {wait}"))
    }
}
