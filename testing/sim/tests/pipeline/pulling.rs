//! A segment pulls what a commit has for it elsewhere, and all that was ordered later for it waits its turn.

use std::pin::pin;

use anabranch_client::{ScalePlan, TxnStatus};
use anabranch_model::{MAX_PAYLOAD_BYTES, Offset, OrderNumber};
use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store::Conditions;
use anabranch_wire::calls::orders::ApplyOrders;
use anabranch_world::World;
use futures::future::{join, try_join};

use crate::raw::{Part, RawTransaction, peer_at};
use crate::rig::{AGES, Rig, SECOND, tiering_soon};

const KEYS: u32 = 200;

#[test]
fn a_commit_after_any_number_of_scales_copies_each_event_once() {
    for scales in [&[7][..], &[1], &[7, 2], &[5, 1, 9, 3]] {
        World::run(0, async |world| {
            let rig = Rig::start(&world, Tuning::default(), 3).await;
            let mut transaction = rig.begin_filled(AGES, KEYS).await;
            for &segments in scales {
                rig.scale(segments).await;
                rig.deployment.finish("a flush", rig.fill(&mut transaction, KEYS)).await;
            }
            assert_eq!(world.count("pieces_pulled"), 0);
            rig.deployment.finish("a commit", rig.commit(&mut transaction)).await;
            assert_eq!(rig.audit().await, (1 + scales.len()) * KEYS as usize);
            assert!(world.count("pieces_pulled") > 0);
        });
    }
}

#[test]
fn what_is_written_to_a_segment_after_its_seal_is_pulled_too() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 3).await;
        let (mut transaction, sealed) = (RawTransaction::begin(&rig).await, rig.segments().await[0]);
        transaction.write(Part::first(sealed), 50).await;
        rig.scale(12).await;
        transaction.write(Part::first(sealed), 50).await;
        transaction.write(Part::first(rig.segments().await[0]), 50).await;
        rig.deployment.finish("a commit", transaction.commit()).await;
        assert_eq!(rig.audit().await, 150);
    });
}

#[test]
fn a_source_that_cannot_be_read_delays_no_commit_and_all_keeps_its_order_behind_it() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, tiering_soon(), 3).await;
        let first = rig.commit_behind_a_stuck_pull(KEYS).await;
        let mut in_place = rig.begin_filled(AGES, KEYS).await;
        let second = rig.deployment.finish("a commit", rig.commit(&mut in_place)).await;
        assert_eq!(rig.client.outcome(in_place.id()).await, Ok(TxnStatus::Committed(second)));

        let mut cut = pin!(rig.history.cut(&rig.client, std::slice::from_ref(&rig.stream)));
        rig.require_waiting("a cut", &mut cut).await;
        let (mut unpublished, seals) = (rig.begin_filled(AGES, KEYS).await, world.count("scale_sealing"));
        let mut scale = pin!(rig.stream.scale(ScalePlan::To(2)));
        rig.require_waiting("a scale", &mut scale).await;
        assert_eq!(world.count("scale_sealing"), seals + 1, "a closed stream's seals waited to be logged");
        rig.deployment.finish("a commit", rig.commit(&mut unpublished)).await;

        // Sweeps go on meanwhile, and each owner starts again from its log.
        for host in rig.deployment.hosts() {
            rig.deployment.finish("an abort", rig.begin_filled(AGES, 0).await.abort()).await;
            rig.require_waiting("a merge", rig.await_merges(first)).await;
            host.lose_power();
            host.start();
        }
        rig.leader().await.crash();
        rig.deployment.set_storage(Conditions::default()).await;
        rig.deployment.finish("the cut and the scale", try_join(cut, scale)).await;
        assert_eq!(rig.audit().await, 3 * KEYS as usize);
    });
}

/// The holders are in descending order, so that nothing but the parts' numbers gives the right one.
#[test]
fn the_parts_of_a_shadow_are_merged_in_order_wherever_they_lie() {
    for segments in [3, 1, 8] {
        World::run(0, async |world| {
            let rig = Rig::start(&world, Tuning::default(), 3).await;
            let (mut transaction, all) = (RawTransaction::begin(&rig).await, rig.segments().await);
            let mut part = Part::first(all[2]);
            for holder in [all[1], all[0], all[2], all[1]] {
                transaction.write(part, 20).await;
                part = part.then(holder.container);
            }
            transaction.write(part, 20).await;
            rig.scale(segments).await;
            rig.deployment.finish("a commit", transaction.commit()).await;
            assert_eq!(rig.audit().await, 100);
        });
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Arrival {
    BeforeTheCommit,
    AfterTheMerge,
    AfterTheSweep,
}

async fn detour_with_a_late_first_copy(world: World, arrival: Arrival, named_keys: usize, scales: bool) {
    let mut tuning = tiering_soon();
    tuning.controller.sweep_interval = if arrival == Arrival::AfterTheSweep { SECOND } else { AGES };
    let rig = Rig::start(&world, tuning, 3).await;
    let (mut transaction, all) = (RawTransaction::begin(&rig).await, rig.segments().await);
    let first = Part::first(all[0]);
    if named_keys > 0 {
        transaction.write(first, named_keys).await;
    }
    let unacknowledged = transaction.draft(first.origin, 20);
    transaction.add(first.then(all[1].container), &unacknowledged).await;
    if scales {
        rig.scale(8).await;
    }
    if arrival == Arrival::BeforeTheCommit {
        transaction.send(first, transaction.length(first), &unacknowledged).await.unwrap();
    }
    rig.deployment.finish("a commit", transaction.commit()).await;
    rig.deployment.finish("the merges", rig.await_merges(transaction.txn)).await;
    world.sleep(5 * SECOND).await;
    for offset in [transaction.length(first), Offset(0)] {
        let answer = transaction.send(first, offset, &unacknowledged).await;
        assert_eq!(answer.is_none(), arrival == Arrival::AfterTheSweep);
    }
    assert_eq!(rig.audit().await, named_keys + 20);
}

#[test]
fn the_first_copy_of_what_took_a_detour_never_appears_whenever_it_arrives() {
    for arrival in [Arrival::BeforeTheCommit, Arrival::AfterTheMerge, Arrival::AfterTheSweep] {
        for (named_keys, scales) in [(0, false), (20, false), (0, true), (20, true)] {
            World::run(0, |world| detour_with_a_late_first_copy(world, arrival, named_keys, scales));
        }
    }
}

#[test]
fn deleting_a_stream_cancels_all_that_waits_for_its_pulls_and_leaves_nothing_behind() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, tiering_soon(), 3).await;
        let (mut detoured, all) = (RawTransaction::begin(&rig).await, rig.segments().await);
        detoured.write(Part::first(all[0]).then(all[1].container), 20).await;
        let first = rig.commit_behind_a_stuck_pull(KEYS).await;
        rig.deployment.finish("a commit", detoured.commit()).await;
        let mut in_place = rig.begin_filled(AGES, KEYS).await;
        rig.deployment.finish("a commit", rig.commit(&mut in_place)).await;
        let mut cut = pin!(rig.stream.tail());
        rig.require_waiting("a cut", &mut cut).await;
        let mut others = pin!(join(rig.stream.scale(ScalePlan::To(2)), async {
            world.sleep(SECOND).await;
            rig.write(KEYS, 10).await
        }));
        rig.require_waiting("a scale and a write", &mut others).await;
        let mut unpublished = rig.begin_filled(AGES, KEYS).await;
        rig.require_waiting("a commit", rig.commit(&mut unpublished)).await;

        rig.deployment.finish("the deletion", rig.stream.delete()).await;
        for txn in [first, detoured.txn, in_place.id(), unpublished.id()] {
            rig.deployment.finish("the merges", rig.await_merges(txn)).await;
        }
        let (cut, (scale, write)) =
            rig.deployment.finish("answers", async { Ok(join(cut, others).await) }).await;
        assert!(cut.is_err() && scale.is_err() && write.is_err());
        rig.deployment.set_storage(Conditions::default()).await;
        let is_empty = async || match (rig.deployment.objects().len(), rig.backlog_bytes().await) {
            (0, 0) => Ok(()),
            left => Err(format!("{left:?} objects and bytes are left")),
        };
        rig.deployment.require("an empty store", is_empty).await;
    });
}

#[test]
fn pulls_wait_outside_a_full_log_and_go_on_at_the_pace_of_storage() {
    const ROUNDS: u32 = 150;
    World::run(0, async |world| {
        let mut tuning = tiering_soon();
        (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (512 << 10, 8 << 10);
        (tuning.host.object_bytes, tuning.host.bulk_window_bytes) = (16 << 10, 8 << 10);
        let rig = Rig::start(&world, tuning, 3).await;
        let mut transaction = rig.begin_filled(AGES, 0).await;
        for _ in 0..ROUNDS {
            rig.deployment.finish("a flush", rig.fill(&mut transaction, KEYS)).await;
        }
        rig.scale(2).await;
        rig.await_tiering().await;
        let storing = |rate| Conditions { write_bytes_per_s: Some(rate), ..Conditions::default() };
        rig.deployment.set_storage(storing(0)).await;
        let throttles = world.count("throttle_engaged");
        rig.deployment.finish("a commit", rig.commit(&mut transaction)).await;
        rig.require_waiting("a merge", rig.await_merges(transaction.id())).await;
        assert!(world.count("throttle_engaged") > throttles);
        rig.deployment.hosts().iter().for_each(|host| host.lose_power());
        rig.deployment.hosts().iter().for_each(|host| host.start());
        rig.require_waiting("a merge", rig.await_merges(transaction.id())).await;

        rig.deployment.set_storage(storing(50_000)).await;
        assert_eq!(rig.audit().await as u32, ROUNDS * KEYS);
        assert_eq!(world.count("log_server_full"), 0);
    });
}

/// The controller asks for as long as a pull takes, and the log may be full for all of that time.
#[test]
fn a_question_about_waiting_orders_is_answered_again_without_the_log() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, tiering_soon(), 3).await;
        let txn = rig.commit_behind_a_stuck_pull(KEYS).await;
        rig.require_waiting("a merge", rig.await_merges(txn)).await;
        let container = rig.segments().await[0].container;
        let owner = peer_at(&rig, &*rig.owner_of(container).await);
        let (epoch, logged) = Default::default();
        let question = ApplyOrders {
            leader: Default::default(),
            container,
            epoch,
            first: OrderNumber(0),
            orders: Vec::new(),
            logged,
            is_urgent: false,
        };
        let answer = rig.deployment.finish("a question", owner.call(&question)).await;

        let stall = |is_stalled| {
            rig.deployment.cluster.surviving_log_servers().for_each(|it| it.node.disk().stall(is_stalled));
        };
        stall(true);
        let again = world.env().timeout(SECOND, owner.call(&question)).await;
        assert_eq!(again, Some(Ok(answer)), "the same answer needed an entry of the log");
        stall(false);
        rig.deployment.set_storage(Conditions::default()).await;
        assert_eq!(rig.audit().await, KEYS as usize);
    });
}

#[test]
fn the_largest_event_is_pulled_at_the_end_of_a_call_that_is_nearly_full() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, tiering_soon(), 1).await;
        let mut transaction = rig.begin_filled(AGES, 0).await;
        for filler_bytes in [1000 << 10, MAX_PAYLOAD_BYTES - 4, MAX_PAYLOAD_BYTES - 4, 10] {
            rig.deployment.finish("a flush", rig.fill_with(&mut transaction, 1, filler_bytes)).await;
        }
        rig.scale(6).await;
        rig.deployment.finish("a commit", rig.commit(&mut transaction)).await;
        assert_eq!(rig.audit().await, 4);
    });
}

#[test]
fn twelve_scales_during_each_transaction_leave_little_more_than_two_copies_in_storage() {
    const FILLER_BYTES: usize = 1000;
    World::run(0, async |world| {
        let rig = Rig::start(&world, tiering_soon(), 4).await;
        for _ in 0..5 {
            let mut transaction = rig.begin_filled(AGES, 0).await;
            for segments in [8, 3, 16, 4].into_iter().cycle().take(12) {
                let fill = rig.fill_with(&mut transaction, KEYS, FILLER_BYTES);
                rig.deployment.finish("a flush", fill).await;
                rig.await_tiering().await;
                rig.scale(segments).await;
            }
            rig.deployment.finish("a commit", rig.commit(&mut transaction)).await;
        }
        assert_eq!(rig.audit().await as u32, 5 * 12 * KEYS);
        rig.await_tiering().await;
        let events_bytes = 5 * 12 * KEYS as usize * (FILLER_BYTES + 30);
        let stored_bytes: usize = rig.deployment.objects().values().map(|object| object.len()).sum();
        let copies = stored_bytes as f64 / events_bytes as f64;
        println!(
            "{events_bytes} bytes of events take {stored_bytes} in storage, or {copies:.3} times as much"
        );
        assert!((1.0..=2.2).contains(&copies));
    });
}
