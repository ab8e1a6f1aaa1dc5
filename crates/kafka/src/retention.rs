//! Lets a topic's expired records go, without moving the offset of any that stays.
//!
//! The controller finds the cut before which all has expired, as for any stream. But it moves a topic's head there only
//! once it is told each partition's offset at that cut, and keeps those with the head. They are all that cannot be
//! counted again. Any listener would find the same, so it does not matter if two do this at once.

use std::sync::Arc;

use anabranch_client::{ReadOptions, Start};
use anabranch_records::StoredBatch;

use crate::broker::Broker;
use crate::failure::{Failure, Outcome};
use crate::tuning::{RETENTION_BUFFER_BYTES, RETENTION_PATIENCE};

pub async fn run(broker: Arc<Broker>) {
    loop {
        broker.env.sleep_roughly(broker.settings.upkeep_interval).await;
        let streams = broker.client.streams().await.unwrap_or_default();
        let topics = streams.iter().filter(|it| it.partitions.is_some());
        for topic in topics.filter(|it| it.settings.retention != Default::default()) {
            if let Err(failure) = expire(&broker, topic.name.as_str()).await {
                broker.env.count("kafka_retention_failed");
                tracing::warn!(topic = %topic.name, ?failure, "cannot count a topic's expired records, so they stay");
            }
        }
    }
}

async fn expire(broker: &Broker, name: &str) -> Outcome<()> {
    let brokers = broker.brokers.fresh().await?;
    if brokers.chosen_for(name.as_bytes()).id != brokers.own {
        return Ok(());
    }
    let (stream, topic) = broker.client.topic(name).await?;
    let Some(cut) = topic.expired else { return Ok(()) };
    let options = ReadOptions {
        from: Start::At(topic.head),
        until: Some(cut.clone()),
        buffer_bytes: RETENTION_BUFFER_BYTES,
        keeps_batches: true,
        ..Default::default()
    };
    let (mut reader, mut offsets) = (stream.reader(options).await?, topic.head_offsets);
    let stalled = || Failure::try_again("the topic cannot be read at present");
    while let Some(events) =
        broker.env.timeout(RETENTION_PATIENCE, reader.next_batch()).await.ok_or_else(stalled)??
    {
        for event in events {
            if let Some(stored) = StoredBatch::from_event(&event)
                && let Some(end) = offsets.get_mut(stored.partition.index() as usize)
            {
                let first =
                    stored.first_offset_after(topic.restarts.least_offset_in(event.segment).max(*end));
                *end = first.saturating_add(stored.batch.offsets());
            }
        }
    }
    stream.expire_topic(cut, offsets).await?;
    broker.env.count("kafka_records_expired");
    Ok(())
}
