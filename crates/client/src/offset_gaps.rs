//! Works out where a topic's offsets go on behind lost events, before their loss is accepted.
//!
//! Lost batches cannot be counted. So the sound ones behind them are counted up to the first point whose offset is known,
//! and the gap ends that far before it.
//!
//! | what comes first behind the loss | the sound records between them |
//! | --- | --- |
//! | a listener's checkpoint, or a batch that says where it begins | keep their offsets |
//! | another loss | are placed just before those behind that. They keep their offsets unless it had some of the partition's |
//! | an earlier gap | are placed just before its end |
//! | the partition's end | go on from higher than any offset that can have been given |
//!
//! In no case does a record get a lower offset than it had, so no consumer skips one.

use std::collections::BTreeMap;

use anabranch_model::{EventId, GapCause, OffsetGap, Place, Position, Result};
use anabranch_records::{Partition, StoredBatch};
use anabranch_wire::calls::control::{OpenTopic, TopicChange, TopicDescription};
use futures::{StreamExt, TryStreamExt, stream};

use crate::losses::FoundLoss;
use crate::tuning::MAX_READ_WINDOW_BYTES;
use crate::{KeyReader, Stream};

/// More than lie between a partition's last known offset and its end, and far fewer than a restore skips.
const SKIPPED_OFFSETS: i64 = 1 << 40;
const PARTITIONS_AT_ONCE: usize = 8;

/// For each partition, in order: places outside the compacted part, with the offsets at which the batches before them end.
pub type KnownOffsets = BTreeMap<Partition, Vec<(EventId, i64)>>;

/// Events that cannot be counted.
struct Hole {
    begins_at: EventId,
    resumes_at: Place,
}

pub struct FoundGap {
    pub gap: OffsetGap,
    /// The records behind it keep their offsets.
    pub is_exact: bool,
}

/// A partition's sound batches from a loss on.
struct Run {
    from: EventId,
    offsets: i64,
    /// Where it begins, if some batch has shown that.
    first_offset: Option<i64>,
}

impl Stream {
    pub(crate) async fn add_offset_gaps(&self, found: &[FoundLoss], known: &KnownOffsets) -> Result<()> {
        let topic = self.hosts().query(&OpenTopic { name: self.name().clone(), lists_cuts: false }).await?;
        let (topic, tail) = (&topic, &self.tail().await?);
        let find = |partition| {
            let known = known.get(&partition).map_or(&[][..], Vec::as_slice);
            let holes = found.iter().filter(|it| it.affects(partition));
            let holes = holes.map(|it| Hole { begins_at: it.begins_at(), resumes_at: it.resumes_at });
            self.find_gaps(topic, partition, holes.collect(), known, tail)
        };
        let finds = Vec::from_iter(Partition::all(topic.partitions()).map(find));
        let gaps = stream::iter(finds).buffered(PARTITIONS_AT_ONCE).try_concat().await?;
        self.change_topic(TopicChange::AddGaps(gaps.into_iter().map(|it| it.gap).collect())).await
    }

    /// For a Kafka listener. Where a partition goes on at this cut, if all before that is taken for lost.
    #[doc(hidden)]
    pub async fn find_gap_before(
        &self,
        (topic, tail): (&TopicDescription, &Position),
        partition: Partition,
        cut: &Position,
        known: &[(EventId, i64)],
    ) -> Result<FoundGap> {
        let resumes_at = Place::overlapping(&cut.places, partition.keys())[0];
        let holes = vec![Hole { begins_at: resumes_at.next_id(), resumes_at }];
        Ok(self.find_gaps(topic, partition, holes, known, tail).await?.remove(0))
    }

    async fn find_gaps(
        &self,
        topic: &TopicDescription,
        partition: Partition,
        mut losses: Vec<Hole>,
        known: &[(EventId, i64)],
        tail: &Position,
    ) -> Result<Vec<FoundGap>> {
        losses.sort_by_key(|it| it.resumes_at.next_id());
        let earlier = Vec::from_iter(topic.all_gaps().filter(|it| it.is_in(partition.index())));
        let tail = Place::overlapping(&tail.places, partition.keys())[0].next_id();
        let (mut gaps, mut open) = (Vec::<FoundGap>::new(), None);
        for (index, loss) in losses.iter().enumerate() {
            let start = Place { range: partition.keys(), ..loss.resumes_at };
            let from = start.next_id();
            let mut run = open.take().unwrap_or(Run { from, offsets: 0, first_offset: None });
            let next_loss = losses.get(index + 1).map(|it| it.begins_at);
            let limit = next_loss.unwrap_or(tail);
            let next_gap = earlier.iter().filter(|it| (from..=limit).contains(&it.from)).min();
            let is_before_gap = |at| next_gap.is_none_or(|gap| at < gap.from);
            let checkpoint = known.iter().find(|(at, _)| (from..=limit).contains(at) && is_before_gap(*at));
            let until = checkpoint.map(|it| it.0).or(next_gap.map(|it| it.from)).unwrap_or(limit);
            self.count(&mut run, start, until, checkpoint.is_some()).await?;
            let before = |offset: i64| offset - run.offsets;
            let first = checkpoint.map(|it| before(it.1)).or(run.first_offset);
            let next_offset = match first.or(next_gap.map(|it| before(it.next_offset))) {
                Some(offset) => offset.max(0),
                None if next_loss.is_some() => {
                    open = Some(run);
                    continue;
                }
                None => {
                    let offsets = known
                        .iter()
                        .map(|it| it.1)
                        .chain(earlier.iter().chain(gaps.iter().map(|it| &it.gap)).map(|it| it.next_offset));
                    offsets.fold(topic.head_offsets[partition.index() as usize], i64::max) + SKIPPED_OFFSETS
                }
            };
            let gap = OffsetGap {
                from: run.from,
                next_offset,
                cause: GapCause::Loss { partition: partition.index() },
            };
            gaps.push(FoundGap { gap, is_exact: first.is_some() });
        }
        Ok(gaps)
    }

    /// Unless it `counts_all`, it stops once a batch has shown where the run begins.
    async fn count(&self, run: &mut Run, from: Place, until: EventId, counts_all: bool) -> Result<()> {
        let mut reader = KeyReader::new(self, from, MAX_READ_WINDOW_BYTES);
        while reader.place().next_id() < until && (counts_all || run.first_offset.is_none()) {
            for event in reader.next().await?.iter().filter(|it| it.id() < until) {
                let Some(StoredBatch { batch, link, .. }) = StoredBatch::from_event(event) else { continue };
                // It is too low if another writer came between, so the highest counts.
                run.first_offset =
                    run.first_offset.max(link.map(|_| batch.first_offset().saturating_sub(run.offsets)));
                run.offsets += batch.offsets();
            }
        }
        Ok(())
    }
}
