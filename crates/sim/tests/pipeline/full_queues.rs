//! A bound on a queue may delay work, but must not starve it.

use std::time::Duration;

use anabranch_client::{Retention, ScalePlan, StreamSettings};
use anabranch_sim::pipeline::{Draft, Tuning};
use anabranch_world::World;

use crate::rig::{AGES, Rig};

#[test]
fn a_carry_finishes_though_the_relay_takes_only_part_of_each_step() {
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        tuning.host.memory_bytes = 32 << 10;
        let rig = Rig::start(&world, tuning, 1).await;
        let mut transaction = rig.begin_filled(AGES, 200).await;
        rig.stream.scale(ScalePlan::To(24)).await.unwrap();
        rig.deployment.finish("the commit", rig.commit(&mut transaction)).await;
        assert!(world.count("relay_turned_away") > 0);
        assert_eq!(rig.audit().await, 200);
    });
}

#[test]
fn a_shadow_that_is_larger_than_the_log_is_carried() {
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (512 << 10, 8 << 10);
        (tuning.host.object_bytes, tuning.host.bulk_window_bytes) = (16 << 10, 8 << 10);
        let rig = Rig::start(&world, tuning, 2).await;
        let (mut transaction, author) = (rig.begin_filled(AGES, 0).await, rig.history.new_author());
        for _ in 0..150 {
            let Draft { id, key, payload } = rig.history.draft_hidden(author, &rig.stream, 0, 4000);
            transaction.write(&rig.stream, key, payload).await.unwrap();
            rig.history.enlist(id, transaction.id(), None);
            rig.deployment.finish("a flush", transaction.flush()).await;
        }
        rig.stream.scale(ScalePlan::To(1)).await.unwrap();
        rig.deployment.finish("the commit", rig.commit(&mut transaction)).await;
        assert!(world.count("shadow_carried") > 0);
        assert_eq!(rig.audit().await, 150);
    });
}

#[test]
fn retention_reaches_the_last_stream_though_the_first_ones_fill_the_queues() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        tuning.controller.limits.queue_weight = 4;
        let rig = Rig::start(&world, tuning, 1).await;
        let retention = Retention { age: Some(Duration::ZERO), bytes: None };
        let settings = StreamSettings { retention, autoscale: None };
        rig.client.create_stream("earlier", 4, settings).await.unwrap();
        rig.stream.configure(settings).await.unwrap();
        rig.write(10, 10).await.unwrap();
        let has_moved = async || {
            let head = rig.stream.head().await.unwrap();
            (head.places[0].offset.0 > 0).then_some(()).ok_or(format!("the head is at {head:?}"))
        };
        rig.deployment.require("truncation", has_moved).await;
    });
}
