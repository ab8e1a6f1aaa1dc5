//! Without the registry, a container goes on tiering, and so keeps its index small.

use anabranch_client::ReadOptions;
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;

use crate::rig::{AGES, Rig, SECOND};

const INDEX_EXTENTS: u64 = 2000;

/// The cache is too small for what is written.
async fn start_without_the_registry(world: &World, segments: u32, object_bytes: u64) -> Rig {
    let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
    (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (128 << 20, 1 << 20);
    (tuning.host.memory_bytes, tuning.host.object_bytes) = (INDEX_EXTENTS * 512, object_bytes);
    tuning.host.tier_after = 2 * SECOND;
    let rig = Rig::start(world, tuning, segments).await;
    rig.write(1, 0).await.unwrap();
    rig.await_tiering().await;
    rig.deployment.cluster.processes()[0].crash();
    rig
}

/// Makes five times as many appends as the index holds, while a reader follows. Gives the number of events.
async fn write_and_commit(rig: &Rig) -> usize {
    const EVENTS: usize = 1 + 400 * 48;
    let write = async {
        for _ in 0..4 {
            let (mut writer, mut transaction) = (rig.stream.writer(), rig.begin_filled(AGES, 0).await);
            for _ in 0..100 {
                rig.send(&mut writer, 0..24, 10).await.await?;
                rig.fill(&mut transaction, 24).await?;
            }
            rig.commit(&mut transaction).await?;
        }
        Ok(())
    };
    let read = async || {
        let (mut reader, mut events) = (rig.stream.reader(ReadOptions::default()).await?, 0);
        while events < EVENTS {
            events += reader.next_batch().await?.unwrap().len();
        }
        Ok(())
    };
    rig.deployment.finish("writing and reading", futures::future::try_join(write, read())).await;
    rig.deployment.finish("reading again", read()).await;
    assert!(rig.world.count("object_tiered") > 1, "nothing has been tiered without the registry");
    EVENTS
}

#[test]
fn what_is_written_without_the_registry_is_read_merged_and_tiered_by_the_same_owner_or_the_next() {
    for seed in 0..6 {
        World::run(seed, async |world| {
            let rig = start_without_the_registry(&world, 16, 256 << 10).await;
            let events = write_and_commit(&rig).await;
            let host = &rig.deployment.hosts()[0];
            if seed % 3 == 1 {
                host.lose_power();
                host.start();
            }
            rig.deployment.cluster.processes()[0].start();
            if seed % 3 == 2 {
                let written = world.count("manifest_written");
                while world.count("manifest_written") == written {
                    world.sleep(SECOND / 1000).await;
                }
                host.lose_power();
                host.start();
            }
            assert_eq!(rig.audit().await, events);
            rig.await_tiering().await;
            assert_eq!(rig.audit().await, events);
        });
    }
}

#[test]
fn appends_go_on_without_the_registry_though_each_object_has_little_of_each_of_many_segments() {
    World::run(0, async |world| {
        let rig = start_without_the_registry(&world, 128, INDEX_EXTENTS * 512 / 48).await;
        for round in 0..200 {
            let saved = world.env().timeout(120 * SECOND, rig.write(256, 10)).await;
            saved.unwrap_or_else(|| panic!("appends stopped in round {round}")).unwrap();
        }
    });
}

#[test]
fn small_commits_go_on_without_the_registry_while_the_log_has_room() {
    World::run(0, async |world| {
        let rig = start_without_the_registry(&world, 8, 256 << 10).await;
        for round in 0..600 {
            let commit = async {
                let mut transaction = rig.client.begin(AGES).await?;
                rig.fill(&mut transaction, 24).await?;
                rig.commit(&mut transaction).await
            };
            let saved = world.env().timeout(120 * SECOND, commit).await;
            saved.unwrap_or_else(|| panic!("commits stopped in round {round}")).unwrap();
        }
    });
}
