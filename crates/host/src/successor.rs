//! Prepares for a container that the controller means to move here, by replaying its log while its owner still serves.

use std::sync::Arc;

use anabranch_ledger::Preload;
use anabranch_model::{ContainerId, LogId};
use anabranch_platform::{Backoff, Task};
use parking_lot::Mutex;

use crate::host::Host;
use crate::state::State;
use crate::tuning::POLL_INTERVAL;

pub(crate) struct Successor {
    shared: Arc<Shared>,
    task: Task,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Readiness {
    #[default]
    Preparing,
    /// A takeover would be short.
    Ready,
    /// See [`anabranch_ledger::LogClient::reaches`].
    OutOfReach,
}

#[derive(Default)]
struct Shared {
    preload: tokio::sync::Mutex<Preload<State>>,
    readiness: Mutex<Readiness>,
}

impl Successor {
    pub fn start(host: &Arc<Host>, id: ContainerId) -> Self {
        let shared = Arc::<Shared>::default();
        Self { task: host.env.spawn(follow(host.clone(), id, shared.clone())), shared }
    }

    pub fn readiness(&self) -> Readiness {
        *self.shared.readiness.lock()
    }

    pub async fn stop(self) -> Preload<State> {
        drop(self.task);
        std::mem::take(&mut *self.shared.preload.lock().await)
    }
}

async fn follow(host: Arc<Host>, id: ContainerId, shared: Arc<Shared>) {
    let (mut preload, mut backoff, log) =
        (shared.preload.lock().await, Backoff::default(), LogId::Container(id));
    let report = |readiness| {
        if std::mem::replace(&mut *shared.readiness.lock(), readiness) != readiness {
            host.surroundings.report_due.notify_waiters();
        }
    };
    loop {
        // This lets the controller try another host at once. The replay goes on, since all may be as slow.
        if !host.logs.reaches(log).await {
            report(Readiness::OutOfReach);
        }
        // The first round may take long, and so leave a long tail.
        let mut round = preload.catch_up(&host.logs, log).await;
        while round.is_ok() {
            round = preload.catch_up(&host.logs, log).await;
            if round.is_ok() {
                report(Readiness::Ready);
                host.env.sleep(POLL_INTERVAL).await;
            }
        }
        tracing::info!(container = %id, ?round, "cannot prepare to take a container over");
        report(Readiness::OutOfReach);
        backoff.wait(&host.env).await;
    }
}
