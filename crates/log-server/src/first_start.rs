//! What an unused server does while its registry holds no cluster. It stores no entry, and takes no call. For a used one,
//! see `orphan`.
//!
//! An unused server makes its first mark only once `anabranch init` calls the roll. Takeovers count every server that has
//! a mark among those that a log may have gone on with, and one that has gone again before `init` should not hold them up.

use std::future::ready;

use anabranch_model::{ClusterId, Error, NodeName, Result};
use anabranch_registry::Registry;
use anabranch_registry::first_start::{AWAITING_INIT, LogServerAnswer, Waiting};
use anabranch_registry::rebuild::{Generation, RebuildPlan};
use anabranch_registry::records::LogServerRecord;

use crate::folder::{Manifests, disk_failed};
use crate::journal::{Journal, Manifest};

/// For a used disk. A cluster that is being rebuilt counts once the rebuild starts its log servers.
pub async fn find_cluster(registry: &Registry) -> Result<Option<ClusterId>> {
    match registry.find_cluster().await? {
        None if Generation::of(registry).await?.number > 0 => {
            Ok(RebuildPlan::find(registry).await?.map(|it| it.cluster))
        }
        found => Ok(found),
    }
}

/// Gives the cluster, or `None` if `init` is calling the roll and this server is unused. Calls `waiting` if it must wait.
pub async fn await_cluster_or_roll_call(
    registry: &Registry,
    name: &NodeName,
    manifest: &Manifest,
    waiting: &(dyn Fn() + Sync),
) -> Result<Option<ClusterId>> {
    if manifest.cluster != Manifest::NO_CLUSTER {
        let gone = || Error::MustRestart("the registry no longer holds the cluster".into());
        return find_cluster(registry).await?.ok_or_else(gone).map(Some);
    }
    if let Some(cluster) = registry.find_cluster().await? {
        return Ok(Some(cluster));
    }
    registry.put(name, &Waiting::<LogServerAnswer>(None)).await?;
    registry.report_no_cluster(AWAITING_INIT.into());
    waiting();
    registry.await_cluster_or_roll_call().await
}

/// Offers the server to `init`, and ties its disk to the cluster once there is one.
pub async fn enrol(
    registry: &Registry,
    server: &LogServerRecord,
    manifests: &Manifests,
    journal: &mut Journal,
) -> Result<ClusterId> {
    let cluster =
        registry.answer_roll_calls(&server.name, |_| ready(LogServerAnswer::Unused(server.clone()))).await?;
    journal.manifest.assign_to(cluster)?;
    manifests.write(journal.next_manifest()).await.map_err(disk_failed)?;
    Ok(cluster)
}
