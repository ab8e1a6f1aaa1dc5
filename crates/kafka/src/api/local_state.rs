//! Makes Kafka Streams throw away local state that is newer than a restored backup.
//!
//! Streams keeps the offset of each store's changelog beside the store, and rebuilds the store only if a fetch from there is
//! out of range. Other consumers must wait in a restore's gap, and skip nothing. So Streams is told apart by the ids that it
//! gives its clients. It makes no fetch if its offset is past the changelog's end, so it alone is shown the gap's end as that.

use anabranch_records::Batch;
use kafka_protocol::ResponseError as Code;

use crate::broker::Broker;
use crate::failure::{Failure, Outcome};
use crate::partition::{Followed, empty_batch_before};
use crate::tuning::SCAN_PATIENCE;

/// Whether it reads only to fill stores.
pub fn is_loader(client_id: &str) -> bool {
    client_id.ends_with("-restore-consumer") || client_id.ends_with("-global-consumer")
}

/// Whether it may be asking how far a loader must read.
pub fn asks_for_loader(client_id: &str, topic: &str) -> bool {
    is_loader(client_id) || (client_id.ends_with("-admin") && topic.ends_with("-changelog"))
}

/// For a loader's fetch from past the partition's first offset.
pub async fn require_within_backup(broker: &Broker, followed: &Followed, offset: i64) -> Outcome<()> {
    let slow = || Failure::try_again("the partition cannot be read at present");
    match broker.within(SCAN_PATIENCE, followed.is_beyond_backup(offset)).await.ok_or_else(slow)?? {
        true => {
            Err(Failure::new(Code::OffsetOutOfRange, "a restore has lost the records before that offset"))
        }
        false => Ok(()),
    }
}

/// Takes a loader that has read every record to the end that it was shown.
pub fn batch_over_gap(followed: &Followed, offset: i64) -> Option<Batch> {
    let skipped = followed.skipped_by_restore();
    skipped.contains(&offset).then(|| empty_batch_before(skipped.end))
}
