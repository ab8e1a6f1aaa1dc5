//! What a stream keeps, and how it is read by time or key, in whole clusters.

mod deletions;
mod groups;
mod in_use;
mod keyless;
mod losses;
mod quiet;
mod readers;
#[expect(dead_code, reason = "it is shared with the pipeline's tests")]
#[path = "../pipeline/rig.rs"]
mod rig;
mod shares;
mod storms;
mod stuck;
mod table;
mod times;
