//! Reads a bounded sample of a stream's latest events, in which each segment counts as much as it does in the stream.
//!
//! It finds a span of time that has enough bytes, and takes the same fraction of what each segment has in that span.

use std::ops::Range;
use std::time::Duration;

use anabranch_model::{Error, Offset, Place, Position, Result, Segment};
use futures::{StreamExt, TryStreamExt, stream};

use super::time::{Head, find};
use super::{ReadOptions, Start, StoredEvent};
use crate::tuning::SEGMENTS_SEARCHED_AT_ONCE;
use crate::{Stream, losses, position};

const SHORTEST_SPAN: Duration = Duration::from_secs(1);
const READ_AHEAD_BYTES: u32 = 256 << 10;

type Stretch = (Segment, Range<Offset>);

impl Stream {
    /// Shows `visit` about so many bytes of recent events, or all if there are fewer, in no order. Events that have been
    /// compacted are left out, since they no longer show how often a key is written.
    pub async fn sample(&self, bytes: u64, visit: impl Fn(StoredEvent)) -> Result<()> {
        let stretches = latest_stretches(self, bytes).await?;
        let fraction = (bytes as f64 / total_bytes(&stretches) as f64).min(1.0);
        let reads = stream::iter(stretches).map(|stretch| read_start(self, stretch, fraction, &visit));
        reads.buffer_unordered(SEGMENTS_SEARCHED_AT_ONCE).try_collect().await
    }
}

fn total_bytes(stretches: &[Stretch]) -> u64 {
    stretches.iter().map(|(_, range)| range.end.0.saturating_sub(range.start.0)).sum()
}

/// Those of the shortest span before now that has `bytes`, among spans that double.
async fn latest_stretches(stream: &Stream, bytes: u64) -> Result<Vec<Stretch>> {
    let (head, tail) = (Head::of(stream).await?, stream.tail().await?);
    let mut all = head.stretches_until(&stream.describe().await?, &tail)?;
    all.retain(|(_, range)| !range.is_empty());
    let (now, mut span) = (stream.hosts().env.wall_clock(), SHORTEST_SPAN);
    let lost = &losses::accepted(stream.hosts(), stream.id()).await;
    while total_bytes(&all) > bytes && (now - span).0 > 0 {
        let since = async |(segment, range): Stretch| {
            let found = find(stream, segment, range.start, now - span, lost).await?;
            Ok::<_, Error>((segment, found.offset..range.end))
        };
        let searches = stream::iter(all.iter().cloned()).map(since);
        let mut recent: Vec<_> = searches.buffered(SEGMENTS_SEARCHED_AT_ONCE).try_collect().await?;
        if total_bytes(&recent) >= bytes {
            recent.retain(|(_, range)| !range.is_empty());
            return Ok(recent);
        }
        span *= 2;
    }
    Ok(all)
}

async fn read_start(
    stream: &Stream,
    (segment, range): Stretch,
    fraction: f64,
    visit: impl Fn(StoredEvent),
) -> Result<()> {
    let at = |offset| Position {
        places: vec![Place { range: segment.range, segment, offset }],
        ..position::nowhere(stream.id())
    };
    let options = ReadOptions {
        from: Start::At(at(range.start)),
        until: Some(at(range.end)),
        keys: segment.range,
        buffer_bytes: READ_AHEAD_BYTES,
        ..ReadOptions::default()
    };
    let end = range.start.0 + ((range.end.0 - range.start.0) as f64 * fraction).ceil() as u64;
    let mut reader = stream.reader(options).await?;
    while let Some(event) = reader.next_event().await?.filter(|event| event.offset.0 < end) {
        visit(event);
    }
    Ok(())
}
