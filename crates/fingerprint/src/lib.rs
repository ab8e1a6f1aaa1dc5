//! Lets a test fail when a format changes and its version does not.
//!
//! A crate's test describes each of its formats as a [`Layout`]: the shapes of the types that are encoded, and samples
//! of what is laid out by hand. [`check`] compares a hash of that with the one in `anabranch_model::formats`. The hash
//! covers the version, and a failure shows only the next version's, so the old version cannot be kept by mistake.

mod coverage;
mod shape;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::path::Path;

use anabranch_model::formats::Format;
use anabranch_model::{Event, Timestamp};
use bytes::BytesMut;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

#[derive(Default)]
pub struct Layout {
    description: String,
    /// The full name of every type that is part of it.
    types: BTreeSet<&'static str>,
}

impl Layout {
    /// Adds how `T` is encoded, down to every variant of every enum within it.
    pub fn shape<T: DeserializeOwned>(&mut self) -> &mut Self {
        let shape = shape::trace::<T>(&mut self.types);
        self.sample(shape)
    }

    /// Adds something that the code works out, such as a header's bytes. It must not depend on the version.
    pub fn sample(&mut self, sample: impl Debug) -> &mut Self {
        self.description += &format!("{sample:?}\n");
        self
    }

    /// Adds an event's layout, with the hash of its key and its checksum.
    pub fn event(&mut self) -> &mut Self {
        let event =
            Event::encode(&mut BytesMut::new(), b"key", b"payload", Timestamp(1)).expect("it is small");
        self.sample(&event.encoded()[..])
    }

    fn fingerprint(&self, version: u8) -> u64 {
        xxh3_64(format!("{version}\n{}", self.description).as_bytes())
    }

    /// What must be done, if this is not the layout that `format` was given its version for.
    fn objection(&self, Format { name, version, fingerprint }: Format) -> Option<String> {
        let next = version + 1;
        (self.fingerprint(version) != fingerprint).then(|| {
            format!(
                "The format of {name} has changed, so its version must. In crates/model/src/formats.rs, replace \
                 `{version}, {fingerprint:#018x}` with `{next}, {:#018x}`.",
                self.fingerprint(next)
            )
        })
    }
}

/// Panics, saying what to do, if any format has changed, or if the crate in `folder` can decode a type that is in none.
#[track_caller]
pub fn check(folder: &str, formats: &[(Format, &Layout)]) {
    let is_covered = |name: &str| {
        formats.iter().flat_map(|(_, layout)| &layout.types).any(|it| it.split('<').next() == Some(name))
    };
    let uncovered = coverage::decodable_types(Path::new(folder)).into_iter().filter(|name| !is_covered(name));
    let uncovered = Vec::from_iter(uncovered);
    assert!(
        uncovered.is_empty(),
        "These types are in no format. Add them, or their service, here: {uncovered:?}"
    );
    let objections = Vec::from_iter(formats.iter().filter_map(|(format, layout)| layout.objection(*format)));
    assert!(objections.is_empty(), "\n{}\n", objections.join("\n"));
}
