//! The registry of a real cluster: etcd 3.4 or later, over gRPC. Any one member may die, freeze or be cut off.
//!
//! Run etcd with `--auto-compaction-retention`, or its history will fill its quota. Nothing here needs history.

mod client;
mod connection;
mod faults;
mod identity;
mod members;
mod messages;
mod routing;
mod state;

pub(crate) use client::{Client, reserved_part};
