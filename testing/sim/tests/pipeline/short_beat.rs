//! A host's batching interval follows the commit interval of the stages that it feeds.

use std::time::Duration;

use anabranch_client::WorkerOptions;
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;
use futures::future::join_all;

use crate::rig::{Rig, SECOND};

const MILLISECOND: Duration = Duration::from_millis(1);

/// Of terminals that together write about 2,000 events a second.
async fn mean_wait(rig: &Rig) -> Duration {
    let terminals = (0..50).map(async |key| {
        let (world, mut writer, mut waited) = (&rig.world, rig.stream.writer(), Duration::ZERO);
        for _ in 0..40 {
            world.sleep(Duration::from_micros(world.rng().u64(..40_000))).await;
            let sent = world.elapsed();
            rig.send(&mut writer, key..key + 1, 0).await.await.unwrap();
            waited += world.elapsed() - sent;
        }
        waited / 40
    });
    join_all(terminals).await.into_iter().sum::<Duration>() / 50
}

async fn mean_wait_beside_a_stage(rig: &Rig, group: &str, commit_every: Duration) -> Duration {
    let options = WorkerOptions { commit_every, ..WorkerOptions::default() };
    let mut worker = rig.stream.worker(group, options).await.unwrap();
    let _stage = rig.world.env().spawn(async move { while worker.next_batch().await.is_ok() {} });
    mean_wait(rig).await
}

#[test]
fn terminals_wait_less_only_while_a_stage_with_short_commits_is_fed() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning { hosts: 1, ..Tuning::default() }, 4).await;
        let alone = mean_wait(&rig).await;
        let beside_slow = mean_wait_beside_a_stage(&rig, "slow", SECOND).await;
        let beside_quick = mean_wait_beside_a_stage(&rig, "quick", 10 * MILLISECOND).await;
        world.sleep(3 * SECOND).await;
        let afterwards = mean_wait(&rig).await;
        for usual in [alone, beside_slow, afterwards] {
            assert!(beside_quick + 3 * MILLISECOND < usual, "{beside_quick:?} against {usual:?}");
        }
        assert_eq!(rig.audit().await, 4 * 50 * 40);
    });
}
