//! Describes how types are encoded, and converts between an earlier release's encoding and today's.
//!
//! The encoding names no fields, so bytes mean something only beside the types that wrote them. A [`Schema`] is those
//! types as data. Each release's schemas are frozen as text in `formats/released`, which leaves the types in the code
//! free to change. A [`Migration`] matches a frozen schema with today's types by name, and decodes old bytes as those.

mod migration;
mod shape;
mod text;
mod trace;
mod versions;

pub use migration::{Changes, Direction, Migration, Part, Root};
pub use shape::{Item, Scalar, Schema, Shape};
pub use versions::Versions;
