//! A server's end of an HTTPS connection, once the handshake is over.
//!
//! TLS keeps the parts of a record or of a handshake message until that is whole, and the client chooses when. So the
//! server is told how much that is, and the connection fails if more than two records' worth brings no data.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use anabranch_platform::Socket;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, Join, ReadBuf};
use tokio_rustls::server::TlsStream;

use crate::records::{BUFFER_FACTOR, Records};
use crate::stream::{Joined, split};

type ByRecord = Join<Records, Box<dyn AsyncWrite + Send + Unpin>>;

pub fn by_record(plain: Joined) -> ByRecord {
    let (reader, writer) = plain.into_inner();
    tokio::io::join(Records::new(reader), writer)
}

pub fn socket(mut stream: TlsStream<ByRecord>) -> Socket {
    stream.get_mut().0.reader_mut().bytes_without_data = Some(0);
    let kept_bytes = Arc::<AtomicUsize>::default();
    Socket { kept_bytes: Some(kept_bytes.clone()), ..split(Accepted { stream, kept_bytes, error: None }) }
}

struct Accepted {
    stream: TlsStream<ByRecord>,
    kept_bytes: Arc<AtomicUsize>,
    /// It came after some data, which is given first.
    error: Option<io::Error>,
}

impl Accepted {
    /// TLS reads from the socket only until it has some data. Gives how much of that there was room for.
    fn poll_record(&mut self, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<usize>> {
        let polled = Pin::new(&mut self.stream).poll_fill_buf(context).map_ok(|data| {
            let bytes = data.len().min(out.remaining());
            out.put_slice(&data[..bytes]);
            bytes
        });
        if let Poll::Ready(Ok(bytes)) = polled {
            Pin::new(&mut self.stream).consume(bytes);
            self.stream.get_mut().0.reader_mut().bytes_without_data = Some(0);
        }
        let unfinished_bytes = self.stream.get_ref().0.reader().bytes_without_data.unwrap_or(0);
        self.kept_bytes.store(BUFFER_FACTOR * unfinished_bytes, Relaxed);
        polled
    }
}

impl AsyncRead for Accepted {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.error.take().map_or(Ok(()), Err)?;
        let mut bytes = ready!(self.poll_record(context, out))?;
        while bytes > 0 && out.remaining() > 0 {
            let Poll::Ready(more) = self.poll_record(context, out) else { break };
            bytes = more.map_err(|error| self.error = Some(error)).unwrap_or(0);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Accepted {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, data: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, data)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
