//! Keeps one of a cluster's hosts from starting on the registry of a copy.
//!
//! A host has no disk, so it belongs to whichever registry it is started with. If that is a copy's, the original's clients would
//! go on calling its address, and only the copy would get what they wrote. The running nodes of either cluster can show that.

use anabranch_ledger::{LogClient, Node};
use anabranch_model::{Address, Error, Result};
use anabranch_platform::Env;
use anabranch_registry::Registry;
use anabranch_registry::records::HostRecord;
use anabranch_wire::calls::health::Probe;
use anabranch_wire::rpc::{Peer, PeerSettings, Registration};
use futures::future::join_all;

use crate::Settings;

/// It calls no one unless this host or another node has changed its address.
pub(crate) async fn require_own_registry(
    env: &Env,
    Node { name, address, .. }: &Node,
    registry: &Registry,
    logs: &LogClient,
    &Settings { rpc_timeout, .. }: &Settings,
) -> Result<()> {
    let Some(listed) = registry.get_patiently::<HostRecord>(name).await? else { return Ok(()) };
    let own = *logs.registration().get().expect("the host has listed its boot");
    // A node answers only if its own registry lists the caller.
    let admits = async |at: &Address, caller: Registration, boot| {
        let peer = Peer::new(env, at.clone(), PeerSettings { cluster: Some(logs.cluster()), rpc_timeout });
        if let Some(boot) = boot {
            peer.expect_boot(boot);
        }
        env.timeout(rpc_timeout, peer.call_as(caller).call(&Probe)).await == Some(Ok(()))
    };

    // A copy's registry at first names the original's hosts. They deny this process, so the copy's own hosts can start.
    let twin = &listed.value;
    if twin.address != *address && admits(&twin.address, own, Some(twin.boot)).await {
        registry.withdraw_boot(name, address, own.boot).await?;
        return Err(refusal(format!("host {name} is running at {}", twin.address)));
    }

    let Some(last) = registry.boot_before(name, address, own).await? else { return Ok(()) };
    let since = (twin.address == *address).then_some(listed.revision);
    let is_originals = async |at: Address| {
        let knows_last = admits(&at, last, None).await;
        // A node that has denied one stranger takes seconds over the next, so its silence counts too.
        (knows_last && !admits(&at, own, None).await).then_some(at)
    };
    let former = registry.addresses_left_since(since).await?.into_iter().filter(|it| it != address);
    let Some(original) = join_all(former.map(is_originals)).await.into_iter().flatten().next() else {
        return Ok(());
    };
    registry.withdraw_boot(name, address, own.boot).await?;
    Err(refusal(format!(
        "the cluster that last had this address is running at {original} with another registry"
    )))
}

fn refusal(evidence: String) -> Error {
    Error::Invalid(format!(
        "{evidence}, so this registry may be a copy's. Check where --registry leads, or give this host a name and an \
         address of its own, or stop that node first"
    ))
}
