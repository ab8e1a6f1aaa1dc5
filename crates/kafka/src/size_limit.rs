//! Applies a topic's limit of bytes to each partition, as Kafka does.
//!
//! A topic has one head. The controller offers cuts that would leave the whole topic its limit. The head goes to one only if
//! every partition that loses a record is left with its own share. So a quiet partition can hold up the others, which then
//! shows in the cluster's status.
//!
//! The partitions' sizes are found by reading the topic once, from when it first reaches its limit. They are kept only in
//! memory, and too low a count only keeps more.

use std::collections::{BTreeMap, VecDeque};

use anabranch_client::{ReadOptions, Start, Stream, TopicDescription};
use anabranch_model::{EventId, Place, Position};
use anabranch_platform::Env;
use anabranch_records::{Batch, Partition, StoredBatch};

use crate::failure::{Failure, Outcome};
use crate::tuning::{RETENTION_BUFFER_BYTES, RETENTION_PATIENCE, RUNS_PER_SIZE_LIMIT};

/// Of one topic.
#[derive(Default)]
pub struct Sizes(Option<Measured>);

struct Measured {
    share_bytes: u64,
    until: Position,
    partitions: BTreeMap<Partition, Kept>,
}

/// The latest batches of a partition: the fewest runs that have its share, or all.
#[derive(Default)]
struct Kept {
    runs: VecDeque<Run>,
    bytes: u64,
}

struct Run {
    first: EventId,
    /// Just past its last record's.
    end: EventId,
    bytes: u64,
}

impl Sizes {
    /// The latest of [`TopicDescription::oversize_cuts`] before which every partition can spare all.
    pub async fn expired(
        &mut self,
        env: &Env,
        stream: &Stream,
        topic: &TopicDescription,
    ) -> Outcome<Option<Position>> {
        let Some(limit) = topic.retention.bytes.filter(|_| !topic.oversize_cuts.is_empty()) else {
            return Ok(None);
        };
        let share_bytes = limit / u64::from(topic.partitions());
        self.0.take_if(|it| {
            (it.until.stream, it.share_bytes) != (stream.id(), share_bytes)
                || it.until.places.iter().any(|place| place.is_behind(&topic.head.places))
        });
        let start = || Measured { share_bytes, until: topic.head.clone(), partitions: BTreeMap::new() };
        let measured = self.0.get_or_insert_with(start);
        measured.catch_up(env, stream).await?;
        Ok(topic.oversize_cuts.iter().rfind(|cut| measured.can_spare_all_before(cut, topic)).cloned())
    }
}

impl Measured {
    async fn catch_up(&mut self, env: &Env, stream: &Stream) -> Outcome<()> {
        let options = ReadOptions {
            from: Start::At(self.until.clone()),
            until: Some(stream.tail().await?),
            buffer_bytes: RETENTION_BUFFER_BYTES,
            keeps_batches: true,
            ..Default::default()
        };
        let mut reader = stream.reader(options).await?;
        let outcome = loop {
            let events = match env.timeout(RETENTION_PATIENCE, reader.next_batch()).await {
                Some(Ok(Some(events))) => events,
                Some(ended) => break ended.map(drop).map_err(Failure::from),
                None => break Err(Failure::try_again("the topic cannot be read at present")),
            };
            for event in events {
                // An unplaced event is in no partition, so only the limit of the whole topic applies to it.
                if let Some(StoredBatch { partition, batch, .. }) = StoredBatch::from_event(&event) {
                    let kept = self.partitions.entry(partition).or_default();
                    kept.add(event.id(), &batch, self.share_bytes);
                }
            }
        };
        self.until = reader.position();
        outcome
    }

    fn can_spare_all_before(&self, cut: &Position, topic: &TopicDescription) -> bool {
        self.partitions.iter().all(|(partition, kept)| {
            let id_in = |it: &Position| Place::overlapping(&it.places, partition.keys())[0].next_id();
            let gone_before = topic.first_ids.get(&partition.index()).copied().max(Some(id_in(&topic.head)));
            let oldest = kept.runs.iter().find(|run| Some(run.end) > gone_before);
            oldest.is_none_or(|run| Some(id_in(cut)) <= gone_before.max(Some(run.first)))
        })
    }
}

impl Kept {
    fn add(&mut self, id: EventId, batch: &Batch, share_bytes: u64) {
        let (end, bytes) =
            (EventId { offset: id.offset + batch.offsets() as u64, ..id }, batch.bytes().len() as u64);
        match self.runs.back_mut().filter(|run| run.bytes < share_bytes / RUNS_PER_SIZE_LIMIT) {
            Some(run) => (run.end, run.bytes) = (end, run.bytes + bytes),
            None => self.runs.push_back(Run { first: id, end, bytes }),
        }
        self.bytes += bytes;
        while let Some(spare) = self.runs.pop_front_if(|run| self.bytes - run.bytes >= share_bytes) {
            self.bytes -= spare.bytes;
        }
    }
}
