//! Accepts a stream's losses with the help of the listeners' checkpoints, so that a topic's sound records keep their offsets.

use anabranch_client::{Client, FoundLoss, KnownOffsets, Stream};
use anabranch_model::Result;
use anabranch_records::Partition;

use crate::partition::SavedCounts;

/// As [`Stream::accept_losses`], for any stream.
pub async fn accept_losses(client: &Client, stream: &Stream, found: &[FoundLoss]) -> Result<()> {
    let (saved, mut known) = (SavedCounts::new(client), KnownOffsets::new());
    if let Some(partitions) = stream.partitions() {
        let gaps = client.topic(stream.name().as_str()).await?.1.gaps;
        for partition in Partition::all(partitions).filter(|it| found.iter().any(|loss| loss.affects(*it))) {
            // There may be none, or they may be damaged too.
            let loaded = match saved.try_to_load(stream, partition, &gaps).await {
                Err(error) if error.is_refusal() => None,
                loaded => loaded?,
            };
            let checkpoints =
                loaded.iter().flat_map(|it| it.checkpoints()).filter(|it| !it.place.is_compacted());
            known.insert(partition, checkpoints.map(|it| (it.rank(), it.offset)).collect());
        }
    }
    stream.accept_losses_knowing(found, &known).await
}
