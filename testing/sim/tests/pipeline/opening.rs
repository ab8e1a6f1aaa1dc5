//! No writer's append overtakes a commit that has been answered, and no writer stalls behind a seal.

use std::pin::pin;

use anabranch_client::{ScalePlan, TxnStatus};
use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store::Conditions;
use anabranch_world::World;
use futures::FutureExt;
use futures::future::{join, try_join, try_join3};

use crate::raw::{Part, RawTransaction};
use crate::rig::{AGES, Rig, SECOND, tiering_soon};

const KEYS: u32 = 100;

/// A host that the controllers cannot reach gets no orders, and is not replaced.
fn never_replacing_hosts() -> Tuning {
    let mut tuning = Tuning::default();
    tuning.controller.rpc_timeout = 100 * SECOND;
    tuning
}

fn cut_off_from_controllers(rig: &Rig, host: usize) {
    let host = rig.deployment.hosts().swap_remove(host);
    rig.deployment.controllers.iter().for_each(|controller| rig.world.cut(&controller.node, &host.node));
}

#[test]
fn the_first_writer_waits_for_the_merges_of_commits_that_have_been_answered() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, tiering_soon(), 3).await;
        rig.commit_behind_a_stuck_pull(KEYS).await;
        let mut write = pin!(rig.write(KEYS, 10));
        rig.require_waiting("a write", &mut write).await;
        assert_eq!(world.count("stream_opened"), 1);
        rig.deployment.hosts().iter().for_each(|host| host.lose_power());
        rig.deployment.hosts().iter().for_each(|host| host.start());
        rig.require_waiting("a write", &mut write).await;

        rig.deployment.set_storage(Conditions::default()).await;
        rig.deployment.finish("the write", write).await;
        assert_eq!(rig.audit().await, 2 * KEYS as usize);
    });
}

#[test]
fn the_first_writer_comes_after_a_commit_to_an_epoch_that_is_not_published() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, tiering_soon(), 3).await;
        rig.commit_behind_a_stuck_pull(KEYS).await;
        let mut scale = pin!(rig.stream.scale(ScalePlan::To(2)));
        rig.require_waiting("a scale", &mut scale).await;
        rig.deployment.finish("a commit", rig.commit(&mut rig.begin_filled(AGES, KEYS).await)).await;
        let mut write = pin!(rig.write(KEYS, 10));
        rig.require_waiting("a write", &mut write).await;

        rig.deployment.set_storage(Conditions::default()).await;
        rig.deployment.finish("the scale and the write", try_join(scale, write)).await;
        assert_eq!(rig.audit().await, 3 * KEYS as usize);
    });
}

#[test]
fn segments_that_are_only_planned_when_their_stream_is_opened_are_opened_too() {
    for absent in 0..3 {
        World::run(0, async |world| {
            let rig = Rig::start(&world, never_replacing_hosts(), 1).await;
            cut_off_from_controllers(&rig, absent);
            let mut scale = pin!(rig.stream.scale(ScalePlan::To(6)));
            rig.require_waiting("a scale", &mut scale).await;
            let heal = world.sleep(5 * SECOND).map(|()| world.heal()).map(Ok);
            rig.deployment.finish("the scale", try_join3(scale, rig.write(KEYS, 10), heal)).await;
            rig.deployment.finish("writing to the successors", rig.write(KEYS, 10)).await;
            assert_eq!(rig.audit().await, 2 * KEYS as usize);
        });
    }
}

#[test]
fn a_commit_to_an_open_stream_is_answered_only_after_its_merges() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, tiering_soon(), 3).await;
        rig.write(KEYS, 10).await.unwrap();
        let mut transaction = rig.begin_filled(AGES, KEYS).await;
        let txn = transaction.id();
        rig.scale(7).await;
        rig.stop_pulls().await;
        let mut commit = pin!(rig.commit(&mut transaction));
        rig.require_waiting("a commit", &mut commit).await;
        rig.leader().await.crash();
        rig.require_waiting("a repeat", rig.client.commit(txn)).await;
        rig.require_waiting("an outcome", rig.client.outcome(txn)).await;
        rig.deployment.finish("writing meanwhile", rig.write(KEYS, 10)).await;

        rig.deployment.set_storage(Conditions::default()).await;
        rig.deployment.finish("the commit", commit).await;
        rig.write(KEYS, 10).await.unwrap();
        assert_eq!(rig.audit().await, 4 * KEYS as usize);
    });
}

/// One predecessor has not heard of its seal, and would take a writer's append ahead of all that its successor has.
#[test]
fn a_commit_to_an_open_stream_is_answered_only_once_its_epoch_is_published() {
    let merges_early = |absent: usize| {
        World::run(0, async |world| {
            let rig = Rig::start(&world, never_replacing_hosts(), 3).await;
            rig.write(KEYS, 10).await.unwrap();
            let (mut transaction, all) = (RawTransaction::begin(&rig).await, rig.segments().await);
            let unaware = all[absent];
            transaction.write(Part::first(unaware).then(all[(absent + 1) % 3].container), 20).await;
            let host = rig.owner_of(unaware.container).await;
            let mut scale = pin!(rig.stream.scale(ScalePlan::To(1)));
            let cut_off = async {
                while world.next_count().await.1 != "scale_sealing" {}
                rig.deployment.controllers.iter().for_each(|it| world.cut(&it.node, &host.node));
            };
            join(cut_off, rig.require_waiting("a scale", &mut scale)).await;
            let mut commit = pin!(transaction.commit());
            rig.require_waiting("a commit", &mut commit).await;
            let has_merged = world.count("pieces_pulled") > 0;

            world.heal();
            rig.deployment.finish("the scale and the commit", try_join(scale, commit)).await;
            rig.write(KEYS, 10).await.unwrap();
            assert_eq!(rig.audit().await, 2 * KEYS as usize + 20);
            has_merged
        })
    };
    assert_eq!((0..3).filter(|&absent| merges_early(absent)).count(), 2);
}

#[test]
fn an_open_streams_seals_wait_for_its_pulls_and_no_more_pulls_are_added_meanwhile() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, tiering_soon(), 3).await;
        rig.write(KEYS, 10).await.unwrap();
        let (mut first, mut second) =
            (rig.begin_filled(AGES, KEYS).await, rig.begin_filled(AGES, KEYS).await);
        let (undecided, seals) = (second.id(), 1);
        rig.scale(7).await;
        rig.stop_pulls().await;
        let mut first = pin!(rig.commit(&mut first));
        rig.require_waiting("a commit", &mut first).await;
        let mut scale = pin!(rig.stream.scale(ScalePlan::To(1)));
        rig.require_waiting("a scale", &mut scale).await;
        rig.deployment.finish("writing meanwhile", rig.write(KEYS, 10)).await;
        assert_eq!(world.count("scale_sealing"), seals);

        let mut second = pin!(rig.commit(&mut second));
        rig.require_waiting("a commit", &mut second).await;
        rig.leader().await.crash();
        let listed = rig.deployment.finish("a listing", rig.client.transactions()).await;
        assert!(
            listed.iter().any(|it| (it.txn, &it.status) == (undecided, &TxnStatus::Preparing)),
            "{listed:?}"
        );

        rig.deployment.set_storage(Conditions::default()).await;
        rig.deployment.finish("the scale and the commits", try_join3(scale, first, second)).await;
        assert_eq!(rig.audit().await, 4 * KEYS as usize);
    });
}
