//! Lets a server that has lost the registry admit a node that has started since, and yet no copy's.
//!
//! It asks the other log servers. Each is called by the boot that the registry last named, so none of a copy's can answer.
//! They answer from what they have seen themselves, and ask no one in turn.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{ClusterId, NodeName};
use anabranch_platform::{Backoff, Env, Task};
use anabranch_registry::records::LogServerRecord;
use anabranch_registry::{KnownBoots, Registry};
use anabranch_wire::rpc::{Membership, PeerSettings, Peers, Registration};
use async_trait::async_trait;
use tokio::sync::watch;

const RPC_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct AskingOtherServers {
    boots: Arc<KnownBoots>,
    others: watch::Receiver<Vec<LogServerRecord>>,
    /// A question changes nothing, so these name no caller.
    peers: Peers,
    _following: Task<Infallible>,
}

impl AskingOtherServers {
    pub fn new(
        env: &Env,
        registry: &Registry,
        cluster: ClusterId,
        own: &NodeName,
        boots: Arc<KnownBoots>,
    ) -> Self {
        let (sender, others) = watch::channel(Vec::new());
        let peers = Peers::new(env, PeerSettings { cluster: Some(cluster), rpc_timeout: RPC_TIMEOUT });
        let following = env.spawn(follow_others(env.clone(), registry.clone(), own.clone(), sender));
        Self { boots, others, peers, _following: following }
    }
}

#[async_trait]
impl Membership for AskingOtherServers {
    async fn admit(&self, caller: Registration) -> bool {
        let peer = |it: &LogServerRecord| self.peers.get(&it.address).expect_boot(it.identity.boot).clone();
        self.boots.admit_or_ask(caller, || self.others.borrow().iter().map(peer).collect()).await
    }
}

async fn follow_others(
    env: Env,
    registry: Registry,
    own: NodeName,
    others: watch::Sender<Vec<LogServerRecord>>,
) -> Infallible {
    let mut backoff = Backoff::default();
    loop {
        let follow = async {
            let listing = registry.list::<LogServerRecord>().await?;
            let servers = listing.entries.into_iter().map(|(_, stored)| stored.value);
            others.send_replace(servers.filter(|server| server.name != own).collect());
            registry.watch::<LogServerRecord>(listing.revision).await
        };
        match follow.await {
            Ok(()) => backoff.reset(),
            Err(_) => backoff.wait(&env).await,
        }
    }
}
