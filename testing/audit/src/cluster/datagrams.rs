//! A tap on the network, which counts every UDP packet, looks for events in it, and sends copies of some again, later and out of order.
//!
//! It sees a packet before its receiver can drop it. So one that is both dropped and copied has been delayed.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::{ErrorKind, Read};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use fastrand::Rng;
use parking_lot::Mutex;
use socket2::{Domain, Protocol, SockFilter, Socket, Type};

use super::Network;
use crate::event::EventId;
use crate::record::Datagrams;

/// A copy's time to live, by which it is neither dropped nor copied again.
pub const COPY_TTL: u8 = 7;
const MOST_HELD: usize = 100_000;
/// Some copies come at once, some just after their sender has given up, and some outlive marks and processes.
const DELAYS_MS: [u64; 4] = [5, 300, 2500, 15_000];

const EVERY_PROTOCOL: u16 = 3;
const RAW_IP: i32 = 255;
const PLAIN_IPV4: u8 = 0x45;
const UDP: u8 = 17;
// Places in an IPv4 packet that has no options, and holds UDP.
const TTL: usize = 8;
const PROTOCOL: usize = 9;
const DESTINATION: usize = 16;
const UDP_CHECKSUM: usize = 26;
const UDP_DATA: usize = 28;

/// What befalls datagrams during one round of faults, and until there is progress again.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Weather {
    pub writes_lost_percent: u8,
    pub answers_lost_percent: u8,
    /// A datagram has up to this many copies.
    pub most_copies: u8,
}

impl Weather {
    pub fn draw(rng: &mut Rng) -> Self {
        let mut loss = || [0, 10, 50, 100][rng.usize(..4)];
        let (writes_lost_percent, answers_lost_percent) = (loss(), loss());
        Self { writes_lost_percent, answers_lost_percent, most_copies: [0, 1, 3, 3][rng.usize(..4)] }
    }
}

#[derive(Default)]
struct Shared {
    most_copies: u8,
    /// Where changed copies may be sent in place of their own host. With none, no copy is changed.
    hosts: Vec<Ipv4Addr>,
    seen: Datagrams,
}

pub struct Tap {
    shared: Arc<Mutex<Shared>>,
    thread: JoinHandle<Result<()>>,
}

impl Tap {
    /// Fails without the right to raw sockets.
    pub fn start(seed: u64) -> Result<Self> {
        let every = Protocol::from(i32::from(EVERY_PROTOCOL.to_be()));
        let listener = Socket::new(Domain::PACKET, Type::DGRAM, Some(every))?;
        listener.attach_filter(&only_udp())?;
        listener.set_read_timeout(Some(Duration::from_millis(2)))?;
        let sender = Socket::new(Domain::IPV4, Type::RAW, Some(Protocol::from(RAW_IP)))?;
        let shared = Arc::<Mutex<Shared>>::default();
        let weak = Arc::downgrade(&shared);
        let thread = thread::spawn(move || echo(&listener, &sender, &weak, Rng::with_seed(seed)));
        Ok(Self { shared, thread })
    }

    pub fn copy_up_to(&self, most_copies: u8) {
        self.shared.lock().most_copies = most_copies;
    }

    /// From now on each packet is also sent on at once with one bit changed, and unchanged to one of these hosts.
    pub fn tamper(&self, hosts: Vec<Ipv4Addr>) {
        self.shared.lock().hosts = hosts;
    }

    /// Copies that are still held are never sent.
    pub fn stop(self) -> Result<Datagrams> {
        let seen = self.shared.lock().seen;
        drop(self.shared);
        self.thread.join().map_err(|_| anyhow!("the tap panicked"))??;
        Ok(seen)
    }
}

/// Classic BPF. Without it the tap would be handed all of TCP too.
fn only_udp() -> [SockFilter; 6] {
    let (load_byte, skip_unless_equal, keep_bytes) = (0x30, 0x15, 0x06);
    let (plain_ipv4, protocol, udp) = (PLAIN_IPV4.into(), PROTOCOL as u32, UDP.into());
    [
        SockFilter::new(load_byte, 0, 0, 0),
        SockFilter::new(skip_unless_equal, 0, 3, plain_ipv4),
        SockFilter::new(load_byte, 0, 0, protocol),
        SockFilter::new(skip_unless_equal, 0, 1, udp),
        SockFilter::new(keep_bytes, 0, 0, u32::MAX),
        SockFilter::new(keep_bytes, 0, 0, 0),
    ]
}

fn echo(mut listener: &Socket, sender: &Socket, shared: &Weak<Mutex<Shared>>, mut rng: Rng) -> Result<()> {
    let (mut held, mut buffer) = (BinaryHeap::new(), [0; 2048]);
    while let Some(shared) = shared.upgrade() {
        let packet = match listener.read(&mut buffer) {
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => &[],
            length => &buffer[..length?],
        };
        let (mut shared, now) = (shared.lock(), Instant::now());
        if let Some(copy) = copy_of(packet) {
            let is_to_node = Network::is_node(destination(&copy));
            *if is_to_node { &mut shared.seen.to_nodes } else { &mut shared.seen.to_clients } += 1;
            shared.seen.readable += usize::from(EventId::is_any_in(packet));
            if let Some(host) = rng.choice(&shared.hosts)
                && copy.len() > UDP_DATA
            {
                let (mut changed, mut diverted) = (copy.clone(), copy.clone());
                changed[rng.usize(UDP_DATA..copy.len())] ^= 1 << rng.u8(..8);
                diverted[DESTINATION..DESTINATION + 4].copy_from_slice(&host.octets());
                held.extend([changed, diverted].map(|packet| Reverse((now, packet))));
            }
            for _ in 0..usize::from(rng.u8(..=shared.most_copies)).min(MOST_HELD.saturating_sub(held.len())) {
                let longest_ms = DELAYS_MS[rng.usize(..DELAYS_MS.len())];
                held.push(Reverse((now + Duration::from_millis(rng.u64(..longest_ms)), copy.clone())));
            }
        }
        while let Some(Reverse((due, copy))) = held.peek()
            && *due <= now
        {
            // A partition may be in the way.
            let sent = sender.send_to(copy, &SocketAddrV4::new(destination(copy), 0).into());
            shared.seen.copies += usize::from(sent.is_ok());
            held.pop();
        }
    }
    Ok(())
}

/// `None` for a copy, or for anything but a datagram. The socket takes in all packets until its filter is attached.
fn copy_of(packet: &[u8]) -> Option<Vec<u8>> {
    if (packet.first(), packet.get(PROTOCOL)) != (Some(&PLAIN_IPV4), Some(&UDP)) {
        return None;
    }
    let mut copy = packet.to_vec();
    // A virtual link leaves the checksum unfinished, and zero means that there is none.
    copy.get_mut(UDP_CHECKSUM..UDP_CHECKSUM + 2)?.fill(0);
    (std::mem::replace(&mut copy[TTL], COPY_TTL) != COPY_TTL).then_some(copy)
}

fn destination(packet: &[u8]) -> Ipv4Addr {
    Ipv4Addr::from(std::array::from_fn::<u8, 4, _>(|index| packet[DESTINATION + index]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tcp_packet_that_came_before_the_filter_is_not_taken_for_a_datagram() {
        const TCP: u8 = 6;
        let is_counted = |protocol| {
            let mut packet = [0; 40];
            (packet[0], packet[PROTOCOL]) = (PLAIN_IPV4, protocol);
            copy_of(&packet).is_some()
        };
        assert_eq!([UDP, TCP].map(is_counted), [true, false]);
    }
}
