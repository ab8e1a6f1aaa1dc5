//! The key space: every routing key hashes to a point in it, and every segment covers a range of it.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyHash(pub u32);

impl KeyHash {
    pub fn of(key: &[u8]) -> Self {
        Self((xxhash_rust::xxh3::xxh3_64(key) >> 32) as u32)
    }
}

/// The hashes from `start` up to, but not including, `end`. Never empty.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "(u64, u64)", into = "(u64, u64)")]
pub struct KeyRange {
    start: u64,
    end: u64,
}

impl KeyRange {
    pub const ALL: Self = Self { start: 0, end: 1 << 32 };

    pub fn new(start: u64, end: u64) -> Option<Self> {
        (start < end && end <= Self::ALL.end).then_some(Self { start, end })
    }

    /// The one hash that this key has. Other keys may have it too.
    pub fn of_key(key: &[u8]) -> Self {
        let start = KeyHash::of(key).0.into();
        Self { start, end: start + 1 }
    }

    pub fn start(self) -> u64 {
        self.start
    }

    pub fn end(self) -> u64 {
        self.end
    }

    pub fn width(self) -> u64 {
        self.end - self.start
    }

    pub fn contains(self, hash: KeyHash) -> bool {
        (self.start..self.end).contains(&hash.0.into())
    }

    pub fn covers(self, other: Self) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.intersection(other).is_some()
    }

    pub fn intersection(self, other: Self) -> Option<Self> {
        Self::new(self.start.max(other.start), self.end.min(other.end))
    }

    /// Both ranges as one, if `next` starts where this one ends.
    pub fn join(self, next: Self) -> Option<Self> {
        (self.end == next.start).then_some(Self { start: self.start, end: next.end })
    }

    /// Divides the range evenly, into fewer parts if it has fewer hashes than that.
    pub fn divide(self, parts: u32) -> impl Iterator<Item = Self> {
        let parts = u64::from(parts);
        let boundary = move |part| self.start + self.width() * part / parts;
        (0..parts).filter_map(move |part| Self::new(boundary(part), boundary(part + 1)))
    }
}

impl TryFrom<(u64, u64)> for KeyRange {
    type Error = Error;
    fn try_from((start, end): (u64, u64)) -> Result<Self> {
        Self::new(start, end).ok_or_else(|| {
            Error::Invalid(format!("{start}..{end} is not a key range: it must lie in 0..2^32"))
        })
    }
}

impl From<KeyRange> for (u64, u64) {
    fn from(range: KeyRange) -> Self {
        (range.start, range.end)
    }
}

impl fmt::Display for KeyRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}..{:08x}", self.start, self.end)
    }
}

impl fmt::Debug for KeyRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
