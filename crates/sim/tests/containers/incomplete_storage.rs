//! Hosts are started on a copy of the storage that has the current badge, and lacks objects.

use std::collections::BTreeMap;

use anabranch_client::{Retention, StreamSettings};
use anabranch_storage::file_store::{Draft, Shelf};
use anabranch_wire::calls::orders::ObjectCheck;
use anabranch_world::World;
use bytes::Bytes;

use crate::rig::{Rig, SECOND, tiering_soon};

const KEYS: u32 = 10;

/// One container has three objects. Gives them, oldest first.
async fn start(world: &World) -> (Rig, Vec<(String, Bytes)>) {
    let rig = Rig::start(world, tiering_soon(), 1).await;
    for _ in 0..3 {
        write_and_tier(&rig).await;
    }
    let objects = Vec::from_iter(rig.deployment.objects());
    assert_eq!(objects.len(), 3);
    (rig, objects)
}

async fn write_and_tier(rig: &Rig) {
    rig.deployment.finish("a write", rig.write(KEYS, 10)).await;
    rig.await_tiering().await;
}

async fn restart_hosts_without(rig: &Rig, objects: &[(String, Bytes)]) {
    rig.deployment.hosts().iter().for_each(|host| host.lose_power());
    objects.iter().for_each(|(name, _)| rig.deployment.shelf.lose(name));
    rig.world.sleep(10 * SECOND).await;
    rig.deployment.hosts().iter().for_each(|host| host.start());
}

async fn put(rig: &Rig, name: &str, object: &[u8]) {
    let mut draft = rig.deployment.shelf.begin(name, 0).await.unwrap();
    draft.push(object);
    draft.publish().await.unwrap();
}

async fn await_whole(rig: &Rig) {
    rig.deployment.finish("a whole cluster", rig.client.wait_until_whole(1, |_| {})).await;
}

/// The operator must not be told that the old storage can be retired.
async fn require_named_as_missing(rig: &Rig, name: &str) {
    let whole = rig.world.env().timeout(120 * SECOND, rig.client.wait_until_whole(1, |_| {})).await;
    assert_eq!(whole, None, "the cluster is called whole");
    let missing = ObjectCheck::Missing(name.split_once('/').unwrap().1.into());
    let checks =
        BTreeMap::from_iter(rig.containers().await.into_iter().map(|it| (it.container, it.object_check)));
    assert!(checks.values().any(|check| *check == missing), "{checks:?}");
}

#[test]
fn nothing_is_put_into_a_copy_that_lacks_the_newest_object_until_that_is_there() {
    World::run(0, async |world| {
        let (rig, objects) = start(&world).await;
        restart_hosts_without(&rig, &objects[2..]).await;
        rig.deployment.finish("a write", rig.write(KEYS, 10)).await;
        world.sleep(30 * SECOND).await;
        assert_eq!(Vec::from_iter(rig.deployment.objects()), objects[..2]);
        require_named_as_missing(&rig, &objects[2].0).await;

        put(&rig, &objects[2].0, &objects[2].1).await;
        await_whole(&rig).await;
        rig.await_tiering().await;
        assert_eq!(rig.audit().await, 4 * KEYS as usize);
    });
}

#[test]
fn an_older_object_that_is_missing_is_named_and_does_not_stop_tiering() {
    World::run(0, async |world| {
        let (rig, objects) = start(&world).await;
        restart_hosts_without(&rig, &objects[1..2]).await;
        require_named_as_missing(&rig, &objects[1].0).await;
        write_and_tier(&rig).await;

        put(&rig, &objects[1].0, &objects[1].1).await;
        await_whole(&rig).await;
        assert_eq!(rig.audit().await, 4 * KEYS as usize);
    });
}

#[test]
fn objects_that_are_gone_for_good_are_given_up_by_putting_anything_under_their_names() {
    World::run(0, async |world| {
        let (rig, objects) = start(&world).await;
        restart_hosts_without(&rig, &objects[1..]).await;
        for (name, _) in objects[1..].iter().rev() {
            require_named_as_missing(&rig, name).await;
            put(&rig, name, b"lost").await;
        }
        await_whole(&rig).await;
        write_and_tier(&rig).await;
    });
}

#[test]
fn objects_that_retention_has_released_are_not_missed() {
    World::run(0, async |world| {
        let (rig, objects) = start(&world).await;
        restart_hosts_without(&rig, &objects[2..]).await;
        require_named_as_missing(&rig, &objects[2].0).await;
        let settings =
            StreamSettings { retention: Retention { age: Some(SECOND), bytes: None }, autoscale: None };
        rig.deployment.finish("a change of settings", rig.stream.configure(settings)).await;
        await_whole(&rig).await;

        world.sleep(30 * SECOND).await;
        assert_eq!(rig.deployment.objects(), BTreeMap::new());
        restart_hosts_without(&rig, &[]).await;
        await_whole(&rig).await;
        write_and_tier(&rig).await;
    });
}
