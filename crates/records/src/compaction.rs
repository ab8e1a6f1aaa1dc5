//! Which events of a compacted stream are versions of one thing.

use anabranch_model::{Event, StreamName};

/// The log of Kafka's coordinators. The events of one of its shards share a routing key, which keeps them in order.
pub const COORDINATORS_STREAM: &str = "kafka-listeners.coordinators";
/// Names the row that an event of that log replaces.
pub const ROW_HEADER: &str = "row";

/// Of the events that have one key and one of these, compaction keeps the last.
pub fn subkey_in(stream: &StreamName) -> fn(&Event) -> &[u8] {
    match stream.as_str() {
        COORDINATORS_STREAM => |event| event.header(ROW_HEADER).unwrap_or_default(),
        _ => |_| &[],
    }
}
