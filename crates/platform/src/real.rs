//! The real machine: tokio and the operating system.
#![expect(clippy::disallowed_methods, reason = "this is where real time and real tasks come from")]

use std::io;
use std::time::{Duration, Instant, SystemTime};

use anabranch_model::{Address, Timestamp};
use async_trait::async_trait;
use futures::channel::mpsc;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::runtime::Handle;

use crate::{Env, Listener, Platform, Socket, accepted};

/// Room for every terminal of a failed host to arrive at once.
const LISTEN_BACKLOG: u32 = 8192;

/// Frees what a vanished peer has left open. Failures that matter are noticed far sooner, by heartbeats.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(60);

impl Env {
    /// The real machine, with tasks on the tokio runtime that this is called from.
    pub fn real() -> Self {
        Self::real_with_express().0
    }

    /// Also gives what runs the tasks of [`Env::spawn_ahead`]. Await that in the runtime's `block_on`, whose future
    /// gets a turn after every few dozen tasks, however many are waiting. If it is dropped, they wait like the rest.
    pub fn real_with_express() -> (Self, impl Future<Output = ()>) {
        let mut seed = [0; 8];
        getrandom::fill(&mut seed).expect("the operating system gives random bytes");
        let rng = Mutex::new(fastrand::Rng::with_seed(u64::from_le_bytes(seed)));
        let (express, tasks) = mpsc::unbounded();
        let env = Self::new(Real { runtime: Handle::current(), express, rng });
        (env, tasks.for_each_concurrent(None, |task| task))
    }
}

struct Real {
    runtime: Handle,
    express: mpsc::UnboundedSender<BoxFuture<'static, ()>>,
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

    fn spawn_ahead(&self, task: BoxFuture<'static, ()>) {
        self.express.unbounded_send(task).unwrap_or_else(|refused| self.spawn(refused.into_inner()));
    }

    fn random(&self) -> u64 {
        self.rng.lock().u64(..)
    }

    fn count(&self, event: &'static str) {
        tracing::trace!(event);
    }

    async fn connect(&self, address: &Address) -> io::Result<Socket> {
        let (reader, writer) = tuned(TcpStream::connect(address.as_str()).await?)?.into_split();
        Ok(Socket::new(reader, writer))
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
        Ok(accepted::socket(tuned(TcpListener::accept(self).await?.0)?))
    }
}

fn tuned(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_AFTER))?;
    Ok(stream)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use super::*;

    #[test]
    fn a_task_that_is_spawned_ahead_passes_a_backlog() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let done_first = runtime.block_on(async {
            let ((env, express), done) = (Env::real_with_express(), Arc::new(AtomicU32::new(0)));
            let (wake, woken) = tokio::sync::oneshot::channel();
            env.spawn(async { wake.send(()) }).detach();
            for done in std::iter::repeat_n(done.clone(), 10_000) {
                env.spawn(async move { done.fetch_add(1, Relaxed) }).detach();
            }
            let ahead = env.spawn_ahead(woken.map(move |_| done.load(Relaxed)));
            tokio::select! {
                biased;
                () = express => unreachable!("it lasts as long as the env"),
                done_first = ahead => done_first,
            }
        });
        assert!(done_first < 200, "{done_first}");
    }
}
