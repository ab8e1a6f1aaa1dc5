//! Topics: streams whose events are batches of Kafka's records, each for one of a fixed number of partitions.

use anabranch_model::{Position, Retention, StreamMap, StreamName};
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
