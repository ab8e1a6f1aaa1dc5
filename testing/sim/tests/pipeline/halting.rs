//! A container that meets a broken invariant stops, and takes nothing else with it.

use anabranch_client::NodeRole;
use anabranch_model::{
    CommitNumber, ContainerId, KeyHash, Offset, Participant, Segment, SegmentId, ShadowId, ShadowPart, TxnId,
};
use anabranch_sim::pipeline::Tuning;
use anabranch_wire::calls::orders::{ContainerReport, Order, Phase, Piece};
use anabranch_wire::rpc::Peer;
use anabranch_world::World;
use futures::FutureExt;

use crate::raw::{peer_at, slip_in};
use crate::rig::{AGES, Rig, SECOND};

async fn owner_of(rig: &Rig, container: ContainerId) -> Peer {
    peer_at(rig, &*rig.owner_of(container).await)
}

/// Has the controller order a segment whose id is lower than one that the container has, and so can never create.
async fn create_out_of_order(rig: &Rig, beside: Segment) -> impl Future<Output = ()> {
    let segment = Segment { id: SegmentId(u64::MAX / 2), ..beside };
    let order = Order::Create { name: None, stream: rig.stream.id(), segment, is_open: true };
    slip_in(&owner_of(rig, beside.container).await, beside.container, &order).await.unwrap();
    let creation = rig.client.create_stream("late", 24, Default::default());
    creation.map(|answer| panic!("the creation was answered: {:?}", answer.err()))
}

/// Waits until the container has halted, and no other has.
async fn halted(rig: &Rig, container: ContainerId) -> ContainerReport {
    let is_alone = async || {
        let mut idle = rig.containers().await;
        idle.retain(|it| it.phase != Phase::Serving);
        match &idle[..] {
            [it] if it.container == container && matches!(it.phase, Phase::Halted(_)) => Ok(it.clone()),
            _ => Err(format!("{idle:?}")),
        }
    };
    rig.deployment.require("a halt", is_alone).await
}

#[test]
fn an_order_that_cannot_be_obeyed_halts_its_container_where_it_is_and_no_other() {
    World::run(0, async |world| {
        world.confine_panics();
        let mut tuning = Tuning::default();
        (tuning.host.containers, tuning.host.tier_after) = (2, SECOND);
        let rig = Rig::start(&world, tuning, 6).await;
        rig.write(100, 10).await.unwrap();
        world.sleep(3 * SECOND).await;
        rig.write(100, 10).await.unwrap();
        let (objects, map) = (rig.deployment.objects(), rig.stream.map().await.unwrap());
        let victim = map.segments[0];
        let mut creation = create_out_of_order(&rig, victim).await.boxed_local();
        assert!(world.env().timeout(SECOND, &mut creation).await.is_none());

        let report = halted(&rig, victim.container).await;
        assert!(report.phase.to_string().contains("created in order"), "{}", report.phase);
        let (moves, mut writer) = (world.count("container_moved"), rig.stream.writer());
        assert!(world.env().timeout(600 * SECOND, &mut creation).await.is_none());
        assert_eq!((world.count("container_moved"), world.count("container_halted")), (moves, 1));
        assert!(objects.keys().all(|name| rig.deployment.objects().contains_key(name)), "an object is gone");
        for key in (0..100).map(|key: u32| key.to_string()) {
            if !victim.range.contains(KeyHash::of(key.as_bytes())) {
                let ack = writer.write(key, "data").await.unwrap();
                rig.deployment.finish("a write to another container", ack).await;
            }
        }
        let mut pending = Vec::new();
        let whole = rig.client.wait_until_whole(1, |now| pending = now.to_vec());
        assert!(world.env().timeout(10 * SECOND, whole).await.is_none());
        assert!(pending.iter().any(|it| it.contains("created in order")), "{pending:?}");

        // The bad command never reached the log, so the next owner gets as far as serving before it is sent again.
        let status = rig.client.status().await.unwrap();
        let owner = status.hosts.iter().find(|host| host.containers.contains(&report)).unwrap();
        let drain = rig.client.drain_node(NodeRole::Host, owner.name.as_str(), |_| {});
        world.env().timeout(30 * SECOND, drain).await;
        let again = halted(&rig, victim.container).await;
        assert!(again.epoch > report.epoch && again.phase == report.phase, "{again:?}");
        assert_eq!(world.count("container_halted"), 2);
    });
}

/// The order does not come from the controller, so it is not sent again, as after a fault in the host's memory.
#[test]
fn a_container_that_halts_half_way_through_an_order_under_load_loses_and_repeats_nothing() {
    for seed in 0..10 {
        World::run(seed, async |world| {
            world.confine_panics();
            let mut tuning = Tuning::default();
            (tuning.host.tier_after, tuning.host.collect_interval) = (SECOND / 2, SECOND / 10);
            (tuning.host.log.replay_bytes, tuning.host.log.truncate_bytes) = (4 << 10, 4 << 10);
            let rig = Rig::start(&world, tuning, 3).await;
            let write = async {
                for _ in 0..100 {
                    rig.write(20, 100).await.unwrap();
                    world.sleep(SECOND / 50).await;
                }
            };
            let commit = async {
                for _ in 0..50 {
                    rig.commit(&mut rig.begin_filled(AGES, 20).await).await.unwrap();
                    world.sleep(SECOND / 25).await;
                }
            };
            let halt = async {
                world.sleep(SECOND + SECOND * world.rng().u32(..1000) / 1000).await;
                let Segment { id: segment, container, .. } = rig.stream.map().await.unwrap().segments[0];
                let (txn, participant, part) = (TxnId(u64::MAX), Participant(0), ShadowPart(0));
                let shadow = ShadowId { txn, origin: segment, participant, part };
                let piece = |segment| Piece { shadow, segment, holder: container, length: Offset(1) };
                let pieces = vec![piece(segment), piece(SegmentId(u64::MAX / 2))];
                let order = Order::Merge { commit: CommitNumber(1), stream: rig.stream.id(), pieces };
                let owner = owner_of(&rig, container).await;
                // The controller's own next order may get in between.
                while slip_in(&owner, container, &order).await.is_ok() {}
                halted(&rig, container).await;
                world.sleep(10 * SECOND).await;
                let at = rig.deployment.host_addresses().iter().position(|it| it == owner.address()).unwrap();
                rig.deployment.hosts()[at].crash();
                rig.deployment.hosts()[at].start();
            };
            futures::join!(write, commit, halt);
            assert_eq!((rig.audit().await, world.count("container_halted")), (3000, 1));
        });
    }
}
