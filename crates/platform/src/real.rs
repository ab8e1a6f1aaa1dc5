//! The real machine: tokio and the operating system.
#![expect(clippy::disallowed_methods, reason = "this is where real time and real tasks come from")]

use std::io;
use std::time::{Duration, Instant, SystemTime};

use anabranch_model::{Address, Timestamp};
use async_trait::async_trait;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::runtime::Handle;

use crate::{Env, Listener, Platform, Socket};

/// Room for every terminal of a failed host to arrive at once.
const LISTEN_BACKLOG: u32 = 8192;

/// Frees what a vanished peer has left open. Failures that matter are noticed far sooner, by heartbeats.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(60);

impl Env {
    /// The real machine, with tasks on the tokio runtime that this is called from.
    pub fn real() -> Self {
        let mut seed = [0; 8];
        getrandom::fill(&mut seed).expect("the operating system gives random bytes");
        let rng = Mutex::new(fastrand::Rng::with_seed(u64::from_le_bytes(seed)));
        Self::new(Real { runtime: Handle::current(), rng })
    }
}

struct Real {
    runtime: Handle,
    rng: Mutex<fastrand::Rng>,
}

#[async_trait]
impl Platform for Real {
    fn now(&self) -> Instant {
        Instant::now()
    }

    fn wall_clock(&self) -> Timestamp {
        Timestamp(0) + SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        let _entered = self.runtime.enter();
        tokio::time::sleep_until(deadline.into()).boxed()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.runtime.spawn(task);
    }

    fn random(&self) -> u64 {
        self.rng.lock().u64(..)
    }

    fn count(&self, event: &'static str) {
        tracing::trace!(event);
    }

    async fn connect(&self, address: &Address) -> io::Result<Socket> {
        socket(TcpStream::connect(address.as_str()).await?)
    }

    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        let mut found: Vec<_> = lookup_host(address.as_str()).await?.collect();
        found.sort_by_key(|address| address.is_ipv6());
        let address = *found.first().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Box::new(socket.listen(LISTEN_BACKLOG)?))
    }
}

#[async_trait]
impl Listener for TcpListener {
    fn address(&self) -> Address {
        let address = self.local_addr().expect("a listener has an address");
        address.to_string().parse().expect("a socket address is host:port")
    }

    async fn accept(&mut self) -> io::Result<Socket> {
        socket(TcpListener::accept(self).await?.0)
    }
}

fn socket(stream: TcpStream) -> io::Result<Socket> {
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_AFTER))?;
    let (reader, writer) = stream.into_split();
    Ok(Socket { reader: Box::new(reader), writer: Box::new(writer) })
}
