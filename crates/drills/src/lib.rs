//! A cluster of real processes under a load that checks itself, for fault tests and measurements.
//!
//! Everything here blocks, and fails if what it waits for takes so long that only a hang explains it.

mod load;
mod maintenance;
mod site;

pub use load::{Load, Shape, Written};
pub use maintenance::Maintenance;
pub use site::Site;
