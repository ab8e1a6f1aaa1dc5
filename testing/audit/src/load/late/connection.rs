//! Stands in a client's connections, inside TLS, and takes copies of its calls.
//!
//! It knows where a frame ends and which call it is, and nothing of what a call says. A copy is the same bytes, sent to
//! any host on a new connection with the same token.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use anabranch_client::{Address, Credentials, Timestamp};
use anabranch_platform::{DatagramRole, DatagramSocket, Env, Listener, Platform, Socket};
use anabranch_wire::calls::control::ControlCall;
use anabranch_wire::calls::events::EventsCall;
use anabranch_wire::calls::tokens::TokensCall;
use anabranch_wire::rpc::{Method, Service};
use async_trait::async_trait;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};

use super::{Fate, Picker};
use crate::record::Answer;

const HELLO_BYTES: usize = 24;
const HEADER_BYTES: usize = 32;
const PIPE_BYTES: usize = 64 << 10;
// Kinds of frame.
const REQUEST: u8 = 0;
const REPLY: u8 = 3;
const FAILURE: u8 = 5;

/// A machine on which a client's calls may arrive late. It adds TLS itself, so the client needs no credentials.
pub fn intercept(picker: Arc<Picker>, hosts: &[Address], credentials: Option<Credentials>) -> Env {
    let real = Env::real().with_tls(credentials.clone());
    Env::new(Intercepted { real, way: Way { picker, hosts: hosts.into(), credentials } })
}

struct Frame(Vec<u8>);

impl Frame {
    async fn read(from: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let mut frame = Self(vec![0; HEADER_BYTES]);
        from.read_exact(&mut frame.0).await?;
        let [head_bytes, body_bytes] = [20, 24].map(|at| u32::from_le_bytes(frame.field(at)) as usize);
        frame.0.resize(HEADER_BYTES + head_bytes + body_bytes, 0);
        from.read_exact(&mut frame.0[HEADER_BYTES..]).await?;
        Ok(frame)
    }

    fn field<const BYTES: usize>(&self, at: usize) -> [u8; BYTES] {
        *self.0[at..].first_chunk().expect("it is within the header")
    }

    fn kind(&self) -> u8 {
        self.0[4]
    }

    fn id(&self) -> u64 {
        u64::from_le_bytes(self.field(8))
    }

    /// `None` unless it starts a call that has one reply. Those with a stream of replies only read.
    fn call(&self) -> Option<&'static str> {
        let (method, credit) = (Method { service: self.0[5], call: self.0[6] }, self.field::<4>(16));
        let mut calls = [ControlCall::CALLS, EventsCall::CALLS, TokensCall::CALLS].into_iter().flatten();
        (self.kind() == REQUEST && credit == [0; 4])
            .then(|| calls.find(|(known, _)| *known == method).map_or("another call", |&(_, name)| name))
    }
}

/// How one client's copies get to the cluster.
#[derive(Clone)]
struct Way {
    picker: Arc<Picker>,
    hosts: Arc<[Address]>,
    credentials: Option<Credentials>,
}

/// One connection between a client and a host.
struct Link {
    way: Way,
    address: Address,
    hello: [u8; HELLO_BYTES],
    /// The picked calls that the host has yet to answer.
    picked: Mutex<FxHashMap<u64, (&'static str, Fate, Frame)>>,
}

impl Link {
    /// Ends when either side closes, or to keep an answer from the client.
    async fn run(way: Way, address: Address, mut client: Socket, mut host: Socket) -> io::Result<()> {
        let mut hello = [0; HELLO_BYTES];
        client.reader.read_exact(&mut hello).await?;
        send(&mut host.writer, &hello).await?;
        let link = Self { way, address, hello, picked: Mutex::default() };
        let mut answers = Box::pin(link.pass_answers(host.reader, &mut client.writer));
        let is_silent = tokio::select! {
            biased;
            ended = &mut answers => return ended,
            held = link.pass_calls(&mut client.reader, host.writer) => held.map(|()| fastrand::u8(..4) == 0),
        };
        match is_silent {
            // As a frozen host would be, until the client gives it up.
            Ok(true) => tokio::io::copy(&mut client.reader, &mut tokio::io::sink()).await.map(drop),
            Ok(false) => Ok(()),
            // A host that has closed may have said why.
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => answers.await,
            Err(error) => Err(error),
        }
    }

    /// Returns once it has held a call.
    async fn pass_calls(
        &self,
        from: &mut (impl AsyncRead + Unpin),
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        loop {
            let frame = Frame::read(from).await?;
            match frame.call().and_then(|call| Some((call, self.way.picker.pick(call)?))) {
                Some((call, Fate::Held)) => {
                    self.deliver_later(call, Fate::Held, &frame);
                    return Ok(());
                }
                // A write's reply may hold failures, so it does not show success.
                Some(("Write", Fate::Repeated)) | None => {}
                Some((call, fate)) => {
                    self.picked.lock().insert(frame.id(), (call, fate, Frame(frame.0.clone())));
                }
            }
            send(&mut to, &frame.0).await?;
        }
    }

    async fn pass_answers(
        &self,
        from: impl AsyncRead + Unpin,
        to: &mut (impl AsyncWrite + Unpin),
    ) -> io::Result<()> {
        let (mut from, mut hello) = (BufReader::new(from), [0; HELLO_BYTES]);
        from.read_exact(&mut hello).await?;
        send(to, &hello).await?;
        loop {
            let frame = Frame::read(&mut from).await?;
            let is_answer = matches!(frame.kind(), REPLY | FAILURE);
            match is_answer.then(|| self.picked.lock().remove(&frame.id())).flatten() {
                Some((call, Fate::Unanswered, request)) => {
                    self.deliver_later(call, Fate::Unanswered, &request);
                    return Ok(());
                }
                Some((call, fate, request)) if frame.kind() == REPLY => {
                    self.deliver_later(call, fate, &request);
                }
                _ => {}
            }
            send(to, &frame.0).await?;
        }
    }

    fn deliver_later(&self, call: &'static str, fate: Fate, request: &Frame) {
        let bytes: Arc<[u8]> = [&self.hello[..], &request.0].concat().into();
        self.way.picker.deliver_later(call, fate, |rng| {
            let elsewhere = rng.choice(&*self.way.hosts).filter(|_| rng.bool());
            let address = elsewhere.unwrap_or(&self.address).clone();
            let (bytes, credentials) = (bytes.clone(), self.way.credentials.clone());
            async move { deliver(&address, credentials, &bytes).await.unwrap_or(Answer::Unknown) }
        });
    }
}

async fn deliver(address: &Address, credentials: Option<Credentials>, bytes: &[u8]) -> io::Result<Answer> {
    let mut host = Env::real().with_tls(credentials).connect(address).await?;
    send(&mut host.writer, bytes).await?;
    host.reader.read_exact(&mut [0; HELLO_BYTES]).await?;
    loop {
        match Frame::read(&mut host.reader).await?.kind() {
            REPLY => return Ok(Answer::Done),
            FAILURE => return Ok(Answer::Refused),
            _ => {}
        }
    }
}

async fn send(to: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    to.write_all(bytes).await?;
    to.flush().await
}

/// The real machine, except that each connection goes through a [`Link`].
struct Intercepted {
    real: Env,
    way: Way,
}

#[async_trait]
impl Platform for Intercepted {
    async fn connect(&self, address: &Address) -> io::Result<Socket> {
        let host = self.real.connect(address).await?;
        let [near, far] = <[_; 2]>::from(tokio::io::duplex(PIPE_BYTES)).map(|end| {
            let (reader, writer) = tokio::io::split(end);
            Socket::new(reader, writer)
        });
        self.real.spawn(Link::run(self.way.clone(), address.clone(), far, host)).detach();
        Ok(near)
    }

    fn now(&self) -> Instant {
        self.real.now()
    }

    fn wall_clock(&self) -> Timestamp {
        self.real.wall_clock()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.real.sleep_until(deadline)
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.real.spawn(task).detach();
    }

    fn random(&self) -> u64 {
        self.real.random()
    }

    fn secret(&self) -> u64 {
        self.real.secret()
    }

    fn count(&self, event: &'static str) {
        self.real.count(event);
    }

    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        self.real.listen(address).await
    }

    async fn resolve(&self, address: &Address) -> io::Result<SocketAddr> {
        self.real.resolve(address).await
    }

    fn open_datagram_socket(&self, purpose: DatagramRole<'_>) -> io::Result<Box<dyn DatagramSocket>> {
        self.real.open_datagram_socket(purpose)
    }
}
