//! A container that returns to a restarted host brings its whole load, so the host must have nothing left to do first.

use crate::SECOND;
use crate::congestion::terminals::Terminals;
use crate::rig::run_with;

#[test]
fn a_restarted_host_has_checked_the_storage_before_its_container_returns() {
    run_with(true, 12, 1, async |cluster| {
        let world = &cluster.world;
        let terminals = Terminals::start(&cluster, 20, 36).await;
        cluster.until(async || world.count("object_tiered") >= 12).await;
        cluster.hosts[5].crash();
        world.sleep(3 * SECOND).await;
        let before = world.count("objects_checked_from_outside");
        cluster.start_host(5);
        cluster.until(async || world.count("container_moved") == 2).await;
        assert_eq!(world.count("objects_checked_from_outside") - before, 12);
        world.sleep(3 * SECOND).await;
        assert_eq!(world.count("objects_checked_from_outside") - before, 12);
        terminals.finish().await;
    });
}
