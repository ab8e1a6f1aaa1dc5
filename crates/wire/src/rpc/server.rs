//! The answering side. A connection that breaks the protocol is told why and closed, and no other is affected.
//!
//! In a secure cluster, no frame is read from a caller that is neither a node nor let in by the server's [`Gate`].

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anabranch_model::{BootId, ClientId, ClusterId, Error, Secret};
use anabranch_platform::{Backoff, Caller, Env, Listener, Priority, Socket, TimeShare, TimeSlices};
use futures::future::OptionFuture;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::watch;

use super::answering::Answering;
use super::arrivals::{Line, NodeAddresses};
use super::branch::branch;
use super::connection_limits::{ConnectionLimits, ConnectionPermit};
use super::frame::{CallId, Header, Kind};
use super::gate::Guest;
use super::hello::{Denial, Hello};
use super::inbox::{Broken, Inbox};
use super::outbox::Head;
use super::session::Session;
use super::{ClientReleases, Gate, Membership, Registration, ServerLimits, Service, Unparsed};
use crate::access_log::{AccessLog, Who};
use crate::protocol::Protocol;

const HELLO_WITHIN: Duration = Duration::from_secs(30);
/// For a server that is full. A node sends its hello as soon as it is connected.
const NODES_HELLO_WITHIN: Duration = Duration::from_secs(1);
const GOODBYE_WITHIN: Duration = Duration::from_secs(1);
const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(10);

pub struct Server {
    env: Env,
    cluster: Option<ClusterId>,
    boot: Option<BootId>,
    membership: Option<Arc<dyn Membership>>,
    handlers: BTreeMap<u8, Box<dyn Fn(Unparsed) + Send + Sync>>,
    gate: Option<Arc<dyn Gate>>,
    crowd: Arc<ConnectionLimits>,
    shards: Vec<Arc<ServerShard>>,
    node_addresses: NodeAddresses,
    protocol: Protocol,
    access_log: Arc<AccessLog>,
    client_releases: ClientReleases,
}

/// Some of the connections. Each stays in its shard from its handshake on, unless it is hastened.
struct ServerShard {
    env: Env,
    slices: Arc<TimeSlices>,
}

impl ServerShard {
    fn new(env: Env) -> Arc<Self> {
        Arc::new(Self { env, slices: Arc::default() })
    }
}

/// A node has neither of these, and a caller without security has no token.
#[derive(Default)]
struct Admitted {
    seat: Option<Arc<ConnectionPermit>>,
    guest: Option<Guest>,
}

impl Server {
    pub fn new(env: &Env, cluster: Option<ClusterId>) -> Self {
        Self {
            env: env.clone(),
            cluster,
            boot: None,
            membership: None,
            handlers: BTreeMap::new(),
            gate: None,
            crowd: Arc::default(),
            shards: vec![ServerShard::new(env.clone())],
            node_addresses: NodeAddresses::default(),
            protocol: Protocol::of_this_build(),
            access_log: Arc::new(AccessLog::new(env)),
            client_releases: ClientReleases::default(),
        }
    }

    /// Speaks as another build would. It is for tests of upgrades.
    #[must_use]
    pub fn speaking(self, protocol: Protocol) -> Self {
        Self { protocol, ..self }
    }

    pub fn client_releases(&self) -> ClientReleases {
        self.client_releases.clone()
    }

    /// Turns away callers that want another boot than this. See [`Peer::expect_boot`](super::Peer::expect_boot).
    #[must_use]
    pub fn with_boot(self, boot: BootId) -> Self {
        Self { boot: Some(boot), ..self }
    }

    /// Turns away the nodes of a copy of the cluster. See [`Peer::call_as`](super::Peer::call_as).
    #[must_use]
    pub fn with_membership(self, membership: Arc<dyn Membership>) -> Self {
        Self { membership: Some(membership), ..self }
    }

    #[must_use]
    pub fn with_limits(self, limits: ServerLimits) -> Self {
        Self { crowd: ConnectionLimits::new(limits), ..self }
    }

    /// Deals its connections out to so many [shards](Env::shard).
    #[must_use]
    pub fn with_shards(self, count: usize) -> Self {
        let shards = (0..count).map(|_| ServerShard::new(self.env.shard(Priority::Bulk))).collect();
        Self { shards, ..self }
    }

    #[must_use]
    pub fn with_gate(self, gate: Arc<dyn Gate>) -> Self {
        Self { gate: Some(gate), ..self }
    }

    /// Tells how many connections each client has, whenever it is asked. Take it after [`Server::with_limits`].
    pub fn connection_counter(&self) -> impl Fn() -> Vec<(ClientId, usize)> + Send + Sync + use<> {
        let crowd = self.crowd.clone();
        move || crowd.connections()
    }

    /// `handle` runs on the connection's own task, in the order of the calls. It must not block: it keeps the
    /// responder, or spawns a task, for whatever takes time.
    #[must_use]
    pub fn serve<S: Service>(self, handle: impl Fn(S) + Send + Sync + 'static) -> Self {
        self.serve_unparsed::<S>(move |call| S::parse(call).map_or((), &handle))
    }

    /// For a node that passes a service's calls on to another.
    #[must_use]
    pub fn serve_unparsed<S: Service>(mut self, handle: impl Fn(Unparsed) + Send + Sync + 'static) -> Self {
        let earlier = self.handlers.insert(S::NUMBER, Box::new(handle));
        assert!(earlier.is_none(), "service {} is served twice", S::NUMBER);
        self
    }

    /// Serves until it is dropped, which also closes its connections.
    pub async fn run(self, mut listener: Box<dyn Listener>) -> Infallible {
        // Planning takes long enough to hold up other callers, so it is done before there are any.
        self.protocol.earlier.iter().for_each(|it| _ = LazyLock::force(it));
        let server = Arc::new(self);
        let running = watch::Sender::new(());
        let mut backoff = Backoff::default();
        let (mut from_nodes, mut from_others) = (Line::default(), Line::default());
        loop {
            match listener.accept().await {
                Ok(socket) => {
                    backoff.reset();
                    server.crowd.set_descriptors(server.env.descriptor_shares());
                    let (env, limit) = (&server.env, server.crowd.most_handshakes());
                    let line = if server.node_addresses.may_contain(socket.peer) {
                        from_nodes.await_room(env, limit).await;
                        &mut from_nodes
                    } else if from_others.has_room(env, limit).await {
                        &mut from_others
                    } else {
                        env.count("connection_over_limit");
                        continue;
                    };
                    // Not in turn, or callers that each open the same few connections would have their busy ones in a few shards.
                    let shard = match &server.shards[..] {
                        [only] => only,
                        shards => &shards[env.random() as usize % shards.len()],
                    };
                    let receive = server.clone().receive(socket, shard.clone(), running.subscribe());
                    line.push(env, shard.env.spawn(receive));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    backoff.wait(&server.env).await;
                }
            }
        }
    }

    async fn receive(self: Arc<Self>, socket: Socket, shard: Arc<ServerShard>, running: watch::Receiver<()>) {
        let Some(Some((socket, admitted, who))) = self.env.timeout(HELLO_WITHIN, self.admit(socket)).await
        else {
            return;
        };
        let Admitted { seat, guest } = admitted;
        let answering = Answering::new(who, &self.access_log);
        let session = Arc::new(Session::new(&self.hello(), answering, seat, socket.damper.clone()));
        let (server, attended, slices) = (self.clone(), session.clone(), shard.slices.clone());
        let mut attend =
            Box::pin(async move { server.attend(socket, &attended, guest.as_ref(), &slices, running).await });
        let env = self.env.clone();
        let run = async move {
            tokio::select! {
                biased;
                () = &mut attend => {}
                () = branch(session.hastened.notified()) => env.spawn_ahead(attend).detach(),
            }
        };
        shard.env.spawn(run).detach();
    }

    /// A caller that cannot be judged just now is dropped without a word, and so tries again.
    async fn admit(&self, socket: Socket) -> Option<(Socket, Admitted, Who)> {
        let mut who = Who { address: socket.peer, ..Who::default() };
        let failed = |error: &std::io::Error| match error.kind() {
            std::io::ErrorKind::InvalidData => self.access_log.denied(&who, "a handshake", error),
            _ => tracing::debug!(%error, "a handshake failed"),
        };
        let (mut socket, caller) = self.env.admit(socket).await.inspect_err(failed).ok()?;
        who.has_certificate = matches!(caller, Caller::Node);
        let admitted = match caller {
            Caller::Node => {
                self.node_addresses.insert(socket.peer);
                Ok(Admitted::default())
            }
            Caller::Anyone => match self.seat(None) {
                Some(admitted) => Ok(admitted),
                None if self.says_it_is_a_node(&mut socket).await? => Ok(Admitted::default()),
                None => Err(Denial::TooManyConnections),
            },
            Caller::Bearer(token) => self.admit_bearer(token, None, &mut who).await?,
            Caller::Renewed { token, first } => self.admit_bearer(token, Some(first), &mut who).await?,
            Caller::Stranger => Err(Denial::NoCredentials),
        };
        match admitted.inspect_err(|denial| self.access_log.denied(&who, "a connection", denial)) {
            Ok(admitted) => Some((socket, admitted, who)),
            // The caller chooses how much there is to read, so this shares the time that handshakes have.
            Err(denial) => {
                self.env.pace_handshake(socket.peer, self.deny(socket, denial)).await.ok().and(None)
            }
        }
    }

    async fn admit_bearer(
        &self,
        token: Secret,
        first: Option<Secret>,
        who: &mut Who,
    ) -> Option<Result<Admitted, Denial>> {
        who.token = Some(token.hash().id());
        let Some(gate) = self.gate.clone() else { return Some(Err(Denial::NodesOnly)) };
        match Guest::admit(gate, token, first, who).await {
            Ok(guest) => Some(self.seat(Some(guest)).ok_or(Denial::TooManyConnections)),
            Err(denial) => denial.map(Err),
        }
    }

    /// The hello can be read again afterwards. Returns `None` if there is none.
    async fn says_it_is_a_node(&self, caller: &mut Socket) -> Option<bool> {
        let mut hello = [0; Hello::BYTES];
        self.env.timeout(NODES_HELLO_WITHIN, caller.reader.read_exact(&mut hello)).await?.ok()?;
        let rest = std::mem::replace(&mut caller.reader, Box::new(tokio::io::empty()));
        caller.reader = Box::new(std::io::Cursor::new(hello).chain(rest));
        Some(Hello::from_caller(&hello, self.protocol, self.cluster).is_ok_and(|it| it.is_from_node))
    }

    async fn deny(&self, mut socket: Socket, denial: Denial) -> std::io::Result<()> {
        self.env.count("connection_denied");
        // A caller takes these denials as final. One that wants another cluster must learn only that this is not it.
        let answer = match denial {
            Denial::BadToken | Denial::NoCredentials if self.is_wrong_cluster_for(&mut socket).await => {
                self.hello()
            }
            _ => denial.encode().to_vec(),
        };
        socket.writer.write_all(&answer).await?;
        socket.writer.shutdown().await?;
        // Closing with bytes unread would reset the connection, and might destroy the denial.
        tokio::io::copy(&mut socket.reader, &mut tokio::io::sink()).await.map(drop)
    }

    async fn is_wrong_cluster_for(&self, caller: &mut Socket) -> bool {
        let mut hello = [0; Hello::BYTES];
        caller.reader.read_exact(&mut hello).await.is_ok()
            && matches!(
                Hello::from_caller(&hello, self.protocol, self.cluster),
                Err(Broken::Protocol(Error::WrongCluster { .. }))
            )
    }

    fn hello(&self) -> Vec<u8> {
        Hello::new(self.protocol, self.env.level().build.release, self.cluster).encode_as_server()
    }

    fn seat(&self, guest: Option<Guest>) -> Option<Admitted> {
        let client = guest.as_ref().map(|guest| guest.id.client);
        // Whoever sets the quotas must be able to get in to raise one.
        let bound = guest.as_ref().filter(|it| !it.principal.is_cluster_admin());
        let quota = bound.map_or(u64::MAX, |it| it.gate.connection_quota(it.id.client));
        let seat = self.crowd.seat(client, quota);
        if seat.is_none() {
            self.env.count("connection_over_limit");
        }
        Some(Admitted { seat: Some(seat?), guest })
    }

    async fn attend(
        &self,
        socket: Socket,
        session: &Arc<Session>,
        guest: Option<&Guest>,
        slices: &Arc<TimeSlices>,
        mut running: watch::Receiver<()>,
    ) {
        let seat = &session.seat;
        let mut inbox = Inbox::new(socket.reader, seat.clone()).counting(socket.kept_bytes);
        let read = async {
            let Err(broken) = self.converse(session, guest, slices, socket.peer, &mut inbox).await;
            if self.say_why(session, broken) {
                // Closing with bytes unread would reset the connection, and might destroy the goodbye.
                self.env.timeout(GOODBYE_WITHIN, async { while inbox.take(1 << 10).await.is_ok() {} }).await;
            }
            // A caller that has finished sending may still be listening.
            self.env.timeout(GOODBYE_WITHIN, session.outbox.drained_to(0)).await;
        };
        let dismissed = async {
            tokio::select! {
                biased;
                Some(()) = OptionFuture::from(seat.as_deref().map(ConnectionPermit::evicted)) => self.env.count("connection_evicted"),
                Some(()) = OptionFuture::from(guest.map(|guest| guest.gate.revoked(&guest.token))) => {
                    self.env.count("connection_revoked");
                }
                _ = running.changed() => {}
                () = session.outbox.jammed(&self.env) => self.env.count("connection_jammed"),
            }
        };
        tokio::select! {
            biased;
            () = branch(dismissed) => {}
            () = branch(read) => {}
            _ = branch(session.write_to(&self.env, socket.writer)) => {}
        }
        session.close();
    }

    /// Tells the caller why its connection ends, and gives whether there was anything to tell.
    fn say_why(&self, session: &Session, broken: Broken) -> bool {
        match broken {
            Broken::Io(_) => return false,
            // Every restart brings a few of these, until the callers have heard of it. So they are not logged.
            Broken::Denied(denial) => {
                if denial == Denial::OtherBoot {
                    self.env.count("connection_for_another_boot");
                }
                session.outbox.push(Header::new(Kind::Denied, 0), Head::Message(&denial), &[]).ok();
            }
            Broken::Protocol(error) => {
                let Who { client, address, .. } = &session.answering.who;
                let (client, address) =
                    (client.as_ref().map(|it| it.as_str()), address.map(tracing::field::display));
                tracing::warn!(%error, client, address, "closing a connection");
                self.env.count("connection_rejected");
                session.push_error(Header::new(Kind::Goodbye, 0), &error);
            }
        }
        true
    }

    async fn converse(
        &self,
        session: &Arc<Session>,
        guest: Option<&Guest>,
        slices: &Arc<TimeSlices>,
        from: Option<IpAddr>,
        inbox: &mut Inbox,
    ) -> Result<Infallible, Broken> {
        let hello = self.env.timeout(HELLO_WITHIN, inbox.take(Hello::BYTES)).await;
        let hello = Hello::from_caller(
            &hello.ok_or(Error::Malformed("no hello arrived".into()))??,
            self.protocol,
            self.cluster,
        )?;
        if hello.boot.zip(self.boot).is_some_and(|(wanted, own)| wanted != own) {
            return Err(Broken::Denied(Denial::OtherBoot));
        }
        self.require_member(&hello, guest, inbox).await?;
        // A server that checks no membership has callers that do not say what they are, and no clients.
        let is_node =
            guest.is_none() && (self.env.is_secure() || hello.is_from_node || self.membership.is_none());
        if is_node {
            self.node_addresses.insert(from);
        }
        if guest.is_none() && hello.names_caller && hello.boot.is_some() && hello.boot == self.boot {
            session.answering.level.get_or_init(|| self.env.level().clone());
        }
        if let Some(translator) = self.protocol.translator(hello.version) {
            session.answering.translator.get_or_init(|| translator);
        }
        let client = || guest.map(|guest| guest.principal.client.clone());
        let is_client = !is_node || !hello.is_from_node;
        let _counted = is_client.then(|| self.client_releases.count(hello.release, client()));
        let is_newer = hello.version > self.protocol.version;
        let time = (!is_node).then(|| slices.share(&self.env, guest.map(|guest| guest.id.client)));
        let heartbeat = hello.heartbeat.max(MIN_HEARTBEAT_INTERVAL);
        session.note_heard();
        tokio::select! {
            biased;
            broken = self.read_requests(session, guest, is_newer, time, inbox) => broken,
            never = branch(session.send_heartbeats(&self.env, heartbeat)) => match never {},
        }
    }

    async fn require_member(
        &self,
        hello: &Hello,
        guest: Option<&Guest>,
        inbox: &mut Inbox,
    ) -> Result<(), Broken> {
        if !hello.names_caller {
            return Ok(());
        }
        let bytes = self.env.timeout(HELLO_WITHIN, inbox.take(Registration::BYTES)).await;
        let caller = Registration::decode(&bytes.ok_or(Error::Malformed("half a hello arrived".into()))??);
        // A client must not be able to make a node read the registry, or believe in a copy.
        match self.membership.as_deref().filter(|_| guest.is_none()) {
            Some(membership) if !membership.admit(caller).await => Err(Broken::Denied(Denial::OtherRegistry)),
            _ => Ok(()),
        }
    }

    /// Clients wait in line for their `time`, and so keep no node waiting.
    async fn read_requests(
        &self,
        session: &Arc<Session>,
        guest: Option<&Guest>,
        is_newer: bool,
        mut time: Option<TimeShare>,
        inbox: &mut Inbox,
    ) -> Result<Infallible, Broken> {
        let mut last_id = 0;
        loop {
            let take = self.take_frame(session, guest, is_newer, inbox, &mut last_id);
            match &mut time {
                Some(time) => time.run(take).await?,
                None => take.await?,
            }
        }
    }

    async fn take_frame(
        &self,
        session: &Arc<Session>,
        guest: Option<&Guest>,
        is_newer: bool,
        inbox: &mut Inbox,
        last_id: &mut CallId,
    ) -> Result<(), Broken> {
        session.room_for_request().await;
        let mut frame = inbox.next(|bytes| session.note_bytes(bytes)).await?;
        session.note_frame();
        let Header { kind, method, id, credit_bytes, is_translated, .. } = frame.header;
        match kind {
            // The caller will send it again, once it has read this server's hello.
            Kind::Request if is_newer && !is_translated => {}
            Kind::Request if id <= *last_id => {
                return Err(Error::Malformed(format!("call {id} follows call {last_id}")).into());
            }
            Kind::Request => {
                *last_id = id;
                let translated = session.answering.receive(&mut frame);
                let mut call = Unparsed::new(session, frame);
                session.note_heard();
                if let Err(error) = translated {
                    call.fail(&error);
                    return Ok(());
                }
                if !session.answering.is_node() {
                    call.log_if_administrative();
                }
                match (self.screen(session, guest, call).await, self.handlers.get(&method.service)) {
                    (Some(call), Some(handle)) => handle(call),
                    (Some(call), None) => call.turn_away_as_unserved(),
                    (None, _) => {}
                }
            }
            Kind::Credit => session.add_credit(id, credit_bytes.into()),
            Kind::Cancel => session.cancel(id),
            Kind::Reply
            | Kind::End
            | Kind::Failure
            | Kind::Heartbeat
            | Kind::Goodbye
            | Kind::Unserved
            | Kind::Denied => {
                return Err(Error::Malformed(format!("a {kind:?} frame from a caller")).into());
            }
        }
        Ok(())
    }

    async fn screen(&self, session: &Session, guest: Option<&Guest>, call: Unparsed) -> Option<Unparsed> {
        if session.seat.as_ref().is_some_and(|seat| seat.has_too_many_calls()) {
            self.env.count("call_over_limit");
            call.fail(&Error::Unavailable("the server has too many calls in hand".into()));
            return None;
        }
        match guest {
            Some(Guest { gate, id, principal, .. }) => gate.screen(*id, principal, call).await,
            None => Some(call),
        }
    }
}
