//! A host: the process that owns containers, and that clients talk to.
//!
//! `server` starts it. `frontend/` takes each request to the container that it is for, and `ownership/` says which
//! containers are here. `container/` runs one on its log, its cache and long-term storage, and `state/` is what that
//! log describes, without I/O. Those last two know nothing of the first three.

pub mod backup;
mod continuity;
mod first_start;
mod frontend;
mod health_report;
mod offline;
mod ownership;
mod probes;
mod pull;
mod server;
mod service;
mod tuning;
mod wrong_registry;

pub use anabranch_container::Settings;
pub use offline::oldest_needed_entry;
pub use server::run;

/// Whether this build has the rules for an earlier release's version of the log.
pub fn reads_released_log(version: u8) -> bool {
    anabranch_container_state::migration::VERSIONS.migration(version).is_some()
}
