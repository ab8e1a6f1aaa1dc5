//! What Kafka's clients sent and got back. Producers write to one topic, and a group copies that to another.

use serde::{Deserialize, Serialize};

use crate::event::EventId;
use crate::record::{Answer, Time};

/// Of each topic.
pub const PARTITIONS: u8 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum KafkaTopic {
    Input,
    Output,
}

impl KafkaTopic {
    pub const ALL: [Self; 2] = [Self::Input, Self::Output];

    pub fn name(self, prefix: &str) -> String {
        format!("{prefix}-kafka-{self:?}").to_lowercase()
    }
}

pub type Partition = (KafkaTopic, u8);

/// A record's partition, in both topics.
pub fn partition_of(id: EventId) -> u8 {
    id.key().0 % PARTITIONS
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum KafkaFact {
    /// Records for the input, which are one transaction or else an idempotent producer's next ones.
    Produced {
        records: Vec<EventId>,
        is_transaction: bool,
        asked: Time,
        answered: Time,
        answer: Answer,
        /// As acknowledged. A transaction has none, since it is told only lower bounds.
        offsets: Vec<usize>,
    },
    /// The next record of the consumer that follows every partition from its start.
    Followed { partition: Partition, offset: usize, id: EventId },
    /// The latest offset of a partition of the input.
    ListedEnd { partition: u8, end: usize, asked: Time, answered: Time },
    /// One record of the final read.
    Held { partition: Partition, offset: usize, id: EventId },
    /// The final read is complete.
    ReadWhole,
}
