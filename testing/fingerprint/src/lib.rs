//! Lets a test fail when a format changes and its record does not.
//!
//! A crate's test describes each of its formats as a [`Layout`]: the shapes of the types that are encoded, and samples
//! of what is laid out by hand. [`check`] compares that with the schema that the folder `formats` has for the format's
//! version. A released version's schema never changes. That of the version in progress is rewritten by `make formats`.

mod coverage;
mod released;
#[cfg(test)]
mod tests;

use std::fmt::Debug;
use std::fs;
use std::path::{Path, PathBuf};

use anabranch_model::formats::Format;
use anabranch_model::{Event, Timestamp};
use anabranch_schema::{Item, Schema, Shape};
use bytes::BytesMut;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

pub use self::released::Released;

/// `make formats` sets it.
const REFRESH_VARIABLE: &str = "REFRESH_FORMATS";

#[derive(Default)]
pub struct Layout(Schema);

impl Layout {
    /// Adds how `T` is encoded, down to every variant of every enum within it.
    pub fn shape<T: DeserializeOwned>(&mut self) -> &mut Self {
        let shape = self.0.trace::<T>();
        self.0.items.push(Item::Value(shape));
        self
    }

    /// Adds something that the code works out, such as a header's bytes. It must not depend on the version.
    pub fn sample(&mut self, sample: impl Debug) -> &mut Self {
        self.0.items.push(Item::Sample(format!("{sample:?}")));
        self
    }

    /// Adds an event's layout, with the hash of its key and its checksum.
    pub fn event(&mut self) -> &mut Self {
        let event =
            Event::encode(&mut BytesMut::new(), b"key", b"payload", Timestamp(1)).expect("it is small");
        self.sample(&event.encoded()[..])
    }

    /// What must be done, if this is not the layout that the folder `records` has for `format`.
    fn objection(&self, records: &Path, format: Format, may_refresh: bool) -> Option<String> {
        let Format { id, name, version, .. } = format;
        let is_in = |file: &Path| {
            let recorded = fs::read_to_string(file).ok().and_then(|text| text.parse().ok());
            recorded.is_some_and(|it| fingerprint(&it, version) == fingerprint(&self.0, version))
        };
        let released = records.join(format!("released/{id}-{version}.schema"));
        if released.exists() {
            return (!is_in(&released)).then(|| {
                format!(
                    "The format of {name} has changed, but version {version} has been released. Raise it in \
                     crates/model/src/formats.rs, and run `make formats`. See formats/README.md."
                )
            });
        }
        let unreleased = records.join(format!("unreleased/{id}-{version}.schema"));
        if may_refresh {
            let text = format!("# Version {version} of the format of {name}.\n\n{}", self.0);
            fs::create_dir_all(records.join("unreleased"))
                .and_then(|()| fs::write(&unreleased, text))
                .expect("the schema can be written");
        }
        (!is_in(&unreleased)).then(|| format!("The format of {name} has changed. Run `make formats`."))
    }
}

/// A hash of all that decides what the bytes mean.
///
/// The names of fields and variants count, since exchanging two of one type changes that. The names of types do not,
/// and nor does wrapping a value in a type of its own.
fn fingerprint(schema: &Schema, version: u8) -> u64 {
    let lines = schema.items.iter().map(|item| match item {
        Item::Value(shape) => format!("{:?}\n", expand(schema, shape, &[])),
        Item::Sample(sample) => format!("{sample}\n"),
    });
    xxh3_64(format!("{version}\n{}", String::from_iter(lines)).as_bytes())
}

/// Writes a shape out in full. `enums` are those that it lies in, outermost first.
fn expand(schema: &Schema, shape: &Shape, enums: &[&Shape]) -> String {
    let (shape, mut enums) = (schema.resolve(shape), enums.to_vec());
    if let Some(outer) = enums.iter().position(|outer| std::ptr::eq(*outer, shape)) {
        return format!("enum {outer} again()");
    }
    enums.extend(matches!(shape, Shape::Enum(_)).then_some(shape));
    let parts = Vec::from_iter(shape.parts().into_iter().map(|part| expand(schema, part, &enums)));
    format!("{}({})", shape.kind(), parts.join(","))
}

fn records_folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../formats")
}

/// Panics, saying what to do, if any format has changed, or if the crate in `folder` can decode a type that is in none.
#[track_caller]
pub fn check(folder: &str, formats: &[(Format, &Layout)]) {
    let is_covered = |name: &str| {
        formats.iter().flat_map(|(_, it)| it.0.types.keys()).any(|it| it.split('<').next() == Some(name))
    };
    let uncovered = coverage::decodable_types(Path::new(folder)).into_iter().filter(|name| !is_covered(name));
    let uncovered = Vec::from_iter(uncovered);
    assert!(
        uncovered.is_empty(),
        "These types are in no format. Add them, or their service, here: {uncovered:?}"
    );
    let (records, may_refresh) = (records_folder(), std::env::var_os(REFRESH_VARIABLE).is_some());
    let objections = formats.iter().filter_map(|(format, it)| it.objection(&records, *format, may_refresh));
    let objections = Vec::from_iter(objections);
    assert!(objections.is_empty(), "\n{}\n", objections.join("\n"));
}
