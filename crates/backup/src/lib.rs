//! Saves a running cluster as of one cut, and makes a new cluster from that. journal/backups.md has the design.
//!
//! A backup reads the cluster as a privileged client. It writes the events in the format of the cluster's own long-term
//! objects, and then an *index*, which alone makes them a backup. So one that is interrupted leaves no half backup.

mod access;
mod assurances;
mod contents;
mod continuity;
mod copy;
mod cut;
#[cfg(test)]
mod fingerprint;
mod folder;
mod follow;
mod index;
mod link;
mod listings;
mod migration;
mod needs;
mod offline;
mod overtaking;
mod progress;
mod prune;
mod restore;
mod run;
mod shortfall;
mod target;
mod tuning;
mod verify;
mod writers;

pub use assurances::Assurances;
pub use contents::{Contents, IndexName, Kind};
pub use folder::Folder;
pub use follow::{Following, follow};
pub use index::{Backup, Summary, list};
pub use offline::{Coverage, OfflineBackup, Scratch};
pub use progress::{Progress, Step};
pub use prune::{Keep, Pruned, prune};
pub use restore::{ISSUED_TOKEN_LIFETIME, Restore, Restored};
pub use run::{Run, Saved};
pub use shortfall::Shortfall;
pub use target::Target;
pub use verify::{verify, verify_newest};
