//! A transaction's appends wait to go straight into an object, and something gets in their way.

use std::time::Duration;

use anabranch_client::{Event, Transaction};
use anabranch_model::{Offset, Participant, Segment};
use anabranch_sim::pipeline::{Draft, Tuning};
use anabranch_storage::file_store::Conditions;
use anabranch_wire::calls::events::{Append, Outcome, Source, Write};
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::{Node, World};
use bytes::BytesMut;

use crate::rig::{AGES, Rig, SECOND};

const EVENTS: u32 = 300;
const FLUSH_IN_S: u32 = 10;

/// Starts a transaction that is not flushed, and whose events are enough for an object.
async fn begin_deferrable(world: &World) -> (Rig, Transaction) {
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
        let (rig, mut transaction) = begin_deferrable(&world).await;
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
        let (rig, mut transaction) = begin_deferrable(&world).await;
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
            let (rig, mut transaction) = begin_deferrable(&world).await;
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
            let (rig, mut transaction) = begin_deferrable(&world).await;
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

/// Held appends get few heartbeats, so they alone would take eight patiences to find a host silent.
#[test]
fn a_commit_waits_under_three_seconds_for_a_host_that_fell_silent_while_it_held_events() {
    for (victim, tenths) in (0..3).flat_map(|victim| (5..60).step_by(6).map(move |tenths| (victim, tenths))) {
        let freeze = wait_for_commit(victim, tenths * SECOND / 10, |_, host| host.pause());
        let cut = wait_for_commit(victim, tenths * SECOND / 10, |world, host| {
            world.cut(&world.node("world"), host)
        });
        assert!(freeze.max(cut) < 3 * SECOND, "host {victim} at {tenths}: {freeze:?}, {cut:?}");
    }
}

/// A transaction is written for six seconds, and one of three hosts is struck meanwhile.
fn wait_for_commit(victim: usize, strike_after: Duration, strike: fn(&World, &Node)) -> Duration {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 6).await;
        let (mut transaction, host) = (rig.begin_filled(AGES, 0).await, &rig.deployment.hosts()[victim].node);
        transaction.expect_flush_in(6 * SECOND);
        let write = async {
            for _ in 0..12 {
                add(&rig, &mut transaction).await;
                world.sleep(SECOND / 2).await;
            }
        };
        futures::join!(write, async {
            world.sleep(strike_after).await;
            strike(&world, host);
        });
        let asked = world.elapsed();
        rig.deployment.finish("a commit", rig.commit(&mut transaction)).await;
        let waited = world.elapsed() - asked;
        host.resume();
        world.heal();
        assert_eq!(rig.audit().await, 12 * EVENTS as usize);
        waited
    })
}

/// A commit rests on the voucher alone. An append at the wrong offset stores nothing, but gets one for the shadow's length.
#[test]
fn events_in_an_object_are_neither_acknowledged_nor_vouched_for_until_the_log_has_their_record() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        tuning.host.object_bytes = 1;
        let (rig, env) = (Rig::start(&world, tuning, 1).await, world.env());
        let Segment { id: segment, container, .. } = rig.stream.map().await.unwrap().segments[0];
        let (txn, participant) = (rig.begin_filled(AGES, 0).await.id(), Participant(0));
        let address = rig.deployment.host_addresses().swap_remove(0);
        let host = Peer::new(&env, address, PeerSettings { cluster: None, rpc_timeout: AGES });
        let event = Event::encode(&mut BytesMut::new(), b"key", b"", env.wall_clock()).unwrap();
        let body = [event.encoded().clone()];
        let source = Source::Shadow { txn, participant, offset: Offset(0), permit: Default::default() };
        let appends = vec![Append {
            container,
            segment,
            bytes: body[0].len() as u32,
            source,
            caller: Default::default(),
        }];
        let astray = Append {
            source: Source::Shadow { txn, participant, offset: Offset(1), permit: Default::default() },
            ..appends[0]
        };
        let question = Write { no_relay: true, from_relay: false, max_defer_ms: 0, appends: vec![astray] };
        let ask_for_voucher = async || match host.call_with(&question, &body).await.unwrap().0.outcomes[0] {
            Outcome::Shadow { mark, .. } => Ok(mark),
            ref other => Err(format!("{other:?}")),
        };

        let written =
            host.call_with(&Write { no_relay: true, from_relay: false, max_defer_ms: 2000, appends }, &body);
        while world.count("log_bypassed") == 0 {
            world.next_count().await;
        }
        rig.deployment.cluster.log_servers.iter().for_each(|server| server.node.pause());
        assert!(ask_for_voucher().await.is_err(), "it was vouched for");
        let (written, _) = written.await.unwrap();
        assert!(matches!(written.outcomes[..], [Outcome::Failed(_)]), "it was answered with {written:?}");

        rig.deployment.cluster.log_servers.iter().for_each(|server| server.node.resume());
        assert_eq!(rig.deployment.require("a voucher", ask_for_voucher).await, Offset(body[0].len() as u64));
    });
}
