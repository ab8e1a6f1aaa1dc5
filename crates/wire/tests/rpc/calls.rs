//! Calls with one reply.

use anabranch_model::{Error, ErrorKind};
use anabranch_wire::rpc::{Call, MAX_BODY_BYTES, Method, Peer, Server};
use anabranch_world::Conditions;
use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::rig::{AGES, Ask, CLUSTER, Echo, Rig, SETTINGS, TestCall, serve};

#[test]
fn calls_arrive_in_order_and_replies_find_their_callers_in_any_order() {
    Rig::run(async |rig| {
        let replies: Vec<_> = (0..100).map(|number| rig.peer.call(&Ask(number))).collect();
        let mut asked = Vec::new();
        for number in 0..100 {
            asked.push(rig.next_asked().await);
            assert_eq!(asked.last().unwrap().request.0, number);
        }
        rig.world.rng().shuffle(&mut asked);
        asked.into_iter().for_each(|call| call.responder.reply(&call.request.0));
        assert_eq!(join_all(replies).await, (0..100).map(Ok).collect::<Vec<_>>());
    });
}

#[test]
fn bodies_arrive_whole_however_they_are_cut_up() {
    Rig::run(async |rig| {
        rig.world.set_conditions(Conditions {
            partial_chance: 0.5,
            buffer_bytes: 10_000,
            ..Conditions::default()
        });
        let mut rng = rig.world.rng();
        let mut part = || {
            let mut part = vec![0; [0, 1, 2047, 2048, 20_000][rng.usize(..5)]];
            rng.fill(&mut part);
            Bytes::from(part)
        };
        let bodies = [0, 1, 3, 600, 2].map(|parts| (0..parts).map(|_| part()).collect::<Vec<_>>());
        let replies =
            join_all(bodies.iter().map(|body| rig.peer.call_with(&Echo("head".into()), body))).await;
        for (body, reply) in bodies.iter().zip(replies) {
            assert!(reply == Ok(("head".into(), body.concat().into())));
        }
    });
}

#[test]
fn a_failure_reaches_the_caller_and_a_dropped_responder_leaves_the_outcome_unknown() {
    Rig::run(async |rig| {
        let (failed, dropped) = (rig.peer.call(&Ask(1)), rig.peer.call(&Ask(2)));
        rig.next_asked().await.responder.fail(&Error::NotLeader);
        drop(rig.next_asked().await);
        assert_eq!(failed.await, Err(Error::NotLeader));
        assert!(matches!(dropped.await, Err(Error::Interrupted(_))));
    });
}

#[test]
fn an_oversized_request_or_reply_fails_only_its_own_call() {
    let too_much = vec![Bytes::from(vec![0; MAX_BODY_BYTES / 64]); 65];
    Rig::run(async |rig| {
        let (first, second) = (rig.peer.call(&Ask(1)), rig.peer.call(&Ask(2)));
        assert!(matches!(rig.peer.call_with(&Ask(3), &too_much).await, Err(Error::TooLarge { .. })));
        rig.next_asked().await.responder.reply_with(&1, &too_much);
        rig.next_asked().await.responder.reply(&2);
        assert_eq!(first.await.unwrap_err().kind(), ErrorKind::Unknown, "the request was carried out");
        assert_eq!(second.await, Ok(2));
    });
}

/// A call of some other release or role, whose request is empty.
#[derive(Serialize, Deserialize)]
struct Foreign<const SERVICE: u8, const CALL: u8>;

impl<const SERVICE: u8, const CALL: u8> Call for Foreign<SERVICE, CALL> {
    const METHOD: Method = Method { service: SERVICE, call: CALL };
    type Reply = ();
}

#[test]
fn an_unknown_or_malformed_request_fails_only_its_own_call() {
    Rig::run(async |rig| {
        let waiting = rig.peer.call(&Ask(1));
        let unserved = rig.peer.call(&Foreign::<201, 1>).await.unwrap_err();
        assert!(matches!(unserved, Error::Unreachable { .. }) && rig.peer.is_lost_by(&unserved));
        assert!(unserved.to_string().contains("another kind of node"));
        let unknown = rig.peer.call(&Foreign::<200, 9>).await;
        assert!(matches!(unknown, Err(Error::Invalid(text)) if text.contains("there is no call 200.9")));
        assert!(matches!(rig.peer.call(&Foreign::<200, 2>).await, Err(Error::Malformed(_))));
        rig.next_asked().await.responder.reply(&1);
        assert_eq!(waiting.await, Ok(1));
    });
}

#[test]
fn a_crash_leaves_sent_calls_unknown_and_later_ones_unapplied_and_none_is_repeated() {
    Rig::run(async |rig| {
        let sent = rig.peer.call(&Ask(1));
        let _owed = rig.next_asked().await;
        rig.server.crash();
        assert_eq!(sent.await.unwrap_err().kind(), ErrorKind::Unknown);
        assert_eq!(rig.peer.call(&Ask(2)).await.unwrap_err().kind(), ErrorKind::NotApplied);
        rig.asked = serve(&rig.server).await;
        drop(rig.peer.call(&Ask(3)));
        assert_eq!(rig.next_asked().await.request.0, 3);
    });
}

#[test]
fn a_server_that_is_behind_leaves_further_requests_in_the_socket() {
    let body = [Bytes::from(vec![0; 4 << 20])];
    Rig::run(async |rig| {
        let replies: Vec<_> = (0..20).map(|number| rig.peer.call_with(&Ask(number), &body)).collect();
        rig.world.sleep(AGES).await;
        assert_eq!(rig.asked.len(), 16, "64 MiB");
        for _ in 0..20 {
            rig.next_asked().await.responder.reply(&0);
        }
        assert!(join_all(replies).await.iter().all(Result::is_ok));
    });
}

#[test]
fn a_relay_passes_on_calls_bodies_and_errors() {
    Rig::run(async |rig| {
        let relay = rig.world.node("relay");
        let (env, onward) = (relay.env(), Peer::new(&relay.env(), rig.address.clone(), SETTINGS));
        let server = Server::new(&relay.env(), Some(CLUSTER)).serve_unparsed::<TestCall>(move |call| {
            let onward = onward.clone();
            let forward =
                async move { call.forward(&onward).await.map_err(|(call, error)| call.fail(&error)) };
            env.spawn(forward).detach();
        });
        let _serving = relay.env().spawn(server.run(relay.env().listen(&relay.address(1)).await.unwrap()));
        let peer = Peer::new(&rig.caller.env(), relay.address(1), SETTINGS);

        let echoed = peer.call_with(&Echo("head".into()), &["bo".into(), "dy".into()]).await;
        assert_eq!(echoed, Ok(("head".into(), "body".into())));
        let failed = peer.call(&Ask(1));
        rig.next_asked().await.responder.fail(&Error::NotLeader);
        assert_eq!(failed.await, Err(Error::NotLeader));
        rig.server.pause();
        assert!(
            matches!(peer.call(&Ask(2)).await, Err(Error::ConnectionLost { address, .. }) if address == rig.address)
        );
    });
}
