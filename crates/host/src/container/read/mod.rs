//! Gets a segment's or a shadow's bytes, from the cache, the log or an object.
//!
//! The bytes are located under the lock and fetched outside it. If they have moved meanwhile, and the old place is
//! gone, they are located again.

pub mod cache;
pub(super) mod failures;
pub mod fetch;
mod find_time;
pub mod reader_lines;
pub mod select;
pub mod tails;
pub mod unread;

use std::ops::Range;
use std::sync::Arc;

use anabranch_ledger::SpaceClass;
use anabranch_model::{
    ClientId, CommitNumber, Error, Offset, Result, Segment, SegmentId, ShadowId, StreamId, codec,
};
use anabranch_wire::calls::events::{ListSegments, MAX_CALL_ITEMS};
use bytes::Bytes;
use tokio::sync::OwnedSemaphorePermit;

use self::cache::BlockId;
use super::Container;
use super::tiering::object::{BLOCK_BYTES, ObjectName, blocks_of};
use crate::state::{DataLocation, Located, ObjectNumber, Page, PageRef, State, locate_in};
use crate::tuning::MAX_READ_AHEAD_BYTES;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Origin {
    /// With the client whose turns it takes.
    Segment(SegmentId, ClientId),
    Shadow(ShadowId),
    /// The pages of the old numbers of a stream's named writers, with the client whose name is looked up.
    NumberPages(StreamId, ClientId),
}

/// Bytes that need not begin or end with an event.
#[derive(Clone, Debug)]
pub(crate) struct Chunk {
    pub offset: Offset,
    pub commit: Option<CommitNumber>,
    pub bytes: Bytes,
    /// It is the first of an extent, and so begins with an event, unless the read began here.
    pub leads_extent: bool,
}

/// Leave to fetch blocks. It lasts until they have come, or readers that left at once could start any number of fetches.
type ColdTurn = Arc<OwnedSemaphorePermit>;

impl Container {
    pub fn list_segments(&self, request: &ListSegments) -> Result<Vec<Segment>> {
        let core = self.serving()?;
        let state = core.state();
        if !state.is_named(request.stream, &request.name) {
            return Ok(Vec::new());
        }
        let ids = state.segments_of(request.stream);
        let later = &ids[ids.partition_point(|&id| Some(id) <= request.after)..];
        let describe = |&id| Ok(Segment { id, container: self.id, range: state.segment(id)?.range });
        later.iter().take(MAX_CALL_ITEMS).map(describe).collect()
    }

    /// Whether a segment has neither bytes past `offset` nor successors, or is not here at all.
    pub fn has_nothing_more(&self, id: SegmentId, offset: Offset) -> Result<bool> {
        let core = self.serving()?;
        Ok(!core.state().segment(id).is_ok_and(|segment| segment.length > offset || segment.is_sealed()))
    }

    /// Waits until a segment has durable bytes past `offset`, or is sealed. Gives its length, and any successors.
    pub async fn readable_past(
        &self,
        id: SegmentId,
        offset: Offset,
    ) -> Result<(Offset, Option<Vec<Segment>>)> {
        loop {
            let changed = {
                let mut core = self.serving()?;
                core.state().segment(id)?.require_retained(offset)?;
                let (tail, changed) = core.tails.read_from(id, offset);
                if tail.length > offset || tail.sealed {
                    let successors =
                        core.state().segment(id)?.successors.as_ref().filter(|_| tail.sealed).cloned();
                    return Ok((tail.length, successors));
                }
                changed.notified_owned()
            };
            changed.await;
        }
    }

    /// Reads `range`, which must be durable, as must all up to `ahead_to`. It stops short at a block that is damaged
    /// or missing, unless that is the first.
    pub async fn read(
        self: &Arc<Self>,
        origin: Origin,
        range: Range<Offset>,
        ahead_to: Offset,
    ) -> Result<Vec<Chunk>> {
        let mut located = self.locate(origin, &range)?;
        loop {
            let mut chunks = Vec::with_capacity(located.1.len());
            let error = match self.fetch(origin, &located, range.end..ahead_to, &mut chunks).await {
                Ok(()) => return Ok(chunks),
                Err(error) => error,
            };
            let moved = self.locate(origin, &range)?;
            if moved == located {
                if error.is_refusal() && !chunks.is_empty() {
                    return Ok(chunks);
                }
                // A later owner may have collected an object whose record never became durable.
                if error.is_refusal() {
                    self.durably(SpaceClass::Control, |_| Ok(())).await?;
                }
                // The segment or shadow has just been located, and `NotFound` would say that it is gone.
                return Err(match error {
                    Error::NotFound(what) => Error::Unreadable(format!("{what} is missing; restore it")),
                    error => error,
                });
            }
            self.env.count("read_located_again");
            located = moved;
        }
    }

    fn locate(&self, origin: Origin, range: &Range<Offset>) -> Result<(StreamId, Vec<Located>)> {
        let core = self.serving()?;
        let state = core.state();
        match origin {
            Origin::Segment(id, _) => {
                let segment = state.segment(id)?;
                Ok((segment.stream, segment.locate(range, state.runs())?))
            }
            Origin::NumberPages(stream, _) => {
                let segment = state.number_pages(stream)?;
                Ok((segment.stream, segment.locate(range, state.runs())?))
            }
            Origin::Shadow(id) => {
                let ended = || Error::Unavailable(format!("transaction {} has ended", id.txn));
                let run = state.shadow(id).filter(|run| run.length >= range.end.0).ok_or_else(ended)?;
                let mut found = Vec::new();
                run.locate(&(range.start.0..range.end.0), Offset(0), None, &mut found);
                // Between a merge and the next sweep, a late append makes another shadow of the same name.
                if let Some(Located { location: DataLocation::Log { lsn, .. }, .. }) = found.last()
                    && *lsn >= core.durable()
                {
                    self.env.count("shadow_made_again");
                    return Err(ended());
                }
                Ok((run.stream, found))
            }
        }
    }

    async fn fetch(
        self: &Arc<Self>,
        origin: Origin,
        (stream, located): &(StreamId, Vec<Located>),
        ahead: Range<Offset>,
        chunks: &mut Vec<Chunk>,
    ) -> Result<()> {
        let located = self.open_pages(*stream, located.clone()).await?;
        let (lacks_entries, lacks_blocks) = self.cache.lock().lacks(*stream, &located);
        // Readers of the log must all be waiting at once, to share its reads.
        let mut turn = if lacks_blocks { Some(self.cold_turn(origin, *stream).await) } else { None };
        if self.prefetch(*stream, &located, turn.as_ref()) && !ahead.is_empty() {
            self.env.spawn(self.clone().read_ahead(origin, ahead)).detach();
        }
        for Located { mut offset, bytes, commit, location } in located {
            let first = offset;
            let mut add = |bytes: Bytes| {
                // While this read waits, a small part must not keep a whole block or entry in memory.
                let must_copy = lacks_entries || (lacks_blocks && (bytes.len() as u64) < BLOCK_BYTES / 2);
                let bytes = if must_copy { Bytes::copy_from_slice(&bytes) } else { bytes };
                let start = offset;
                offset += bytes.len() as u64;
                chunks.push(Chunk { offset: start, commit, bytes, leads_extent: start == first });
            };
            match location {
                DataLocation::Log { lsn, at } => {
                    drop(turn.take());
                    add(self.entry_body(lsn).await?.slice(at as usize..(at + bytes) as usize))
                }
                DataLocation::Object { object, at } => {
                    self.read_object(*stream, object, at, bytes, add).await?
                }
                DataLocation::Page(_) | DataLocation::LogPage(_) => unreachable!("pages have been opened"),
            }
        }
        Ok(())
    }

    async fn cold_turn(&self, origin: Origin, stream: StreamId) -> ColdTurn {
        let turn = self.cold_reads.clone().acquire_owned();
        let turn = match origin {
            Origin::Segment(_, client) | Origin::NumberPages(_, client) => {
                self.cold_readers.wait(client, stream, turn).await
            }
            Origin::Shadow(_) => turn.await,
        };
        Arc::new(turn.expect("it is never closed"))
    }

    async fn read_ahead(self: Arc<Self>, origin: Origin, range: Range<Offset>) -> Result<()> {
        // Every segment may have a reader, and what each fetches must stay in the cache until it is used.
        let segments =
            self.inspect(|state| state.segments().filter(|(_, segment)| !segment.is_sealed()).count());
        let share_bytes = self.cache.lock().fetched_budget_bytes() / 2 / (segments as u64).max(1);
        let end = range.end.min(range.start + share_bytes.min(MAX_READ_AHEAD_BYTES));
        let (stream, located) = self.locate(origin, &(range.start..end))?;
        self.prefetch(stream, &self.open_pages(stream, located).await?, None);
        Ok(())
    }

    /// Starts fetching the blocks that the cache lacks, all at once. Gives whether there were any.
    fn prefetch(self: &Arc<Self>, stream: StreamId, located: &[Located], turn: Option<&ColdTurn>) -> bool {
        let mut missed = false;
        for located in located {
            let DataLocation::Object { object, at } = located.location else { continue };
            for (index, _) in blocks_of(at, located.bytes) {
                let (id, mut cache) = (BlockId { stream, object, index }, self.cache.lock());
                if cache.block(id).is_none() {
                    missed = true;
                    let (block, this) = (cache.block_to_fetch(id, BLOCK_BYTES, self.env.now()), self.clone());
                    let turn = turn.cloned();
                    let fetch = async move {
                        block.get_or_try_init(|| this.fetch_block(id)).await.ok();
                        drop(turn);
                    };
                    self.env.spawn(fetch).detach();
                }
            }
        }
        missed
    }

    /// Replaces each page by what it says. It stops short at one that is damaged or missing, unless nothing comes before it.
    async fn open_pages(&self, stream: StreamId, mut located: Vec<Located>) -> Result<Vec<Located>> {
        let mut index = 0;
        while let Some(&Located { offset, bytes, location, .. }) = located.get(index) {
            if let DataLocation::Page(page) = location {
                match self.page(stream, page).await {
                    Ok(items) => {
                        let mut inner = Vec::new();
                        locate_in(&items, &(offset..offset + bytes), &mut inner);
                        located.splice(index..=index, inner);
                    }
                    Err(error) if error.is_refusal() && index > 0 => located.truncate(index),
                    Err(error) => return Err(error),
                }
            } else {
                index += 1;
            }
        }
        self.open_log_pages(located).await
    }

    pub(super) async fn page(&self, stream: StreamId, page: PageRef) -> Result<Page> {
        self.env.count("index_page_read");
        let mut encoded = Vec::with_capacity(page.bytes as usize);
        let add = |part: Bytes| encoded.extend_from_slice(&part);
        self.read_object(stream, page.object, page.at.into(), page.bytes.into(), add).await?;
        codec::decode(&encoded)
    }

    async fn read_object(
        &self,
        stream: StreamId,
        object: ObjectNumber,
        at: u64,
        bytes: u64,
        mut add: impl FnMut(Bytes),
    ) -> Result<()> {
        for (index, within) in blocks_of(at, bytes) {
            let id = BlockId { stream, object, index };
            let block = self.cache.lock().block_to_fetch(id, BLOCK_BYTES, self.env.now());
            add(block.get_or_try_init(|| self.fetch_block(id)).await?.slice(within));
        }
        Ok(())
    }

    async fn fetch_block(&self, BlockId { stream, object, index }: BlockId) -> Result<Bytes> {
        let _turn = self.block_fetches.acquire().await;
        self.env.count("block_fetched");
        let name = self.inspect(|state| self.object_name(state, stream, object))?;
        let block = self.storage.get(&name.to_string(), index * BLOCK_BYTES..(index + 1) * BLOCK_BYTES).await;
        if let Err(Error::NotFound(_)) = block {
            self.note_missing(vec![(stream, object)]);
        }
        let block = block.and_then(|block| name.open(index, &block));
        self.read_failures.record((stream, object, index), block.as_ref().err(), self.env.now());
        block
    }

    pub(super) fn object_name(
        &self,
        state: &State,
        stream: StreamId,
        number: ObjectNumber,
    ) -> Result<ObjectName> {
        let maker = state.shelves().get(&stream).and_then(|tiering_queue| tiering_queue.maker(number));
        let maker = maker.ok_or_else(|| Error::NotFound(format!("stream {stream}")))?;
        Ok(ObjectName { container: self.id, stream, number, maker: state.makers().get(maker) })
    }
}
