//! Prepares for a container that the controller means to move here, by replaying its log while its owner still serves.

use std::pin::pin;
use std::sync::Arc;

use anabranch_container::ContainerContext;
use anabranch_container_state::State;
use anabranch_ledger::{LogClient, Preload};
use anabranch_model::{ContainerId, LogId};
use anabranch_platform::{Backoff, Priority, Task};
use anabranch_wire::calls::health::Reach;
use futures::TryFutureExt;
use futures::future::try_join3;
use parking_lot::Mutex;

use crate::tuning::POLL_INTERVAL;

/// One that has been ready for long is waiting for a log server. It pauses for one part in this many of that time.
const POLL_SHARE: u32 = 20;

pub(super) struct Successor {
    shared: Arc<Shared>,
    task: Task,
    _reach_watch: Task,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Readiness {
    #[default]
    Preparing,
    /// A takeover would be short.
    Ready,
    /// See [`anabranch_ledger::LogClient::reaches_promptly`].
    OutOfReach,
}

#[derive(Default)]
struct Shared {
    preload: tokio::sync::Mutex<Preload<State>>,
    readiness: Mutex<Readiness>,
    reach: Mutex<Option<Reach>>,
}

impl Successor {
    pub fn start(context: &ContainerContext, logs: &LogClient, id: ContainerId) -> Self {
        let shared = Arc::<Shared>::default();
        let task = context.env.shard(Priority::Bulk).spawn(follow(
            context.clone(),
            logs.clone(),
            id,
            shared.clone(),
        ));
        Self {
            task,
            _reach_watch: context.env.spawn(measure_reach(logs.clone(), id, shared.clone())),
            shared,
        }
    }

    pub fn readiness(&self) -> Readiness {
        *self.shared.readiness.lock()
    }

    /// `None` for the first seconds.
    pub fn reach(&self) -> Option<Reach> {
        *self.shared.reach.lock()
    }

    pub async fn stop(self) -> Preload<State> {
        drop(self.task);
        std::mem::take(&mut *self.shared.preload.lock().await)
    }
}

async fn measure_reach(logs: LogClient, id: ContainerId, shared: Arc<Shared>) {
    loop {
        let reach = logs.steady_reach(LogId::Container(id)).await;
        *shared.reach.lock() = Some(reach);
    }
}

async fn follow(context: ContainerContext, logs: LogClient, id: ContainerId, shared: Arc<Shared>) {
    let (mut preload, mut backoff, log) =
        (shared.preload.lock().await, Backoff::default(), LogId::Container(id));
    let report = |readiness| {
        if std::mem::replace(&mut *shared.readiness.lock(), readiness) != readiness {
            context.report_due.notify_waiters();
        }
    };
    // The owner must not be given up for a host that can replay the log and not claim it.
    let prove_writes = || async {
        let mut probe = pin!(logs.probe_registry_writes());
        if context.env.timeout(context.settings.rpc_timeout / 2, &mut probe).await.is_none() {
            report(Readiness::OutOfReach);
            probe.await;
        }
        Ok(())
    };
    loop {
        // This lets the controller try another host at once. The replay goes on, since all may be as slow.
        if !logs.reaches_promptly(log).await {
            report(Readiness::OutOfReach);
        }
        // The first round may take long, and so leave a long tail.
        let first =
            try_join3(preload.catch_up(&logs, log), prove_writes(), logs.require_fit_keepers().err_into());
        let mut round = futures::join!(first, logs.connect_ahead()).0.map(drop);
        let (caught_up, mut keepers_checked) = (context.env.now(), context.env.now());
        while round.is_ok() {
            round = preload.catch_up(&logs, log).await;
            if round.is_ok() && context.env.now() >= keepers_checked + context.settings.rpc_timeout {
                round = logs.require_fit_keepers().err_into().await;
                keepers_checked = context.env.now();
            }
            if round.is_ok() {
                report(Readiness::Ready);
                let pause = (context.env.now() - caught_up) / POLL_SHARE;
                context.env.sleep(pause.min(context.settings.rpc_timeout).max(POLL_INTERVAL)).await;
            }
        }
        tracing::info!(container = %id, ?round, "cannot prepare to take a container over");
        report(Readiness::OutOfReach);
        backoff.wait(&context.env).await;
    }
}
