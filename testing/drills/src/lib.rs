//! A cluster of real processes under a load that checks itself, for fault tests and measurements.
//!
//! Everything here blocks, and fails if what it waits for takes so long that only a hang explains it.

mod firewall;
mod load;
mod maintenance;
mod partial_failure;
mod site;

pub use firewall::in_own_network;
pub use load::{Load, Shape, Written};
pub use maintenance::Maintenance;
pub use partial_failure::{Healing, PartialFailure};
pub use site::Site;
