//! Calls with many replies.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anabranch_model::{Error, ErrorKind};
use anabranch_platform::Task;
use anabranch_wire::rpc::{Call, Method};
use bytes::Bytes;
use futures::StreamExt;
use serde::{Deserialize, Serialize};

use crate::rig::{AGES, Ask, Rig};

const BODY: Bytes = Bytes::from_static(&[0; 10_000]);

/// Answers the next stream with 0, 1, 2 and so on, as fast as it may. The task ends when the caller leaves.
async fn flood(rig: &mut Rig) -> (Arc<AtomicUsize>, Task) {
    let (responder, sent) = (rig.next_asked().await.responder, Arc::new(AtomicUsize::new(0)));
    let count = sent.clone();
    let task = rig.server.env().spawn(async move {
        while responder.ready().await {
            responder.push(&(count.fetch_add(1, Relaxed) as u32), &[BODY]).unwrap();
        }
    });
    (sent, task)
}

#[test]
fn a_reader_that_never_reads_gets_one_window_and_holds_up_no_other_call() {
    Rig::run(async |rig| {
        let mut replies = rig.peer.subscribe(&Ask(0), 95_000);
        let (sent, _flooding) = flood(rig).await;
        rig.world.sleep(AGES).await;
        assert_eq!(sent.load(Relaxed), 10);
        rig.assert_serving().await;
        for number in 0..100 {
            assert_eq!(replies.next().await.unwrap().unwrap().0, number);
            assert!(sent.load(Relaxed) <= number as usize + 11);
        }
    });
}

#[test]
fn a_window_smaller_than_a_reply_still_moves() {
    Rig::run(async |rig| {
        let replies = rig.peer.subscribe(&Ask(0), 0);
        let _flooding = flood(rig).await;
        assert_eq!(replies.take(5).map(|reply| reply.unwrap().0).collect::<Vec<_>>().await, [0, 1, 2, 3, 4]);
    });
}

#[test]
fn a_frozen_reader_with_a_huge_window_costs_the_server_little() {
    Rig::run(async |rig| {
        let _replies = rig.peer.subscribe(&Ask(0), u32::MAX);
        let (sent, _flooding) = flood(rig).await;
        rig.caller.pause();
        rig.world.sleep(AGES).await;
        assert!(sent.load(Relaxed) * BODY.len() < 6 << 20);
    });
}

#[test]
fn a_server_hears_when_its_reader_leaves_or_dies() {
    Rig::run(async |rig| {
        let (dropped, _orphaned) = (rig.peer.subscribe(&Ask(0), 1), rig.peer.subscribe(&Ask(1), 1));
        let ((_, flooding), quiet) = (flood(rig).await, rig.next_asked().await.responder);
        drop(dropped);
        flooding.await;
        assert_eq!(rig.world.env().timeout(AGES, quiet.left()).await, None);
        rig.caller.crash();
        quiet.left().await;
        assert!(!quiet.ready().await);
    });
}

#[test]
fn only_a_stream_that_was_ended_ends_without_an_error() {
    Rig::run(async |rig| {
        let streams = [(); 3].map(|()| rig.peer.subscribe(&Ask(0), 1000));
        let [ended, dropped, broken] =
            [rig.next_asked().await, rig.next_asked().await, rig.next_asked().await];
        for call in [&ended, &dropped, &broken] {
            call.responder.push(&1, &[]).unwrap();
        }
        ended.responder.end();
        drop(dropped);
        rig.assert_serving().await;
        rig.peer.disconnect();
        let unknown = vec![Ok(1), Err(ErrorKind::Unknown)];
        for (replies, expected) in streams.into_iter().zip([vec![Ok(1)], unknown.clone(), unknown]) {
            let replies = replies.map(|reply| reply.map(|reply| reply.0).map_err(|error| error.kind()));
            assert_eq!(replies.collect::<Vec<_>>().await, expected);
        }
    });
}

/// [`Ask`] as made by a release that can read only the replies 0 and 1.
#[derive(Serialize, Deserialize)]
struct AskYesOrNo(u32);

impl Call for AskYesOrNo {
    const METHOD: Method = Ask::METHOD;
    type Reply = bool;
}

#[test]
fn an_unreadable_reply_ends_its_stream_rather_than_leave_a_gap() {
    Rig::run(async |rig| {
        let mut replies = rig.peer.subscribe(&AskYesOrNo(0), 1000);
        let responder = rig.next_asked().await.responder;
        [2, 1].iter().for_each(|reply| responder.push(reply, &[]).unwrap());
        assert!(matches!(replies.next().await, Some(Err(Error::Interrupted(_)))));
        assert_eq!(replies.next().await, None);
        responder.left().await;
    });
}
