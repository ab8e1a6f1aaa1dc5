//! Telling a dead server from a slow one, and from one's own absence.

use std::time::Duration;

use anabranch_model::{Error, ErrorKind, codec};
use anabranch_wire::rpc::PROTOCOL_VERSION;
use anabranch_world::Conditions;
use bytes::Bytes;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::raw::{HEADER_BYTES, HELLO_BYTES, REQUEST, frame, hello};
use crate::rig::{AGES, Ask, CLUSTER, Echo, RPC_TIMEOUT, Rig};

const LATENCY: Duration = Duration::from_millis(1);

#[test]
fn a_server_that_freezes_is_cut_off_or_loses_power_is_found_out_within_patience_and_a_tick() {
    let faults: [fn(&Rig); 3] = [
        |rig| rig.server.pause(),
        |rig| rig.world.cut(&rig.caller, &rig.server),
        |rig| rig.server.lose_power(),
    ];
    for fault in faults {
        Rig::run(async |rig| {
            let reply = rig.peer.call(&Ask(1));
            let _owed = rig.next_asked().await;
            rig.world.sleep(RPC_TIMEOUT.mul_f64(2.0 * rig.world.rng().f64())).await;
            fault(rig);
            let struck = rig.world.elapsed();
            assert!(matches!(reply.await, Err(Error::ConnectionLost { .. })));
            let took = rig.world.elapsed() - struck;
            assert!((RPC_TIMEOUT / 2..RPC_TIMEOUT * 5 / 4 + LATENCY).contains(&took), "{took:?}");
        });
    }
}

#[test]
fn a_server_that_never_takes_the_connection_has_applied_nothing() {
    Rig::run(async |rig| {
        rig.world.cut(&rig.caller, &rig.server);
        assert_eq!(rig.peer.call(&Ask(1)).await.unwrap_err().kind(), ErrorKind::NotApplied);
        assert!(rig.world.elapsed() < RPC_TIMEOUT + LATENCY);
        rig.world.heal();
        rig.assert_serving().await;
        assert!(rig.asked.is_empty());
    });
}

#[test]
fn a_slow_answer_is_waited_for_even_through_a_short_freeze() {
    Rig::run(async |rig| {
        let reply = rig.peer.call(&Ask(1));
        let call = rig.next_asked().await;
        for _ in 0..50 {
            rig.world.sleep(RPC_TIMEOUT.mul_f64(0.5 + rig.world.rng().f64())).await;
            rig.server.pause();
            rig.world.sleep(RPC_TIMEOUT / 3).await;
            rig.server.resume();
        }
        call.responder.reply(&1);
        assert_eq!(reply.await, Ok(1));
    });
}

#[test]
fn a_call_at_leisure_is_waited_for_and_a_freeze_is_found_out_late_unless_another_call_waits_too() {
    for (is_alone, patiences) in [(true, 6.0..8.5), (false, 0.5..1.3)] {
        Rig::run(async |rig| {
            let mut reply = rig.peer.call_deferrable(&Ask(1), &[]);
            let _owed = rig.next_asked().await;
            rig.world.sleep(RPC_TIMEOUT.mul_f64(30.0 + 2.0 * rig.world.rng().f64())).await;
            let _other = (!is_alone).then(|| rig.peer.call(&Ask(2)));
            assert!(rig.world.env().timeout(5 * RPC_TIMEOUT, &mut reply).await.is_none());
            rig.server.pause();
            let struck = rig.world.elapsed();
            assert!(matches!(reply.await, Err(Error::ConnectionLost { .. })));
            let took = (rig.world.elapsed() - struck).div_duration_f64(RPC_TIMEOUT);
            assert!(patiences.contains(&took), "{took}");
        });
    }
}

#[test]
fn a_large_call_on_a_slow_link_is_waited_for() {
    Rig::run(async |rig| {
        rig.world.set_conditions(Conditions {
            latency: RPC_TIMEOUT / 10,
            buffer_bytes: 1000,
            ..Conditions::default()
        });
        let body = Bytes::from(vec![1; 200_000]);
        let reply = rig.peer.call_with(&Echo(String::new()), std::slice::from_ref(&body)).await;
        assert!(reply.unwrap().1 == body);
        assert!(rig.world.elapsed() > 10 * RPC_TIMEOUT);
    });
}

#[test]
fn a_caller_that_was_paused_condemns_no_one() {
    Rig::run(async |rig| {
        let reply = rig.peer.call(&Ask(1));
        let call = rig.next_asked().await;
        // With the server paused too, no heartbeats are waiting when the caller wakes.
        rig.caller.pause();
        rig.server.pause();
        rig.world.sleep(AGES).await;
        rig.caller.resume();
        rig.world.sleep(RPC_TIMEOUT / 2).await;
        rig.server.resume();
        call.responder.reply(&1);
        assert_eq!(reply.await, Ok(1));
    });
}

#[test]
fn an_idle_connection_wakes_no_one() {
    Rig::run(async |rig| {
        rig.assert_serving().await;
        rig.world.sleep(2 * RPC_TIMEOUT).await;
        let polls = rig.world.polls();
        rig.world.sleep(AGES).await;
        assert_eq!(rig.world.polls(), polls + 1, "only this test's own");
        rig.assert_serving().await;
    });
}

#[test]
fn no_heartbeat_follows_the_last_answer() {
    Rig::run(async |rig| {
        let mut socket = rig.world.env().connect(&rig.address).await.unwrap();
        socket.writer.write_all(&hello(PROTOCOL_VERSION, CLUSTER)).await.unwrap();
        let (one, mut heard) = (codec::encode(&1_u32), Vec::new());
        for id in 1..=3 {
            socket.writer.write_all(&frame(REQUEST, id, &one, 0)).await.unwrap();
            rig.next_asked().await.responder.reply(&1);
            rig.world.sleep(AGES).await;
        }
        socket.writer.shutdown().await.unwrap();
        socket.reader.read_to_end(&mut heard).await.unwrap();
        assert_eq!(heard.len(), HELLO_BYTES + 3 * (HEADER_BYTES + one.len()));
    });
}
