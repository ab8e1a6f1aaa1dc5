//! Kafka's transactions. Each is one of the store's, so its records wait in shadows, and no reader meets them before the commit.
//!
//! | module | its job |
//! | --- | --- |
//! | `rows` | what the coordinators' log keeps of a transactional id, and the rules that need no I/O |
//! | `coordinator` | begins, widens and ends an id's transactions |
//! | `remote` | reaches that coordinator from a partition's leader, or from a group's coordinator |
//! | `writer` | appends a producer's batches to shadows, once and in order |
//! | `expiry` | ends transactions that nobody else will, and forgets idle ids |
//!
//! A transaction's offsets are rows of its group's shard, which it merges there with its records. See `groups::hooks`.

mod coordinator;
mod expiry;
pub mod remote;
mod rows;
pub mod writer;

pub use self::coordinator::{Claim, Enlist, Held, Tie, Wanted};
pub use self::expiry::attend;
pub use self::rows::{LastCommit, ProducerEpoch, Stage, StoredId};
