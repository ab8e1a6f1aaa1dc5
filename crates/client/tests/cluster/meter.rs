//! A machine that counts what a client asks of it.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use anabranch_client::{Address, Timestamp};
use anabranch_platform::{Env, Listener, Mailbox, MailboxFor, Platform, Socket};
use async_trait::async_trait;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use tokio::io::{AsyncRead, ReadBuf};

#[derive(Default)]
pub struct Meter {
    timers: AtomicUsize,
    sockets: AtomicUsize,
    connections: AtomicUsize,
    received_bytes: AtomicUsize,
    connect_ms: AtomicUsize,
    drops_datagrams: AtomicBool,
}

impl Meter {
    pub fn on(env: Env) -> (Arc<Self>, Env) {
        let meter = Arc::<Self>::default();
        (meter.clone(), Env::new(Metered(env, meter)))
    }

    /// Ever set.
    pub fn timers(&self) -> usize {
        self.timers.load(Relaxed)
    }

    /// Open now.
    pub fn sockets(&self) -> usize {
        self.sockets.load(Relaxed)
    }

    /// Ever tried.
    pub fn connections(&self) -> usize {
        self.connections.load(Relaxed)
    }

    /// As on a network that is losing packets.
    pub fn slow_connecting_by(&self, span: Duration) {
        self.connect_ms.store(span.as_millis() as usize, Relaxed);
    }

    /// As a firewall would.
    pub fn drop_datagrams(&self) {
        self.drops_datagrams.store(true, Relaxed);
    }

    /// By connections.
    pub fn received_bytes(&self) -> usize {
        self.received_bytes.load(Relaxed)
    }
}

struct Metered(Env, Arc<Meter>);

#[async_trait]
impl Platform for Metered {
    fn now(&self) -> Instant {
        self.0.now()
    }

    fn wall_clock(&self) -> Timestamp {
        self.0.wall_clock()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.1.timers.fetch_add(1, Relaxed);
        self.0.sleep_until(deadline)
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.0.spawn(task).detach();
    }

    fn random(&self) -> u64 {
        self.0.random()
    }

    fn secret(&self) -> u64 {
        self.0.secret()
    }

    fn count(&self, event: &'static str) {
        self.0.count(event);
    }

    async fn connect(&self, address: &Address) -> io::Result<Socket> {
        self.1.connections.fetch_add(1, Relaxed);
        self.0.sleep(Duration::from_millis(self.1.connect_ms.load(Relaxed) as u64)).await;
        let Socket { reader, writer, .. } = self.0.connect(address).await?;
        self.1.sockets.fetch_add(1, Relaxed);
        Ok(Socket::new(Incoming(reader, self.1.clone()), writer))
    }

    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        self.0.listen(address).await
    }

    async fn resolve(&self, address: &Address) -> io::Result<SocketAddr> {
        self.0.resolve(address).await
    }

    fn open_mailbox(&self, purpose: MailboxFor<'_>) -> io::Result<Box<dyn Mailbox>> {
        Ok(Box::new(Filtered(self.0.open_mailbox(purpose)?, self.1.clone())))
    }
}

struct Filtered(Box<dyn Mailbox>, Arc<Meter>);

impl Mailbox for Filtered {
    fn send(&self, to: SocketAddr, datagram: &[u8]) {
        if !self.1.drops_datagrams.load(Relaxed) {
            self.0.send(to, datagram);
        }
    }

    fn take(&self, room: &mut [u8]) -> Option<(usize, SocketAddr)> {
        self.0.take(room)
    }

    fn arrivals(&self) -> io::Result<BoxStream<'static, ()>> {
        self.0.arrivals()
    }
}

struct Incoming(Box<dyn AsyncRead + Send + Unpin>, Arc<Meter>);

impl AsyncRead for Incoming {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = out.filled().len();
        let poll = Pin::new(&mut self.0).poll_read(cx, out);
        self.1.received_bytes.fetch_add(out.filled().len() - before, Relaxed);
        poll
    }
}

impl Drop for Incoming {
    fn drop(&mut self) {
        self.1.sockets.fetch_sub(1, Relaxed);
    }
}
