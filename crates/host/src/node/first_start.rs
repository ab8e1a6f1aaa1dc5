//! What a host does while its registry holds no cluster: it looks at long-term storage for `anabranch init`, and changes
//! nothing there.

use anabranch_container_state::backup::cluster_folder;
use anabranch_container_state::object::CLUSTER_FOLDER_PREFIX;
use anabranch_model::{ClusterId, LogId, NodeName, Result};
use anabranch_registry::first_start::{AWAITING_INIT, HostAnswer, RollCall};
use anabranch_registry::{Registry, Restoration, SeedFolder};
use anabranch_storage::LongTerm;

pub(crate) async fn await_cluster(
    registry: &Registry,
    name: &NodeName,
    storage: &dyn LongTerm,
) -> Result<ClusterId> {
    if let Some(cluster) = registry.find_cluster().await? {
        return Ok(cluster);
    }
    registry.report_no_cluster(AWAITING_INIT.into());
    registry.answer_roll_calls(name, |call| answer(registry, storage, call)).await
}

async fn answer(
    registry: &Registry,
    storage: &dyn LongTerm,
    RollCall { cluster, seeds, .. }: RollCall,
) -> HostAnswer {
    let Some(nonce) = seeds else { return look_for_clusters(storage).await };
    let folder = match registry.get_patiently::<SeedFolder>(&nonce).await {
        Ok(found) => found.map_or(cluster, |it| it.value.0),
        Err(error) => return HostAnswer::CannotList(error.to_string()),
    };
    let seed = cluster_folder(folder) + &Restoration::seed_name(LogId::Controller, nonce);
    storage
        .require(&seed)
        .await
        .map_or_else(|it| HostAnswer::CannotList(it.to_string()), |()| HostAnswer::HasSeeds)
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
