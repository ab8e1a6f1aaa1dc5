//! A bound on a queue may delay work, but must not starve it.

use std::pin::pin;
use std::time::Duration;

use anabranch_client::{Error, Retention, ScalePlan, StreamSettings};
use anabranch_sim::pipeline::{Draft, Tuning};
use anabranch_wire::calls::control::{Abort, Attempt, Begin};
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::World;
use futures::FutureExt;
use futures::future::{join_all, select};

use crate::rig::{AGES, Rig, SECOND};

#[test]
fn pulls_finish_though_the_queue_of_appends_takes_only_part_of_each() {
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        (tuning.host.memory_bytes, tuning.host.bulk_window_bytes) = (32 << 10, 1);
        let rig = Rig::start(&world, tuning, 1).await;
        let mut transaction = rig.begin_filled(AGES, 200).await;
        rig.stream.scale(ScalePlan::To(24)).await.unwrap();
        let turned_away = world.count("append_turned_away");
        rig.deployment.finish("the commit", rig.commit(&mut transaction)).await;
        assert_eq!(rig.audit().await, 200);
        assert!(world.count("append_turned_away") > turned_away);
    });
}

#[test]
fn a_shadow_that_is_larger_than_the_log_is_pulled() {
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
        assert_eq!(rig.audit().await, 150);
        assert!(world.count("pieces_pulled") > 0);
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

#[test]
fn a_leader_that_has_time_for_only_one_thing_in_each_turn_gets_everything_done() {
    // Only an open stream's commits wait for its scales, and are taken up again.
    for (is_open, seed) in [false, true].into_iter().flat_map(|it| (0..8).map(move |seed| (it, seed))) {
        // On some seeds' networks every pull ends before the next scale is ready, however long they run.
        let must_hold_one = is_open && seed == 0;
        World::run(seed, async |world| {
            let mut tuning = Tuning::default();
            tuning.controller.time_slice = Duration::ZERO;
            let rig = Rig::start(&world, tuning, 2).await;
            let plain_keys = if is_open { 10 } else { 0 };
            rig.write(plain_keys, 10).await.unwrap();
            let events = std::cell::Cell::new(plain_keys);
            let commits = join_all((0..10).map(async |_| {
                let mut made = 0;
                while made < 5 || (must_hold_one && world.count("commit_awaited_seals") == 0) {
                    rig.commit(&mut rig.begin_filled(AGES, 10).await).await.unwrap();
                    made += 1;
                    events.set(events.get() + 10);
                }
            }));
            let scales = async {
                for count in [7, 3, 1].into_iter().cycle() {
                    rig.stream.scale(ScalePlan::To(count)).await.unwrap();
                }
            };
            let (commits, scales) = (pin!(commits), pin!(scales));
            rig.deployment.finish("the commits", select(commits, scales).map(Ok)).await;
            assert!(world.count("turn_ran_out_of_time") > 100 && world.count("pieces_pulled") > 0);
            assert!(if world.count("commit_awaited_seals") > 0 { is_open } else { !must_hold_one });
            assert_eq!(rig.audit().await as u32, events.get());
        });
    }
}

#[test]
fn a_log_that_is_far_behind_turns_away_new_transactions_but_not_aborts() {
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        tuning.controller.log.max_unacknowledged_bytes = 0;
        let rig = Rig::start(&world, tuning, 1).await;
        let txn = rig.begin_filled(AGES, 1).await.id();
        let settings = PeerSettings { cluster: None, rpc_timeout: AGES };
        let leader = Peer::new(&world.env(), rig.leader().await.node.address(7400), settings);
        let begin = |attempt| {
            leader.call(&Begin { attempt, timeout: AGES, member: None, round: None, outlasts_keys: false })
        };
        rig.deployment.cluster.log_servers.iter().for_each(|server| server.node.pause());
        let _unacknowledged = begin(Attempt(1));
        world.sleep(Duration::from_millis(20)).await;
        let abort = leader.call(&Abort { txn });
        assert!(
            matches!(begin(Attempt(2)).await, Err(Error::Unavailable(why)) if why.contains("far behind"))
        );
        rig.deployment.cluster.log_servers.iter().for_each(|server| server.node.resume());
        assert_eq!(abort.await, Ok(()));
    });
}

#[test]
fn a_leader_is_given_time_for_its_snapshot_only_if_that_is_large() {
    let is_deposed_by_a_pause = |segments| {
        World::run(0, async |world| {
            let mut tuning = Tuning::default();
            tuning.controller.snapshot_bytes_per_timeout = 4 << 10;
            let rig = Rig::start(&world, tuning, segments).await;
            world.sleep(3 * SECOND).await;
            let leader = rig.leader().await;
            leader.node.pause();
            world.sleep(2 * SECOND).await;
            leader.node.resume();
            rig.commit(&mut rig.begin_filled(AGES, 1).await).await.unwrap();
            world.count("controller_deposed") > 0
        })
    };
    assert_eq!([1, 1000].map(is_deposed_by_a_pause), [true, false]);
}
