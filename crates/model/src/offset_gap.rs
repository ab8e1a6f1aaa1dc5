//! Where a topic's offsets go on after records that are gone, and so cannot be counted.

use serde::{Deserialize, Serialize};

use crate::EventId;

/// No batch from this event on begins below `next_offset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OffsetGap {
    pub from: EventId,
    pub next_offset: i64,
    pub cause: GapCause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum GapCause {
    /// Every partition skips all that the original gave out after the backup.
    Restore,
    /// An operator has accepted the loss of the events just before it.
    Loss { partition: u32 },
}

impl OffsetGap {
    /// No offset is higher, so that no one can use up a partition's at a stroke.
    pub const MAX_OFFSET: i64 = 1 << 62;

    pub fn is_in(&self, index: u32) -> bool {
        match self.cause {
            GapCause::Restore => true,
            GapCause::Loss { partition } => partition == index,
        }
    }
}
