//! Encrypts what is written into a buffer of the thread's, and gives the socket many records in one system call.
//!
//! That buffer stays in the processor's cache. A connection keeps only what its socket would not take, and takes no more
//! until that has gone.

use std::cell::RefCell;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BufMut, Bytes};
use tokio::io::AsyncWrite;

use super::cipher::{Cipher, KeySchedule};
use super::{
    ALERT, CLOSE_NOTIFY, DATA, HANDSHAKE, HEADER_BYTES, KEY_UPDATE, MAX_CONTENT_BYTES, MAX_RECORD_BYTES,
    OVERHEAD_BYTES,
};

/// A frame with a body of 256 KiB goes in one write, so that its last few bytes do not need a packet of their own.
pub const WRITE_BYTES: usize = 17 * MAX_CONTENT_BYTES;
/// A server counts 128 KiB for what TLS keeps for a client that has stopped reading.
pub const CLIENT_WRITE_BYTES: usize = 7 * MAX_CONTENT_BYTES;
/// RFC 8446 allows AES-GCM 2^24.5 records of full size under one key.
const RECORDS_PER_KEY: u64 = if cfg!(test) { 100 } else { 1 << 20 };

thread_local! {
    /// It has room for an update of the key too.
    static RECORDS: RefCell<Vec<u8>> = RefCell::new(vec![0; WRITE_BYTES + MAX_RECORD_BYTES]);
}

pub struct Writer {
    socket: Box<dyn AsyncWrite + Send + Unpin>,
    write_bytes: usize,
    cipher: Cipher,
    keys: Arc<KeySchedule>,
    unsent: Bytes,
    is_closed: bool,
}

impl Writer {
    pub fn new(
        socket: Box<dyn AsyncWrite + Send + Unpin>,
        write_bytes: usize,
        cipher: Cipher,
        keys: Arc<KeySchedule>,
    ) -> Self {
        Self { socket, write_bytes, cipher, keys, unsent: Bytes::new(), is_closed: false }
    }

    fn poll_unsent(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.socket).poll_write(cx, &self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                sent_bytes => self.unsent.advance(sent_bytes),
            }
        }
        self.unsent = Bytes::new();
        Poll::Ready(Ok(()))
    }

    /// Makes records of the first `data_bytes` of `parts`, and gives their size.
    fn seal_data(&mut self, parts: &[IoSlice], data_bytes: usize, room: &mut [u8]) -> io::Result<usize> {
        let mut end = 0;
        if self.keys.is_update_requested.swap(false, Relaxed) || self.cipher.records() >= RECORDS_PER_KEY {
            end = self.seal_message(HANDSHAKE, KEY_UPDATE, room);
            self.cipher = self.keys.next_for_sending()?;
        }
        let mut source = Source { part: &[], later: parts };
        for start in (0..data_bytes).step_by(MAX_CONTENT_BYTES) {
            let content_bytes = MAX_CONTENT_BYTES.min(data_bytes - start);
            let record = &mut room[end..][..content_bytes + OVERHEAD_BYTES];
            let whole = source.take_whole(content_bytes);
            if whole.is_none() {
                source.gather(&mut record[HEADER_BYTES..][..content_bytes]);
            }
            self.cipher.seal(DATA, whole, record);
            end += record.len();
        }
        Ok(end)
    }

    fn seal_message(&mut self, kind: u8, message: &[u8], room: &mut [u8]) -> usize {
        let record = &mut room[..message.len() + OVERHEAD_BYTES];
        self.cipher.seal(kind, Some(message), record);
        record.len()
    }
}

/// What is left of a vectored write.
struct Source<'a> {
    part: &'a [u8],
    later: &'a [IoSlice<'a>],
}

impl<'a> Source<'a> {
    fn skip_empty_parts(&mut self) {
        while self.part.is_empty() {
            self.part = self.later.split_off_first().expect("no more is taken than was written");
        }
    }

    /// Takes nothing unless the next `bytes` lie in one part.
    fn take_whole(&mut self, bytes: usize) -> Option<&'a [u8]> {
        self.skip_empty_parts();
        self.part.split_off(..bytes)
    }

    fn gather(&mut self, mut room: &mut [u8]) {
        while !room.is_empty() {
            self.skip_empty_parts();
            room.put((&mut self.part).take(room.len()));
        }
    }
}

impl AsyncWrite for Writer {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, data: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(data)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        if this.is_closed {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        ready!(this.poll_unsent(cx))?;
        let data_bytes = parts.iter().map(|part| part.len()).sum::<usize>().min(this.write_bytes);
        RECORDS.with_borrow_mut(|room| {
            let end = this.seal_data(parts, data_bytes, room)?;
            let sent_bytes = match Pin::new(&mut this.socket).poll_write(cx, &room[..end]) {
                Poll::Ready(sent) => sent.inspect_err(|_| this.is_closed = true)?,
                Poll::Pending => 0,
            };
            this.unsent = Bytes::copy_from_slice(&room[sent_bytes..end]);
            Poll::Ready(Ok(data_bytes))
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_unsent(cx))?;
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_unsent(cx))?;
        if !std::mem::replace(&mut self.is_closed, true) {
            let mut record = vec![0; CLOSE_NOTIFY.len() + OVERHEAD_BYTES];
            self.seal_message(ALERT, CLOSE_NOTIFY, &mut record);
            self.unsent = record.into();
            ready!(self.poll_unsent(cx))?;
        }
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
