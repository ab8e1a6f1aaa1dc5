//! The simulated network, in the shape of sockets.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use anabranch_model::Address;
use anabranch_platform::{Damper, Listener, Socket};
use async_trait::async_trait;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::futures::OwnedNotified;

use crate::clock::{Micros, micros};
use crate::network::{EndId, Port};
use crate::state::{Descriptor, NodeId, Process, State};
use crate::{Traffic, World};

const FIRST_EPHEMERAL_PORT: u16 = 32768;

/// As in Linux, an unanswered attempt to connect is repeated after 1 s, 2 s, 4 s and so on.
const CONNECT_ATTEMPTS: u32 = 7;

pub(crate) fn split(address: &Address) -> (&str, u16) {
    let (host, port) = address.as_str().rsplit_once(':').expect("an address is host:port");
    (host, port.parse().expect("an address has a port"))
}

pub(crate) fn dead_process() -> io::Error {
    io::Error::other("this process has crashed")
}

/// Gives `wanted`, or any port if that is 0.
pub(crate) fn free_port<T>(taken: &BTreeMap<(NodeId, u16), T>, node: NodeId, wanted: u16) -> io::Result<u16> {
    let mut ports = if wanted == 0 { FIRST_EPHEMERAL_PORT..=u16::MAX } else { wanted..=wanted };
    Ok(ports.find(|&port| !taken.contains_key(&(node, port))).ok_or(io::ErrorKind::AddrInUse)?)
}

pub(crate) async fn connect(world: &World, process: Process, address: &Address) -> io::Result<Socket> {
    let (host, port) = split(address);
    let from = process.node;
    let descriptor = world.state().take_descriptor(from)?;
    for attempt in 0..CONNECT_ATTEMPTS {
        let queueing = shake_hands(&mut world.state(), from, host);
        let round_trip = {
            let state = &mut *world.state();
            let links = state.find(host).into_iter().flat_map(|to| [(from, to), (to, from)]);
            let impairments = links.filter_map(|link| state.network.impairments.get(&link));
            impairments.map(|it| micros(it.delay)).sum::<u64>()
                + 2 * state.network.conditions.delay(&mut state.rng)
        };
        world.sleep(Duration::from_micros(round_trip + queueing.unwrap_or(0))).await;
        {
            let mut state = world.state();
            if !state.is_alive(process) {
                return Err(dead_process());
            }
            let to = state.find(host).ok_or(io::ErrorKind::ConnectionRefused)?;
            let cuts = &state.network.cuts;
            if queueing.is_some()
                && state.nodes[to.0].powered
                && !cuts.contains(&(from, to))
                && !cuts.contains(&(to, from))
            {
                let end = state.connect(from, to, port).ok_or(io::ErrorKind::ConnectionRefused)?;
                return Ok(socket(world, end, descriptor));
            }
        }
        world.sleep(Duration::from_secs(1 << attempt)).await;
    }
    Err(io::ErrorKind::TimedOut.into())
}

/// Gives the time that a handshake spends in machines' queues, or nothing if they drop it.
fn shake_hands(state: &mut State, from: NodeId, host: &str) -> Option<Micros> {
    let Some(to) = state.find(host) else { return Some(0) };
    state.count_traffic(from, to, Traffic { dials: 1, ..Traffic::default() });
    let round_trip = state.carry(from, to)? + state.carry(to, from)?;
    state.carry(from, to);
    Some(round_trip)
}

/// Listens under the node's own name, whatever host the address names.
pub(crate) fn listen(world: &World, process: Process, address: &Address) -> io::Result<Box<dyn Listener>> {
    let mut state = world.state();
    if !state.is_alive(process) {
        return Err(dead_process());
    }
    let port = free_port(&state.network.ports, process.node, split(address).1)?;
    let _descriptor = state.take_descriptor(process.node)?;
    state.network.ports.insert((process.node, port), Port::default());
    Ok(Box::new(Listening { world: world.clone(), process, port, _descriptor }))
}

struct Listening {
    world: World,
    process: Process,
    port: u16,
    _descriptor: Descriptor,
}

#[async_trait]
impl Listener for Listening {
    fn address(&self) -> Address {
        let name = self.world.state().nodes[self.process.node.0].name.clone();
        self.world.node(&name).address(self.port)
    }

    async fn accept(&mut self) -> io::Result<Socket> {
        poll_fn(|cx| {
            let mut state = self.world.state();
            if !state.is_alive(self.process) {
                return Poll::Pending;
            }
            let descriptor = state.take_descriptor(self.process.node);
            let port = state.network.ports.get_mut(&(self.process.node, self.port)).expect("it listens");
            port.acceptor = Some(cx.waker().clone());
            let Some(&end) = port.backlog.front() else { return Poll::Pending };
            let descriptor = descriptor?;
            port.backlog.pop_front();
            let peer = state.peer_of(end).map(|node| crate::udp::endpoint(node, 0).ip());
            Poll::Ready(Ok(Socket { peer, ..socket(&self.world, end, descriptor) }))
        })
        .await
    }
}

impl Drop for Listening {
    fn drop(&mut self) {
        let mut state = self.world.state();
        if state.is_alive(self.process) {
            let port = state.network.ports.remove(&(self.process.node, self.port)).expect("it listens");
            port.backlog.into_iter().for_each(|end| state.close(end));
        }
    }
}

fn socket(world: &World, end: EndId, descriptor: Descriptor) -> Socket {
    // Its two halves count as one.
    let (descriptor, next_look) = (Arc::new(descriptor), NextLook::default());
    let reader = Reader {
        world: world.clone(),
        end,
        next_look: next_look.clone(),
        has_more: false,
        _descriptor: descriptor.clone(),
    };
    let damper =
        Damper::new(move |lull| *next_look.lock() = lull.and_then(|it| it.next_look()).map(Box::pin));
    Socket { damper, ..Socket::new(reader, Writer { world: world.clone(), end, _descriptor: descriptor }) }
}

type NextLook = Arc<Mutex<Option<Pin<Box<OwnedNotified>>>>>;

struct Reader {
    world: World,
    end: EndId,
    next_look: NextLook,
    /// The last read took all that it had room for. As with a real socket, the next then does not wait for a look.
    has_more: bool,
    _descriptor: Arc<Descriptor>,
}

impl AsyncRead for Reader {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !std::mem::take(&mut self.has_more)
            && let Some(next_look) = &mut *self.next_look.lock()
        {
            ready!(next_look.as_mut().poll(cx));
        }
        let read = ready!(self.world.state().read(self.end, cx.waker(), out));
        *self.next_look.lock() = None;
        self.has_more = out.remaining() == 0;
        Poll::Ready(read)
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.world.state().close_half(self.end);
    }
}

struct Writer {
    world: World,
    end: EndId,
    _descriptor: Arc<Descriptor>,
}

impl AsyncWrite for Writer {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.world.state().write(self.end, cx.waker(), parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.world.state().shut_down(self.end);
        Poll::Ready(Ok(()))
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        let mut state = self.world.state();
        state.shut_down(self.end);
        state.close_half(self.end);
    }
}
