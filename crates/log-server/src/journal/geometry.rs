//! Sizes and places in a journal.

use anabranch_model::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::Settings;

const MAX_BATCH_BYTES: u64 = 4 << 20;
const MIN_FILE_BLOCKS: u64 = 8;
/// A start reads all of the newest file.
const MAX_FILE_BYTES: u64 = 1 << 30;
const USUAL_FILE_BYTES: u64 = 32 << 20;
/// Few enough to keep open and to list in the manifest, and enough that freeing one is a small step.
const USUAL_FILE_COUNT: std::ops::Range<u64> = 32..512;

/// Counts the files that a journal has begun. A file that is used again gets a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Turn(pub u64);

/// Names a file in the folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slot(pub u32);

/// A byte of the journal, as if the files of all its turns were laid end to end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position(pub u64);

/// Bytes that lie together in one file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub start: Position,
    pub bytes: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Geometry {
    pub block_bytes: u64,
    pub file_bytes: u64,
}

impl Geometry {
    pub fn choose(settings: &Settings, block_bytes: u64) -> Result<Self> {
        let (budget_bytes, least_bytes) = (settings.budget_bytes, MIN_FILE_BLOCKS * block_bytes);
        let usual_bytes = USUAL_FILE_BYTES
            .clamp(budget_bytes / USUAL_FILE_COUNT.end, budget_bytes / USUAL_FILE_COUNT.start)
            .clamp(least_bytes, MAX_FILE_BYTES);
        let file_bytes = settings.file_bytes.unwrap_or(usual_bytes);
        if !(least_bytes..=MAX_FILE_BYTES).contains(&file_bytes) {
            return Err(Error::Invalid(format!(
                "a journal file takes {least_bytes} to {MAX_FILE_BYTES} bytes"
            )));
        }
        Ok(Self { block_bytes, file_bytes: file_bytes - file_bytes % block_bytes })
    }

    pub fn batch_bytes(self) -> u64 {
        self.file_bytes.min(MAX_BATCH_BYTES)
    }

    pub fn round_up(self, bytes: u64) -> u64 {
        bytes.next_multiple_of(self.block_bytes)
    }

    pub fn position(self, turn: Turn, offset: u64) -> Position {
        Position(turn.0 * self.file_bytes + offset)
    }

    pub fn turn_and_offset(self, position: Position) -> (Turn, u64) {
        (Turn(position.0 / self.file_bytes), position.0 % self.file_bytes)
    }
}
