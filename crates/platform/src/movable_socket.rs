//! A connection that is watched by the runtime of the thread that uses it, so that it can follow its shard.

use std::io::{self, IoSlice};
use std::net::Shutdown;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::{Socket, threads};

pub(crate) fn socket(stream: TcpStream) -> Socket {
    let shared = Arc::new(Mutex::new(MovableStream::new(stream, None)));
    Socket::new(Half(shared.clone(), Side::Reader), Half(shared, Side::Writer))
}

pub(crate) struct MovableStream {
    /// `None` once a move has failed.
    stream: Option<TcpStream>,
    /// The one that watches it. That is not known of one whose task may have moved while it connected.
    thread: Option<usize>,
    /// For each side. The runtime forgets them when the socket leaves it.
    wakers: [Waker; 2],
}

#[derive(Clone, Copy)]
pub(crate) enum Side {
    Reader,
    Writer,
}

impl MovableStream {
    pub fn new(stream: TcpStream, thread: Option<usize>) -> Self {
        Self { stream: Some(stream), thread, wakers: [(); 2].map(|()| Waker::noop().clone()) }
    }

    /// For a poll by the calling thread.
    pub fn here(&mut self, side: Side, cx: &Context<'_>) -> io::Result<Pin<&mut TcpStream>> {
        let Self { stream, thread, wakers } = self;
        if thread.replace(threads::index()) != *thread {
            wakers.iter().for_each(Waker::wake_by_ref);
            *stream = stream.take().map(|stream| TcpStream::from_std(stream.into_std()?)).transpose()?;
        }
        wakers[side as usize].clone_from(cx.waker());
        Ok(Pin::new(stream.as_mut().ok_or(io::ErrorKind::NotConnected)?))
    }

    pub fn shut_down(&self) -> io::Result<()> {
        self.stream.as_ref().map_or(Ok(()), |stream| SockRef::from(stream).shutdown(Shutdown::Write))
    }

    pub fn socket(&self) -> Option<SockRef<'_>> {
        self.stream.as_ref().map(SockRef::from)
    }

    pub fn into_std(self) -> io::Result<std::net::TcpStream> {
        self.stream.ok_or(io::ErrorKind::NotConnected)?.into_std()
    }
}

struct Half(Arc<Mutex<MovableStream>>, Side);

impl Half {
    fn poll<T>(
        &self,
        cx: &mut Context<'_>,
        poll: impl FnOnce(Pin<&mut TcpStream>, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        poll(self.0.lock().here(self.1, cx)?, cx)
    }
}

impl AsyncRead for Half {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        self.poll(cx, |stream, cx| stream.poll_read(cx, buf))
    }
}

impl AsyncWrite for Half {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll(cx, |stream, cx| stream.poll_write(cx, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll(cx, |stream, cx| stream.poll_write_vectored(cx, parts))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll(cx, AsyncWrite::poll_shutdown)
    }
}

/// Dropping the writer ends what the other side reads, as with any other socket.
impl Drop for Half {
    fn drop(&mut self) {
        if let Side::Writer = self.1 {
            self.0.lock().shut_down().ok();
        }
    }
}
