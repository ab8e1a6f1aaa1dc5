//! Only a stale registry is left, and every log has since been truncated far beyond what it says.

use anabranch_backup::OfflineBackup;
use anabranch_client::{ReadOptions, Start, Stream};
use anabranch_model::{Offset, Place, Position, Result};
use anabranch_sim::{Chance, Process};
use anabranch_wire::calls::events::Subscribe;
use anabranch_world::World;

use crate::rig::{AGES, Rig, SECOND, tiering_soon};

const KEYS: u32 = 50;
const ROUNDS: u32 = 40;

/// Counts the events that an offline backup would copy out of this cluster, which is read-only.
pub async fn salvage(stream: &Stream) -> Result<u32> {
    let mut events = 0;
    for segment in stream.describe().await?.segments.into_iter().map(|it| it.segment) {
        let at = |offset| Position {
            cluster: None,
            stream: stream.id(),
            places: vec![Place { range: segment.range, segment, offset }],
        };
        let (from, until) = (Start::At(at(Offset(0))), Some(at(Subscribe::ALL_THAT_IS_LEFT)));
        let mut reader =
            stream.reader(ReadOptions { from, until, keys: segment.range, ..ReadOptions::default() }).await?;
        while let Some(batch) = reader.next_batch().await? {
            events += batch.len() as u32;
        }
    }
    Ok(events)
}

/// The size of all the stream's events, of which there must be so many.
pub async fn event_bytes(rig: &Rig, events: u32) -> u64 {
    let until = Some(rig.deployment.finish("a cut", rig.stream.tail()).await);
    let mut reader = rig.stream.reader(ReadOptions { until, ..ReadOptions::default() }).await.unwrap();
    let mut sizes = Vec::new();
    while let Some(batch) = reader.next_batch().await.unwrap() {
        sizes.extend(batch.iter().map(|it| it.encoded().len() as u64));
    }
    assert_eq!(sizes.len(), events as usize);
    sizes.iter().sum()
}

/// Stops every node, and accepts a loss. Gives how many streams and bytes of events the backup has, and its gaps.
pub async fn save_offline(rig: &Rig, change: impl FnOnce(&mut OfflineBackup)) -> ((usize, u64), String) {
    rig.deployment.stop_for_good();
    let accept = |backup: &mut OfflineBackup| {
        backup.accepts_loss = true;
        change(backup);
    };
    let saved = rig.deployment.back_up_offline(&Default::default(), accept).await.unwrap();
    let summary = saved.backup.summary().unwrap();
    ((summary.cut.positions.len(), summary.event_bytes), saved.gaps.join("\n"))
}

#[derive(Clone, Copy, PartialEq)]

enum Twist {
    None,
    /// Before the backup, the laggards and the controllers run on the stale registry for a while.
    Tried,
    /// Only two servers are not laggards, and one of those is gone for good.
    Lost,
    /// The same, but its disk is empty.
    Wiped,
    /// The same, but its disk is put back with the registry.
    OldDisk,
}

fn restore_after_truncations(seed: u64, has_takeovers: bool) {
    restore_after_truncations_with(seed, has_takeovers, 0, Twist::None);
}

/// Laggards are log servers that go down at the backup of the registry.
fn restore_after_truncations_with(seed: u64, has_takeovers: bool, laggards: usize, twist: Twist) {
    World::run(seed, async |world| {
        let (mut tuning, mut rng) = (tiering_soon(), world.rng());
        (tuning.shape.file_bytes, tuning.shape.budget_bytes) = (32 << 10, 2 << 20);
        tuning.shape.log_servers = laggards
            + if matches!(twist, Twist::Lost | Twist::Wiped | Twist::OldDisk) {
                2
            } else {
                rng.pick(&[3, 4])
            };
        let rig = Rig::start(&world, tuning, 6).await;
        let (deployment, cluster) = (&rig.deployment, &rig.deployment.cluster);
        let mut processes = cluster.processes();
        let registry = processes.remove(0);
        processes.retain(|it| !it.node.name().starts_with("files"));
        let (mut backup, mut old_disk) = (None, None);
        for round in 0..ROUNDS {
            deployment.finish("a write", rig.write(KEYS, 4000)).await;
            deployment.finish("a commit", rig.commit(&mut rig.begin_filled(AGES, KEYS).await)).await;
            world.sleep(SECOND).await;
            if round == 3 {
                backup = Some(cluster.registry_store.copy());
                old_disk =
                    (twist == Twist::OldDisk).then(|| cluster.log_servers[laggards].node.disk().copy());
                // Together they could be most keepers.
                for server in &cluster.log_servers[..laggards] {
                    server.crash();
                    world.sleep(SECOND / 4).await;
                }
            } else if has_takeovers && round % 4 == 0 {
                let victim = rng.pick(&processes);
                victim.crash();
                world.sleep(3 * SECOND).await;
                victim.start();
            }
        }
        deployment.finish("a creation", rig.client.create_stream("later", 1, Default::default())).await;
        // The last events are only in the logs.
        deployment.finish("a write", rig.write(KEYS, 10)).await;
        let whole = event_bytes(&rig, (2 * ROUNDS + 1) * KEYS).await;

        processes.iter().chain([&registry]).for_each(|process| process.crash());
        world.env().count("fault_registry_restored");
        cluster.registry_store.restore(&backup.unwrap());
        registry.start();
        let victim = &cluster.log_servers[laggards];
        match twist {
            Twist::None | Twist::Lost => {}
            Twist::Tried => {
                cluster.log_servers[..laggards]
                    .iter()
                    .chain(&deployment.controllers)
                    .for_each(Process::start);
                world.sleep(3 * SECOND).await;
            }
            Twist::Wiped => victim.node.disk().wipe(),
            Twist::OldDisk => victim.node.disk().restore(&old_disk.unwrap()),
        }
        let is_given = |name: &str| twist != Twist::Lost || name != victim.name().as_str();
        let (saved, gaps) = save_offline(&rig, |it| it.folders.retain(|(name, _)| is_given(name))).await;
        assert_eq!(saved, (2, whole), "seed {seed}: {gaps}");
        assert!(!gaps.contains("only events"), "seed {seed}: {gaps}");
    });
}

#[test]
fn logs_that_have_been_truncated_since_the_backup_are_saved_whole() {
    (0..3).for_each(|seed| restore_after_truncations(seed, false));
}

#[test]
fn logs_that_have_been_truncated_and_taken_over_since_the_backup_are_saved_whole() {
    (0..10).for_each(|seed| restore_after_truncations(seed, true));
}

#[test]
fn logs_are_saved_whole_though_most_servers_have_missed_their_truncation() {
    (0..3).for_each(|seed| restore_after_truncations_with(seed, false, 3, Twist::None));
}

#[test]
fn a_log_is_saved_whole_though_its_takeover_began_on_the_stale_registry() {
    (0..3).for_each(|seed| restore_after_truncations_with(seed, false, 4, Twist::Tried));
}

#[test]
fn a_log_is_saved_whole_though_one_server_that_had_it_is_lost() {
    (0..3).for_each(|seed| restore_after_truncations_with(seed, false, 3, Twist::Lost));
}

#[test]
fn a_log_is_saved_whole_though_one_server_that_had_it_is_wiped() {
    (0..3).for_each(|seed| restore_after_truncations_with(seed, false, 3, Twist::Wiped));
}

#[test]
fn a_log_is_saved_whole_though_one_server_that_had_it_is_on_an_old_disk() {
    (1..=3).for_each(|laggards| restore_after_truncations_with(0, false, laggards, Twist::OldDisk));
}

#[test]
fn logs_that_have_only_been_taken_over_since_the_backup_are_saved_whole() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Default::default(), 6).await;
        let (deployment, cluster) = (&rig.deployment, &rig.deployment.cluster);
        deployment.finish("a write", rig.write(KEYS, 10)).await;
        let (backup, processes) = (cluster.registry_store.copy(), cluster.processes());
        let owners = [deployment.hosts(), deployment.controllers.clone()].concat();
        owners.iter().for_each(|process| process.crash());
        owners.iter().for_each(Process::start);
        deployment.finish("a write", rig.write(KEYS, 10)).await;
        deployment.finish("a creation", rig.client.create_stream("later", 1, Default::default())).await;
        let whole = event_bytes(&rig, 2 * KEYS).await;

        processes.iter().for_each(|process| process.crash());
        cluster.registry_store.restore(&backup);
        assert_eq!(save_offline(&rig, |_| {}).await, ((2, whole), String::new()));
    });
}
