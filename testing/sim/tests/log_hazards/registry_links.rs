//! One owner cannot reach the registry, while every other node can.

use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;

use crate::rig::{Rig, SECOND};

const BUDGET_BYTES: u64 = 16 << 20;
const KEYS: u32 = 25;
const FILLER_BYTES: usize = 4000;

/// Writes three times what a log server holds, while storage is well.
fn write_with_a_cut_link(cut_off: impl AsyncFnOnce(&Rig) -> Option<anabranch_world::Node>) {
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (BUDGET_BYTES, BUDGET_BYTES / 32);
        (tuning.host.object_bytes, tuning.host.tier_after) = (256 << 10, SECOND);
        let rig = Rig::start(&world, tuning, 6).await;
        rig.deployment.finish("writing", rig.write(KEYS, FILLER_BYTES)).await;
        cut_off(&rig).await.inspect(|node| world.cut(node, &world.node("registry")));
        for round in 0..3 * BUDGET_BYTES as usize / (KEYS as usize * FILLER_BYTES) {
            let work = async {
                rig.write(KEYS, FILLER_BYTES).await?;
                rig.commit(&mut rig.begin_filled(60 * SECOND, 1).await).await
            };
            rig.deployment.finish(&format!("round {round}"), work).await;
            world.sleep(SECOND / 10).await;
        }
    });
}

#[test]
fn one_host_that_cannot_reach_the_registry_does_not_stop_the_cluster() {
    write_with_a_cut_link(async |rig| Some(rig.deployment.hosts()[0].node.clone()));
}

#[test]
fn a_leader_that_cannot_reach_the_registry_does_not_stop_the_cluster() {
    write_with_a_cut_link(async |rig| Some(rig.leader().await.node.clone()));
}

#[test]
fn control_the_cluster_goes_on_if_that_host_or_leader_is_dead_instead() {
    for is_leader in [false, true] {
        write_with_a_cut_link(async |rig| {
            if is_leader { rig.leader().await } else { rig.deployment.hosts().swap_remove(0) }.crash();
            None
        });
    }
}
