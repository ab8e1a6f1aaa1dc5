//! Tells owners whether the cluster can only be read. See [`Salvage`].

use std::convert::Infallible;

use anabranch_model::{LogId, Result};
use anabranch_registry::records::Salvage;

use crate::shared::Shared;
use crate::{LogClient, Stopped, Wait};

impl LogClient {
    pub(crate) async fn find_salvage(&self) -> Result<Option<Salvage>> {
        Ok(self.registry.get_patiently::<Salvage>(Salvage::KEY).await?.map(|found| found.value))
    }

    /// Makes the cluster read-only, and lets a takeover of `log` wait for ever. An owner that went on from the registry's
    /// record would have the servers drop the later entries, which an offline backup can still save.
    pub(crate) async fn stop_at_log_that_went_back(
        &self,
        log: LogId,
        evidence: &str,
        waiting: &(dyn Fn(Wait) + Sync),
    ) -> Result<Infallible> {
        let evidence = format!("log {log} has gone back: {evidence}");
        tracing::error!("the cluster can only be read from now on: {evidence}");
        self.env.count("logs_out_of_step");
        waiting(Wait::GoneBack(evidence.clone()));
        Salvage { evidence, may_deliver_orders: false }.declare(&self.registry).await?;
        std::future::pending().await
    }
}

/// Gives the log up when the cluster becomes read-only. It is then taken over again, by an owner that knows.
pub(crate) async fn stop_when_declared(log: &Shared) -> Stopped {
    if log.salvage.is_some() {
        return std::future::pending().await;
    }
    let mut declared = log.client.registry.follow::<Salvage>();
    while declared.next().await.records.is_empty() {}
    Stopped::Superseded(log.epoch)
}
