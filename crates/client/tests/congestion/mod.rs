//! Trouble must make clients' traffic fall. These tests count what crosses the network, in a small cluster and in a large
//! one, since a probe or a retry that is harmless alone can swamp the one host on which all clients converge.

mod backpressure;
mod chokes;
mod dials;
mod homecoming;
mod idle;
mod idle_hosts;
mod outages;
mod planned_moves;
mod slow_owner;
mod terminals;

use anabranch_world::{Node, Traffic, World};

use crate::SECOND;

/// What a node sends, and what it is sent, in the next seconds.
async fn traffic_of(world: &World, node: &Node, seconds: u32) -> (Traffic, Traffic) {
    let before = (node.sent(), node.received());
    world.sleep(SECOND * seconds).await;
    (node.sent() - before.0, node.received() - before.1)
}

/// Makes a test of a scenario for 10 hosts, and another for 80. Its attributes apply only to the second.
macro_rules! at_10_and_80_hosts {
    ($($(#[$at_80:meta])* $scenario:ident),* $(,)?) => {$(
        mod $scenario {
            #[test]
            fn at_10_hosts() {
                crate::rig::run_with(true, 10, 1, async |cluster| _ = super::$scenario(cluster).await);
            }

            #[test]
            $(#[$at_80])*
            fn at_80_hosts() {
                crate::rig::run_with(true, 80, 1, async |cluster| _ = super::$scenario(cluster).await);
            }
        }
    )*};
}
use at_10_and_80_hosts;
