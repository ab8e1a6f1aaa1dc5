use futures::FutureExt;
use tokio::io::{AsyncWriteExt, DuplexStream};

use super::*;
use crate::rpc::connection_limits::ConnectionLimits;
use crate::rpc::frame::{HEADER_BYTES, Header, Kind};

fn connect() -> (DuplexStream, Inbox) {
    let (caller, server) = tokio::io::duplex(4 << 20);
    (caller, Inbox::new(Box::new(server), Arc::<ConnectionLimits>::default().seat(None, u64::MAX)))
}

fn frame(body_bytes: usize) -> Vec<u8> {
    let mut frame = vec![7; HEADER_BYTES + body_bytes];
    Header::new(Kind::Request, 1).write(&mut frame[..HEADER_BYTES], body_bytes);
    frame
}

#[tokio::test]
async fn an_idle_connection_holds_no_buffer() {
    let (mut caller, mut inbox) = connect();
    for body_bytes in [0, 1000, 30_000, 1 << 20] {
        caller.write_all(&frame(body_bytes)).await.unwrap();
        assert!(inbox.next(drop).await.unwrap().body == vec![7; body_bytes]);
        assert!(inbox.next(drop).now_or_never().is_none());
        assert_eq!((inbox.buffer.capacity(), inbox.charged_bytes), (0, 0));
    }
}

/// On a busy host thousands of connections wait for their turn like this, and would be closed if each counted for a buffer.
#[tokio::test]
async fn a_small_frame_that_waits_behind_another_keeps_only_a_small_buffer() {
    let (mut caller, mut inbox) = connect();
    for first_bytes in [100, 1 << 20] {
        caller.write_all(&[frame(first_bytes), frame(1000)].concat()).await.unwrap();
        inbox.next(drop).await.unwrap();
        assert!(inbox.has_bytes() && inbox.buffer.capacity() <= UNCOUNTED_BYTES);
        assert_eq!(inbox.charged_bytes, 0);
        assert_eq!(inbox.next(drop).await.unwrap().body.len(), 1000);
    }
}

#[tokio::test]
async fn an_unfinished_frame_is_charged_for_its_own_size() {
    for (body_bytes, charged) in [(1000, 0..1), (1 << 20, 1_000_000..1_100_000)] {
        let (mut caller, mut inbox) = connect();
        caller.write_all(&frame(body_bytes)[..100]).await.unwrap();
        assert!(inbox.next(drop).now_or_never().is_none());
        assert!(charged.contains(&inbox.charged_bytes), "{}", inbox.charged_bytes);
    }
}
