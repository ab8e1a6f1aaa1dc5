//! Has a busy host read its writers' sockets once a beat, just before its containers write.
//!
//! One timer then wakes the thread for the sockets and for every container's write.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_platform::{Env, Lull};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::sync::futures::Notified;

use crate::beat::Beat;
use crate::flush_timer::FlushTimer;
use crate::tuning::{BUSY_APPENDS, BUSY_FOR, READING_WAITS_PER_BEAT, SHORTEST_BEAT, SOCKET_LEADS_PER_BEAT};

pub struct ReceiveBatcher {
    pub lull: Arc<Lull>,
    pub beat: Arc<Beat>,
    env: Env,
    busy_until: Mutex<Instant>,
    got_busy: Notify,
    /// `None` unless the host is busy.
    next_beat: Mutex<Option<Instant>>,
    has_beaten: Notify,
}

impl ReceiveBatcher {
    pub fn new(env: &Env, period: Duration) -> Self {
        let (beat, busy_until) = (Arc::new(Beat::new(env, period)), env.now().into());
        let (lull, got_busy, next_beat, has_beaten) = Default::default();
        Self { lull, beat, env: env.clone(), busy_until, got_busy, next_beat, has_beaten }
    }

    pub fn note_write(&self, appends: usize) {
        self.beat.on_written(appends);
        if appends >= BUSY_APPENDS && self.beat.longest() >= SHORTEST_BEAT {
            *self.busy_until.lock() = self.env.now() + BUSY_FOR;
            self.got_busy.notify_one();
        }
    }

    /// While the host is busy: when the next beat is, and word of it. A write that is due then needs no timer of its own.
    pub fn next_beat(&self) -> Option<(Instant, Notified<'_>)> {
        self.next_beat.lock().map(|at| (at, self.has_beaten.notified()))
    }

    /// Lets in all that has been waiting, to go with a write. That may be one between two beats.
    pub async fn let_in(&self) {
        self.lull.look();
        tokio::task::yield_now().await;
        let limit = self.beat.longest() / self.beat.divisor() / READING_WAITS_PER_BEAT;
        if let Some(all_read) = self.lull.all_read()
            && self.env.timeout(limit, all_read).await.is_none()
        {
            self.lull.give_up_on_connections();
        }
    }

    pub async fn keep_time(&self) -> Infallible {
        let period = self.beat.longest();
        let mut beat = FlushTimer::new(&self.beat, period, period / SOCKET_LEADS_PER_BEAT);
        loop {
            self.got_busy.notified().await;
            self.lull.begin();
            while self.env.now() < *self.busy_until.lock() {
                beat.take(&self.env);
                let next = beat.next().expect("it has been taken");
                self.lull.look();
                self.announce(Some(next));
                self.env.sleep_exactly_until(next).await;
            }
            self.lull.end();
            self.announce(None);
        }
    }

    fn announce(&self, next_beat: Option<Instant>) {
        *self.next_beat.lock() = next_beat;
        self.has_beaten.notify_waiters();
    }
}
