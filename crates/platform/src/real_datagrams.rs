//! A real UDP port.
//!
//! A server's must hold all that arrives while its thread is busy. Where the kernel allows a socket less than that,
//! several share the port.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Poll;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::{DatagramRole, DatagramSocket, OutgoingDatagrams, datagram_batches, threads};

/// A few thousand datagrams, as the kernel counts them.
const SERVER_BUFFER_BYTES: usize = 8 << 20;
const MOST_SOCKETS: usize = 16;

pub(crate) struct RealDatagramSocket {
    sockets: Vec<Arc<UdpSocket>>,
    /// The socket that is tried first.
    turn: AtomicUsize,
}

impl RealDatagramSocket {
    pub fn open(purpose: DatagramRole<'_>) -> io::Result<Self> {
        let sockets = match purpose {
            DatagramRole::Serving(address) => return Self::open(DatagramRole::Sharing(address, 1)),
            DatagramRole::Sharing(address, ways) => {
                let address = address.as_str().parse().map_err(io::Error::other)?;
                sharing_a_port(address, SERVER_BUFFER_BYTES, MOST_SOCKETS.div_ceil(ways))?
            }
            DatagramRole::Calling(SocketAddr::V4(_)) => vec![UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?],
            DatagramRole::Calling(SocketAddr::V6(_)) => vec![UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0))?],
        };
        Self::on(sockets)
    }

    fn on(sockets: Vec<UdpSocket>) -> io::Result<Self> {
        sockets.iter().try_for_each(|socket| socket.set_nonblocking(true))?;
        Ok(Self { sockets: sockets.into_iter().map(Arc::new).collect(), turn: AtomicUsize::new(0) })
    }
}

fn sharing_a_port(mut address: SocketAddr, buffer_bytes: usize, most: usize) -> io::Result<Vec<UdpSocket>> {
    let (mut sockets, mut granted_bytes) = (Vec::new(), 0);
    while granted_bytes < buffer_bytes && sockets.len() < most {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_reuse_port(true)?;
        socket.set_recv_buffer_size(buffer_bytes)?;
        socket.bind(&address.into())?;
        granted_bytes += socket.recv_buffer_size()?;
        let socket = UdpSocket::from(socket);
        address = socket.local_addr()?;
        sockets.push(socket);
    }
    Ok(sockets)
}

/// Has the calling thread's runtime tell of their arrivals.
#[expect(unsafe_code, reason = "the runtime must be promised that a descriptor stays open")]
fn watch(sockets: &[Arc<UdpSocket>]) -> io::Result<Vec<AsyncFd<Arc<UdpSocket>>>> {
    // SAFETY: a socket keeps the same descriptor open for as long as it lives.
    let watch =
        |socket| Ok(unsafe { AsyncFd::register_with_interest(Arc::clone(socket), Interest::READABLE) }?);
    sockets.iter().map(watch).collect()
}

impl DatagramSocket for RealDatagramSocket {
    fn send(&self, to: SocketAddr, datagram: &[u8]) {
        if let Err(error) = self.sockets[0].send_to(datagram, to) {
            tracing::debug!(%to, %error, "cannot send a datagram");
        }
    }

    fn take(&self, room: &mut [u8]) -> Option<(usize, SocketAddr)> {
        let (first, count) = (self.turn.load(Relaxed), self.sockets.len());
        let take = |turn: usize| Some((turn, self.sockets[turn].recv_from(room).ok()?));
        let (turn, datagram) = (first..count).chain(0..first).find_map(take)?;
        self.turn.store(turn, Relaxed);
        Some(datagram)
    }

    fn send_batch(&self, batch: &OutgoingDatagrams) {
        datagram_batches::send(&self.sockets[0], batch);
    }

    fn take_batch(&self, each: &mut dyn FnMut(&mut [u8], SocketAddr)) -> bool {
        let (first, count) = (self.turn.load(Relaxed), self.sockets.len());
        let unfinished =
            (first..count).chain(0..first).find(|turn| datagram_batches::take(&self.sockets[*turn], each));
        unfinished.inspect(|turn| self.turn.store((turn + 1) % count, Relaxed)).is_some()
    }

    fn arrivals(&self) -> io::Result<BoxStream<'static, ()>> {
        let (sockets, mut thread) = (self.sockets.clone(), threads::index());
        let mut watched = watch(&sockets)?;
        let arrivals = stream::poll_fn(move |cx| {
            if thread != threads::index()
                && let Ok(moved) = watch(&sockets)
            {
                (watched, thread) = (moved, threads::index());
            }
            let mut arrival = Poll::Pending;
            for socket in &watched {
                if let Poll::Ready(Ok(mut news)) = socket.poll_read_ready(cx) {
                    news.clear_ready();
                    arrival = Poll::Ready(Some(()));
                }
            }
            arrival
        });
        Ok(arrivals.boxed())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[tokio::test]
    async fn a_batch_arrives_whole_but_for_a_datagram_that_the_kernel_refuses() {
        let open = || {
            let sockets = sharing_a_port((Ipv4Addr::LOCALHOST, 0).into(), 1 << 30, MOST_SOCKETS).unwrap();
            (sockets[0].local_addr().unwrap(), RealDatagramSocket::on(sockets).unwrap())
        };
        let ([(from, sender), (to, receiver)], mut batch) = ([open(), open()], OutgoingDatagrams::default());
        let sent = Vec::from_iter((0..70).map(|number| (vec![number; number.into()], from)));
        for (datagram, _) in &sent {
            batch.push(to, datagram);
            batch.push((Ipv4Addr::LOCALHOST, 0).into(), datagram);
        }
        sender.send_batch(&batch);
        let (mut arrivals, mut heard) = (receiver.arrivals().unwrap(), Vec::new());
        while heard.len() < sent.len() {
            arrivals.next().await;
            while receiver.take_batch(&mut |datagram, from| heard.push((datagram.to_vec(), from))) {}
        }
        heard.sort();
        assert_eq!(heard, sent);
    }

    #[tokio::test]
    async fn a_port_that_needs_many_sockets_hears_every_caller_and_answers_it() {
        let sockets = sharing_a_port((Ipv4Addr::LOCALHOST, 0).into(), 1 << 30, MOST_SOCKETS).unwrap();
        let (address, server) = (sockets[0].local_addr().unwrap(), RealDatagramSocket::on(sockets).unwrap());
        let callers = [(); 50].map(|()| RealDatagramSocket::open(DatagramRole::Calling(address)).unwrap());
        (0..).zip(&callers).for_each(|(number, caller)| caller.send(address, &[number]));
        let (mut arrivals, mut heard, mut room) = (server.arrivals().unwrap(), BTreeSet::new(), [0; 8]);
        while heard.len() < callers.len() {
            arrivals.next().await;
            while let Some((bytes, from)) = server.take(&mut room) {
                assert!(heard.insert(room[0]));
                server.send(from, &room[..bytes]);
            }
        }
        for (number, caller) in (0..).zip(&callers) {
            caller.arrivals().unwrap().next().await;
            assert_eq!((caller.take(&mut room), room[0]), (Some((1, address)), number));
        }
    }
}
