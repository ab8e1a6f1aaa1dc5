//! Carries a plan out. Each record is written only where there is none, so a run that comes late changes nothing.

use std::cell::Cell;

use anabranch_ledger::LogClient;
use anabranch_ledger::rebuild::settle;
use anabranch_model::{Error, Result};
use anabranch_registry::rebuild::{Generation, PlannedLog, PlannedServer, RebuildPlan};
use anabranch_registry::records::{Badge, LostDisk, Salvage, StorageClaim};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use crate::tuning::LOGS_AT_ONCE;
use crate::{Rebuild, UNFINISHED, joined};

pub async fn carry_out(rebuild: &Rebuild<'_>, logs: &LogClient, plan: &RebuildPlan) -> Result<()> {
    let steps = async {
        start_log_servers(rebuild, logs, plan).await?;
        settle_logs(rebuild, logs, plan).await?;
        create_cluster(rebuild, plan).await
    };
    steps.await.map_err(|error| {
        Error::Unavailable(format!(
            "{UNFINISHED}, since {}. If a disk has been lost or changed since it began, empty the registry first",
            error.reason()
        ))
    })
}

/// A server answers only once its disk has the new generation. So no disk that has been read can serve the old registry again.
async fn start_log_servers(rebuild: &Rebuild<'_>, logs: &LogClient, plan: &RebuildPlan) -> Result<()> {
    let registry = rebuild.registry;
    let enrol = async |PlannedServer { record, mark, is_lost }: &PlannedServer| {
        registry.swap(&record.name, None, mark).await?;
        if *is_lost {
            registry.swap(&record.name, None, &LostDisk { mark: mark.number, ledgers: Vec::new() }).await?;
        }
        registry.swap(&record.name, None, record).await
    };
    try_join_all(plan.servers.iter().map(enrol)).await?;
    require_plan(rebuild, plan).await?;
    (rebuild.progress)("starting the log servers, which will refuse the old registry from now on".into());
    registry.swap(Generation::KEY, None, &plan.generation).await?;
    rebuild.env.count("rebuild_started_log_servers");
    let have_started = async || {
        let running = logs.list_ledgers().await;
        let names = plan.servers.iter().filter(|it| !it.is_lost).map(|it| &it.record.name);
        match joined(names.filter(|it| !running.contains_key(it)), ", ") {
            none if none.is_empty() => Ok(()),
            awaited => Err(Error::Unavailable(format!("these log servers have not started: {awaited}"))),
        }
    };
    rebuild.keep_trying(have_started).await
}

async fn settle_logs(rebuild: &Rebuild<'_>, logs: &LogClient, plan: &RebuildPlan) -> Result<()> {
    let settled = Cell::new(0);
    let settle = async |log: &PlannedLog| {
        let record = rebuild.keep_trying(async || settle(logs, log).await).await?;
        rebuild.registry.swap(&log.id, None, &record).await?;
        rebuild.env.count("rebuild_settled_a_log");
        settled.update(|it| it + 1);
        (rebuild.progress)(format!("closed {} of {} logs", settled.get(), plan.logs.len()));
        Ok(())
    };
    stream::iter(&plan.logs).map(settle).buffer_unordered(LOGS_AT_ONCE).try_collect().await
}

async fn create_cluster(rebuild: &Rebuild<'_>, plan: &RebuildPlan) -> Result<()> {
    let registry = rebuild.registry;
    registry.swap(Badge::KEY, None, &plan.badge).await?;
    registry.swap(StorageClaim::KEY, None, &plan.claim).await?;
    if let Some(salvage) = &plan.salvage {
        registry.swap(Salvage::KEY, None, salvage).await?;
    }
    require_plan(rebuild, plan).await?;
    registry.create_cluster_at(plan.cluster, None, plan.level).await.map(drop)
}

/// A registry that has been emptied under this run lacks the earlier writes too.
async fn require_plan(rebuild: &Rebuild<'_>, plan: &RebuildPlan) -> Result<()> {
    if RebuildPlan::find(rebuild.registry).await?.as_ref() != Some(plan) {
        return Err(Error::Unavailable("the registry has been emptied or replaced meanwhile".into()));
    }
    Ok(())
}
