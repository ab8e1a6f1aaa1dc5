//! A salvage finds a log again whose last owner has left entries after a hole, which it had never acknowledged.

use anabranch_ledger::{Log, SpaceClass};
use anabranch_registry::Location;
use anabranch_registry::records::Salvage;
use anabranch_sim::Process;
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;
use bytes::Bytes;

use crate::log_hazards::scene::{Scene, append, contents};
use crate::log_hazards::truncated_since_backup::salvage;
use crate::log_hazards::unwitnessed::restore;
use crate::rig::{AGES, Rig, SECOND};

/// The owner ends with these entries on one server only.
async fn abandon(scene: &Scene, (owner, log): (&str, Log), server: usize, texts: &[&'static str]) {
    for other in (0..3).filter(|it| *it != server) {
        scene.world.cut(&scene.world.node(owner), &scene.server(other).node);
    }
    for text in texts {
        log.append(Bytes::new(), Bytes::from(*text), SpaceClass::Data);
        scene.world.sleep(SECOND / 50).await;
    }
}

fn salvaged_after(acknowledged: &[&str]) -> Vec<String> {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let log = scene.own(&scene.client("earlier").await, 1).await;
        append(&log, "first").await;
        let backup = scene.cluster.registry_store.copy();
        abandon(&scene, ("earlier", log), 0, &["left out"]).await;
        scene.server(0).crash();

        let log = scene.own(&scene.client("later").await, 2).await;
        for text in acknowledged {
            append(&log, text).await;
        }
        abandon(&scene, ("later", log), 1, &["the hole", "detached"]).await;
        restore(&scene, &backup, &[]);
        let disk = scene.server(1).node.disk();
        let (file, offset) = disk.find(b"the hole").unwrap();
        disk.flip_bit(&file, offset);

        let registry = Location::Embedded(world.node("registry").address(7400)).connect(&world.env());
        Salvage { evidence: "a test".into(), may_deliver_orders: true }.declare(&registry).await.unwrap();
        (0..3).for_each(|it| scene.server(it).start());
        contents(&scene.own(&scene.client("salvager").await, 3).await).await
    })
}

#[test]
fn a_salvage_fills_no_hole_with_an_entry_that_a_takeover_left_out() {
    assert_eq!(salvaged_after(&[]), ["first"]);
}

#[test]
fn a_salvage_keeps_what_was_acknowledged_before_a_hole() {
    assert_eq!(salvaged_after(&["second"]), ["first", "second"]);
}

const KEYS: u32 = 10;

/// Stops a site whose events are only in a log. One server has a hole there and then a snapshot, and the registry is stale.
async fn stop_with_a_detached_snapshot(world: &World) -> Rig {
    let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
    (tuning.host.tier_after, tuning.host.log.replay_bytes) = (AGES, 1);
    let rig = Rig::start(world, tuning, 1).await;
    world.set_conditions(Default::default());
    let (cluster, host) = (&rig.deployment.cluster, rig.deployment.hosts().remove(0));
    let backup = cluster.registry_store.copy();
    host.crash();
    host.start();
    rig.deployment.finish("a write", rig.write(KEYS, 10)).await;
    world.sleep(5 * SECOND).await;

    cluster.log_servers[1..].iter().for_each(|it| world.cut(&host.node, &it.node));
    let (snapshots, mut writers) = (world.count("snapshot_taken"), Vec::new());
    for _ in 0..4 {
        let mut writer = rig.stream.writer();
        drop(writer.write("key", format!("hole {}.", writers.len())).await.unwrap());
        writers.push(writer);
        world.sleep(SECOND / 50).await;
    }
    assert!(world.count("snapshot_taken") > snapshots);
    cluster.processes().iter().for_each(|it| it.crash());
    world.heal();
    let disk = cluster.log_servers[0].node.disk();
    let (file, offset) = disk.find(b"hole 0.").unwrap();
    disk.flip_bit(&file, offset);
    cluster.registry_store.restore(&backup);
    rig
}

#[test]
fn an_offline_backup_ends_at_a_hole_though_an_unacknowledged_snapshot_follows() {
    World::run(0, async |world| {
        let rig = stop_with_a_detached_snapshot(&world).await;
        let location = Default::default();
        let saved = rig.deployment.back_up_offline(&location, |_| {}).await.unwrap();
        assert!(saved.copied_bytes > 0);
        assert!(location.objects().values().all(|it| !it.windows(5).any(|it| it == b"hole ")));
    });
}

#[test]
#[should_panic(expected = "of log container-0 is missing")] // Known bug 1398
fn a_salvage_ends_at_a_hole_though_an_unacknowledged_snapshot_follows() {
    World::run(0, async |world| {
        let rig = stop_with_a_detached_snapshot(&world).await;
        let processes = rig.deployment.cluster.processes();
        processes[0].start();
        let declaration = Salvage { evidence: "a test".into(), may_deliver_orders: true };
        declaration.declare(&rig.deployment.registry()).await.unwrap();
        processes[1..].iter().for_each(Process::start);
        world.sleep(20 * SECOND).await;
        assert_eq!(salvage(&rig.stream).await, Ok(KEYS));
    });
}
