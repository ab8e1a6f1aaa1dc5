//! Topics: streams whose events are batches of Kafka's records, each for one of a fixed number of partitions.

use std::collections::BTreeMap;

use anabranch_model::{
    Compaction, EventId, GapCause, Offset, OffsetGap, Position, Retention, SegmentId, StreamId, StreamMap,
    StreamName,
};
use serde::{Deserialize, Serialize};

use super::RequestId;

/// Takes the place of [`OpenStream`](super::OpenStream), which refuses a topic so that no client misreads one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenTopic {
    pub name: StreamName,
    /// See [`TopicDescription::cuts`].
    pub lists_cuts: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TopicDescription {
    /// Of the latest published epoch.
    pub map: StreamMap,
    pub retention: Retention,
    pub head: Position,
    /// Each partition's offset there.
    pub head_offsets: Vec<i64>,
    /// A later cut before which all has expired, if the head can move now.
    pub expired: Option<Position>,
    pub restarts: Restarts,
    /// In the order in which they were added. None is ever removed.
    pub gaps: Vec<OffsetGap>,
    pub settings: TopicSettings,
    /// Where each partition begins for Kafka's clients. That is past the head if they have deleted records.
    pub first_offsets: Vec<i64>,
    /// If they have, and it was asked for: a few cuts that the head could move to, oldest first and ever further apart.
    pub cuts: Vec<Position>,
    /// A cut that includes it, such as a backup's, is still being measured.
    pub is_being_cut: bool,
    pub kafka_use: KafkaUse,
    /// In each partition whose deleted records are still stored: native readers get none with a lower id than this.
    pub first_ids: BTreeMap<u32, EventId>,
    /// If cuts were asked for: a few that its limit of bytes would let the head move to, oldest first. That limit is for each
    /// partition too, which only a listener can judge.
    pub oversize_cuts: Vec<Position>,
}

/// The most that Kafka's consumers have ever done with a topic. The controller sees nothing else of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum KafkaUse {
    #[default]
    None,
    /// One has fetched from it, or asked for its offsets.
    Read,
    Committed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopicSettings {
    /// What Kafka's clients have set, but for the limits that are in force, which are in the stream's own settings.
    pub configs: BTreeMap<String, String>,
    pub compaction: Option<Compaction>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeTopic {
    pub request_id: RequestId,
    pub stream: StreamId,
    pub change: TopicChange,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TopicChange {
    /// Sets or removes each of these configs.
    Configure(BTreeMap<String, Option<String>>),
    /// Raises each of these partitions' first offsets.
    DeleteRecords(BTreeMap<u32, i64>),
    /// Comes before losses are accepted, and says where offsets go on behind them.
    AddGaps(Vec<OffsetGap>),
    /// The same, with the id that the record at each offset has for native readers.
    DeleteRecordsBefore(BTreeMap<u32, (i64, EventId)>),
    /// Changes them all at once. It is superseded unless the topic still has those that it was worked out from.
    Reconfigure {
        from: Box<(Retention, TopicSettings)>,
        to: Box<(Retention, TopicSettings)>,
    },
    NoteUse(KafkaUse),
}

/// Kafka's names for the settings that the controller acts on, and their defaults.
impl TopicSettings {
    pub const POLICY: &str = "cleanup.policy";
    pub const RETENTION_BYTES: &str = "retention.bytes";
    pub const MIN_COMPACTION_LAG_MS: (&str, u64) = ("min.compaction.lag.ms", 0);
    pub const MAX_COMPACTION_LAG_MS: (&str, u64) = ("max.compaction.lag.ms", i64::MAX as u64);
    pub const SEGMENT_MS: (&str, u64) = ("segment.ms", 7 * 24 * 3600 * 1000);
    pub const SEGMENT_BYTES: (&str, u64) = ("segment.bytes", 1 << 30);
}

/// The gaps of restores by release 0.4.0, oldest first: the last segment from before each, and the least offset of any record
/// in a later one. That release showed such an offset as a partition's end at once, and an end never goes back.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Restarts(pub Vec<(SegmentId, i64)>);

impl Restarts {
    pub fn least_offset_in(&self, segment: SegmentId) -> i64 {
        self.0.iter().rfind(|(last_before, _)| *last_before < segment).map_or(0, |(_, offset)| *offset)
    }

    pub fn gaps(&self) -> impl Iterator<Item = OffsetGap> {
        self.0.iter().map(|&(last_before, next_offset)| OffsetGap {
            from: EventId { segment: last_before.next(), offset: Offset(0) },
            next_offset,
            cause: GapCause::Restore,
        })
    }
}

impl TopicDescription {
    pub fn all_gaps(&self) -> impl Iterator<Item = OffsetGap> {
        self.restarts.gaps().chain(self.gaps.iter().copied())
    }

    pub fn partitions(&self) -> u32 {
        self.head_offsets.len() as u32
    }
}

/// Only for nodes. Moves a topic's head to a cut before which all has expired or been deleted, where its partitions have these offsets. It does nothing
/// if the head has got there already, or the cut is no longer kept.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExpireTopic {
    pub cut: Position,
    pub offsets: Vec<i64>,
}
