//! The benchmark: an exactly-once pipeline under load and faults, with every event checked.

pub mod check;
pub mod events;
pub mod history;
pub mod report;
pub mod workload;
