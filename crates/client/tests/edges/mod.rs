//! The client at its edges: errors that an application carries on after, addresses that change hands, and calls that
//! must end. Each test that is named `control_…` is its neighbour without the trigger.

mod acks;
mod batches;
mod blame;
mod cancellations;
mod counts;
mod damage;
mod failed_writes;
mod hangs;
mod heartbeats;
mod local_objects;
mod moved_addresses;
mod short_commits;
mod small_cluster;
mod storms;
mod strangers;
mod transactions;
mod unfinished;
mod unruly;
mod workers;
