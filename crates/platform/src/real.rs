//! The real machine: tokio and the operating system.
#![expect(clippy::disallowed_methods, reason = "this is where real time and real tasks come from")]

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, SystemTime};

use anabranch_model::{Address, Timestamp};
use async_trait::async_trait;
use futures::channel::mpsc;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rustix::time::ClockId;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;

use crate::alarm::Alarms;
use crate::dialer::Dialer;
use crate::lazy_timers::{self, LazyTimers};
use crate::real_datagrams::RealDatagramSocket;
use crate::resolver::{self, Resolver};
use crate::threads::{self, Threads};
use crate::wakefulness::{NAPS, Wakefulness};
use crate::{
    DatagramRole, DatagramSocket, Env, Listener, Platform, Priority, Shard, Socket, StopProbing, accepted,
    movable_socket,
};

/// Room for every terminal of a failed host to arrive at once.
const LISTEN_BACKLOG: u32 = 8192;

/// Frees what a vanished peer has left open. Failures that matter are noticed far sooner, by heartbeats.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(60);

/// Each process has a grid of its own, so that a cluster's periodic messages do not all come at once. All its clients share it.
static GRID_ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

impl Env {
    /// The real machine, with tasks on the tokio runtime that this is called from.
    pub fn real() -> Self {
        Self::real_with_express().0
    }

    /// Also gives what runs the tasks of [`Env::spawn_ahead`]. Await that in the runtime's `block_on`, whose future
    /// gets a turn after every few dozen tasks, however many are waiting. If it is dropped, they wait like the rest.
    pub fn real_with_express() -> (Self, impl Future<Output = ()>) {
        Self::real_with_threads(NonZeroUsize::MIN).expect("no thread is started")
    }

    /// The same, for a runtime of one thread. Its [shards](Env::shard) spread over `threads` in all while they are busy.
    pub fn real_with_threads(threads: NonZeroUsize) -> io::Result<(Self, impl Future<Output = ()>)> {
        let mut seed = [0; 8];
        getrandom::fill(&mut seed).expect("the operating system gives random bytes");
        let rng = Mutex::new(fastrand::Rng::with_seed(u64::from_le_bytes(seed)));
        let (express, tasks) = mpsc::unbounded();
        let env = Self::new(Real {
            runtime: Handle::current(),
            threads: (threads.get() > 1).then(|| Threads::start(threads.get())).transpose()?,
            express,
            rng,
            alarms: Alarms::default(),
            resolver: Resolver::of_system(),
            dialer: Dialer::default(),
        });
        Ok((env, tasks.for_each_concurrent(None, |task| task)))
    }
}

struct Real {
    runtime: Handle,
    /// With the main thread's own shard.
    threads: Option<(Arc<Threads>, Arc<dyn Shard>)>,
    express: mpsc::UnboundedSender<BoxFuture<'static, ()>>,
    rng: Mutex<fastrand::Rng>,
    alarms: Alarms,
    resolver: Resolver,
    dialer: Dialer,
}

impl Real {
    /// Those that wake the calling thread without another's help.
    fn timers(&self) -> (&Handle, &Alarms) {
        match self.threads.as_ref().and_then(|(it, _)| it.all.get(threads::index())) {
            Some(thread) => (&thread.runtime, &thread.alarms),
            None => (&self.runtime, &self.alarms),
        }
    }
}

#[async_trait]
impl Platform for Real {
    fn now(&self) -> Instant {
        Instant::now()
    }

    fn wall_clock(&self) -> Timestamp {
        Timestamp(0) + SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
    }

    fn cpu_time(&self) -> Duration {
        if self.threads.is_some() {
            return threads::process_cpu_time();
        }
        rustix::time::clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
    }

    fn awake_for(&self) -> Duration {
        let (now, for_bulk) = (self.now(), self.threads.as_ref().map_or(0, |(it, _)| it.open_to_bulk_work()));
        Wakefulness::of_this_thread().awake_for(now).max(Wakefulness::all_awake_for(for_bulk, now))
    }

    fn forgo_naps(&self) {
        NAPS.forgo(self.now());
    }

    fn descriptor_limit(&self) -> Option<u64> {
        rustix::process::getrlimit(rustix::process::Resource::Nofile).current
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        let _entered = self.timers().0.enter();
        tokio::time::sleep_until(deadline.into()).boxed()
    }

    fn sleep_lazily_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        let slack = lazy_timers::slack(deadline.saturating_duration_since(self.now()));
        LazyTimers::of_this_thread().sleep(deadline, self.sleep_until(deadline + slack))
    }

    fn rough_deadline(&self, span: Duration) -> Instant {
        let origin = *GRID_ORIGIN;
        origin + crate::timer_grid::end_of_sleep(self.now() - origin, span)
    }

    fn sleep_exactly_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        // A process that is out of file descriptors must still keep time.
        let exactly = self.timers().1.clone().sleep_until(deadline);
        Box::pin(async move {
            if exactly.await.is_err() {
                tokio::time::sleep_until(deadline.into()).await;
            }
        })
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        match &self.threads {
            Some((_, main)) => main.clone().spawn(task),
            None => _ = self.runtime.spawn(task),
        }
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        self.runtime.spawn_blocking(work);
    }

    fn threads(&self) -> usize {
        self.threads.as_ref().map_or(1, |(threads, _)| threads.all.len())
    }

    fn new_shard(&self, priority: Priority) -> Option<Arc<dyn Shard>> {
        self.threads.as_ref().map(|(threads, _)| threads.new_shard(priority))
    }

    fn spawn_ahead(&self, task: BoxFuture<'static, ()>) {
        self.express.unbounded_send(task).unwrap_or_else(|refused| self.spawn(refused.into_inner()));
    }

    fn random(&self) -> u64 {
        self.rng.lock().u64(..)
    }

    fn secret(&self) -> u64 {
        getrandom::u64().expect("the operating system gives random bytes")
    }

    fn confines_panics(&self) -> bool {
        true
    }

    fn count(&self, event: &'static str) {
        tracing::trace!(event);
    }

    async fn connect(&self, address: &Address) -> io::Result<Socket> {
        let stream = tuned(self.dialer.connect(self.resolver.resolve(address).await?, dial).await?)?;
        if self.threads.is_some() {
            return Ok(movable_socket::socket(stream));
        }
        let (reader, writer) = stream.into_split();
        Ok(Socket::new(reader, writer))
    }

    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        let address = self.resolve(address).await?;
        let socket = socket_for(address)?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Box::new(socket.listen(LISTEN_BACKLOG)?))
    }

    async fn resolve(&self, address: &Address) -> io::Result<SocketAddr> {
        let found = resolver::for_datagrams(&self.resolver.resolve(address).await?);
        Ok(found.ok_or(io::ErrorKind::AddrNotAvailable)?)
    }

    fn resolved_since(&self, address: &Address, since: Instant) -> Option<SocketAddr> {
        self.resolver.resolved_since(address, since)
    }

    fn open_datagram_socket(&self, purpose: DatagramRole<'_>) -> io::Result<Box<dyn DatagramSocket>> {
        Ok(Box::new(RealDatagramSocket::open(purpose)?))
    }
}

#[async_trait]
impl Listener for TcpListener {
    fn address(&self) -> Address {
        let address = self.local_addr().expect("a listener has an address");
        address.to_string().parse().expect("a socket address is host:port")
    }

    async fn accept(&mut self) -> io::Result<Socket> {
        let (stream, peer) = TcpListener::accept(self).await?;
        Ok(Socket { peer: Some(peer.ip()), ..accepted::socket(tuned(stream)?) })
    }

    async fn accept_and_probe(&mut self, interval: Duration) -> io::Result<(Socket, StopProbing)> {
        let (stream, peer) = TcpListener::accept(self).await?;
        let (socket, set_keepalive) = accepted::socket_with_keepalive(probed(stream, interval)?);
        let seldom =
            TcpKeepalive::new().with_time(KEEPALIVE_AFTER).with_interval(KEEPALIVE_AFTER).with_retries(9);
        Ok((Socket { peer: Some(peer.ip()), ..socket }, Box::new(|| set_keepalive(seldom))))
    }
}

fn tuned(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_AFTER))?;
    Ok(stream)
}

fn probed(stream: TcpStream, interval: Duration) -> io::Result<TcpStream> {
    let (stream, probes) = (tuned(stream)?, TcpKeepalive::new().with_time(interval).with_interval(interval));
    SockRef::from(&stream).set_tcp_keepalive(&probes.with_retries(2))?;
    Ok(stream)
}

async fn dial(address: SocketAddr) -> io::Result<TcpStream> {
    socket_for(address)?.connect(address).await
}

/// Loopback has no congestion to control, and if the machine's default is BBR, the timers that pace its packets cost
/// CPU for nothing. Reno is always there, and does not pace. On a real network the choice is the operator's.
fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket =
        if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }.map_err(explained)?;
    #[cfg(target_os = "linux")]
    if address.ip().is_loopback() {
        SockRef::from(&socket).set_tcp_congestion(b"reno").ok();
    }
    Ok(socket)
}

/// A caller reports it as a host that cannot be reached, which would send its user to look at the host.
fn explained(error: io::Error) -> io::Error {
    match rustix::io::Errno::from_io_error(&error) {
        Some(rustix::io::Errno::MFILE) => {
            io::Error::other("this process is at its limit of open files, which `ulimit -n` raises")
        }
        _ => error,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use super::*;

    #[cfg(target_os = "linux")]
    #[test]
    fn neither_end_of_a_loopback_connection_is_paced() {
        tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap().block_on(async {
            let any_port = "127.0.0.1:0".parse().unwrap();
            let socket = socket_for(any_port).unwrap();
            socket.bind(any_port).unwrap();
            let listener = socket.listen(1).unwrap();
            let caller = dial(listener.local_addr().unwrap()).await.unwrap();
            for end in [caller, listener.accept().await.unwrap().0] {
                assert!(SockRef::from(&end).tcp_congestion().unwrap().starts_with(b"reno"));
            }
        });
    }

    #[test]
    fn a_process_that_lacks_open_files_says_so() {
        assert!(
            explained(rustix::io::Errno::MFILE.into()).to_string().contains("this process is at its limit")
        );
    }

    #[test]
    fn a_name_is_found_while_every_thread_for_files_hangs() {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_all().max_blocking_threads(1).build().unwrap().block_on(async {
            let (_mount, hung) = std::sync::mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || hung.recv());
            let (env, address) = (Env::real(), "localhost:7400".parse().unwrap());
            let found = env.timeout(Duration::from_secs(20), env.resolve(&address)).await;
            assert!(found.expect("it waited for a thread").unwrap().ip().is_loopback());
        });
    }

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
