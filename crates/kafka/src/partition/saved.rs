//! Keeps each partition's checkpoints and producers in a compacted stream, so that the next listener need not count it all.
//!
//! All of it can be counted again from the topic's head. So any listener may replace what another has saved, and whatever
//! is missing, cannot be read or is in another format is done without.

use anabranch_client::{Client, Stream, Writer};
use anabranch_model::{
    Compaction, Event, NewEvent, OffsetGap, Position, Result, StreamName, Timestamp, codec, formats,
};
use anabranch_platform::{Backoff, Env};
pub use anabranch_records::CHECKPOINTS_STREAM;
use anabranch_records::Partition;
use bytes::BytesMut;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::counter::Checkpoint;
use super::log::{Log, Stretch};
use super::producers::Producers;
use crate::own_streams;

const VERSION: u8 = formats::CHECKPOINTS.version;
/// A look-up reads through one of them.
const SEGMENTS: u32 = 8;
/// Has the number of the topic's gaps that its listener knew of, if there were any.
const GAPS_HEADER: &str = "gaps";

#[derive(Serialize, Deserialize)]
pub struct Saved {
    /// Of `end`. It names the stream and the cluster, so it shows if the topic has been made again or restored.
    position: Position,
    pub stretches: Vec<Stretch>,
    pub end: Checkpoint,
    pub producers: Producers,
}

impl Saved {
    /// For a gap that was added after it was counted. What lies behind that stays only if it is known to count the same.
    fn forget_behind(mut self, gap: &OffsetGap) -> Option<Self> {
        if gap.from <= self.end.rank() && self.end.offset <= gap.next_offset {
            self.stretches.retain(|it| it.from.rank() < gap.from);
            self.end = self.stretches.last()?.from;
        }
        Some(self)
    }

    pub fn checkpoints(&self) -> impl Iterator<Item = Checkpoint> {
        self.stretches.iter().map(|it| it.from).chain([self.end])
    }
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
    pub async fn load(
        &self,
        env: &Env,
        topic: &Stream,
        partition: Partition,
        gaps: &[OffsetGap],
    ) -> Option<Saved> {
        let mut backoff = Backoff::default();
        loop {
            match self.try_to_load(topic, partition, gaps).await {
                Err(error) if !error.is_refusal() => backoff.wait(env).await,
                loaded => return loaded.ok().flatten(),
            }
        }
    }

    pub async fn try_to_load(
        &self,
        topic: &Stream,
        partition: Partition,
        gaps: &[OffsetGap],
    ) -> Result<Option<Saved>> {
        let event =
            self.client.stream(CHECKPOINTS_STREAM).await?.latest(key(topic.name(), partition)).await?;
        let Some(event) = event else { return Ok(None) };
        let known = event.header(GAPS_HEADER).and_then(|it| it.try_into().ok()).map_or(0, u32::from_le_bytes);
        let (Some(new_gaps), [VERSION, encoded @ ..]) = (gaps.get(known as usize..), event.payload()) else {
            return Ok(None);
        };
        let saved: Saved = codec::decode(encoded)?;
        topic.require_position(&saved.position).await?;
        let is_sound = !saved.stretches.is_empty()
            && saved.position.places == [saved.end.place]
            && saved.checkpoints().all(|it| it.place.range == partition.keys() && it.offset >= 0)
            && saved
                .checkpoints()
                .is_sorted_by(|it, next| it.offset <= next.offset && it.rank() <= next.rank());
        let mut new_gaps = new_gaps.iter().filter(|gap| gap.is_in(partition.index()));
        Ok(is_sound.then_some(saved).and_then(|saved| new_gaps.try_fold(saved, Saved::forget_behind)))
    }

    pub fn encode(&self, topic: &Stream, log: &Log, producers: &Producers) -> Vec<u8> {
        let (cluster, places) = (Some(self.client.cluster()), vec![log.end.place]);
        let position = Position { cluster, stream: topic.id(), places };
        let saved =
            Saved { position, stretches: log.stretches.clone(), end: log.end, producers: producers.clone() };
        codec::encode_versioned(VERSION, &saved)
    }

    pub async fn save(
        &self,
        env: &Env,
        topic: &StreamName,
        partition: Partition,
        encoded: &[u8],
        gaps: usize,
    ) -> Result<()> {
        let (key, count) = (key(topic, partition), (gaps as u32).to_le_bytes());
        let header = (gaps > 0).then_some((GAPS_HEADER, &count[..]));
        let event = NewEvent {
            key: key.as_bytes(),
            payload: Some(encoded),
            headers: header.as_slice(),
            time: env.wall_clock(),
        };
        let event = event.encode(&mut BytesMut::new())?;
        let mut slot = self.writer.lock().await;
        let mut writer = match slot.take() {
            Some(writer) => writer,
            None => self.open_or_create().await?.writer(),
        };
        let acknowledged = writer.write_event(event).await?;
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
