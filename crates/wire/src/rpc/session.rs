//! A server's account of one connection: what it owes the caller, and how much each stream may still send.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anabranch_platform::{Damper, Env, Lull};
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::io::AsyncWrite;
use tokio::sync::{Notify, watch};

use super::answering::Answering;
use super::connection_limits::ConnectionPermit;
use super::frame::{CallId, DEFERRAL_SLOWS_BY, Frame};
use super::heartbeats::Heartbeats;
use super::outbox::Outbox;
use super::ticker::Ticker;

/// With this much unanswered, or unsent, a connection's further requests stay in the socket.
const MAX_UNANSWERED_BYTES: usize = 64 << 20;
const MAX_UNSENT_BYTES: usize = 4 << 20;

/// Roughly what keeping a call costs beyond its own bytes, and a stream beyond that.
const CALL_OVERHEAD_BYTES: usize = 512;
const STREAM_OVERHEAD_BYTES: usize = 4 << 10;
/// How many times larger a head can become once it is decoded and answered.
const HEAD_GROWTH: usize = 32;

/// A connection that also carries other kinds of call is never lulled, since those would wait for nothing.
const LULL_AFTER_CALLS: u32 = 48;

#[derive(Clone, Copy)]
pub(super) struct Cost {
    bytes: usize,
    /// As it came, with what keeping it costs.
    pub kept_bytes: usize,
    at_worst_bytes: usize,
    is_deferrable: bool,
}

struct HeldBody {
    body: Bytes,
    session: Arc<Session>,
}

impl AsRef<[u8]> for HeldBody {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

impl Drop for HeldBody {
    fn drop(&mut self) {
        let Self { body, session } = self;
        session.seat.iter().for_each(|seat| seat.end_call(body.len()));
        session.debts.lock().unanswered_bytes -= body.len();
        session.answered.notify_one();
    }
}

/// How many more bytes a stream may send. It may overshoot by one reply. `None` once its caller has left.
pub(super) type Credit = Arc<watch::Sender<Option<i64>>>;

pub(super) struct Session {
    pub outbox: Outbox,
    pub answering: Answering,
    pub seat: Option<Arc<ConnectionPermit>>,
    pub hastened: Notify,
    /// Held by the one reply that is waiting for room, so that a write wakes no other.
    pub reply_turn: tokio::sync::Mutex<()>,
    damper: Damper,
    /// The latest calls that have all asked for a lull.
    lulls: Mutex<Streak>,
    debts: Mutex<PendingReplies>,
    answered: Notify,
    heard: Notify,
    ticker: Ticker,
    /// Part of a frame has come.
    is_receiving: AtomicBool,
    wrote: AtomicBool,
    /// The next write is of a heartbeat whose cost is to be noted.
    is_write_timed: AtomicBool,
}

#[derive(Default)]
struct Streak {
    frames: u32,
    goes_on: bool,
}

#[derive(Default)]
struct PendingReplies {
    unanswered_bytes: usize,
    /// A node's call may count for no bytes, and is owed heartbeats all the same.
    calls: usize,
    urgent_calls: usize,
    /// The caller chooses these ids, and could make them collide in a hash table.
    streams: BTreeMap<CallId, Credit>,
}

impl Session {
    pub fn new(
        hello: &[u8],
        answering: Answering,
        seat: Option<Arc<ConnectionPermit>>,
        damper: Damper,
    ) -> Self {
        Self {
            outbox: Outbox::starting_with(hello, seat.clone()),
            answering,
            seat,
            hastened: Notify::new(),
            reply_turn: tokio::sync::Mutex::default(),
            damper,
            lulls: Mutex::default(),
            debts: Mutex::default(),
            answered: Notify::new(),
            heard: Notify::new(),
            ticker: Ticker::default(),
            is_receiving: false.into(),
            wrote: false.into(),
            is_write_timed: false.into(),
        }
    }

    /// A node's connection carries many clients' calls, which it has bounded for each. If those that only wait held
    /// back the rest, one client could stop all. So of a node's calls only the bodies count.
    pub fn cost_of(&self, frame: &Frame) -> Cost {
        let bytes = frame.bytes() + CALL_OVERHEAD_BYTES;
        let stream_bytes = if frame.header.credit_bytes > 0 { STREAM_OVERHEAD_BYTES } else { 0 };
        Cost {
            bytes: if self.seat.is_some() { bytes } else { frame.body.len() },
            kept_bytes: bytes,
            at_worst_bytes: bytes + stream_bytes + HEAD_GROWTH * frame.head.len(),
            is_deferrable: frame.header.is_deferrable,
        }
    }

    /// Gives the call's credit if it is a stream.
    pub fn begin_call(&self, id: CallId, cost: Cost, credit_bytes: u32) -> Option<Credit> {
        self.seat.iter().for_each(|seat| seat.begin_call(cost.at_worst_bytes));
        let mut debts = self.debts.lock();
        debts.unanswered_bytes += cost.bytes;
        debts.calls += 1;
        debts.urgent_calls += usize::from(!cost.is_deferrable);
        let credit = (credit_bytes > 0).then(|| Arc::new(watch::Sender::new(Some(credit_bytes.into()))))?;
        debts.streams.insert(id, credit.clone());
        Some(credit)
    }

    /// Lets the connection's further requests be read, however long this call waits.
    pub fn stop_counting(&self, cost: &mut Cost) {
        self.debts.lock().unanswered_bytes -= std::mem::take(&mut cost.bytes);
    }

    /// Moves a body's part of a call's cost to the body itself. It then ends when the last slice of that is dropped.
    pub fn count_while_held(self: &Arc<Self>, cost: &mut Cost, body: Bytes) -> Bytes {
        if self.seat.is_none() {
            return body;
        }
        cost.bytes -= body.len();
        cost.at_worst_bytes -= body.len();
        Bytes::from_owner(HeldBody { body, session: self.clone() })
    }

    pub fn end_call(&self, id: CallId, cost: Cost) {
        self.seat.iter().for_each(|seat| seat.end_call(cost.at_worst_bytes));
        let mut debts = self.debts.lock();
        debts.unanswered_bytes -= cost.bytes;
        debts.calls -= 1;
        debts.urgent_calls -= usize::from(!cost.is_deferrable);
        debts.streams.remove(&id);
        self.answered.notify_one();
    }

    pub fn add_credit(&self, id: CallId, bytes: i64) {
        if let Some(credit) = self.debts.lock().streams.get(&id) {
            // Nobody waits for less credit, and a stream that has just spent some would wake itself.
            credit.send_if_modified(|credit| {
                *credit = credit.map(|left| left.saturating_add(bytes));
                bytes > 0
            });
        }
    }

    pub fn cancel(&self, id: CallId) {
        if let Some(credit) = self.debts.lock().streams.remove(&id) {
            credit.send_replace(None);
        }
    }

    pub fn close(&self) {
        self.outbox.close();
        self.seat.iter().for_each(|seat| seat.evict());
        let streams = std::mem::take(&mut self.debts.lock().streams);
        for credit in streams.into_values() {
            credit.send_replace(None);
        }
    }

    pub async fn room_for_reply(&self) {
        let is_scarce = self.seat.as_ref().is_some_and(|seat| seat.buffers_are_scarce());
        self.outbox.drained_to(if is_scarce { 0 } else { MAX_UNSENT_BYTES }).await;
    }

    pub async fn room_for_request(&self) {
        self.outbox.drained_to(2 * MAX_UNSENT_BYTES).await;
        while self.debts.lock().unanswered_bytes > MAX_UNANSWERED_BYTES {
            self.answered.notified().await;
        }
    }

    pub fn note_bytes(&self, bytes: usize) {
        self.outbox.acknowledge(bytes);
        self.is_receiving.store(true, Relaxed);
        self.note_heard();
    }

    pub fn note_frame(&self) {
        self.is_receiving.store(false, Relaxed);
        let streak = &mut *self.lulls.lock();
        streak.frames = if std::mem::take(&mut streak.goes_on) { streak.frames.saturating_add(1) } else { 0 };
        self.damper.set(None);
    }

    pub fn ask_for_lull(&self, lull: &Arc<Lull>) {
        let streak = &mut *self.lulls.lock();
        streak.goes_on = true;
        if streak.frames >= LULL_AFTER_CALLS {
            self.damper.set(Some(lull.clone()));
        }
    }

    pub fn note_heard(&self) {
        self.heard.notify_one();
        self.ticker.interrupt();
    }

    fn note_written(&self) {
        self.wrote.store(true, Relaxed);
        self.ticker.interrupt();
    }

    /// Writes whatever is queued, until the socket fails.
    pub async fn write_to(&self, env: &Env, writer: impl AsyncWrite + Unpin) -> io::Error {
        let mut write = pin!(self.outbox.write_to(env, writer, || self.note_written()));
        poll_fn(|cx| {
            let began = self.is_write_timed.swap(false, Relaxed).then(|| env.now());
            let polled = write.as_mut().poll(cx);
            if let Some((began, heartbeats)) = began.zip(self.heartbeats()) {
                heartbeats.note_cost(env.now() - began);
            }
            polled
        })
        .await
    }

    fn heartbeats(&self) -> Option<&Heartbeats> {
        self.seat.as_ref()?.heartbeats.as_deref()
    }

    /// Whether the caller is sure to be waiting for nothing but deferrable calls.
    fn is_deferrable(&self) -> bool {
        let debts = self.debts.lock();
        (1..=MAX_UNANSWERED_BYTES).contains(&debts.unanswered_bytes)
            && debts.urgent_calls == 0
            && !self.is_receiving.load(Relaxed)
    }

    fn may_be_awaited(&self) -> bool {
        self.debts.lock().calls > 0 || self.is_receiving.load(Relaxed)
    }

    /// Fills silences while the caller may be waiting. An idle connection has no timer.
    pub async fn send_heartbeats(&self, env: &Env, interval: Duration) -> Infallible {
        let (mut silent_intervals, mut last_heard) = (0, None);
        loop {
            if !self.may_be_awaited() {
                // All that was heard has been answered.
                self.heard.notified().now_or_never();
            }
            if self.debts.lock().calls == 0 {
                self.heard.notified().await;
                // A lone call that is answered at once, as an idle node's probe is, needs no timer. While calls keep
                // coming the timer is cheaper than being woken by each, which would also undo the reader's yielding.
                let is_lone =
                    last_heard.replace(env.now()).is_some_and(|at| env.now() >= at + interval * 3 / 2);
                if is_lone && !self.may_be_awaited() {
                    self.wrote.store(false, Relaxed);
                    continue;
                }
            }
            let interval = self.seat.as_ref().map_or(interval, |seat| seat.heartbeat_interval(interval));
            let longest_silence = || if self.is_deferrable() { DEFERRAL_SLOWS_BY } else { 1 };
            let most_ticks = || {
                if self.wrote.load(Relaxed) { 1 } else { longest_silence().saturating_sub(silent_intervals) }
            };
            let ticks = self.ticker.sleep(env, interval, most_ticks).await;
            silent_intervals = if self.wrote.swap(false, Relaxed) { 0 } else { silent_intervals + ticks };
            if silent_intervals >= longest_silence() && self.may_be_awaited() {
                silent_intervals = 0;
                let send = || self.is_write_timed.store(self.outbox.push_heartbeat(), Relaxed);
                match self.heartbeats() {
                    Some(heartbeats) => heartbeats.in_turn(send).await,
                    None => _ = self.outbox.push_heartbeat(),
                }
                self.outbox.drained_to(0).await;
                self.wrote.store(false, Relaxed);
            }
        }
    }
}
