//! Tells owners whether the cluster can only be read. See [`Salvage`].

use anabranch_model::Result;
use anabranch_registry::records::Salvage;

use crate::shared::Shared;
use crate::{LogClient, Stopped};

impl LogClient {
    pub(crate) async fn find_salvage(&self) -> Result<Option<Salvage>> {
        Ok(self.registry.get_patiently::<Salvage>(Salvage::KEY).await?.map(|found| found.value))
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
