//! Decides where a request is served: by this shard, or by another host. A request is relayed once at most.

use std::sync::Arc;
use std::time::Duration;

use anabranch_container::{Container, Pending};
use anabranch_model::{ContainerId, Result};
use anabranch_platform::Env;
use anabranch_wire::rpc::Peer;

use crate::node::NodeHandle;
use crate::relay::{OtherHosts, Relay, Relaying, not_keeping_up};
use crate::shard::Shard;

/// Who answers for a container.
pub(crate) enum Owner {
    Local(Arc<Container>),
    Remote(Peer),
}

pub(crate) struct Router {
    pub shard: Arc<Shard>,
    pub others: Arc<OtherHosts>,
    pub node: NodeHandle,
    relay: Arc<Relay>,
}

impl Router {
    pub fn new(env: &Env, node: &NodeHandle, shard: &Arc<Shard>, others: &Arc<OtherHosts>) -> Self {
        let relay = Relay::new(env, node, others, &shard.receive_batcher().beat);
        Self { shard: shard.clone(), others: others.clone(), node: node.clone(), relay }
    }

    pub fn owner(&self, container: ContainerId, no_relay: bool) -> Result<Owner> {
        match self.shard.container(container) {
            Ok(container) => Ok(Owner::Local(container)),
            Err(_) => self.others.owner(container, no_relay).map(Owner::Remote),
        }
    }

    /// Hands an append to its container, here or elsewhere.
    pub fn append(&self, pending: Pending, relaying: Relaying, max_defer: Duration) {
        match self.shard.container(pending.append.container) {
            Ok(container) if relaying == Relaying::AtOnce && container.would_queue(&pending.append) => {
                pending.slot.fail(not_keeping_up(container.id))
            }
            Ok(container) => container.submit(pending, max_defer),
            Err(error) => match self.shard.await_takeover(pending) {
                Some(pending) if matches!(relaying, Relaying::Forbidden | Relaying::AtOnce) => {
                    pending.slot.fail(self.node.routes().unless_disproved(error))
                }
                Some(pending) => self.relay.append(pending, relaying),
                None => {}
            },
        }
    }
}
