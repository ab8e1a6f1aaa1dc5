//! Runs the real code as whole clusters, under faults, with one seed deciding each run.
//!
//! A [`Scenario`] starts a [`Cluster`], adds its own processes, lets a [`Storm`] loose on them, and then requires
//! progress. To add one, write it beside `ledger` and list it in [`SCENARIOS`].

mod auditor;
mod chance;
mod cluster;
mod credential;
mod faults;
mod flaky_registry;
pub mod kafka;
mod keepers;
mod ledger;
pub mod pipeline;
mod process;
mod redelivery;
mod restarts;
mod runner;

pub use auditor::Auditor;
pub use chance::Chance;
pub use cluster::{Cluster, Shape};
pub use credential::Credential;
pub use faults::Storm;
pub use flaky_registry::RegistryTraffic;
pub use process::Process;
pub use runner::{Run, Scenario, Summary};

pub const SCENARIOS: &[Scenario] = &[
    ledger::SCENARIO,
    ledger::INIT,
    pipeline::SCENARIO,
    pipeline::REDELIVERY,
    pipeline::COPIES,
    pipeline::STATEFUL,
    pipeline::RESTORE,
    pipeline::OFFLINE,
    pipeline::OFFLINE_PIPELINE,
];
