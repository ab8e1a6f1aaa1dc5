//! The events of a workload: when each is due, whose it is, and its bytes. All of it follows from the seed.

mod accounts;
mod arrivals;
mod generator;
pub mod payload;
mod schedule;

pub use generator::{Generator, Planned};
pub use schedule::Schedule;
