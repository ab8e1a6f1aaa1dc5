//! A copy of the registry runs beside the original. It names the original's log servers, as they were before a restart.

use anabranch_ledger::{LogClient, LogSettings, Node, Urgency};
use anabranch_registry::{Location, embedded};
use anabranch_world::World;
use bytes::Bytes;

use crate::rig::SECOND;
use crate::scene::{Scene, append, restart};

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

        let (node, address) = (world.node("copy"), world.node("copy").address(1));
        let (env, listener) = (node.env(), node.env().listen(&address).await.unwrap());
        let registry = Location::Embedded(address.clone()).connect(&env);
        node.start(async move |env| drop(embedded::serve(&env, backup.open(&env), listener).await));
        let node = Node { name: "copy".parse().unwrap(), machine: "copy".parse().unwrap(), address };
        let copy = LogClient::new(&world.env(), &registry, scene.cluster.id, node, LogSettings::default());
        assert!(scene.take_over(&copy, 9, 10 * SECOND).await.is_err());

        let lsn = log.append(Bytes::new(), Bytes::new(), Urgency::Data);
        assert_eq!(log.acknowledgement(lsn).await, Ok(()), "the copy has stopped the original");
    });
}

#[test]
fn a_takeover_in_a_restored_copy_does_not_fence_the_original() {
    take_over_in_a_copy(true);
}

#[test]
#[should_panic(expected = "the copy has stopped the original")] // Known bug 74
fn a_takeover_in_a_copy_of_a_running_cluster_does_not_fence_the_original() {
    take_over_in_a_copy(false);
}
