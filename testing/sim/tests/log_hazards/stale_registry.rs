//! The servers that could show a registry to be stale are not the ones that a takeover's survey waits for.

use std::time::Duration;

use anabranch_registry::embedded::MemoryStore;
use anabranch_sim::Process;
use anabranch_wire::calls::log_server::MakeMark;
use anabranch_world::{Impairment, World};

use crate::log_hazards::scene::{Scene, append, contents};
use crate::log_hazards::unwitnessed::restore;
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

/// The registry loses one mark of the first server, and the others are then asked for marks. Gives the newest registry.
async fn lose_one_servers_mark(scene: &Scene) -> MemoryStore {
    let Scene { world, cluster, .. } = scene;
    append(&scene.own(&scene.client("owner").await, 1).await, "entry").await;
    let first = cluster.peer_as_a_node(scene.server(0)).await;
    // It must not be the one that publishes the total, or the others would know of its mark at once.
    world.sleep(5 * SECOND).await;
    cluster.peer_as_a_node(scene.server(1)).await.call(&MakeMark).await.unwrap();
    world.sleep(5 * SECOND).await;
    let old = cluster.registry_store.copy();
    first.call(&MakeMark).await.unwrap();
    world.sleep(SECOND / 10).await;
    let newest = cluster.registry_store.copy();
    restore(scene, &old, &Vec::from_iter(&cluster.log_servers));
    for _ in 0..10 {
        world.sleep(SECOND).await;
        for server in &cluster.log_servers[1..] {
            world.env().timeout(SECOND / 10, cluster.peer_as_a_node(server).await.call(&MakeMark)).await;
        }
    }
    newest
}

#[test]
fn the_newest_registry_is_accepted_after_one_that_only_one_server_could_tell_to_be_stale() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 5).await;
        let newest = lose_one_servers_mark(&scene).await;
        let refusals = world.count("log_server_found_registry_stale");
        restore(&scene, &newest, &[]);
        scene.cluster.log_servers.iter().for_each(Process::start);
        world.sleep(5 * SECOND).await;
        assert!(refusals > 0 && world.count("log_server_found_registry_stale") == refusals);
        assert_eq!(contents(&scene.own(&scene.client("successor").await, 2).await).await, ["entry"]);
    });
}

#[test]
fn the_others_go_on_with_a_stale_registry_once_the_server_that_objects_is_declared_lost() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 5).await;
        lose_one_servers_mark(&scene).await;
        let successor = scene.client("successor").await;
        assert!(scene.take_over(&successor, 2, 10 * SECOND).await.is_err());
        scene.server(0).lose_for_good();
        scene.cluster.declare_lost(scene.server(0)).await.unwrap();
        assert_eq!(contents(&scene.own(&successor, 3).await).await, ["entry"]);
    });
}
