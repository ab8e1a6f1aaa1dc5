//! Ordered byte streams between nodes, and datagrams.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use anabranch_model::Address;
use async_trait::async_trait;
use futures::stream::BoxStream;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::Damper;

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

#[async_trait]
pub trait Listener: Send {
    /// Where it listens, with the port filled in if 0 was asked for.
    fn address(&self) -> Address;

    async fn accept(&mut self) -> io::Result<Socket>;
}

/// A port for datagrams, each of which arrives whole, any number of times, and in any order.
pub trait DatagramSocket: Send + Sync {
    /// It never waits, and a failure is a loss like any other.
    fn send(&self, to: SocketAddr, datagram: &[u8]);

    /// Gives the length and sender of a datagram that has arrived. What does not fit in `room` is cut off.
    fn take(&self, room: &mut [u8]) -> Option<(usize, SocketAddr)>;

    /// Ticks when it is worth taking datagrams again, until there are none. Without one, an arrival wakes no one.
    fn arrivals(&self) -> io::Result<BoxStream<'static, ()>>;
}

#[derive(Clone, Copy)]
pub enum DatagramRole<'a> {
    /// At a [`Listener::address`].
    Serving(&'a Address),
    /// On any port from which this, and others like it, can be reached.
    Calling(SocketAddr),
}
