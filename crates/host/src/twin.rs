//! Keeps a host from taking the name of one that is running elsewhere on the same registry.
//!
//! A host has no disk, so it belongs to whichever registry it is started with. If that is a copy's, the original's clients would
//! go on calling its address, and only the copy would get what they wrote. The copy's own host of that name shows the mistake.

use anabranch_ledger::{LogClient, Node};
use anabranch_model::{Error, Result};
use anabranch_platform::Env;
use anabranch_registry::Registry;
use anabranch_registry::records::HostRecord;
use anabranch_wire::calls::health::Probe;
use anabranch_wire::rpc::{PeerSettings, Peers};

use crate::Settings;

/// A copy's registry at first names the original's hosts. They deny this process, which their registry does not list, so they
/// keep no host of the copy's from starting.
pub(crate) async fn require_no_twin(
    env: &Env,
    Node { name, address: own, .. }: &Node,
    registry: &Registry,
    logs: &LogClient,
    settings: &Settings,
) -> Result<()> {
    let listed = registry.get_patiently::<HostRecord>(name).await?.map(|it| it.value);
    let Some(HostRecord { address, boot, .. }) = listed.filter(|it| it.address != *own) else {
        return Ok(());
    };
    let peers = PeerSettings { cluster: Some(logs.cluster()), rpc_timeout: settings.rpc_timeout };
    let twin = Peers::of_node(env, peers, logs.registration()).node(name, &address);
    if env.timeout(settings.rpc_timeout, twin.expect_boot(boot).call(&Probe)).await != Some(Ok(())) {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "host {name} is running at {address}, so this registry may be a copy's. Check where --registry leads, give this \
         host a name of its own, or stop that one first"
    )))
}
