//! Lets a server that has lost the registry admit a node that has started since, and yet no copy's.
//!
//! It asks the other log servers. Each is called by the boot that the registry last named, so none of a copy's can answer.
//! They answer from what they have seen themselves, and ask no one in turn.

use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{ClusterId, NodeName};
use anabranch_platform::Env;
use anabranch_registry::records::LogServerRecord;
use anabranch_registry::{KnownBoots, Registry, Watched};
use anabranch_wire::rpc::{Membership, PeerSettings, Peers, Registration};
use async_trait::async_trait;

const RPC_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct AskingOtherServers {
    boots: Arc<KnownBoots>,
    own: NodeName,
    servers: Watched<LogServerRecord>,
    /// A question changes nothing, so these name no caller.
    peers: Peers,
}

impl AskingOtherServers {
    pub fn new(
        env: &Env,
        registry: &Registry,
        cluster: ClusterId,
        own: &NodeName,
        boots: Arc<KnownBoots>,
    ) -> Self {
        let peers = Peers::new(env, PeerSettings { cluster: Some(cluster), rpc_timeout: RPC_TIMEOUT });
        Self { boots, own: own.clone(), servers: registry.follow(), peers }
    }
}

#[async_trait]
impl Membership for AskingOtherServers {
    async fn admit(&self, caller: Registration) -> bool {
        let peer = |it: &LogServerRecord| self.peers.get(&it.address).expect_boot(it.identity.boot).clone();
        let others = || self.servers.view().values().filter(|it| it.name != self.own).map(peer).collect();
        self.boots.admit_or_ask(caller, others).await
    }
}
