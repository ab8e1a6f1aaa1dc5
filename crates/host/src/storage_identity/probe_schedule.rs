//! Says when a host probes long-term storage. Each probe may be charged for, so an idle host makes next to none.
//!
//! A host probes often while it uses the storage, has events for it, or has *doubts*: its last probe failed, or found the
//! storage replaced. The few hosts that it observes then probe too. So the controller learns whether the storage answers
//! others, and trouble that all share is passed round the cluster from the first host that meets it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anabranch_platform::Env;
use tokio::sync::Notify;

use crate::tuning::{IDLE_STORAGE_PROBE_INTERVAL, STORAGE_PROBE_INTERVAL};

#[derive(Default)]
pub(crate) struct ProbeSchedule {
    has_doubts: AtomicBool,
    wanted: Notify,
    due: Notify,
}

impl ProbeSchedule {
    /// Has a probe made once `STORAGE_PROBE_INTERVAL` has passed since the last.
    pub fn probe_soon(&self) {
        self.wanted.notify_one();
    }

    pub fn probe_now(&self) {
        self.due.notify_one();
    }

    pub fn has_doubts(&self) -> bool {
        self.has_doubts.load(Relaxed)
    }

    /// Takes the outcome of a probe, and returns when the next is due.
    pub async fn await_next(&self, env: &Env, has_doubts: bool) {
        if self.has_doubts.swap(has_doubts, Relaxed) || has_doubts {
            self.probe_soon();
        }
        let wanted = async {
            env.sleep(STORAGE_PROBE_INTERVAL).await;
            self.wanted.notified().await;
        };
        tokio::select! {
            biased;
            () = self.due.notified() => {}
            _ = env.timeout(IDLE_STORAGE_PROBE_INTERVAL, wanted) => {}
        }
    }
}
