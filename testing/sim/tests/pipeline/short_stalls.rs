//! Work that stalls a container is cut up, or done by all hosts at once, so that few short commits meet it.

use std::time::Duration;

use anabranch_client::{ReadOptions, WorkerOptions};
use anabranch_platform::Task;
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;
use futures::future::join_all;

use crate::rig::{AGES, Rig, SECOND};

const MILLISECOND: Duration = Duration::from_millis(1);

/// The commits come in waves, so calls have many merges, and several calls are on their way at once.
#[test]
fn calls_that_are_taken_in_steps_lose_no_order_and_are_not_overtaken() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        tuning.host.pieces_per_step = 1;
        let rig = &Rig::start(&world, tuning, 4).await;
        let log_servers = &rig.deployment.cluster.log_servers;
        log_servers.iter().for_each(|server| server.node.disk().slow_writes(2 * MILLISECOND));
        let commits = (0..300).map(async |index| {
            rig.world.sleep(3 * MILLISECOND * (index / 10)).await;
            rig.commit(&mut rig.begin_filled(AGES, 10).await).await.unwrap();
        });
        let before = world.count("order_passed_over");
        join_all(commits).await;
        assert_eq!(rig.audit().await, 3000);
        let counts = ["merges_made_in_steps", "orders_pipelined"].map(|event| world.count(event));
        assert!(counts[0] > 100 && counts[1] > 0, "{counts:?}");
        assert_eq!(world.count("order_passed_over"), before);
    });
}

async fn start_stage(rig: &Rig, commit_every: Duration) -> Task {
    let options = WorkerOptions { commit_every, ..WorkerOptions::default() };
    let mut worker = rig.stream.worker("stage", options).await.unwrap();
    rig.world.env().spawn(async move {
        while worker.next_batch().await.is_ok() {
            worker.finish_batch();
        }
    })
}

#[test]
fn a_dozen_readers_beside_a_quick_stage_are_served_less_often_and_get_every_event() {
    for readers in [1, 12] {
        World::run(0, async |world| {
            let rig = Rig::start(&world, Tuning { hosts: 1, ..Tuning::default() }, 64).await;
            let _stage = start_stage(&rig, 10 * MILLISECOND).await;
            let reads = (0..readers).map(async |_| {
                let mut reader = rig.stream.reader(ReadOptions::default()).await.unwrap();
                for _ in 0..2000 {
                    reader.next_event().await.unwrap().unwrap();
                }
            });
            let write = async {
                let mut writer = rig.stream.writer();
                for _ in 0..50 {
                    rig.send(&mut writer, 0..40, 0).await.await.unwrap();
                    world.sleep(MILLISECOND).await;
                }
            };
            futures::future::join(join_all(reads), write).await;
            assert_eq!(world.count("reader_over_budget") > 0, readers > 1, "{readers} readers");
            assert_eq!(rig.audit().await, 2000);
        });
    }
}

/// Writes for twelve seconds beside a stage. Gives how many snapshots were taken in each burst, which 20 ms without any ends.
fn snapshots_beside_a_stage(commit_every: Duration, replay_bytes: u64) -> Vec<u64> {
    let mut counts = Vec::new();
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        (tuning.host.log.replay_bytes, tuning.controller.log.replay_bytes) = (replay_bytes, u64::MAX);
        let rig = Rig::start(&world, tuning, 6).await;
        let _stage = start_stage(&rig, commit_every).await;
        let (mut writer, began) = (rig.stream.writer(), world.elapsed());
        for round in 1..=600 {
            let before = world.count("snapshot_taken");
            rig.send(&mut writer, 0..20, 0).await.await.unwrap();
            world.sleep((began + 20 * MILLISECOND * round).saturating_sub(world.elapsed())).await;
            counts.push(world.count("snapshot_taken") - before);
        }
        assert_eq!(rig.audit().await, 12_000);
    });
    counts.split(|count| *count == 0).map(|burst| burst.iter().sum()).filter(|sum| *sum > 0).collect()
}

#[test]
fn hosts_that_feed_a_quick_stage_take_their_snapshots_together() {
    assert_eq!(snapshots_beside_a_stage(10 * MILLISECOND, 160 << 10), [3, 3, 3]);
}

#[test]
fn a_snapshot_that_is_several_times_overdue_waits_for_no_other_host() {
    let [quick, slow] = [10 * MILLISECOND, SECOND]
        .map(|commit_every| snapshots_beside_a_stage(commit_every, 16 << 10).into_iter().sum::<u64>());
    assert!((slow / 5..slow / 2).contains(&quick), "{quick} against {slow}");
}
