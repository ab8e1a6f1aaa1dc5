//! Draining and removing nodes, and replacing the key that they share.
//!
//! A drain is one flag in the node's record, which owners and the placer follow as they do any change there. A
//! draining host is still used when nothing else would do, but a draining log server gets no new copy that counts. So a
//! stop is safe once the flag is set and nothing is pending.
//!
//! The record is not in the controller's log, so a change takes three steps: read the record, have the request
//! admitted in the log, and write the record unless it has been written since. A request is finished only by such a
//! write, even if that changes nothing. So a leader that pauses between two steps cannot undo a later request.
//! Any copy of a request may finish what another began, until a later request about the node has been admitted.
//! A log server can also be undrained without the controller, so its drain needs the record as its sender saw it.

use anabranch_ledger::FailureDomains;
use anabranch_model::{Error, LogId, NodeName, Result};
use anabranch_registry::records::{Drainable, HostRecord, LogRecord, LogServerRecord};
use anabranch_registry::{Registry, Revision, Swap, Versioned};
use anabranch_wire::calls::control::{
    Cause, ChangeNode, GetDrain, GetLogServerRevision, GetPending, NodeChange, NodeRole, Pending, Problem,
    RequestId, RotateKey,
};
use anabranch_wire::calls::log_server::GetReplicaStatus;
use anabranch_wire::rpc::Inbound;
use anabranch_wire::voucher::VoucherKey;
use futures::{FutureExt, StreamExt};
use tokio::sync::oneshot;

use super::scrubbed_census::scrubbed_census;
use super::{ControllerContext, Event, Events, Leader, survey_log_servers};
use crate::state::{PlacementChange, Record, Subject};

/// A request that has been checked against its node's record, and waits to be admitted.
pub struct Checked {
    id: RequestId,
    subject: Subject,
    /// Whether it would change the record.
    verdict: Result<bool>,
    /// Whether an undrain may have passed the controller by since the request began.
    is_stale: bool,
    /// Whether it may go on. A repeat may not if it has been refused since, or would undo a later request.
    reply: oneshot::Sender<Result<bool>>,
}

/// What a request has to do next.
enum Step<R> {
    /// Write the record with its flag changed.
    Mark(Versioned<R>),
    Wait(Pending),
    /// Write the record as it is.
    Confirm(Versioned<R>),
    Delete(Revision),
}

impl Leader {
    pub(super) fn change_node(&mut self, Inbound { request, responder, .. }: Inbound<ChangeNode>) {
        let (context, events, placer) = (self.context.clone(), self.events.clone(), &self.hosts.placer);
        let up =
            Vec::from_iter(placer.observations().into_iter().filter_map(|(name, it)| it.up.then_some(name)));
        let host_pending = placer.pending_drain(&request.name, &self.state().placement);
        let change = async move {
            // Two drains at once could each count on the other's node.
            let busy = |_| Error::Unavailable("another node is being changed".into());
            let _turn = context.node_changes.try_lock().map_err(busy)?;
            let (registry, name) = (&context.registry, &request.name);
            match request.role {
                NodeRole::Host => {
                    let spare = require_another_host(registry, name, &up);
                    let step = next_step::<HostRecord>(registry, &request, spare, async { Ok(host_pending) });
                    take(registry, &events, &request, step.await).await
                }
                NodeRole::LogServer => {
                    let (spare, pending) = (require_quorum(&context, name), context.logs.census(Some(name)));
                    let step = next_step::<LogServerRecord>(registry, &request, spare, pending);
                    take(registry, &events, &request, step.await).await
                }
            }
        };
        self.context.env.spawn(change.map(|pending| responder.finish(pending))).detach();
    }

    pub(super) fn admit_node_change(&mut self, Checked { id, subject, verdict, is_stale, reply }: Checked) {
        let (mut is_first, would_change) = (false, verdict.clone());
        let admitted = self.require_log_for_administrator().and_then(|()| {
            self.once(id, subject.clone(), |leader| {
                is_first = true;
                if verdict? {
                    leader.state().requests.require_latest(id, &subject)?;
                }
                if is_stale { Err(Error::Superseded) } else { Ok(None) }
            })
        });
        let is_overtaken = is_stale || self.state().requests.is_overtaken(id, &subject);
        let may_go_on = is_first
            || match would_change {
                Ok(would_change) => !would_change || !is_overtaken,
                Err(error) => !error.is_refusal(),
            };
        self.journal.when_confirmed(move || drop(reply.send(admitted.map(|()| may_go_on))));
    }

    pub(super) fn get_drain(&mut self, Inbound { request, responder, .. }: Inbound<GetDrain>) {
        let (context, GetDrain { role, name, wait }) = (self.context.clone(), request);
        let host_pending = self.hosts.placer.pending_drain(&name, &self.state().placement);
        let env = context.env.clone();
        let look = async move {
            let registry = &context.registry;
            match role {
                NodeRole::Host => {
                    require_draining::<HostRecord>(registry, role, &name).await.and(Ok(host_pending))
                }
                NodeRole::LogServer => {
                    let before = require_draining::<LogServerRecord>(registry, role, &name).await?;
                    let mut pending = scrubbed_census(&context, Some(&name), wait).await?;
                    // Logs may have returned to it between an undrain and another drain.
                    if require_draining::<LogServerRecord>(registry, role, &name).await? != before {
                        pending.push("another look, since its record has changed".into());
                    }
                    Ok(pending)
                }
            }
        };
        self.journal
            .when_confirmed(move || env.spawn(look.map(|pending| responder.finish(pending))).detach());
    }

    pub(super) fn rotate_key(&mut self, Inbound { request, responder, .. }: Inbound<RotateKey>) {
        let change = Record::Placement(PlacementChange::VoucherKey(VoucherKey::draw(&self.context.env)));
        let outcome = self
            .require_log_for_administrator()
            .and_then(|()| self.once(request.request_id, Subject::VoucherKey, |_| Ok(Some(change))));
        let (Ok(()), Some(tokens)) = (&outcome, self.context.tokens.clone()) else {
            return self.journal.answer(responder, outcome.map(|()| Vec::new()));
        };
        let (env, oldest) = (self.context.env.clone(), self.state().placement.master_keys.oldest());
        let tell_hosts = async move {
            tokens.gossip().retire_master_keys(oldest);
            // Without the registry, the hosts that it last named will do: no other has been told the keys.
            tokens.gossip().find_hosts().await.ok();
            responder.reply(&tokens.gossip().tell_all().await);
        };
        self.journal.when_durable(move || env.spawn(tell_hosts).detach());
    }

    pub(super) fn get_pending(&mut self, Inbound { request, mut responder, .. }: Inbound<GetPending>) {
        let (context, placement) = (self.context.clone(), &self.state().placement);
        let mut pending = self.hosts.placer.pending(placement);
        if self.has_segments_to_spread() {
            pending.push("segments to be spread over the hosts".into());
        }
        pending.extend(
            self.overdue_merges().map(|(container, _)| format!("container {container} to merge commits")),
        );
        let (status, wanted) = (self.status(&mut responder, Vec::new()), request.controllers as usize);
        let survey = async move {
            let controllers =
                if wanted > 1 { 1 + context.standbys.ready(&context.peers).await.len() } else { 1 };
            if controllers < wanted {
                pending.push(format!("{wanted} controllers, of which {controllers} are here"));
            }
            // The placer has told of unserved containers already, and of where they are going.
            let is_awaited =
                |it: &Problem| it.cause.keeps_from_being_whole() && it.cause != Cause::ContainerNotServed;
            let mut status = status.await?;
            pending.extend(scrubbed_census(&context, None, request.wait).await?);
            if pending.is_empty() {
                status = super::storage_check::check_storage(&context, status).await;
            }
            let problems = Problem::summarize(&status.problems).into_iter().filter(is_awaited);
            pending.splice(..0, problems.map(|it| format!("{} ({})", it.subject, it.detail)));
            Ok(pending)
        };
        self.context.env.spawn(survey.map(|pending| responder.finish(pending))).detach();
    }
}

pub(super) fn get_revision(
    context: &ControllerContext,
    Inbound { request, responder, .. }: Inbound<GetLogServerRevision>,
) {
    let (registry, name) = (context.registry.clone(), request.name);
    let read = async move {
        let record = registry.get::<LogServerRecord>(&name).await?;
        record.map(|it| it.revision).ok_or_else(|| Error::NotFound(format!("log server {name}")))
    };
    context.env.spawn(read.map(|revision| responder.finish(revision))).detach();
}

async fn require_draining<R: Drainable>(
    registry: &Registry,
    role: NodeRole,
    name: &NodeName,
) -> Result<Revision> {
    let record = registry.get::<R>(name).await?;
    let mut record = record.ok_or_else(|| Error::NotFound(format!("{role} {name}")))?;
    if *record.value.draining() { Ok(record.revision) } else { Err(not_draining(role, name)) }
}

fn not_draining(role: NodeRole, name: &NodeName) -> Error {
    Error::Invalid(format!("{role} {name} is no longer draining, since someone else has changed it"))
}

/// `can_spare` is awaited before a drain begins and before a removal, and `pending` before a removal.
async fn next_step<R: Drainable>(
    registry: &Registry,
    ChangeNode { role, name, change, .. }: &ChangeNode,
    can_spare: impl Future<Output = Result<()>>,
    pending: impl Future<Output = Result<Pending>>,
) -> Result<Step<R>> {
    let Some(mut record) = registry.get::<R>(name).await? else {
        let done = (*change == NodeChange::Remove).then(|| Step::Wait(Pending::new()));
        return done.ok_or_else(|| Error::NotFound(format!("{role} {name}")));
    };
    let draining = *change != NodeChange::Undrain;
    let is_news = std::mem::replace(record.value.draining(), draining) != draining;
    match change {
        NodeChange::Remove if is_news => Err(not_draining(*role, name)),
        NodeChange::Remove => {
            can_spare.await?;
            let pending = pending.await?;
            Ok(if pending.is_empty() { Step::Delete(record.revision) } else { Step::Wait(pending) })
        }
        NodeChange::Drain if is_news => can_spare.await.map(|()| Step::Mark(record)),
        NodeChange::Undrain if is_news => Ok(Step::Mark(record)),
        NodeChange::Drain | NodeChange::Undrain => Ok(Step::Confirm(record)),
    }
}

async fn take<R: Drainable>(
    registry: &Registry,
    events: &Events,
    &ChangeNode { request_id: id, role, ref name, change, seen }: &ChangeNode,
    step: Result<Step<R>>,
) -> Result<Pending> {
    let verdict = step.as_ref().map(|it| matches!(it, Step::Mark(_) | Step::Delete(_))).map_err(Error::clone);
    let is_stale = match (&step, role, change) {
        (Ok(Step::Mark(record)), NodeRole::LogServer, NodeChange::Drain) => seen != Some(record.revision),
        _ => false,
    };
    let (subject, (reply, admitted)) = (Subject::Node(role, name.clone()), oneshot::channel());
    events.send(Event::NodeChangeChecked(Checked { id, subject, verdict, is_stale, reply })).ok();
    if !admitted.await.map_err(|_| Error::Interrupted("the controller has stopped leading".into()))?? {
        return Err(Error::Overtaken(format!("the change of {role} {name}")));
    }
    let write = async |Versioned { value, revision }: Versioned<R>| {
        registry.swap(name, Some(revision), &value).await.map(|swap| matches!(swap, Swap::Written(_)))
    };
    let is_done = match step? {
        Step::Wait(pending) => return Ok(pending),
        Step::Confirm(record) => write(record).await?,
        Step::Delete(revision) => registry.delete::<R>(name, revision).await?,
        Step::Mark(record) => write(record).await?,
    };
    if !is_done {
        return Err(Error::Interrupted(format!("the record of {role} {name} was written meanwhile")));
    }
    tracing::info!(%role, %name, ?change, "a node has been changed");
    Ok(Pending::from_iter((change == NodeChange::Drain).then(|| "the drain to begin".into())))
}

async fn require_another_host(registry: &Registry, leaving: &NodeName, up: &[NodeName]) -> Result<()> {
    let mut hosts = registry.list::<HostRecord>().await?.entries.into_iter().map(|(_, it)| it.value);
    if hosts.any(|host| host.name != *leaving && !host.draining && up.contains(&host.name)) {
        return Ok(());
    }
    Err(Error::Invalid(format!("no other host could take over from {leaving}; start or undrain one first")))
}

async fn require_quorum(context: &ControllerContext, leaving: &NodeName) -> Result<()> {
    let servers: Vec<_> =
        survey_log_servers(context, GetReplicaStatus::checked(LogId::Controller)).await?.collect().await;
    let others = servers.iter().filter(|it| it.name != *leaving && !it.draining && it.room.is_some());
    // Hosts may have been given more copies than this controller.
    let logs = context.registry.list::<LogRecord>().await?.entries;
    let copies = logs.iter().filter_map(|(_, log)| Some(log.value.ledgers.last()?.copies));
    let copies = copies.fold(context.settings.log.copies, usize::max);
    let domains = FailureDomains::new(copies, servers.iter().map(|it| &it.zone));
    let (machines, quorum) = (domains.count(others.map(|it| (&it.machine, &it.zone))), domains.quorum());
    let zones = if domains.limits_zones() { " that are not all in one zone" } else { "" };
    if machines >= quorum {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "a quorum needs log servers on {quorum} machines{zones}, and without {leaving} there would be {machines} \
         whose disks take writes; start or undrain another first"
    )))
}
