//! The servers that could show a registry to be stale are not the ones that a takeover's survey waits for.

use std::time::Duration;

use anabranch_world::{Impairment, World};

use crate::log_hazards::scene::{Scene, append, contents};
use crate::rig::SECOND;

/// As `neither_a_takeover_nor_an_owner_goes_on_from_a_stale_registry_that_no_server_has_noticed`, with three more
/// servers. The log's own servers take `delay` longer to answer than those.
fn take_over_on_a_stale_registry(delay: Duration) {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 6).await;
        let (owner, successor) = (scene.client("owner").await, scene.client("successor").await);
        append(&scene.own(&owner, 1).await, "one").await;
        append(&scene.own(&owner, 2).await, "two").await;
        world.sleep(3 * SECOND).await;
        let backup = scene.cluster.registry_store.copy();
        let log = scene.own(&owner, 3).await;
        for _ in 0..60 {
            append(&log, "since the backup").await;
            world.sleep(SECOND).await;
        }
        drop(log);
        world.sleep(3 * SECOND).await;

        let registry = scene.cluster.processes().remove(0);
        scene.cluster.log_servers.iter().for_each(|server| world.cut(&server.node, &registry.node));
        registry.crash();
        scene.cluster.registry_store.restore(&backup);
        registry.start();
        for server in &scene.cluster.log_servers[..3] {
            world.impair(&server.node, &world.node("successor"), Impairment { delay, ..Default::default() });
        }
        match scene.take_over(&successor, 4, 60 * SECOND).await {
            Ok(log) => panic!("it went on, with {} of 62 acknowledged entries", contents(&log).await.len()),
            Err(stopped) => assert!(stopped.contains("the registry is older than the cluster"), "{stopped}"),
        }
    });
}

#[test]
fn a_takeover_notices_a_stale_registry_though_the_logs_own_servers_answer_15_ms_after_idle_ones() {
    take_over_on_a_stale_registry(Duration::from_millis(15));
}

#[test]
fn control_a_takeover_notices_a_stale_registry_if_all_servers_answer_together() {
    take_over_on_a_stale_registry(Duration::ZERO);
}
