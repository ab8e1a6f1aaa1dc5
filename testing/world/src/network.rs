//! Connections that behave as TCP's do: bytes arrive late, in pieces and in order, or stop arriving.
//!
//! | what happens     | what the other end sees                                                       |
//! | ---------------- | ----------------------------------------------------------------------------- |
//! | a socket closes  | all that was sent, then the end                                               |
//! | a cut            | nothing, until it is mended; a sender blocks once the buffer is full          |
//! | a crash or reset | part of what was in flight, then an error                                     |
//! | power loss       | part of what was in flight, then nothing, until it sends to the rebooted peer |
//! | an impairment    | what [`Impairment`] says                                                      |

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, IoSlice};
use std::task::{Poll, Waker};
use std::time::Duration;

use fastrand::Rng;
use rustc_hash::FxHashMap;
use tokio::io::ReadBuf;
use xxhash_rust::xxh3::xxh3_64;

use crate::clock::{Clock, Micros, Timer, micros};
use crate::congestion::Flow;
use crate::impairment::{Impairment, NEVER};
use crate::machine::Traffic;
use crate::state::{NodeId, State};
use crate::udp::{Mail, Tap};
use crate::wiretap::{Direction, MakeWiretap, SharedWiretap, Verdict};

/// When the kernel's keep-alive probes give up on a silent peer.
const KEEPALIVE_GIVES_UP: Micros = 600_000_000;

/// How the network behaves where nothing has failed.
#[derive(Clone, Debug)]
pub struct Conditions {
    /// One way. Each write takes between half of this and all of it.
    pub latency: Duration,
    /// The chance that a write, and all behind it, is held up for as much as `longest_spike`.
    pub spike_chance: f64,
    pub longest_spike: Duration,
    /// The chance that a read or a write moves only some of the bytes that it could.
    pub partial_chance: f64,
    /// What one direction of a connection holds before its sender must wait.
    pub buffer_bytes: usize,
}

impl Default for Conditions {
    fn default() -> Self {
        Self {
            latency: Duration::from_micros(200),
            spike_chance: 0.0,
            longest_spike: Duration::ZERO,
            partial_chance: 0.05,
            buffer_bytes: 1 << 20,
        }
    }
}

impl Conditions {
    pub(crate) fn delay(&self, rng: &mut Rng) -> Micros {
        let latency = micros(self.latency).max(2);
        let spike = if rng.f64() < self.spike_chance { rng.u64(..=micros(self.longest_spike)) } else { 0 };
        rng.u64(latency / 2..=latency) + spike
    }

    fn portion(&self, bytes: usize, rng: &mut Rng) -> usize {
        if bytes > 1 && rng.f64() < self.partial_chance { rng.usize(1..bytes) } else { bytes }
    }
}

/// One end of a connection. The two ends differ in the lowest bit.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct EndId(u64);

impl EndId {
    fn other(self) -> Self {
        Self(self.0 ^ 1)
    }

    fn sends(self) -> Direction {
        if self.0 & 1 == 0 { Direction::ToServer } else { Direction::ToCaller }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Finish {
    Closed,
    Reset,
}

/// An end that is open, and what is on its way to it.
struct End {
    node: NodeId,
    peer: NodeId,
    open_halves: u8,
    packets: VecDeque<Packet>,
    unread_bytes: usize,
    flow: Flow,
    /// What follows the last packet, and when.
    finish: Option<(Micros, Finish)>,
    reader: Option<Waker>,
    reader_timer: Option<Timer>,
    /// This end's own writer, waiting for room at the other.
    writer: Option<Waker>,
    wiretap: Option<SharedWiretap>,
}

struct Packet {
    arrives: Micros,
    /// Until it has got into the machines' queues: what the rest of its way will take.
    unsent: Option<Micros>,
    bytes: Vec<u8>,
    read_bytes: usize,
}

impl End {
    fn new(node: NodeId, peer: NodeId, wiretap: Option<SharedWiretap>) -> Self {
        Self {
            node,
            peer,
            open_halves: 2,
            packets: VecDeque::new(),
            unread_bytes: 0,
            flow: Flow::default(),
            finish: None,
            reader: None,
            reader_timer: None,
            writer: None,
            wiretap,
        }
    }

    /// Has a waiting reader woken when there is next something for it.
    fn schedule_reader(&mut self, clock: &mut Clock) {
        if let Some(timer) = self.reader_timer.take() {
            clock.cancel(timer);
        }
        let next = self.packets.front().map(|packet| packet.arrives).or(self.finish.map(|(at, _)| at));
        if let (Some(due), Some(reader)) = (next.filter(|&due| due != NEVER), &self.reader) {
            self.reader_timer = Some(clock.wake_at(due, reader.clone()));
        }
    }

    fn finish_at(&mut self, at: Micros, finish: Finish, clock: &mut Clock) {
        if self.finish.is_none_or(|(planned, _)| at < planned) {
            self.finish = Some((at, finish));
            self.schedule_reader(clock);
        }
        if let Some(writer) = self.writer.take() {
            writer.wake();
        }
    }

    fn lose_some_in_flight(&mut self, clock: &mut Clock, rng: &mut Rng) {
        let arrived = self.packets.iter().take_while(|packet| packet.arrives <= clock.now).count();
        let can_arrive = self.packets.iter().take_while(|packet| packet.arrives != NEVER).count();
        self.packets.truncate(rng.usize(arrived..=can_arrive));
        self.flow.unsent_bytes = 0;
        self.unread_bytes = self.packets.iter().map(|packet| packet.bytes.len() - packet.read_bytes).sum();
        self.schedule_reader(clock);
    }

    fn take_arrived(&mut self, now: Micros, mut wanted_bytes: usize, out: &mut ReadBuf<'_>) {
        while let Some(packet) = self.packets.front_mut().filter(|p| p.arrives <= now && wanted_bytes > 0) {
            let taken = wanted_bytes.min(packet.bytes.len() - packet.read_bytes);
            out.put_slice(&packet.bytes[packet.read_bytes..][..taken]);
            packet.read_bytes += taken;
            wanted_bytes -= taken;
            self.unread_bytes -= taken;
            if packet.read_bytes == packet.bytes.len() {
                self.packets.pop_front();
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct Port {
    pub backlog: VecDeque<EndId>,
    pub acceptor: Option<Waker>,
}

#[derive(Default)]
pub(crate) struct Network {
    pub conditions: Conditions,
    pub mishap_chance: f64,
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    pub impairments: BTreeMap<(NodeId, NodeId), Impairment>,
    pub ports: BTreeMap<(NodeId, u16), Port>,
    pub mail: BTreeMap<(NodeId, u16), Mail>,
    pub tap: Option<Tap>,
    pub make_wiretap: Option<MakeWiretap>,
    ends: FxHashMap<EndId, End>,
    /// When each end that has unsent bytes coming is next sent some.
    waiting_flows: BTreeSet<(Micros, EndId)>,
    connections_made: u64,
}

fn reset<T>() -> Poll<io::Result<T>> {
    Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()))
}

impl State {
    /// Gives the caller's end, or nothing if no one listens there.
    pub(crate) fn connect(&mut self, from: NodeId, to: NodeId, port: u16) -> Option<EndId> {
        let Self { network: Network { ports, ends, connections_made, make_wiretap, .. }, nodes, .. } = self;
        let port = ports.get_mut(&(to, port))?;
        *connections_made += 1;
        let id = EndId(2 * *connections_made);
        let wiretap = make_wiretap.as_mut().and_then(|make| make(&nodes[from.0].name, &nodes[to.0].name));
        let wiretap = wiretap.map(|wiretap| SharedWiretap::new(wiretap.into()));
        ends.insert(id, End::new(from, to, wiretap.clone()));
        ends.insert(id.other(), End::new(to, from, wiretap));
        port.backlog.push_back(id.other());
        if let Some(acceptor) = port.acceptor.take() {
            acceptor.wake();
        }
        Some(id)
    }

    pub(crate) fn read(&mut self, id: EndId, waker: &Waker, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let Self { network: Network { ends, cuts, conditions, .. }, clock, rng, .. } = self;
        let Some(end) = ends.get_mut(&id) else { return reset() };
        if cuts.contains(&(end.peer, end.node)) {
            end.reader = Some(waker.clone());
            return Poll::Pending;
        }
        match (end.packets.front(), end.finish) {
            (Some(packet), _) if packet.arrives <= clock.now => {}
            (None, Some((at, Finish::Closed))) if at <= clock.now => return Poll::Ready(Ok(())),
            (None, Some((at, Finish::Reset))) if at <= clock.now => return reset(),
            _ if end.reader.as_ref().is_some_and(|reader| reader.will_wake(waker)) => return Poll::Pending,
            _ => {
                end.reader = Some(waker.clone());
                end.schedule_reader(clock);
                return Poll::Pending;
            }
        }
        end.reader = None;
        end.take_arrived(clock.now, conditions.portion(out.remaining().min(end.unread_bytes), rng), out);
        if let Some(writer) = ends.get_mut(&id.other()).and_then(|other| other.writer.take()) {
            writer.wake();
        }
        Poll::Ready(Ok(()))
    }

    pub(crate) fn write(
        &mut self,
        id: EndId,
        waker: &Waker,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { network: Network { ends, conditions, impairments, .. }, clock, rng, .. } = self;
        let offered_bytes: usize = parts.iter().map(|part| part.len()).sum();
        let [Some(end), other] = ends.get_disjoint_mut([&id, &id.other()]) else { return reset() };
        let Some(other) = other.filter(|other| other.finish.is_none()) else {
            return self.write_to_nobody(id, offered_bytes);
        };
        let room_bytes = conditions.buffer_bytes.saturating_sub(other.unread_bytes);
        if room_bytes == 0 {
            end.writer = Some(waker.clone());
            return Poll::Pending;
        }
        let sent_bytes = conditions.portion(offered_bytes.min(room_bytes), rng);
        if sent_bytes == 0 {
            return Poll::Ready(Ok(0));
        }
        let mut bytes = Vec::with_capacity(sent_bytes);
        for part in parts {
            bytes.extend_from_slice(&part[..part.len().min(sent_bytes - bytes.len())]);
        }
        let now = Duration::from_micros(clock.now);
        if end
            .wiretap
            .as_ref()
            .is_some_and(|it| it.lock().overhear(now, id.sends(), &bytes) == Verdict::Reset)
        {
            for end in [end, other] {
                end.finish_at(clock.now + conditions.delay(rng), Finish::Reset, clock);
            }
            return Poll::Ready(Ok(sent_bytes));
        }
        let hash = xxh3_64(&bytes);
        let extra = impairments.get(&(end.node, end.peer)).map_or(0, |it| it.write_delay(sent_bytes, rng));
        let unsent = Some(conditions.delay(rng).saturating_add(extra));
        other.packets.push_back(Packet { arrives: NEVER, unsent, bytes, read_bytes: 0 });
        other.unread_bytes += sent_bytes;
        other.flow.unsent_bytes += sent_bytes;
        let (from, to) = (end.node, end.peer);
        if other.flow.unsent_bytes == sent_bytes {
            self.send_to(id.other());
        }
        self.count_traffic(from, to, Traffic { writes: 1, bytes: sent_bytes as u64, ..Traffic::default() });
        self.record(hash);
        Poll::Ready(Ok(sent_bytes))
    }

    /// Sends an end as many of its unsent bytes as the machines on the way take now.
    fn send_to(&mut self, id: EndId) {
        let Some(&End { node, peer, mut flow, .. }) = self.network.ends.get(&id) else { return };
        let sent = flow.send(self, peer, node);
        let Self { network: Network { ends, waiting_flows, .. }, clock, .. } = self;
        let end = ends.get_mut(&id).expect("it is open");
        let awaited_first = end.packets.front().is_some_and(|packet| packet.unsent.is_some());
        let mut later_bytes = 0;
        for packet in end.packets.iter_mut().rev().take_while(|packet| packet.unsent.is_some()) {
            if let Some(delay) = packet.unsent.take_if(|_| later_bytes >= flow.unsent_bytes) {
                packet.arrives = (clock.now + sent.delay).saturating_add(delay);
            }
            later_bytes += packet.bytes.len();
        }
        end.flow = flow;
        if awaited_first {
            end.schedule_reader(clock);
        }
        if let Some(pause) = sent.again_after {
            waiting_flows.insert((clock.now + pause, id));
            clock.wake_at(clock.now + pause, Waker::noop().clone());
        }
    }

    pub(crate) fn resume_flows(&mut self) {
        while let Some(&(_, id)) =
            self.network.waiting_flows.first().filter(|(due, _)| *due <= self.clock.now)
        {
            self.network.waiting_flows.pop_first();
            self.send_to(id);
        }
    }

    /// The bytes vanish. A machine that is on answers them with a reset, and once that is back, writes fail.
    fn write_to_nobody(&mut self, id: EndId, bytes: usize) -> Poll<io::Result<usize>> {
        let Self { network: Network { ends, cuts, conditions, .. }, clock, rng, nodes, .. } = self;
        let end = ends.get_mut(&id).expect("the writer's end is open");
        if cuts.contains(&(end.node, end.peer)) || cuts.contains(&(end.peer, end.node)) {
            return Poll::Ready(Ok(bytes));
        }
        if end.finish.is_some_and(|(at, _)| at <= clock.now) {
            return reset();
        }
        if nodes[end.peer.0].powered {
            end.finish_at(clock.now + 2 * conditions.delay(rng), Finish::Reset, clock);
        }
        Poll::Ready(Ok(bytes))
    }

    pub(crate) fn peer_of(&self, id: EndId) -> Option<NodeId> {
        self.network.ends.get(&id).map(|end| end.peer)
    }

    pub(crate) fn shut_down(&mut self, id: EndId) {
        let Self { network: Network { ends, conditions, .. }, clock, rng, .. } = self;
        if let [Some(_), Some(other)] = ends.get_disjoint_mut([&id, &id.other()]) {
            other.finish_at(clock.now + conditions.delay(rng), Finish::Closed, clock);
        }
    }

    pub(crate) fn close_half(&mut self, id: EndId) {
        let Some(end) = self.network.ends.get_mut(&id) else { return };
        end.open_halves -= 1;
        if end.open_halves == 0 {
            self.close(id);
        }
    }

    pub(crate) fn close(&mut self, id: EndId) {
        self.shut_down(id);
        if let Some(timer) = self.network.ends.remove(&id).and_then(|end| end.reader_timer) {
            self.clock.cancel(timer);
        }
    }

    /// Closes all of a node's sockets, as its kernel or its power supply would.
    pub(crate) fn disconnect(&mut self, node: NodeId) {
        let Self { network: Network { ends, ports, mail, conditions, .. }, clock, rng, nodes, .. } = self;
        ports.retain(|&(owner, _), _| owner != node);
        mail.retain(|&(owner, _), _| owner != node);
        for (_, end) in ends.extract_if(|_, end| end.node == node) {
            end.reader.into_iter().chain(end.writer).for_each(Waker::wake);
        }
        for end in ends.values_mut().filter(|end| end.peer == node && end.finish.is_none()) {
            let noticed_after =
                if nodes[node.0].powered { conditions.delay(rng) } else { KEEPALIVE_GIVES_UP };
            end.lose_some_in_flight(clock, rng);
            end.finish_at(clock.now + noticed_after, Finish::Reset, clock);
        }
    }

    pub(crate) fn reset_between(&mut self, a: NodeId, b: NodeId) {
        let Self { network: Network { ends, conditions, .. }, clock, rng, .. } = self;
        for end in ends.values_mut().filter(|end| [(a, b), (b, a)].contains(&(end.node, end.peer))) {
            end.lose_some_in_flight(clock, rng);
            // A close that was on its way would pass off what is left as all that was sent.
            end.finish.take_if(|(_, finish)| *finish == Finish::Closed);
            end.finish_at(clock.now + conditions.delay(rng), Finish::Reset, clock);
        }
    }

    pub(crate) fn mend(&mut self, mended: impl Fn(NodeId, NodeId) -> bool) {
        self.note_disturbance();
        let Network { ends, cuts, impairments, .. } = &mut self.network;
        for end in ends.values_mut().filter(|end| mended(end.peer, end.node)) {
            for packet in end.packets.iter_mut().filter(|packet| packet.arrives == NEVER) {
                match packet.unsent {
                    None => packet.arrives = self.clock.now,
                    Some(NEVER) => packet.unsent = Some(0),
                    Some(_) => {}
                }
            }
            if let Some(reader) = end.reader.take() {
                reader.wake();
            }
        }
        cuts.retain(|&(from, to)| !mended(from, to));
        impairments.retain(|&(from, to), _| !mended(from, to));
    }
}
