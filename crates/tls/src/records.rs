//! Gives TLS no more than one record at a time, so that it is known how much TLS has been given and has made no data of.
//!
//! A record costs much the same however small it is. So each counts against its task's budget, as a read of the socket does,
//! and other tasks run however many are waiting.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncBufRead, AsyncRead, ReadBuf};
use tokio::task::coop;

use crate::stream::Buffered;

/// It ends with the length of the body, in two bytes.
const HEADER_BYTES: usize = 5;
/// The largest record with its overhead, and an update of the key before it, which may be padded to the same size.
pub const MAX_BYTES_WITHOUT_DATA: usize = 33 << 10;
/// A buffer for an unfinished record may be so many times as large as what has arrived.
pub const BUFFER_FACTOR: usize = 2;

pub fn without_data() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the peer has sent more than two TLS records without any data")
}

pub struct Records {
    reader: Buffered,
    place: Place,
    /// `None` during the handshake, which has limits of its own.
    pub bytes_without_data: Option<usize>,
}

#[derive(Clone, Copy)]
enum Place {
    Header { taken_bytes: usize, last_two: u16 },
    Body { left_bytes: usize },
}

impl Place {
    const START: Self = Self::Header { taken_bytes: 0, last_two: 0 };

    /// Moves past the part of `bytes` that is in this record, and gives its length.
    fn advance(&mut self, bytes: &[u8]) -> usize {
        let mut rest = bytes;
        while let Self::Header { taken_bytes, last_two } = *self {
            let Some(&byte) = rest.split_off_first() else { return bytes.len() };
            let (taken_bytes, last_two) = (taken_bytes + 1, last_two << 8 | u16::from(byte));
            *self = match taken_bytes {
                HEADER_BYTES => Self::Body { left_bytes: last_two.into() },
                _ => Self::Header { taken_bytes, last_two },
            };
        }
        let Self::Body { left_bytes } = *self else { unreachable!("the header is over") };
        let body_bytes = left_bytes.min(rest.len());
        *self = if body_bytes == left_bytes {
            Self::START
        } else {
            Self::Body { left_bytes: left_bytes - body_bytes }
        };
        bytes.len() - rest.len() + body_bytes
    }
}

impl Records {
    pub fn new(reader: Buffered) -> Self {
        Self { reader, place: Place::START, bytes_without_data: None }
    }
}

impl AsyncRead for Records {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { reader, place, bytes_without_data } = self.get_mut();
        if *bytes_without_data > Some(MAX_BYTES_WITHOUT_DATA) {
            return Poll::Ready(Err(without_data()));
        }
        let budget = ready!(coop::poll_proceed(context));
        let ready = ready!(Pin::new(&mut *reader).poll_fill_buf(context))?;
        budget.made_progress();
        let ready = &ready[..ready.len().min(out.remaining())];
        let bytes = place.advance(ready);
        out.put_slice(&ready[..bytes]);
        Pin::new(reader).consume(bytes);
        bytes_without_data.iter_mut().for_each(|sum| *sum += bytes);
        Poll::Ready(Ok(()))
    }
}
