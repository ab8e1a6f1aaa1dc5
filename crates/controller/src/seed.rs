//! Begins the log of a restored cluster's controller with the backup's state. No call is answered before that is durable.

use anabranch_ledger::{Replicated, Stopped};
use anabranch_model::Result;
use anabranch_platform::Backoff;
use anabranch_registry::Restoration;
use anabranch_registry::first_start::{HostAnswer, Waiting};
use anabranch_registry::records::HostRecord;
use anabranch_wire::calls::backup::{GetControllerSeed, GetControllerSeedPart};
use anabranch_wire::rpc::Peer;

use crate::leader::ControllerContext;
use crate::state::State;
use crate::state::migration::VERSIONS;
use crate::tuning::RESTORE_HOSTS_AWAITED_FOR;

pub async fn plant_if_restored(
    context: &ControllerContext,
    log: &mut Replicated<State>,
) -> Result<(), Stopped> {
    // The first leader draws the key with its first record.
    if log.has_snapshot() || log.state().placement.voucher_key.is_some() {
        return Ok(());
    }
    let Some(restoration) = Restoration::of(&context.registry, context.logs.cluster()).await? else {
        return Ok(());
    };
    let mut state = fetch(context).await?;
    let hosts = list_hosts(context).await?.into_iter().map(|it| (it.name, it.address, it.containers));
    state.place_restored(restoration.containers, hosts);
    tracing::info!(source = %restoration.source, "beginning from a backup");
    log.begin_with(state).await
}

async fn fetch(ControllerContext { env, registry, peers, .. }: &ControllerContext) -> Result<State> {
    let mut backoff = Backoff::default();
    loop {
        for (_, host) in registry.list_patiently::<HostRecord>().await?.entries {
            let peer = peers.node(&host.value.name, &host.value.address);
            match fetch_from(peer.expect_boot(host.value.boot)).await {
                Ok(seed) => return VERSIONS.decode(&seed),
                Err(error) => {
                    tracing::warn!(host = %host.value.name, %error, "cannot get the backup's state yet")
                }
            }
        }
        backoff.wait(env).await;
    }
}

async fn fetch_from(host: &Peer) -> Result<Vec<u8>> {
    let mut parts = vec![host.call(&GetControllerSeed).await?];
    while parts.last().is_some_and(|it| it.len() == GetControllerSeedPart::BYTES) {
        parts.push(host.call(&GetControllerSeedPart(parts.len() as u32)).await?);
    }
    Ok(parts.concat())
}

/// Those that were waiting for the cluster get a moment to register, or the quickest would be given every container.
async fn list_hosts(ControllerContext { env, registry, .. }: &ControllerContext) -> Result<Vec<HostRecord>> {
    let expected = registry.list_patiently::<Waiting<HostAnswer>>().await?.entries.len();
    let (deadline, mut backoff) = (env.now() + RESTORE_HOSTS_AWAITED_FOR, Backoff::default());
    loop {
        let hosts = registry.list_patiently::<HostRecord>().await?.entries;
        if hosts.len() >= expected || env.now() >= deadline {
            return Ok(hosts.into_iter().map(|(_, it)| it.value).collect());
        }
        backoff.wait(env).await;
    }
}
