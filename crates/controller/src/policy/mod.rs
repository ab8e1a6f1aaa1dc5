//! Judgements that may be wrong without breaking a promise. Nothing here does I/O, and a new leader starts afresh.

mod autoscale;
mod caution;
mod evidence;
mod fair_queue;
mod flights;
mod health;
mod hot_hosts;
mod meter;
mod pace;
mod quarantine;
mod roster;
mod spread;
#[cfg(test)]
mod tests;
mod timers;

pub use autoscale::{Autoscaler, Sample};
pub use evidence::{SUSPICIONS_PER_TIMEOUT, most_slow_nodes};
pub use fair_queue::FairQueue;
pub use flights::HotContainers;
pub use health::Health;
pub use hot_hosts::{HotHosts, Sampled};
pub use meter::Meter;
pub use pace::Pace;
pub use quarantine::Quarantine;
pub use roster::{ContainerPlacer, Observation};
pub use spread::{Containers, SegmentPlacer};
pub use timers::Timers;
