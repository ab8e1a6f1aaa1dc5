//! What a stream keeps, and how it is read by time or key, in whole clusters.

mod deletions;
mod groups;
mod in_use;
mod keyless;
mod losses;
mod quiet;
mod readers;
mod shares;
mod storms;
mod stuck;
mod table;
mod times;
