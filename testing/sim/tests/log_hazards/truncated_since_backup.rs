//! Only a stale registry is left, and every log has since been truncated far beyond what it says.

use std::sync::Arc;

use anabranch_client::{ReadOptions, Start, Stream};
use anabranch_model::{Offset, Place, Position, Result};
use anabranch_registry::Location;
use anabranch_registry::records::Salvage;
use anabranch_sim::{Chance, Process};
use anabranch_wire::calls::events::Subscribe;
use anabranch_world::World;

use crate::rig::{AGES, Rig, SECOND, tiering_soon};

const KEYS: u32 = 50;
const ROUNDS: u32 = 40;

/// Counts the events that `anabranch salvage` would print.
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

#[derive(Clone, Copy, PartialEq)]
enum Twist {
    None,
    /// The controllers have begun their takeover when the stale registry is accepted.
    AcceptedLate,
    /// Only two servers are not laggards, and one of those is gone for good.
    DeclaredLost,
    /// The same, but it starts with an empty disk.
    Wiped,
    /// The same, but its disk is put back with the registry, and it starts with the laggards.
    OldDisk,
}

fn restore_after_truncations(seed: u64, has_takeovers: bool) {
    restore_after_truncations_with(seed, has_takeovers, 0, Twist::None);
}

/// Laggards are log servers that go down at the backup. After the restore they start first, and the other servers last.
fn restore_after_truncations_with(seed: u64, has_takeovers: bool, laggards: usize, twist: Twist) {
    World::run(seed, async |world| {
        let (mut tuning, mut rng) = (tiering_soon(), world.rng());
        (tuning.shape.file_bytes, tuning.shape.budget_bytes) = (32 << 10, 2 << 20);
        tuning.shape.log_servers = laggards
            + if matches!(twist, Twist::DeclaredLost | Twist::Wiped | Twist::OldDisk) {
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
                cluster.log_servers[..laggards].iter().for_each(|server| server.crash());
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

        processes.iter().chain([&registry]).for_each(|process| process.crash());
        cluster.registry_store.restore(&backup.unwrap());
        registry.start();
        let registry = Location::Embedded(registry.node.address(7400)).connect(&world.env());
        if twist == Twist::AcceptedLate {
            cluster.log_servers[..laggards].iter().chain(&deployment.controllers).for_each(Process::start);
            world.sleep(3 * SECOND).await;
        }
        Salvage { evidence: "a test".into(), may_deliver_orders: true }.declare(&registry).await.unwrap();
        if twist == Twist::DeclaredLost {
            let lost = &cluster.log_servers[laggards];
            cluster.declare_lost(lost).await.unwrap();
            processes.retain(|it| !Arc::ptr_eq(it, lost));
        }
        if twist == Twist::Wiped {
            cluster.log_servers[laggards].node.disk().wipe();
            cluster.log_servers[laggards].start();
            processes.retain(|it| !Arc::ptr_eq(it, &cluster.log_servers[laggards]));
        }
        if let Some(old_disk) = &old_disk {
            cluster.log_servers[laggards].node.disk().restore(old_disk);
        }
        let early = laggards + usize::from(old_disk.is_some());
        for _ in 0..2 {
            // They start in any order, and far apart.
            rng.shuffle(&mut processes);
            if laggards > 0 {
                let place =
                    |it: &Arc<Process>| cluster.log_servers.iter().position(|server| Arc::ptr_eq(server, it));
                processes.sort_by_key(|it| place(it).map_or(1, |number| 2 * usize::from(number >= early)));
            }
            for process in &processes {
                process.start();
                world.sleep(2 * SECOND).await;
            }
            world.sleep(20 * SECOND).await;
            let events = deployment.finish("salvaging", salvage(&rig.stream)).await;
            assert_eq!(events, (2 * ROUNDS + 1) * KEYS, "seed {seed}");
            deployment.finish("opening a later stream", rig.client.stream("later")).await;
            processes.iter().for_each(|process| process.crash());
        }
        assert_eq!(world.count("log_rediscovered"), 4, "seed {seed}");
    });
}

#[test]
fn logs_that_have_been_truncated_since_the_backup_are_salvaged_whole() {
    (0..3).for_each(|seed| restore_after_truncations(seed, false));
}

#[test]
fn logs_that_have_been_truncated_and_taken_over_since_the_backup_are_salvaged_whole() {
    (0..10).for_each(|seed| restore_after_truncations(seed, true));
}

#[test]
fn logs_are_salvaged_whole_though_the_first_servers_to_answer_have_missed_their_truncation() {
    (0..3).for_each(|seed| restore_after_truncations_with(seed, false, 3, Twist::None));
}

#[test]
fn a_log_is_salvaged_whole_though_its_takeover_began_before_the_stale_registry_was_accepted() {
    (0..3).for_each(|seed| restore_after_truncations_with(seed, false, 4, Twist::AcceptedLate));
}

#[test]
fn a_log_is_salvaged_whole_though_one_server_that_had_it_is_declared_lost_and_the_other_starts_last() {
    (0..3).for_each(|seed| restore_after_truncations_with(seed, false, 3, Twist::DeclaredLost));
}

#[test]
fn a_log_is_salvaged_whole_though_one_server_that_had_it_is_wiped_and_the_other_starts_last() {
    (0..3).for_each(|seed| restore_after_truncations_with(seed, false, 3, Twist::Wiped));
}

#[test]
fn a_log_is_salvaged_whole_though_one_server_that_had_it_is_on_an_old_disk_and_the_other_starts_last() {
    (1..=3).for_each(|laggards| restore_after_truncations_with(0, false, laggards, Twist::OldDisk));
}

#[test]
fn logs_that_have_only_been_taken_over_since_the_backup_are_salvaged_whole() {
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

        processes.iter().for_each(|process| process.crash());
        cluster.registry_store.restore(&backup);
        processes[0].start();
        let registry = Location::Embedded(processes[0].node.address(7400)).connect(&world.env());
        Salvage { evidence: "a test".into(), may_deliver_orders: true }.declare(&registry).await.unwrap();
        processes[1..].iter().for_each(Process::start);
        world.sleep(20 * SECOND).await;
        assert_eq!(deployment.finish("salvaging", salvage(&rig.stream)).await, 2 * KEYS);
        deployment.finish("opening a later stream", rig.client.stream("later")).await;
    });
}
