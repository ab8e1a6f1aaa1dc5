//! What a container keeps of commits that are over does not grow with their number.

use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;
use futures::future::try_join_all;

use crate::rig::{AGES, Rig, SECOND};

const SEGMENTS: u32 = 10;
const PARTICIPANTS: u32 = 300;
const BUDGET_BYTES: u64 = 8 << 20;

/// Each stream gets one wide transaction, which stays open until its events have been tiered.
fn commit_to_one_stream_after_another(is_written_to_again: bool) {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (BUDGET_BYTES, 256 << 10);
        (tuning.host.object_bytes, tuning.host.tier_after) = (256 << 10, SECOND);
        // Otherwise the controller's own limit is met first, in so small a budget.
        tuning.controller.outcome_memory = 10 * SECOND;
        let rig = Rig::start(&world, tuning, 1).await;
        for round in 0..120 {
            let commit = async {
                let stream =
                    rig.client.create_stream(&format!("day-{round}"), SEGMENTS, Default::default()).await?;
                let mut transaction = rig.client.begin(AGES).await?;
                let take_part = async |_| {
                    let mut part = rig.client.join_transaction(transaction.id()).await?;
                    for key in 0..4 * SEGMENTS {
                        part.write(&stream, key.to_le_bytes(), "").await?;
                    }
                    part.hand_in().await
                };
                try_join_all((0..PARTICIPANTS).map(take_part)).await?;
                world.sleep(2 * SECOND).await;
                transaction.commit().await?;
                transaction.wait_until_readable().await?;
                if is_written_to_again {
                    stream.writer().write("", "").await?.await?;
                }
                Ok(())
            };
            rig.deployment.finish(&format!("round {round}"), commit).await;
        }
        rig.deployment.finish("writing", rig.write(400, 40_000)).await;
    });
}

#[test]
fn commits_to_streams_that_go_on_do_not_grow_a_snapshot_that_the_log_cannot_hold() {
    commit_to_one_stream_after_another(true);
}

#[test]
fn commits_to_streams_that_then_fall_idle_do_not_grow_a_snapshot_that_the_log_cannot_hold() {
    commit_to_one_stream_after_another(false);
}

/// No segment ever has enough items for a page of the usual size, though its stream goes on.
#[test]
fn the_index_of_many_segments_that_each_have_little_is_paged_out_and_can_be_read_after_a_takeover() {
    const WIDE: u32 = 200;
    const ROUNDS: usize = 100;
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        (tuning.host.max_shadows, tuning.host.tier_after) = (1000, SECOND / 2);
        let rig = Rig::start(&world, tuning, WIDE).await;
        let mut writer = rig.stream.writer();
        for _ in 0..ROUNDS {
            rig.deployment.finish("a write", rig.send(&mut writer, 0..WIDE, 0).await).await;
            world.sleep(SECOND).await;
        }
        rig.await_tiering().await;
        world.sleep(20 * SECOND).await;
        rig.deployment.hosts().iter().for_each(|host| host.lose_power());
        rig.deployment.hosts().iter().for_each(|host| host.start());
        assert!(world.count("index_paged_out") > 0, "the whole index is in memory");
        assert_eq!(rig.audit().await, ROUNDS * WIDE as usize);
    });
}
