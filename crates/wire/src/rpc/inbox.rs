//! Reads frames from a socket.
//!
//! A connection has a buffer only while it has bytes, so thousands of them take turns with a few, which are warm. A small
//! frame is copied out of that. A large one gets a buffer of its own size, into which the rest of it is read.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};

use anabranch_model::Error;
use bytes::{BufMut, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt};

use super::connection_limits::ConnectionPermit;
use super::frame::{Decoded, Frame};
use super::hello::Denial;

/// Room for two whole records of TLS, which are decrypted in place.
const FIRST_READ_BYTES: usize = 40 << 10;
/// Room after a large frame, for the overhead of TLS. A read that leaves room also shows that the socket is empty.
const SPARE_BYTES: usize = 4 << 10;
const MAX_BYTES_BEFORE_YIELD: usize = 256 << 10;
/// A buffer this small is part of what any connection costs.
const UNCOUNTED_BYTES: usize = 8 << 10;
/// A frame may keep a buffer that is so many times its size.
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
    bytes_since_yield: usize,
    seat: Option<Arc<ConnectionPermit>>,
    /// All of the buffer's allocation, of which `buffer` may be only the tail.
    buffer_bytes: usize,
    /// What the reader itself keeps.
    reader_bytes: Option<Arc<AtomicUsize>>,
    /// What the seat has been charged for both.
    charged_bytes: usize,
}

impl Inbox {
    pub fn new(reader: Box<dyn AsyncRead + Send + Unpin>, seat: Option<Arc<ConnectionPermit>>) -> Self {
        Self {
            reader,
            seat,
            buffer_bytes: 0,
            reader_bytes: None,
            buffer: BytesMut::new(),
            charged_bytes: 0,
            bytes_since_yield: 0,
        }
    }

    /// See [`Socket::kept_bytes`](anabranch_platform::Socket::kept_bytes).
    pub fn counting(self, kept_bytes: Option<Arc<AtomicUsize>>) -> Self {
        Self { reader_bytes: kept_bytes, ..self }
    }

    pub fn has_bytes(&self) -> bool {
        !self.buffer.is_empty()
    }

    pub async fn take(&mut self, bytes: usize) -> io::Result<Bytes> {
        while self.buffer.len() < bytes {
            self.fill(bytes - self.buffer.len()).await?;
        }
        let taken = Bytes::copy_from_slice(&self.buffer.split_to(bytes));
        self.settle();
        Ok(taken)
    }

    /// Tells `heard` how many bytes have come whenever some do, because a large frame on a slow link is no sign of death.
    pub async fn next(&mut self, heard: impl Fn(usize)) -> Result<Frame, Broken> {
        loop {
            match Frame::decode(&mut self.buffer)? {
                Decoded::Frame(frame) => {
                    let frame = self.detach(frame);
                    if self.seat.is_some() {
                        self.shrink(0);
                    }
                    self.settle();
                    return Ok(frame);
                }
                Decoded::Incomplete { missing_bytes } => heard(self.fill(missing_bytes).await?),
            }
        }
    }

    /// A call is charged for its own bytes, so it must not keep a much larger buffer for as long as it waits.
    fn detach(&self, frame: Frame) -> Frame {
        if self.buffer_bytes <= MOST_KEPT_FACTOR * frame.bytes() {
            return frame;
        }
        Frame {
            head: Bytes::copy_from_slice(&frame.head),
            body: Bytes::copy_from_slice(&frame.body),
            ..frame
        }
    }

    async fn fill(&mut self, missing_bytes: usize) -> io::Result<usize> {
        // A busy connection must not keep the thread from the quiet ones.
        if self.bytes_since_yield >= MAX_BYTES_BEFORE_YIELD {
            self.bytes_since_yield = 0;
            tokio::task::yield_now().await;
        }
        if !self.buffer.is_empty() {
            self.make_room_for_rest(missing_bytes).await;
        }
        let read = poll_fn(|cx| self.poll_read(cx, missing_bytes)).await?;
        if read == 0 {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "closed by the other end"));
        }
        self.bytes_since_yield += read;
        // When buffers are scarce, a connection that gets on is the last to be closed.
        if let Some(seat) = self.seat.as_ref().filter(|_| self.charged_bytes > 0) {
            seat.moved(0, 0);
        }
        Ok(read)
    }

    /// Making room moves what has arrived of a frame, so it is made once, for all of it.
    async fn make_room_for_rest(&mut self, missing_bytes: usize) {
        if self.buffer.capacity() - self.buffer.len() < missing_bytes {
            self.buffer_bytes = self.fitting_bytes(missing_bytes);
            self.settle();
            // Connections that are closed to make room must have let go of it first.
            if self.seat.as_ref().is_some_and(|seat| seat.buffers_are_scarce()) {
                tokio::task::yield_now().await;
            }
            self.move_to_buffer_of(self.buffer_bytes);
        }
    }

    fn fitting_bytes(&self, missing_bytes: usize) -> usize {
        self.buffer.len() + missing_bytes + SPARE_BYTES
    }

    fn move_to_buffer_of(&mut self, bytes: usize) {
        let mut buffer = BytesMut::with_capacity(bytes);
        buffer.extend_from_slice(&self.buffer);
        (self.buffer, self.buffer_bytes) = (buffer, bytes);
    }

    fn poll_read(&mut self, cx: &mut Context<'_>, missing_bytes: usize) -> Poll<io::Result<usize>> {
        if self.buffer.is_empty() {
            self.move_to_buffer_of(FIRST_READ_BYTES);
        }
        // What one read brings is still in the processor's cache when it is decrypted.
        let mut room = (&mut self.buffer).limit(MAX_BYTES_BEFORE_YIELD);
        let read = pin!(self.reader.read_buf(&mut room)).poll(cx);
        if read.is_pending() {
            self.bytes_since_yield = 0;
            self.shrink(missing_bytes);
            self.settle();
        }
        read
    }

    fn shrink(&mut self, missing_bytes: usize) {
        if !self.buffer.is_empty() && self.buffer_bytes > 2 * self.fitting_bytes(missing_bytes) {
            self.move_to_buffer_of(self.fitting_bytes(missing_bytes));
        }
    }

    /// Before any wait, lets go of an empty buffer, and charges the seat for what is kept.
    fn settle(&mut self) {
        if self.buffer.is_empty() {
            self.move_to_buffer_of(0);
        }
        let Some(seat) = &self.seat else { return };
        let reader_bytes = self.reader_bytes.as_ref().map_or(0, |bytes| bytes.load(Relaxed));
        let bytes = self.buffer_bytes.saturating_sub(UNCOUNTED_BYTES) + reader_bytes;
        if bytes != self.charged_bytes {
            seat.moved(std::mem::replace(&mut self.charged_bytes, bytes), bytes);
        }
    }
}

#[cfg(test)]
mod tests;
