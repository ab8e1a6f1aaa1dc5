//! What the record says of administrative calls, and of the streams and groups that they act on.

use serde::{Deserialize, Serialize};
use strum::VariantArray;

/// Something that administrative calls set. Its values are numbers, and 0 stands for "absent" or "no".
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, VariantArray)]
pub enum Property {
    /// A stream's limits. No two calls ask for the same.
    Retention,
    /// How many segments a stream has.
    Segments,
    /// Which call created the stream that has a name.
    Stream,
    /// Whether there is a group of some name.
    Group,
    Drained,
    Revoked,
    Quota,
}

/// One property of one thing. Only one actor changes it, and one call at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Setting {
    pub property: Property,
    pub of: u64,
}

/// The period in which one author's events were written. Each begins with an administrative call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, VariantArray)]
pub enum Period {
    /// While a stream keeps everything, after it has kept little.
    LongRetention,
    /// From a stream's creation, under a name that others have had.
    StreamLife,
    /// From a group's creation, under a name that others have had. The events are read from its stage's output.
    GroupLife,
    /// From when a writer's name was last forgotten.
    NameUse,
}
