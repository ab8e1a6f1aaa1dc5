//! Finds the streams that the leader's periodic tasks are about, without going through all the others.
//!
//! It is in no snapshot. It is built when it is first asked, and from then on catches up with the streams that records have
//! touched. So a controller that only follows the log pays nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anabranch_model::{ContainerId, StreamId, StreamMap};
use parking_lot::Mutex;

use super::Stream;

/// What a stream may need from time to time.
#[derive(Clone, Copy)]
pub enum Upkeep {
    Autoscaling,
    Compaction,
    /// Cuts, truncations, or the forgetting of segments.
    Retention,
}

impl Upkeep {
    const ALL: [Self; 3] = [Self::Autoscaling, Self::Compaction, Self::Retention];

    fn is_needed_by(self, stream: &Stream) -> bool {
        match self {
            Self::Autoscaling => stream.settings.autoscale.is_some(),
            Self::Compaction => stream.compacted.is_in_use(),
            Self::Retention => {
                stream.has_retention() || stream.has_events_to_expire() || stream.expired.has_any_to_forget()
            }
        }
    }
}

#[derive(Default)]
pub(super) struct StreamIndex(Mutex<Option<Index>>);

/// It leaves out bases.
#[derive(Default)]
pub(super) struct Index {
    touched: BTreeSet<StreamId>,
    by_upkeep: [BTreeSet<StreamId>; Upkeep::ALL.len()],
    counted: BTreeMap<StreamId, Arc<StreamMap>>,
    /// Of the latest epochs.
    pub segments: BTreeMap<ContainerId, usize>,
}

impl StreamIndex {
    /// For a stream that is created, deleted, or may be changed.
    pub fn touch(&mut self, stream: StreamId) {
        if let Some(index) = self.0.get_mut() {
            index.touched.insert(stream);
        }
    }

    pub fn ask<T>(&self, streams: &BTreeMap<StreamId, Stream>, ask: impl FnOnce(&Index) -> T) -> T {
        let mut index = self.0.lock();
        let index = index
            .get_or_insert_with(|| Index { touched: streams.keys().copied().collect(), ..Index::default() });
        for id in std::mem::take(&mut index.touched) {
            index.update(id, streams.get(&id).filter(|it| it.base_of.is_none()));
        }
        ask(index)
    }
}

impl Index {
    pub fn needing(&self, upkeep: Upkeep) -> &BTreeSet<StreamId> {
        &self.by_upkeep[upkeep as usize]
    }

    fn update(&mut self, id: StreamId, stream: Option<&Stream>) {
        for (upkeep, ids) in Upkeep::ALL.into_iter().zip(&mut self.by_upkeep) {
            match stream.is_some_and(|it| upkeep.is_needed_by(it)) {
                true => ids.insert(id),
                false => ids.remove(&id),
            };
        }
        let latest = stream.map(|it| it.latest.clone());
        if self.counted.get(&id).map(Arc::as_ptr) == latest.as_ref().map(Arc::as_ptr) {
            return;
        }
        for segment in self.counted.remove(&id).iter().flat_map(|map| &map.segments) {
            self.segments.entry(segment.container).and_modify(|count| *count -= 1);
        }
        for segment in latest.iter().flat_map(|map| &map.segments) {
            *self.segments.entry(segment.container).or_default() += 1;
        }
        self.segments.retain(|_, count| *count > 0);
        self.counted.extend(latest.map(|map| (id, map)));
    }
}
