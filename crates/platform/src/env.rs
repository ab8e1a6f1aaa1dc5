//! What a node may ask of its machine.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::{Address, Build, Timestamp};
use async_trait::async_trait;
use futures::future::{BoxFuture, Either, select};

use crate::confine::confine;
use crate::handshakes::Handshakes;
use crate::isolated::Isolated;
use crate::{
    Caller, ClusterLevel, DatagramRole, DatagramSocket, Listener, Metrics, Priority, Shard, Socket, Task,
    TlsLayer, threads,
};

/// As good as for ever. A span may come from a caller, and one that overflowed the clock would stop the node.
const LONGEST_SLEEP: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

/// A real or simulated machine. Its methods are described on [`Env`].
#[async_trait]
pub trait Platform: Send + Sync + 'static {
    fn now(&self) -> Instant;
    fn wall_clock(&self) -> Timestamp;
    fn cpu_time(&self) -> Duration {
        Duration::ZERO
    }
    fn awake_for(&self) -> Duration {
        Duration::ZERO
    }
    fn forgo_naps(&self) {}
    fn descriptor_limit(&self) -> Option<u64> {
        None
    }
    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()>;
    fn sleep_exactly_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.sleep_until(deadline)
    }
    fn sleep_lazily_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.sleep_until(deadline)
    }
    /// When a sleep of `span` that begins now should end. See [`Env::sleep_roughly`].
    fn rough_deadline(&self, span: Duration) -> Instant {
        self.now() + span
    }
    fn spawn(&self, task: BoxFuture<'static, ()>);
    fn spawn_ahead(&self, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }
    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }
    fn thread(&self) -> usize {
        threads::index()
    }
    fn threads(&self) -> usize {
        1
    }
    /// `None` with one thread.
    fn new_shard(&self, _: Priority) -> Option<Arc<dyn Shard>> {
        None
    }
    fn random(&self) -> u64;
    fn secret(&self) -> u64;
    fn count(&self, event: &'static str);
    fn confines_panics(&self) -> bool {
        false
    }
    async fn connect(&self, address: &Address) -> io::Result<Socket>;
    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>>;
    async fn resolve(&self, address: &Address) -> io::Result<SocketAddr>;
    fn resolved_since(&self, _address: &Address, _since: Instant) -> Option<SocketAddr> {
        None
    }
    fn open_datagram_socket(&self, purpose: DatagramRole<'_>) -> io::Result<Box<dyn DatagramSocket>>;
}

/// It is one pointer, since busy paths clone it, and every count that threads share is dear.
#[derive(Clone)]
pub struct Env(Arc<Parts>);

#[derive(Clone)]
struct Parts {
    platform: Arc<dyn Platform>,
    metrics: Arc<Metrics>,
    tls_layer: Option<Arc<dyn TlsLayer>>,
    handshakes: Arc<Handshakes>,
    level: Arc<ClusterLevel>,
    shard: Option<Arc<dyn Shard>>,
}

impl Env {
    pub fn new(platform: impl Platform) -> Self {
        Self(Arc::new(Parts {
            platform: Arc::new(platform),
            metrics: Arc::default(),
            tls_layer: None,
            handshakes: Arc::default(),
            level: Arc::new(ClusterLevel::new(Build::THIS)),
            shard: None,
        }))
    }

    fn with(&self, change: impl FnOnce(&mut Parts)) -> Self {
        let mut parts = Parts::clone(&self.0);
        change(&mut parts);
        Self(Arc::new(parts))
    }

    pub(crate) fn handshakes(&self) -> &Arc<Handshakes> {
        &self.0.handshakes
    }

    /// The same machine, with every socket that it connects or admits behind `tls_layer`, if there is one.
    #[must_use]
    pub fn with_tls(&self, tls_layer: Option<impl TlsLayer>) -> Self {
        tls_layer.map_or_else(
            || self.clone(),
            |tls_layer| self.with(|it| it.tls_layer = Some(Arc::new(tls_layer))),
        )
    }

    /// The same machine, whose tasks are a new [`Shard`]. Those of the first `Env` stay on the main thread.
    #[must_use]
    pub fn shard(&self, priority: Priority) -> Self {
        self.with(|it| it.shard = self.0.platform.new_shard(priority))
    }

    /// Another shard of the same priority, if this is one.
    #[must_use]
    pub fn sibling(&self) -> Self {
        self.0.shard.as_ref().map_or_else(|| self.clone(), |shard| self.shard(shard.priority()))
    }

    pub(crate) fn threads(&self) -> usize {
        self.0.platform.threads()
    }

    /// Which of the threads for shards is calling. It is under [`MOST_THREADS`](crate::MOST_THREADS), and 0 for any other.
    pub fn thread(&self) -> usize {
        self.0.platform.thread()
    }

    /// The same, for a part of the other's node. What it counts is among the other's metrics, and it has the other's level.
    #[must_use]
    pub fn reporting_with(&self, other: &Self) -> Self {
        self.with(|it| (it.metrics, it.level) = (other.0.metrics.clone(), other.0.level.clone()))
    }

    /// The same machine, as if it had just started another build. It is for tests of upgrades.
    #[must_use]
    pub fn as_build(&self, build: Build) -> Self {
        self.with(|it| it.level = Arc::new(ClusterLevel::new(build)))
    }

    /// The same machine without TLS, on a new network that lies wholly within this process.
    #[must_use]
    pub fn isolated(&self) -> Self {
        Self::new(Isolated::new(self.0.platform.clone()))
    }

    pub fn level(&self) -> &Arc<ClusterLevel> {
        &self.0.level
    }

    pub fn tls_layer(&self) -> Option<&dyn TlsLayer> {
        self.0.tls_layer.as_deref()
    }

    pub fn is_secure(&self) -> bool {
        self.0.tls_layer.is_some()
    }

    /// Never goes back.
    pub fn now(&self) -> Instant {
        self.0.platform.now()
    }

    /// May jump either way.
    pub fn wall_clock(&self) -> Timestamp {
        self.0.platform.wall_clock()
    }

    /// What the calling thread has used, or the whole process if that has several threads for its shards.
    /// Work takes none in the simulator.
    pub fn cpu_time(&self) -> Duration {
        self.0.platform.cpu_time()
    }

    /// How long the calling thread has now gone without rest, or all that bulk work could use if that is longer. It is zero
    /// unless the runtime [says](crate::nap::when_busy).
    pub fn awake_for(&self) -> Duration {
        self.0.platform.awake_for()
    }

    /// Says that the node is serving work to which half a millisecond matters. For a while, its threads then let
    /// nothing pile up to save wake-ups.
    pub fn forgo_naps(&self) {
        self.0.platform.forgo_naps();
    }

    /// How many sockets and files the process may have open.
    pub fn descriptor_limit(&self) -> Option<u64> {
        self.0.platform.descriptor_limit()
    }

    pub fn sleep(&self, span: Duration) -> BoxFuture<'static, ()> {
        self.sleep_until(self.now() + span.min(LONGEST_SLEEP))
    }

    pub fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.0.platform.sleep_until(deadline)
    }

    /// For periodic work. It may end up to 100 ms early or late, so as to share a wake-up with the process's other such
    /// timers. Wake-ups are most of what an idle node costs. In a loop, the errors do not add up.
    pub fn sleep_roughly(&self, span: Duration) -> BoxFuture<'static, ()> {
        self.sleep_until(self.rough_deadline(span))
    }

    /// When [`Env::sleep_roughly`] would end.
    pub fn rough_deadline(&self, span: Duration) -> Instant {
        self.0.platform.rough_deadline(span.min(LONGEST_SLEEP))
    }

    /// For bulk work. It may end a quarter late, but at most 10 ms, so as to follow other work and cost no wake-up.
    pub fn sleep_lazily(&self, span: Duration) -> BoxFuture<'static, ()> {
        self.0.platform.sleep_lazily_until(self.now() + span.min(LONGEST_SLEEP))
    }

    /// For nodes that must act together. It shares no wake-up with other timers, and may cost one even if dropped.
    pub fn sleep_exactly_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.0.platform.sleep_exactly_until(deadline)
    }

    /// Gives `work` up, with `None`, if it takes longer than `limit`.
    pub async fn timeout<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        match select(pin!(work), self.sleep(limit)).await {
            Either::Left((output, _)) => Some(output),
            Either::Right(_) => None,
        }
    }

    /// As [`Env::timeout`], for periodic work that an event may bring forward. See [`Env::sleep_roughly`].
    pub async fn timeout_roughly<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        self.timeout(self.rough_deadline(limit).saturating_duration_since(self.now()), work).await
    }

    pub fn spawn<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> Task<T> {
        self.spawn_in(self.0.shard.clone(), work)
    }

    /// As [`Env::spawn`], but in the calling task's shard.
    pub fn spawn_here<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> Task<T> {
        self.spawn_in(threads::current_shard(), work)
    }

    fn spawn_in<T: Send + 'static>(
        &self,
        shard: Option<Arc<dyn Shard>>,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let (task, run) = Task::wrap(work);
        match shard {
            Some(shard) => shard.spawn(run),
            None => self.0.platform.spawn(run),
        }
        task
    }

    /// As [`Env::spawn`], for one of the few small tasks that must not wait behind a busy node's backlog.
    pub fn spawn_ahead<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> Task<T> {
        let (task, run) = Task::wrap(work);
        self.0.platform.spawn_ahead(run);
        task
    }

    /// Does a long computation on a thread that runs no tasks, so that it delays none. Callers bound how many they have
    /// under way. The simulator does it on the spot.
    pub async fn offload<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (task, run) = Task::wrap(async move { work() });
        self.0.platform.offload(Box::new(move || _ = futures::FutureExt::now_or_never(run)));
        task.await
    }

    /// Good for identities and jitter, but not for secrets.
    pub fn random(&self) -> u64 {
        self.0.platform.random()
    }

    /// Anything from 0 to 1, evenly.
    pub fn random_fraction(&self) -> f64 {
        self.random() as f64 / u64::MAX as f64
    }

    /// Cannot be guessed, except in the simulator.
    pub fn secret(&self) -> u64 {
        self.0.platform.secret()
    }

    /// Counts an uncommon event, such as `"ledger_rolled"`. The simulator uses these to see which paths it reached,
    /// and each is a metric.
    pub fn count(&self, event: &'static str) {
        self.0.metrics.count(event);
        self.0.platform.count(event);
    }

    /// Runs `work`, and returns the message of its panic, if it has one. The caller must then throw away all that
    /// `work` could change. In the simulator the panic ends the run, unless the scenario expects it.
    pub fn confine<T>(&self, work: impl FnOnce() -> T) -> Result<T, String> {
        confine(work).inspect_err(|message| assert!(self.0.platform.confines_panics(), "{message}"))
    }

    pub fn metrics(&self) -> &Arc<Metrics> {
        &self.0.metrics
    }

    pub async fn connect(&self, address: &Address) -> io::Result<Socket> {
        let socket = self.0.platform.connect(address).await?;
        match &self.0.tls_layer {
            Some(tls_layer) => tls_layer.connect(socket, address).await,
            None => Ok(socket),
        }
    }

    /// See [`TlsLayer::connect_to_other_program`].
    pub async fn connect_to_other_program(&self, address: &Address) -> io::Result<Socket> {
        let socket = self.0.platform.connect(address).await?;
        match &self.0.tls_layer {
            Some(tls_layer) => tls_layer.connect_to_other_program(socket, address).await,
            None => Ok(socket),
        }
    }

    /// Finds out who is calling on an accepted socket. It takes as long as the caller likes.
    pub async fn admit(&self, socket: Socket) -> io::Result<(Socket, Caller)> {
        match &self.0.tls_layer {
            Some(tls_layer) => {
                let (damper, peer) = (socket.damper.clone(), socket.peer);
                let (socket, caller) = self.pace_handshake(peer, tls_layer.accept(socket)).await?;
                Ok((Socket { damper, peer, ..socket }, caller))
            }
            None => Ok((socket, Caller::Anyone)),
        }
    }

    pub async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        self.0.platform.listen(address).await
    }

    pub async fn resolve(&self, address: &Address) -> io::Result<SocketAddr> {
        self.0.platform.resolve(address).await
    }

    /// What [`Env::resolve`] has given anyone in this process from `since` on, or would give at once.
    pub fn resolved_since(&self, address: &Address, since: Instant) -> Option<SocketAddr> {
        self.0.platform.resolved_since(address, since)
    }

    /// No TLS layer covers it, so in a secure cluster whoever opens one must encrypt what it sends.
    pub fn open_datagram_socket(&self, purpose: DatagramRole<'_>) -> io::Result<Box<dyn DatagramSocket>> {
        self.0.platform.open_datagram_socket(purpose)
    }
}
