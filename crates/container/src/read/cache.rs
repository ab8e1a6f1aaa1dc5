//! Recent bytes, kept within a budget. Everything here can be read again from the log or from an object.
//!
//! What this owner wrote and what it had to fetch have separate shares, so a reader that catches up cannot push
//! out the tail. Each goes first in, first out, as streams do. What a reader holds stays valid after eviction.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anabranch_container_state::object::{BLOCK_BYTES, blocks_of};
use anabranch_container_state::{DataLocation, Located, ObjectNumber};
use anabranch_model::{Lsn, StreamId};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use tokio::sync::OnceCell;

use super::Chunk;
use crate::tuning::{FETCHED_SHARE, MAX_BLOCKS_PER_READ, SPARE_BLOCKS};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct BlockId {
    pub stream: StreamId,
    pub object: ObjectNumber,
    pub index: u64,
}

/// Filled by whoever first needs it, while the others wait.
pub(crate) type Block = Arc<OnceCell<Bytes>>;

pub(crate) struct Cache {
    budget_bytes: Arc<AtomicU64>,
    keep_blocks_for: Duration,
    written: Part,
    fetched: Part,
}

#[derive(Default)]
struct Part {
    entries: BTreeMap<Lsn, Bytes>,
    blocks: FxHashMap<BlockId, Block>,
    /// Oldest first, each with its size and when it came.
    block_order: VecDeque<(BlockId, u64, Instant)>,
    entry_bytes: u64,
    block_bytes: u64,
}

impl Cache {
    pub fn new(budget_bytes: Arc<AtomicU64>, keep_blocks_for: Duration) -> Self {
        Self { budget_bytes, keep_blocks_for, written: Part::default(), fetched: Part::default() }
    }

    pub fn fetched_budget_bytes(&self) -> u64 {
        self.budget_bytes.load(Relaxed) / FETCHED_SHARE
    }

    /// A read that fetched more would push out its own blocks, and then fetch them again one by one.
    pub fn bytes_for_one_read(&self) -> u64 {
        (self.fetched_budget_bytes() / 2).clamp(SPARE_BLOCKS * BLOCK_BYTES, MAX_BLOCKS_PER_READ * BLOCK_BYTES)
    }

    pub fn entry(&self, lsn: Lsn) -> Option<&Bytes> {
        self.written.entries.get(&lsn).or_else(|| self.fetched.entries.get(&lsn))
    }

    pub fn block(&self, id: BlockId) -> Option<&Block> {
        self.written.blocks.get(&id).or_else(|| self.fetched.blocks.get(&id))
    }

    /// All of `located`, unless a read would have to wait for any of it.
    pub fn chunks(&self, stream: StreamId, located: &[Located]) -> Option<Vec<Chunk>> {
        let mut chunks = Vec::with_capacity(located.len());
        for &Located { offset: first, bytes, commit, location } in located {
            let mut offset = first;
            let mut add = |bytes: Bytes| {
                let start = offset;
                offset += bytes.len() as u64;
                chunks.push(Chunk { offset: start, commit, bytes, leads_extent: start == first });
            };
            match location {
                DataLocation::Log { lsn, at } => {
                    add(self.entry(lsn)?.slice(at as usize..(at + bytes) as usize))
                }
                DataLocation::Object { object, at } => {
                    for (index, within) in blocks_of(at, bytes) {
                        let contents = self.block(BlockId { stream, object, index })?.get()?;
                        add((within.end <= contents.len()).then(|| contents.slice(within))?);
                    }
                }
                DataLocation::Page(_) | DataLocation::LogPage(_) | DataLocation::Lost => return None,
            }
        }
        Some(chunks)
    }

    /// Whether a read would have to wait for any entry, and for any block.
    pub fn lacks(&self, stream: StreamId, located: &[Located]) -> (bool, bool) {
        let lacking = located.iter().filter(|it| !self.holds(stream, it));
        let in_log = lacking.map(|it| matches!(it.location, DataLocation::Log { .. }));
        in_log.fold((false, false), |(entries, blocks), in_log| (entries || in_log, blocks || !in_log))
    }

    fn holds(&self, stream: StreamId, located: &Located) -> bool {
        match located.location {
            DataLocation::Log { lsn, .. } => self.entry(lsn).is_some(),
            DataLocation::Object { object, at } => blocks_of(at, located.bytes).all(|(index, _)| {
                self.block(BlockId { stream, object, index }).is_some_and(|it| it.initialized())
            }),
            DataLocation::Page(_) | DataLocation::LogPage(_) => false,
            DataLocation::Lost => true,
        }
    }

    pub fn add_entries(&mut self, entries: impl Iterator<Item = (Lsn, Bytes)>) {
        entries.for_each(|(lsn, body)| self.written.add_entry(lsn, body));
        self.evict();
    }

    /// Makes room first, because these may well be the oldest entries here.
    pub fn add_fetched_entries(&mut self, entries: impl Iterator<Item = (Lsn, Bytes)>) {
        self.evict();
        entries.for_each(|(lsn, body)| self.fetched.add_entry(lsn, body));
    }

    pub fn add_block(&mut self, id: BlockId, bytes: Bytes, now: Instant) {
        self.written.add_block(id, bytes.len() as u64, Arc::new(bytes.into()), now);
        self.evict();
    }

    /// The block if it is here, or else an empty one that counts as `bytes`, for the caller to fill.
    pub fn block_to_fetch(&mut self, id: BlockId, bytes: u64, now: Instant) -> Block {
        self.block(id).cloned().unwrap_or_else(|| {
            let block = Block::default();
            self.fetched.add_block(id, bytes, block.clone(), now);
            self.evict();
            block
        })
    }

    pub fn drop_entries_before(&mut self, lsn: Lsn) {
        for part in [&mut self.written, &mut self.fetched] {
            while part.entries.first_key_value().is_some_and(|(oldest, _)| *oldest < lsn) {
                part.drop_oldest_entry();
            }
        }
    }

    /// Drops the blocks that have had their time, and those written here that nobody is going to read.
    pub fn sweep(&mut self, now: Instant, is_unread: impl Fn(BlockId) -> bool) {
        let is_young = |added: Instant| now < added + self.keep_blocks_for;
        self.written.retain_blocks(|id, added| is_young(added) && is_unread(id));
        self.fetched.retain_blocks(|_, added| is_young(added));
    }

    fn evict(&mut self) {
        let fetched_bytes = self.fetched_budget_bytes();
        self.fetched.evict_to(fetched_bytes, SPARE_BLOCKS * BLOCK_BYTES);
        self.written.evict_to(fetched_bytes * (FETCHED_SHARE - 1), 0);
    }
}

impl Part {
    fn add_entry(&mut self, lsn: Lsn, body: Bytes) {
        self.entry_bytes += body.len() as u64;
        self.entry_bytes -= self.entries.insert(lsn, body).map_or(0, |old| old.len() as u64);
    }

    fn add_block(&mut self, id: BlockId, bytes: u64, block: Block, now: Instant) {
        self.blocks.insert(id, block);
        self.block_order.push_back((id, bytes, now));
        self.block_bytes += bytes;
    }

    fn drop_oldest_entry(&mut self) {
        self.entry_bytes -= self.entries.pop_first().map_or(0, |(_, body)| body.len() as u64);
    }

    fn drop_oldest_block(&mut self) {
        if let Some((id, bytes, _)) = self.block_order.pop_front() {
            self.blocks.remove(&id);
            self.block_bytes -= bytes;
        }
    }

    fn retain_blocks(&mut self, keep: impl Fn(BlockId, Instant) -> bool) {
        self.block_order.retain(|&(id, bytes, added)| {
            let stays = keep(id, added);
            if !stays {
                self.blocks.remove(&id);
                self.block_bytes -= bytes;
            }
            stays
        });
    }

    /// Takes from whichever kind has more, so that neither starves the other.
    fn evict_to(&mut self, budget_bytes: u64, spare_block_bytes: u64) {
        loop {
            let block_bytes = self.block_bytes.saturating_sub(spare_block_bytes);
            match self.entry_bytes > block_bytes {
                _ if self.entry_bytes + block_bytes <= budget_bytes => return,
                true => self.drop_oldest_entry(),
                false => self.drop_oldest_block(),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use anabranch_world::World;

    use super::*;

    #[test]
    fn a_cache_that_is_smaller_than_a_block_keeps_the_last_few_that_were_fetched_and_no_more() {
        World::run(0, async |world| {
            let mut cache = Cache::new(Arc::new(1000.into()), Duration::MAX);
            let ids = (0..10).map(|index| BlockId { stream: StreamId(0), object: ObjectNumber(0), index });
            ids.clone().for_each(|id| drop(cache.block_to_fetch(id, BLOCK_BYTES, world.env().now())));
            assert!(ids.filter(|id| cache.block(*id).is_some()).map(|id| id.index).eq(6..10));
        });
    }
}
