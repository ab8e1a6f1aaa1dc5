//! How much of each segment readers may see: what every later owner will have too, which is less than what the state has.
//!
//! That is what is durable, and also any merge into a segment that is closed to writers. The order is durable in the
//! controller's log and the shadows in this one, so a later owner makes the same merge at the same offset. A pull could
//! end differently, so nothing is shown early while one is not durable. `specs/src/early_reads.rs` checks both rules.

use std::collections::VecDeque;
use std::sync::Arc;

use anabranch_model::{Lsn, Offset, SegmentId};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::Notify;

use crate::tuning::{OUT_OF_TURN_BYTES, SMALL_BYTES};
use crate::{SegmentState, State};

/// A later one is greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tail {
    pub length: Offset,
    pub sealed: bool,
}

impl Tail {
    fn of(segment: &SegmentState) -> Self {
        Self { length: segment.length, sealed: segment.is_sealed() }
    }
}

pub struct Tails {
    visible: FxHashMap<SegmentId, Watched>,
    /// Each with the entry that will make it so, in order.
    coming: VecDeque<(Lsn, SegmentId, Tail)>,
    /// The entry with the latest part of a pulled piece, until that is durable.
    undurable_pull: Option<Lsn>,
    /// What has been read out of turn since a tail last moved.
    out_of_turn_bytes: u64,
    /// The segments whose tails have moved since this was last cleared.
    pub moved: FxHashSet<SegmentId>,
}

#[derive(Default)]
struct Watched {
    tail: Tail,
    changed: Arc<Notify>,
    /// Where a reader last read from, and the lowest such place since the cache was last swept.
    last_read: Option<Offset>,
    lowest_read: Option<Offset>,
}

impl Tails {
    /// `state` must be durable.
    pub fn new(state: &State) -> Self {
        let visible = state
            .segments()
            .map(|(id, segment)| (id, Watched { tail: Tail::of(segment), ..Watched::default() }))
            .collect();
        Self {
            visible,
            coming: VecDeque::new(),
            undurable_pull: None,
            out_of_turn_bytes: 0,
            moved: FxHashSet::default(),
        }
    }

    pub fn durable(&self, segment: SegmentId) -> Tail {
        self.visible.get(&segment).map(|watched| watched.tail).unwrap_or_default()
    }

    /// Notes that a reader has come to `offset`. Gives the tail, and what is notified when it changes.
    pub fn read_from(&mut self, segment: SegmentId, offset: Offset) -> (Tail, Arc<Notify>) {
        let watched = self.visible.entry(segment).or_default();
        watched.last_read = Some(offset);
        watched.lowest_read = Some(watched.lowest_read.map_or(offset, |lowest| lowest.min(offset)));
        (watched.tail, watched.changed.clone())
    }

    /// Counts a read that would take no turn, and says whether it may go ahead.
    pub fn admit_out_of_turn(&mut self, bytes: u64) -> bool {
        self.out_of_turn_bytes += bytes.max(SMALL_BYTES);
        self.out_of_turn_bytes <= OUT_OF_TURN_BYTES
    }

    /// Each segment that has had a reader, with the lowest place read from since this was last asked.
    pub fn take_slowest_readers(&mut self) -> Vec<(SegmentId, Offset)> {
        let slowest = |(id, watched): (&SegmentId, &mut Watched)| {
            Some((*id, watched.lowest_read.take().or(watched.last_read)?))
        };
        self.visible.iter_mut().filter_map(slowest).collect()
    }

    pub fn expect(&mut self, lsn: Lsn, id: SegmentId, state: &State) {
        self.coming.extend(state.segment(id).map(|segment| (lsn, id, Tail::of(segment))));
    }

    pub fn expect_pull(&mut self, lsn: Lsn) {
        self.undurable_pull = Some(lsn);
    }

    /// As [`Tails::expect`], for a segment that a merge names. Tells whether the merge is shown at once.
    pub fn expect_merge(&mut self, lsn: Lsn, id: SegmentId, state: &State) -> bool {
        let is_certain = self.undurable_pull.is_none() && state.is_closed_to_writers(id);
        match state.segment(id) {
            Ok(segment) if is_certain => self.show(id, Tail::of(segment)),
            _ => self.expect(lsn, id, state),
        }
        is_certain
    }

    pub fn advance(&mut self, durable: Lsn) {
        self.undurable_pull.take_if(|lsn| *lsn < durable);
        while let Some((_, segment, tail)) = self.coming.pop_front_if(|(lsn, ..)| *lsn < durable) {
            self.show(segment, tail);
        }
    }

    fn show(&mut self, segment: SegmentId, tail: Tail) {
        let watched = self.visible.entry(segment).or_default();
        watched.tail = tail.max(watched.tail);
        watched.changed.notify_waiters();
        self.out_of_turn_bytes = 0;
        self.moved.insert(segment);
    }

    pub fn wake_all(&self) {
        self.visible.values().for_each(|watched| watched.changed.notify_waiters());
    }

    /// `deleted` must be in order.
    pub fn drop_deleted(&mut self, deleted: &[SegmentId]) {
        deleted.iter().filter_map(|id| self.visible.remove(id)).for_each(|it| it.changed.notify_waiters());
        self.coming.retain(|(_, id, _)| deleted.binary_search(id).is_err());
    }
}
