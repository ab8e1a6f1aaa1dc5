//! What sets a topic apart from other streams: its head moves only once its partitions' offsets there are known.
//!
//! A record's offset is found by counting from the head. So the offsets at the head are the only ones that cannot be found
//! again, and they change in the same record as it does. After a restore, counting goes on from far higher.

use anabranch_model::{ClusterId, Error, IdGap, Position, Result, StreamId};
use anabranch_wire::calls::control::{CreateStream, ExpireTopic, Restarts, TopicDescription};
use anabranch_wire::calls::events::MAX_CHAINS;
use serde::{Deserialize, Serialize};

use super::{Record, State, Stream, Uptime};

/// Each partition has a chain.
const MAX_PARTITIONS: u32 = MAX_CHAINS as u32;

#[derive(Serialize, Deserialize)]
pub struct Topic {
    /// One for each partition.
    head_offsets: Vec<i64>,
    restarts: Restarts,
}

impl Topic {
    pub(super) fn new(partitions: u32) -> Self {
        Self { head_offsets: vec![0; partitions as usize], restarts: Restarts::default() }
    }

    pub fn partitions(&self) -> u32 {
        self.head_offsets.len() as u32
    }
}

/// What a stream with so many partitions takes for them.
pub(super) fn partitions_bytes(partitions: Option<u32>) -> u64 {
    u64::from(partitions.unwrap_or(0)) * size_of::<i64>() as u64
}

pub(super) fn require_partition_count(request: &CreateStream) -> Result<()> {
    match request.partitions {
        None | Some(1..=MAX_PARTITIONS) => Ok(()),
        Some(count) => {
            Err(Error::Invalid(format!("a topic has 1 to {MAX_PARTITIONS} partitions, not {count}")))
        }
    }
}

impl Stream {
    pub fn partitions(&self) -> Option<u32> {
        self.topic.as_ref().map(Topic::partitions)
    }

    fn require_topic(&self) -> Result<&Topic> {
        let refusal =
            || format!("{} is a stream but not a topic; Kafka's clients can use only topics", self.name);
        self.topic.as_ref().ok_or_else(|| Error::Invalid(refusal()))
    }
}

impl State {
    /// `None` until its first epoch is published.
    pub fn describe_topic(&self, stream: &Stream, now: Uptime) -> Result<Option<TopicDescription>> {
        let topic = stream.require_topic()?;
        Ok(stream.published.as_deref().map(|map| TopicDescription {
            map: map.clone(),
            retention: stream.settings.retention,
            head: self.streams.head(stream),
            head_offsets: topic.head_offsets.clone(),
            expired: self.streams.expired_cuts(stream, now).next().map(|(_, cut)| cut),
            restarts: topic.restarts.clone(),
        }))
    }

    pub fn admit_expire_topic(
        &self,
        ExpireTopic { cut, offsets }: ExpireTopic,
        now: Uptime,
    ) -> Result<Option<Record>> {
        let stream = self.streams.get(cut.stream)?;
        let is_same = |(_, kept): &(usize, Position)| kept.places == cut.places;
        let Some((milestones, _)) = self.streams.expired_cuts(stream, now).find(is_same) else {
            return Ok(None);
        };
        let present = &stream.require_topic()?.head_offsets;
        if offsets.len() != present.len()
            || offsets.iter().zip(present).any(|(later, present)| later < present)
        {
            return Err(Error::Invalid("each partition needs an offset, and none can go back".into()));
        }
        Ok(Some(Record::ExpireTopic { stream: stream.id(), milestones, offsets }))
    }

    pub(super) fn expire_topic(&mut self, id: StreamId, milestones: usize, head_offsets: Vec<i64>) {
        self.retain(id, milestones);
        self.streams.stream_mut(id).topic.as_mut().expect("it was admitted").head_offsets = head_offsets;
    }

    /// For a restored `cluster`, before it replaces the stream's segments.
    pub(super) fn skip_lost_offsets(&mut self, id: StreamId, cluster: ClusterId) {
        let last_segment = self.streams.last_segment();
        if let Some(Topic { head_offsets, restarts }) = &mut self.streams.stream_mut(id).topic {
            let known = head_offsets.iter().copied().fold(restarts.least_offset_in(last_segment), i64::max);
            restarts.0.push((last_segment, IdGap::OFFSETS.skip(known as u64, cluster) as i64));
        }
    }
}
