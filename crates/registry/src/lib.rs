//! The registry: who is in the cluster, who owns each log, and which ledgers a log is made of.
//!
//! It is on no append's or commit's path. A [`Backend`] holds bytes, and [`Registry`] gives them types.

mod backend;
pub mod records;
mod registry;

pub use backend::{Backend, Listing, Revision, Swap, Versioned};
pub use registry::{Record, Registry};
