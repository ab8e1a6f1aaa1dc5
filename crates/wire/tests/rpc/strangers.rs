//! Whoever breaks the protocol gets a clear error, and harms no other connection.

use anabranch_model::{ClusterId, Error, ErrorKind, Result, codec};
use anabranch_wire::rpc::{MAX_BODY_BYTES, PROTOCOL_VERSION, Peer, PeerSettings};
use anabranch_world::Conditions;
use proptest::collection::vec;
use proptest::prelude::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::raw::{GOODBYE, HEADER_BYTES, HEARTBEAT, HELLO_BYTES, REPLY, REQUEST, frame, hello};
use crate::rig::{AGES, Ask, CLUSTER, RPC_TIMEOUT, Rig, SETTINGS};

fn after_hello(frames: &[u8]) -> Vec<u8> {
    [&hello(PROTOCOL_VERSION, CLUSTER), frames].concat()
}

/// Sends `bytes` and no more to the server, beside a good connection, and gives the server's parting words.
async fn offend_server(rig: &mut Rig, bytes: &[u8]) -> Error {
    let (innocent, call) = (rig.peer.call(&Ask(1)), rig.next_asked().await);
    let mut socket = rig.world.env().connect(&rig.address).await.unwrap();
    socket.writer.write_all(bytes).await.unwrap();
    socket.writer.shutdown().await.unwrap();
    let mut answer = Vec::new();
    socket.reader.read_to_end(&mut answer).await.unwrap();
    call.responder.reply(&1);
    assert_eq!(innocent.await, Ok(1));

    let goodbye = answer.get(HELLO_BYTES + HEADER_BYTES..).expect("the server says why");
    assert_eq!(answer[HELLO_BYTES + 4], GOODBYE);
    codec::decode(goodbye).unwrap()
}

/// Makes a call to a server that answers with `bytes`, and then sends heartbeats for ever.
async fn call_impostor(rig: &Rig, bytes: Vec<u8>) -> Result<u32> {
    let env = rig.world.node("impostor").env();
    let mut listener = env.listen(&"impostor:0".parse().unwrap()).await.unwrap();
    let reply = Peer::new(&rig.caller.env(), listener.address(), SETTINGS).call(&Ask(1));
    let answer = async {
        let mut socket = listener.accept().await.unwrap();
        let mut next = bytes;
        loop {
            socket.writer.write_all(&next).await.ok();
            env.sleep(RPC_TIMEOUT / 4).await;
            next = frame(HEARTBEAT, 0, &[], 0);
        }
    };
    tokio::select! {
        biased;
        reply = reply => reply,
        _ = env.timeout(AGES, answer) => panic!("the call hangs"),
    }
}

#[test]
fn a_stranger_is_told_that_it_speaks_another_protocol() {
    Rig::run(async |rig| {
        let http = b"GET / HTTP/1.1\r\nHost: server\r\n\r\n";
        let (told, found) =
            (offend_server(rig, http).await, call_impostor(rig, http.into()).await.unwrap_err());
        assert!(told.is_refusal() && matches!(found, Error::Unreachable { .. }), "{told}, {found}");
        for error in [told, found] {
            assert!(error.to_string().contains("does not speak Anabranch's"), "{error}");
        }
    });
}

#[test]
fn another_version_is_refused_before_any_call_is_carried_out() {
    Rig::run(async |rig| {
        let newer = PROTOCOL_VERSION + 1;
        let bytes = [hello(newer, CLUSTER), frame(REQUEST, 1, &[1], 0)].concat();
        for error in [offend_server(rig, &bytes).await, call_impostor(rig, bytes).await.unwrap_err()] {
            assert!(matches!(error, Error::WrongVersion { found, .. } if found == newer), "{error}");
        }
        assert!(rig.asked.is_empty());
    });
}

#[test]
fn another_cluster_is_refused_before_any_call_is_carried_out() {
    Rig::run(async |rig| {
        let of =
            |cluster| Peer::new(&rig.caller.env(), rig.address.clone(), PeerSettings { cluster, ..SETTINGS });
        let (foreign, undecided) = (of(Some(ClusterId(8))), of(None));
        let refused = foreign.call(&Ask(1)).await;
        let clusters = format!("belongs to cluster {CLUSTER}, not to cluster {}", ClusterId(8));
        assert!(matches!(refused, Err(Error::Unreachable { reason, .. }) if reason.contains(&clusters)));
        rig.world.sleep(AGES).await;
        drop(undecided.call(&Ask(2)));
        assert_eq!(rig.next_asked().await.request.0, 2);
    });
}

/// The reply is far larger than the socket holds, so it is still queued when the server reads the end.
#[test]
fn a_caller_that_has_finished_sending_still_gets_what_was_queued_for_it() {
    Rig::run(async |rig| {
        const BODY_BYTES: usize = 100_000;
        rig.world.set_conditions(Conditions { buffer_bytes: 8 << 10, ..Conditions::default() });
        let mut socket = rig.world.env().connect(&rig.address).await.unwrap();
        socket.writer.write_all(&after_hello(&frame(REQUEST, 1, &[1], 0))).await.unwrap();
        rig.next_asked().await.responder.reply_with(&1, &[vec![7; BODY_BYTES].into()]);
        socket.writer.shutdown().await.unwrap();
        rig.world.sleep(RPC_TIMEOUT / 10).await;
        let mut answer = Vec::new();
        socket.reader.read_to_end(&mut answer).await.unwrap();
        assert!(
            answer.iter().filter(|byte| **byte == 7).count() >= BODY_BYTES,
            "{} bytes came",
            answer.len()
        );
    });
}

#[test]
fn a_caller_that_never_says_hello_is_sent_away() {
    Rig::run(async |rig| {
        let mut socket = rig.world.env().connect(&rig.address).await.unwrap();
        let mut answer = Vec::new();
        socket.reader.read_to_end(&mut answer).await.unwrap();
        assert!(String::from_utf8_lossy(&answer).contains("no hello arrived"));
    });
}

#[test]
fn an_oversized_frame_is_refused_by_its_header() {
    Rig::run(async |rig| {
        let error =
            offend_server(rig, &after_hello(&frame(REQUEST, 1, &[], MAX_BODY_BYTES as u32 + 1))).await;
        assert!(matches!(error, Error::TooLarge { .. }), "{error}");
        let error = call_impostor(rig, after_hello(&frame(REPLY, 1, &[], u32::MAX))).await.unwrap_err();
        assert!(
            error.kind() == ErrorKind::Unknown && error.to_string().contains("over the limit"),
            "{error}"
        );
    });
}

#[test]
fn a_frame_of_the_wrong_kind_is_malformed() {
    Rig::run(async |rig| {
        for kind in [REPLY, GOODBYE, 99] {
            let error = offend_server(rig, &after_hello(&frame(kind, 1, &[], 0))).await;
            assert!(matches!(error, Error::Malformed(_)), "{error}");
        }
        let error = call_impostor(rig, after_hello(&frame(REQUEST, 1, &[], 0))).await.unwrap_err();
        assert!(error.kind() == ErrorKind::Unknown && error.to_string().contains("malformed"), "{error}");
    });
}

#[test]
fn a_call_id_that_is_used_twice_is_malformed() {
    Rig::run(async |rig| {
        let error = offend_server(rig, &after_hello(&frame(REQUEST, 1, &[1], 0).repeat(2))).await;
        assert!(matches!(error, Error::Malformed(_)), "{error}");
        assert_eq!(rig.asked.len(), 1);
    });
}

fn with_each_bit_flipped(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..8 * bytes.len()).map(|bit| {
        let mut bytes = bytes.to_vec();
        bytes[bit / 8] ^= 1 << (bit % 8);
        bytes
    })
}

#[test]
fn a_request_with_any_bit_flipped_is_not_carried_out() {
    Rig::run(async |rig| {
        for damaged in with_each_bit_flipped(&frame(REQUEST, 1, &[1], 0)) {
            assert!(offend_server(rig, &after_hello(&damaged)).await.is_refusal());
            assert!(rig.asked.is_empty());
        }
    });
}

/// A damaged length must not leave the caller waiting for a frame that heartbeats would take days to fill.
#[test]
fn a_reply_with_any_bit_flipped_fails_its_call() {
    Rig::run(async |rig| {
        let intact = frame(REPLY, 1, &[1], 0);
        assert_eq!(call_impostor(rig, after_hello(&intact)).await, Ok(1));
        for damaged in with_each_bit_flipped(&intact) {
            assert_eq!(
                call_impostor(rig, after_hello(&damaged)).await.unwrap_err().kind(),
                ErrorKind::Unknown
            );
        }
    });
}

/// Frames with good checksums, so that they get past the first check, and anything at all inside.
fn any_frames() -> impl Strategy<Value = Vec<u8>> {
    let any_frame = (0..9u8, 0..4u64, vec(any::<u8>(), 0..4), vec(any::<u8>(), 0..40));
    let encode = |(kind, id, head, body): (_, _, Vec<u8>, Vec<u8>)| {
        [frame(kind, id, &head, body.len() as u32), body].concat()
    };
    vec(any_frame.prop_map(encode), 0..5).prop_map(|frames| frames.concat())
}

proptest! {
    #[test]
    fn no_frames_make_either_side_panic_or_hang(frames in any_frames()) {
        let bytes = after_hello(&[frames, vec![0; HEADER_BYTES]].concat());
        Rig::run(async |rig| {
            let mut socket = rig.world.env().connect(&rig.address).await.unwrap();
            socket.writer.write_all(&bytes).await.unwrap();
            socket.reader.read_to_end(&mut Vec::new()).await.unwrap();
            rig.assert_serving().await;
            call_impostor(rig, bytes.clone()).await.ok();
        });
    }
}
