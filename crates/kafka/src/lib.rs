//! Serves Kafka's protocol. One listener runs beside each host, and is a client of the store with a node's rights.
//!
//! A listener keeps nothing that must last. A record's offset is found by counting its partition's stored batches, so
//! every listener gives the same, and which one leads a partition is only a hint.
//!
//! | module | its job |
//! | --- | --- |
//! | `connection`, `request`, `memory` | frames, their order, and the limits on what clients can make a listener hold |
//! | `sasl`, `access`, `places`, `software` | who a client is, what it may do, and how many connections it may have |
//! | `api` | one file for each of Kafka's calls. Every request passes through `api::take` |
//! | `late` | closes the connection of a request that could have been overtaken |
//! | `brokers`, `topics`, `configs` | what is known of the cluster, which may be a little old |
//! | `partition` | counts a partition's records, and stores each producer's batch once |
//! | `coordinators` | the fenced log that keeps groups and transactional ids |
//! | `groups` | consumer groups, and their offsets |
//! | `transactions` | transactional ids, and their records on the way to a commit |
//! | `retention` | tells the controller the offsets at which expired records end |
//! | `losses` | finds offsets behind events that cannot be read, for retention and for whoever accepts a loss |

mod access;
mod api;
mod broker;
mod brokers;
mod bulk;
mod cached;
mod configs;
mod connection;
mod coordinators;
mod failure;
#[cfg(test)]
mod fingerprint;
mod groups;
mod idle_times;
mod late;
mod losses;
mod memory;
mod metrics;
mod own_streams;
mod partition;
mod places;
mod request;
mod retention;
mod sasl;
mod size_limit;
mod software;
mod topics;
mod transactions;
mod tuning;

pub use access::{Security, Tls};
pub use anabranch_records::COORDINATORS_STREAM;
pub use broker::{Settings, run};
pub use losses::accept_losses;
pub use partition::CHECKPOINTS_STREAM;
