//! The calling side.
//!
//! A peer connects when it is first called, and again at the first call after a failure. It never repeats a
//! call, since only the caller knows whether that is safe. The caller also bounds how much it has outstanding.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anabranch_model::{Address, BootId, ClusterId, Error, NodeName, Result};
use anabranch_platform::{Env, Task};
use bytes::Bytes;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot};

use super::connection::{CallerRole, Connection, Greeting, Progress, Waiter};
use super::frame::{CallId, Header, Kind};
use super::outbox::Head;
use super::replies::{Replies, Reply, ReplyFrame};
use super::{Call, Method, OwnRegistration, Registration};
use crate::protocol::Protocol;

/// Boots are drawn at random, so none is this.
const NO_BOOT: BootId = BootId(u64::MAX);

#[derive(Clone, Copy, Debug)]
pub struct PeerSettings {
    /// The cluster that the other end must belong to, if the caller knows it.
    pub cluster: Option<ClusterId>,
    /// How long a server that owes an answer may be silent before its calls fail. Noticing may take a quarter longer.
    pub rpc_timeout: Duration,
}

/// The one cluster that some peers may talk to. If it is not known at first, it is that of the first server that
/// greets any of them. Calls that are made before then may reach any cluster, so they must change nothing.
pub type ClusterPin = Arc<OnceLock<ClusterId>>;

/// A server to call. Clones share one connection, which closes when they and their calls are all gone.
#[derive(Clone)]
pub struct Peer(Arc<PeerState>);

struct PeerState {
    env: Env,
    address: Address,
    settings: PeerSettings,
    boot: Mutex<Option<BootId>>,
    caller: OnceLock<CallerRole>,
    protocol: OnceLock<Protocol>,
    pin: Option<ClusterPin>,
    stretch: Arc<AtomicU32>,
    connection: Mutex<Option<(Arc<Connection>, Task)>>,
    connections_opened: AtomicU64,
    duties: [tokio::sync::Mutex<()>; 3],
}

/// What one of the calls that wait on a connection does for them all, so that the others need no timers.
#[derive(Clone, Copy)]
pub enum Duty {
    CheckConnection,
    WatchRoutes,
    /// For the calls that cannot be relayed.
    WatchOwners,
}

impl Peer {
    pub fn new(env: &Env, address: Address, settings: PeerSettings) -> Self {
        Self::with_pin(env, address, settings, None)
    }

    pub fn pinned(env: &Env, address: Address, rpc_timeout: Duration, pin: &ClusterPin) -> Self {
        Self::with_pin(env, address, PeerSettings { cluster: None, rpc_timeout }, Some(pin.clone()))
    }

    fn with_pin(env: &Env, address: Address, settings: PeerSettings, pin: Option<ClusterPin>) -> Self {
        let (stretch, connection) = (Arc::new(AtomicU32::new(1)), Mutex::default());
        Self(Arc::new(PeerState {
            env: env.clone(),
            address,
            settings,
            pin,
            boot: Mutex::default(),
            caller: OnceLock::new(),
            protocol: OnceLock::new(),
            stretch,
            connection,
            connections_opened: AtomicU64::new(0),
            duties: Default::default(),
        }))
    }

    /// The same server, by a connection of its own. One that has lost packets may wait for seconds before it sends again.
    pub fn afresh(&self) -> Self {
        let PeerState { env, address, settings, boot, caller, pin, .. } = &*self.0;
        let fresh = Self::with_pin(env, address.clone(), *settings, pin.clone());
        *fresh.0.boot.lock() = *boot.lock();
        fresh.0.caller.get_or_init(|| caller.get().copied().unwrap_or_default());
        fresh
    }

    /// From its next connection on, only this boot of a node takes its calls.
    pub fn expect_boot(&self, boot: BootId) -> &Self {
        *self.0.boot.lock() = Some(boot);
        self
    }

    /// From its next connection on, only a node whose registry lists `caller` takes its calls.
    pub fn call_as(&self, caller: Registration) -> &Self {
        self.0.caller.get_or_init(|| CallerRole::Node(Some(caller)));
        self
    }

    /// Speaks as another build would. It is for tests of upgrades.
    pub fn speak(&self, protocol: Protocol) -> &Self {
        self.0.protocol.get_or_init(|| protocol);
        self
    }

    /// For a node's calls that could do no harm in a copy of the cluster, and so need not wait for a look at the registry.
    pub fn call_as_any_node(&self) -> &Self {
        self.0.caller.get_or_init(|| CallerRole::Node(None));
        self
    }

    /// From now on, for calls in flight too, the server may be silent for this many patiences.
    pub fn set_timeout_factor(&self, times: u32) {
        self.0.stretch.store(times.max(1), Relaxed);
    }

    /// As it has been stretched.
    pub fn timeout(&self) -> Duration {
        self.0.settings.rpc_timeout * self.0.stretch.load(Relaxed)
    }

    /// Whether its latest connection has got through to the server.
    pub fn has_connected(&self) -> bool {
        self.0.connection.lock().as_ref().is_some_and(|(connection, _)| connection.has_connected())
    }

    /// Whether the server has greeted its latest connection in the last release's protocol.
    pub fn has_older_server(&self) -> bool {
        self.0.connection.lock().as_ref().is_some_and(|(connection, _)| connection.has_older_server())
    }

    /// Whether it has an open connection, on which no call is waiting.
    pub fn is_idle(&self) -> bool {
        self.0.connection.lock().as_ref().is_some_and(|(connection, _)| connection.is_idle())
    }

    /// Whether any call that is waiting has just had [`Responder::backpressure_signal`](super::Responder::backpressure_signal).
    pub fn is_under_backpressure(&self) -> bool {
        self.0
            .connection
            .lock()
            .as_ref()
            .is_some_and(|(connection, _)| connection.is_under_backpressure(self.0.env.now()))
    }

    /// Waits until no other caller has the duty.
    pub async fn take_duty(&self, duty: Duty) -> impl Send + '_ {
        self.0.duties[duty as usize].lock().await
    }

    /// Whether part of a reply has arrived, and the rest has not.
    pub fn is_mid_frame(&self) -> bool {
        self.0.connection.lock().as_ref().is_some_and(|(connection, _)| connection.is_mid_frame.load(Relaxed))
    }

    /// Whether the connection has been silent for longer than even a deferrable call's heartbeats are apart.
    pub fn has_missed_heartbeat(&self) -> bool {
        self.0.connection.lock().as_ref().is_some_and(|(it, _)| it.has_missed_heartbeat.load(Relaxed))
    }

    /// Numbers the connection that the next call would take. It rises whenever one ends.
    pub fn connection_number(&self) -> u64 {
        let slot = self.0.connection.lock();
        let is_open = slot.as_ref().is_some_and(|(connection, _)| !connection.is_closed());
        self.0.connections_opened.load(Relaxed) - u64::from(is_open)
    }

    /// How much of its calls this process still holds, since the socket has not taken it.
    pub fn unsent_bytes(&self) -> usize {
        self.0.connection.lock().as_ref().map_or(0, |(connection, _)| connection.unsent_bytes())
    }

    /// That of the connection which is open, so it starts again with the next.
    pub fn progress(&self) -> Progress {
        let slot = self.0.connection.lock();
        slot.as_ref().filter(|(it, _)| !it.is_closed()).map(|(it, _)| it.progress()).unwrap_or_default()
    }

    pub fn shares_connection_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub fn address(&self) -> &Address {
        &self.0.address
    }

    /// Whether a call's error means that this server was lost, and not that it passed on the loss of another.
    pub fn is_lost_by(&self, error: &Error) -> bool {
        matches!(error, Error::Unreachable { address, .. } | Error::ConnectionLost { address, .. } if address == self.address())
    }

    /// Whether a call that `took` so long was slow. A loss that is slow is a silence, where a prompt one is a closed port.
    pub fn is_slow(&self, took: Duration) -> bool {
        took > self.0.settings.rpc_timeout / 2
    }

    /// Sends `request` now, whether or not the reply is awaited.
    pub fn call<C: Call>(
        &self,
        request: &C,
    ) -> impl Future<Output = Result<C::Reply>> + Send + Unpin + use<C> {
        self.call_with(request, &[]).map(|reply| reply.map(|(reply, _)| reply))
    }

    /// As [`Peer::call`], with a body each way. The parts of `body` arrive joined.
    pub fn call_with<C: Call>(&self, request: &C, body: &[Bytes]) -> Reply<C> {
        Reply::new(self.call_unparsed(C::METHOD, Head::Message(request), body))
    }

    /// For a call that the server may keep for seconds. That costs few heartbeats, and a silent server is noticed
    /// late, unless another call is waiting too.
    pub fn call_deferrable<C: Call>(&self, request: &C, body: &[Bytes]) -> Reply<C> {
        Reply::new(self.call_once(
            Header { is_deferrable: true, ..request_for(C::METHOD) },
            Head::Message(request),
            body,
        ))
    }

    /// For a call that may take much work. It is a stream of one reply, so the server hears if this is dropped.
    pub fn call_while_wanted<C: Call>(&self, request: &C) -> impl Future<Output = Result<C::Reply>> + use<C> {
        let unanswered = || Err(Error::Interrupted("a call ended without a reply".into()));
        let first = self.subscribe(request, u32::MAX).into_future();
        first.map(move |(reply, _)| reply.unwrap_or_else(unanswered).map(|(reply, _)| reply))
    }

    /// Asks for a stream of replies. The server sends another only while fewer than `window_bytes` are unread.
    pub fn subscribe<C: Call>(&self, request: &C, window_bytes: u32) -> Replies<C> {
        self.subscribe_with(request, &[], window_bytes)
    }

    pub fn subscribe_with<C: Call>(&self, request: &C, body: &[Bytes], window_bytes: u32) -> Replies<C> {
        self.start_stream(request_for(C::METHOD), request, body, window_bytes)
    }

    /// For a stream that may be quiet for long. See [`Peer::call_deferrable`].
    pub fn subscribe_deferrable<C: Call>(&self, request: &C, window_bytes: u32) -> Replies<C> {
        self.start_stream(
            Header { is_deferrable: true, ..request_for(C::METHOD) },
            request,
            &[],
            window_bytes,
        )
    }

    fn start_stream<C: Call>(
        &self,
        header: Header,
        request: &C,
        body: &[Bytes],
        window_bytes: u32,
    ) -> Replies<C> {
        let window_bytes = window_bytes.max(1);
        let (sender, frames) = mpsc::unbounded_channel();
        let (connection, id) = self.start(
            Header { credit_bytes: window_bytes, ..header },
            Head::Message(request),
            body,
            Waiter::Stream(sender),
        );
        Replies::new(self.clone(), connection, id, frames, window_bytes)
    }

    /// Breaks the connection, as a network might. Calls in flight fail, and the next one connects again.
    pub fn disconnect(&self) {
        if let Some((connection, _task)) = self.0.connection.lock().take() {
            connection
                .close(&Error::ConnectionLost { address: self.0.address.clone(), reason: "dropped".into() });
        }
    }

    pub(super) fn call_unparsed(&self, method: Method, head: Head, body: &[Bytes]) -> ReplyFrame {
        self.call_once(request_for(method), head, body)
    }

    fn call_once(&self, request: Header, head: Head, body: &[Bytes]) -> ReplyFrame {
        let (sender, frame) = oneshot::channel();
        self.start(request, head, body, Waiter::Once(sender));
        ReplyFrame::new(self.clone(), frame)
    }

    fn start(
        &self,
        request: Header,
        head: Head,
        body: &[Bytes],
        waiter: Waiter,
    ) -> (Arc<Connection>, CallId) {
        let PeerState { env, address, settings, boot, caller, pin, stretch, connection, .. } = &*self.0;
        let mut slot = connection.lock();
        let cluster = settings.cluster.or_else(|| pin.as_ref()?.get().copied());
        if let Some((early, _)) =
            slot.as_ref().filter(|(it, _)| cluster.is_some() && !it.is_cluster_checked())
        {
            let reason = "it was opened before the cluster was known".into();
            early.close(&Error::ConnectionLost { address: address.clone(), reason });
        }
        slot.take_if(|(connection, _)| connection.is_closed());
        let (connection, _) = slot.get_or_insert_with(|| {
            self.0.connections_opened.fetch_add(1, Relaxed);
            let settings = PeerSettings { cluster, ..*settings };
            let (boot, caller) = (*boot.lock(), caller.get().copied().unwrap_or_default());
            let greeting =
                Greeting { protocol: *self.0.protocol.get_or_init(Protocol::of_this_build), boot, caller };
            Connection::open(env, address.clone(), settings, greeting, pin.clone(), stretch.clone())
        });
        (connection.clone(), connection.start(request, head, body, waiter))
    }
}

/// The connection gives it its id.
fn request_for(method: Method) -> Header {
    Header { method, ..Header::new(Kind::Request, 0) }
}

/// One [`Peer`] for each address, and one for each node that is called by its name. If they are made in a
/// shard, each has a shard of its own.
pub struct Peers {
    env: Env,
    settings: PeerSettings,
    caller: Option<OwnRegistration>,
    by_address: Mutex<FxHashMap<(Address, Option<NodeName>), Peer>>,
}

impl Peers {
    pub fn new(env: &Env, settings: PeerSettings) -> Self {
        Self { env: env.clone(), settings, caller: None, by_address: Mutex::default() }
    }

    /// For a node's calls to other nodes. See [`Peer::call_as`].
    pub fn of_node(env: &Env, settings: PeerSettings, caller: &OwnRegistration) -> Self {
        Self { caller: Some(caller.clone()), ..Self::new(env, settings) }
    }

    fn connect(&self, address: &Address) -> Peer {
        let peer = Peer::new(&self.env.sibling(), address.clone(), self.settings);
        if let Some(caller) = &self.caller {
            peer.call_as(*caller.get().expect("a process registers before it calls a node"));
        }
        peer
    }

    pub fn get(&self, address: &Address) -> Peer {
        let connect = || self.connect(address);
        self.by_address.lock().entry((address.clone(), None)).or_insert_with(connect).clone()
    }

    /// No node takes its calls until it has been told which boot to expect.
    pub fn node(&self, name: &NodeName, address: &Address) -> Peer {
        let connect = || self.connect(address).expect_boot(NO_BOOT).clone();
        self.by_address.lock().entry((address.clone(), Some(name.clone()))).or_insert_with(connect).clone()
    }

    /// See [`Peer::disconnect`].
    pub fn disconnect(&self) {
        self.by_address.lock().values().for_each(Peer::disconnect);
    }
}
