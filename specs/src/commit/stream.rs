//! A stream of two keys, and the epochs that it will go through.

use crate::Set;

pub(super) type Key = u8;
pub(super) type Epoch = u8;
pub(super) type SegmentId = u8;

pub(super) const KEYS: [Key; 2] = [0, 1];
pub(super) const MAX_SEGMENTS: usize = 5;

/// For each epoch, the segment of each key. Later segments have higher ids.
#[derive(Clone, Copy, Debug)]
pub struct Epochs(pub &'static [[SegmentId; 2]]);

impl Epochs {
    pub const STEADY: Self = Self(&[[0, 1]]);
    pub const MOVE: Self = Self(&[[0, 0], [1, 1]]);
    pub const MOVE_TWICE: Self = Self(&[[0, 0], [1, 1], [2, 2]]);
    pub const SPLIT: Self = Self(&[[0, 0], [1, 2]]);
    pub const MERGE: Self = Self(&[[0, 1], [2, 2]]);
    pub const SPLIT_THEN_MERGE: Self = Self(&[[0, 0], [1, 2], [3, 3]]);
    pub const MERGE_THEN_SPLIT: Self = Self(&[[0, 1], [2, 2], [3, 4]]);
    pub const MOVE_THEN_MERGE: Self = Self(&[[0, 1], [2, 1], [3, 3]]);

    pub(super) fn last(self) -> Epoch {
        self.0.len() as Epoch - 1
    }

    pub(super) fn segment(self, epoch: Epoch, key: Key) -> SegmentId {
        self.0[epoch as usize][key as usize]
    }

    pub(super) fn segments(self, epoch: Epoch) -> Set {
        self.0[epoch as usize].into_iter().collect()
    }

    pub(super) fn all_segments(self) -> Set {
        self.0.iter().flatten().copied().collect()
    }

    /// The segments that a key passes through, in the order that it is read.
    pub(super) fn path(self, key: Key) -> Set {
        self.0.iter().map(|map| map[key as usize]).collect()
    }

    pub(super) fn covers(self, segment: SegmentId, key: Key) -> bool {
        self.path(key).contains(segment)
    }

    /// The segments that have `segment`'s keys in `epoch`.
    pub(super) fn covering(self, segment: SegmentId, epoch: Epoch) -> Set {
        KEYS.into_iter()
            .filter(|&key| self.covers(segment, key))
            .map(|key| self.segment(epoch, key))
            .collect()
    }

    pub(super) fn created(self, segment: SegmentId) -> Epoch {
        self.0.iter().position(|map| map.contains(&segment)).expect("a segment of this stream") as Epoch
    }
}
