//! Puts a socket's halves together for TLS, and takes them apart again.

use anabranch_platform::Socket;
use tokio::io::{AsyncRead, AsyncWrite, BufReader, Join};

/// Without a buffer, TLS would make a system call for every 4 KB.
const READ_BYTES: usize = 32 << 10;

pub type Joined = Join<BufReader<Box<dyn AsyncRead + Send + Unpin>>, Box<dyn AsyncWrite + Send + Unpin>>;

pub fn join(socket: Socket) -> Joined {
    tokio::io::join(BufReader::with_capacity(READ_BYTES, socket.reader), socket.writer)
}

pub fn split(stream: impl AsyncRead + AsyncWrite + Send + 'static) -> Socket {
    let (reader, writer) = tokio::io::split(stream);
    Socket::new(reader, writer)
}
