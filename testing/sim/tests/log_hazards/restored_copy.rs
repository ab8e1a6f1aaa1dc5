//! A copy of the registry runs beside the original. It names the original's log servers, as they were before a restart.

use anabranch_ledger::{Log, LogClient, LogSettings, Node, SpaceClass};
use anabranch_registry::Location;
use anabranch_registry::embedded::{self, MemoryStore};
use anabranch_world::World;
use bytes::Bytes;

use crate::log_hazards::scene::{Scene, append, contents, restart};
use crate::rig::SECOND;

/// Starts a registry on the backup, and a process that can own logs by it.
async fn start_copy(Scene { world, cluster, .. }: &Scene, name: &str, backup: MemoryStore) -> LogClient {
    let (node, address) = (world.node(name), world.node(name).address(1));
    let (env, listener) = (node.env(), node.env().listen(&address).await.unwrap());
    let registry = Location::Embedded(address.clone()).connect(&env);
    node.start(async move |env| drop(embedded::serve(&env, backup.open(&env), listener).await));
    let node = Node { name: name.parse().unwrap(), machine: name.parse().unwrap(), address, zone: None };
    LogClient::new(&world.env(), &registry, cluster.id, node, LogSettings::default())
}

async fn require_unfenced(log: &Log) {
    let lsn = log.append(Bytes::new(), Bytes::new(), SpaceClass::Data);
    assert_eq!(log.acknowledgement(lsn).await, Ok(()), "the copy has stopped the original");
}

fn take_over_in_a_copy(original_restarts: bool) {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let owner = scene.client("owner").await;
        append(&scene.own(&owner, 1).await, "before the backup").await;
        let backup = scene.cluster.registry_store.copy();
        if original_restarts {
            scene.cluster.log_servers.iter().for_each(restart);
        }
        let log = scene.own(&owner, 2).await;

        let copy = start_copy(&scene, "copy", backup).await;
        assert!(scene.take_over(&copy, 9, 10 * SECOND).await.is_err());
        require_unfenced(&log).await;
    });
}

#[test]
fn a_takeover_in_a_restored_copy_does_not_fence_the_original() {
    take_over_in_a_copy(true);
}

#[test]
fn a_takeover_in_a_copy_of_a_running_cluster_does_not_fence_the_original() {
    take_over_in_a_copy(false);
}

async fn cut_log_servers_from_the_registry(Scene { world, cluster, .. }: &Scene) {
    cluster.log_servers.iter().for_each(|server| world.cut(&server.node, &world.node("registry")));
    world.sleep(10 * SECOND).await;
}

/// The log servers have lost the registry by the time that the copy calls. `before` runs between the backup and that loss.
fn take_over_in_a_copy_without_the_registry(before: impl AsyncFnOnce(&Scene, &Log)) {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let log = scene.own(&scene.client("owner").await, 1).await;
        world.sleep(10 * SECOND).await;
        let backup = scene.cluster.registry_store.copy();
        before(&scene, &log).await;
        cut_log_servers_from_the_registry(&scene).await;
        let copy = start_copy(&scene, "copy", backup).await;
        scene.take_over(&copy, 9, 10 * SECOND).await.ok();
        require_unfenced(&log).await;
    });
}

#[test]
fn log_servers_that_lack_the_registry_refuse_a_copy_that_is_older_than_their_last_read() {
    take_over_in_a_copy_without_the_registry(async |scene, log| {
        for _ in 0..10 {
            append(log, "since the backup").await;
            scene.world.sleep(SECOND).await;
        }
    });
}

#[test]
fn log_servers_that_lack_the_registry_refuse_a_copy_if_they_have_met_one_before() {
    take_over_in_a_copy_without_the_registry(async |scene, _| {
        let earlier = start_copy(scene, "earlier", scene.cluster.registry_store.copy()).await;
        assert!(scene.take_over(&earlier, 9, 10 * SECOND).await.is_err());
    });
}

#[test]
fn log_servers_that_lack_the_registry_refuse_a_copy_that_is_as_new_as_their_last_read() {
    take_over_in_a_copy_without_the_registry(async |_, _| {});
}

/// The servers see just what they see in the test above.
#[test]
fn a_new_process_takes_over_on_log_servers_that_lacked_the_registry_once_they_have_it_again() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        append(&scene.own(&scene.client("owner").await, 1).await, "before").await;
        cut_log_servers_from_the_registry(&scene).await;
        let successor = scene.client("successor").await;
        let mend = async {
            world.sleep(10 * SECOND).await;
            world.heal();
            world.env().now()
        };
        let take_over = async { (scene.take_over(&successor, 2, 15 * SECOND).await, world.env().now()) };
        let ((log, taken_over), mended) = futures::join!(take_over, mend);
        assert!(taken_over > mended, "a caller was admitted that might have been a copy's");
        assert_eq!(contents(log.as_ref().unwrap()).await.len(), 1);
        append(&log.unwrap(), "after").await;
        assert_eq!(world.count("caller_of_a_copy_refused"), 0);
    });
}

#[test]
fn a_new_process_takes_over_while_a_minority_of_the_log_servers_lacks_the_registry() {
    for cut_off in 0..3 {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 3).await;
            append(&scene.own(&scene.client("owner").await, 1).await, "before").await;
            world.cut(&scene.cluster.log_servers[cut_off].node, &world.node("registry"));
            world.sleep(10 * SECOND).await;
            let log = scene.take_over(&scene.client("successor").await, 2, SECOND).await.unwrap();
            assert_eq!(contents(&log).await.len(), 1);
            append(&log, "after").await;
            assert!(world.count("caller_unknown_without_the_registry") > 0);
        });
    }
}

/// The third server sees the successor listed, and every other link works.
#[test]
fn a_new_process_takes_over_while_one_log_server_that_can_vouch_for_it_has_the_registry() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        append(&scene.own(&scene.client("owner").await, 1).await, "before").await;
        for server in &scene.cluster.log_servers[1..] {
            world.cut(&server.node, &world.node("registry"));
        }
        world.sleep(10 * SECOND).await;
        let log = scene.take_over(&scene.client("successor").await, 2, 120 * SECOND).await;
        let log = log.expect("no takeover in two minutes");
        assert_eq!(contents(&log).await.len(), 1);
        append(&log, "after").await;
    });
}

#[test]
fn a_copy_gets_no_log_from_servers_that_lack_the_registry_nor_when_it_is_back() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        cut_log_servers_from_the_registry(&scene).await;
        let copy = start_copy(&scene, "copy", scene.cluster.registry_store.copy()).await;
        let store = async |epoch| {
            let log = scene.take_over(&copy, epoch, 10 * SECOND).await.ok()?;
            let lsn = log.append(Bytes::new(), Bytes::new(), SpaceClass::Data);
            world.env().timeout(30 * SECOND, log.acknowledgement(lsn)).await?.ok()
        };
        assert_eq!(store(1).await, None);
        world.heal();
        world.sleep(10 * SECOND).await;
        assert_eq!(store(2).await, None);
        assert!(world.count("caller_of_a_copy_refused") > 0);
    });
}

#[test]
fn log_servers_that_lack_the_registry_admit_a_new_process_and_no_copy_on_the_word_of_one_that_has_it() {
    for informed in 0..3 {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 3).await;
            append(&scene.own(&scene.client("owner").await, 1).await, "before").await;
            let others = (0..3).filter(|&number| number != informed);
            others.for_each(|number| world.cut(&scene.server(number).node, &world.node("registry")));
            world.sleep(10 * SECOND).await;
            let copy = start_copy(&scene, "copy", scene.cluster.registry_store.copy()).await;
            let log = scene.take_over(&scene.client("successor").await, 2, SECOND).await.unwrap();
            assert_eq!(contents(&log).await.len(), 1);
            assert!(scene.take_over(&copy, 9, 10 * SECOND).await.is_err());
            require_unfenced(&log).await;
        });
    }
}
