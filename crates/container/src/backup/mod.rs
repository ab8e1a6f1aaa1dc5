//! A container's part in a backup: it is read, and nothing else. `seed` makes a container of what the backup has kept.

pub mod seed;

use std::ops::Range;
use std::sync::Arc;

use anabranch_container_state::backup::has_gone_back;
use anabranch_container_state::{is_hidden, visible_stream};
use anabranch_ledger::SpaceClass;
use anabranch_model::{Checksum, ClientId, Error, Offset, Result, StreamId, Timestamp};
use anabranch_wire::calls::backup::{CopiedEvents, CopyEvents, FollowWriters, TailDigest, WriterNews};
use anabranch_wire::calls::events::Stretch;
use bytes::Bytes;

use super::{Container, Origin, Selection};
use crate::tuning::{BACKUP_REPLY_BYTES, STEP_BYTES};

/// Backups take their turns to read as this client, so together they get no more than any other.
const BACKUPS: ClientId = ClientId(u64::MAX);

/// The answer waits for the log, so it comes from the latest owner, which has seen all that any cut has measured.
pub async fn follow_writers(container: &Container, request: &FollowWriters) -> Result<WriterNews> {
    let (&FollowWriters { follower, from, .. }, env) = (request, &container.env);
    let read = container.durably(SpaceClass::Control, |core| {
        let from = from.unwrap_or_else(|| core.state().begin_feed(follower, env.random(), env.now()));
        core.state().feeds().read(follower, from, env.now())
    });
    read.await
}

pub async fn copy_events(
    container: &Arc<Container>,
    CopyEvents { segment, range, follows, .. }: &CopyEvents,
) -> Result<(CopiedEvents, Vec<Bytes>)> {
    if range.start > range.end || range.end == Offset(0) {
        return Err(Error::Invalid("a backup has asked for no bytes".into()));
    }
    // An empty range asks only for a comparison of the bytes before it.
    let first_needed = Offset(range.start.0.saturating_sub(range.is_empty().into()));
    let origin = match is_hidden(*segment) {
        true => Origin::NumberPages(visible_stream(StreamId(segment.0)), BACKUPS),
        false => Origin::Segment(*segment, BACKUPS),
    };
    let length = match origin {
        Origin::NumberPages(stream, _) => {
            container.durably(SpaceClass::Control, |it| Ok(it.state().number_pages(stream)?.length)).await?
        }
        _ => container.readable_past(*segment, first_needed).await?.0,
    };
    if length <= first_needed {
        return Err(has_gone_back());
    }
    if let Some(digest) = follows {
        require_tail(container, origin, range.start, *digest).await?;
    }
    let latest_in = |range| {
        container.inspect(|state| {
            state.segment(*segment).map_or(Timestamp(u64::MAX), |it| it.times.latest_in(range))
        })
    };
    if range.is_empty() {
        return Ok((CopiedEvents { stretches: Vec::new(), latest: latest_in(0..range.end.0) }, Vec::new()));
    }
    let (mut unread, mut all) = (range.start..range.end.min(length), Selection::default());
    while !unread.is_empty() && unread.start - range.start < BACKUP_REPLY_BYTES {
        let Selection { stretches, parts } = read_step(container, origin, unread.clone()).await?;
        unread.start += stretches.iter().map(|it| u64::from(it.bytes)).sum::<u64>();
        all.stretches.extend(stretches);
        all.parts.extend(parts);
    }
    let latest = latest_in(range.start.0..unread.start.0);
    Ok((CopiedEvents { stretches: all.stretches, latest }, all.parts))
}

async fn read_step(container: &Arc<Container>, origin: Origin, range: Range<Offset>) -> Result<Selection> {
    let Origin::NumberPages(..) = origin else {
        return Ok(container.read_events(origin, range, STEP_BYTES, false).await?.all());
    };
    let chunks =
        container.read(origin, range.start..range.end.min(range.start + STEP_BYTES), range.end).await?;
    let parts = Vec::from_iter(chunks.into_iter().map(|it| it.bytes));
    let bytes = parts.iter().map(|it| it.len() as u32).sum();
    Ok(Selection { stretches: vec![Stretch { offset: range.start, bytes, commit: None }], parts })
}

async fn require_tail(
    container: &Arc<Container>,
    origin: Origin,
    end: Offset,
    digest: TailDigest,
) -> Result<()> {
    let (mut unread, mut tail) = (Offset(end.0.saturating_sub(digest.bytes.into()))..end, Vec::new());
    while !unread.is_empty() {
        let chunks = container.read(origin, unread.clone(), end).await?;
        unread.start += chunks.iter().map(|it| it.bytes.len() as u64).sum::<u64>();
        chunks.iter().for_each(|it| tail.extend_from_slice(&it.bytes));
    }
    (Checksum::of(&tail) == digest.checksum).then_some(()).ok_or_else(has_gone_back)
}
