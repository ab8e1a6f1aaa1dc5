//! An event is pulled, whatever comes just before it, and even if the log can no longer hold it.

use anabranch_client::ScalePlan;
use anabranch_model::TxnId;
use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store::Conditions;
use anabranch_world::World;

use crate::rig::{AGES, Rig, SECOND};

const BUDGET_BYTES: u64 = 8_000_000;

/// Commits two events across a scale. The first has so many hundredths of the size of the second, which is just
/// under the largest that the log servers take. No budget changes.
fn is_merged(hundredths: usize) -> bool {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (BUDGET_BYTES, BUDGET_BYTES / 32);
        let rig = Rig::start(&world, tuning, 2).await;
        let room = rig.client.status().await.unwrap().log_servers[0].room.unwrap();
        let largest_bytes = room.largest_event_bytes as usize - 1000;
        let mut transaction = rig.begin_filled(AGES, 0).await;
        for filler_bytes in [largest_bytes * hundredths / 100, largest_bytes] {
            rig.deployment.finish("a flush", rig.fill_with(&mut transaction, 1, filler_bytes)).await;
        }
        rig.scale(1).await;
        rig.await_tiering().await;
        rig.deployment.finish("a commit", rig.commit(&mut transaction)).await;
        let is_merged = world.env().timeout(300 * SECOND, rig.await_merges(transaction.id())).await.is_some();
        if is_merged {
            assert_eq!(rig.audit().await, 2);
        }
        is_merged
    })
}

#[test]
fn a_large_event_is_pulled_into_a_small_log_whatever_comes_just_before_it() {
    let stuck = Vec::from_iter((0..=100).step_by(5).filter(|&hundredths| !is_merged(hundredths)));
    assert_eq!(stuck, [0; 0], "with a first event of so many hundredths of the second, nothing was merged");
}

/// Commits across a scale an event that the log servers took before their budgets were lowered, and no longer could.
async fn commit_beyond_a_lowered_budget(world: &World) -> (Rig, TxnId) {
    let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
    (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (8 * BUDGET_BYTES, BUDGET_BYTES / 32);
    let rig = Rig::start(world, tuning, 2).await;
    let mut transaction = rig.begin_filled(AGES, 0).await;
    rig.deployment.finish("a flush", rig.fill_with(&mut transaction, 1, BUDGET_BYTES as usize / 2)).await;
    rig.scale(1).await;
    rig.await_tiering().await;
    world.sleep(30 * SECOND).await;
    rig.deployment.cluster.set_budgets(BUDGET_BYTES);
    world.sleep(30 * SECOND).await;
    rig.deployment.finish("a commit", rig.commit(&mut transaction)).await;
    (rig, transaction.id())
}

#[test]
fn an_event_is_pulled_though_the_budgets_have_been_lowered_since_it_was_written() {
    World::run(0, async |world| {
        let (rig, txn) = commit_beyond_a_lowered_budget(&world).await;
        let merged = world.env().timeout(60 * SECOND, rig.await_merges(txn)).await;
        assert!(merged.is_some(), "the event was never merged");
    });
}

#[test]
fn an_event_that_is_beyond_a_lowered_budget_is_pulled_once_that_is_raised_again() {
    World::run(0, async |world| {
        let (rig, _) = commit_beyond_a_lowered_budget(&world).await;
        world.sleep(10 * SECOND).await;
        rig.deployment.cluster.set_budgets(8 * BUDGET_BYTES);
        assert_eq!(rig.audit().await, 1);
    });
}

/// Has small events among large ones, in many pieces, and lets `meanwhile` act while puts are held up.
fn pull_beyond_a_lowered_budget(seed: u64, meanwhile: impl AsyncFn(&Rig, TxnId)) {
    World::run(seed, async |world| {
        let mut tuning = Tuning { hosts: 2, ..Tuning::default() };
        (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (8 * BUDGET_BYTES, BUDGET_BYTES / 32);
        let rig = Rig::start(&world, tuning, 3).await;
        let mut transaction = rig.begin_filled(AGES, 0).await;
        for (keys, filler_bytes) in [(20, 10), (2, BUDGET_BYTES as usize / 3)].repeat(2) {
            rig.deployment.finish("a flush", rig.fill_with(&mut transaction, keys, filler_bytes)).await;
        }
        rig.scale(1).await;
        rig.await_tiering().await;
        world.sleep(30 * SECOND).await;
        rig.deployment.cluster.set_budgets(BUDGET_BYTES);
        world.sleep(30 * SECOND).await;
        // A server that needed more than its new budget when it started keeps its files until it starts again.
        rig.deployment.cluster.set_budgets(BUDGET_BYTES);
        world.sleep(30 * SECOND).await;
        let servers = rig.client.status().await.unwrap().log_servers;
        assert!(
            servers.iter().all(|it| it.room.unwrap().largest_event_bytes < BUDGET_BYTES / 3),
            "{servers:?}"
        );
        rig.deployment.set_storage(Conditions { write_bytes_per_s: Some(0), ..Conditions::default() }).await;
        rig.deployment.finish("a commit", rig.commit(&mut transaction)).await;
        rig.require_waiting("a merge", rig.await_merges(transaction.id())).await;
        meanwhile(&rig, transaction.id()).await;
    });
}

#[test]
fn events_that_are_beyond_a_lowered_budget_are_pulled_once_and_in_order_though_hosts_lose_power() {
    for seed in 0..4 {
        pull_beyond_a_lowered_budget(seed, async |rig, txn| {
            let bypassed = rig.world.count("log_bypassed");
            rig.deployment.set_storage(Conditions::default()).await;
            for _ in 0..3 {
                rig.world.sleep(SECOND.mul_f64(rig.world.rng().f64())).await;
                rig.deployment.hosts().iter().for_each(|host| host.lose_power());
                rig.deployment.hosts().iter().for_each(|host| host.start());
            }
            rig.deployment.finish("the merges", rig.await_merges(txn)).await;
            assert!(rig.world.count("log_bypassed") > bypassed, "the log took every event");
            assert_eq!(rig.audit().await, 44);
        });
    }
}

#[test]
fn a_stream_that_is_deleted_while_its_event_waits_for_an_object_holds_up_no_later_pull() {
    pull_beyond_a_lowered_budget(0, async |rig, _| {
        rig.deployment.finish("a deletion", rig.stream.delete()).await;
        rig.deployment.set_storage(Conditions::default()).await;
        let stream = rig.client.create_stream("later", 3, Default::default()).await.unwrap();
        let mut transaction = rig.client.begin(AGES).await.unwrap();
        for key in 0..50 {
            transaction.write(&stream, key.to_string(), "small").await.unwrap();
        }
        transaction.flush().await.unwrap();
        rig.deployment.finish("a scale", stream.scale(ScalePlan::To(1))).await;
        rig.deployment.finish("a commit", transaction.commit()).await;
        rig.deployment.finish("the merges", rig.await_merges(transaction.id())).await;
    });
}
