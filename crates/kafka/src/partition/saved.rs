//! Keeps each partition's checkpoints and producers in a compacted stream, so that the next listener need not count it all.
//!
//! All of it can be counted again from the topic's head. So any listener may replace what another has saved, and whatever
//! is missing, cannot be read or is in another format is done without.

use anabranch_client::{Client, Stream, Writer};
use anabranch_model::{Compaction, Event, Position, Result, StreamName, Timestamp, codec, formats};
use anabranch_platform::{Backoff, Env};
use anabranch_records::Partition;
use bytes::BytesMut;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::counter::Checkpoint;
use super::log::{Log, Stretch};
use super::producers::Producers;
use crate::own_streams;

/// It is made when a partition first has something to save.
pub const CHECKPOINTS_STREAM: &str = "kafka-listeners.checkpoints";
const VERSION: u8 = formats::CHECKPOINTS.version;
/// A look-up reads through one of them.
const SEGMENTS: u32 = 8;

#[derive(Serialize, Deserialize)]
pub struct Saved {
    /// Of `end`. It names the stream and the cluster, so it shows if the topic has been made again or restored.
    position: Position,
    pub stretches: Vec<Stretch>,
    pub end: Checkpoint,
    pub producers: Producers,
}

pub struct SavedCounts {
    client: Client,
    writer: Mutex<Option<Writer>>,
}

impl SavedCounts {
    pub fn new(client: &Client) -> Self {
        Self { client: client.clone(), writer: Mutex::default() }
    }

    /// It waits for as long as the store does not answer.
    pub async fn load(&self, env: &Env, topic: &Stream, partition: Partition) -> Option<Saved> {
        let mut backoff = Backoff::default();
        loop {
            match self.try_to_load(topic, partition).await {
                Err(error) if !error.is_refusal() => backoff.wait(env).await,
                loaded => return loaded.ok().flatten(),
            }
        }
    }

    async fn try_to_load(&self, topic: &Stream, partition: Partition) -> Result<Option<Saved>> {
        let event =
            self.client.stream(CHECKPOINTS_STREAM).await?.latest(key(topic.name(), partition)).await?;
        let Some([VERSION, encoded @ ..]) = event.as_ref().map(|event| event.payload()) else {
            return Ok(None);
        };
        let saved: Saved = codec::decode(encoded)?;
        topic.require_position(&saved.position).await?;
        let checkpoints = || saved.stretches.iter().map(|it| it.from).chain([saved.end]);
        let is_sound = !saved.stretches.is_empty()
            && saved.position.places == [saved.end.place]
            && checkpoints().all(|it| it.place.range == partition.keys() && it.offset >= 0)
            && checkpoints().is_sorted_by(|it, next| it.offset <= next.offset && it.rank() <= next.rank());
        Ok(is_sound.then_some(saved))
    }

    pub fn encode(&self, topic: &Stream, log: &Log, producers: &Producers) -> Vec<u8> {
        let (cluster, places) = (Some(self.client.cluster()), vec![log.end.place]);
        let position = Position { cluster, stream: topic.id(), places };
        let saved =
            Saved { position, stretches: log.stretches.clone(), end: log.end, producers: producers.clone() };
        codec::encode_versioned(VERSION, &saved)
    }

    pub async fn save(&self, topic: &StreamName, partition: Partition, encoded: Vec<u8>) -> Result<()> {
        let mut slot = self.writer.lock().await;
        let mut writer = match slot.take() {
            Some(writer) => writer,
            None => self.open_or_create().await?.writer(),
        };
        let acknowledged = writer.write(key(topic, partition), encoded).await?;
        *slot = Some(writer);
        drop(slot);
        acknowledged.await
    }

    async fn open_or_create(&self) -> Result<Stream> {
        let stream = own_streams::open_or_create(&self.client, CHECKPOINTS_STREAM, SEGMENTS).await?;
        own_streams::compact(&stream, Compaction::default()).await?;
        Ok(stream)
    }

    pub async fn delete(&self, topic: &StreamName, partitions: u32, now: Timestamp) -> Result<()> {
        let mut writer = self.client.stream(CHECKPOINTS_STREAM).await?.writer();
        for partition in Partition::all(partitions) {
            let key = key(topic, partition);
            writer.write_event(Event::tombstone(&mut BytesMut::new(), key.as_bytes(), now)?).await?;
        }
        writer.flush().await
    }
}

fn key(topic: &StreamName, partition: Partition) -> String {
    format!("{topic}/{partition}")
}
