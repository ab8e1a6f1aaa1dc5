//! How much of each segment readers may see: what is durable, which is less than what the state has.

use std::collections::VecDeque;
use std::sync::Arc;

use anabranch_model::{Lsn, Offset, SegmentId};
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use crate::state::{SegmentState, State};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Tail {
    pub length: Offset,
    pub sealed: bool,
}

impl Tail {
    fn of(segment: &SegmentState) -> Self {
        Self { length: segment.length, sealed: segment.is_sealed() }
    }
}

pub(super) struct Tails {
    visible: FxHashMap<SegmentId, (Tail, Arc<Notify>)>,
    /// Each with the entry that will make it so, in order.
    coming: VecDeque<(Lsn, SegmentId, Tail)>,
}

impl Tails {
    /// `state` must be durable.
    pub fn new(state: &State) -> Self {
        let visible =
            state.segments().map(|(id, segment)| (id, (Tail::of(segment), Arc::default()))).collect();
        Self { visible, coming: VecDeque::new() }
    }

    /// The tail, and what is notified when it changes.
    pub fn get(&mut self, segment: SegmentId) -> &(Tail, Arc<Notify>) {
        self.visible.entry(segment).or_default()
    }

    pub fn expect(&mut self, lsn: Lsn, id: SegmentId, state: &State) {
        self.coming.extend(state.segment(id).map(|segment| (lsn, id, Tail::of(segment))));
    }

    pub fn advance(&mut self, durable: Lsn) {
        while let Some((_, segment, tail)) = self.coming.pop_front_if(|(lsn, ..)| *lsn < durable) {
            let (visible, changed) = self.visible.entry(segment).or_default();
            *visible = tail;
            changed.notify_waiters();
        }
    }

    pub fn wake_all(&self) {
        self.visible.values().for_each(|(_, changed)| changed.notify_waiters());
    }

    pub fn drop_deleted(&mut self, state: &State) {
        let deleted = self.visible.extract_if(|id, _| state.segment(*id).is_err());
        deleted.for_each(|(_, (_, changed))| changed.notify_waiters());
        self.coming.retain(|(_, id, _)| state.segment(*id).is_ok());
    }
}
