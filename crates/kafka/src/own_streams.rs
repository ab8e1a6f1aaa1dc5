//! The compacted streams that listeners keep for themselves. Any listener may make one, and several may try at once.

use anabranch_client::{Client, Stream};
use anabranch_model::{Compaction, Error, Result};

pub async fn open_or_create(client: &Client, name: &str, segments: u32) -> Result<Stream> {
    match client.stream(name).await {
        Err(Error::UnknownStream(_)) => {
            match client.create_stream(name, segments, Default::default()).await {
                Err(Error::StreamExists(_)) => client.stream(name).await,
                created => created,
            }
        }
        opened => opened,
    }
}

/// Whoever made the stream may have stopped before it did this.
pub async fn compact(stream: &Stream, compaction: Compaction) -> Result<()> {
    match stream.describe().await?.summary.compaction {
        None => stream.set_compaction(Some(compaction)).await,
        Some(_) => Ok(()),
    }
}
