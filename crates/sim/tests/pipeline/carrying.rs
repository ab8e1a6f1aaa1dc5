//! A scale has open transactions carried before their commits ask for it.

use std::time::Duration;

use anabranch_client::{Event, ScalePlan, Transaction};
use anabranch_model::{Offset, Participant, Segment};
use anabranch_sim::pipeline::{Draft, Tuning};
use anabranch_storage::file_store::Conditions;
use anabranch_wire::calls::events::{Append, Source, Write};
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::World;
use bytes::BytesMut;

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

/// The event is too large for one step, and for the cache. So the carry asks storage for its size, and then reads it.
#[test]
fn a_carry_does_not_read_a_shadow_that_a_late_append_has_made_again_after_its_merge() {
    const EVENT_BYTES: usize = 700_000;
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        (tuning.host.tier_after, tuning.host.cache_for) = (SECOND, Duration::ZERO);
        (tuning.host.memory_bytes, tuning.controller.sweep_interval) = (1 << 20, AGES);
        let (rig, env) = (Rig::start(&world, tuning, 1).await, world.env());
        let mut transaction = rig.begin_filled(AGES, 0).await;
        let draft = rig.history.draft_hidden(rig.history.new_author(), &rig.stream, 0, EVENT_BYTES);
        let Draft { id, key, payload } = draft;
        let event = Event::encode(&mut BytesMut::new(), key.as_ref(), &payload, env.wall_clock()).unwrap();
        transaction.write_event(&rig.stream, &event).await.unwrap();
        rig.history.enlist(id, transaction.id(), None);
        rig.deployment.finish("a flush", transaction.flush()).await;
        world.sleep(5 * SECOND).await;
        rig.deployment.set_storage(Conditions { latency: SECOND / 2, ..Conditions::default() }).await;

        let Segment { id: segment, container, .. } = rig.stream.map().await.unwrap().segments[0];
        let source = Source::Shadow { txn: transaction.id(), participant: Participant(0), offset: Offset(0) };
        let body = [event.encoded().clone()];
        let appends = vec![Append {
            container,
            segment,
            bytes: body[0].len() as u32,
            source,
            caller: Default::default(),
        }];
        let address = rig.deployment.host_addresses().swap_remove(0);
        let host = Peer::new(&env, address, PeerSettings { cluster: None, patience: AGES });
        let merge_and_append_again = async {
            while world.count("block_fetched") == 0 {
                world.next_count().await;
            }
            rig.deployment.finish("a commit", rig.commit(&mut transaction)).await;
            rig.deployment.cluster.log_servers.iter().for_each(|server| server.node.pause());
            let _unanswered =
                host.call_with(&Write { relayed: true, from_relay: false, leisure_ms: 0, appends }, &body);
            world.sleep(SECOND).await;
            rig.deployment.cluster.log_servers.iter().for_each(|server| server.node.resume());
        };
        futures::join!(scale(&rig, 2), merge_and_append_again);
        assert_eq!(rig.audit().await, 1);
        assert!(world.count("shadow_made_again") > 0);
    });
}
