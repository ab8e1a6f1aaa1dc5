//! Real processes on this machine, for local clusters, fault tests and benchmarks.
//!
//! Everything here blocks. A child never outlives the process that started it, however that ends.

mod cluster;
mod etcd;
mod known_bug;
mod node;
mod port;
mod process;
pub mod runbook;
mod spawn;
mod wait;

pub use cluster::{Cluster, ONE_CONTAINER, Plan};
pub use etcd::Etcd;
pub use known_bug::known_bug;
pub use node::{Flags, Launcher, Node, Role};
pub use port::Port;
pub use process::{Process, cpu_time};
pub use wait::wait_for;
