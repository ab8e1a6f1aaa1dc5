//! Objects that only their container's log lists.

use super::*;

async fn key_of_first_segment(rig: &Rig) -> u32 {
    let segment = rig.segments().await[0];
    (0..KEYS).find(|key| segment.range.contains(KeyHash::of(&key.to_le_bytes()))).unwrap()
}

fn never_moving_containers() -> Tuning {
    let mut tuning = tiering_soon();
    (tuning.controller.takeover_timeout, tuning.controller.max_sick_hosts) = (AGES, 0);
    tuning
}

#[test]
fn many_objects_share_a_write_of_the_manifest() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning { hosts: 1, ..tiering_soon() }, 1).await;
        for _ in 0..300 {
            rig.write(KEYS, 10).await.unwrap();
            world.sleep(SECOND / 5).await;
        }
        let (objects, manifests) = (world.count("object_tiered"), world.count("manifest_written"));
        assert!(objects > 50 && (5..12).contains(&manifests), "{manifests} manifests for {objects} objects");
    });
}

/// Snapshots come all the time, so nothing else keeps the listing in the log until the manifest is due.
#[test]
fn nothing_is_put_into_a_copy_that_lacks_an_object_from_just_before_its_container_was_lost() {
    World::run(0, async |world| {
        let mut tuning = never_moving_containers();
        tuning.host.log.replay_bytes = 1;
        let (rig, owner, _, key) = start_three(&world, tuning).await;
        world.sleep(20 * SECOND).await;
        let (own_key, before) = (key_of_first_segment(&rig).await, rig.deployment.objects());
        rig.send(&mut rig.stream.writer(), own_key..own_key + 1, 10).await.await.unwrap();
        for _ in 0..10 {
            world.sleep(SECOND / 2).await;
            rig.stream.tail().await.unwrap();
        }

        rig.deployment.cluster.log_servers.iter().for_each(|server| world.cut(&server.node, &owner.node));
        let mut later = rig.deployment.objects().into_iter().filter(|(name, _)| !before.contains_key(name));
        let object = later.next().unwrap();
        restart_hosts_without(&rig, std::slice::from_ref(&object)).await;
        assert!(!is_tiered(&rig, key).await, "an object was put into storage that lacks one");
        put(&rig, &object.0, &object.1).await;
        assert!(is_tiered(&rig, key).await);
    });
}

/// The object lands in the original, and its listing reaches the log only after another host has found the copy whole.
#[test]
fn an_object_whose_listing_becomes_durable_long_after_a_copy_without_it_was_swapped_in_does_not_count() {
    World::run(0, async |world| {
        let (rig, _, _, key) = start_three(&world, never_moving_containers()).await;
        world.sleep(20 * SECOND).await;
        let (own_key, mut writer) = (key_of_first_segment(&rig).await, rig.stream.writer());
        let owner = rig.owner_of(rig.segments().await[0].container).await;
        let before = rig.deployment.objects();
        rig.send(&mut writer, own_key..own_key + 1, 10).await.await.unwrap();
        rig.deployment.controllers.iter().for_each(|it| it.node.pause());
        world.sleep(SECOND / 2).await;
        rig.deployment.cluster.log_servers.iter().for_each(|server| world.cut(&server.node, &owner.node));
        world.cut(&owner.node, &world.node("registry"));
        world.sleep(SECOND).await;
        let name = rig.deployment.objects().into_keys().find(|it| !before.contains_key(it)).unwrap();
        let mut copy = rig.deployment.backend.objects();
        let object = copy.remove(&name).unwrap();
        rig.deployment.backend.swap_for(copy);

        let tiered = world.count("object_tiered");
        rig.send(&mut writer, key..key + 1, 10).await.await.unwrap();
        world.sleep(10 * SECOND).await;
        assert_eq!(world.count("object_tiered"), tiered + 1, "the other host has not taken the copy");
        world.heal();
        world.sleep(30 * SECOND).await;
        assert_eq!(
            world.count("object_tiered"),
            tiered + 1,
            "the log counts on an object that the copy lacks"
        );

        put(&rig, &name, &object).await;
        rig.deployment.controllers.iter().for_each(|it| it.node.resume());
        rig.await_tiering().await;
        assert_eq!(rig.audit().await, 3 * KEYS as usize + 2);
    });
}
