//! Hosts are started on a copy of the storage that has the current badge, and lacks objects, or are given one as they run.

mod listings;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{Retention, StreamSettings};
use anabranch_model::KeyHash;
use anabranch_sim::Process;
use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store::{Conditions, Draft, ObjectBackend};
use anabranch_wire::calls::orders::ObjectCheck;
use anabranch_world::World;
use bytes::Bytes;

use crate::rig::{AGES, Rig, SECOND, tiering_soon};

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
    objects.iter().for_each(|(name, _)| rig.deployment.backend.lose(name));
    rig.world.sleep(10 * SECOND).await;
    rig.deployment.hosts().iter().for_each(|host| host.start());
}

async fn put(rig: &Rig, name: &str, object: &[u8]) {
    let mut draft = rig.deployment.backend.begin(name, 0).await.unwrap();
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
fn an_older_object_that_is_missing_is_named_and_stops_tiering_until_it_is_there() {
    World::run(0, async |world| {
        let (rig, objects) = start(&world).await;
        restart_hosts_without(&rig, &objects[1..2]).await;
        require_refused_until_restored(&rig, &objects[1]).await;
    });
}

/// Writes once more. Those events must stay in the log for as long as the object is missing.
async fn require_refused_until_restored(rig: &Rig, (name, object): &(String, Bytes)) {
    let before = rig.deployment.objects();
    rig.deployment.finish("a write", rig.write(KEYS, 10)).await;
    rig.world.sleep(30 * SECOND).await;
    assert!(rig.deployment.objects() == before, "an object was put into storage that lacks {name}");
    assert!(rig.backlog_bytes().await > 0);
    require_named_as_missing(rig, name).await;

    put(rig, name, object).await;
    await_whole(rig).await;
    rig.await_tiering().await;
    assert_eq!(rig.audit().await, 4 * KEYS as usize);
}

#[test]
fn nothing_is_put_into_an_old_copy_that_is_swapped_in_under_a_running_host() {
    World::run(0, async |world| {
        let (rig, objects) = start(&world).await;
        rig.deployment.backend.lose(&objects[2].0);
        require_refused_until_restored(&rig, &objects[2]).await;
    });
}

/// The stream that is written to has all its objects, and they are the container's latest.
#[test]
fn nothing_is_put_into_an_unfinished_copy_that_is_swapped_in_under_a_running_host() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning { hosts: 1, ..tiering_soon() }, 1).await;
        let later = rig.client.create_stream("later", 1, Default::default()).await.unwrap();
        later.writer().write("key", "data").await.unwrap().await.unwrap();
        rig.await_tiering().await;
        for _ in 0..3 {
            write_and_tier(&rig).await;
        }
        let last_by_name = rig.deployment.objects().pop_last().unwrap();
        rig.deployment.backend.lose(&last_by_name.0);
        require_refused_until_restored(&rig, &last_by_name).await;
    });
}

#[test]
fn an_idle_host_soon_names_what_an_old_copy_that_was_swapped_in_lacks() {
    World::run(0, async |world| {
        let (rig, objects) = start(&world).await;
        rig.deployment.backend.lose(&objects[2].0);
        world.sleep(10 * SECOND).await;
        require_named_as_missing(&rig, &objects[2].0).await;
    });
}

#[test]
fn any_object_that_goes_from_under_a_running_host_stops_tiering_from_the_first_read_or_the_next_listing() {
    for is_read in [true, false] {
        World::run(0, async |world| {
            let (rig, objects) = start(&world).await;
            world.sleep(20 * SECOND).await;
            rig.deployment.backend.lose(&objects[0].0);
            if is_read {
                let mut reader = rig.stream.reader(Default::default()).await.unwrap();
                assert!(
                    rig.world
                        .env()
                        .timeout(5 * SECOND, reader.next_batch())
                        .await
                        .is_none_or(|it| it.is_err())
                );
            } else {
                world.sleep(620 * SECOND).await;
            }
            require_refused_until_restored(&rig, &objects[0]).await;
        });
    }
}

#[test]
fn a_copy_that_does_not_answer_at_first_is_not_called_whole_and_one_that_stays_silent_is_called_unchecked() {
    World::run(0, async |world| {
        let (rig, objects) = start(&world).await;
        rig.deployment.set_storage(Conditions { outage: true, ..Conditions::default() }).await;
        restart_hosts_without(&rig, &objects[1..2]).await;
        let whole = world.env().timeout(9 * SECOND, rig.client.wait_until_whole(1, |_| {})).await;
        assert_eq!(whole, None, "the cluster is called whole");
        let whole = world.env().timeout(60 * SECOND, rig.client.wait_until_whole(1, |_| {})).await;
        assert_eq!(whole, None, "the cluster is called whole without its storage");
        assert!(rig.containers().await.iter().any(|it| matches!(it.object_check, ObjectCheck::Failing(_))));

        rig.deployment.set_storage(Conditions::default()).await;
        require_refused_until_restored(&rig, &objects[1]).await;
    });
}

#[test]
fn nothing_is_put_into_a_copy_that_is_swapped_in_under_a_running_host_and_lacks_only_an_old_object() {
    World::run(0, async |world| {
        let (rig, objects) = start(&world).await;
        world.sleep(20 * SECOND).await;
        rig.deployment.backend.lose(&objects[0].0);
        require_refused_until_restored(&rig, &objects[0]).await;
    });
}

#[test]
fn nothing_is_put_into_a_copy_that_lacks_only_an_old_object_and_is_swapped_in_soon_after_a_slow_listing() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, tiering_soon(), 1).await;
        for latency in [Duration::ZERO, Duration::ZERO, SECOND / 2] {
            rig.deployment.set_storage(Conditions { latency, ..Conditions::default() }).await;
            write_and_tier(&rig).await;
        }
        rig.deployment.set_storage(Conditions::default()).await;
        let oldest = rig.deployment.objects().pop_first().unwrap();
        rig.deployment.backend.lose(&oldest.0);
        require_refused_until_restored(&rig, &oldest).await;
    });
}

#[test]
fn nothing_is_put_into_a_copy_that_lacks_only_another_containers_object() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, tiering_soon(), 3).await;
        for _ in 0..3 {
            write_and_tier(&rig).await;
        }
        let objects = Vec::from_iter(rig.deployment.objects());
        restart_hosts_without(&rig, &objects[..1]).await;
        require_refused_until_restored(&rig, &objects[0]).await;
    });
}

/// Three containers have objects. Gives the owner of one, that one's newest object, and a key of another host's.
async fn start_three(world: &World, tuning: Tuning) -> (Rig, Arc<Process>, (String, Bytes), u32) {
    let rig = Rig::start(world, tuning, 3).await;
    for _ in 0..3 {
        write_and_tier(&rig).await;
    }
    let segments = rig.segments().await;
    let folder = format!("/container-{}/", segments[0].container);
    let object = rig.deployment.objects().into_iter().rfind(|(name, _)| name.contains(&folder)).unwrap();
    let key = (0..KEYS).find(|key| segments[1].range.contains(KeyHash::of(&key.to_le_bytes()))).unwrap();
    let owner = rig.owner_of(segments[0].container).await;
    assert_ne!(owner.name(), rig.owner_of(segments[1].container).await.name());
    (rig, owner, object, key)
}

/// All hosts stop at once, and the owner of the missing object does not return.
#[test]
fn nothing_is_put_into_a_copy_that_lacks_the_object_of_a_host_that_stays_away_after_all_have_stopped() {
    World::run(0, async |world| {
        let (rig, owner, (name, object), key) = start_three(&world, tiering_soon()).await;
        let others =
            Vec::from_iter(rig.deployment.hosts().iter().filter(|it| it.name() != owner.name()).cloned());
        rig.deployment.hosts().iter().for_each(|host| host.lose_power());
        rig.deployment.backend.lose(&name);
        world.sleep(10 * SECOND).await;
        others.iter().for_each(|host| host.start());
        assert!(!is_tiered(&rig, key).await, "an object was put into storage that lacks {name}");
        put(&rig, &name, &object).await;
        assert!(is_tiered(&rig, key).await);
    });
}

/// Writes under `key`, and tells whether any object is put in the next 30 s.
async fn is_tiered(rig: &Rig, key: u32) -> bool {
    let (before, mut writer) = (rig.deployment.objects(), rig.stream.writer());
    rig.deployment.finish("a write", rig.send(&mut writer, key..key + 1, 10).await).await;
    rig.world.sleep(30 * SECOND).await;
    rig.deployment.objects() != before
}

#[test]
fn a_running_host_stops_for_another_hosts_missing_object_also_after_that_host_has_died_and_goes_on_when_it_is_back()
 {
    World::run(0, async |world| {
        let (rig, owner, (name, object), key) = start_three(&world, tiering_soon()).await;
        rig.deployment.backend.lose(&name);
        world.sleep(10 * SECOND).await;
        assert!(!is_tiered(&rig, key).await, "an object was put into storage that lacks {name}");
        owner.lose_power();
        assert!(!is_tiered(&rig, key).await, "an object was put into storage that lacks {name}");
        put(&rig, &name, &object).await;
        rig.await_tiering().await;
        assert_eq!(rig.audit().await, 3 * KEYS as usize + 2);
    });
}

/// The hosts restart, and one container cannot be taken over. Tells whether another's events are tiered.
fn is_tiered_beside_a_container_without_its_log(lacks_its_object: bool) -> bool {
    World::run(0, async |world| {
        let mut tuning = tiering_soon();
        let controller = &mut tuning.controller;
        (controller.takeover_timeout, controller.max_sick_hosts) = (AGES, 0);
        let (rig, owner, object, key) = start_three(&world, tuning).await;
        rig.deployment.cluster.log_servers.iter().for_each(|server| world.cut(&server.node, &owner.node));
        if lacks_its_object {
            rig.deployment.backend.lose(&object.0);
        }
        rig.deployment.hosts().iter().for_each(|host| host.lose_power());
        rig.deployment.hosts().iter().for_each(|host| host.start());
        is_tiered(&rig, key).await
    })
}

#[test]
fn nothing_is_put_into_a_copy_that_lacks_only_an_object_of_a_container_that_cannot_be_taken_over() {
    assert!(
        !is_tiered_beside_a_container_without_its_log(true),
        "an object was put into storage that lacks one"
    );
}

#[test]
fn control_a_container_that_cannot_be_taken_over_does_not_stop_the_tiering_of_others() {
    assert!(is_tiered_beside_a_container_without_its_log(false));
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

/// An interrupted `cp` leaves part of a file under its name, and copying the objects that are missing does not mend it.
fn cut_an_object_short(index: usize, kept_bytes: usize) {
    World::run(0, async |world| {
        let rig = Rig::start(&world, tiering_soon(), 1).await;
        for _ in 0..3 {
            rig.deployment.finish("a write", rig.write(KEYS, 30_000)).await;
            rig.await_tiering().await;
        }
        let object = rig.deployment.objects().into_iter().nth(index).unwrap();
        rig.deployment.hosts().iter().for_each(|host| host.lose_power());
        put(&rig, &object.0, &object.1[..kept_bytes]).await;
        restart_hosts_without(&rig, &[]).await;
        require_named_as_missing(&rig, &object.0).await;
        require_refused_until_restored(&rig, &object).await;
    });
}

#[test]
fn an_object_that_an_interrupted_copy_has_cut_short_counts_as_missing() {
    for (index, kept_bytes) in [(2, 128 << 10), (1, 256 << 10), (0, 0)] {
        cut_an_object_short(index, kept_bytes);
    }
}

#[test]
fn an_object_that_has_been_cut_short_within_a_sector_counts_as_missing() {
    cut_an_object_short(1, 100_000);
}

#[test]
fn others_go_on_once_a_missing_object_is_back_though_its_container_cannot_be_taken_over() {
    World::run(0, async |world| {
        let mut tuning = tiering_soon();
        let controller = &mut tuning.controller;
        (controller.takeover_timeout, controller.max_sick_hosts) = (AGES, 0);
        let (rig, owner, (name, object), key) = start_three(&world, tuning).await;
        rig.deployment.backend.lose(&name);
        world.sleep(10 * SECOND).await;
        rig.deployment.cluster.log_servers.iter().for_each(|server| world.cut(&server.node, &owner.node));
        rig.deployment.hosts().iter().for_each(|host| host.lose_power());
        put(&rig, &name, &object).await;
        rig.deployment.hosts().iter().for_each(|host| host.start());
        world.sleep(120 * SECOND).await;
        assert!(is_tiered(&rig, key).await, "nothing is tiered, though no object is missing");
    });
}

#[test]
fn others_go_on_once_the_stream_of_a_missing_object_is_deleted() {
    World::run(0, async |world| {
        let (rig, _, (name, _), _) = start_three(&world, tiering_soon()).await;
        let other = rig.client.create_stream("other", 8, Default::default()).await.unwrap();
        rig.deployment.backend.lose(&name);
        world.sleep(10 * SECOND).await;
        for key in 0..40 {
            other.writer().write(format!("{key}"), "data").await.unwrap().await.unwrap();
        }
        rig.stream.delete().await.unwrap();
        rig.await_tiering().await;
        await_whole(&rig).await;
    });
}

/// Two containers have more objects than they list before every put. Gives a middle one of the first, and a key of each.
async fn start_with_many_objects(world: &World) -> (Rig, (String, Bytes), [u32; 2]) {
    let rig = Rig::start(world, tiering_soon(), 2).await;
    for _ in 0..110 {
        write_and_tier(&rig).await;
    }
    let segments = rig.segments().await;
    let key = |it: usize| (0..KEYS).find(|key| segments[it].range.contains(KeyHash::of(&key.to_le_bytes())));
    let folder = format!("/container-{}/", segments[0].container);
    let object = rig.deployment.objects().into_iter().filter(|(name, _)| name.contains(&folder)).nth(40);
    (rig, object.unwrap(), [0, 1].map(|it| key(it).unwrap()))
}

/// The copy comes at every moment of a slow put, to this container or to another, which no listing precedes.
#[test]
fn nothing_is_put_into_a_copy_that_lacks_one_of_many_objects_whenever_it_is_swapped_in() {
    World::run(0, async |world| {
        let (rig, (name, object), keys) = start_with_many_objects(&world).await;
        let slow = Conditions { latency: SECOND / 4, ..Conditions::default() };
        rig.deployment.set_storage(slow).await;
        let (backend, mut writer) = (&rig.deployment.backend, rig.stream.writer());
        for round in 0..24 {
            let key = keys[round as usize % 2];
            rig.deployment.finish("a write", rig.send(&mut writer, key..key + 1, 10).await).await;
            rig.await_tiering().await;
            rig.deployment.finish("a write", rig.send(&mut writer, key..key + 1, 10).await).await;
            world.sleep(SECOND / 2 + round / 2 * SECOND / 10).await;
            let mut copy = backend.objects();
            match round % 3 {
                0 => drop(copy.insert(name.clone(), object.slice(..object.len() - 1))),
                _ => drop(copy.remove(&name)),
            }
            backend.swap_for(copy.clone());
            world.sleep(20 * SECOND).await;
            let mut new = backend.swap_back().into_keys().filter(|it| !copy.contains_key(it));
            assert_eq!(
                new.find(|it| !it.contains("/badges/")),
                None,
                "it was put into storage that lacks {name}"
            );
            rig.await_tiering().await;
        }
        rig.audit().await;
    });
}

/// The object lands in the original, and the manifest has it only after another host has found the copy.
fn swap_before_an_object_is_listed(listed_after: Duration) {
    World::run(0, async |world| {
        let (rig, owner, _, key) = start_three(&world, tiering_soon()).await;
        let (backend, segment, mut writer) =
            (&rig.deployment.backend, rig.segments().await[0], rig.stream.writer());
        let own_key = (0..KEYS).find(|key| segment.range.contains(KeyHash::of(&key.to_le_bytes()))).unwrap();
        world.sleep(20 * SECOND).await;
        let (copy, before) = (backend.objects(), rig.deployment.objects());
        rig.deployment.finish("a write", rig.send(&mut writer, own_key..own_key + 1, 10).await).await;
        world.cut(&owner.node, &world.node("registry"));
        while rig.deployment.objects() == before {
            world.sleep(SECOND / 100).await;
        }
        backend.swap_for(copy);
        rig.deployment.finish("a write", rig.send(&mut writer, key..key + 1, 10).await).await;
        // They would move the container, and its next owner would put the object again.
        rig.deployment.controllers.iter().for_each(|it| it.node.pause());
        world.sleep(listed_after).await;
        world.heal();
        world.sleep(5 * SECOND).await;
        rig.deployment.controllers.iter().for_each(|it| it.node.resume());
        world.sleep(60 * SECOND).await;

        // The original is discarded if the copy has been added to, and otherwise the copy is.
        rig.deployment.hosts().iter().for_each(|host| host.lose_power());
        let copy = backend.swap_back();
        if copy.keys().any(|it| !it.contains("/badges/") && !before.contains_key(it)) {
            backend.swap_for(copy);
        }
        rig.deployment.hosts().iter().for_each(|host| host.start());
        await_whole(&rig).await;
        rig.await_tiering().await;
        assert_eq!(rig.audit().await, 3 * KEYS as usize + 2);
    });
}

#[test]
fn nothing_is_put_into_a_copy_that_lacks_an_object_which_is_just_about_to_be_listed() {
    swap_before_an_object_is_listed(3 * SECOND);
}

#[test]
fn an_object_that_is_listed_long_after_a_copy_without_it_was_swapped_in_does_not_count() {
    swap_before_an_object_is_listed(8 * SECOND);
}

#[test]
fn a_copy_that_is_swapped_in_is_used_as_soon_as_it_is_whole() {
    World::run(0, async |world| {
        let (rig, (name, object), _) = start_with_many_objects(&world).await;
        let mut copy = rig.deployment.backend.objects();
        copy.remove(&name);
        rig.deployment.backend.swap_for(copy);
        world.sleep(5 * SECOND).await;
        require_named_as_missing(&rig, &name).await;
        put(&rig, &name, &object).await;
        await_whole(&rig).await;
        write_and_tier(&rig).await;
        assert_eq!(rig.audit().await, 111 * KEYS as usize);
    });
}

#[test]
fn an_object_counts_as_missing_wherever_it_has_been_cut() {
    for (index, kept_bytes) in [(0, 1), (2, 23), (1, 24), (2, 262_145), (0, 300_001)] {
        cut_an_object_short(index, kept_bytes);
    }
}

/// The manifest names objects that retention has released, until the owner reaches the registry.
#[test]
fn others_go_on_beside_a_container_that_lost_the_registry_before_its_objects_expired_and_then_its_owner() {
    World::run(0, async |world| {
        let mut tuning = tiering_soon();
        let controller = &mut tuning.controller;
        (controller.takeover_timeout, controller.max_sick_hosts) = (AGES, 0);
        let (rig, owner, _, key) = start_three(&world, tuning).await;
        rig.deployment.hosts().iter().for_each(|host| world.cut(&host.node, &world.node("registry")));
        let settings =
            StreamSettings { retention: Retention { age: Some(SECOND), bytes: None }, autoscale: None };
        rig.deployment.finish("a change of settings", rig.stream.configure(settings)).await;
        world.sleep(120 * SECOND).await;
        rig.deployment.hosts().iter().for_each(|host| host.lose_power());
        world.heal();
        rig.deployment.cluster.log_servers.iter().for_each(|server| world.cut(&server.node, &owner.node));
        rig.deployment.hosts().iter().for_each(|host| host.start());
        rig.deployment.finish("a change of settings", rig.stream.configure(Default::default())).await;
        world.sleep(30 * SECOND).await;
        assert!(is_tiered(&rig, key).await, "nothing is tiered, though no object is missing");
    });
}

/// Finishes the copy.
async fn require_whole_only_with(rig: &Rig, objects: &[(String, Bytes)]) {
    let whole = rig.world.env().timeout(30 * SECOND, rig.client.wait_until_whole(1, |_| {})).await;
    assert_eq!(whole, None, "the cluster is called whole");
    for (name, object) in objects {
        put(rig, name, object).await;
    }
    await_whole(rig).await;
}

/// As the next test, but the container's index is over half full, and counting on objects empties it (bug 113).
#[test]
fn nothing_is_put_into_a_copy_that_lacks_only_what_a_crowded_container_tiered_without_the_registry() {
    World::run(0, async |world| {
        let mut tuning = tiering_soon();
        let controller = &mut tuning.controller;
        (controller.takeover_timeout, controller.max_sick_hosts) = (AGES, 0);
        // The index has room for 4,000 appends.
        tuning.host.memory_bytes = 4000 * 512;
        let (rig, owner, _, key) = start_three(&world, tuning).await;
        let (segment, before) = (rig.segments().await[0], rig.deployment.objects());
        let own_key = (0..KEYS).find(|key| segment.range.contains(KeyHash::of(&key.to_le_bytes()))).unwrap();
        rig.deployment.hosts().iter().for_each(|host| world.cut(&host.node, &world.node("registry")));
        // Until the connections have closed. A manifest that was sent on one would arrive when the link is mended.
        world.sleep(60 * SECOND).await;
        let (mut writer, tiered) = (rig.stream.writer(), world.count("object_tiered"));
        for _ in 0..3500 {
            rig.deployment.finish("a write", rig.send(&mut writer, own_key..own_key + 1, 100).await).await;
        }
        world.sleep(30 * SECOND).await;
        let is_only_in_storage = world.count("object_tiered") > tiered;

        rig.deployment.hosts().iter().for_each(|host| host.lose_power());
        let later =
            Vec::from_iter(rig.deployment.objects().into_iter().filter(|it| !before.contains_key(&it.0)));
        later.iter().for_each(|(name, _)| rig.deployment.backend.lose(name));
        world.heal();
        rig.deployment.cluster.log_servers.iter().for_each(|server| world.cut(&server.node, &owner.node));
        rig.deployment.hosts().iter().for_each(|host| host.start());
        assert!(is_only_in_storage, "nothing has been tiered without the registry");
        assert!(!is_tiered(&rig, key).await, "an object was put into storage that lacks one");

        world.heal();
        require_whole_only_with(&rig, &later).await;
        assert_eq!(rig.audit().await, 3 * KEYS as usize + 3501);
    });
}

/// If the container counts on an object that no one else has heard of, they cannot tell that a copy lacks it.
#[test]
fn nothing_is_put_into_a_copy_that_lacks_only_what_a_container_tiered_without_the_registry_before_it_was_lost()
 {
    World::run(0, async |world| {
        let mut tuning = tiering_soon();
        let controller = &mut tuning.controller;
        (controller.takeover_timeout, controller.max_sick_hosts) = (AGES, 0);
        let (rig, owner, _, key) = start_three(&world, tuning).await;
        let (segment, before) = (rig.segments().await[0], rig.deployment.objects());
        let own_key = (0..KEYS).find(|key| segment.range.contains(KeyHash::of(&key.to_le_bytes()))).unwrap();
        rig.deployment.hosts().iter().for_each(|host| world.cut(&host.node, &world.node("registry")));
        is_tiered(&rig, own_key).await;
        let is_only_in_storage = rig.backlog_bytes().await == 0;

        rig.deployment.hosts().iter().for_each(|host| host.lose_power());
        let later =
            Vec::from_iter(rig.deployment.objects().into_iter().filter(|it| !before.contains_key(&it.0)));
        later.iter().for_each(|(name, _)| rig.deployment.backend.lose(name));
        world.heal();
        rig.deployment.cluster.log_servers.iter().for_each(|server| world.cut(&server.node, &owner.node));
        rig.deployment.hosts().iter().for_each(|host| host.start());
        assert!(is_only_in_storage, "nothing has been tiered without the registry");
        assert!(!is_tiered(&rig, key).await, "an object was put into storage that lacks one");

        world.heal();
        require_whole_only_with(&rig, &later).await;
        assert_eq!(rig.audit().await, 3 * KEYS as usize + 2);
    });
}

/// Retention has cut into a page of the index, so only that page tells which old objects are still needed. Gives one.
async fn start_with_a_cut_page(world: &World, mut tuning: Tuning) -> (Rig, (String, Bytes)) {
    tuning.host.page_extents = 8;
    let rig = Rig::start(world, tuning, 1).await;
    let retain =
        |bytes| StreamSettings { retention: Retention { age: None, bytes: Some(bytes) }, autoscale: None };
    rig.deployment.finish("a change of settings", rig.stream.configure(retain(1 << 20))).await;
    for _ in 0..10 {
        rig.deployment.finish("a write", rig.write(KEYS, 1000)).await;
        rig.await_tiering().await;
        world.sleep(60 * SECOND).await;
    }
    rig.deployment.finish("a change of settings", rig.stream.configure(retain(75_000))).await;
    world.sleep(120 * SECOND).await;
    rig.deployment.finish("a change of settings", rig.stream.configure(Default::default())).await;
    let objects = rig.deployment.objects();
    assert!((6..10).contains(&objects.len()), "{} objects are left", objects.len());
    (rig, objects.into_iter().nth(1).unwrap())
}

#[test]
fn a_copy_that_lacks_an_object_behind_a_partly_truncated_index_page_is_not_called_whole() {
    World::run(0, async |world| {
        let (rig, object) = start_with_a_cut_page(&world, tiering_soon()).await;
        restart_hosts_without(&rig, std::slice::from_ref(&object)).await;
        require_named_as_missing(&rig, &object.0).await;
        put(&rig, &object.0, &object.1).await;
        await_whole(&rig).await;
        write_and_tier(&rig).await;
    });
}

/// The container's last owner took it over while storage was out, and so never read the page.
#[test]
fn nothing_is_put_into_a_copy_that_lacks_an_object_behind_a_partly_truncated_page_of_a_container_without_an_owner()
 {
    World::run(0, async |world| {
        let mut tuning = tiering_soon();
        let controller = &mut tuning.controller;
        (controller.takeover_timeout, controller.max_sick_hosts) = (AGES, 0);
        let (rig, (name, object)) = start_with_a_cut_page(&world, tuning).await;
        let other = rig.client.create_stream("other", 8, Default::default()).await.unwrap();
        rig.deployment.set_storage(Conditions { outage: true, ..Conditions::default() }).await;
        restart_hosts_without(&rig, &[]).await;
        world.sleep(60 * SECOND).await;

        let container = rig.segments().await[0].container;
        let owner = rig.owner_of(container).await;
        rig.deployment.cluster.log_servers.iter().for_each(|server| world.cut(&server.node, &owner.node));
        rig.deployment.hosts().iter().for_each(|host| host.lose_power());
        rig.deployment.set_storage(Conditions::default()).await;
        restart_hosts_without(&rig, &[(name.clone(), object.clone())]).await;
        let segments = other.map().await.unwrap().segments.clone();
        let elsewhere = segments.iter().find(|it| it.container != container).unwrap();
        let key =
            (0_u32..).map(u32::to_le_bytes).find(|key| elsewhere.range.contains(KeyHash::of(key))).unwrap();
        let before = rig.deployment.objects();
        other.writer().write(key, "data").await.unwrap().await.unwrap();
        world.sleep(30 * SECOND).await;
        assert!(rig.deployment.objects() == before, "an object was put into storage that lacks {name}");
        put(&rig, &name, &object).await;
        world.sleep(30 * SECOND).await;
        assert_eq!(rig.deployment.objects().len(), before.len() + 2);
    });
}

#[test]
fn a_replaced_owner_that_is_cut_off_raises_no_alarm_over_what_its_successor_deletes() {
    World::run(0, async |world| {
        let (rig, _) = start(&world).await;
        let former = rig.owner_of(rig.segments().await[0].container).await;
        for process in rig.deployment.cluster.processes() {
            if !process.node.name().starts_with("files") {
                world.cut(&former.node, &process.node);
            }
        }
        let retention = Retention { age: Some(SECOND), bytes: None };
        let expire = rig.stream.configure(StreamSettings { retention, autoscale: None });
        rig.deployment.finish("configuring", expire).await;
        world.sleep(120 * SECOND).await;
        assert_eq!(rig.deployment.objects().len(), 0, "the successor has deleted nothing");
        assert_eq!(world.count("objects_missing"), 0, "a false alarm");
    });
}
