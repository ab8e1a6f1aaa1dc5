//! One disk loses something, and another server is only paused or cut off. That may cost time, but no entry.

use std::time::Duration;

use anabranch_client::ReadOptions;
use anabranch_ledger::{Log, LogClient, LogSettings};
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;

use crate::log_hazards::scene::{Scene, append, contents, restart};
use crate::rig::{Rig, SECOND};

const SEEDS: std::ops::Range<u64> = 0..10;
/// How long the second server is away.
const ABSENCE: Duration = Duration::from_secs(40);

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    /// The disk is put back as it was a moment ago.
    RecentCopy,
    /// The disk is put back as it was a minute ago. Its server could not reach the registry in that minute.
    OldCopyWithoutMarks,
    /// One bit flips in the last thing that the server wrote before it lost power.
    FlippedBit,
    /// It only loses power.
    None,
}

/// Takes the log over while `log-1` is paused for a while.
async fn take_over_during_a_pause(scene: &Scene, client: &LogClient) -> Log {
    scene.server(1).node.pause();
    let resume = async {
        scene.world.sleep(ABSENCE).await;
        scene.server(1).node.resume();
    };
    futures::join!(scene.take_over(client, 2, 10 * ABSENCE), resume).0.unwrap()
}

/// `log-2` is behind, as the third copy may always be. Gives how many acknowledged entries are lost.
fn entries_lost(seed: u64, fault: Fault, settings: &LogSettings) -> usize {
    World::run(seed, async |world| {
        let scene = Scene::start(&world, 3).await;
        let owner = scene.client_with("owner", "owner", settings.clone()).await;
        let successor = scene.client_with("successor", "successor", settings.clone()).await;
        let (log, victim) = (scene.own(&owner, 1).await, scene.server(0));
        let mut saved = vec!["first".to_owned()];
        append(&log, "first").await;
        world.sleep(3 * SECOND).await;
        if fault == Fault::OldCopyWithoutMarks {
            world.cut(&victim.node, &world.node("registry"));
            saved.push("second".into());
            append(&log, "second").await;
            world.sleep(3 * SECOND).await;
        }

        world.cut(&world.node("owner"), &scene.server(2).node);
        let copy = victim.node.disk().copy();
        if fault == Fault::OldCopyWithoutMarks {
            for number in 0..600 {
                saved.push(format!("entry {number}"));
                append(&log, saved.last().unwrap()).await;
                world.sleep(SECOND / 10).await;
            }
        }
        saved.push("the last payment".into());
        append(&log, "the last payment").await;
        drop(log);
        victim.lose_power();
        match fault {
            Fault::RecentCopy | Fault::OldCopyWithoutMarks => victim.node.disk().restore(&copy),
            Fault::FlippedBit => {
                let (file, offset) = victim.node.disk().find(b"the last payment").unwrap();
                victim.node.disk().flip_bit(&file, offset);
            }
            Fault::None => {}
        }
        world.mend(&victim.node, &world.node("registry"));
        victim.start();

        let found = contents(&take_over_during_a_pause(&scene, &successor).await).await;
        assert!(saved.starts_with(&found));
        saved.len() - found.len()
    })
}

fn require_nothing_lost(fault: Fault, settings: &LogSettings) {
    let lost = Vec::from_iter(SEEDS.map(|seed| entries_lost(seed, fault, settings)));
    assert!(lost.iter().all(|lost| *lost == 0), "acknowledged entries lost, by seed: {lost:?}");
}

#[test]
fn a_disk_that_is_rolled_back_a_moment_and_a_paused_server_lose_no_entry() {
    require_nothing_lost(Fault::RecentCopy, &LogSettings::default());
}

#[test]
fn a_disk_that_is_rolled_back_a_minute_and_a_paused_server_lose_no_entry() {
    require_nothing_lost(Fault::OldCopyWithoutMarks, &LogSettings::default());
}

#[test]
fn one_flipped_bit_and_a_paused_server_lose_no_entry() {
    require_nothing_lost(Fault::FlippedBit, &LogSettings::default());
}

#[test]
fn control_a_sound_disk_and_a_paused_server_lose_no_entry() {
    require_nothing_lost(Fault::None, &LogSettings::default());
}

#[test]
fn control_an_owner_that_never_believes_loses_no_entry() {
    for fault in [Fault::RecentCopy, Fault::OldCopyWithoutMarks, Fault::FlippedBit] {
        require_nothing_lost(fault, &LogSettings { believe_after: None, ..LogSettings::default() });
    }
}

/// The same through a whole cluster. Gives how many acknowledged events a reader does not get.
fn events_lost(seed: u64, tuning: Tuning) -> usize {
    World::run(seed, async |world| {
        let rig = Rig::start(&world, tuning, 1).await;
        let servers = &rig.deployment.cluster.log_servers;
        rig.deployment.finish("writing", rig.write(1, 10)).await;
        let host = rig.owner_of(rig.segments().await[0].container).await;
        world.sleep(3 * SECOND).await;

        world.cut(&host.node, &servers[2].node);
        let copy = servers[0].node.disk().copy();
        rig.deployment.finish("writing", rig.write(1, 10)).await;
        host.lose_power();
        servers[0].lose_power();
        servers[0].node.disk().restore(&copy);
        servers[0].start();
        servers[1].node.pause();
        world.sleep(3 * ABSENCE).await;
        servers[1].node.resume();
        world.heal();
        host.start();

        let until = Some(rig.deployment.finish("a cut", rig.stream.tail()).await);
        let mut reader = rig.stream.reader(ReadOptions { until, ..ReadOptions::default() }).await.unwrap();
        let mut events = 0;
        while let Some(batch) = reader.next_batch().await.unwrap() {
            events += batch.len();
        }
        2 - events
    })
}

#[test]
fn an_acknowledged_event_survives_a_rolled_back_disk_while_another_server_is_paused() {
    let lost = Vec::from_iter(SEEDS.map(|seed| events_lost(seed, Tuning::default())));
    assert!(lost.iter().all(|lost| *lost == 0), "acknowledged events lost, by seed: {lost:?}");
}

#[test]
fn control_a_cluster_that_never_believes_loses_no_event() {
    let mut tuning = Tuning::default();
    (tuning.host.log.believe_after, tuning.controller.log.believe_after) = (None, None);
    assert!(SEEDS.into_iter().all(|seed| events_lost(seed, tuning.clone()) == 0));
}

/// What never believing costs, and what it does not.
#[test]
fn control_an_owner_that_never_believes_waits_only_if_a_member_is_gone_and_another_has_restarted() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let settings = LogSettings { believe_after: None, ..LogSettings::default() };
        let client = scene.client_with("owner", "owner", settings).await;
        append(&scene.own(&client, 1).await, "one").await;

        scene.cluster.log_servers.iter().for_each(restart);
        append(&scene.take_over(&client, 2, 3 * SECOND).await.unwrap(), "after a power cut").await;
        world.sleep(3 * SECOND).await;
        drop(scene.own(&client, 3).await);

        scene.server(2).lose_power();
        append(&scene.take_over(&client, 4, SECOND).await.unwrap(), "without a server").await;
        scene.server(2).start();
        world.sleep(3 * SECOND).await;
        drop(scene.own(&client, 5).await);

        scene.server(2).lose_power();
        restart(scene.server(0));
        assert!(scene.take_over(&client, 6, 300 * SECOND).await.is_err());
        scene.server(2).node.disk().wipe();
        scene.server(2).start();
        assert_eq!(contents(&scene.take_over(&client, 7, 3 * SECOND).await.unwrap()).await.len(), 3);
    });
}
