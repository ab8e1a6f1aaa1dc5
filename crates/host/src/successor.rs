//! Prepares for a container that the controller means to move here, by replaying its log while its owner still serves.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anabranch_ledger::Preload;
use anabranch_model::{ContainerId, LogId};
use anabranch_platform::{Backoff, Task};
use tokio::sync::Mutex;

use crate::host::Host;
use crate::state::State;

/// The takeover replays whatever has been written since the last round.
const ROUND_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct Successor {
    shared: Arc<Shared>,
    task: Task,
}

#[derive(Default)]
struct Shared {
    preload: Mutex<Preload<State>>,
    is_ready: AtomicBool,
}

impl Successor {
    pub fn start(host: &Arc<Host>, id: ContainerId) -> Self {
        let shared = Arc::<Shared>::default();
        Self { task: host.env.spawn(follow(host.clone(), id, shared.clone())), shared }
    }

    /// Whether a takeover would be short.
    pub fn is_ready(&self) -> bool {
        self.shared.is_ready.load(Relaxed)
    }

    pub async fn stop(self) -> Preload<State> {
        drop(self.task);
        std::mem::take(&mut *self.shared.preload.lock().await)
    }
}

async fn follow(host: Arc<Host>, id: ContainerId, shared: Arc<Shared>) {
    let (mut preload, mut backoff) = (shared.preload.lock().await, Backoff::default());
    // The first round may take long, and leave a long tail.
    let mut has_caught_up = false;
    loop {
        let round = preload.catch_up(&host.logs, LogId::Container(id)).await;
        let is_ready = std::mem::replace(&mut has_caught_up, round.is_ok()) && round.is_ok();
        if shared.is_ready.swap(is_ready, Relaxed) != is_ready {
            host.surroundings.report_due.notify_waiters();
        }
        match round {
            Ok(()) if is_ready => host.env.sleep(ROUND_INTERVAL).await,
            Ok(()) => backoff.reset(),
            Err(error) => {
                tracing::info!(container = %id, %error, "cannot prepare to take a container over");
                backoff.wait(&host.env).await;
            }
        }
    }
}
