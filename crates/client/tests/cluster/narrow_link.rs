//! A link that carries so many bytes a second each way. Its connections take turns, a packet at a time.

use std::sync::Arc;
use std::time::Duration;

use anabranch_platform::{Env, Socket};
use futures::future::select;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Mutex;

const PACKET_BYTES: usize = 1448;
/// A socket takes this much at once, however slowly it sends.
const SOCKET_BYTES: usize = 1 << 20;

pub struct NarrowLink {
    bytes_per_second: u32,
    up: Mutex<()>,
    down: Mutex<()>,
}

impl NarrowLink {
    pub fn new(bytes_per_second: u32) -> Self {
        Self { bytes_per_second, up: Mutex::default(), down: Mutex::default() }
    }

    /// Gives the client's end of a connection that crosses the link.
    pub fn carry(self: &Arc<Self>, env: &Env, far: Socket) -> Socket {
        let (client, near) = tokio::io::duplex(SOCKET_BYTES);
        let ((reader, writer), (from_client, to_client)) = (tokio::io::split(client), tokio::io::split(near));
        let (link, clock) = (self.clone(), env.clone());
        let both_ways = async move {
            let up = Box::pin(link.pass(&clock, &link.up, from_client, far.writer));
            select(up, Box::pin(link.pass(&clock, &link.down, far.reader, to_client))).await;
        };
        env.spawn(both_ways).detach();
        Socket::new(reader, writer)
    }

    async fn pass(
        &self,
        env: &Env,
        way: &Mutex<()>,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) {
        let mut packet = [0; PACKET_BYTES];
        while let Ok(bytes @ 1..) = from.read(&mut packet).await {
            let turn = way.lock().await;
            env.sleep(Duration::from_secs(bytes as u64) / self.bytes_per_second).await;
            drop(turn);
            if to.write_all(&packet[..bytes]).await.is_err() {
                return;
            }
        }
    }
}
