//! Finds the last event of a read.
//!
//! The answer comes from one unbroken read, from a start to a cut. If retention or compaction overtakes that, the search
//! begins again from the new head to a new cut. With the old cut, it would miss a key whose events are all after that.

use std::sync::Arc;

use anabranch_model::{Error, Result};

use super::{Allowance, ReadOptions, Reader, Start, StoredEvent};
use crate::Stream;

/// Gives what `keep` made of the last event, and the reader at its end. Without `until`, it reads up to the present.
///
/// With an allowance, `keep` must copy what it needs, since an event holds the room that the next delivery waits for.
#[doc(hidden)]
pub async fn find_last<T>(
    stream: &Stream,
    options: &ReadOptions,
    allowance: Option<Arc<dyn Allowance>>,
    keep: impl Fn(StoredEvent) -> Result<T>,
) -> Result<(Option<T>, Reader)> {
    let mut start = options.from.position_in(stream).await?;
    loop {
        let search = async {
            let mut options = options.clone();
            if !matches!(options.from, Start::Time(_)) {
                options.from = Start::At(start.clone());
            }
            if options.until.is_none() {
                (options.until, options.until_or_later) = (Some(stream.tail().await?), true);
            }
            let (mut reader, mut last) =
                (Reader::open_at(stream, start.clone(), options, allowance.clone()).await?, None);
            // An event that has been replaced is not the last.
            reader.is_replaying = false;
            while let Some(mut batch) = reader.next_batch().await? {
                last = batch.pop().map(&keep).transpose()?;
            }
            Ok((last, reader))
        };
        match search.await {
            Err(error @ Error::Truncated { .. }) => {
                if std::mem::replace(&mut start, options.from.position_in(stream).await?) == start {
                    return Err(error);
                }
            }
            found => return found,
        }
    }
}
