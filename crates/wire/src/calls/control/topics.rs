//! Topics: streams whose events are batches of Kafka's records, each for one of a fixed number of partitions.

use anabranch_model::{Position, Retention, SegmentId, StreamMap, StreamName};
use serde::{Deserialize, Serialize};

/// Takes the place of [`OpenStream`](super::OpenStream), which refuses a topic so that no client misreads one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenTopic {
    pub name: StreamName,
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
}

/// Where a topic's offsets went on after each restore, oldest first: the last segment from before it, and the least offset
/// of any record in a later one. The offsets that were skipped include all that the original gave out after its backup.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Restarts(pub Vec<(SegmentId, i64)>);

impl Restarts {
    pub fn least_offset_in(&self, segment: SegmentId) -> i64 {
        self.0.iter().rfind(|(last_before, _)| *last_before < segment).map_or(0, |(_, offset)| *offset)
    }
}

impl TopicDescription {
    pub fn partitions(&self) -> u32 {
        self.head_offsets.len() as u32
    }
}

/// Only for nodes. Moves a topic's head to a cut that has expired, where its partitions have these offsets. It does nothing
/// if the head has got there already, or the cut is no longer kept.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExpireTopic {
    pub cut: Position,
    pub offsets: Vec<i64>,
}
