//! Replays a log that still has another owner, so that taking it over is only a fence and a short tail.
//!
//! It applies only entries that are known to have been acknowledged, because a takeover may end the ledger before any
//! other. It writes nothing, so the owner is not disturbed.

use anabranch_model::{LogId, Lsn, OwnerEpoch};
use anabranch_registry::records::LogRecord;

use crate::replay::Replay;
use crate::{LogClient, LogTail, StateMachine, Stopped, heads};

/// Give it to [`crate::Replicated::recover_from`]. An empty one saves nothing, and does no harm.
pub struct Preload<M> {
    /// With the owner that wrote its last entry.
    progress: Option<(Replay<M>, OwnerEpoch)>,
}

impl<M> Default for Preload<M> {
    fn default() -> Self {
        Self { progress: None }
    }
}

impl<M: StateMachine> Preload<M> {
    /// Replays what has been acknowledged by now. It may be dropped at any point, and called again.
    pub async fn catch_up(&mut self, client: &LogClient, log: LogId) -> Result<(), Stopped> {
        let Some(tail @ LogTail { record, end, .. }) = &LogTail::find(client, log).await? else {
            return Ok(());
        };
        let read = |unread| tail.read_heads(unread);
        let resumed = self.take_if_part_of(record);
        let progress = &mut self.progress;
        let (replay, _) =
            progress.insert(resumed.unwrap_or((Replay::from_checkpoint(record.checkpoint), OwnerEpoch(0))));
        replay.set_checkpoint(record.checkpoint);
        let replayed = heads::for_each(replay.next..*end, read, |entry| {
            let (mut replay, _) = progress.take().expect("only an error empties it");
            replay.add(&client.env, &entry)?;
            *progress = Some((replay, writer_of(record, entry.info.lsn)));
            Ok(())
        });
        replayed.await
    }

    /// What has been replayed, if the log as `record` has it goes on from there.
    ///
    /// It does not if it has been truncated beyond that, or if a takeover has had to give up acknowledged entries.
    pub(crate) fn take_if_part_of(&mut self, record: &LogRecord) -> Option<(Replay<M>, OwnerEpoch)> {
        self.progress.take().filter(|(replay, writer)| {
            replay.next > record.start && writer_of(record, Lsn(replay.next.0 - 1)) == *writer
        })
    }
}

fn writer_of(record: &LogRecord, lsn: Lsn) -> OwnerEpoch {
    record.first_ledger_of(lsn..lsn.next()).0.number.owner()
}
