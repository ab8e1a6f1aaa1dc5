//! Writers: events outside transactions, each stored once, and in order for its key.

mod lane;
mod lone;
mod named;
mod numbers;
mod queue;
mod tally;
#[cfg(test)]
mod tests;
mod writers;

use std::borrow::Cow;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use anabranch_model::{Error, ErrorKind, Event, OpeningId, Result, Sequence, WriterId};
use anabranch_wire::datagram::MAX_DATAGRAM_BYTES;
use bytes::BytesMut;
use futures::FutureExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::append::{AppendSender, Layout, Named, SegmentMapCache};
use crate::kind::{Placed, StreamKind};
use crate::prefetch::prefetch;
use crate::transport::{Hosts, Sent};
use lane::Pending;
use lone::{BurstDetector, LoneWrite};
pub use named::{NamedWriter, WriteCounts};
use queue::Failure;
use writers::Writers;

use crate::tuning::EVENT_OVERHEAD_BYTES;

/// The room that all of a client's writers share. It is given out in the order asked for.
#[derive(Clone)]
pub(crate) struct Buffer {
    room: Arc<Semaphore>,
    bytes: usize,
}

impl Buffer {
    pub fn new(bytes: u32) -> Self {
        let bytes = bytes.max(1) as usize;
        Self { room: Arc::new(Semaphore::new(bytes)), bytes }
    }

    /// An event larger than the buffer has it all to itself.
    fn bytes_for(&self, event: &Event) -> u32 {
        (event.encoded().len() + EVENT_OVERHEAD_BYTES).min(self.bytes) as u32
    }

    async fn room_for(&self, event: &Event) -> OwnedSemaphorePermit {
        self.room.clone().acquire_many_owned(self.bytes_for(event)).await.expect("the buffer is never closed")
    }
}

/// Where writers' events go. A stream's anonymous writers share one.
#[derive(Clone)]
pub(crate) struct Outlet {
    append_sender: Arc<AppendSender<Writers>>,
    /// The sender has these two as well, but each step of that way is a cache miss.
    map_cache: Arc<SegmentMapCache>,
    hosts: Arc<Hosts>,
    buffer: Buffer,
}

impl Outlet {
    pub fn anonymous(map_cache: &Arc<SegmentMapCache>, buffer: &Buffer) -> Self {
        Self::new(map_cache, buffer, None, Layout::new(map_cache.map()))
    }

    fn new(
        map_cache: &Arc<SegmentMapCache>,
        buffer: &Buffer,
        named: Option<Arc<Named>>,
        layout: Layout,
    ) -> Self {
        let opening = named.is_some().then(|| OpeningId(map_cache.hosts.env.random()));
        let writers = Writers::new(layout, opening, map_cache.hosts.clock(), map_cache.hosts.settings.linger);
        Self {
            append_sender: AppendSender::new(map_cache, named, writers),
            map_cache: map_cache.clone(),
            hosts: map_cache.hosts.clone(),
            buffer: buffer.clone(),
        }
    }
}

/// Writes events to one stream. Each is stored once, and those with one key are stored in the order written.
///
/// Dropping a writer does not stop the events that it has accepted. If one of them fails for good, the writer stops:
/// nothing more is sent, and no later event with the same key is stored unless that one was. Events that it had sent may
/// still be waiting at a host, and be stored long afterwards. If there are any, its errors are all of the unknown kind.
pub struct Writer {
    outlet: Outlet,
    id: WriterId,
    last: Sequence,
    /// How many events it has accepted, and how many it had when a flush last succeeded.
    accepted: u64,
    flushed: u64,
    failure: Failure,
    bursts: BurstDetector,
}

impl Writer {
    pub(crate) fn new(outlet: Outlet) -> Self {
        let env = &outlet.append_sender.map_cache.hosts.env;
        let id =
            WriterId::Anonymous((u128::from(env.random()) << 64 | u128::from(env.random())).to_le_bytes());
        Self::with_id(outlet, id)
    }

    fn with_id(outlet: Outlet, id: WriterId) -> Self {
        let (failure, bursts) = Default::default();
        Self { outlet, id, last: Sequence(0), accepted: 0, flushed: 0, failure, bursts }
    }

    /// Accepts an event, timed now. This waits only for room in the client's buffer, and is safe to cancel. The
    /// [`Ack`] tells when the event is saved, and may be dropped in favour of a later [`Writer::flush`].
    pub async fn write(&mut self, key: impl AsRef<[u8]>, payload: impl AsRef<[u8]>) -> Result<Ack> {
        if self.bursts.was_alone() {
            self.prefetch();
        }
        self.write_event(self.encode(key.as_ref(), payload.as_ref())?).await
    }

    /// As [`Writer::write`], for an event that was read, or made with [`Event::encode`].
    pub async fn write_event(&mut self, event: Event) -> Result<Ack> {
        let event = self.outlet.map_cache.kind.place(Cow::Owned(event))?;
        self.accept(self.last.next(), event).await
    }

    /// For an event that was read with `keeps_batches` from a stream of the same kind, and so is placed already.
    #[doc(hidden)]
    pub async fn write_as_stored(&mut self, event: Event) -> Result<Ack> {
        self.accept(self.last.next(), StreamKind::Plain.place(Cow::Owned(event))?).await
    }

    /// Waits until all that this writer has accepted is saved. A refusal means that nothing since the last flush was.
    pub async fn flush(&mut self) -> Result<()> {
        // A flush needs a queue, so a writer that flushes each event would gain nothing by lone writes.
        self.bursts = BurstDetector::default();
        if let Some(flushed) = self.outlet.append_sender.change(|writers, now| writers.flush(self.id, now)) {
            _ = flushed.await;
        }
        match self.failure.cause.get() {
            None => self.flushed = self.accepted,
            Some(cause)
                if cause.kind() == ErrorKind::Refused
                    && self.failure.unstored.load(Relaxed) == self.accepted - self.flushed =>
            {
                return Err(cause.clone());
            }
            Some(cause) => return Err(stopped_in_doubt(cause)),
        }
        Ok(())
    }

    /// Whether an event has failed for good, after which it accepts no more.
    pub fn has_stopped(&self) -> bool {
        self.failure.cause.get().is_some()
    }

    fn prefetch(&self) {
        let Outlet { append_sender, map_cache, hosts, buffer } = &self.outlet;
        prefetch(hosts);
        prefetch(append_sender);
        prefetch(map_cache);
        prefetch(&buffer.room);
        prefetch(&self.failure);
        hosts.prefetch_socket();
    }

    fn encode(&self, key: &[u8], payload: &[u8]) -> Result<Event> {
        Event::encode(&mut BytesMut::new(), key, payload, self.outlet.hosts.env.wall_clock())
    }

    async fn accept(&mut self, sequence: Sequence, event: Placed<'_>) -> Result<Ack> {
        let event = match self.write_alone(sequence, event.into_event()) {
            Ok(ack) => return Ok(ack),
            Err(event) => event,
        };
        // A host refuses this too, but if its answer were lost, the outcome could only be called unknown.
        self.outlet.map_cache.name.require_not_changelog("write to")?;
        let room = self.outlet.buffer.room_for(&event).await;
        self.outlet.append_sender.change(|writers, now| {
            if let Some(cause) = self.failure.cause.get() {
                return Err(match self.failure.settled() == self.accepted {
                    true => {
                        Error::Invalid(format!("this writer has stopped ({}); make another", cause.reason()))
                    }
                    false => stopped_in_doubt(cause),
                });
            }
            let (pending, acked) = Pending::new(self.last, sequence, event, now, Some(room));
            writers.push(self.id, &self.failure, pending);
            (self.last, self.accepted) = (sequence, self.accepted + 1);
            self.bursts.on_write(now);
            Ok(Ack { acked })
        })
    }

    /// Gives the event back unless it has been sent as a [lone] write.
    fn write_alone(&mut self, sequence: Sequence, event: Event) -> Result<Ack, Event> {
        let Outlet { append_sender, map_cache, hosts, buffer } = &self.outlet;
        let now = self.bursts.expects_lone_write(|| hosts.env.now());
        let may_suit =
            matches!(self.id, WriterId::Anonymous(_)) && event.encoded().len() < MAX_DATAGRAM_BYTES;
        let Some(now) = now.filter(|_| may_suit && map_cache.is_writable.load(Relaxed)) else {
            return Err(event);
        };
        let Ok(room) = buffer.room.clone().try_acquire_many_owned(buffer.bytes_for(&event)) else {
            return Err(event);
        };
        let (pending, acked) = Pending::new(self.last, sequence, event, now, Some(room));
        let sent = Sent { at: now, routes_version: hosts.routes_version() };
        let send = |write: &LoneWrite| {
            hosts.write_with_callback(
                write.append(),
                write.pending.event.encoded(),
                now,
                append_sender.clone(),
            )
        };
        let writer = (self.id, &self.failure);
        if let Some(unsent) = append_sender.change_quietly(|it| it.push_lone(writer, pending, sent, send)) {
            return Err(unsent.event);
        }
        (self.last, self.accepted) = (sequence, self.accepted + 1);
        self.bursts.on_write(now);
        Ok(Ack { acked })
    }
}

fn stopped_in_doubt(cause: &Error) -> Error {
    Error::Interrupted(format!("the writer has stopped with some events unacknowledged ({})", cause.reason()))
}

/// Resolves when an event is saved, or has failed for good.
pub struct Ack {
    acked: oneshot::Receiver<Result<()>>,
}

impl Future for Ack {
    type Output = Result<()>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Result<()>> {
        let shut_down = |_| Err(Error::Interrupted("the client was shut down".into()));
        // Once a task had used up Tokio's budget, every other finished ack would wake it and stay pending. A
        // `FuturesUnordered` would then poll its whole backlog for each 128 that it gave out.
        tokio::task::unconstrained(&mut self.acked)
            .poll_unpin(cx)
            .map(|result| result.unwrap_or_else(shut_down))
    }
}
