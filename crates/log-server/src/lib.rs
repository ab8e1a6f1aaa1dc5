//! The log server: keeps the entries of many logs in one journal, and fences their old owners.
//!
//! Its protocol is `anabranch_wire::calls::log_server`.
//!
//! | | |
//! | --- | --- |
//! | decides, without I/O | `store`, on top of `index`, `budget` and `journal` |
//! | starts | `boot`, `first_start`, `folder`, `recovery`, `mark` |
//! | serves | `server`, `queue`, `writer`, `sync_group`, `rate_limit`, `reader`, `marking`, `compaction` |
//! | looks for damage | `scrub`, `disk_check` |
//! | keeps logs' records, with a few others | `keeper` |

mod boot;
mod budget;
mod compaction;
mod continuity;
mod disk_check;
mod failed_reads;
#[cfg(test)]
mod fingerprint;
mod first_start;
mod folder;
mod index;
mod journal;
mod keeper;
mod mark;
mod mark_total;
mod marking;
mod membership;
mod offline;
mod queue;
mod rate_limit;
mod reader;
mod recovery;
mod rejoin;
mod scrub;
mod server;
mod settings;
mod store;
mod sync_group;
mod tuning;
mod twin;
mod writer;

pub use offline::OfflineJournal;
pub use server::{LogServer, run};
pub use settings::Settings;
