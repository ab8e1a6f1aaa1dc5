//! What sets a topic apart from other streams: its head moves only once its partitions' offsets there are known.
//!
//! A record's offset is found by counting from the head. So the offsets at the head are the only ones that cannot be found
//! again, and they change in the same record as it does. After a restore or an accepted loss, a *gap* says where
//! counting goes on.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anabranch_model::{
    ClusterId, Error, EventId, GapCause, IdGap, KeyHash, KeyRange, Offset, OffsetGap, Position, Result,
    StreamId, Timestamp,
};
use anabranch_records::Partition;
use anabranch_wire::calls::control::{
    CreateStream, ExpireTopic, KafkaUse, Restarts, TopicChange, TopicDescription, TopicSettings,
};
use anabranch_wire::calls::events::MAX_CHAINS;
use serde::{Deserialize, Serialize};

use super::accounts::bytes_of;
use super::{Record, State, Stream, Uptime};

/// Each partition has a chain.
const MAX_PARTITIONS: u32 = MAX_CHAINS as u32;
/// It has room for all of Kafka's settings at once.
const MAX_CONFIGS_BYTES: u64 = 4 << 10;
/// A lost object leaves one in each partition of its segments, and listeners fetch them all each second.
const MAX_GAPS: usize = 65_536;

#[derive(Serialize, Deserialize)]
pub struct Topic {
    /// One for each partition.
    head_offsets: Vec<i64>,
    restarts: Restarts,
    gaps: Vec<OffsetGap>,
    pub(super) configs: BTreeMap<String, String>,
    /// The partitions in which records past the head have been deleted, each with its first offset.
    deleted_before: BTreeMap<u32, i64>,
    /// See [`TopicDescription::first_ids`].
    first_ids: BTreeMap<u32, EventId>,
    pub(super) kafka_use: KafkaUse,
}

impl Topic {
    pub(super) fn new(partitions: u32, settings: &TopicSettings) -> Self {
        let (restarts, deleted_before, configs) =
            (Restarts::default(), BTreeMap::new(), settings.configs.clone());
        Self {
            head_offsets: vec![0; partitions as usize],
            restarts,
            gaps: Vec::new(),
            configs,
            deleted_before,
            first_ids: BTreeMap::new(),
            kafka_use: KafkaUse::None,
        }
    }

    /// What it takes in the controller.
    pub(super) fn bytes(&self) -> u64 {
        (size_of_val(&self.head_offsets[..]) + size_of_val(&self.gaps[..])) as u64
            + bytes_of(&(&self.configs, &self.deleted_before))
            + self.first_ids.iter().map(|it| bytes_of(&it)).sum::<u64>()
    }

    pub(super) fn has_deleted_records(&self) -> bool {
        !self.deleted_before.is_empty()
    }

    pub(super) fn restarts(&self) -> &Restarts {
        &self.restarts
    }

    fn first_offset(&self, partition: u32) -> Option<i64> {
        self.deleted_before.get(&partition).or(self.head_offsets.get(partition as usize)).copied()
    }

    /// Leaves only those that are new, and gives whether there are any.
    fn admit_gaps(&self, gaps: &mut Vec<OffsetGap>) -> Result<bool> {
        let is_sound = |gap: &OffsetGap| {
            matches!(gap.cause, GapCause::Loss { partition } if partition < self.partitions())
                && (0..=OffsetGap::MAX_OFFSET).contains(&gap.next_offset)
        };
        let mut known = BTreeSet::from_iter(self.gaps.iter().copied());
        gaps.retain(|gap| known.insert(*gap));
        if known.len() > MAX_GAPS {
            return Err(Error::Invalid(format!("a topic can have at most {MAX_GAPS} gaps in its offsets")));
        }
        let unsound =
            || Error::Invalid("a gap needs one of the topic's partitions, and a valid offset".into());
        gaps.iter().all(is_sound).then_some(!gaps.is_empty()).ok_or_else(unsound)
    }

    pub fn partitions(&self) -> u32 {
        self.head_offsets.len() as u32
    }
}

/// What a new stream takes for being a topic.
pub(super) fn new_topic_bytes(request: &CreateStream) -> u64 {
    request
        .partitions
        .map_or(0, |partitions| Topic::new(partitions.min(MAX_PARTITIONS), &request.topic).bytes())
}

pub(super) fn require_valid_topic(request: &CreateStream) -> Result<()> {
    let invalid = |why: &str| Err(Error::Invalid(why.into()));
    match request.partitions {
        None if request.topic != TopicSettings::default() => invalid("only a topic has a topic's settings"),
        None => request.name.require_plain(),
        Some(_) if request.topic.compaction.is_some() && request.settings.retention != Default::default() => {
            invalid("a compacted topic cannot have a retention limit")
        }
        Some(1..=MAX_PARTITIONS) => require_few(&request.topic.configs),
        Some(count) => invalid(&format!("a topic has 1 to {MAX_PARTITIONS} partitions, not {count}")),
    }
}

pub(super) fn require_few(configs: &BTreeMap<String, String>) -> Result<()> {
    Error::require_size("a topic's configuration", bytes_of(configs) as usize, MAX_CONFIGS_BYTES as usize)
}

fn configure(configs: &mut BTreeMap<String, String>, changes: &BTreeMap<String, Option<String>>) {
    configs.retain(|name, _| !changes.contains_key(name));
    configs.extend(changes.iter().filter_map(|(name, value)| Some((name.clone(), value.clone()?))));
}

impl Stream {
    pub fn partitions(&self) -> Option<u32> {
        self.topic.as_ref().map(Topic::partitions)
    }

    /// A native reader's position inside a batch needs its partition's hash and the one beside that in one segment.
    pub fn require_room_for_markers(&self, segments: &[KeyRange]) -> Result<()> {
        for start in segments.iter().map(|keys| keys.start()) {
            let partition = Partition::near(KeyHash(start as u32));
            if Some(partition.index()) < self.partitions()
                && start == partition.keys_with_marker().start() + 1
            {
                return Err(Error::Invalid(format!(
                    "a boundary at {start:x} would part the two hashes of partition {partition}; move it by one"
                )));
            }
        }
        Ok(())
    }

    fn require_topic(&self) -> Result<&Topic> {
        let refusal =
            || format!("{} is a stream but not a topic; Kafka's clients can use only topics", self.name);
        self.topic.as_ref().ok_or_else(|| Error::Invalid(refusal()))
    }
}

impl State {
    /// `None` until its first epoch is published.
    pub fn describe_topic(
        &self,
        stream: &Stream,
        lists_cuts: bool,
        now: Uptime,
    ) -> Result<Option<TopicDescription>> {
        let topic = stream.require_topic()?;
        let cuts = self.streams.spaced_cuts(stream).take(if lists_cuts && topic.has_deleted_records() {
            usize::MAX
        } else {
            0
        });
        Ok(stream.published.as_deref().map(|map| TopicDescription {
            map: map.clone(),
            retention: stream.settings.retention,
            head: self.streams.head(stream),
            head_offsets: topic.head_offsets.clone(),
            expired: self
                .streams
                .expired_cuts(stream, stream.limits_of_the_whole(), now)
                .next()
                .map(|(_, cut)| cut),
            restarts: topic.restarts.clone(),
            gaps: topic.gaps.clone(),
            settings: TopicSettings { configs: topic.configs.clone(), compaction: stream.compacted.setting },
            first_offsets: (0..topic.partitions()).filter_map(|it| topic.first_offset(it)).collect(),
            cuts: cuts.map(|(_, cut)| cut).collect(),
            is_being_cut: !stream.cuts_under_way.is_empty(),
            kafka_use: topic.kafka_use,
            first_ids: topic.first_ids.clone(),
            oversize_cuts: if lists_cuts { self.streams.oversize_cuts(stream, now) } else { Vec::new() },
        }))
    }

    pub fn admit_expire_topic(
        &self,
        ExpireTopic { cut, offsets }: ExpireTopic,
        now: Uptime,
        time_since: impl Fn(Uptime, u64) -> Duration,
    ) -> Result<Option<Record>> {
        let stream = self.streams.get(cut.stream)?;
        let is_same = |(_, kept): &(usize, Position)| kept.places == cut.places;
        let topic = stream.require_topic()?;
        let is_deleted =
            (0..).zip(&offsets).all(|(partition, offset)| Some(*offset) <= topic.first_offset(partition));
        let deleted = self.streams.spaced_cuts(stream).filter(|_| is_deleted);
        let expired = self.streams.expired_cuts(stream, stream.applied_limits(), now);
        let Some((milestones, _)) =
            expired.chain(deleted).chain(self.cuts_expired_ahead(stream, time_since)).find(is_same)
        else {
            return Ok(None);
        };
        let present = &topic.head_offsets;
        if offsets.len() != present.len()
            || offsets.iter().zip(present).any(|(later, present)| later < present)
        {
            return Err(Error::Invalid("each partition needs an offset, and none can go back".into()));
        }
        Ok(Some(Record::ExpireTopic { stream: stream.id(), milestones, offsets }))
    }

    pub(super) fn expire_topic(&mut self, id: StreamId, milestones: usize, head_offsets: Vec<i64>) {
        let topic = self.streams.stream_mut(id).topic.as_mut().expect("it was admitted");
        topic.deleted_before.retain(|partition, first| *first > head_offsets[*partition as usize]);
        topic.first_ids.retain(|partition, _| topic.deleted_before.contains_key(partition));
        topic.head_offsets = head_offsets;
        self.retain(id, milestones);
    }

    /// Gives no record if it would change nothing.
    pub fn admit_change_topic(&self, id: StreamId, mut change: TopicChange) -> Result<Option<Record>> {
        let stream = self.streams.get(id)?;
        let topic = stream.require_topic()?;
        let is_change = match &mut change {
            TopicChange::Configure(changes) => {
                let mut configs = topic.configs.clone();
                configure(&mut configs, changes);
                changes.retain(|name, value| topic.configs.get(name) != value.as_ref());
                require_few(&configs).map(|()| !changes.is_empty())?
            }
            TopicChange::DeleteRecords(_) | TopicChange::DeleteRecordsBefore(_)
                if stream.compacted.is_in_use() =>
            {
                return Err(Error::Invalid(format!(
                    "{} is compacted, so its records cannot be deleted",
                    stream.name
                )));
            }
            TopicChange::DeleteRecords(firsts) => {
                firsts.retain(|partition, first| {
                    topic.first_offset(*partition).is_some_and(|present| present < *first)
                });
                !firsts.is_empty()
            }
            TopicChange::AddGaps(gaps) => topic.admit_gaps(gaps)?,
            TopicChange::DeleteRecordsBefore(firsts) => {
                firsts.retain(|partition, (first, _)| match topic.deleted_before.get(partition) {
                    Some(present) if !topic.first_ids.contains_key(partition) => present <= first,
                    _ => topic.first_offset(*partition).is_some_and(|present| present < *first),
                });
                !firsts.is_empty()
            }
            TopicChange::Reconfigure { from, to } => self.admit_reconfiguration((stream, topic), from, to)?,
            TopicChange::NoteUse(kafka_use) => topic.kafka_use < *kafka_use,
        };
        Ok(is_change.then_some(Record::ChangeTopic(id, change)))
    }

    pub(super) fn change_topic(&mut self, id: StreamId, change: TopicChange) {
        let topic = self.streams.stream_mut(id).topic.as_mut().expect("it was admitted");
        match change {
            TopicChange::Configure(changes) => configure(&mut topic.configs, &changes),
            TopicChange::DeleteRecords(firsts) => topic.deleted_before.extend(firsts),
            TopicChange::AddGaps(gaps) => topic.gaps.extend(gaps),
            TopicChange::DeleteRecordsBefore(firsts) => {
                for (partition, (offset, id)) in firsts {
                    topic.deleted_before.insert(partition, offset);
                    topic.first_ids.insert(partition, id);
                }
            }
            TopicChange::Reconfigure { to, .. } => self.reconfigure_topic(id, *to),
            TopicChange::NoteUse(kafka_use) => topic.kafka_use = kafka_use,
        }
        self.charge_stream(id);
    }

    /// For a restored `cluster`, before it replaces the stream's segments.
    pub(super) fn skip_lost_offsets(&mut self, id: StreamId, cluster: ClusterId, now: Timestamp) {
        let from = EventId { segment: self.streams.last_segment().next(), offset: Offset(0) };
        if let Some(Topic { head_offsets, restarts, gaps, .. }) = &mut self.streams.stream_mut(id).topic {
            let earlier = || restarts.gaps().chain(gaps.iter().copied());
            let known =
                earlier().map(|it| it.next_offset).chain(head_offsets.iter().copied()).fold(0, i64::max);
            let restores = earlier().filter(|it| it.cause == GapCause::Restore).count() as u64;
            let next_offset = IdGap::offset_after_restore(known as u64, restores, cluster, now) as i64;
            gaps.push(OffsetGap { from, next_offset, cause: GapCause::Restore });
        }
    }
}
