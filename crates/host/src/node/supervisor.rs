//! Passes the controller's assignments and orders on to the containers, and reports back for the whole host.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anabranch_container::ReportKind;
use anabranch_model::{ClientId, Resource};
use anabranch_platform::{Task, Timing};
use anabranch_wire::calls::orders::{Assign, HostReport, OrdersCall, Report};
use anabranch_wire::encryption::MasterKeys;
use anabranch_wire::rpc::{Inbound, Server};
use parking_lot::Mutex;

use super::continuity;
use super::handle::{ContainersHandle, ContainersReport};
use super::health_report::health_report;
use super::lost_leader::LastLeader;
use super::process::Node;
use super::routes::other_owners;
use crate::answer::answer;
use crate::tuning::TIMER_GRAIN;

pub(crate) struct Supervisor {
    node: Arc<Node>,
    containers: Arc<dyn ContainersHandle>,
    set_master_keys: Box<dyn Fn(&MasterKeys) + Send + Sync>,
    /// It is held while they are told or asked, so that a report is of the assignment that it names.
    assigned: Mutex<Assigned>,
}

#[derive(Default)]
struct Assigned {
    latest: Arc<Assign>,
    last_leader: LastLeader,
    /// With whether they were started for a sick host.
    log_probes: Option<(bool, Task<Infallible>)>,
}

impl Supervisor {
    /// `set_master_keys` is given those of each assignment, in order.
    pub fn new(
        node: &Arc<Node>,
        containers: Arc<dyn ContainersHandle>,
        set_master_keys: impl Fn(&MasterKeys) + Send + Sync + 'static,
    ) -> Arc<Self> {
        let set_master_keys = Box::new(set_master_keys);
        let this =
            Arc::new(Self { node: node.clone(), containers, set_master_keys, assigned: Mutex::default() });
        let examined = Arc::downgrade(&this);
        node.env.metrics().examine_with(move || {
            examined.upgrade().map(|it| health_report(&it.host_report(ReportKind::Health), it.why_left_out()))
        });
        this
    }

    /// Adds the service of orders.
    pub fn serve(self: &Arc<Self>, server: Server) -> Server {
        let (this, connections) = (self.clone(), server.connection_counter());
        server.serve(move |call| this.take_call(call, &connections))
    }

    pub fn hosts_up(&self) -> usize {
        self.assigned.lock().latest.hosts.len()
    }

    fn why_left_out(&self) -> Option<&'static str> {
        self.assigned.lock().latest.why_left_out(&self.node.name)
    }

    fn take_call(self: &Arc<Self>, call: OrdersCall, connections: impl Fn() -> Vec<(ClientId, usize)>) {
        let node = &self.node;
        match call {
            OrdersCall::Assign(Inbound { request, responder, .. }) => {
                continuity::on_message_from(request.leader, &node.continuity);
                self.assign(Arc::new(request));
                responder.reply(&());
            }
            OrdersCall::Report(report) => {
                // A host that is replaced for being busy only makes the others busier.
                report.responder.hasten();
                let (epoch, address, boot) = report.request.leader.clone();
                node.forwarder.learn_of_leader(&node.env, epoch, (address, boot), node.peers);
                node.env.spawn(self.clone().report(report)).detach();
            }
            OrdersCall::ApplyOrders(Inbound { request, responder, .. }) => {
                continuity::on_message_from(request.leader, &node.continuity);
                answer(&node.env, responder, self.containers.obey(request));
            }
            OrdersCall::GetOwnersClock(Inbound { request, responder, .. }) => {
                let owned = self.containers.owned(request.container, request.epoch);
                responder.finish(owned.and_then(|it| it.owners_clock()));
            }
            OrdersCall::PauseWriters(Inbound { request, responder, .. }) => {
                let owned = self.containers.owned(request.id.container, request.id.epoch);
                responder.finish(owned.and_then(|it| it.pause_writers(&request)));
            }
            OrdersCall::EndPause(Inbound { request, responder, .. }) => {
                let owned = self.containers.owned(request.id.container, request.id.epoch);
                responder.finish(owned.and_then(|it| it.end_pause(&request)));
            }
            OrdersCall::SetContinuity(Inbound { request, responder, .. }) => {
                if request.host == node.boot {
                    continuity::on_word(request.continuity, &node.continuity);
                }
                responder.reply(&());
            }
            OrdersCall::ConfirmClaim(Inbound { request, responder, .. }) => {
                let claim = node.claim.clone();
                answer(&node.env, responder, async move { claim.confirm(request.skips_challenge).await });
            }
            OrdersCall::CheckStorage(Inbound { request, responder, .. }) => {
                let checker = node.clone();
                answer(&node.env, responder, async move { Ok(checker.check_storage(request).await) });
            }
            OrdersCall::GetClientUsage(Inbound { request, responder, .. }) => {
                responder.finish(self.containers.usage(request.container).map(|mut usage| {
                    for (client, count) in connections() {
                        usage.entry(client).or_default().0.insert(Resource::Connections, count as u64);
                    }
                    usage
                }));
            }
        }
    }

    fn assign(&self, assign: Arc<Assign>) {
        let (node, mut assigned) = (&self.node, self.assigned.lock());
        if assign.version <= assigned.latest.version {
            return;
        }
        // First, so that the writes that its containers fail are answered with their new owner.
        node.routes.publish(&assign, node.credentials.is_some());
        node.storage_checks.note_owners(&assign, &node.name);
        node.claim.on_assignment(&assign, &node.name);
        node.voucher_key.send_replace(assign.voucher_key);
        (self.set_master_keys)(&assign.master_keys);
        let own = || assign.hosts.iter().filter(|host| host.host == node.name);
        node.probes.gauge.set_containers(own().map(|host| host.containers.len()).sum());
        node.logs.avoid(assign.sick_log_servers.clone());
        node.probes.follow_ring(&node.name, &assign.hosts);
        let is_sick = own().any(|host| host.is_sick);
        assigned.log_probes.take_if(|(was_sick, _)| *was_sick != is_sick);
        if assigned.log_probes.is_none() {
            assigned.log_probes =
                Some((is_sick, node.env.spawn(node.logs.clone().probe_idle_links(is_sick))));
        }
        self.containers.assign(&assign);
        if other_owners(&assigned.latest, &node.name) != other_owners(&assign, &node.name) {
            node.probes.probe_storage_now();
        }
        assigned.latest = assign;
        node.report_due.notify_waiters();
    }

    async fn report(self: Arc<Self>, Inbound { request, responder, .. }: Inbound<Report>) {
        let interval = Duration::from_millis(request.interval_ms.into()).max(TIMER_GRAIN);
        let lost_leader = self.assigned.lock().last_leader.compare_with(&request.recent_leaders);
        let mut kind = ReportKind::Full;
        while responder.ready().await {
            let changed = self.node.report_due.notified();
            if let Err(error) = responder.push(&HostReport { lost_leader, ..self.host_report(kind) }, &[]) {
                return responder.fail(&error);
            }
            kind = ReportKind::Routine;
            self.node.env.timeout_roughly(interval, changed).await;
        }
    }

    fn host_report(&self, kind: ReportKind) -> HostReport {
        let (node, assigned) = (&self.node, self.assigned.lock());
        // Containers read it under their own locks, so it must not be borrowed while one of those is waited for.
        let continuity = *node.continuity.borrow();
        let ContainersReport { containers, ready_for, out_of_reach, reach, failing_pulls } =
            self.containers.report(kind);
        HostReport {
            host: node.name.clone(),
            boot: node.boot,
            assigned: assigned.latest.version,
            lost_leader: None,
            continuity,
            containers,
            ready_for,
            out_of_reach,
            reach,
            failing_pulls,
            lacks_registry: node.logs.lacks_registry(),
            registry_members: node.registry.connected_members(),
            outages: node.outages(),
            acknowledgements: node.env.metrics().latencies(Timing::Acknowledgement),
        }
    }
}
