//! What a host does while its registry holds no cluster: it looks at long-term storage for `anabranch init`, and changes
//! nothing there.

use anabranch_model::{ClusterId, NodeName, Result};
use anabranch_registry::Registry;
use anabranch_registry::first_start::{AWAITING_INIT, HostAnswer};
use anabranch_storage::LongTerm;

/// Each cluster's folder in long-term storage has this, and then its id.
pub(crate) const CLUSTER_FOLDER_PREFIX: &str = "cluster-";

pub(crate) async fn await_cluster(
    registry: &Registry,
    name: &NodeName,
    storage: &dyn LongTerm,
) -> Result<ClusterId> {
    if let Some(cluster) = registry.find_cluster().await? {
        return Ok(cluster);
    }
    registry.report_no_cluster(AWAITING_INIT.into());
    registry.answer_roll_calls(name, || look_for_clusters(storage)).await
}

async fn look_for_clusters(storage: &dyn LongTerm) -> HostAnswer {
    match storage.list(CLUSTER_FOLDER_PREFIX).await {
        Ok(objects) => match objects.keys().find_map(|name| name.split_once('/')) {
            Some((folder, _)) => HostAnswer::HoldsCluster(folder.into()),
            None => HostAnswer::Unused,
        },
        Err(error) => HostAnswer::CannotList(error.to_string()),
    }
}
