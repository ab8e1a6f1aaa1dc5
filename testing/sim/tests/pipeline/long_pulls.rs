//! However long one stream's pieces take to pull, other streams do not wait for them, and nothing piles up meanwhile.

use std::pin::pin;

use anabranch_client::{ScalePlan, Stream, Transaction};
use anabranch_model::{Offset, OrderNumber, Participant, ShadowId};
use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store::Conditions;
use anabranch_wire::calls::events::{Pull, Pulled, ShadowRange};
use anabranch_wire::calls::orders::ApplyOrders;
use anabranch_world::World;

use crate::raw::{Part, RawTransaction, call, peer_at};
use crate::rig::{AGES, Rig, SECOND, tiering_soon};

/// Both streams are in the cluster's one container.
async fn with_neighbour(world: &World, mut tuning: Tuning, segments: u32) -> (Rig, Stream) {
    (tuning.hosts, tuning.host.containers) = (1, 1);
    let rig = Rig::start(world, tuning, segments).await;
    let neighbour = rig.client.create_stream("audit", 1, Default::default());
    let neighbour = rig.deployment.finish("a creation", neighbour).await;
    (rig, neighbour)
}

async fn flushed_to(rig: &Rig, stream: &Stream) -> Transaction {
    let mut transaction = rig.begin_filled(AGES, 0).await;
    transaction.write(stream, "key", "event").await.unwrap();
    rig.deployment.finish("a flush", transaction.flush()).await;
    transaction
}

async fn commit_and_merge(rig: &Rig, mut transaction: Transaction) {
    rig.deployment.finish("the neighbour's commit", transaction.commit()).await;
    rig.deployment.finish("the neighbour's merge", transaction.wait_until_readable()).await;
}

#[test]
fn a_container_keeps_no_results_of_later_cuts_for_as_long_as_a_pull_takes() {
    World::run(0, async |world| {
        let (rig, neighbour) = with_neighbour(&world, tiering_soon(), 2).await;
        let (mut transaction, all) = (RawTransaction::begin(&rig).await, rig.segments().await);
        let container = all[0].container;
        transaction.write(Part::first(all[0]).then(container), 20).await;
        rig.stop_pulls().await;
        rig.deployment.finish("a commit", transaction.commit()).await;
        // One of this cut's two results is there at once, and must be kept until the other is.
        let mut cut = pin!(rig.history.cut(&rig.client, std::slice::from_ref(&rig.stream)));
        rig.require_waiting("a cut", &mut cut).await;
        for _ in 0..100 {
            rig.deployment.finish("the neighbour's cut", neighbour.tail()).await;
        }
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
        let results = peer_at(&rig, &*rig.owner_of(container).await).call(&question).await.unwrap().lengths;
        assert!(results.len() <= 4, "{} results are kept", results.len());

        rig.deployment.set_storage(Conditions::default()).await;
        rig.deployment.finish("the cut", cut).await;
        assert_eq!(rig.audit().await, 20);
    });
}

#[test]
fn a_stream_that_has_reached_the_bound_on_unmerged_bytes_holds_up_no_other_streams_commits() {
    World::run(0, async |world| {
        let mut tuning = tiering_soon();
        tuning.controller.limits.unmerged_bytes = 1000;
        let (rig, neighbour) = with_neighbour(&world, tuning, 1).await;
        rig.commit_behind_a_stuck_pull(100).await;
        let mut own = rig.begin_filled(AGES, 100).await;
        let mut own = pin!(rig.commit(&mut own));
        rig.require_waiting("a commit at the bound", &mut own).await;
        commit_and_merge(&rig, flushed_to(&rig, &neighbour).await).await;
        rig.require_waiting("a commit at the bound", &mut own).await;

        rig.deployment.set_storage(Conditions::default()).await;
        rig.deployment.finish("the commit that waited", own).await;
        assert_eq!(rig.audit().await, 200);
    });
}

#[test]
fn more_unreadable_pieces_than_a_call_can_ask_for_hold_up_no_other_streams_pulls() {
    World::run(0, async |world| {
        let (rig, neighbour) = with_neighbour(&world, tiering_soon(), 1).await;
        let mut transaction = rig.begin_filled(AGES, 100).await;
        rig.scale(600).await;
        rig.await_tiering().await;
        rig.deployment.objects().keys().for_each(|name| rig.deployment.backend.lose(name));
        rig.deployment.finish("a commit", rig.commit(&mut transaction)).await;

        let scaled = flushed_to(&rig, &neighbour).await;
        rig.deployment.finish("a scale", neighbour.scale(ScalePlan::To(2))).await;
        commit_and_merge(&rig, scaled).await;
        rig.require_waiting("a merge", transaction.wait_until_readable()).await;
    });
}

/// Each of its events fills a reply and leaves no room for another piece, and every call brings it further.
#[test]
fn a_huge_piece_that_can_be_read_holds_up_no_other_streams_pulls() {
    World::run(0, async |world| {
        let mut tuning = tiering_soon();
        tuning.host.bulk_window_bytes = 64 << 10;
        let (rig, neighbour) = with_neighbour(&world, tuning, 2).await;
        let mut transaction = rig.begin_filled(AGES, 0).await;
        rig.deployment.finish("a flush", rig.fill_with(&mut transaction, 60, 100 << 10)).await;
        rig.scale(1).await;
        let scaled = flushed_to(&rig, &neighbour).await;
        rig.deployment.finish("a scale", neighbour.scale(ScalePlan::To(2))).await;
        rig.await_tiering().await;
        rig.deployment.set_storage(Conditions { latency: SECOND / 2, ..Conditions::default() }).await;
        rig.deployment.finish("a commit", rig.commit(&mut transaction)).await;

        commit_and_merge(&rig, scaled).await;
        rig.require_waiting("the huge merge", transaction.wait_until_readable()).await;

        rig.deployment.set_storage(Conditions::default()).await;
        assert_eq!(rig.audit().await, 60);
    });
}

/// What is in the cache is read without a pause, and with little room left in the reply that goes an event at a time.
#[test]
fn a_holder_does_not_search_a_whole_shadow_at_one_go_for_keys_that_are_not_in_it() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 2).await;
        let (mut transaction, all) = (RawTransaction::begin(&rig).await, rig.segments().await);
        let part = Part::first(all[0]);
        transaction.write(part, 1000).await;
        let (txn, to) = (transaction.txn, transaction.length(part));
        let shadow = ShadowId { txn, origin: all[0].id, participant: Participant(0), part: part.number };
        let ranges = vec![ShadowRange { shadow, keys: all[1].range, from: Offset(0), to }];
        let answers =
            call(&rig, &Pull { no_relay: false, container: part.holder, ranges, limit_bytes: 1 }).await;
        let [Pulled::Events { through, bytes: 0 }] = answers.unwrap()[..] else { panic!() };
        assert!((1..to.0 / 10).contains(&through.0), "it went through {through} bytes of {to}");
    });
}
