//! `recvmmsg` and `sendmmsg`, which move many datagrams in one call to the kernel.
#![expect(unsafe_code, reason = "these calls are given their buffers by address")]

use std::cell::RefCell;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

use libc::{c_void, iovec, mmsghdr, socklen_t};
use socket2::{SockAddr, SockAddrStorage};

use crate::OutgoingDatagrams;
use crate::net::{DATAGRAM_ROOM_BYTES, DATAGRAMS_PER_BATCH};

/// Most calls find one datagram or none, and should not pay for preparing the room for many.
const FIRST_CALL_DATAGRAMS: usize = 2;

type Room = [u8; DATAGRAM_ROOM_BYTES];

thread_local! {
    /// A thread's sockets share it, so it costs a client nothing, and stays in the processor's cache.
    static ROOMS: RefCell<Vec<Room>> = RefCell::new(vec![[0; _]; DATAGRAMS_PER_BATCH]);
}

/// Gives whether there may be more.
pub(crate) fn take(socket: &UdpSocket, each: &mut dyn FnMut(&mut [u8], SocketAddr)) -> bool {
    ROOMS.with_borrow_mut(|rooms| {
        take_up_to::<FIRST_CALL_DATAGRAMS>(socket, rooms, each)
            && take_up_to::<{ DATAGRAMS_PER_BATCH - FIRST_CALL_DATAGRAMS }>(socket, rooms, each)
    })
}

fn take_up_to<const MOST: usize>(
    socket: &UdpSocket,
    rooms: &mut [Room],
    each: &mut dyn FnMut(&mut [u8], SocketAddr),
) -> bool {
    let rooms: &mut [Room; MOST] = rooms.first_chunk_mut().expect("there is room for a whole batch");
    let mut names: [_; MOST] = std::array::from_fn(|_| SockAddrStorage::zeroed());
    let mut parts =
        rooms.each_mut().map(|room| iovec { iov_len: room.len(), iov_base: room.as_mut_ptr().cast() });
    let mut places = names.iter_mut().zip(&mut parts);
    let mut headers: [_; MOST] = std::array::from_fn(|_| {
        let (name, part) = places.next().expect("there are as many of each");
        header(name.size_of(), std::ptr::from_mut(name).cast(), part)
    });
    // SAFETY: each header points to a name and a room of the lengths that it gives, and those outlive the call.
    let count = unsafe {
        libc::recvmmsg(socket.as_raw_fd(), headers.as_mut_ptr(), MOST as _, 0, std::ptr::null_mut())
    };
    let count = usize::try_from(count).unwrap_or(0);
    for ((header, name), room) in headers[..count].iter().zip(names).zip(rooms) {
        // SAFETY: the kernel has written an address of that length.
        if let Some(from) = unsafe { SockAddr::new(name, header.msg_hdr.msg_namelen) }.as_socket() {
            each(&mut room[..header.msg_len as usize], from);
        }
    }
    count == MOST
}

/// A datagram that the kernel refuses is lost, and the rest are sent.
pub(crate) fn send(socket: &UdpSocket, batch: &OutgoingDatagrams) {
    let part =
        |datagram: &[u8]| iovec { iov_base: datagram.as_ptr().cast_mut().cast(), iov_len: datagram.len() };
    let mut places = Vec::from_iter(batch.iter().map(|(to, datagram)| (SockAddr::from(to), part(datagram))));
    let mut headers = Vec::from_iter(
        places.iter_mut().map(|(to, part)| header(to.len(), to.as_ptr().cast_mut().cast(), part)),
    );
    let mut done = 0;
    while let rest @ [_, ..] = &mut headers[done..] {
        // SAFETY: as for `recvmmsg`. The kernel only reads the names and the datagrams.
        let count = unsafe { libc::sendmmsg(socket.as_raw_fd(), rest.as_mut_ptr(), rest.len() as _, 0) };
        if count < 0 {
            tracing::debug!(error = %io::Error::last_os_error(), "cannot send a datagram");
        }
        done += count.max(1) as usize;
    }
}

fn header(name_bytes: socklen_t, name: *mut c_void, part: &mut iovec) -> mmsghdr {
    // SAFETY: it holds only numbers and raw pointers, for which zero is valid.
    let mut header: mmsghdr = unsafe { std::mem::zeroed() };
    (header.msg_hdr.msg_name, header.msg_hdr.msg_namelen) = (name, name_bytes);
    (header.msg_hdr.msg_iov, header.msg_hdr.msg_iovlen) = (part, 1);
    header
}
