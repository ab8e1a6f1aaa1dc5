//! What a server does while its registry holds no cluster. It stores no entry, and takes no call.
//!
//! An unused server makes its first mark, and writes to its disk, only once `anabranch init` calls the roll.

use std::future::ready;

use anabranch_model::{ClusterId, NodeName, Result};
use anabranch_registry::Registry;
use anabranch_registry::first_start::{AWAITING_INIT, LogServerAnswer, Waiting};
use anabranch_registry::records::LogServerRecord;

use crate::folder::{Manifests, disk_failed};
use crate::journal::{Journal, Manifest};

/// Gives the cluster, or `None` if `init` is calling the roll and this server is unused. Calls `waiting` if it must wait.
pub async fn await_cluster_or_roll_call(
    registry: &Registry,
    name: &NodeName,
    manifest: &Manifest,
    waiting: &(dyn Fn() + Sync),
) -> Result<Option<ClusterId>> {
    if let Some(cluster) = registry.find_cluster().await? {
        return Ok(Some(cluster));
    }
    registry.put(name, &Waiting::<LogServerAnswer>(None)).await?;
    let own = Some(manifest.cluster).filter(|it| *it != Manifest::NO_CLUSTER);
    registry.report_no_cluster(own.map_or(AWAITING_INIT.into(), |own| {
        format!(
            "the data folder belongs to cluster {own}, but the registry holds no cluster. Check --registry, or restore \
             the registry"
        )
    }));
    waiting();
    if let Some(own) = own {
        return registry.answer_roll_calls(name, |_| ready(LogServerAnswer::BelongsTo(own))).await.map(Some);
    }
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
