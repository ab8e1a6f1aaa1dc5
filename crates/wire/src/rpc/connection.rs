//! A caller's side of one connection. Every call on it gets its reply, or the reason why the connection closed.
//!
//! An address can outlive its node, and then belong to another kind of node, to another cluster or to another program.
//! The node that was wanted is then unreachable, just as if the port were closed. It would be false to call that a
//! refusal, since the same call will succeed once the node is back or its new address is known.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anabranch_model::{Address, BootId, Error, Result, codec};
use anabranch_platform::{ClusterLevel, Env, Task};
use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, mpsc, oneshot};

use super::branch::branch;
use super::calling_version::CallingVersion;
use super::frame::{CallId, DEFERRAL_SLOWS_BY, Frame, Header, Kind};
use super::hello::Hello;
use super::inbox::{Broken, Inbox};
use super::outbox::{Head, Outbox};
use super::shown_token::ShownToken;
use super::ticker::Ticker;
use super::{ClusterPin, Method, PeerSettings, Registration};
use crate::protocol::Protocol;

/// Silence is counted in ticks that this process saw, so waking from a pause condemns no one.
const TICKS_PER_TIMEOUT: u32 = 4;
/// More ticks than a deferrable call's heartbeats are ever apart.
const OVERDUE_SILENCE: u32 = DEFERRAL_SLOWS_BY + 2;
/// A signal of backpressure takes the place of a heartbeat, so at this interval it adds few packets.
pub const BACKPRESSURE_RENEWAL: Duration = Duration::from_millis(200);
/// A busy host's renewal may be this late. One that has frozen is gone round before it could be replaced.
const BACKPRESSURE_LASTS: Duration = BACKPRESSURE_RENEWAL.saturating_add(Duration::from_millis(100));

#[derive(Clone, Copy, Default)]
pub(super) enum CallerRole {
    #[default]
    Client,
    Node(Option<Registration>),
}

pub(super) enum Waiter {
    Once(oneshot::Sender<Result<Frame>>),
    /// Bounded by the stream's credit.
    Stream(mpsc::UnboundedSender<Result<Frame>>),
}

impl Waiter {
    fn finish(self, last: Result<Frame>) {
        match self {
            Self::Once(sender) => drop(sender.send(last)),
            Self::Stream(sender) => drop(sender.send(last)),
        }
    }
}

pub(super) struct Connection {
    outbox: Outbox,
    calls: Mutex<Calls>,
    called: Notify,
    ticker: Ticker,
    heard: AtomicBool,
    /// See [`Progress`].
    acknowledged_bytes: AtomicU32,
    received_bytes: AtomicU32,
    pub is_mid_frame: AtomicBool,
    pub has_missed_heartbeat: AtomicBool,
    connected: AtomicBool,
    pin: Option<ClusterPin>,
    is_cluster_checked: AtomicBool,
    /// How many patiences of silence it puts up with.
    stretch: Arc<AtomicU32>,
    protocol: Protocol,
    /// Only between two nodes of one cluster.
    level: Option<Arc<ClusterLevel>>,
}

/// How many bytes have arrived at each end of a connection. The counts wrap around.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    acknowledged_bytes: u32,
    received_bytes: u32,
}

impl Progress {
    /// How many bytes have reached the server since then, and how many the caller.
    pub fn since(self, earlier: Self) -> (u64, u64) {
        let sent_bytes = self.acknowledged_bytes.wrapping_sub(earlier.acknowledged_bytes);
        (sent_bytes.into(), self.received_bytes.wrapping_sub(earlier.received_bytes).into())
    }
}

/// What a caller says in its hello.
pub(super) struct Greeting {
    pub protocol: Protocol,
    pub boot: Option<BootId>,
    pub caller: CallerRole,
}

#[derive(Default)]
struct Calls {
    version: CallingVersion,
    last_id: CallId,
    waiting: FxHashMap<CallId, Waiting>,
    closed: Option<Error>,
}

impl Calls {
    fn are_all_deferrable(&self) -> bool {
        self.waiting.values().all(|call| call.is_deferrable)
    }
}

struct Waiting {
    waiter: Waiter,
    method: Method,
    is_deferrable: bool,
    backpressure_until: Option<Instant>,
}

impl Connection {
    /// Calls may be started at once. The connection lasts no longer than the task.
    pub fn open(
        env: &Env,
        address: Address,
        settings: PeerSettings,
        Greeting { protocol, boot, caller }: Greeting,
        pin: Option<ClusterPin>,
        stretch: Arc<AtomicU32>,
    ) -> (Arc<Self>, Task) {
        let (heartbeat, cluster) = (settings.rpc_timeout / TICKS_PER_TIMEOUT, settings.cluster);
        let registration = if let CallerRole::Node(registration) = caller { registration } else { None };
        let (names_caller, is_from_node) = (registration.is_some(), matches!(caller, CallerRole::Node(_)));
        let (version, protocol) = CallingVersion::new(protocol, env.level().build);
        let plain = Hello::new(protocol, env.level().build.release, cluster);
        let mut hello = Hello { heartbeat, boot, names_caller, is_from_node, ..plain }.encode();
        registration.into_iter().for_each(|it| it.encode_into(&mut hello));
        let connection = Arc::new(Self {
            outbox: Outbox::starting_with(&hello, None),
            calls: Mutex::new(Calls { version, ..Calls::default() }),
            called: Notify::new(),
            ticker: Ticker::default(),
            heard: AtomicBool::new(false),
            acknowledged_bytes: AtomicU32::new(0),
            received_bytes: AtomicU32::new(0),
            is_mid_frame: AtomicBool::new(false),
            has_missed_heartbeat: AtomicBool::new(false),
            connected: AtomicBool::new(false),
            pin,
            is_cluster_checked: AtomicBool::new(settings.cluster.is_some()),
            stretch,
            protocol,
            level: registration.and(boot).map(|_| env.level().clone()),
        });
        let task = env.spawn(connection.clone().run(env.clone(), address, settings));
        (connection, task)
    }

    pub fn is_closed(&self) -> bool {
        self.calls.lock().closed.is_some()
    }

    pub fn is_idle(&self) -> bool {
        let calls = self.calls.lock();
        calls.closed.is_none() && calls.waiting.is_empty()
    }

    pub fn is_under_backpressure(&self, now: Instant) -> bool {
        self.calls.lock().waiting.values().any(|call| call.backpressure_until > Some(now))
    }

    pub fn has_connected(&self) -> bool {
        self.connected.load(Relaxed)
    }

    pub fn has_older_server(&self) -> bool {
        matches!(self.calls.lock().version, CallingVersion::Previous(_))
    }

    pub fn progress(&self) -> Progress {
        Progress {
            acknowledged_bytes: self.acknowledged_bytes.load(Relaxed),
            received_bytes: self.received_bytes.load(Relaxed),
        }
    }

    pub fn unsent_bytes(&self) -> usize {
        self.outbox.unsent_bytes()
    }

    /// Whether no server of another cluster can read a call: the hello named the cluster, or the server has shown its own.
    pub fn is_cluster_checked(&self) -> bool {
        self.is_cluster_checked.load(Relaxed)
    }

    pub fn start(&self, request: Header, head: Head, body: &[Bytes], waiter: Waiter) -> CallId {
        let mut calls = self.calls.lock();
        calls.last_id += 1;
        let level = self.level.as_deref().map(ClusterLevel::get).unwrap_or_default();
        let header @ Header { method, is_deferrable, .. } = Header { id: calls.last_id, level, ..request };
        match calls.closed.clone().map_or_else(|| calls.version.send(&self.outbox, header, head, body), Err) {
            Ok(()) => drop(
                calls
                    .waiting
                    .insert(header.id, Waiting { waiter, method, is_deferrable, backpressure_until: None }),
            ),
            Err(error) => waiter.finish(Err(error)),
        }
        self.called.notify_one();
        self.ticker.interrupt();
        header.id
    }

    pub fn give_credit(&self, id: CallId, credit_bytes: u32) {
        self.outbox.push_signal(Header { credit_bytes, ..Header::new(Kind::Credit, id) });
    }

    /// Leaves a stream, unless it has ended.
    pub fn cancel(&self, id: CallId) {
        if self.calls.lock().waiting.remove(&id).is_some() {
            self.outbox.push_signal(Header::new(Kind::Cancel, id));
            self.ticker.interrupt();
        }
    }

    async fn run(self: Arc<Self>, env: Env, address: Address, settings: PeerSettings) {
        let reason = tokio::select! {
            biased;
            Err(broken) = self.converse(&env, &address, settings) => match broken {
                Broken::Io(error) => error.to_string(),
                Broken::Denied(denial) if denial.is_final() => return self.close(&denial.error()),
                Broken::Denied(denial) => {
                    return self.close(&Error::Unreachable { address, reason: denial.error().to_string() });
                }
                Broken::Protocol(error @ (Error::Malformed(_) | Error::WrongCluster { .. })) => {
                    return self.close(&Error::Unreachable { address, reason: error.to_string() });
                }
                Broken::Protocol(error) => {
                    // Nodes go on calling each other whatever the error, and only an operator can mend this one.
                    if matches!(error, Error::WrongVersion { .. }) {
                        tracing::warn!(%error, "cannot talk to a node of another build");
                        env.count("wrong_version");
                    }
                    return self.close(&error);
                }
            },
            span = self.fall_silent(&env, settings.rpc_timeout) => format!("silent for {span:?}"),
        };
        self.close(&match self.connected.load(Relaxed) {
            true => Error::ConnectionLost { address, reason },
            false => Error::Unreachable { address, reason },
        });
    }

    /// A protocol error is a refusal only at the hello. After that, calls may have taken effect.
    async fn converse(
        &self,
        env: &Env,
        address: &Address,
        settings: PeerSettings,
    ) -> Result<Infallible, Broken> {
        let token = ShownToken::of(env);
        let began = env.now();
        let socket = env.connect(address).await?;
        // Behind a full queue, the handshake and the first call together can outlast a timeout that each alone would meet.
        self.heard.fetch_or(env.now() >= began + settings.rpc_timeout / TICKS_PER_TIMEOUT, Relaxed);
        token.require_unchanged()?;
        self.connected.store(true, Relaxed);
        let mut inbox = Inbox::new(socket.reader, None);
        let read = async {
            let hello = Hello::from_server(
                &inbox.take(Hello::BYTES).await?,
                address,
                self.protocol,
                settings.cluster,
            );
            let hello = hello.map_err(|broken| token.on_failure(broken))?;
            if let (Some(pin), Some(found)) = (&self.pin, hello.cluster) {
                let expected = *pin.get_or_init(|| found);
                if found != expected {
                    return Err(Error::WrongCluster { what: address.to_string(), found, expected }.into());
                }
            }
            self.is_cluster_checked.store(true, Relaxed);
            token.on_accepted()?;
            self.agree_on(hello.version);
            self.read_replies(env, address, &mut inbox, &token).await.map_err(|broken| match broken {
                Broken::Protocol(error) => Broken::Io(std::io::Error::other(error)),
                other => other,
            })
        };
        tokio::select! {
            biased;
            broken = branch(read) => broken,
            error = self.outbox.write_to(env, socket.writer, || ()) => Err(error.into()),
        }
    }

    fn agree_on(&self, servers_version: u8) {
        let Calls { version, waiting, .. } = &mut *self.calls.lock();
        for (header, head, body) in version.agree(self.protocol, servers_version) {
            if waiting.contains_key(&header.id)
                && let Err(error) = version.send(&self.outbox, header, Head::Encoded(&head), &body)
            {
                waiting.remove(&header.id).expect("it is waiting").waiter.finish(Err(error));
            }
        }
    }

    async fn read_replies(
        &self,
        env: &Env,
        address: &Address,
        inbox: &mut Inbox,
        token: &ShownToken<'_>,
    ) -> Result<Infallible, Broken> {
        loop {
            let on_bytes = |bytes| {
                self.received_bytes.fetch_add(bytes as u32, Relaxed);
                [&self.heard, &self.is_mid_frame].iter().for_each(|it| it.store(true, Relaxed));
                self.ticker.interrupt();
            };
            let mut frame = inbox.next(on_bytes).await?;
            self.is_mid_frame.store(inbox.has_bytes(), Relaxed);
            let Header { kind, id, level, credit_bytes, .. } = frame.header;
            self.acknowledged_bytes.store(credit_bytes, Relaxed);
            self.level.iter().for_each(|ours| ours.raise(level));
            let mut calls = self.calls.lock();
            calls.version.receive(&mut frame, || calls.waiting.get(&id).map(|call| call.method))?;
            let last = match (kind, calls.waiting.get(&id).map(|call| &call.waiter)) {
                (Kind::Heartbeat, _) => {
                    calls
                        .waiting
                        .get_mut(&id)
                        .into_iter()
                        .for_each(|call| call.backpressure_until = Some(env.now() + BACKPRESSURE_LASTS));
                    continue;
                }
                (Kind::Reply, Some(Waiter::Stream(stream))) => {
                    drop(stream.send(Ok(frame)));
                    continue;
                }
                (Kind::Reply | Kind::End, _) => Ok(frame),
                (Kind::Failure, _) => Err(codec::decode(&frame.head)?),
                (Kind::Unserved, _) => Err(Error::Unreachable {
                    address: address.clone(),
                    reason: "another kind of node is listening there".into(),
                }),
                (Kind::Goodbye, _) => return Err(codec::decode::<Error>(&frame.head)?.into()),
                (Kind::Denied, _) => return Err(Broken::Denied(codec::decode(&frame.head)?)),
                (Kind::Request | Kind::Credit | Kind::Cancel, _) => {
                    return Err(Error::Malformed(format!("a {kind:?} frame from a server")).into());
                }
            };
            // The denial of a token that has been replaced is not final, so its calls go again by a new connection.
            if let Err(Error::Denied(_)) = last {
                token.require_unchanged()?;
            }
            if let Some(call) = calls.waiting.remove(&id) {
                call.waiter.finish(last);
            }
        }
    }

    /// Returns when calls have waited too long without a byte from the server, and gives how long.
    async fn fall_silent(&self, env: &Env, rpc_timeout: Duration) -> Duration {
        let mut silence = 0;
        while silence < TICKS_PER_TIMEOUT * DEFERRAL_SLOWS_BY * self.stretch.load(Relaxed) {
            while self.calls.lock().waiting.is_empty() {
                silence = 0;
                self.called.notified().await;
            }
            // A long sleep may have been a pause of this process, so every tick counts alone once a heartbeat is overdue.
            let most_ticks = || match !self.heard.load(Relaxed) && self.calls.lock().are_all_deferrable() {
                true => OVERDUE_SILENCE.saturating_sub(silence),
                false => 1,
            };
            let ticks = self.ticker.sleep(env, rpc_timeout / TICKS_PER_TIMEOUT, most_ticks).await;
            let calls = self.calls.lock();
            let excused = self.heard.swap(false, Relaxed) || calls.waiting.is_empty();
            let last_tick = if calls.are_all_deferrable() { 1 } else { DEFERRAL_SLOWS_BY };
            silence = if excused { 0 } else { silence + (ticks - 1) + last_tick };
            self.has_missed_heartbeat.store(silence >= OVERDUE_SILENCE, Relaxed);
        }
        rpc_timeout / TICKS_PER_TIMEOUT * (silence / DEFERRAL_SLOWS_BY)
    }

    pub fn close(&self, error: &Error) {
        let mut calls = self.calls.lock();
        calls.closed = Some(error.clone());
        self.outbox.close();
        calls.waiting.drain().for_each(|(_, call)| call.waiter.finish(Err(error.clone())));
    }
}
