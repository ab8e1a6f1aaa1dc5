//! What a stream keeps, and how it is read by time or key, in whole clusters.

mod groups;
mod in_use;
mod readers;
#[expect(dead_code, reason = "it is shared with the pipeline's tests")]
#[path = "../pipeline/rig.rs"]
mod rig;
mod storms;
mod table;
mod times;
