//! Has a busy host read its writers' sockets once a beat, just before its containers write.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_platform::Env;
use anabranch_wire::rpc::Lull;
use parking_lot::Mutex;

use crate::beat::Beat;

/// A host is busy for two beats after a write of this many appends.
const BUSY_APPENDS: usize = 8;
/// A lull ends this share of a beat early, so that no container writes before it.
const LEADS_PER_BEAT: u32 = 32;

pub(crate) struct Rounds {
    env: Env,
    period: Duration,
    lull: Arc<Lull>,
    beat: Mutex<Beat>,
    busy_until: Mutex<Instant>,
}

impl Rounds {
    pub fn new(env: &Env, period: Duration) -> Self {
        let beat = Beat::new(period, period / LEADS_PER_BEAT).into();
        Self { env: env.clone(), period, lull: Arc::default(), beat, busy_until: env.now().into() }
    }

    pub fn note_write(&self, appends: usize) {
        if appends >= BUSY_APPENDS {
            *self.busy_until.lock() = self.env.now() + 2 * self.period;
        }
    }

    /// What a writer's next call should wait for, unless the host is quiet.
    pub fn lull(&self, now: Instant) -> Option<Arc<Lull>> {
        (now < *self.busy_until.lock()).then(|| self.lull.clone())
    }

    /// Lets in all that has been waiting for this beat.
    pub async fn let_in(&self) {
        self.end_lull_if_due();
        tokio::task::yield_now().await;
    }

    pub async fn keep_time(&self) -> Infallible {
        loop {
            self.lull.begun().await;
            if let Some(next) = self.end_lull_if_due() {
                self.env.sleep_until(next).await;
            }
        }
    }

    /// Otherwise gives when it will be.
    fn end_lull_if_due(&self) -> Option<Instant> {
        let mut beat = self.beat.lock();
        if beat.take(&self.env) {
            self.lull.end();
            return None;
        }
        beat.next()
    }
}
