//! Decides where a request is served: by this host, or by another. A request is relayed once at most.

use std::iter::{from_fn, once};
use std::sync::Arc;
use std::time::Duration;

use anabranch_container::{Container, Pending};
use anabranch_model::{ContainerId, Result};
use anabranch_platform::Env;
use anabranch_wire::rpc::Peer;

use crate::containers::Containers;
use crate::node::NodeHandle;
use crate::relay::{OtherHosts, Relay, Relaying, not_keeping_up};

/// Who answers for a container.
pub(crate) enum Owner {
    Local(Arc<Container>),
    Remote(Peer),
}

pub(crate) struct Router {
    pub containers: Arc<Containers>,
    pub others: Arc<OtherHosts>,
    pub node: NodeHandle,
    relay: Arc<Relay>,
}

impl Router {
    pub fn new(env: &Env, node: &NodeHandle, containers: &Arc<Containers>, others: &Arc<OtherHosts>) -> Self {
        let relay = Relay::new(env, node, others, &containers.receive_batcher().beat);
        Self { containers: containers.clone(), others: others.clone(), node: node.clone(), relay }
    }

    pub fn owner(&self, container: ContainerId, no_relay: bool) -> Result<Owner> {
        match self.containers.container(container) {
            Ok(container) => Ok(Owner::Local(container)),
            Err(_) => self.others.owner(container, no_relay).map(Owner::Remote),
        }
    }

    /// Hands appends to their containers, here or elsewhere.
    pub fn append(&self, appends: impl Iterator<Item = Pending>, relaying: Relaying, max_defer: Duration) {
        let mut appends = appends.peekable();
        while let Some(pending) = appends.next() {
            match self.containers.container(pending.append.container) {
                Ok(container) if relaying == Relaying::AtOnce => match container.would_queue(&pending.append)
                {
                    true => pending.slot.fail(not_keeping_up(container.id)),
                    false => container.submit([pending], max_defer),
                },
                Ok(container) => {
                    let company = from_fn(|| appends.next_if(|it| it.append.container == container.id));
                    container.submit(once(pending).chain(company), max_defer)
                }
                Err(error) => match self.containers.await_takeover(pending) {
                    Some(pending) if matches!(relaying, Relaying::Forbidden | Relaying::AtOnce) => {
                        pending.slot.fail(self.node.routes().unless_disproved(error))
                    }
                    Some(pending) => self.relay.append(pending, relaying),
                    None => {}
                },
            }
        }
    }
}
