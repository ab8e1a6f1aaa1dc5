//! A machine that counts what a client asks of it.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use anabranch_client::{Address, Timestamp};
use anabranch_platform::{DatagramRole, DatagramSocket, Env, Listener, Platform, Socket};
use async_trait::async_trait;
use futures::FutureExt;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, ReadBuf};

use super::narrow_link::NarrowLink;

/// What an event costs a network by a connection, for each packet that it costs as a datagram.
const CONNECTION_PACKETS: u32 = 3;
/// A datagram that would queue for longer is dropped.
const LONGEST_QUEUE: Duration = Duration::from_secs(3);
const CRAWL_BYTES: usize = 512;
const CRAWL_PAUSE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Meter {
    timers: AtomicUsize,
    tasks: AtomicUsize,
    sockets: AtomicUsize,
    connections: AtomicUsize,
    received_bytes: AtomicUsize,
    connect_ms: AtomicUsize,
    drops_datagrams: AtomicBool,
    largest_datagram_bytes: Mutex<Option<usize>>,
    datagrams: AtomicUsize,
    answers_to_lose: AtomicUsize,
    crawling_connections: AtomicUsize,
    /// How long each packet occupies the machine's link, and when that is next free.
    link: Mutex<Option<(Duration, Instant)>>,
    narrow_link: OnceLock<Arc<NarrowLink>>,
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

    /// Ever started.
    pub fn tasks(&self) -> usize {
        self.tasks.load(Relaxed)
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

    /// As a tunnel would, which sends no ICMP.
    pub fn drop_datagrams_over(&self, bytes: usize) {
        *self.largest_datagram_bytes.lock() = Some(bytes);
    }

    /// Ever sent.
    pub fn datagrams(&self) -> usize {
        self.datagrams.load(Relaxed)
    }

    /// Loses the next datagrams that arrive, as a full socket buffer would.
    pub fn lose_answers(&self, count: usize) {
        self.answers_to_lose.store(count, Relaxed);
    }

    /// The connections made so far deliver a trickle from now on, as after TCP has backed off. New ones are sound.
    pub fn make_connections_crawl(&self) {
        self.crawling_connections.store(self.connections(), Relaxed);
    }

    /// Datagrams that are sent, and what connections deliver, then share one queue.
    pub fn limit_packets(&self, per_second: u32, now: Instant) {
        let mut link = self.link.lock();
        *link = Some((Duration::from_secs(1) / per_second, link.map_or(now, |(_, free_at)| free_at)));
    }

    /// All connections that are made from now on share this rate, each way.
    pub fn limit_bytes(&self, per_second: u32) {
        self.narrow_link.get_or_init(|| Arc::new(NarrowLink::new(per_second)));
    }

    /// When these packets are through, if the link is limited. A connection's are never dropped for good.
    fn queue(&self, packets: u32, now: Instant) -> Option<Instant> {
        let mut link = self.link.lock();
        let (cost, free_at) = link.as_mut()?;
        let through = now.max(*free_at) + *cost * packets;
        *free_at = through.min(now + LONGEST_QUEUE);
        Some(through)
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
        self.1.tasks.fetch_add(1, Relaxed);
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
        let number = self.1.connections.fetch_add(1, Relaxed);
        self.0.sleep(Duration::from_millis(self.1.connect_ms.load(Relaxed) as u64)).await;
        let socket = self.0.connect(address).await?;
        let Socket { reader, writer, .. } = match self.1.narrow_link.get() {
            Some(link) => link.carry(&self.0, socket),
            None => socket,
        };
        self.1.sockets.fetch_add(1, Relaxed);
        let (env, meter) = (self.0.clone(), self.1.clone());
        Ok(Socket::new(Incoming { reader, env, meter, number, delayed: Vec::new(), delay: None }, writer))
    }

    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        self.0.listen(address).await
    }

    async fn resolve(&self, address: &Address) -> io::Result<SocketAddr> {
        self.0.resolve(address).await
    }

    fn open_datagram_socket(&self, purpose: DatagramRole<'_>) -> io::Result<Box<dyn DatagramSocket>> {
        Ok(Box::new(Filtered(self.0.open_datagram_socket(purpose)?.into(), self.1.clone(), self.0.clone())))
    }
}

struct Filtered(Arc<dyn DatagramSocket>, Arc<Meter>, Env);

impl DatagramSocket for Filtered {
    fn send(&self, to: SocketAddr, datagram: &[u8]) {
        let Self(udp, meter, env) = self;
        meter.datagrams.fetch_add(1, Relaxed);
        match meter.queue(1, env.now()) {
            _ if meter.drops_datagrams.load(Relaxed) => {}
            _ if meter.largest_datagram_bytes.lock().is_some_and(|largest| datagram.len() > largest) => {}
            Some(through) if through > env.now() + LONGEST_QUEUE => {}
            Some(through) => {
                let (udp, datagram) = (udp.clone(), datagram.to_vec());
                env.spawn(env.sleep_until(through).map(move |()| udp.send(to, &datagram))).detach();
            }
            None => udp.send(to, datagram),
        }
    }

    fn take(&self, room: &mut [u8]) -> Option<(usize, SocketAddr)> {
        let is_lost = || self.1.answers_to_lose.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1));
        std::iter::from_fn(|| self.0.take(room)).find(|_| is_lost().is_err())
    }

    fn arrivals(&self) -> io::Result<BoxStream<'static, ()>> {
        self.0.arrivals()
    }
}

struct Incoming {
    reader: Box<dyn AsyncRead + Send + Unpin>,
    env: Env,
    meter: Arc<Meter>,
    /// How many connections were tried before it.
    number: usize,
    delayed: Vec<u8>,
    delay: Option<BoxFuture<'static, ()>>,
}

impl AsyncRead for Incoming {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.delayed.is_empty() {
            let before = out.filled().len();
            ready!(Pin::new(&mut self.reader).poll_read(cx, out))?;
            self.meter.received_bytes.fetch_add(out.filled().len() - before, Relaxed);
            self.delayed = out.filled()[before..].to_vec();
            out.set_filled(before);
            self.delay =
                self.meter.queue(CONNECTION_PACKETS, self.env.now()).map(|at| self.env.sleep_until(at));
        }
        if let Some(delay) = &mut self.delay {
            ready!(delay.poll_unpin(cx));
        }
        let crawls = self.number < self.meter.crawling_connections.load(Relaxed);
        self.delay = crawls.then(|| self.env.sleep(CRAWL_PAUSE));
        let bytes =
            self.delayed.len().min(out.remaining()).min(if crawls { CRAWL_BYTES } else { usize::MAX });
        out.put_slice(self.delayed.drain(..bytes).as_slice());
        Poll::Ready(Ok(()))
    }
}

impl Drop for Incoming {
    fn drop(&mut self) {
        self.meter.sockets.fetch_sub(1, Relaxed);
    }
}
