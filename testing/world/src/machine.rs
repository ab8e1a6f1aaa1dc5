//! What the nodes on one machine share: a network card that carries only so many packets a second.
//!
//! Each direction has one queue, and a packet that finds it full is dropped. So more traffic means more delay and
//! loss for all of the machine's nodes, which is how retries feed an overload. A node on no machine has no such limit.

use std::iter::Sum;
use std::ops::Sub;
use std::time::Duration;

use crate::clock::{Micros, micros};
use crate::state::{NodeId, State};
use crate::{Node, World};

/// A queue is full when a packet would wait in it for longer than this.
const LONGEST_QUEUEING: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Machine {
    world: World,
    index: usize,
}

#[derive(Default)]
pub(crate) struct MachineState {
    name: String,
    /// How long the card takes over one packet, each way.
    packet_time: Duration,
    /// When each queue will be empty.
    outbound_until: Duration,
    inbound_until: Duration,
    pub descriptor_limit: Option<u64>,
}

/// What one node has sent, or has been sent, whether or not it arrived.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    pub datagrams: u64,
    /// Writes to connections.
    pub writes: u64,
    /// Attempts to connect.
    pub dials: u64,
    pub bytes: u64,
    /// Packets of any kind that found a queue full.
    pub dropped: u64,
}

impl Traffic {
    pub fn messages(self) -> u64 {
        self.datagrams + self.writes + self.dials
    }

    fn combine(self, other: Self, with: fn(u64, u64) -> u64) -> Self {
        Self {
            datagrams: with(self.datagrams, other.datagrams),
            writes: with(self.writes, other.writes),
            dials: with(self.dials, other.dials),
            bytes: with(self.bytes, other.bytes),
            dropped: with(self.dropped, other.dropped),
        }
    }
}

impl Sub for Traffic {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        self.combine(earlier, u64::sub)
    }
}

impl Sum for Traffic {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| sum.combine(part, u64::saturating_add))
    }
}

impl World {
    /// The machine of this name. It is made when first named, with no nodes and no limits.
    pub fn machine(&self, name: &str) -> Machine {
        let machines = &mut self.state().machines;
        let index = machines.iter().position(|it| it.name == name).unwrap_or_else(|| {
            machines.push(MachineState { name: name.into(), ..MachineState::default() });
            machines.len() - 1
        });
        Machine { world: self.clone(), index }
    }
}

impl Machine {
    pub fn add(&self, node: &Node) -> &Self {
        self.world.state().nodes[node.id.0].machine = Some(self.index);
        self
    }

    /// Limits each direction, from now on. Handshakes and acknowledgements count, and packets among its own nodes do not.
    pub fn limit_packets(&self, per_second: u32) -> &Self {
        self.world.state().machines[self.index].packet_time = Duration::from_secs(1) / per_second;
        self
    }

    /// Limits the sockets of each of its processes. At the limit a process can neither open nor accept one.
    pub fn limit_descriptors(&self, limit: u64) -> &Self {
        self.world.state().machines[self.index].descriptor_limit = Some(limit);
        self
    }
}

/// Gives the time that a packet spends in a queue, or nothing if that is full.
fn enqueue(busy_until: &mut Duration, packet_time: Duration, now: Duration) -> Option<Duration> {
    let wait = busy_until.saturating_sub(now);
    (wait <= LONGEST_QUEUEING).then(|| {
        *busy_until = now + wait + packet_time;
        wait + packet_time
    })
}

impl State {
    /// Takes one packet through the queues at both ends. Gives the delay that they add, or nothing if one drops it.
    pub(crate) fn carry(&mut self, from: NodeId, to: NodeId) -> Option<Micros> {
        let (source, target) = (self.nodes[from.0].machine, self.nodes[to.0].machine);
        if source == target {
            return Some(0);
        }
        let now = Duration::from_micros(self.clock.now);
        let mut pass = |machine: Option<usize>, queue: fn(&mut MachineState) -> &mut Duration| {
            let Some(machine) = machine.map(|it| &mut self.machines[it]) else { return Some(Duration::ZERO) };
            let packet_time = machine.packet_time;
            enqueue(queue(machine), packet_time, now)
        };
        let delay = pass(source, |it| &mut it.outbound_until)
            .and_then(|outbound| Some(outbound + pass(target, |it| &mut it.inbound_until)?));
        if delay.is_none() {
            self.count_traffic(from, to, Traffic { dropped: 1, ..Traffic::default() });
        }
        delay.map(micros)
    }

    pub(crate) fn count_traffic(&mut self, from: NodeId, to: NodeId, traffic: Traffic) {
        self.nodes[from.0].sent = [self.nodes[from.0].sent, traffic].into_iter().sum();
        self.nodes[to.0].received = [self.nodes[to.0].received, traffic].into_iter().sum();
    }
}
