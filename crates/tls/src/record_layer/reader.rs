//! Reads records straight into the caller's buffer, and decrypts them there.
//!
//! The caller sees no byte of a record that is not whole and authentic. After the first failure nothing more is read.
//! Between reads only an unfinished record is kept, or what the caller had no room or no time for.
//!
//! A record costs much the same however small it is. So each counts against its task's budget, as a read of the socket
//! does, and other tasks run however many are waiting.

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use rustls::Error;
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};
use tokio::task::coop;

use super::cipher::{Cipher, KeySchedule};
use super::{ALERT, CLOSE_NOTIFY, DATA, HANDSHAKE, KEY_UPDATE, KEY_UPDATE_REQUEST, invalid, record_bytes};
use crate::records::{BUFFER_FACTOR, MAX_BYTES_WITHOUT_DATA, without_data};

pub struct Reader {
    socket: Box<dyn AsyncRead + Send + Unpin>,
    opener: Opener,
    /// What has arrived and is still encrypted. It begins with a record.
    sealed: Vec<u8>,
    /// Data that comes before `sealed`.
    opened: Bytes,
    kept_bytes: Arc<AtomicUsize>,
}

struct Opener {
    cipher: Cipher,
    keys: Arc<KeySchedule>,
    bytes_without_data: usize,
    state: State,
}

enum State {
    Open,
    Closed,
    Failed(io::Error),
}

impl Reader {
    pub fn new(
        socket: Box<dyn AsyncRead + Send + Unpin>,
        sealed: Vec<u8>,
        cipher: Cipher,
        keys: Arc<KeySchedule>,
    ) -> Self {
        let opener = Opener { cipher, keys, bytes_without_data: 0, state: State::Open };
        Self { socket, opener, sealed, opened: Bytes::new(), kept_bytes: Arc::default() }
    }

    pub fn kept_bytes(&self) -> Arc<AtomicUsize> {
        self.kept_bytes.clone()
    }

    /// Data that came before a failure is given first.
    fn poll_data(&mut self, cx: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let start = out.filled().len();
        while out.filled().len() == start && out.remaining() > 0 {
            if !self.opened.is_empty() {
                out.put_slice(&self.opened.copy_to_bytes(self.opened.len().min(out.remaining())));
                break;
            }
            match &mut self.opener.state {
                State::Open => {}
                State::Closed => break,
                State::Failed(error) => {
                    return Poll::Ready(Err(std::mem::replace(error, error.kind().into())));
                }
            }
            if let Err(error) = ready!(self.poll_step(cx, out)) {
                self.opener.state = State::Failed(error);
            }
        }
        Poll::Ready(Ok(()))
    }

    fn poll_step(&mut self, cx: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        drop(ready!(coop::poll_proceed(cx)));
        let first_bytes = record_bytes(&self.sealed)?;
        if out.remaining() < first_bytes {
            return self.poll_aside(cx, first_bytes);
        }
        let (start, held_bytes) = (out.filled().len(), self.sealed.len().min(out.remaining()));
        out.put_slice(&self.sealed[..held_bytes]);
        if held_bytes < first_bytes {
            let read = Pin::new(&mut self.socket).poll_read(cx, out);
            if out.filled().len() == start + held_bytes {
                out.set_filled(start);
                return read.map(|read| read.and(Err(cut_short())));
            }
        }
        let area = &mut out.filled_mut()[start..];
        let (data_bytes, taken_bytes) = self.opener.open_all(cx, area);
        match taken_bytes.checked_sub(held_bytes) {
            Some(_) if held_bytes == self.sealed.len() => self.sealed = area[taken_bytes..].to_vec(),
            _ => {
                self.sealed.drain(..taken_bytes);
                self.sealed.extend_from_slice(&area[held_bytes..]);
            }
        }
        out.set_filled(start + data_bytes);
        Poll::Ready(Ok(()))
    }

    /// For a record that the caller has no room for.
    fn poll_aside(&mut self, cx: &mut Context, first_bytes: usize) -> Poll<io::Result<()>> {
        if self.sealed.len() < first_bytes {
            self.sealed.reserve_exact(first_bytes - self.sealed.len());
            let read_bytes = ready!(pin!(self.socket.read_buf(&mut self.sealed)).poll(cx))?;
            return Poll::Ready(if read_bytes == 0 { Err(cut_short()) } else { Ok(()) });
        }
        let (data_bytes, taken_bytes) = self.opener.open_all(cx, &mut self.sealed[..first_bytes]);
        let rest = self.sealed.split_off(taken_bytes);
        self.opened = Bytes::from(std::mem::replace(&mut self.sealed, rest)).slice(..data_bytes);
        Poll::Ready(Ok(()))
    }
}

impl Opener {
    /// Gathers the data of whole records at the front of `area`. Gives its size, and the size of those records.
    fn open_all(&mut self, cx: &mut Context, area: &mut [u8]) -> (usize, usize) {
        let (mut data_bytes, mut taken_bytes) = (0, 0);
        let mut open = || {
            while matches!(self.state, State::Open) {
                let end = taken_bytes + record_bytes(&area[taken_bytes..])?;
                let Some(room) = area.get_mut(data_bytes..end) else { break };
                let Poll::Ready(budget) = coop::poll_proceed(cx) else { break };
                budget.made_progress();
                data_bytes += self.open(room, taken_bytes - data_bytes)?;
                taken_bytes = end;
            }
            Ok(())
        };
        if let Err(error) = open() {
            self.state = State::Failed(error);
        }
        (data_bytes, taken_bytes)
    }

    /// As [`Cipher::open`]. Gives how much data the record held.
    fn open(&mut self, area: &mut [u8], start: usize) -> io::Result<usize> {
        self.bytes_without_data += area.len() - start;
        match self.cipher.open(area, start)? {
            (DATA, []) => {}
            (DATA, data) => {
                self.bytes_without_data = 0;
                return Ok(data.len());
            }
            (HANDSHAKE, update @ (KEY_UPDATE | KEY_UPDATE_REQUEST)) => {
                self.keys.is_update_requested.fetch_or(update == KEY_UPDATE_REQUEST, Relaxed);
                self.cipher = self.keys.next_for_receiving()?;
            }
            (ALERT, CLOSE_NOTIFY) => self.state = State::Closed,
            (ALERT, &[_, alert]) => return Err(invalid(Error::AlertReceived(alert.into()))),
            _ => return Err(invalid("a TLS record is neither data, an alert nor an update of the key")),
        }
        if self.bytes_without_data > MAX_BYTES_WITHOUT_DATA { Err(without_data()) } else { Ok(0) }
    }
}

impl AsyncRead for Reader {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let read = this.poll_data(cx, out);
        this.sealed.shrink_to(BUFFER_FACTOR * this.sealed.len());
        this.kept_bytes.store(BUFFER_FACTOR * this.sealed.len() + this.opened.len(), Relaxed);
        read
    }
}

/// Only an authentic alert ends a connection cleanly, or anyone on the path could cut a message short unnoticed.
fn cut_short() -> io::Error {
    io::Error::new(io::ErrorKind::UnexpectedEof, "closed by the other end")
}
