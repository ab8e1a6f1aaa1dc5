//! Decodes what an earlier release wrote as today's types, and encodes today's types as that release would.
//!
//! Fields and variants are matched by name, so their order and the names of types are free to change, and a new variant
//! needs nothing. Every other difference must be declared in [`Changes`]. All of that is checked once, against the
//! types, before any value is read. So a migration that can be built reads every value that the release could write.
//! In the other direction it writes a value whole or refuses it, and leaves out only what has been declared dispensable.

mod changes;
mod plan;
mod reverse;
mod steps;
#[cfg(test)]
mod tests;

use std::any::type_name;
use std::collections::BTreeMap;

use anabranch_model::{Error, Level, Result, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::changes::{Changes, Part};
use self::steps::{Fault, StepId, Steps};
use crate::{Item, Schema, Shape};

/// Reads one released version of one format, and perhaps writes it too.
pub struct Migration {
    steps: Steps,
    /// By the place of the value among the released schema's items.
    roots: BTreeMap<usize, Root>,
    /// By the name of today's type.
    by_type: BTreeMap<&'static str, Root>,
    written_at: Option<Level>,
    released: Schema,
    /// See [`Changes::up_to`].
    next: Option<&'static Self>,
}

/// One of the released schema's values.
#[derive(Clone, Copy)]
pub struct Root {
    today: &'static str,
    item: usize,
    read: StepId,
    write: Option<StepId>,
    /// Both versions have the same values in the same bytes.
    pub is_unchanged: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    FromRelease,
    ToRelease,
}

impl Migration {
    /// As [`codec::decode`], for a released value. It fails for a `T` that the release had nothing for.
    pub fn decode<T: DeserializeOwned>(&self, bytes: &[u8]) -> Result<T> {
        codec::decode(&self.convert(self.root_of::<T>()?, Direction::FromRelease, bytes)?)
    }

    /// Takes one released value off the front of `bytes`.
    pub fn decode_next<T: DeserializeOwned>(&self, bytes: &mut &[u8]) -> Result<T> {
        let mut converted = Vec::new();
        self.convert_next(self.root_of::<T>()?, Direction::FromRelease, bytes, &mut converted)?;
        codec::decode(&converted)
    }

    /// Adds `value` to `out` as the release would encode it. It is [`Error::Invalid`], with the name of a field or a
    /// variant, if the release has no place for that.
    pub fn encode_into<T: Serialize>(&self, value: &T, out: &mut Vec<u8>) -> Result<()> {
        let root = self.root_of::<T>()?;
        if root.is_unchanged {
            codec::encode_into(value, out);
            return Ok(());
        }
        self.convert_next(root, Direction::ToRelease, &mut &codec::encode(value)[..], out)
    }

    /// Whether a cluster at this level still uses the released version.
    pub fn is_written_at(&self, level: Level) -> bool {
        Some(level) <= self.written_at
    }

    pub fn root_of<T>(&self) -> Result<Root> {
        let lack = || Error::Malformed(format!("an earlier release had no {}", type_name::<T>()));
        self.by_type.get(type_name::<T>()).copied().ok_or_else(lack)
    }

    /// See [`Changes::reads_item`].
    pub fn root_at(&self, item: usize) -> Root {
        self.roots[&item]
    }

    /// Converts the value at the front of `bytes`, and copies whatever follows it.
    pub fn convert(&self, root: Root, direction: Direction, mut bytes: &[u8]) -> Result<Vec<u8>> {
        let mut converted = Vec::with_capacity(bytes.len());
        self.convert_next(root, direction, &mut bytes, &mut converted)?;
        converted.extend_from_slice(bytes);
        Ok(converted)
    }

    fn convert_next(
        &self,
        root: Root,
        direction: Direction,
        bytes: &mut &[u8],
        out: &mut Vec<u8>,
    ) -> Result<()> {
        if direction == Direction::ToRelease {
            return self.run(root, root.write.expect("only a reversible migration writes"), bytes, out);
        }
        let Some((next, rest)) = self.next.and_then(|next| Some((next, *next.by_type.get(root.today)?)))
        else {
            return self.run(root, root.read, bytes, out);
        };
        let mut between = Vec::new();
        self.run(root, root.read, bytes, &mut between)?;
        next.convert_next(rest, direction, &mut &between[..], out)
    }

    /// What the release had for a `T`.
    fn released_shape<T>(&self) -> Option<Shape> {
        match &self.released.items[self.root_of::<T>().ok()?.item] {
            Item::Value(shape) => Some(shape.clone()),
            Item::Sample(_) => None,
        }
    }

    fn run(&self, root: Root, step: StepId, bytes: &mut &[u8], out: &mut Vec<u8>) -> Result<()> {
        self.steps.run(step, bytes, out, 0).map_err(|fault| match fault {
            Fault::Malformed(error) => {
                Error::Malformed(format!("not an earlier release's {}: {error}", root.today))
            }
            Fault::Unwritable(name) => Error::Invalid(format!("`{name}`")),
        })
    }
}
