//! Finds a topic's offsets behind events that cannot be read, with the help of the listeners' checkpoints.

use anabranch_client::{Client, FoundLoss, KeyReader, KnownOffsets, Stream, TopicChange};
use anabranch_model::{Error, EventId, OffsetGap, Place, Position, Result};
use anabranch_records::{OffsetCounter, Partition, StoredBatch};
use futures::{StreamExt, TryStreamExt, stream};

use crate::broker::Broker;
use crate::partition::{Checkpoint, SavedCounts};
use crate::topics::Topic;
use crate::tuning::{RETENTION_PATIENCE, SCAN_WINDOW_BYTES, SCANS_AT_ONCE};

/// As [`Stream::accept_losses`], for any stream.
pub async fn accept_losses(client: &Client, stream: &Stream, found: &[FoundLoss]) -> Result<()> {
    let mut known = KnownOffsets::new();
    if let Some(partitions) = stream.partitions() {
        let gaps = client.topic(stream.name().as_str()).await?.1.gaps;
        for partition in Partition::all(partitions).filter(|it| found.iter().any(|loss| loss.affects(*it))) {
            known.insert(partition, as_offsets(&checkpoints(client, stream, partition, &gaps).await?));
        }
    }
    stream.accept_losses_knowing(found, &known).await
}

/// Each partition's offset at a cut before which all has expired, though not all of that can be read.
pub(crate) async fn count_past_damage(broker: &Broker, topic: &Topic, cut: &Position) -> Result<Vec<i64>> {
    let tail = &topic.stream.tail().await?;
    let partitions = Partition::all(topic.description.partitions());
    let counts =
        Vec::from_iter(partitions.map(|partition| count_partition(broker, topic, partition, [cut, tail])));
    let (offsets, gaps): (Vec<_>, Vec<_>) =
        stream::iter(counts).buffered(SCANS_AT_ONCE).try_collect().await?;
    let gaps = Vec::from_iter(gaps.into_iter().flatten());
    if !gaps.is_empty() {
        topic.stream.change_topic(TopicChange::AddGaps(gaps)).await?;
    }
    Ok(offsets)
}

/// If the offset cannot be found it gives a lower one, so that no consumer is out of range, and a gap.
async fn count_partition(
    broker: &Broker,
    topic @ Topic { stream, description, .. }: &Topic,
    partition: Partition,
    [cut, tail]: [&Position; 2],
) -> Result<(i64, Option<OffsetGap>)> {
    let known = checkpoints(&broker.client, stream, partition, &description.gaps).await?;
    let until = Place::overlapping(&cut.places, partition.keys())[0].next_id();
    let earlier = known.iter().copied().filter(|it| it.rank() <= until).chain([topic.head(partition)]);
    let from = earlier.max_by_key(Checkpoint::rank).expect("there is the head");
    let mut counter = OffsetCounter::new(partition, description.all_gaps(), from.offset);
    let mut reader = KeyReader::new(stream, from.place, SCAN_WINDOW_BYTES);
    let stalled = || Err(Error::Unavailable("the topic cannot be read at present".into()));
    let damage = loop {
        if reader.place().next_id() >= until {
            return Ok((counter.end(), None));
        }
        match broker.env.timeout(RETENTION_PATIENCE, reader.next()).await.unwrap_or_else(stalled) {
            // Its gap may be newer than the description.
            Ok(_) if reader.losses_passed() > 0 => break Error::Damaged("some events are lost".into()),
            Ok(events) => {
                let batches = events.iter().filter(|it| it.id() < until);
                let batches = batches.filter_map(|it| Some((it.id(), StoredBatch::from_event(it)?.batch)));
                batches.for_each(|(id, batch)| _ = counter.count(id, &batch));
            }
            Err(error @ (Error::Damaged(_) | Error::EventsLost { .. } | Error::Unreadable(_))) => {
                break error;
            }
            Err(error) => return Err(error),
        }
    };
    let known = as_offsets(&known);
    let find = stream.find_gap_before((description, tail), partition, cut, &known);
    let stalled = Error::Unavailable("the topic cannot be read at present".into());
    match broker.env.timeout(10 * RETENTION_PATIENCE, find).await.ok_or(stalled)?? {
        found if found.is_exact => Ok((found.gap.next_offset.max(counter.end()), None)),
        // The object may come back.
        _ if matches!(damage, Error::Unreadable(_)) => Err(damage),
        found => Ok((counter.end(), Some(found.gap))),
    }
}

/// Those outside the compacted part. There may be none, or they may be damaged too.
async fn checkpoints(
    client: &Client,
    topic: &Stream,
    partition: Partition,
    gaps: &[OffsetGap],
) -> Result<Vec<Checkpoint>> {
    let loaded = match SavedCounts::new(client).try_to_load(topic, partition, gaps).await {
        Err(error) if error.is_refusal() => None,
        loaded => loaded?,
    };
    Ok(loaded.iter().flat_map(|it| it.checkpoints()).filter(|it| !it.place.is_compacted()).collect())
}

fn as_offsets(checkpoints: &[Checkpoint]) -> Vec<(EventId, i64)> {
    checkpoints.iter().map(|it| (it.rank(), it.offset)).collect()
}
