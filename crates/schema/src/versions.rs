//! Every version of a stored format that this build reads, and the one that it writes at each level.

use std::sync::LazyLock;

use anabranch_model::formats::{Format, LEVEL, OLDEST_LEVEL};
use anabranch_model::{Level, Result, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Direction, Migration};

pub struct Versions {
    format: Format,
    released: &'static [&'static LazyLock<Migration>],
}

impl Versions {
    /// `released` has a migration for each earlier version, with the newest first.
    pub const fn new(format: Format, released: &'static [&'static LazyLock<Migration>]) -> Self {
        Self { format, released }
    }

    /// `None` for today's version, and for one that this build cannot read.
    pub fn migration(&self, version: u8) -> Option<&'static Migration> {
        let age = (self.format.version - 1).checked_sub(version)?;
        self.released.get(usize::from(age)).map(|it| LazyLock::force(it))
    }

    /// The lowest level at which this build would have written these bytes.
    pub fn level_of(&self, bytes: &[u8]) -> Level {
        let is_new =
            bytes.first() == Some(&self.format.version) && self.released[0].is_written_at(OLDEST_LEVEL);
        if is_new { LEVEL } else { OLDEST_LEVEL }
    }

    /// Reads a version, and then a value of that version.
    pub fn decode<T: DeserializeOwned>(&self, bytes: &[u8]) -> Result<T> {
        match bytes.first().and_then(|version| self.migration(*version)) {
            Some(released) => released.decode(&bytes[1..]),
            None => codec::decode_versioned(self.format, bytes),
        }
    }

    /// Writes the version that a cluster at `level` stores, and then the value. It fails as [`Migration::encode_into`] does.
    /// A kind of value that the last release never reads takes today's version.
    pub fn encode<T: Serialize>(&self, level: Level, value: &T) -> Result<Vec<u8>> {
        let is_new = level >= LEVEL || self.released[0].root_of::<T>().is_err();
        self.encode_as::<T>(if is_new { LEVEL } else { level }, value)
    }

    /// The same for a `T` that the last release reads, or for a value that borrows a `T`'s fields.
    pub fn encode_as<T>(&self, level: Level, value: &impl Serialize) -> Result<Vec<u8>> {
        let last = self.released[0];
        if level >= LEVEL || !last.is_written_at(level) {
            return Ok(codec::encode_versioned(self.format.version, value));
        }
        let released = last.convert(last.root_of::<T>()?, Direction::ToRelease, &codec::encode(value))?;
        Ok([&[self.format.version - 1], &released[..]].concat())
    }
}
