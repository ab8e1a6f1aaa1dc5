//! Datagrams, which behave as UDP's do: each arrives once, twice or never, in any order.
//!
//! A cut loses them. So does a datagram socket that is closed or full, as a frozen process's soon is.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::task::{Poll, Waker};

use anabranch_model::Address;
use anabranch_platform::{DatagramRole, DatagramSocket};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use xxhash_rust::xxh3::xxh3_64;

use crate::clock::Micros;
use crate::socket::{dead_process, free_port, split};
use crate::state::{Descriptor, NodeId, Process, State};
use crate::{Node, Traffic, World};

const CAPACITY: usize = 4096;
const LONGEST_STRAGGLE: Micros = 10_000_000;

/// What has arrived at a port, or is on its way.
#[derive(Default)]
pub(crate) struct Mail {
    /// One for each socket that shares the port.
    queues: Vec<Queue>,
    open_sockets: usize,
    sent: u64,
}

#[derive(Default)]
struct Queue {
    /// By when each arrives, and in the order of sending.
    datagrams: BTreeMap<(Micros, u64), (SocketAddr, Vec<u8>)>,
    watcher: Option<Waker>,
}

/// Copies of what one node has sent, each with its port and destination.
pub(crate) struct Tap {
    node: NodeId,
    copies: Vec<(u16, SocketAddr, Vec<u8>)>,
}

impl World {
    /// Keeps a copy of each datagram that `node` sends from now on, in place of any kept before.
    pub fn keep_copies_from(&self, node: &Node) {
        self.state().network.tap = Some(Tap { node: node.id, copies: Vec::new() });
    }

    /// Returns those copies, and keeps no more.
    pub fn take_copies(&self) -> Vec<Vec<u8>> {
        let tap = self.state().network.tap.take().expect("copies are being kept");
        tap.copies.into_iter().map(|(_, _, datagram)| datagram).collect()
    }

    /// Sends those copies on their way, keeps no more, and gives their number.
    pub fn release_copies(&self) -> usize {
        let mut state = self.state();
        let Tap { node, copies } = state.network.tap.take().expect("copies are being kept");
        copies.iter().for_each(|(port, to, datagram)| state.post((node, *port), *to, datagram));
        copies.len()
    }
}

pub(crate) fn endpoint(node: NodeId, port: u16) -> SocketAddr {
    (Ipv4Addr::from_bits(node.0 as u32), port).into()
}

pub(crate) fn resolve(world: &World, address: &Address) -> io::Result<SocketAddr> {
    let (host, port) = split(address);
    Ok(endpoint(world.state().find(host).ok_or(io::ErrorKind::AddrNotAvailable)?, port))
}

pub(crate) fn open(
    world: &World,
    process: Process,
    purpose: DatagramRole<'_>,
) -> io::Result<Box<dyn DatagramSocket>> {
    let mut state = world.state();
    if !state.is_alive(process) {
        return Err(dead_process());
    }
    let (wanted, ways) = match purpose {
        DatagramRole::Serving(address) => (split(address).1, 1),
        DatagramRole::Sharing(address, ways) => (split(address).1, ways),
        DatagramRole::Calling(_) => (0, 1),
    };
    let is_shared = state.network.mail.get(&(process.node, wanted)).is_some_and(|it| it.queues.len() < ways);
    let port = if is_shared { wanted } else { free_port(&state.network.mail, process.node, wanted)? };
    let _descriptor = state.take_descriptor(process.node)?;
    let mail = state.network.mail.entry((process.node, port)).or_default();
    mail.queues.push(Queue::default());
    mail.open_sockets += 1;
    Ok(Box::new(Simulated { world: world.clone(), process, port, queue: mail.queues.len() - 1, _descriptor }))
}

impl State {
    fn post(&mut self, (from, from_port): (NodeId, u16), to: SocketAddr, datagram: &[u8]) {
        if let Some(tap) = self.network.tap.as_mut().filter(|tap| tap.node == from) {
            tap.copies.push((from_port, to, datagram.to_vec()));
        }
        let IpAddr::V4(ip) = to.ip() else { return };
        let node = NodeId(ip.to_bits() as usize);
        if node.0 >= self.nodes.len() {
            return;
        }
        self.count_traffic(
            from,
            node,
            Traffic { datagrams: 1, bytes: datagram.len() as u64, ..Traffic::default() },
        );
        let Some(queueing) = self.carry(from, node) else { return };
        let Self { network, clock, rng, .. } = self;
        let conditions = &network.conditions;
        let Some(mail) = network.mail.get_mut(&(node, to.port())) else { return };
        // A second copy comes to another socket, as it might by another way through a NAT.
        let ways = mail.queues.len();
        let queue_of = |copy| (from.0 + usize::from(from_port) + copy as usize) % ways;
        if network.cuts.contains(&(from, node)) || mail.queues[queue_of(0)].datagrams.len() >= CAPACITY {
            return;
        }
        let impairment = network.impairments.get(&(from, node));
        let Some(extra) = impairment.map_or(Some(0), |it| it.datagram_delay(datagram.len(), rng)) else {
            return;
        };
        let copies = if rng.f64() < network.mishap_chance { rng.u64(0..=1) * 2 } else { 1 };
        for copy in 0..copies {
            let straggling = copy * (rng.u64(..=LONGEST_STRAGGLE) >> rng.u32(..12));
            let arrives = clock.now + conditions.delay(rng) + queueing + extra + straggling;
            mail.sent += 1;
            let queue = &mut mail.queues[queue_of(copy)];
            queue.datagrams.insert((arrives, mail.sent), (endpoint(from, from_port), datagram.to_vec()));
            queue.watcher.iter().for_each(|watcher| _ = clock.wake_at(arrives, watcher.clone()));
        }
        self.record(xxh3_64(datagram));
    }

    fn mail(&mut self, process: Process, port: u16) -> Option<&mut Mail> {
        let is_alive = self.is_alive(process);
        self.network.mail.get_mut(&(process.node, port)).filter(|_| is_alive)
    }
}

struct Simulated {
    world: World,
    process: Process,
    port: u16,
    queue: usize,
    _descriptor: Descriptor,
}

impl DatagramSocket for Simulated {
    fn send(&self, to: SocketAddr, datagram: &[u8]) {
        let mut state = self.world.state();
        if state.is_alive(self.process) {
            state.post((self.process.node, self.port), to, datagram);
        }
    }

    fn take(&self, room: &mut [u8]) -> Option<(usize, SocketAddr)> {
        let mut state = self.world.state();
        let now = state.clock.now;
        let first = state.mail(self.process, self.port)?.queues[self.queue].datagrams.first_entry()?;
        let (from, datagram) = (first.key().0 <= now).then(|| first.remove())?;
        let bytes = datagram.len().min(room.len());
        room[..bytes].copy_from_slice(&datagram[..bytes]);
        Some((bytes, from))
    }

    fn arrivals(&self) -> io::Result<BoxStream<'static, ()>> {
        let (world, process, port, queue) = (self.world.clone(), self.process, self.port, self.queue);
        let arrivals = stream::poll_fn(move |cx| {
            let mut state = world.state();
            let now = state.clock.now;
            let Some(mail) = state.mail(process, port) else { return Poll::Pending };
            let queue = &mut mail.queues[queue];
            queue.watcher = Some(cx.waker().clone());
            match queue.datagrams.first_key_value() {
                Some((&(arrives, _), _)) if arrives <= now => return Poll::Ready(Some(())),
                Some((&(arrives, _), _)) => _ = state.clock.wake_at(arrives, cx.waker().clone()),
                None => {}
            }
            Poll::Pending
        });
        Ok(arrivals.boxed())
    }
}

impl Drop for Simulated {
    fn drop(&mut self) {
        let mut state = self.world.state();
        let Some(mail) = state.mail(self.process, self.port) else { return };
        mail.open_sockets -= 1;
        if mail.open_sockets == 0 {
            state.network.mail.remove(&(self.process.node, self.port));
        }
    }
}
