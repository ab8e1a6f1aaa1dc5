//! Copies a topic as whole batches, each with its offset written into it, since counting in the copy would give others.

use anabranch_client::{Client, StoredEvent, Stream, TopicChange, TopicDescription};
use anabranch_model::{Event, Result, StreamSettings};
use anabranch_records::{OffsetCounter, Partition, StoredBatch};

pub struct TopicCopy {
    description: TopicDescription,
    counters: Vec<OffsetCounter>,
}

impl TopicCopy {
    pub fn new(description: TopicDescription) -> Self {
        let heads = Partition::all(description.partitions()).zip(&description.head_offsets);
        let counters =
            heads.map(|(it, head)| OffsetCounter::new(it, description.all_gaps(), *head)).collect();
        Self { description, counters }
    }

    /// Nothing expires or is compacted there, since it has no listener and no compactor.
    pub async fn create(&self, target: &Client, name: &str, segments: u32) -> Result<Stream> {
        let topic @ TopicDescription { retention, settings, first_offsets, .. } = &self.description;
        let limits = StreamSettings { retention: *retention, autoscale: None };
        let copy = target
            .create_topic_with(name, topic.partitions(), Some(segments), limits, settings.clone())
            .await?;
        if settings.compaction.is_none() {
            copy.change_topic(TopicChange::DeleteRecords((0..).zip(first_offsets.iter().copied()).collect()))
                .await?;
        }
        Ok(copy)
    }

    /// Takes each partition's events in order. Gives `None` for one that has expired or been deleted.
    pub fn convert(&mut self, event: StoredEvent) -> Result<Option<Event>> {
        let TopicDescription { head, first_offsets, .. } = &self.description;
        if event.is_before(&head.places) {
            return Ok(None);
        }
        let stored = StoredBatch::from_event(&event)
            .filter(|it| (it.partition.index() as usize) < self.counters.len());
        let Some(stored) = stored else { return Ok(Some(event.event)) };
        let index = stored.partition.index() as usize;
        let batch = stored.batch.at_offset(self.counters[index].count(event.id(), &stored.batch));
        let is_kept = batch.end_offset() > first_offsets[index];
        is_kept.then(|| StoredBatch { batch, ..stored }.to_event_at(event.time())).transpose()
    }
}
