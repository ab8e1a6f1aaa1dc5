//! Which containers this host has: it follows the controller's assignments, and reports back.
//!
//! An assignment only says who should try. Whether a container can write is settled by its log, so a stale
//! assignment can cost nothing but time.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anabranch_container::Container;
use anabranch_container::backup::seed;
use anabranch_ledger::{IfMissing, Log, Preload, Replicated, Stopped, Wait};
use anabranch_model::{Address, ContainerId, Error, LogId, OwnerEpoch, Result};
use anabranch_platform::{Task, Timing};
use anabranch_wire::calls::health::Reach;
use anabranch_wire::calls::orders::{Assign, ContainerReport, HostReport, Phase, Report};
use anabranch_wire::rpc::Inbound;
use rustc_hash::FxHashMap;

use super::lost_leader::LastLeader;
use super::successor::{Readiness, Successor};
use super::takeover_buffer::TakeoverBuffer;
use crate::server::Host;
use crate::tuning::{BLOCKED_TAKEOVER_AWAITED_FOR, TIMER_GRAIN};

#[derive(Default)]
pub(crate) struct ContainerSlots {
    assigned: Assign,
    last_leader: LastLeader,
    /// Where other hosts' containers are.
    routes: FxHashMap<ContainerId, Address>,
    /// A drained or sick host relays nothing for clients, so that they ask for routes, and find another gateway.
    is_listed: bool,
    own: BTreeMap<ContainerId, ContainerSlot>,
    successors: BTreeMap<ContainerId, Successor>,
    /// With whether they were started for a sick host.
    log_probes: Option<(bool, Task<Infallible>)>,
}

struct ContainerSlot {
    epoch: OwnerEpoch,
    tenant: Tenant,
    takeover_buffer: TakeoverBuffer,
    is_out_of_reach: bool,
    awaits_proof: bool,
    /// As it was last measured, which is only while the takeover waits for proof.
    reach: Option<Reach>,
    _task: Task,
}

enum Tenant {
    Absent(Phase),
    Serving(Arc<Container>),
}

impl ContainerSlot {
    fn cannot_roll(&self) -> bool {
        matches!(&self.tenant, Tenant::Serving(container) if container.cannot_roll())
    }

    fn failing_pulls(&self) -> Vec<(ContainerId, ContainerId)> {
        let Tenant::Serving(container) = &self.tenant else { return Vec::new() };
        container.silent_holders.lock().iter().map(|&holder| (container.id, holder)).collect()
    }

    fn is_blocked(&self) -> bool {
        self.is_out_of_reach || matches!(self.tenant, Tenant::Absent(Phase::TakingOver(Some(_))))
    }
}

impl Drop for Tenant {
    fn drop(&mut self) {
        if let Self::Serving(container) = self {
            container.close();
        }
    }
}

impl ContainerSlots {
    /// The takeover buffer of a container that is assigned here, but does not serve.
    pub fn buffer_if_absent(&mut self, id: ContainerId) -> Option<&mut TakeoverBuffer> {
        let slot = self.own.get_mut(&id)?;
        matches!(slot.tenant, Tenant::Absent(_)).then_some(&mut slot.takeover_buffer)
    }

    pub fn takeover_buffer(&mut self, id: ContainerId, epoch: OwnerEpoch) -> Option<&mut TakeoverBuffer> {
        self.at_epoch(id, epoch).map(|slot| &mut slot.takeover_buffer)
    }

    /// `None` if a later assignment has replaced it.
    fn at_epoch(&mut self, id: ContainerId, epoch: OwnerEpoch) -> Option<&mut ContainerSlot> {
        self.own.get_mut(&id).filter(|slot| slot.epoch == epoch)
    }
}

impl Host {
    pub fn container(&self, id: ContainerId) -> Result<Arc<Container>> {
        match self.slots.lock().own.get(&id) {
            Some(ContainerSlot { tenant: Tenant::Serving(container), .. }) => Ok(container.clone()),
            _ => Err(Error::NotOwner(id)),
        }
    }

    pub fn route(&self, id: ContainerId) -> Option<Address> {
        let slots = self.slots.lock();
        slots.routes.get(&id).filter(|_| slots.is_listed).cloned()
    }

    /// A host with a verdict may be the only one that reaches both ends of a pull.
    pub fn route_for_pulls(&self, id: ContainerId) -> Option<Address> {
        self.slots.lock().routes.get(&id).cloned()
    }

    /// A host that this one reaches, other than the container's owner. Those that are sick or drained are tried only if
    /// `any_will_do`. It need not have a container of its own.
    pub fn third_host(&self, id: ContainerId, any_will_do: bool) -> Option<Address> {
        let ContainerSlots { routes, assigned, .. } = &*self.slots.lock();
        let owner = routes.get(&id)?;
        let others =
            assigned.hosts.iter().filter(|it| (any_will_do || it.is_listed()) && it.host != self.name);
        let is_of_use = |address: &&Address| *address != owner && !self.relay.is_silent(address);
        let others = Vec::from_iter(others.map(|it| &it.address).filter(is_of_use));
        others.get(self.env.random() as usize % others.len().max(1)).copied().cloned()
    }

    pub fn hosts_up(&self) -> usize {
        self.slots.lock().assigned.hosts.len()
    }

    /// Those that are up, be they sick or drained.
    pub fn other_hosts(&self) -> BTreeSet<Address> {
        let hosts = &self.slots.lock().assigned.hosts;
        hosts.iter().filter(|it| it.host != self.name).map(|it| it.address.clone()).collect()
    }

    /// A host that the controller can reach, and yet leaves out, has been drained.
    pub fn is_drained(&self) -> bool {
        self.slots.lock().assigned.hosts.iter().all(|host| host.host != self.name)
    }

    pub fn assign(self: &Arc<Self>, assign: Assign) {
        let mut slots = self.slots.lock();
        if assign.version <= slots.assigned.version {
            return;
        }
        // First, so that the writes that fail here are answered with their new owner.
        self.routes.publish(&assign, self.tickets.is_some());
        self.context.storage_checks.note_owners(&assign, &self.name);
        self.context.claim.on_assignment(&assign, &self.name);
        self.context.voucher_key.send_replace(assign.voucher_key);
        self.tickets.iter().for_each(|tickets| tickets.set_keys(&assign.master_keys));
        let (own, others): (Vec<_>, Vec<_>) = assign.hosts.iter().partition(|host| host.host == self.name);
        let is_sick = own.iter().any(|host| host.is_sick);
        let is_listed = own.iter().any(|host| host.is_listed());
        let successor_for = Vec::from_iter(own.iter().flat_map(|host| host.successor_for.iter().copied()));
        let own: BTreeMap<_, _> = own.iter().flat_map(|host| host.containers.iter().copied()).collect();
        // A host that was declared down is left out until it is heard again. It keeps what no other host could be given.
        let is_assigned = |id| assign.hosts.iter().flat_map(|host| &host.containers).any(|it| it.0 == id);
        slots.own.retain(|&id, slot| own.get(&id) == Some(&slot.epoch) || !is_assigned(id));
        self.context.cache_bytes.store(self.settings.cache_bytes(own.len() as u64), Relaxed);
        self.probes.gauge.set_containers(own.len());
        self.logs.avoid(assign.sick_log_servers.clone());
        self.probes.follow_ring(&self.name, &assign.hosts);
        slots.log_probes.take_if(|(was_sick, _)| *was_sick != is_sick);
        if slots.log_probes.is_none() {
            slots.log_probes = Some((is_sick, self.env.spawn(self.logs.clone().probe_idle_links(is_sick))));
        }
        for (id, epoch) in own {
            let successor = slots.successors.remove(&id);
            let if_missing = if assign.new_containers.contains(&id) {
                IfMissing::Create
            } else {
                IfMissing::RegistryIsStale
            };
            slots.own.entry(id).or_insert_with(|| ContainerSlot {
                epoch,
                tenant: Tenant::Absent(Phase::TakingOver(None)),
                takeover_buffer: TakeoverBuffer::default(),
                is_out_of_reach: false,
                awaits_proof: false,
                reach: None,
                _task: self.env.spawn(self.clone().hold(id, epoch, if_missing, successor)),
            });
        }
        slots.successors.retain(|id, _| successor_for.contains(id));
        for id in successor_for {
            slots.successors.entry(id).or_insert_with(|| Successor::start(self, id));
        }
        let routes =
            others.iter().flat_map(|host| host.containers.iter().map(|(id, _)| (*id, host.address.clone())));
        let routes = FxHashMap::from_iter(routes);
        if slots.routes != routes {
            self.probes.probe_storage_now();
        }
        (slots.routes, slots.is_listed) = (routes, is_listed);
        let up = BTreeSet::from_iter(assign.hosts.iter().map(|host| &host.address));
        let listed =
            BTreeSet::from_iter(assign.hosts.iter().filter(|it| it.is_listed()).map(|it| &it.address));
        let is_down = |former: &Address| !up.contains(former);
        for former in slots.assigned.hosts.iter().filter(|it| it.host != self.name && is_down(&it.address)) {
            self.take_for_silent(&former.address);
        }
        assign.hosts.iter().for_each(|host| self.note_host_up(&host.address));
        for former in slots.assigned.hosts.iter().filter(|host| host.is_listed()) {
            if !listed.contains(&former.address) {
                self.relay.abandon(&former.address);
            }
        }
        slots.assigned = assign;
        self.context.report_due.notify_waiters();
    }

    async fn hold(
        self: Arc<Self>,
        id: ContainerId,
        epoch: OwnerEpoch,
        if_missing: IfMissing,
        successor: Option<Successor>,
    ) {
        let began = self.env.now();
        let waiting = |what: Wait| {
            // It can go out with the next regular report.
            if let Some(slot) = self.slots.lock().at_epoch(id, epoch) {
                slot.tenant = Tenant::Absent(Phase::TakingOver(Some(what.to_string())));
                slot.awaits_proof = what.is_for_proof();
            }
        };
        let take_over = async {
            let preload = match successor {
                Some(successor) => successor.stop().await,
                None => Preload::default(),
            };
            let log = Log::take_over(&self.logs, LogId::Container(id), epoch, if_missing, &waiting).await?;
            let fenced_in = self.env.now() - began;
            let mut machine = Replicated::recover_from(preload, log, &waiting).await?;
            if if_missing == IfMissing::Create {
                seed::plant_if_restored(&self.context, (self.logs.cluster(), id), &mut machine).await?;
            }
            Ok((machine, fenced_in))
        };
        let watchdog = self.env.spawn(self.clone().check_reach(id, epoch));
        let taken = take_over.await;
        drop(watchdog);
        self.set_reach(id, epoch, true);
        let stopped = match taken {
            Ok((machine, fenced_in)) => {
                tracing::info!(container = %id, %epoch, took = ?self.env.now() - began, ?fenced_in, "took over");
                let container = Arc::new(Container::new(id, machine, self.context.clone()));
                self.set_tenant(id, epoch, Tenant::Serving(container.clone()));
                self.empty_takeover_buffer(id, epoch);
                tokio::select! {
                    biased;
                    stopped = container.run() => stopped,
                    never = self.pull_pieces(&container) => match never {},
                }
            }
            Err(stopped) => stopped,
        };
        let phase = match stopped {
            Stopped::Superseded(by) => Phase::Lost(by),
            Stopped::Halted(reason) => {
                tracing::error!(container = %id, reason, "a container has halted; see the runbook");
                self.env.count("container_halted");
                Phase::Halted(reason)
            }
            Stopped::Failed(error) => {
                tracing::error!(container = %id, %error, "cannot serve a container");
                Phase::TakingOver(Some(format!("an operator: {error}")))
            }
        };
        let is_lost = matches!(phase, Phase::Lost(by) if by > epoch);
        self.set_tenant(id, epoch, Tenant::Absent(phase));
        self.empty_takeover_buffer(id, epoch);
        if is_lost {
            self.routes.on_fenced(&self.env, self.logs.address(), id).await;
        }
    }

    /// A takeover that is slow for want of a link can be made elsewhere. One that is slow for any other reason cannot.
    async fn check_reach(self: Arc<Self>, id: ContainerId, epoch: OwnerEpoch) -> Infallible {
        tokio::select! {
            biased;
            never = self.logs.watch_reach(LogId::Container(id), |it| self.set_reach(id, epoch, it)) => never,
            never = self.measure_reach(id, epoch) => never,
            never = self.close_buffer_if_blocked(id, epoch) => never,
        }
    }

    /// Under pressure it is the clients that hold the takeover up, and turning them away would only bring them back.
    async fn close_buffer_if_blocked(&self, id: ContainerId, epoch: OwnerEpoch) -> Infallible {
        let mut advanced = self.env.now();
        while self.env.now() < advanced + BLOCKED_TAKEOVER_AWAITED_FOR {
            self.env.sleep(self.settings.rpc_timeout).await;
            let is_blocked = self.slots.lock().at_epoch(id, epoch).is_some_and(|it| it.is_blocked());
            if !is_blocked || self.probes.gauge.pressure().is_some() {
                advanced = self.env.now();
            }
        }
        self.empty_takeover_buffer(id, epoch);
        std::future::pending().await
    }

    async fn measure_reach(&self, id: ContainerId, epoch: OwnerEpoch) -> Infallible {
        loop {
            self.env.sleep(self.settings.rpc_timeout).await;
            if self.slots.lock().at_epoch(id, epoch).is_some_and(|it| it.awaits_proof) {
                let reach = self.logs.reach(LogId::Container(id)).await;
                self.slots.lock().at_epoch(id, epoch).into_iter().for_each(|it| it.reach = Some(reach));
            }
        }
    }

    fn set_reach(&self, id: ContainerId, epoch: OwnerEpoch, reaches: bool) {
        if let Some(slot) = self.slots.lock().at_epoch(id, epoch)
            && std::mem::replace(&mut slot.is_out_of_reach, !reaches) == reaches
        {
            self.context.report_due.notify_waiters();
        }
    }

    fn set_tenant(&self, id: ContainerId, epoch: OwnerEpoch, tenant: Tenant) {
        if let Some(slot) = self.slots.lock().at_epoch(id, epoch) {
            // What a takeover waits for can go out with the next regular report.
            if !matches!(tenant, Tenant::Absent(Phase::TakingOver(_))) {
                self.context.report_due.notify_waiters();
            }
            (slot.tenant, slot.awaits_proof) = (tenant, false);
        }
    }

    pub async fn report(self: Arc<Self>, Inbound { request, responder, .. }: Inbound<Report>) {
        let interval = Duration::from_millis(request.interval_ms.into()).max(TIMER_GRAIN);
        let lost_leader = self.slots.lock().last_leader.compare_with(&request.recent_leaders);
        while responder.ready().await {
            let changed = self.context.report_due.notified();
            if let Err(error) = responder.push(&HostReport { lost_leader, ..self.host_report() }, &[]) {
                return responder.fail(&error);
            }
            self.env.timeout_roughly(interval, changed).await;
        }
    }

    pub fn host_report(&self) -> HostReport {
        let slots = self.slots.lock();
        // Containers read it under their own locks, so it must not be borrowed while one of those is waited for.
        let continuity = *self.context.continuity.borrow();
        let containers =
            slots.own.iter().map(|(&container, ContainerSlot { epoch, tenant, .. })| match tenant {
                Tenant::Serving(container) => container.report(),
                Tenant::Absent(phase) => ContainerReport::new(container, *epoch, phase.clone()),
            });
        let successors = |readiness| {
            slots.successors.iter().filter(move |(_, it)| it.readiness() == readiness).map(|(id, _)| *id)
        };
        let out_of_reach =
            slots.own.iter().filter(|(_, it)| it.is_out_of_reach || it.cannot_roll()).map(|(id, _)| *id);
        let successors_reach = slots.successors.iter().filter_map(|(&id, it)| Some((id, it.reach()?)));
        let awaiting_proof = slots.own.iter().filter(|(_, it)| it.awaits_proof);
        let own_reach = awaiting_proof.filter_map(|(&id, it)| Some((id, it.reach?)));
        HostReport {
            host: self.name.clone(),
            boot: self.boot,
            assigned: slots.assigned.version,
            lost_leader: None,
            continuity,
            containers: containers.collect(),
            ready_for: successors(Readiness::Ready).collect(),
            out_of_reach: successors(Readiness::OutOfReach).chain(out_of_reach).collect(),
            reach: successors_reach.chain(own_reach).collect(),
            failing_pulls: slots.own.values().flat_map(ContainerSlot::failing_pulls).collect(),
            lacks_registry: self.logs.lacks_registry(),
            outages: crate::health_report::outages(self),
            acknowledgements: self.env.metrics().latencies(Timing::Acknowledgement),
        }
    }
}
