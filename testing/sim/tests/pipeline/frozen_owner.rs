//! A host pauses for 20 s, another takes over its container, and it wakes up thinking that it is still the owner.

use std::time::Duration;

use anabranch_client::{Event, Writer};
use anabranch_model::{
    CommitNumber, Error, Offset, OrderNumber, Participant, Segment, Sequence, ShadowId, ShadowPart,
    WriterGeneration, WriterId, WriterName, WritersRevision,
};
use anabranch_sim::pipeline::{Draft, Tuning};
use anabranch_wire::calls::control::HostStatus;
use anabranch_wire::calls::events::{
    Append, ChangeWriter, Outcome, Sequenced, Source, Write, WriterChange, Written,
};
use anabranch_wire::calls::orders::{ApplyOrders, Order, Piece};
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::{Node, World};
use bytes::BytesMut;
use futures::future::try_join_all;

use crate::rig::{AGES, Rig, SECOND};

const WRITERS: u32 = 50_000;
const FREEZE: Duration = Duration::from_secs(20);

async fn send_round(
    rig: &Rig,
    writers: &mut [Writer],
) -> impl Future<Output = anabranch_model::Result<()>> + use<> {
    let mut acks = Vec::new();
    for (writer, key) in writers.iter_mut().zip(0..) {
        acks.push(rig.send(writer, key..key + 1, 0).await);
    }
    async { try_join_all(acks).await.map(drop) }
}

/// An append that goes to this host and to no other, and is waited for however long it takes.
fn append_at(
    rig: &Rig,
    host: &Peer,
    segment: Segment,
    writer: WriterId,
) -> impl Future<Output = Option<Written>> + use<> {
    let in_range = |key: &u32| segment.range.contains(anabranch_model::KeyHash::of(&key.to_le_bytes()));
    let key = (0..).find(in_range).unwrap();
    let Draft { key, payload, .. } = rig.history.draft_hidden(rig.history.new_author(), &rig.stream, key, 0);
    let now = rig.world.env().wall_clock();
    let event = Event::encode(&mut BytesMut::new(), &key, &payload, now).unwrap().encoded().clone();
    let (none, one) = (Sequence(0), Sequence(1));
    let source = Source::Writer(Sequenced {
        writer,
        opening: None,
        previous: none,
        first: one,
        last: one,
        acknowledged: none,
        oldest_stamp: now,
        newest_stamp: now,
    });
    let append = Append {
        container: segment.container,
        segment: segment.id,
        bytes: event.len() as u32,
        source,
        caller: Default::default(),
    };
    let reply = host.call_with(
        &Write { no_relay: true, from_relay: false, max_defer_ms: 0, appends: vec![append] },
        &[event],
    );
    async { reply.await.ok().map(|(written, _)| written) }
}

/// Once awake, the old owner cannot reach the processes whose names start with one of `unreachable`.
async fn freeze_the_owner(world: World, unreachable: &[&str]) {
    let mut tuning = Tuning::default();
    // So that the new owner makes objects during the freeze, and the old one's first listing comes after it.
    (tuning.host.tier_after, tuning.host.collect_interval) = (2 * SECOND, FREEZE / 2);
    // So that the old owner is not given its container back.
    tuning.controller.settle_time = AGES;
    let rig = Rig::start(&world, tuning, 6).await;
    let (owner, env) = (rig.deployment.hosts().swap_remove(0), world.env());
    let address = rig.deployment.host_addresses().swap_remove(0);
    let (_, containers) =
        rig.client.routes().await.unwrap().hosts.into_iter().find(|it| it.0 == address).unwrap();
    let map = rig.stream.map().await.unwrap();
    let segment = *map.segments.iter().find(|it| it.container == containers[0]).unwrap();
    let loyal = Peer::new(&env, address, PeerSettings { cluster: None, rpc_timeout: AGES });
    loyal
        .call(&Write { no_relay: true, from_relay: false, max_defer_ms: 0, appends: Vec::new() })
        .await
        .unwrap();

    let mut writers: Vec<_> = (0..WRITERS).map(|_| rig.stream.writer()).collect();
    rig.deployment.finish("the first round", send_round(&rig, &mut writers).await).await;

    // The second round is stored, and its acknowledgements are lost with the owner.
    let scenario = world.node("world");
    world.cut_one_way(&owner.node, &scenario);
    let second = send_round(&rig, &mut writers).await;
    world.sleep(SECOND / 2).await;
    owner.node.pause();
    let thaw = world.sleep(FREEZE);
    let second_and_third = futures::future::try_join(second, send_round(&rig, &mut writers).await);
    let saved = env.timeout(FREEZE / 2, second_and_third).await;
    saved.expect("the writers waited for the frozen owner").unwrap();
    assert!(world.count("append_not_stored") > u64::from(WRITERS) / 10, "too few retries met their marks");

    world.heal();
    let late = append_at(&rig, &loyal, segment, WriterId::Anonymous([1; 16]));
    thaw.await;
    for process in rig.deployment.cluster.processes() {
        if unreachable.iter().any(|role| process.node.name().starts_with(role)) {
            world.cut(&process.node, &owner.node);
        }
    }
    let objects = rig.deployment.objects();
    assert!(objects.keys().any(|name| name.contains("-2_")), "the new owner has made no object");
    owner.node.resume();
    let late = env.timeout(FREEZE, late).await.flatten().expect("the old owner answers");
    assert!(matches!(late.outcomes[..], [Outcome::Failed(_)]), "the old owner answered {late:?}");
    rig.deployment.finish("the last round", send_round(&rig, &mut writers).await).await;
    world.sleep(FREEZE).await;
    assert!(objects.keys().all(|name| rig.deployment.objects().contains_key(name)), "an object is gone");

    world.heal();
    for host in rig.deployment.hosts() {
        host.crash();
        host.start();
    }
    assert_eq!(rig.audit().await as u32, 4 * WRITERS);
}

#[test]
fn fifty_thousand_writers_store_each_event_once_and_the_old_owner_acknowledges_nothing() {
    World::run(0, |world| freeze_the_owner(world, &["controller"]));
}

#[test]
fn an_old_owner_that_reaches_only_long_term_storage_deletes_nothing() {
    World::run(0, |world| freeze_the_owner(world, &["controller", "log", "registry"]));
}

async fn freeze_and_cut_off_an_owner(world: &World, is_open: bool) -> (Rig, Segment, Node) {
    let rig = Rig::start(world, Tuning::default(), 1).await;
    if is_open {
        rig.deployment.finish("the first write", rig.write(1, 0)).await;
    }
    let segment = rig.stream.map().await.unwrap().segments[0];
    let hosts = rig.client.status().await.unwrap().hosts;
    let owns = |host: &&HostStatus| host.containers.iter().any(|it| it.container == segment.container);
    let former = world.node(hosts.iter().find(owns).unwrap().name.as_str());
    former.pause();
    rig.deployment.cluster.processes().iter().for_each(|other| world.cut(&former, &other.node));
    (rig, segment, former)
}

fn peer_of(world: &World, host: &Node) -> Peer {
    Peer::new(&world.env(), host.address(7400), PeerSettings { cluster: None, rpc_timeout: AGES })
}

#[test]
fn an_owner_that_has_been_replaced_takes_no_merge_that_is_meant_for_a_later_one() {
    World::run(1, |world| async move {
        let (rig, Segment { id: segment, container, .. }, former) =
            freeze_and_cut_off_an_owner(&world, false).await;
        let is_replaced = async || match rig.containers().await.iter().any(|it| it.epoch.0 > 1) {
            true => Ok(()),
            false => Err("it has its first owner".into()),
        };
        rig.deployment.require("a later owner", is_replaced).await;
        let txn = rig.begin_filled(AGES, 1).await.id();
        let epoch = rig
            .containers()
            .await
            .iter()
            .filter(|it| it.container == container)
            .map(|it| it.epoch)
            .max()
            .unwrap();
        let shadow = ShadowId { txn, origin: segment, participant: Participant(0), part: ShadowPart(0) };
        let merge = Order::Merge {
            commit: CommitNumber(1),
            stream: rig.stream.id(),
            pieces: vec![Piece { shadow, segment, holder: container, length: Offset(1) }],
        };
        // One of these is the next that it expects.
        let obey = ApplyOrders {
            leader: Default::default(),
            container,
            epoch,
            first: OrderNumber(1),
            orders: vec![merge; 100],
            logged: Vec::new(),
            is_urgent: false,
        };
        let answer = peer_of(&world, &former).call(&obey);
        world.sleep(SECOND).await;
        former.resume();
        assert_eq!(answer.await.err(), Some(Error::NotOwner(container)));
    });
}

async fn append_as_a_writer_that_the_old_owner_never_heard_of(world: World, is_open: bool) {
    let (rig, segment, former) = freeze_and_cut_off_an_owner(&world, is_open).await;
    let generation = rig.deployment.finish("opening", rig.stream.named_writer("till")).await.generation().1;

    let host = peer_of(&world, &former);
    let answer = append_at(&rig, &host, segment, WriterId::Named(WriterName::of("till"), generation));
    world.sleep(SECOND).await;
    former.resume();
    world.sleep(SECOND / 10).await;
    world.heal();
    let outcomes = answer.await.unwrap().outcomes;
    assert!(matches!(&outcomes[..], [Outcome::Failed(error)] if !error.is_refusal()), "{outcomes:?}");
}

/// The append waits for the stream to open, so it is never judged.
#[test]
fn an_owner_that_has_been_replaced_does_not_call_a_writer_forgotten_that_it_never_heard_of() {
    World::run(1, |world| append_as_a_writer_that_the_old_owner_never_heard_of(world, false));
}

#[test]
fn an_owner_that_has_been_replaced_does_not_call_a_new_writer_of_an_open_stream_forgotten() {
    World::run(1, |world| append_as_a_writer_that_the_old_owner_never_heard_of(world, true));
}

#[test]
fn an_owner_that_has_been_replaced_does_not_refuse_a_writer_for_which_room_has_been_made() {
    World::run(1, |world| async move {
        let mut tuning = Tuning::default();
        tuning.host.max_writers = 1;
        let rig = Rig::start(&world, tuning, 1).await;
        rig.stream.named_writer("old").await.unwrap();
        let Segment { id: segment, container, .. } = rig.stream.map().await.unwrap().segments[0];
        let hosts = rig.client.status().await.unwrap().hosts;
        let owns = |host: &&HostStatus| host.containers.iter().any(|it| it.container == container);
        let HostStatus { name, .. } = hosts.iter().find(owns).unwrap();
        let former = world.node(name.as_str());
        former.pause();
        rig.deployment.cluster.processes().iter().for_each(|other| world.cut(&former, &other.node));
        rig.deployment.finish("forgetting", rig.stream.forget_writer("old")).await;

        let host = peer_of(&world, &former);
        let change = WriterChange::Register { generation: WriterGeneration(3), seen: WritersRevision(2) };
        let (client, name) = (Default::default(), WriterName::of("new"));
        let answer = host.call(&ChangeWriter {
            no_relay: true,
            container,
            segment,
            client,
            name,
            change,
            begins_use: false,
            force: false,
        });
        world.sleep(SECOND).await;
        former.resume();
        world.sleep(SECOND / 10).await;
        world.heal();
        let error = answer.await.unwrap_err();
        assert!(!error.is_refusal(), "{error}");
    });
}
