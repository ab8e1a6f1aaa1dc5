//! What programs other than listeners must know of the log of Kafka's coordinators.

use anabranch_model::{Event, NewEvent, Result, Timestamp};
use bytes::BytesMut;

use crate::Partition;

/// The events of one of its shards share a routing key, which keeps them in order.
pub const COORDINATORS_STREAM: &str = "kafka-listeners.coordinators";
/// The listeners' other stream. It is made when a partition first has something to save.
pub const CHECKPOINTS_STREAM: &str = "kafka-listeners.checkpoints";
/// Stored entries depend on it, so it can never change.
pub const COORDINATOR_SHARDS: u32 = 32;
/// Names the row that an event of that log replaces.
pub const ROW_HEADER: &str = "row";
/// It is in the table of claims, whose rows listeners otherwise pass over.
const NOTICE_ROW: [u8; 2] = [0, 1];

/// Tells a shard's coordinators that some of its earlier rows may be lost, so that others are older than they seem. The
/// number is random.
#[derive(Clone, Copy, Default)]
pub struct LossNotice(pub u64);

impl LossNotice {
    pub fn to_event(self, shard: Partition, time: Timestamp) -> Result<Event> {
        let (payload, headers) = (self.0.to_le_bytes(), [(ROW_HEADER, &NOTICE_ROW[..])]);
        NewEvent { key: shard.routing_key(), payload: Some(&payload), headers: &headers, time }
            .encode(&mut BytesMut::new())
    }

    pub fn from_event(event: &Event) -> Option<Self> {
        let payload = (event.header(ROW_HEADER)? == NOTICE_ROW).then(|| event.payload())?;
        Some(Self(u64::from_le_bytes(payload.try_into().ok()?)))
    }
}
