//! Consumer groups.

mod rows;

pub use self::rows::{Committed, StoredGroup, StoredMember};
