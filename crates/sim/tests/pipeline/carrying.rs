//! A scale has open transactions carried before their commits ask for it.

use std::time::Duration;

use anabranch_client::{ScalePlan, Transaction};
use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store::Conditions;
use anabranch_world::World;

use crate::rig::{AGES, Rig, SECOND};

const KEYS: u32 = 200;

async fn scale(rig: &Rig, segments: u32) {
    rig.deployment.finish("a scale", rig.stream.scale(ScalePlan::To(segments))).await;
}

async fn commit_without_copying(rig: &Rig, transaction: &mut Transaction) {
    let steps = rig.world.count("shadow_carried");
    rig.deployment.finish("a commit", rig.commit(transaction)).await;
    assert_eq!((rig.world.count("commit_carried"), rig.world.count("shadow_carried")), (1, steps));
}

#[test]
fn a_commit_straight_after_two_scales_has_nothing_left_to_copy() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 3).await;
        let mut transaction = rig.begin_filled(AGES, KEYS).await;
        scale(&rig, 7).await;
        scale(&rig, 2).await;
        commit_without_copying(&rig, &mut transaction).await;
        assert_eq!(rig.audit().await, KEYS as usize);
    });
}

#[test]
fn what_is_written_to_sealed_segments_is_carried_as_it_comes() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 3).await;
        let mut transaction = rig.begin_filled(AGES, KEYS).await;
        let other = rig.deployment.client().await;
        let elsewhere = rig.deployment.finish("opening", other.stream("payments")).await;
        rig.deployment.finish("a scale", elsewhere.scale(ScalePlan::To(7))).await;
        let steps = world.count("shadow_carried");
        rig.deployment.finish("a flush", rig.fill(&mut transaction, KEYS)).await;
        world.sleep(SECOND).await;
        assert!(world.count("shadow_carried") > steps, "the participant knew of the scale");
        commit_without_copying(&rig, &mut transaction).await;
        assert_eq!(rig.audit().await, 2 * KEYS as usize);
    });
}

#[test]
fn a_carry_that_is_stuck_delays_no_commit_and_the_scale_only_for_its_patience() {
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        (tuning.host.tier_after, tuning.host.cache_for) = (SECOND, Duration::ZERO);
        let patience = tuning.controller.scale_patience;
        let rig = Rig::start(&world, tuning, 3).await;
        let (mut early, mut late) = (rig.begin_filled(AGES, KEYS).await, rig.begin_filled(AGES, KEYS).await);
        world.sleep(5 * SECOND).await;
        rig.deployment.set_storage(Conditions { latency: 3 * patience, ..Conditions::default() }).await;

        let began = world.env().now();
        let commit = async {
            world.sleep(SECOND).await;
            rig.deployment.finish("a commit", rig.commit(&mut early)).await;
            assert_eq!(world.count("scale_sealing"), 0);
        };
        futures::join!(scale(&rig, 7), commit);
        assert!((patience..patience + SECOND).contains(&(world.env().now() - began)));

        rig.deployment.set_storage(Conditions::default()).await;
        rig.deployment.finish("a commit", rig.commit(&mut late)).await;
        assert_eq!(rig.audit().await, 2 * KEYS as usize);
    });
}
