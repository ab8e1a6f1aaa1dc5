//! A host: the process that owns containers, and that clients talk to.
//!
//! Each of these uses only those before it, and `server` connects them:
//!
//! - `node` is what the process has once: its registration, storage, probes and tokens, and its link to the controller.
//! - `relay` reaches other hosts.
//! - `containers` takes containers over, and runs them.
//! - `route` chooses between those and another host.
//! - `service` checks rights, and appends, reads and finds, for any front end.
//! - `native` is the front end for Anabranch's own protocol.

mod answer;
pub mod backup;
mod containers;
mod native;
mod node;
mod offline;
mod relay;
mod route;
mod server;
mod service;
mod tuning;

pub use anabranch_container::Settings;
pub use offline::oldest_needed_entry;
pub use server::run;

/// Whether this build has the rules for an earlier release's version of the log.
pub fn reads_released_log(version: u8) -> bool {
    anabranch_container_state::migration::VERSIONS.migration(version).is_some()
}
