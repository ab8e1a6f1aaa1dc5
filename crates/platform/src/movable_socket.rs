//! A connection that is watched by the runtime of the thread that uses it, so that it can follow an urgent task.

use std::io::{self, IoSlice};
use std::net::Shutdown;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::{Socket, urgent_thread};

pub(crate) fn socket(stream: TcpStream) -> Socket {
    let wakers = [(); 2].map(|()| Waker::noop().clone());
    let shared = Arc::new(Mutex::new(Shared { stream: Some(stream), is_urgent: None, wakers }));
    Socket::new(Half(shared.clone(), Side::Reader), Half(shared, Side::Writer))
}

struct Shared {
    /// `None` once a move has failed.
    stream: Option<TcpStream>,
    /// Whether the urgent thread watches it. That is not known at first, since its task may have moved while it connected.
    is_urgent: Option<bool>,
    /// For each side. The runtime forgets them when the socket leaves it.
    wakers: [Waker; 2],
}

#[derive(Clone, Copy)]
enum Side {
    Reader,
    Writer,
}

struct Half(Arc<Mutex<Shared>>, Side);

impl Half {
    fn poll<T>(
        &self,
        cx: &mut Context<'_>,
        poll: impl FnOnce(Pin<&mut TcpStream>, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let Shared { stream, is_urgent, wakers } = &mut *self.0.lock();
        if is_urgent.replace(urgent_thread::is_current()) != *is_urgent {
            wakers.iter().for_each(Waker::wake_by_ref);
            *stream = stream.take().map(|stream| TcpStream::from_std(stream.into_std()?)).transpose()?;
        }
        wakers[self.1 as usize].clone_from(cx.waker());
        poll(Pin::new(stream.as_mut().ok_or(io::ErrorKind::NotConnected)?), cx)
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
        if let (Side::Writer, Some(stream)) = (self.1, &self.0.lock().stream) {
            SockRef::from(stream).shutdown(Shutdown::Write).ok();
        }
    }
}
