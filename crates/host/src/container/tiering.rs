//! Moves events from the log to long-term storage, shadows included, so that nothing pins the log.
//!
//! An object counts only when it is durable *and* a record names it. The log is truncated only when that record is
//! durable too. Uploads overlap, and are recorded in the order in which they were planned.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_ledger::{Progress, Urgency};
use anabranch_model::{Lsn, Result, StreamId};
use anabranch_platform::{Backoff, Task};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesOrdered;

use super::Container;
use super::cache::BlockId;
use super::object::{BLOCK_BYTES, ObjectName, blank_blocks, contents, write_at};
use crate::state::{ObjectNumber, Plan, Record, State, Tiered};

/// A backlog is looked at this many times in `tier_after`, and at least this often, since it may be growing fast.
const LOOKS_PER_WAIT: u32 = 200;
const LONGEST_BETWEEN_LOOKS: Duration = Duration::from_millis(50);

/// How far one stream's uploads have been planned.
#[derive(Default)]
struct Cursor {
    /// The next entry and object to plan.
    next: (Lsn, ObjectNumber),
    /// An upload with pages of the index is not recorded yet.
    is_paging: bool,
    /// When it was first seen to have anything to plan.
    waiting_since: Option<Instant>,
}

pub(super) async fn tier(container: Arc<Container>) {
    let Container { env, settings, .. } = &*container;
    let mut progress = container.progress.clone();
    let mut cursors = BTreeMap::new();
    let mut uploads: FuturesOrdered<Task<(Tiered, Vec<Bytes>)>> = FuturesOrdered::new();
    loop {
        let now = progress.borrow_and_update().clone();
        while uploads.len() < settings.uploads
            && let Some(plan) = container.inspect(|state| plan_next(&container, state, &now, &mut cursors))
        {
            uploads.push_back(env.spawn(upload(container.clone(), plan)));
        }
        let is_idle = container.inspect(State::oldest_body).is_none();
        tokio::select! {
            biased;
            Some((tiered, blocks)) = uploads.next() => {
                cursors.entry(tiered.stream).and_modify(|cursor: &mut Cursor| cursor.is_paging &= !tiered.has_pages());
                record(&container, tiered, &blocks);
            }
            _ = progress.changed(), if is_idle => {}
            () = env.sleep((settings.tier_after / LOOKS_PER_WAIT).min(LONGEST_BETWEEN_LOOKS)), if !is_idle => {}
        }
    }
}

/// Plans an object for the stream with the oldest backlog, among those that are due.
fn plan_next(
    container: &Container,
    state: &State,
    log: &Progress,
    cursors: &mut BTreeMap<StreamId, Cursor>,
) -> Option<Plan> {
    let (settings, now) = (&container.settings, container.env.now());
    // Servers are shared, so a shortage of room may be another log's doing.
    let pinned_before = log.pinned_before.filter(|_| log.room.free_bytes < log.room.total_bytes / 2);
    let index_is_crowded = state.runs().logged_extents() > settings.max_logged_extents() / 2;
    cursors.retain(|stream, _| state.shelves().contains_key(stream));
    let mut due: Vec<(Range<Lsn>, StreamId)> = Vec::new();
    for (&stream, shelf) in state.shelves() {
        let cursor = cursors
            .entry(stream)
            .or_insert_with(|| Cursor { next: (Lsn(0), shelf.next_object()), ..Cursor::default() });
        let Some((entries, bytes)) = shelf.next_batch(cursor.next.0..log.acknowledged, settings.object_bytes)
        else {
            continue;
        };
        let is_old = now >= *cursor.waiting_since.get_or_insert(now) + settings.tier_after;
        // A small object is worth making early only if it is what holds the log back.
        let blocks_the_log = (index_is_crowded || Some(entries.start) < pinned_before)
            && Some(entries.start) == state.oldest_body();
        if bytes >= settings.object_bytes || is_old || blocks_the_log {
            due.push((entries, stream));
        }
    }
    let (entries, stream) = due.into_iter().min_by_key(|(entries, _)| entries.start)?;
    let cursor = cursors.get_mut(&stream)?;
    let page_extents = (!cursor.is_paging).then_some(settings.page_extents);
    let plan = state.plan(stream, &entries, (cursor.next.1, container.epoch), page_extents);
    let next_object = ObjectNumber(cursor.next.1.0 + u64::from(plan.record.object.is_some()));
    let is_paging = cursor.is_paging || plan.record.has_pages();
    *cursor = Cursor { next: (entries.end, next_object), is_paging, waiting_since: None };
    Some(plan)
}

/// Tries until the object is durable, or its stream is gone. Gives its record and its blocks.
async fn upload(container: Arc<Container>, mut plan: Plan) -> (Tiered, Vec<Bytes>) {
    let stream = plan.record.stream;
    let Some((number, maker)) = plan.record.object else { return (plan.record, Vec::new()) };
    let name = ObjectName { container: container.id, stream, number, maker };
    // The log is read once through, however the object is ordered.
    plan.copies.sort_by_key(|copy| copy.within);
    let mut backoff = Backoff::new(Duration::from_millis(50), Duration::from_secs(1));
    let mut blocks = Vec::new();
    while container.inspect(|state| state.shelves().contains_key(&stream)) {
        let attempt = async {
            if blocks.is_empty() {
                blocks = assemble(&container, &plan, name).await?;
            }
            container.storage.put(&name.to_string(), blocks.clone()).await
        };
        match attempt.await {
            Ok(()) => break,
            Err(error) => tracing::warn!(%name, %error, "cannot store an object yet"),
        }
        container.env.count("upload_retried");
        backoff.wait(&container.env).await;
    }
    (plan.record, blocks)
}

/// Takes a turn for each block's worth of work.
async fn assemble(container: &Container, plan: &Plan, name: ObjectName) -> Result<Vec<Bytes>> {
    let mut blocks = Vec::new();
    for block in blank_blocks(plan.event_bytes + plan.pages.len() as u64) {
        blocks.push(block);
        container.turns.wait().await;
    }
    let mut bytes_since_yield = 0;
    for copies in plan.copies.chunk_by(|a, b| a.within == b.within) {
        let body = container.entry_body(copies[0].within).await?;
        for copy in copies {
            write_at(&mut blocks, copy.start, &body[copy.at as usize..][..copy.bytes as usize]);
            bytes_since_yield += u64::from(copy.bytes);
        }
        if bytes_since_yield >= BLOCK_BYTES {
            bytes_since_yield = 0;
            container.turns.wait().await;
        }
    }
    write_at(&mut blocks, plan.event_bytes, &plan.pages);
    let mut sealed = Vec::new();
    for (block, index) in blocks.into_iter().zip(0..) {
        sealed.push(name.seal(index, block));
        container.turns.wait().await;
    }
    Ok(sealed)
}

fn record(container: &Container, tiered: Tiered, blocks: &[Bytes]) {
    if tiered.has_pages() {
        container.env.count("index_paged_out");
    }
    if let Some((object, _)) = tiered.object {
        container.env.count("object_tiered");
        let (mut cache, now) = (container.cache.lock(), container.env.now());
        for (block, index) in blocks.iter().zip(0..) {
            cache.add_block(BlockId { stream: tiered.stream, object, index }, contents(block), now);
        }
    }
    container.core.lock().propose(Record::Tiered(tiered), Urgency::Relief);
    container.work.notify_one();
}
