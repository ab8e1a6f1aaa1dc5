//! Frames waiting for a socket. All that is queued while the thread is busy leaves in one system call.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use anabranch_model::{Result, codec};
use anabranch_platform::Env;
use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

use super::charge::Charge;
use super::connection_limits::ConnectionPermit;
use super::frame::{HEADER_BYTES, Header, Kind, check_sizes};

/// Below this, copying a part of a body is cheaper than giving it to the kernel separately.
const COPY_BELOW_BYTES: usize = 2048;
const MAX_PARTS_PER_WRITE: usize = 256;
const MAX_BYTES_BEFORE_YIELD: usize = 512 << 10;
/// Most frames fit this, so a new buffer seldom has to grow.
const FIRST_BUFFER_BYTES: usize = 512;
/// A client's connection keeps room for no more parts than this, once they have been sent.
const MAX_KEPT_PARTS: usize = 32;
/// A connection that has charged replies among this much, and sends nothing for this long, is given up.
const JAMMED_BYTES: usize = 256 << 10;
const JAMMED_FOR: Duration = Duration::from_secs(5);
/// A part may be a slice of a far larger buffer, and only its own bytes are charged. So a client that has not taken
/// its replies in this time is sent copies, until it has caught up.
const SHARED_FOR: Duration = Duration::from_millis(250);
/// What TLS can keep for a client that is behind: 64 KiB that it has taken and not sent, and as much that is unread.
const TLS_BYTES: usize = 128 << 10;

/// What a frame says ahead of its body. Its type is erased, so that the code that sends frames is compiled only once.
pub(super) enum Head<'a> {
    Message(&'a dyn Encode),
    /// One that is passed on as it came.
    Encoded(&'a [u8]),
}

pub(super) trait Encode {
    fn encode_into(&self, out: &mut BytesMut);
}

impl<T: Serialize> Encode for T {
    fn encode_into(&self, out: &mut BytesMut) {
        codec::encode_into(self, &mut out.writer());
    }
}

impl Head<'_> {
    fn put(self, out: &mut BytesMut) {
        match self {
            Self::Message(message) => message.encode_into(out),
            Self::Encoded(bytes) => out.put_slice(bytes),
        }
    }

    pub fn into_bytes(self) -> Bytes {
        let mut bytes = BytesMut::new();
        self.put(&mut bytes);
        bytes.freeze()
    }
}

#[derive(Default)]
pub(super) struct Outbox {
    queue: Mutex<Queue>,
    filled: Notify,
    drained: Notify,
    backed_up: Notify,
    /// Always 0 at a caller.
    acknowledged_bytes: AtomicU32,
    seat: Option<Arc<ConnectionPermit>>,
}

#[derive(Default)]
struct Queue {
    parts: VecDeque<Bytes>,
    /// Small things that follow `parts`, gathered into one.
    gathered: BytesMut,
    /// How much the last write's last buffer held. The next begins as large, and need not grow.
    expected_bytes: usize,
    unsent_bytes: usize,
    sent_bytes: u64,
    /// Each ends when so many bytes have been sent.
    charges: VecDeque<(u64, Charge)>,
    is_behind: bool,
    closed: bool,
}

impl Queue {
    fn cut(&mut self) {
        if !self.gathered.is_empty() {
            self.parts.push_back(self.gathered.split().freeze());
        }
    }

    /// Keeps no buffer, since there may be thousands of idle connections.
    fn cut_for_write(&mut self) {
        let gathered = std::mem::take(&mut self.gathered);
        if !gathered.is_empty() {
            self.expected_bytes = gathered.len().min(MAX_BYTES_BEFORE_YIELD);
            self.parts.push_back(gathered.freeze());
        }
    }
}

impl Outbox {
    pub fn starting_with(hello: &[u8], seat: Option<Arc<ConnectionPermit>>) -> Self {
        seat.iter().for_each(|seat| seat.queued(hello.len()));
        let queue = Queue { gathered: hello.into(), unsent_bytes: hello.len(), ..Queue::default() };
        Self { queue: Mutex::new(queue), seat, ..Self::default() }
    }

    /// Has a server's later frames tell the caller that so many more of its bytes have arrived.
    pub fn acknowledge(&self, bytes: usize) {
        self.acknowledged_bytes.fetch_add(bytes as u32, Relaxed);
    }

    /// Queues a frame and gives its size. Fails, with nothing queued, only if it is too large.
    pub fn push(&self, header: Header, head: Head, body: &[Bytes]) -> Result<usize> {
        self.push_charged(header, head, body, None)
    }

    /// The charge becomes the frame's size, and lasts until that has been sent.
    pub fn push_charged(
        &self,
        header: Header,
        head: Head,
        body: &[Bytes],
        charge: Option<Charge>,
    ) -> Result<usize> {
        let body_bytes = body.iter().map(Bytes::len).sum();
        let mut queue = self.queue.lock();
        if queue.closed {
            return Ok(0);
        }
        if queue.gathered.capacity() == 0 {
            queue.gathered =
                BytesMut::with_capacity(std::mem::take(&mut queue.expected_bytes).max(FIRST_BUFFER_BYTES));
        }
        let start = queue.gathered.len();
        queue.gathered.put_bytes(0, HEADER_BYTES);
        head.put(&mut queue.gathered);
        let head_bytes = queue.gathered.len() - start - HEADER_BYTES;
        check_sizes(head_bytes, body_bytes).inspect_err(|_| queue.gathered.truncate(start))?;
        let credit_bytes = header.credit_bytes.max(self.acknowledged_bytes.load(Relaxed));
        Header { credit_bytes, ..header }.write(&mut queue.gathered[start..], body_bytes);
        queue.gathered.reserve(body.iter().map(Bytes::len).filter(|bytes| *bytes < COPY_BELOW_BYTES).sum());
        for part in body {
            if part.len() < COPY_BELOW_BYTES {
                queue.gathered.put_slice(part);
            } else {
                queue.cut();
                let part = if queue.is_behind { Bytes::copy_from_slice(part) } else { part.clone() };
                queue.parts.push_back(part);
            }
        }
        let frame_bytes = HEADER_BYTES + head_bytes + body_bytes;
        queue.unsent_bytes += frame_bytes;
        if let Some(mut charge) = charge {
            charge.set(frame_bytes);
            let end = queue.sent_bytes + queue.unsent_bytes as u64;
            queue.charges.push_back((end, charge));
            if queue.unsent_bytes > JAMMED_BYTES {
                self.backed_up.notify_one();
            }
        }
        self.seat.iter().for_each(|seat| seat.queued(frame_bytes));
        self.filled.notify_one();
        Ok(frame_bytes)
    }

    pub fn push_signal(&self, header: Header) {
        self.push(header, Head::Message(&()), &[]).expect("an empty frame is not too large");
    }

    /// Gives `false` if none is needed, since something else is unsent.
    pub fn push_heartbeat(&self) -> bool {
        let is_needed = self.queue.lock().unsent_bytes == 0;
        if is_needed {
            self.push_signal(Header::new(Kind::Heartbeat, 0));
        }
        is_needed
    }

    pub fn unsent_bytes(&self) -> usize {
        self.queue.lock().unsent_bytes
    }

    /// Waits until no more than `bytes` are unsent, or nothing more will be sent.
    pub async fn drained_to(&self, bytes: usize) {
        while self.queue.lock().unsent_bytes > bytes {
            let drained = self.drained.notified();
            if self.queue.lock().unsent_bytes > bytes {
                drained.await;
            }
        }
    }

    /// Waits until the caller has stopped taking charged replies. A host that is frozen or cut off must not use up the
    /// accounts of its clients, which have gone on to other hosts.
    pub async fn jammed(&self, env: &Env) {
        let jammed_at = || {
            let queue = self.queue.lock();
            (!queue.charges.is_empty() && queue.unsent_bytes > JAMMED_BYTES).then_some(queue.sent_bytes)
        };
        loop {
            let Some(sent_bytes) = jammed_at() else {
                self.backed_up.notified().await;
                continue;
            };
            env.sleep(JAMMED_FOR).await;
            if jammed_at() == Some(sent_bytes) {
                return;
            }
        }
    }

    /// Drops what is queued now or later.
    pub fn close(&self) {
        *self.queue.lock() = Queue { closed: true, ..Queue::default() };
        self.drained.notify_waiters();
    }

    /// Writes whatever is queued, calling `wrote` as it goes, until the socket fails.
    pub async fn write_to(
        &self,
        env: &Env,
        mut writer: impl AsyncWrite + Unpin,
        wrote: impl Fn(),
    ) -> io::Error {
        let mut parts = VecDeque::new();
        let (mut bytes_since_yield, mut alarm) = (0, None);
        loop {
            if parts.is_empty() {
                if self.seat.is_some() {
                    parts.shrink_to(MAX_KEPT_PARTS);
                }
                let mut queue = self.queue.lock();
                queue.cut_for_write();
                std::mem::swap(&mut parts, &mut queue.parts);
                self.set_behind(&mut queue, false);
                alarm = None;
            }
            if parts.is_empty() {
                bytes_since_yield = 0;
                let flushed = match self.unless_late(env, &mut alarm, writer.flush()).await {
                    Some(flushed) => flushed,
                    None => {
                        self.copy_unsent(&mut parts);
                        writer.flush().await
                    }
                };
                if let Err(error) = flushed {
                    return error;
                }
                self.set_behind(&mut self.queue.lock(), false);
                self.filled.notified().await;
                continue;
            }
            let written = match self.unless_late(env, &mut alarm, write_some(&mut writer, &mut parts)).await {
                Some(Ok(written)) => written,
                Some(Err(error)) => return error,
                None => {
                    self.copy_unsent(&mut parts);
                    continue;
                }
            };
            self.note_written(written);
            wrote();
            bytes_since_yield += written;
            if bytes_since_yield >= MAX_BYTES_BEFORE_YIELD {
                bytes_since_yield = 0;
                tokio::task::yield_now().await;
            }
        }
    }

    /// Gives `None` when a client falls behind. The `alarm` is set at the first wait for what is being written.
    async fn unless_late<T>(
        &self,
        env: &Env,
        alarm: &mut Option<BoxFuture<'static, ()>>,
        write: impl Future<Output = T>,
    ) -> Option<T> {
        let mut write = pin!(write);
        poll_fn(|cx| match write.as_mut().poll(cx) {
            Poll::Pending if self.seat.is_some() && !self.queue.lock().is_behind => {
                alarm.get_or_insert_with(|| env.sleep(SHARED_FOR)).poll_unpin(cx).map(|()| None)
            }
            polled => polled.map(Some),
        })
        .await
    }

    fn copy_unsent(&self, being_written: &mut VecDeque<Bytes>) {
        let mut queue = self.queue.lock();
        self.set_behind(&mut queue, true);
        being_written
            .iter_mut()
            .chain(&mut queue.parts)
            .for_each(|part| *part = Bytes::copy_from_slice(part));
    }

    fn set_behind(&self, queue: &mut Queue, is_behind: bool) {
        let was_behind = std::mem::replace(&mut queue.is_behind, is_behind);
        match self.seat.as_ref().filter(|seat| was_behind != is_behind && seat.has_token()) {
            Some(seat) if is_behind => seat.queued(TLS_BYTES),
            Some(seat) => seat.moved(TLS_BYTES, 0),
            None => {}
        }
    }

    fn note_written(&self, bytes: usize) {
        let mut queue = self.queue.lock();
        queue.unsent_bytes = queue.unsent_bytes.saturating_sub(bytes);
        queue.sent_bytes += bytes as u64;
        let sent = queue.charges.partition_point(|(end, _)| *end <= queue.sent_bytes);
        queue.charges.drain(..sent);
        self.seat.iter().for_each(|seat| seat.moved(bytes, 0));
        self.drained.notify_waiters();
    }
}

async fn write_some(
    writer: &mut (impl AsyncWrite + Unpin),
    parts: &mut VecDeque<Bytes>,
) -> io::Result<usize> {
    let written = if parts.len() == 1 {
        writer.write(&parts[0]).await?
    } else {
        let slices: Vec<_> = parts.iter().take(MAX_PARTS_PER_WRITE).map(|part| IoSlice::new(part)).collect();
        writer.write_vectored(&slices).await?
    };
    if written == 0 {
        return Err(io::ErrorKind::WriteZero.into());
    }
    let mut left = written;
    while let Some(part) = parts.front_mut().filter(|_| left > 0) {
        let taken = left.min(part.len());
        part.advance(taken);
        left -= taken;
        if part.is_empty() {
            parts.pop_front();
        }
    }
    Ok(written)
}
