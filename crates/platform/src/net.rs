//! Ordered byte streams between nodes, and datagrams.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use anabranch_model::Address;
use async_trait::async_trait;
use futures::stream::BoxStream;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::Damper;

/// With more, the call to the operating system would be no smaller a part of their cost.
pub(crate) const DATAGRAMS_PER_BATCH: usize = 32;
/// A datagram that is taken in a batch is cut off here, which is beyond what an Ethernet frame holds.
pub(crate) const DATAGRAM_ROOM_BYTES: usize = 1536;

pub struct Socket {
    pub reader: Box<dyn AsyncRead + Send + Unpin>,
    pub writer: Box<dyn AsyncWrite + Send + Unpin>,
    pub damper: Damper,
    /// Known only if it was accepted on a real network.
    pub peer: Option<IpAddr>,
    /// The memory that `reader` keeps, as of its last poll, for what has arrived and cannot be read yet.
    pub kept_bytes: Option<Arc<AtomicUsize>>,
}

impl Socket {
    pub fn new(
        reader: impl AsyncRead + Send + Unpin + 'static,
        writer: impl AsyncWrite + Send + Unpin + 'static,
    ) -> Self {
        Self {
            reader: Box::new(reader),
            writer: Box::new(writer),
            damper: Damper::default(),
            peer: None,
            kept_bytes: None,
        }
    }
}

/// Leaves a connection to be probed as seldom as any other.
pub type StopProbing = Box<dyn FnOnce() + Send>;

#[async_trait]
pub trait Listener: Send {
    /// Where it listens, with the port filled in if 0 was asked for.
    fn address(&self) -> Address;

    async fn accept(&mut self) -> io::Result<Socket>;

    /// For a protocol without heartbeats. On a real network the system probes the peer whenever the connection has been
    /// idle for `interval`, and breaks it when two probes in a row get no answer.
    async fn accept_and_probe(&mut self, _interval: Duration) -> io::Result<(Socket, StopProbing)> {
        Ok((self.accept().await?, Box::new(|| ())))
    }
}

/// A port for datagrams, each of which arrives whole, any number of times, and in any order.
pub trait DatagramSocket: Send + Sync {
    /// It never waits, and a failure is a loss like any other.
    fn send(&self, to: SocketAddr, datagram: &[u8]);

    /// Gives the length and sender of a datagram that has arrived. What does not fit in `room` is cut off.
    fn take(&self, room: &mut [u8]) -> Option<(usize, SocketAddr)>;

    /// As [`Self::send`], in few calls to the operating system.
    fn send_batch(&self, batch: &OutgoingDatagrams) {
        batch.iter().for_each(|(to, datagram)| self.send(to, datagram));
    }

    /// Hands over some of the datagrams that have arrived, and gives whether there may be more. `each` must take none itself.
    fn take_batch(&self, each: &mut dyn FnMut(&mut [u8], SocketAddr)) -> bool {
        let mut room = [0; DATAGRAM_ROOM_BYTES];
        (0..DATAGRAMS_PER_BATCH)
            .all(|_| self.take(&mut room).map(|(bytes, from)| each(&mut room[..bytes], from)).is_some())
    }

    /// Ticks when it is worth taking datagrams again, until there are none. Without one, an arrival wakes no one.
    fn arrivals(&self) -> io::Result<BoxStream<'static, ()>>;
}

#[derive(Clone, Copy)]
pub enum DatagramRole<'a> {
    /// At a [`Listener::address`].
    Serving(&'a Address),
    /// The same, as one of so many sockets there. Each sender's datagrams usually come to the same one, but need not.
    Sharing(&'a Address, usize),
    /// On any port from which this, and others like it, can be reached.
    Calling(SocketAddr),
}

/// Datagrams that will be sent together.
#[derive(Default)]
pub struct OutgoingDatagrams {
    bytes: Vec<u8>,
    places: Vec<(SocketAddr, Range<usize>)>,
}

impl OutgoingDatagrams {
    pub fn push(&mut self, to: SocketAddr, datagram: &[u8]) {
        self.places.push((to, self.bytes.len()..self.bytes.len() + datagram.len()));
        self.bytes.extend_from_slice(datagram);
    }

    pub fn is_full(&self) -> bool {
        self.places.len() >= DATAGRAMS_PER_BATCH
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.places.clear();
    }

    pub fn iter(&self) -> impl Iterator<Item = (SocketAddr, &[u8])> {
        self.places.iter().map(|(to, place)| (*to, &self.bytes[place.clone()]))
    }
}
