//! Decides when a follower saves its checkpoints and producers, and saves them in the background.

use std::sync::Arc;
use std::time::Instant;

use anabranch_platform::Task;
use futures::FutureExt;

use super::Followed;
use super::counter::Checkpoint;
use super::log::{Log, distance_bytes};
use super::producers::Producers;
use crate::tuning::{CHECKPOINT_BYTES, GROWTH_PER_SAVED_BYTE, SHORTEST_SAVE_INTERVAL};

/// All its fields are of the last save.
pub struct Saver {
    end: Checkpoint,
    at: Instant,
    bytes: u64,
    task: Option<Task>,
}

impl Saver {
    /// For a follower that counts on from here.
    pub fn new(end: Checkpoint, now: Instant) -> Self {
        Self { end, at: now, bytes: 0, task: None }
    }

    pub fn save_if_due(&mut self, followed: &Arc<Followed>, log: &Log, producers: &Producers, now: Instant) {
        let has_grown =
            distance_bytes(self.end, log.end) >= CHECKPOINT_BYTES.max(self.bytes * GROWTH_PER_SAVED_BYTE);
        let is_due = has_grown && now >= self.at + SHORTEST_SAVE_INTERVAL && !log.end.place.is_compacted();
        if !is_due || self.task.as_mut().is_some_and(|task| task.now_or_never().is_none()) {
            return;
        }
        let (context, own) = (followed.context.clone(), followed.clone());
        let saved = context.saved.encode(&own.stream, log, producers);
        (self.end, self.at, self.bytes) = (log.end, now, saved.len() as u64);
        self.task = Some(followed.context.env.spawn(async move {
            match context.saved.save(own.stream.name(), own.partition, saved).await {
                Ok(()) => context.env.count("kafka_checkpoints_saved"),
                Err(error) => tracing::warn!(%error, "cannot save a partition's checkpoints"),
            }
        }));
    }
}
