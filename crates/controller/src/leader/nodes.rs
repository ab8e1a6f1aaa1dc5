//! Draining and removing nodes.
//!
//! A drain is one flag in the node's record, which owners and the roster follow as they do any change there. It is
//! only a preference: a draining node is still used when nothing else would do. So what makes a stop safe is not the
//! flag, but finding that nothing is pending.

use std::collections::BTreeSet;

use anabranch_model::{Error, NodeName, Result};
use anabranch_registry::records::{Drainable, HostRecord, LogServerRecord};
use anabranch_registry::{Registry, Swap, Versioned};
use anabranch_wire::calls::control::{ChangeNode, GetPending, NodeChange, NodeRole, Pending};
use anabranch_wire::rpc::Inbound;
use futures::{FutureExt, StreamExt};

use super::{Leader, Surroundings, survey_log_servers};

impl Leader {
    pub(super) fn change_node(&mut self, Inbound { request, responder, .. }: Inbound<ChangeNode>) {
        let (around, roster) = (self.around.clone(), &self.hosts.roster);
        let up = Vec::from_iter(roster.statuses().into_iter().filter(|it| it.up).map(|it| it.name));
        let host_pending = roster.pending_drain(&request.name, &self.state().placement);
        let change = async move {
            // Two drains at once could each count on the other's node.
            let busy = |_| Error::Unavailable("another node is being changed".into());
            let _turn = around.node_changes.try_lock().map_err(busy)?;
            let (registry, name) = (&around.registry, &request.name);
            match request.role {
                NodeRole::Host => {
                    let spare = require_another_host(registry, name, &up);
                    apply::<HostRecord>(registry, &request, spare, async { Ok(host_pending) }).await
                }
                NodeRole::LogServer => {
                    let (spare, pending) = (require_quorum(&around, name), around.logs.census(Some(name)));
                    apply::<LogServerRecord>(registry, &request, spare, pending).await
                }
            }
        };
        self.around.env.spawn(change.map(|pending| responder.finish(pending))).detach();
    }

    pub(super) fn get_pending(&mut self, Inbound { request, responder, .. }: Inbound<GetPending>) {
        let (around, placement) = (self.around.clone(), &self.state().placement);
        let mut pending = self.hosts.roster.pending(placement);
        if self.containers_in_use() != placement.spread_over {
            pending.push("segments to be spread over the hosts".into());
        }
        let controllers = 1 + around.standbys.receiver_count();
        if controllers < request.controllers as usize {
            pending.push(format!("{} controllers, of which {controllers} are here", request.controllers));
        }
        let survey = async move {
            let servers: Vec<_> = survey_log_servers(&around).await?.collect().await;
            let silent = servers.iter().filter(|server| server.room.is_none() && !server.draining);
            pending.extend(silent.map(|server| format!("log server {} to answer", server.name)));
            pending.extend(around.logs.census(None).await?);
            Ok(pending)
        };
        self.around.env.spawn(survey.map(|pending| responder.finish(pending))).detach();
    }
}

/// `can_spare` is awaited before a drain begins and before a removal, and `pending` once the drain has begun.
async fn apply<R: Drainable>(
    registry: &Registry,
    ChangeNode { role, name, change }: &ChangeNode,
    can_spare: impl Future<Output = Result<()>>,
    pending: impl Future<Output = Result<Pending>>,
) -> Result<Pending> {
    let Some(Versioned { value: mut record, revision }) = registry.get::<R>(name).await? else {
        let is_done = *change == NodeChange::Remove;
        return is_done.then(Pending::new).ok_or_else(|| Error::NotFound(format!("{role} {name}")));
    };
    let draining = *change != NodeChange::Undrain;
    let is_news = std::mem::replace(record.draining(), draining) != draining;
    if (draining && is_news) || *change == NodeChange::Remove {
        can_spare.await?;
    }
    let restarted = || Error::Unavailable(format!("{role} {name} has just restarted"));
    if is_news {
        let Swap::Written(_) = registry.swap(name, Some(revision), &record).await? else {
            return Err(restarted());
        };
        tracing::info!(%role, %name, draining, "a node has been marked");
        return Ok(Vec::from_iter(draining.then(|| "the drain to begin".into())));
    }
    let pending = if draining { pending.await? } else { Pending::new() };
    if pending.is_empty() && *change == NodeChange::Remove {
        registry.delete::<R>(name, revision).await?.then_some(()).ok_or_else(restarted)?;
        tracing::info!(%role, %name, "a node has been removed");
    }
    Ok(pending)
}

async fn require_another_host(registry: &Registry, leaving: &NodeName, up: &[NodeName]) -> Result<()> {
    let mut hosts = registry.list::<HostRecord>().await?.entries.into_iter().map(|(_, it)| it.value);
    if hosts.any(|host| host.name != *leaving && !host.draining && up.contains(&host.name)) {
        return Ok(());
    }
    Err(Error::Invalid(format!("no other host could take over from {leaving}; start or undrain one first")))
}

async fn require_quorum(around: &Surroundings, leaving: &NodeName) -> Result<()> {
    let servers: Vec<_> = survey_log_servers(around).await?.collect().await;
    let others = servers.iter().filter(|it| it.name != *leaving && !it.draining && it.room.is_some());
    let machines = BTreeSet::from_iter(others.map(|server| &server.machine)).len();
    let quorum = around.settings.log.copies / 2 + 1;
    if machines >= quorum {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "a quorum needs log servers on {quorum} machines, and without {leaving} there would be {machines}; \
         start or undrain another first"
    )))
}
