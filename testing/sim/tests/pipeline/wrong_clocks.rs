//! A container remembers for ever the newest stamp that it has forgotten, even one from a clock that was far ahead.

use anabranch_client::Client;
use anabranch_client::Stream;
use anabranch_model::{KeyHash, NewEvent, Retention, Segment, Sequence, StreamSettings, Timestamp, WriterId};
use anabranch_sim::pipeline::Tuning;
use anabranch_wire::calls::events::{Append, Sequenced, Source, Write};
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::World;
use bytes::BytesMut;

use crate::rig::{AGES, Rig, SECOND};

#[test]
fn a_container_whose_clock_was_once_ahead_is_not_starved_by_a_clients_writes_to_others() {
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        tuning.host.marks_for = 8 * SECOND;
        let rig = Rig::start(&world, tuning, 3).await;
        let map = rig.stream.map().await.unwrap();
        let key_in = |segment: usize| {
            (0..).find(|key: &u32| map.segments[segment].range.contains(KeyHash::of(&key.to_le_bytes())))
        };
        let send = async |stream: &Stream, key: u32| rig.send(&mut stream.writer(), key..key + 1, 0).await;
        let (once_ahead, busy) = (key_in(0).unwrap(), key_in(1).unwrap());

        let (hosts, env) = (rig.deployment.hosts(), world.env());
        hosts.iter().for_each(|host| host.node.jump_clock_forward(AGES));
        for _ in 0..2 {
            send(&rig.stream, once_ahead).await.await.unwrap();
        }
        world.sleep(20 * SECOND).await;
        hosts.iter().for_each(|host| host.node.jump_clock_back(AGES));

        let stream = rig.deployment.client().await.stream("payments").await.unwrap();
        let write_later = async {
            world.sleep(SECOND).await;
            env.timeout(10 * SECOND, send(&stream, once_ahead).await).await
        };
        let keep_busy = async {
            loop {
                env.spawn(send(&stream, busy).await).detach();
                world.sleep(SECOND / 1000).await;
            }
        };
        tokio::select! {
            biased;
            saved = write_later => saved.expect("it starved").unwrap(),
            () = keep_busy => {}
        }
        assert!(world.count("append_stale") > 0);
        rig.audit().await;
    });
}

/// A secure host turns away stamps from the future, and a failure brings no better one. Stamps show here by when
/// their marks expire.
#[test]
fn after_a_failure_a_client_no_longer_stamps_by_a_clock_that_has_been_put_back() {
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        tuning.host.marks_for = 8 * SECOND;
        let rig = Rig::start(&world, tuning, 1).await;
        let hosts = rig.deployment.hosts();
        hosts.iter().for_each(|host| host.node.jump_clock_forward(AGES));
        rig.write(1, 0).await.unwrap();
        world.sleep(20 * SECOND).await;
        hosts.iter().for_each(|host| host.node.jump_clock_back(AGES));

        let expiries = world.count("marks_expired");
        rig.client.routes().await.unwrap();
        rig.client.disconnect_for(SECOND);
        rig.write(1, 0).await.unwrap();
        world.sleep(20 * SECOND).await;
        assert!(world.count("marks_expired") > expiries, "the event was stamped an hour ahead");
        assert_eq!(rig.audit().await, 2);
    });
}

#[test]
fn a_retry_can_be_checked_for_as_long_as_is_promised_even_if_the_last_answer_was_slow() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        (tuning.host.marks_for, tuning.host.log.upkeep_interval) = (6 * SECOND, SECOND / 10);
        let (rig, node) = (Rig::start(&world, tuning, 1).await, world.node("terminal"));
        let (host, hosts) = (rig.deployment.hosts().swap_remove(0), rig.deployment.host_addresses());
        let client = Client::connect_with(&node.env(), &hosts, Default::default()).await.unwrap();
        let stream = client.stream("payments").await.unwrap();
        let stall =
            |stalled| rig.deployment.cluster.processes().iter().for_each(|it| it.node.disk().stall(stalled));
        stall(true);
        let slow = rig.send(&mut stream.writer(), 0..1, 0).await;
        world.sleep(4 * SECOND).await;
        stall(false);
        slow.await.unwrap();

        world.cut_one_way(&host.node, &node);
        let unheard = rig.send(&mut stream.writer(), 0..1, 0).await;
        world.sleep(3 * SECOND).await;
        world.heal();
        unheard.await.unwrap();
        assert_eq!(rig.audit().await, 2);
    });
}

#[test]
fn a_quiet_streams_events_expire_though_its_leader_keeps_changing() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 1).await;
        let retention = Retention { age: Some(60 * SECOND), bytes: None };
        rig.stream.configure(StreamSettings { retention, autoscale: None }).await.unwrap();
        rig.write(1, 0).await.unwrap();
        for _ in 0..5 {
            world.sleep(30 * SECOND).await;
            let leader = rig.leader().await;
            leader.crash();
            leader.start();
        }
        assert!(world.count("retention_enforced") > 0);
    });
}

/// Without security there is no other token to turn to.
#[test]
fn a_stamp_from_the_end_of_time_does_not_stop_the_writers_of_an_insecure_cluster() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        tuning.host.marks_for = 8 * SECOND;
        let (rig, env) = (Rig::start(&world, tuning, 1).await, world.env());
        let other = rig.client.create_stream("other", 1, Default::default()).await.unwrap();
        let Segment { id: segment, container, .. } = other.map().await.unwrap().segments[0];
        let address = rig.deployment.host_addresses().swap_remove(0);
        let host = Peer::new(&env, address, PeerSettings { cluster: None, rpc_timeout: AGES });
        for (writer, stamp) in (0..).zip([u64::MAX, u64::MAX - 1000, u64::MAX / 2, u64::MAX].map(Timestamp)) {
            let event = NewEvent { key: b"", payload: Some(b""), headers: &[], time: stamp };
            let event = event.encode_copy(&mut BytesMut::new()).unwrap().encoded().clone();
            let source = Source::Writer(Sequenced {
                writer: WriterId::Anonymous([writer; 16]),
                opening: None,
                previous: Sequence(0),
                first: Sequence(1),
                last: Sequence(1),
                acknowledged: Sequence(0),
                oldest_stamp: stamp,
                newest_stamp: stamp,
            });
            let bytes = event.len() as u32;
            let appends = vec![Append { container, segment, bytes, source, caller: Default::default() }];
            let write = Write { no_relay: true, from_relay: false, max_defer_ms: 0, appends };
            host.call_with(&write, &[event]).await.unwrap();
            for _ in 0..2 {
                world.sleep(20 * SECOND).await;
                rig.deployment.finish("an honest write", rig.write(1, 0)).await;
            }
        }
        assert!(world.count("silent_token_expired") > 0);
    });
}
