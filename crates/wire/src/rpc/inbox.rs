//! Reads frames from a socket, with a buffer that suits the traffic: small for a terminal, large for a log.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};

use anabranch_model::Error;
use bytes::{Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt};

use super::connection_limits::ConnectionPermit;
use super::frame::{Decoded, Frame};
use super::hello::Denial;

const MIN_READ_BYTES: usize = 4 << 10;
const MAX_READ_BYTES: usize = 256 << 10;
const KEPT_BYTES: usize = 16 << 10;
/// A buffer this small is part of what any connection costs.
const UNCOUNTED_BYTES: usize = 8 << 10;
/// A client's frame may keep a buffer that is so many times its size.
const MOST_KEPT_FACTOR: usize = 4;

/// Why a connection ended.
#[derive(Debug)]
pub(super) enum Broken {
    Io(io::Error),
    Protocol(Error),
    Denied(Denial),
}

impl From<io::Error> for Broken {
    fn from(error: io::Error) -> Self {
        Self::Io(error)
    }
}

impl From<Error> for Broken {
    fn from(error: Error) -> Self {
        Self::Protocol(error)
    }
}

pub(super) struct Inbox {
    reader: Box<dyn AsyncRead + Send + Unpin>,
    buffer: BytesMut,
    read_bytes: usize,
    bytes_since_yield: usize,
    seat: Option<Arc<ConnectionPermit>>,
    /// All of the buffer's allocation, of which `buffer` may be only the tail.
    buffer_bytes: usize,
    /// What the reader itself keeps, and how much of that the seat has been charged.
    reader_bytes: Option<(Arc<AtomicUsize>, usize)>,
}

impl Inbox {
    pub fn new(reader: Box<dyn AsyncRead + Send + Unpin>, seat: Option<Arc<ConnectionPermit>>) -> Self {
        Self {
            reader,
            seat,
            buffer_bytes: 0,
            reader_bytes: None,
            buffer: BytesMut::new(),
            read_bytes: MIN_READ_BYTES,
            bytes_since_yield: 0,
        }
    }

    /// See [`Socket::kept_bytes`](anabranch_platform::Socket::kept_bytes).
    pub fn counting(self, kept_bytes: Option<Arc<AtomicUsize>>) -> Self {
        Self { reader_bytes: kept_bytes.map(|kept_bytes| (kept_bytes, 0)), ..self }
    }

    pub fn has_bytes(&self) -> bool {
        !self.buffer.is_empty()
    }

    pub async fn take(&mut self, bytes: usize) -> io::Result<Bytes> {
        while self.buffer.len() < bytes {
            self.fill(bytes - self.buffer.len()).await?;
        }
        Ok(self.buffer.split_to(bytes).freeze())
    }

    /// Calls `heard` whenever bytes arrive, because a large frame on a slow link is no sign of death.
    pub async fn next(&mut self, heard: impl Fn()) -> Result<Frame, Broken> {
        loop {
            match Frame::decode(&mut self.buffer)? {
                Decoded::Frame(frame) => return Ok(self.detach(frame)),
                Decoded::Incomplete { missing_bytes } => self.fill(missing_bytes).await?,
            }
            heard();
        }
    }

    /// A call is charged for its own bytes, so it must not keep a much larger buffer for as long as it waits.
    fn detach(&self, frame: Frame) -> Frame {
        if self.seat.is_none() || self.buffer_bytes <= MOST_KEPT_FACTOR * frame.bytes() {
            return frame;
        }
        Frame {
            head: Bytes::copy_from_slice(&frame.head),
            body: Bytes::copy_from_slice(&frame.body),
            ..frame
        }
    }

    async fn fill(&mut self, missing_bytes: usize) -> io::Result<()> {
        // A busy connection must not keep the thread from the quiet ones.
        if self.bytes_since_yield >= MAX_READ_BYTES {
            self.bytes_since_yield = 0;
            tokio::task::yield_now().await;
        }
        if !self.buffer.is_empty() {
            self.make_room_for_rest(missing_bytes).await;
        }
        let read = poll_fn(|cx| self.poll_read(cx)).await?;
        if read == 0 {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "closed by the other end"));
        }
        self.bytes_since_yield += read;
        self.read_bytes = (2 * read).clamp(MIN_READ_BYTES, MAX_READ_BYTES);
        Ok(())
    }

    /// Making room moves what has arrived of a frame, so it is made once, for all of it.
    async fn make_room_for_rest(&mut self, missing_bytes: usize) {
        if self.buffer.capacity() - self.buffer.len() < missing_bytes {
            self.count(self.buffer.len() + missing_bytes);
            // Connections that are closed to make room must have let go of it first.
            if self.seat.as_ref().is_some_and(|seat| seat.buffers_are_scarce()) {
                tokio::task::yield_now().await;
            }
            self.buffer.reserve(missing_bytes + MIN_READ_BYTES);
            self.count(self.buffer.capacity());
        }
    }

    /// No large buffer is kept between frames. Thousands of connections then take turns with a few, which are warm.
    fn poll_read(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<usize>> {
        if self.buffer.is_empty() && self.buffer.capacity() < self.read_bytes {
            self.buffer.reserve(self.read_bytes);
            self.count(self.buffer.capacity());
        }
        let read = pin!(self.reader.read_buf(&mut self.buffer)).poll(cx);
        self.count_reader();
        if read.is_ready() {
            self.count(self.buffer_bytes);
        } else if self.buffer.is_empty() && self.buffer_bytes > KEPT_BYTES {
            self.buffer = BytesMut::new();
            self.count(0);
        }
        read
    }

    fn count_reader(&mut self) {
        if let (Some(seat), Some((kept_bytes, charged_bytes))) = (&self.seat, &mut self.reader_bytes) {
            let before = std::mem::replace(charged_bytes, kept_bytes.load(Relaxed));
            if before != *charged_bytes {
                seat.moved(before, *charged_bytes);
            }
        }
    }

    fn count(&mut self, buffer_bytes: usize) {
        let before = std::mem::replace(&mut self.buffer_bytes, buffer_bytes);
        if let Some(seat) = self.seat.as_ref().filter(|_| before.max(buffer_bytes) > UNCOUNTED_BYTES) {
            seat.moved(before.saturating_sub(UNCOUNTED_BYTES), buffer_bytes.saturating_sub(UNCOUNTED_BYTES));
        }
    }
}
