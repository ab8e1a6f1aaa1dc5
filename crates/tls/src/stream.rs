//! Puts a socket's halves together for TLS, and takes them apart again.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use anabranch_platform::Socket;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncReadExt, AsyncWrite, Join, ReadBuf};

/// Without a buffer, TLS would make a system call for every 4 KB.
const READ_BYTES: usize = 32 << 10;

pub type Joined = Join<Buffered, Box<dyn AsyncWrite + Send + Unpin>>;

pub fn join(socket: Socket) -> Joined {
    tokio::io::join(Buffered { reader: socket.reader, buffer: Vec::new(), consumed: 0 }, socket.writer)
}

pub fn split(stream: impl AsyncRead + AsyncWrite + Send + 'static) -> Socket {
    let (reader, writer) = tokio::io::split(stream);
    Socket::new(reader, writer)
}

/// A buffered reader that has no buffer while it waits, since a host may have very many idle connections.
pub struct Buffered {
    reader: Box<dyn AsyncRead + Send + Unpin>,
    buffer: Vec<u8>,
    consumed: usize,
}

impl AsyncBufRead for Buffered {
    fn poll_fill_buf(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<&[u8]>> {
        let Self { reader, buffer, consumed } = self.get_mut();
        if *consumed == buffer.len() {
            let mut next = std::mem::take(buffer);
            *consumed = 0;
            next.clear();
            next.reserve_exact(READ_BYTES);
            ready!(pin!(reader.read_buf(&mut next)).poll(context))?;
            *buffer = next;
        }
        Poll::Ready(Ok(&buffer[*consumed..]))
    }

    fn consume(mut self: Pin<&mut Self>, bytes: usize) {
        self.consumed = (self.consumed + bytes).min(self.buffer.len());
    }
}

impl AsyncRead for Buffered {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let ready = ready!(self.as_mut().poll_fill_buf(context))?;
        let bytes = ready.len().min(out.remaining());
        out.put_slice(&ready[..bytes]);
        self.consume(bytes);
        Poll::Ready(Ok(()))
    }
}
