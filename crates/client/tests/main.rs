//! The client against real hosts, controllers and log servers, in a simulated world.

mod cluster;
mod congestion;
mod edges;
mod events;
mod rig;

use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);
