//! An append that must wait for the controller holds up no other client's, though the same host relays both.

use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{Event, Settings, Stream};
use anabranch_model::{Segment, Sequence, WriterId};
use anabranch_sim::pipeline::Tuning;
use anabranch_wire::calls::events::{Append, Mark, Outcome, Sequenced, Source, Write};
use anabranch_wire::rpc::{Peer, Reply};
use anabranch_world::World;
use bytes::Bytes;
use futures::future::join_all;

use crate::raw::{keys_of, peer_at};
use crate::rig::{Rig, SECOND};

const TERMINALS: usize = 60;
/// Too large for a datagram.
const PAYLOAD_BYTES: usize = 2000;

async fn connected_to(rig: &Rig, name: &str) -> Stream {
    let stream = rig.deployment.client_with(Settings::default()).await.stream(name).await.unwrap();
    stream.map().await.unwrap();
    stream
}

/// How many terminals of an open stream get no acknowledgement in a minute, while no controller runs.
fn unanswered(has_newcomers: bool) -> usize {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 3).await;
        rig.client.create_stream("refunds", 3, Default::default()).await.unwrap();
        let terminals = join_all((0..TERMINALS).map(|_| connected_to(&rig, "payments"))).await;
        let newcomers = join_all((0..6).map(|_| connected_to(&rig, "refunds"))).await;
        let write = async |(key, stream): (usize, &Stream)| {
            let saved = async { stream.writer().write(key.to_string(), vec![0; PAYLOAD_BYTES]).await?.await };
            world.env().timeout(60 * SECOND, saved).await.map(Result::unwrap)
        };
        assert!(join_all(terminals.iter().enumerate().map(write)).await.iter().all(Option::is_some));
        rig.deployment.controllers.iter().for_each(|controller| controller.crash());
        world.sleep(Duration::from_secs(5)).await;

        let first_appends = join_all(newcomers.iter().enumerate().filter(|_| has_newcomers).map(write));
        let (first, acks) = futures::join!(first_appends, join_all(terminals.iter().enumerate().map(write)));
        assert!(first.iter().all(Option::is_none), "a stream was opened without a controller");
        acks.iter().filter(|ack| ack.is_none()).count()
    })
}

#[test]
fn relayed_appends_go_on_without_a_controller() {
    assert_eq!(unanswered(false), 0);
}

#[test]
fn relayed_appends_go_on_without_a_controller_while_another_stream_waits_to_be_opened() {
    assert_eq!(unanswered(true), 0, "so many of {TERMINALS} appends to an open stream were not answered");
}

/// Sends the first event of an anonymous writer, without waiting for the answer.
fn send(rig: &Rig, host: &Peer, segment: Segment, writer: u8) -> Reply<Write> {
    send_with(rig, host, segment, writer, PAYLOAD_BYTES)
}

fn send_with(rig: &Rig, host: &Peer, segment: Segment, writer: u8, payload_bytes: usize) -> Reply<Write> {
    send_to_each(rig, host, &[segment], writer, payload_bytes)
}

fn send_to_each(rig: &Rig, host: &Peer, segments: &[Segment], writer: u8, bytes: usize) -> Reply<Write> {
    let (appends, body): (_, Vec<_>) =
        segments.iter().map(|it| first_append(rig, *it, writer, bytes)).unzip();
    host.call_with(&Write { no_relay: false, from_relay: false, max_defer_ms: 0, appends }, &body)
}

fn first_append(rig: &Rig, segment: Segment, writer: u8, payload_bytes: usize) -> (Append, Bytes) {
    let (key, now) = (keys_of(segment).next().unwrap().to_le_bytes(), rig.world.env().wall_clock());
    let event = Event::encode(&mut Default::default(), &key, &vec![0; payload_bytes], now).unwrap();
    let source = Source::Writer(Sequenced {
        writer: WriterId::Anonymous([writer; 16]),
        opening: None,
        previous: Sequence(0),
        first: Sequence(1),
        last: Sequence(1),
        acknowledged: Sequence(0),
        oldest_stamp: now,
        newest_stamp: now,
    });
    let (container, bytes) = (segment.container, event.encoded().len() as u32);
    let append = Append { container, segment: segment.id, bytes, source, caller: Default::default() };
    (append, event.encoded().clone())
}

/// Without security all callers are one client, so only the segment tells the two apart.
#[test]
fn relayed_appends_go_on_while_another_stream_has_filled_the_relays_lane() {
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        tuning.host.memory_bytes = 8 << 20;
        let rig = Rig::start(&world, tuning, 1).await;
        rig.write(1, 0).await.unwrap();
        let open = rig.segments().await[0];
        let refunds = rig.client.create_stream("refunds", 32, Default::default()).await.unwrap();
        let segments = refunds.map().await.unwrap().segments.clone();
        let closed = *segments.iter().find(|it| it.container == open.container).unwrap();
        let owner = rig.owner_of(open.container).await;
        let relay = peer_at(&rig, rig.deployment.hosts().iter().find(|it| !Arc::ptr_eq(it, &owner)).unwrap());
        rig.deployment.controllers.iter().for_each(|controller| controller.crash());
        world.sleep(5 * SECOND).await;

        let _other_lanes = Vec::from_iter(segments.iter().map(|segment| send(&rig, &relay, *segment, 0)));
        let _waiting = Vec::from_iter((1..200).map(|writer| send(&rig, &relay, closed, writer)));
        world.sleep(SECOND).await;
        assert!(world.count("relay_turned_away") > 0, "the lane is not full");
        let (written, _) = world.env().timeout(SECOND, send(&rig, &relay, open, 0)).await.unwrap().unwrap();
        assert!(matches!(written.outcomes[0], Outcome::Mark(Mark { stored: true, .. })), "{written:?}");
    })
}

/// Each segment's first append is within its share. Together they are more than a connection may leave unanswered.
#[test]
fn relayed_appends_go_on_while_a_hundred_segments_of_another_stream_each_have_a_large_append_waiting() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 1).await;
        rig.write(1, 0).await.unwrap();
        let open = rig.segments().await[0];
        let refunds = rig.client.create_stream("refunds", 300, Default::default()).await.unwrap();
        let owner = rig.owner_of(open.container).await;
        let relay = rig.deployment.hosts().into_iter().find(|it| !Arc::ptr_eq(it, &owner)).unwrap();
        rig.deployment.controllers.iter().for_each(|controller| controller.crash());
        world.sleep(5 * SECOND).await;

        let segments = refunds.known_map().segments.clone();
        let closed = segments.into_iter().filter(|it| it.container == open.container);
        let _waiting =
            Vec::from_iter(closed.map(|it| send_with(&rig, &peer_at(&rig, &relay), it, 0, 750_000)));
        world.sleep(5 * SECOND).await;
        let answer = world.env().timeout(60 * SECOND, send(&rig, &peer_at(&rig, &relay), open, 0)).await;
        let (written, _) = answer.expect("it waited behind the other stream").unwrap();
        assert!(matches!(written.outcomes[0], Outcome::Mark(Mark { stored: true, .. })), "{written:?}");
    })
}

/// Each owner holds only so much of the waiting stream, but the relay counts what all of them hold.
fn relay_beside_large_appends_that_wait_at_many_owners(payload_bytes: usize) {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 5, ..Tuning::default() };
        tuning.host = tuning.host.within(100_000_000);
        let rig = Rig::start(&world, tuning, 1).await;
        rig.write(1, 0).await.unwrap();
        let open = rig.segments().await[0];
        let refunds = rig.client.create_stream("refunds", 40, Default::default()).await.unwrap();
        let owner = rig.owner_of(open.container).await;
        let relay = rig.deployment.hosts().into_iter().find(|it| !Arc::ptr_eq(it, &owner)).unwrap();
        rig.deployment.controllers.iter().for_each(|controller| controller.crash());
        world.sleep(5 * SECOND).await;

        let mut waiting = Vec::new();
        for segment in refunds.known_map().segments.repeat(2) {
            waiting.push(send_with(&rig, &peer_at(&rig, &relay), segment, 0, 750_000));
            world.sleep(SECOND / 10).await;
        }
        let answer = send_with(&rig, &peer_at(&rig, &relay), open, 0, payload_bytes);
        let (written, _) = world.env().timeout(60 * SECOND, answer).await.unwrap().unwrap();
        let is_stored = matches!(written.outcomes[0], Outcome::Mark(Mark { stored: true, .. }));
        assert!(is_stored, "it was turned away for another stream's sake: {written:?}");
    })
}

#[test]
fn small_relayed_appends_go_on_while_another_streams_large_ones_wait_at_many_owners() {
    relay_beside_large_appends_that_wait_at_many_owners(PAYLOAD_BYTES);
}

#[test]
fn large_relayed_appends_go_on_while_another_streams_large_ones_wait_at_many_owners() {
    relay_beside_large_appends_that_wait_at_many_owners(750_000);
}

/// The owner takes nothing, so all that the relay accepts stays in its memory.
#[test]
fn a_relay_holds_only_so_much_for_a_frozen_owner_however_many_segments_it_is_for() {
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        tuning.host = tuning.host.within(100_000_000);
        let rig = Rig::start(&world, tuning, 1).await;
        let container = rig.segments().await[0].container;
        let refunds = rig.client.create_stream("refunds", 300, Default::default()).await.unwrap();
        let owner = rig.owner_of(container).await;
        let relay = rig.deployment.hosts().into_iter().find(|it| !Arc::ptr_eq(it, &owner)).unwrap();
        rig.deployment.controllers.iter().for_each(|controller| controller.crash());
        world.sleep(5 * SECOND).await;

        owner.node.pause();
        let mut waiting = Vec::new();
        for segment in refunds.known_map().segments.iter().filter(|it| it.container == container).take(40) {
            waiting.push(send_with(&rig, &peer_at(&rig, &relay), *segment, 0, 750_000));
            world.sleep(SECOND / 100).await;
        }
        let taken = waiting.len() as u64 - world.count("relay_turned_away");
        assert!(waiting.len() == 40 && taken <= 10, "it took {taken} of {}", waiting.len());
    })
}

/// Together they are more than the relay's server lets its unanswered calls hold.
#[test]
fn large_relayed_appends_go_on_while_another_streams_wait_at_a_dozen_owners() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 13, ..Tuning::default() };
        tuning.host = tuning.host.within(512 << 20);
        let rig = Rig::start(&world, tuning, 1).await;
        rig.write(1, 0).await.unwrap();
        let open = rig.segments().await[0];
        let refunds = rig.client.create_stream("refunds", 300, Default::default()).await.unwrap();
        let owner = rig.owner_of(open.container).await;
        let relay = rig.deployment.hosts().into_iter().find(|it| !Arc::ptr_eq(it, &owner)).unwrap();
        rig.deployment.controllers.iter().for_each(|controller| controller.crash());
        world.sleep(5 * SECOND).await;

        let mut waiting = Vec::new();
        for segment in &refunds.known_map().segments {
            waiting.push(send_with(&rig, &peer_at(&rig, &relay), *segment, 0, 750_000));
            world.sleep(SECOND / 100).await;
        }
        let answer = send_with(&rig, &peer_at(&rig, &relay), open, 0, 1_000_000);
        let answer = world.env().timeout(60 * SECOND, answer).await.unwrap();
        let is_stored = |it: &Outcome| matches!(it, Outcome::Mark(Mark { stored: true, .. }));
        let is_stored = answer.as_ref().is_ok_and(|(written, _)| is_stored(&written.outcomes[0]));
        assert!(is_stored, "it was turned away for another stream's sake: {answer:?}");
    })
}

#[test]
fn small_relayed_appends_go_on_while_another_streams_small_ones_wait_at_many_owners() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 5, ..Tuning::default() };
        tuning.host = tuning.host.within(100_000_000);
        let rig = Rig::start(&world, tuning, 1).await;
        rig.write(1, 0).await.unwrap();
        let open = rig.segments().await[0];
        let refunds = rig.client.create_stream("refunds", 1000, Default::default()).await.unwrap();
        let owner = rig.owner_of(open.container).await;
        let relay = peer_at(&rig, rig.deployment.hosts().iter().find(|it| !Arc::ptr_eq(it, &owner)).unwrap());
        rig.deployment.controllers.iter().for_each(|controller| controller.crash());
        world.sleep(5 * SECOND).await;

        let mut waiting = Vec::new();
        for segment in &refunds.known_map().segments {
            waiting.push(send_with(&rig, &relay, *segment, 0, 15_000));
            world.sleep(SECOND / 100).await;
        }
        let (written, _) =
            world.env().timeout(60 * SECOND, send(&rig, &relay, open, 0)).await.unwrap().unwrap();
        let is_stored = matches!(written.outcomes[0], Outcome::Mark(Mark { stored: true, .. }));
        assert!(is_stored, "it was turned away for another stream's sake: {written:?}");
    })
}

/// Together they are more than a connection may leave unanswered.
#[test]
fn a_connection_is_still_read_while_its_large_appends_wait_at_a_dozen_owners() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 13, ..Tuning::default() };
        tuning.host = tuning.host.within(512 << 20);
        let rig = Rig::start(&world, tuning, 1).await;
        rig.write(1, 0).await.unwrap();
        let open = rig.segments().await[0];
        let refunds = rig.client.create_stream("refunds", 150, Default::default()).await.unwrap();
        let owner = rig.owner_of(open.container).await;
        let relay = peer_at(&rig, rig.deployment.hosts().iter().find(|it| !Arc::ptr_eq(it, &owner)).unwrap());
        rig.deployment.controllers.iter().for_each(|controller| controller.crash());
        world.sleep(5 * SECOND).await;

        let mut waiting = Vec::new();
        for segment in &refunds.known_map().segments {
            waiting.push(send_with(&rig, &relay, *segment, 0, 750_000));
            world.sleep(SECOND / 100).await;
        }
        let answer = world.env().timeout(60 * SECOND, send(&rig, &relay, open, 0)).await;
        let (written, _) = answer.expect("it waited behind the other stream").unwrap();
        assert!(matches!(written.outcomes[0], Outcome::Mark(Mark { stored: true, .. })), "{written:?}");
    })
}

#[test]
fn a_large_call_of_local_and_relayed_appends_goes_on_while_another_streams_wait_at_many_owners() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 5, ..Tuning::default() };
        tuning.host = tuning.host.within(100_000_000);
        let rig = Rig::start(&world, tuning, 40).await;
        rig.write(1, 0).await.unwrap();
        let open = rig.segments().await;
        let refunds = rig.client.create_stream("refunds", 40, Default::default()).await.unwrap();
        let owners = join_all(open.iter().map(|it| rig.owner_of(it.container))).await;
        let local = owners.iter().position(|it| !Arc::ptr_eq(it, &owners[0])).unwrap();
        let (relay, both) = (&owners[local], [open[local], open[0]]);
        let is_stored = async |segments: &[Segment], writer| {
            let answer = send_to_each(&rig, &peer_at(&rig, relay), segments, writer, 400_000);
            let (written, _) = world.env().timeout(60 * SECOND, answer).await.unwrap().unwrap();
            written.outcomes.iter().all(|it| matches!(it, Outcome::Mark(Mark { stored: true, .. })))
        };
        rig.deployment.controllers.iter().for_each(|controller| controller.crash());
        world.sleep(5 * SECOND).await;
        assert!(is_stored(&both, 1).await, "it failed though nothing waited");

        let mut waiting = Vec::new();
        for segment in refunds.known_map().segments.repeat(2) {
            waiting.push(send_with(&rig, &peer_at(&rig, relay), segment, 0, 750_000));
            world.sleep(SECOND / 10).await;
        }
        assert!(is_stored(&both[..1], 2).await && is_stored(&both[1..], 2).await, "one failed by itself");
        assert!(is_stored(&both, 3).await, "it was turned away for another stream's sake");
    })
}
