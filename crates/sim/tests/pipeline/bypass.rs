//! A transaction's appends wait to go straight into an object, and something gets in their way.

use anabranch_client::Transaction;
use anabranch_sim::pipeline::{Draft, Tuning};
use anabranch_storage::file_store::Conditions;
use anabranch_world::World;

use crate::rig::{AGES, Rig, SECOND};

const EVENTS: u32 = 300;
const FLUSH_IN_S: u32 = 10;

/// Starts a transaction that is not flushed, and whose events are enough for an object.
async fn begin_at_leisure(world: &World) -> (Rig, Transaction) {
    let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
    (tuning.host.object_bytes, tuning.host.tier_after) = (1 << 20, AGES);
    let rig = Rig::start(world, tuning, 4).await;
    let mut transaction = rig.deployment.finish("beginning", rig.client.begin(AGES)).await;
    transaction.expect_flush_in(FLUSH_IN_S * SECOND);
    add(&rig, &mut transaction).await;
    (rig, transaction)
}

async fn add(rig: &Rig, transaction: &mut Transaction) {
    let author = rig.history.new_author();
    for key in 0..EVENTS {
        let Draft { id, key, payload } = rig.history.draft_hidden(author, &rig.stream, key, 1000);
        transaction.write(&rig.stream, key, payload).await.unwrap();
        rig.history.enlist(id, transaction.id(), None);
    }
}

async fn commit_promptly(rig: &Rig, transaction: &mut Transaction) {
    tokio::select! {
        biased;
        committed = rig.commit(transaction) => drop(committed.unwrap()),
        () = rig.world.sleep(SECOND / 10) => panic!("the commit waited"),
    }
}

fn cut_the_power(rig: &Rig) {
    let processes = rig.deployment.cluster.processes();
    processes.iter().for_each(|process| process.lose_power());
    processes.iter().for_each(|process| process.start());
}

#[test]
fn events_that_bypass_the_log_survive_a_power_cut() {
    World::run(0, async |world| {
        let (rig, mut transaction) = begin_at_leisure(&world).await;
        world.sleep(FLUSH_IN_S * SECOND).await;
        commit_promptly(&rig, &mut transaction).await;
        assert_eq!((world.count("log_bypassed"), world.count("bypass_given_up")), (4, 0));
        assert_eq!(rig.containers().await[0].backlog_bytes, 0);
        cut_the_power(&rig);
        assert_eq!(rig.audit().await, EVENTS as usize);
    });
}

#[test]
fn held_events_take_the_log_in_time_for_the_commit_if_storage_hangs() {
    World::run(0, async |world| {
        let (rig, mut transaction) = begin_at_leisure(&world).await;
        rig.deployment.set_storage(Conditions { latency: AGES, ..Conditions::default() }).await;
        world.sleep(FLUSH_IN_S * SECOND).await;
        assert_eq!((world.count("log_bypassed"), world.count("bypass_given_up")), (0, 1));
        commit_promptly(&rig, &mut transaction).await;
        cut_the_power(&rig);
        assert_eq!(rig.audit().await, EVENTS as usize);
    });
}

#[test]
fn a_commit_that_comes_early_never_waits_for_an_object() {
    for tenths in 10..45 {
        World::run(0, async |world| {
            let (rig, mut transaction) = begin_at_leisure(&world).await;
            rig.deployment.set_storage(Conditions { latency: SECOND / 5, ..Conditions::default() }).await;
            world.sleep(tenths * SECOND / 10).await;
            commit_promptly(&rig, &mut transaction).await;
            world.sleep(FLUSH_IN_S * SECOND).await;
            cut_the_power(&rig);
            assert_eq!(rig.audit().await, EVENTS as usize);
        });
    }
}

#[test]
fn held_events_are_stored_once_whenever_the_power_fails() {
    for tenths in 10..45 {
        World::run(0, async |world| {
            let (rig, mut transaction) = begin_at_leisure(&world).await;
            rig.deployment.set_storage(Conditions { latency: SECOND / 10, ..Conditions::default() }).await;
            world.sleep(tenths * SECOND / 10).await;
            cut_the_power(&rig);
            add(&rig, &mut transaction).await;
            world.sleep(FLUSH_IN_S * SECOND).await;
            rig.deployment.finish("a commit", rig.commit(&mut transaction)).await;
            assert_eq!(rig.audit().await, 2 * EVENTS as usize);
        });
    }
}
