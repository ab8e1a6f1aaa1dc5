//! A real socket that a server has accepted. It is watched either by the runtime or by a [`Lull`].
//!
//! It goes to the lull when a read has to wait and its [`Damper`] says so. It comes back when any other read has
//! to wait, or a write, so nothing but the reads that were asked for is ever delayed.

use std::io::{self, ErrorKind::WouldBlock, IoSlice, Write};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::lull::Berth;
use crate::movable_socket::{MovableStream, Side};
use crate::{Damper, Lull, Socket, threads};

const LULLED_READ_BYTES: usize = 32 << 10;

pub(crate) fn socket(stream: TcpStream) -> Socket {
    socket_with_keepalive(stream).0
}

/// With a function that changes its keepalive, and does not keep it open.
pub(crate) fn socket_with_keepalive(stream: TcpStream) -> (Socket, impl FnOnce(TcpKeepalive) + Send) {
    let shared = Shared {
        watch: Watch::by_this_thread(stream),
        lull: None,
        has_more: false,
        has_just_read: false,
        is_write_waiting: false,
    };
    let shared = Arc::new(Mutex::new(shared));
    // An unanswered call keeps the damper, and must not keep the socket open.
    let weak = Arc::downgrade(&shared);
    let damper = Damper::new(move |lull| {
        if let Some(shared) = weak.upgrade() {
            shared.lock().lull = lull;
        }
    });
    let weak = Arc::downgrade(&shared);
    let set_keepalive = move |keepalive| {
        let Some(shared) = weak.upgrade() else { return };
        match &shared.lock().watch {
            Watch::Runtime(stream) => drop(stream.socket().map(|it| it.set_tcp_keepalive(&keepalive))),
            Watch::Lull(stream, _) => drop(SockRef::from(stream).set_tcp_keepalive(&keepalive)),
            Watch::Closed => {}
        }
    };
    (Socket { damper, ..Socket::new(Reader(shared.clone()), Writer(shared)) }, set_keepalive)
}

struct Reader(Arc<Mutex<Shared>>);

/// Dropping it ends what the other side reads, as with any other socket.
struct Writer(Arc<Mutex<Shared>>);

struct Shared {
    watch: Watch,
    lull: Option<Arc<Lull>>,
    /// The last read in the lull took all that it had room for.
    has_more: bool,
    /// Nothing has tried to read since a read in the lull succeeded.
    has_just_read: bool,
    is_write_waiting: bool,
}

enum Watch {
    Runtime(MovableStream),
    Lull(std::net::TcpStream, Berth),
    /// Passing from one to the other failed.
    Closed,
}

impl Watch {
    fn by_this_thread(stream: TcpStream) -> Self {
        Self::Runtime(MovableStream::new(stream, Some(threads::index())))
    }
}

impl Shared {
    fn poll_read(&mut self, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        if let Watch::Lull(stream, berth) = &self.watch {
            // TLS reads again before it hands over what it has. Only then can the server ask for the lull once more.
            if std::mem::take(&mut self.has_just_read) && self.lull.is_none() && !self.has_more {
                cx.waker().wake_by_ref();
                return Poll::Pending;
            }
            while self.lull.is_none() || std::mem::take(&mut self.has_more) || berth.take_news(cx.waker()) {
                let mut room = [MaybeUninit::uninit(); LULLED_READ_BYTES];
                match rustix::io::read(stream, &mut room[..buf.remaining().min(LULLED_READ_BYTES)]) {
                    Ok((bytes, unused)) => {
                        buf.put_slice(bytes);
                        (self.has_more, self.has_just_read) = (unused.is_empty(), true);
                        return Poll::Ready(Ok(()));
                    }
                    Err(error) if error.kind() != WouldBlock => return Poll::Ready(Err(error.into())),
                    Err(_) if self.wants_lull() => {}
                    Err(_) => return self.in_runtime(Side::Reader, cx)?.poll_read(cx, buf),
                }
            }
            return Poll::Pending;
        }
        let read = self.in_runtime(Side::Reader, cx)?.poll_read(cx, buf);
        if read.is_pending() && self.wants_lull() && !self.is_write_waiting {
            self.go_to_lull()?;
            return self.poll_read(cx, buf);
        }
        read
    }

    fn poll_write(&mut self, cx: &mut Context<'_>, parts: &[IoSlice<'_>]) -> Poll<io::Result<usize>> {
        if let Watch::Lull(stream, _) = &mut self.watch {
            let written = if let [only] = parts { stream.write(only) } else { stream.write_vectored(parts) };
            if !written.as_ref().is_err_and(|error| error.kind() == WouldBlock) {
                return Poll::Ready(written);
            }
        }
        let stream = self.in_runtime(Side::Writer, cx)?;
        let written = if let [only] = parts {
            stream.poll_write(cx, only)
        } else {
            stream.poll_write_vectored(cx, parts)
        };
        self.is_write_waiting = written.is_pending();
        written
    }

    fn shut_down(&self) -> io::Result<()> {
        match &self.watch {
            Watch::Runtime(stream) => stream.shut_down(),
            Watch::Lull(stream, _) => stream.shutdown(Shutdown::Write),
            Watch::Closed => Ok(()),
        }
    }

    fn wants_lull(&self) -> bool {
        self.lull.as_ref().is_some_and(|lull| lull.is_on())
    }

    fn go_to_lull(&mut self) -> io::Result<()> {
        if let (Watch::Runtime(stream), Some(lull)) = (self.take(), &self.lull) {
            let stream = stream.into_std()?;
            let berth = lull.admit(&stream)?;
            self.watch = Watch::Lull(stream, berth);
        }
        Ok(())
    }

    fn in_runtime(&mut self, side: Side, cx: &Context<'_>) -> io::Result<Pin<&mut TcpStream>> {
        if matches!(self.watch, Watch::Lull(..))
            && let Watch::Lull(stream, berth) = self.take()
        {
            berth.leave(&stream);
            self.watch = Watch::by_this_thread(TcpStream::from_std(stream)?);
        }
        match &mut self.watch {
            Watch::Runtime(stream) => stream.here(side, cx),
            Watch::Lull(..) | Watch::Closed => Err(io::ErrorKind::NotConnected.into()),
        }
    }

    fn take(&mut self) -> Watch {
        std::mem::replace(&mut self.watch, Watch::Closed)
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        if let Watch::Lull(stream, berth) = self.take() {
            berth.leave(&stream);
        }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.0.lock().shut_down().ok();
    }
}

impl AsyncRead for Reader {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let mut shared = self.0.lock();
        let read = shared.poll_read(cx, buf);
        if read.is_ready() {
            shared.lull = None;
        }
        read
    }
}

impl AsyncWrite for Writer {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.0.lock().poll_write(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.0.lock().poll_write(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.0.lock().shut_down())
    }
}
