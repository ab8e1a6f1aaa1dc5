//! Keeps the producers of batches that retention is about to take, since one may still send such a batch again.
//!
//! They are saved as the partition's checkpoints, unless its follower has saved later ones. That is done only for a short
//! retention, and the head moves even if it fails, since it may need the very room that retention is to free.

use std::collections::BTreeMap;

use anabranch_model::{Level, Result};
use anabranch_platform::Env;
use anabranch_records::{Partition, StoredBatch};
use futures::{StreamExt, stream};

use super::counter::Checkpoint;
use super::log::Log;
use super::producers::Producers;
use super::{Context, Partitions};
use crate::topics::Topic;
use crate::tuning::{CALL_DEADLINE, DEPARTING_PRODUCERS, LOOKUPS_AT_ONCE, PRODUCERS_RETRY_FOR};

#[derive(Clone, Default)]
pub struct Departing(BTreeMap<Partition, Producers>);

impl Departing {
    pub fn note(&mut self, stored: &StoredBatch, offset: i64, partitions: u32, env: &Env) {
        let Some(producer) = stored.link.and(stored.batch.producer()) else { return };
        let producers = self.0.entry(stored.partition).or_default();
        producers.note(producer, stored.sender, offset, env.wall_clock());
        keep_latest(producers, partitions);
    }
}

fn keep_latest(producers: &mut Producers, partitions: u32) {
    let (of_partition, of_topic) = DEPARTING_PRODUCERS;
    (of_partition.min(of_topic / partitions as usize)..producers.len())
        .for_each(|_| producers.forget_oldest());
}

impl Partitions {
    /// `topic` is as it will be once its head has moved.
    pub async fn save_departing(&self, topic: &Topic, Departing(departing): Departing) {
        let (env, description) = (&self.context.env, &topic.description);
        let are_all_silent = description.expired.is_some()
            && description.retention.bytes.is_none()
            && description.retention.age >= Some(PRODUCERS_RETRY_FOR);
        // A listener of release 0.4.0 would take such checkpoints before the head has moved.
        if are_all_silent || !env.level().is_at_least(Level(4)) {
            return;
        }
        let save = async |(partition, producers)| {
            if let Err(error) = save(&self.context, topic, partition, producers).await {
                tracing::warn!(%error, "cannot save the producers of a partition's expired records");
            }
        };
        env.timeout(CALL_DEADLINE, stream::iter(departing).for_each_concurrent(LOOKUPS_AT_ONCE, save)).await;
    }
}

async fn save(
    context: &Context,
    topic: &Topic,
    partition: Partition,
    mut producers: Producers,
) -> Result<()> {
    let (Context { env, saved, .. }, head @ Checkpoint { offset, .. }) = (context, topic.head(partition));
    let Topic { stream, description, .. } = topic;
    if let Some(earlier) = saved.load(env, stream, partition, &description.gaps).await {
        if earlier.end.offset >= offset {
            return Ok(());
        }
        producers.add_missing(earlier.producers, offset);
        keep_latest(&mut producers, description.partitions());
    }
    let encoded = saved.encode(stream, &Log::new(head), &producers);
    saved.save(env, stream.name(), partition, &encoded, description.gaps.len()).await
}
