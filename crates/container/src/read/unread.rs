//! Drops tiered blocks from the cache as soon as their readers have had them.
//!
//! Most events are read once or twice, seconds after they were written. Keeping them until the cache is full would
//! have every host touch gigabytes of new memory, which costs more than all the reads that it could save.

use std::sync::Arc;

use anabranch_container_state::Holder;
use anabranch_container_state::object::blocks_of;
use rustc_hash::FxHashSet;

use super::cache::BlockId;
use crate::Container;
use crate::core::Core;
use crate::tuning::{SWEEP_PAUSE_PER_RUN, SWEEPS_PER_UPKEEP};

pub(crate) async fn drop_read_blocks(container: Arc<Container>) {
    let (env, interval) = (&container.env, container.settings.log.upkeep_interval / SWEEPS_PER_UPKEEP);
    loop {
        let runs = container.inspect(|state| state.runs().all().size_hint().0);
        env.sleep_roughly(interval.max(SWEEP_PAUSE_PER_RUN * runs as u32)).await;
        let is_unread = unread(&mut container.core.lock());
        container.cache.lock().sweep(container.env.now(), is_unread);
    }
}

/// Tells which blocks hold part of a shadow, or events that a segment's slowest reader has yet to get.
fn unread(core: &mut Core) -> impl Fn(BlockId) -> bool + use<> {
    let slowest_readers = core.tails.take_slowest_readers();
    let (state, mut blocks, mut paged) = (core.state(), FxHashSet::default(), Vec::new());
    let mut keep = |stream, object, at: u32, bytes| {
        blocks.extend(blocks_of(at.into(), bytes).map(|(index, _)| BlockId { stream, object, index }));
    };
    for run in state.runs().all() {
        run.tiered.iter().for_each(|extent| keep(run.stream, extent.within, extent.at, extent.bytes.into()));
    }
    for (segment, from) in
        slowest_readers.into_iter().filter_map(|(id, from)| Some((state.segment(id).ok()?, from)))
    {
        for item in segment.archive.iter().rev().take_while(|item| item.end() > from) {
            match item.holder {
                Holder::Events { at: Holder::NOWHERE, .. } => {}
                Holder::Events { object, at, .. } => keep(segment.stream, object, at, item.bytes),
                Holder::Page(page) => paged.push((segment.stream, page.oldest..=page.object)),
            }
        }
    }
    move |id| {
        blocks.contains(&id)
            || paged.iter().any(|(stream, objects)| *stream == id.stream && objects.contains(&id.object))
    }
}
