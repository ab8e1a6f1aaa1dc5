//! Decides when a follower saves its checkpoints and producers, and saves them in the background.
//!
//! A batch without a link does not say where it begins. If events before it are lost, only a checkpoint behind it still
//! shows its offsets. So one is saved soon, however little the partition has grown.

use std::sync::Arc;
use std::time::Instant;

use anabranch_platform::Task;
use futures::FutureExt;

use super::Followed;
use super::counter::{Checkpoint, Counted};
use super::log::{Log, distance_bytes};
use super::producers::Producers;
use crate::tuning::{
    CHECKPOINT_BYTES, GROWTH_PER_SAVED_BYTE, SHORTEST_SAVE_INTERVAL, UNLINKED_SAVE_INTERVAL,
};

pub struct Saver {
    /// The last batch has no link, and has come since the last save.
    has_unlinked: bool,
    /// The rest are of the last save.
    end: Checkpoint,
    at: Instant,
    bytes: u64,
    task: Option<Task>,
}

impl Saver {
    /// For a follower that counts on from here.
    pub fn new(end: Checkpoint, now: Instant) -> Self {
        Self { has_unlinked: false, end, at: now, bytes: 0, task: None }
    }

    pub fn note_counted(&mut self, Counted { from, link, .. }: &Counted) {
        self.has_unlinked = link.is_none() && !from.place.is_compacted();
    }

    pub fn save_if_due(
        &mut self,
        followed: &Arc<Followed>,
        log: &Log,
        producers: &Producers,
        has_caught_up: bool,
        now: Instant,
    ) {
        let has_grown =
            distance_bytes(self.end, log.end) >= CHECKPOINT_BYTES.max(self.bytes * GROWTH_PER_SAVED_BYTE);
        let is_due = (has_grown && now >= self.at + SHORTEST_SAVE_INTERVAL)
            || (self.has_unlinked
                && has_caught_up
                && (self.bytes == 0 || now >= self.at + UNLINKED_SAVE_INTERVAL));
        if !is_due
            || log.end.place.is_compacted()
            || self.task.as_mut().is_some_and(|task| task.now_or_never().is_none())
        {
            return;
        }
        let (context, own) = (followed.context.clone(), followed.clone());
        let saved = context.saved.encode(&own.stream, log, producers);
        (self.has_unlinked, self.end, self.at, self.bytes) = (false, log.end, now, saved.len() as u64);
        self.task = Some(followed.context.env.spawn(async move {
            match context
                .saved
                .save(&context.env, own.stream.name(), own.partition, &saved, own.gaps.count)
                .await
            {
                Ok(()) => context.env.count("kafka_checkpoints_saved"),
                Err(error) => tracing::warn!(%error, "cannot save a partition's checkpoints"),
            }
        }));
    }
}
