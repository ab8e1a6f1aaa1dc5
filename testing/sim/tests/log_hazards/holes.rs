//! An offline backup finds a log again whose last owner has left entries after a hole.

use anabranch_client::Client;
use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store::MemoryBackend;
use anabranch_world::World;

use crate::log_hazards::truncated_since_backup::{event_bytes, save_offline};
use crate::rig::{AGES, Rig, SECOND};

/// The newest host ends with these events on one server only.
async fn abandon(rig: &Rig, server: usize, texts: &[&str]) {
    let (servers, host) = (&rig.deployment.cluster.log_servers, rig.deployment.hosts().pop().unwrap());
    // Its machine goes down too, so that they are not sent again.
    let terminal = rig.world.node(texts[0].replace(' ', "-").as_str());
    let client =
        Client::connect_with(&terminal.env(), &rig.deployment.host_addresses(), Default::default()).await;
    let stream = client.unwrap().stream(rig.stream.name().as_str()).await.unwrap();
    stream.writer().write("key", "warm").await.unwrap().await.unwrap();
    for other in (0..3).filter(|it| *it != server) {
        rig.world.cut(&host.node, &servers[other].node);
    }
    let mut writers = Vec::from_iter(texts.iter().map(|_| stream.writer()));
    for (writer, text) in writers.iter_mut().zip(texts) {
        drop(writer.write("key", text).await.unwrap());
        rig.world.sleep(SECOND / 50).await;
    }
    terminal.lose_power();
    host.lose_power();
}

fn saved_after(acknowledged: &[&str]) -> Vec<&'static str> {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        tuning.host.tier_after = AGES;
        let rig = Rig::start(&world, tuning, 1).await;
        world.set_conditions(Default::default());
        let (deployment, servers) = (&rig.deployment, &rig.deployment.cluster.log_servers);
        rig.stream.writer().write("key", "the first").await.unwrap().await.unwrap();
        abandon(&rig, 0, &["left out"]).await;
        servers[0].crash();

        deployment.add_host();
        world.sleep(20 * SECOND).await;
        let stream = deployment.client().await.stream(rig.stream.name().as_str()).await.unwrap();
        for text in acknowledged {
            stream.writer().write("key", text).await.unwrap().await.unwrap();
        }
        abandon(&rig, 1, &["the hole", "detached"]).await;
        rig.deployment.stop_for_good();
        let disks = Vec::from_iter(rig.deployment.cluster.log_servers.iter().map(|it| it.node.disk()));
        assert!(disks[0].find(b"left out").is_some() && disks[1].find(b"detached").is_some());
        let (file, offset) = disks[1].find(b"the hole").unwrap();
        disks[1].flip_bit(&file, offset);

        let location = MemoryBackend::default();
        rig.deployment.back_up_offline(&location, |it| it.accepts_loss = true).await.unwrap();
        let objects = location.objects();
        let is_saved =
            |text: &&str| objects.values().any(|it| it.windows(text.len()).any(|it| it == text.as_bytes()));
        ["the first", "left out", "the second", "the hole", "detached"].into_iter().filter(is_saved).collect()
    })
}

#[test]
fn an_offline_backup_fills_no_hole_with_an_entry_that_a_takeover_left_out() {
    assert_eq!(saved_after(&[]), ["the first"]);
}

#[test]
fn an_offline_backup_keeps_what_was_acknowledged_before_a_hole() {
    assert_eq!(saved_after(&["the second"]), ["the first", "the second"]);
}

const KEYS: u32 = 10;

/// Stops a site whose events are only in a log. One server has a hole there and then a snapshot, and the registry is stale.
/// Gives the size of those events too.
async fn stop_with_a_detached_snapshot(world: &World) -> (Rig, u64) {
    let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
    (tuning.host.tier_after, tuning.host.log.replay_bytes) = (AGES, 1);
    let rig = Rig::start(world, tuning, 1).await;
    world.set_conditions(Default::default());
    let (cluster, host) = (&rig.deployment.cluster, rig.deployment.hosts().remove(0));
    let backup = cluster.registry_store.copy();
    host.crash();
    host.start();
    rig.deployment.finish("a write", rig.write(KEYS, 10)).await;
    let whole = event_bytes(&rig, KEYS).await;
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
    (rig, whole)
}

#[test]
fn an_offline_backup_ends_at_a_hole_though_an_unacknowledged_snapshot_follows() {
    World::run(0, async |world| {
        let (rig, _) = stop_with_a_detached_snapshot(&world).await;
        let location = Default::default();
        let saved = rig.deployment.back_up_offline(&location, |_| {}).await.unwrap();
        assert!(saved.copied_bytes > 0);
        assert!(location.objects().values().all(|it| !it.windows(5).any(|it| it == b"hole ")));
    });
}

#[test]
fn one_that_accepts_a_loss_finds_none_at_a_hole_that_an_unacknowledged_snapshot_follows() {
    World::run(0, async |world| {
        let (rig, whole) = stop_with_a_detached_snapshot(&world).await;
        assert_eq!(save_offline(&rig, |_| {}).await, ((1, whole), String::new()));
    });
}
