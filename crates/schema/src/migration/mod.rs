//! Decodes what an earlier release wrote as today's types.
//!
//! Fields and variants are matched by name, so their order and the names of types are free to change, and a new variant
//! needs nothing. Every other difference must be declared in [`Changes`]. All of that is checked once, against the
//! types, before any value is read. So a migration that can be built reads every value that the release could write.

mod changes;
mod plan;
mod steps;
#[cfg(test)]
mod tests;

use std::any::type_name;
use std::collections::BTreeMap;

use anabranch_model::{Error, Result, codec};
use serde::de::DeserializeOwned;

pub use self::changes::Changes;
use self::steps::{StepId, Steps};

/// Reads one released version of one format.
pub struct Migration {
    steps: Steps,
    /// By the name of today's type.
    roots: BTreeMap<&'static str, StepId>,
}

impl Migration {
    /// As [`codec::decode`], for a released value. It fails for a `T` that the release had nothing for.
    pub fn decode<T: DeserializeOwned>(&self, mut bytes: &[u8]) -> Result<T> {
        let mut converted = self.convert_next::<T>(&mut bytes)?;
        // So that whatever follows the value is refused.
        converted.extend_from_slice(bytes);
        codec::decode(&converted)
    }

    /// Takes one released value off the front of `bytes`.
    pub fn decode_next<T: DeserializeOwned>(&self, bytes: &mut &[u8]) -> Result<T> {
        codec::decode(&self.convert_next::<T>(bytes)?)
    }

    fn convert_next<T>(&self, bytes: &mut &[u8]) -> Result<Vec<u8>> {
        let (name, mut converted) = (type_name::<T>(), Vec::new());
        let root = self.roots.get(name).ok_or(postcard::Error::DeserializeBadEncoding);
        root.and_then(|root| self.steps.run(*root, bytes, &mut converted, 0))
            .map_err(|error| Error::Malformed(format!("not an earlier release's {name}: {error}")))?;
        Ok(converted)
    }
}
