//! How far each writer's events are stored, so that none is stored twice.
//!
//! A writer has a mark in each segment. It also says how far *all* its events are acknowledged, and marks at or
//! below that need not be kept one by one. So a writer costs about one mark, however many segments it writes to.
//!
//! Anonymous writers are forgotten when idle. A retry carries the stamp that it was first sent with, and the
//! writer's entry remembers the newest stamp stored. So the retry of a forgotten event has a stamp no newer than
//! `forgotten`, and is refused. No clock need be right for that.

use anabranch_model::{SegmentId, Sequence, StreamId, Timestamp, WriterId};
use anabranch_wire::calls::events::Sequenced;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Marks {
    writers: FxHashMap<(StreamId, WriterId), Writer>,
    named: usize,
    /// The newest stamp of any writer that has been dropped.
    forgotten: Option<Timestamp>,
}

#[derive(Default, Serialize, Deserialize)]
struct Writer {
    acknowledged: Sequence,
    /// Those above `acknowledged`. There is usually one.
    marks: SmallVec<[(SegmentId, Sequence); 1]>,
    newest_stamp: Timestamp,
}

/// What storing an append does to its writer's marks.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct MarkUpdate {
    writer: WriterId,
    mark: Sequence,
    acknowledged: Sequence,
    stamp: Timestamp,
}

impl From<&Sequenced> for MarkUpdate {
    fn from(append: &Sequenced) -> Self {
        let stamp = append.newest_stamp.max(append.oldest_stamp);
        Self { writer: append.writer, mark: append.last, acknowledged: append.acknowledged, stamp }
    }
}

fn is_named(writer: WriterId) -> bool {
    matches!(writer, WriterId::Named(_))
}

impl Marks {
    pub fn mark(&self, stream: StreamId, writer: WriterId, segment: SegmentId) -> Sequence {
        let (own, acknowledged) = self.find(stream, writer, segment);
        own.unwrap_or(acknowledged)
    }

    /// The mark to judge `append` by, or `None` if one that would have shown it to be a repeat may be gone.
    pub fn mark_for(&self, stream: StreamId, segment: SegmentId, append: &Sequenced) -> Option<Sequence> {
        let (own, acknowledged) = self.find(stream, append.writer, segment);
        let is_checkable = is_named(append.writer)
            || Some(append.oldest_stamp) > self.forgotten
            || append.first <= acknowledged;
        own.or(is_checkable.then_some(acknowledged))
    }

    fn find(&self, stream: StreamId, writer: WriterId, segment: SegmentId) -> (Option<Sequence>, Sequence) {
        let Some(writer) = self.writers.get(&(stream, writer)) else { return (None, Sequence(0)) };
        (writer.marks.iter().find(|(of, _)| *of == segment).map(|(_, mark)| *mark), writer.acknowledged)
    }

    pub fn has_room_for(&self, stream: StreamId, writer: WriterId, max_named: usize) -> bool {
        !is_named(writer) || self.named < max_named || self.writers.contains_key(&(stream, writer))
    }

    /// The oldest stamp that is sure to be accepted.
    pub fn fresh_stamp(&self) -> Timestamp {
        self.forgotten.map_or(Timestamp(0), |stamp| Timestamp(stamp.0.saturating_add(1)))
    }

    pub fn anonymous_writers(&self) -> usize {
        self.writers.len() - self.named
    }

    /// Where to expire, if anywhere, to drop the writers older than `before` and to leave at most `keep`.
    pub fn expiry(&self, before: Timestamp, keep: usize) -> Option<Timestamp> {
        let anonymous = self.writers.iter().filter(|((_, id), _)| !is_named(*id));
        let mut stamps: Vec<_> = anonymous.map(|(_, writer)| writer.newest_stamp).collect();
        let last_to_go = stamps.len().checked_sub(keep + 1).map(|index| *stamps.select_nth_unstable(index).1);
        let before = last_to_go.map_or(before, |stamp| before.max(Timestamp(stamp.0.saturating_add(1))));
        stamps.iter().any(|stamp| *stamp < before).then_some(before)
    }

    pub(super) fn update(&mut self, stream: StreamId, segment: SegmentId, update: &MarkUpdate) {
        let writer = self.writers.entry((stream, update.writer)).or_insert_with(|| {
            self.named += usize::from(is_named(update.writer));
            Writer::default()
        });
        writer.acknowledged = writer.acknowledged.max(update.acknowledged);
        writer.newest_stamp = writer.newest_stamp.max(update.stamp);
        writer.marks.retain(|(of, mark)| *of != segment && *mark > writer.acknowledged);
        writer.marks.push((segment, update.mark));
    }

    pub(super) fn expire(&mut self, before: Timestamp) {
        self.writers.retain(|(_, id), writer| {
            let stays = is_named(*id) || writer.newest_stamp >= before;
            if !stays {
                self.forgotten = self.forgotten.max(Some(writer.newest_stamp));
            }
            stays
        });
    }

    pub(super) fn forget(&mut self, stream: StreamId, writer: WriterId) {
        if is_named(writer) && self.writers.remove(&(stream, writer)).is_some() {
            self.named -= 1;
        }
    }

    pub(super) fn forget_stream(&mut self, stream: StreamId) {
        self.writers.retain(|(of, _), _| *of != stream);
        self.named = self.writers.keys().filter(|(_, id)| is_named(*id)).count();
    }
}
