//! Work that stalls a container is cut up, or done by all hosts at once, so that few short commits meet it.

use std::time::Duration;

use anabranch_client::WorkerOptions;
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
        let commits = (0..300).map(async |index| {
            rig.world.sleep(MILLISECOND * (index / 10)).await;
            rig.commit(&mut rig.begin_filled(AGES, 10).await).await.unwrap();
        });
        let before = world.count("order_passed_over");
        join_all(commits).await;
        assert_eq!(rig.audit().await, 3000);
        assert!(world.count("merges_made_in_steps") > 100 && world.count("orders_pipelined") > 10);
        assert_eq!(world.count("order_passed_over"), before);
    });
}

/// Writes for twelve seconds beside a stage. Gives how many snapshots were taken in each span of 20 ms that had any.
fn snapshots_beside_a_stage(commit_every: Duration, replay_bytes: u64) -> Vec<u64> {
    let mut bursts = Vec::new();
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        (tuning.host.log.replay_bytes, tuning.controller.log.replay_bytes) = (replay_bytes, u64::MAX);
        let rig = Rig::start(&world, tuning, 6).await;
        let options = WorkerOptions { commit_every, ..WorkerOptions::default() };
        let mut worker = rig.stream.worker("stage", options).await.unwrap();
        let _stage = world.env().spawn(async move {
            while worker.next_batch().await.is_ok() {
                worker.finish_batch();
            }
        });
        let (mut writer, began) = (rig.stream.writer(), world.elapsed());
        for round in 1..=600 {
            let before = world.count("snapshot_taken");
            rig.send(&mut writer, 0..20, 0).await.await.unwrap();
            world.sleep((began + 20 * MILLISECOND * round).saturating_sub(world.elapsed())).await;
            bursts.push(world.count("snapshot_taken") - before);
        }
        assert_eq!(rig.audit().await, 12_000);
    });
    bursts.retain(|count| *count > 0);
    bursts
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
