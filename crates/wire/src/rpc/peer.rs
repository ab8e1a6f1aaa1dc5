//! The calling side.
//!
//! A peer connects when it is first called, and again at the first call after a failure. It never repeats a
//! call, since only the caller knows whether that is safe. The caller also bounds how much it has outstanding.

use std::convert::Infallible;
use std::marker::PhantomData;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use anabranch_model::{Address, ClusterId, Error, Result, codec};
use anabranch_platform::{Env, Task};
use bytes::Bytes;
use futures::{FutureExt, Stream};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, mpsc, oneshot};

use super::frame::{CallId, Frame, Header, Kind};
use super::hello::Hello;
use super::inbox::{Broken, Inbox};
use super::outbox::{Head, Outbox};
use super::{Call, Method};

/// Silence is counted in ticks that this process saw, so waking from a pause condemns no one.
const TICKS_PER_PATIENCE: u32 = 4;

#[derive(Clone, Copy, Debug)]
pub struct PeerSettings {
    /// The cluster that the other end must belong to, if the caller knows it.
    pub cluster: Option<ClusterId>,
    /// How long a server that owes an answer may be silent before its calls fail.
    pub patience: Duration,
}

/// A server to call. Clones share one connection, which closes when they and their calls are all gone.
#[derive(Clone)]
pub struct Peer(Arc<PeerState>);

struct PeerState {
    env: Env,
    address: Address,
    settings: PeerSettings,
    connection: Mutex<Option<(Arc<Connection>, Task)>>,
}

impl Peer {
    pub fn new(env: &Env, address: Address, settings: PeerSettings) -> Self {
        Self(Arc::new(PeerState { env: env.clone(), address, settings, connection: Mutex::default() }))
    }

    pub fn address(&self) -> &Address {
        &self.0.address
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
        Reply { frame: self.call_unparsed(C::METHOD, request, body), call: PhantomData }
    }

    /// Asks for a stream of replies. The server sends another only while fewer than `window_bytes` are unread.
    pub fn subscribe<C: Call>(&self, request: &C, window_bytes: u32) -> Replies<C> {
        let window_bytes = window_bytes.max(1);
        let (sender, frames) = mpsc::unbounded_channel();
        let (connection, id) = self.start(C::METHOD, window_bytes, request, &[], Waiter::Stream(sender));
        Replies {
            _peer: self.clone(),
            connection,
            id,
            frames,
            window_bytes,
            owed_bytes: 0,
            call: PhantomData,
        }
    }

    /// Breaks the connection, as a network might. Calls in flight fail, and the next one connects again.
    pub fn disconnect(&self) {
        if let Some((connection, _task)) = self.0.connection.lock().take() {
            connection
                .close(&Error::ConnectionLost { address: self.0.address.clone(), reason: "dropped".into() });
        }
    }

    pub(super) fn call_unparsed(&self, method: Method, head: impl Head, body: &[Bytes]) -> ReplyFrame {
        let (sender, frame) = oneshot::channel();
        self.start(method, 0, head, body, Waiter::Once(sender));
        ReplyFrame { _peer: self.clone(), frame }
    }

    fn start(
        &self,
        method: Method,
        credit_bytes: u32,
        head: impl Head,
        body: &[Bytes],
        waiter: Waiter,
    ) -> (Arc<Connection>, CallId) {
        let mut slot = self.0.connection.lock();
        slot.take_if(|(connection, _)| connection.calls.lock().closed.is_some());
        let (connection, _) = slot.get_or_insert_with(|| self.connect());
        let mut calls = connection.calls.lock();
        calls.last_id += 1;
        let header = Header { kind: Kind::Request, method, id: calls.last_id, credit_bytes };
        match calls.closed.clone().map_or_else(|| connection.outbox.push(header, head, body), Err) {
            Ok(_) => drop(calls.waiting.insert(header.id, waiter)),
            Err(error) => waiter.finish(Err(error)),
        }
        connection.called.notify_one();
        (connection.clone(), header.id)
    }

    fn connect(&self) -> (Arc<Connection>, Task) {
        let PeerState { env, address, settings, .. } = &*self.0;
        let hello = Hello { heartbeat: settings.patience / TICKS_PER_PATIENCE, cluster: settings.cluster };
        let connection = Arc::new(Connection {
            outbox: Outbox::starting_with(&hello.encode()),
            calls: Mutex::default(),
            called: Notify::new(),
            heard: AtomicBool::new(false),
        });
        let task = env.spawn(connection.clone().run(env.clone(), address.clone(), *settings));
        (connection, task)
    }
}

/// One [`Peer`] for each address.
pub struct Peers {
    env: Env,
    settings: PeerSettings,
    by_address: Mutex<FxHashMap<Address, Peer>>,
}

impl Peers {
    pub fn new(env: &Env, settings: PeerSettings) -> Self {
        Self { env: env.clone(), settings, by_address: Mutex::default() }
    }

    pub fn get(&self, address: &Address) -> Peer {
        let connect = || Peer::new(&self.env, address.clone(), self.settings);
        self.by_address.lock().entry(address.clone()).or_insert_with(connect).clone()
    }

    /// See [`Peer::disconnect`].
    pub fn disconnect(&self) {
        self.by_address.lock().values().for_each(Peer::disconnect);
    }
}

pub(super) struct ReplyFrame {
    _peer: Peer,
    frame: oneshot::Receiver<Result<Frame>>,
}

impl Future for ReplyFrame {
    type Output = Result<Frame>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        let shut_down = |_| Err(Error::Interrupted("the connection was shut down".into()));
        self.frame.poll_unpin(cx).map(|frame| frame.unwrap_or_else(shut_down))
    }
}

/// A call's reply and its body, when they come.
pub struct Reply<C> {
    frame: ReplyFrame,
    call: PhantomData<fn() -> C>,
}

impl<C: Call> Future for Reply<C> {
    type Output = Result<(C::Reply, Bytes)>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        self.frame.poll_unpin(cx).map(|frame| parse_reply::<C>(frame?))
    }
}

/// A stream of replies and their bodies. An error is its last item. Dropping it tells the server to stop.
pub struct Replies<C> {
    _peer: Peer,
    connection: Arc<Connection>,
    id: CallId,
    frames: mpsc::UnboundedReceiver<Result<Frame>>,
    window_bytes: u32,
    /// Read, but not yet given back to the server as credit.
    owed_bytes: u32,
    call: PhantomData<fn() -> C>,
}

impl<C: Call> Stream for Replies<C> {
    type Item = Result<(C::Reply, Bytes)>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let frame = match ready!(self.frames.poll_recv(cx)) {
            Some(Ok(frame)) if frame.header.kind == Kind::Reply => frame,
            Some(Err(error)) => return Poll::Ready(Some(Err(error))),
            Some(Ok(_)) | None => return Poll::Ready(None),
        };
        self.owed_bytes += frame.bytes() as u32;
        if self.owed_bytes >= self.window_bytes / 2 {
            let credit_bytes = std::mem::take(&mut self.owed_bytes);
            self.connection.outbox.push_signal(Header { credit_bytes, ..Header::new(Kind::Credit, self.id) });
        }
        Poll::Ready(Some(parse_reply::<C>(frame)))
    }
}

impl<C> Drop for Replies<C> {
    fn drop(&mut self) {
        if self.connection.calls.lock().waiting.remove(&self.id).is_some() {
            self.connection.outbox.push_signal(Header::new(Kind::Cancel, self.id));
        }
    }
}

fn parse_reply<C: Call>(frame: Frame) -> Result<(C::Reply, Bytes)> {
    let unreadable = |error| Error::Interrupted(format!("the reply was unreadable ({error})"));
    Ok((codec::decode(&frame.head).map_err(unreadable)?, frame.body))
}

enum Waiter {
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

struct Connection {
    outbox: Outbox,
    calls: Mutex<Calls>,
    called: Notify,
    heard: AtomicBool,
}

#[derive(Default)]
struct Calls {
    last_id: CallId,
    waiting: FxHashMap<CallId, Waiter>,
    closed: Option<Error>,
}

impl Connection {
    async fn run(self: Arc<Self>, env: Env, address: Address, settings: PeerSettings) {
        let connected = AtomicBool::new(false);
        let reason = tokio::select! {
            biased;
            Err(broken) = self.converse(&env, &address, settings, &connected) => match broken {
                Broken::Io(error) => error.to_string(),
                Broken::Protocol(error) => return self.close(&error),
            },
            () = self.fall_silent(&env, settings.patience) => format!("silent for {:?}", settings.patience),
        };
        self.close(&match connected.load(Relaxed) {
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
        connected: &AtomicBool,
    ) -> Result<Infallible, Broken> {
        let socket = env.connect(address).await?;
        connected.store(true, Relaxed);
        let mut inbox = Inbox::new(socket.reader);
        let read = async {
            Hello::accept(&inbox.take(Hello::BYTES).await?, settings.cluster)?;
            self.read_replies(&mut inbox).await.map_err(|broken| match broken {
                Broken::Protocol(error) => Broken::Io(std::io::Error::other(error)),
                io @ Broken::Io(_) => io,
            })
        };
        tokio::select! {
            biased;
            broken = read => broken,
            error = self.outbox.write_to(socket.writer, || ()) => Err(error.into()),
        }
    }

    async fn read_replies(&self, inbox: &mut Inbox) -> Result<Infallible, Broken> {
        loop {
            let frame = inbox.next(|| self.heard.store(true, Relaxed)).await?;
            let Header { kind, id, .. } = frame.header;
            let mut calls = self.calls.lock();
            let last = match (kind, calls.waiting.get(&id)) {
                (Kind::Heartbeat, _) => continue,
                (Kind::Reply, Some(Waiter::Stream(stream))) => {
                    drop(stream.send(Ok(frame)));
                    continue;
                }
                (Kind::Reply | Kind::End, _) => Ok(frame),
                (Kind::Failure, _) => Err(codec::decode(&frame.head)?),
                (Kind::Goodbye, _) => return Err(codec::decode::<Error>(&frame.head)?.into()),
                (Kind::Request | Kind::Credit | Kind::Cancel, _) => {
                    return Err(Error::Malformed(format!("a {kind:?} frame from a server")).into());
                }
            };
            if let Some(waiter) = calls.waiting.remove(&id) {
                waiter.finish(last);
            }
        }
    }

    /// Returns when calls have waited for `patience` without a byte from the server.
    async fn fall_silent(&self, env: &Env, patience: Duration) {
        let mut silent_ticks = 0;
        while silent_ticks < TICKS_PER_PATIENCE {
            while self.calls.lock().waiting.is_empty() {
                silent_ticks = 0;
                self.called.notified().await;
            }
            env.sleep(patience / TICKS_PER_PATIENCE).await;
            let excused = self.heard.swap(false, Relaxed) || self.calls.lock().waiting.is_empty();
            silent_ticks = if excused { 0 } else { silent_ticks + 1 };
        }
    }

    fn close(&self, error: &Error) {
        let mut calls = self.calls.lock();
        calls.closed = Some(error.clone());
        self.outbox.close();
        calls.waiting.drain().for_each(|(_, waiter)| waiter.finish(Err(error.clone())));
    }
}
