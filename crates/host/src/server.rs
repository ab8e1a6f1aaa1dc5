//! Starts a host, and hands each call to the part that answers it.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::{Arc, OnceLock};

use anabranch_container::{BulkScheduler, ChoosePlace, ContainerContext, ReceiveBatcher};
use anabranch_container_state::State;
use anabranch_ledger::{LogClient, Node};
use anabranch_model::{Address, BootId, ClientId, ClusterId, Error, NodeName, Resource, Result};
use anabranch_platform::{Env, Listener, Task};
use anabranch_registry::records::HostRecord;
use anabranch_registry::{QuotaStore, Registry, Restoration};
use anabranch_storage::LongTerm;
use anabranch_storage_guard::badge::Badged;
use anabranch_storage_guard::checks::StorageChecks;
use anabranch_storage_guard::claim::Claim;
use anabranch_wire::calls::control::ControlCall;
use anabranch_wire::calls::orders::{ApplyOrders, OrdersCall};
use anabranch_wire::encryption::Recipient;
use anabranch_wire::rpc::{Inbound, PeerSettings, Server, ServerLimits};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::frontend::access::Access;
use crate::frontend::datagrams::Datagrams;
use crate::frontend::forward::Forwarder;
use crate::frontend::reader_budget::ReaderBudget;
use crate::frontend::relay::Relay;
use crate::frontend::routes::RouteTable;
use crate::frontend::tickets::Tickets;
use crate::frontend::unsent::Unsent;
use crate::health_report::health_report;
use crate::ownership::slots::ContainerSlots;
use crate::probes::Probes;
use crate::tuning::{BADGE_RENEWAL_INTERVAL, POLL_INTERVAL};
use crate::wrong_registry::{record_log_servers, require_own_registry};
use crate::{Settings, continuity, first_start};

pub(crate) struct Host {
    pub env: Env,
    pub name: NodeName,
    pub boot: BootId,
    pub settings: Arc<Settings>,
    pub context: ContainerContext,
    pub logs: LogClient,
    pub slots: Mutex<ContainerSlots>,
    pub routes: RouteTable,
    pub relay: Relay,
    pub unsent: Unsent,
    pub reader_budget: ReaderBudget,
    pub datagrams: Option<Arc<Datagrams>>,
    /// Only a secure host has these two.
    pub access: Option<Arc<Access>>,
    pub tickets: Option<Tickets>,
    pub forwarder: Arc<Forwarder>,
    pub probes: Probes,
    pub peers: PeerSettings,
}

/// Serves until the process ends. Fails only if the registry refuses it, `storage` is not the cluster's, or it
/// [must restart](Error::MustRestart).
pub async fn run(
    env: &Env,
    node: Node,
    registry: Registry,
    storage: Arc<dyn LongTerm>,
    listener: Box<dyn Listener>,
    settings: Settings,
) -> Result<Infallible> {
    let cluster = first_start::await_cluster(&registry, &node.name, &*storage).await?;
    let logs = LogClient::registered(env, &registry, cluster, node.clone(), settings.log.clone()).await?;
    let known = require_own_registry(env, &node, &registry, &logs, &settings).await?;
    let fork_guard = logs.guard_against_forks().await?;
    tokio::select! {
        biased;
        error = fork_guard => Err(error),
        failed = record_log_servers(env, node.clone(), registry.clone(), logs.clone(), known) => failed,
        ended = serve(env, (node, cluster), registry, logs, storage, listener, settings) => ended,
    }
}

async fn serve(
    env: &Env,
    (node, cluster): (Node, ClusterId),
    registry: Registry,
    logs: LogClient,
    storage: Arc<dyn LongTerm>,
    listener: Box<dyn Listener>,
    settings: Settings,
) -> Result<Infallible> {
    let folder = Restoration::of(&registry, cluster).await?.and_then(|it| it.folder).unwrap_or(cluster);
    let routes = RouteTable::default();
    let (choose_place, _finding_place) = prefer_local_place(env, &storage, &node.address, &routes);
    let storage = Arc::new(Badged::new(env, storage, folder).looking_for_copies(settings.looks_for_copies));
    let mut badge_found = pin!(storage.find_badge(&registry).fuse());
    // A host should not join only to stop, but it is needed most when storage is down.
    env.timeout(settings.rpc_timeout / 4, &mut badge_found).await.transpose()?;
    let Node { name, machine, zone, address } = node.clone();
    let (boot, containers) = (BootId(env.secret()), settings.containers);
    let record = HostRecord { name, machine, zone, address, boot, containers, draining: false };
    registry.register(&node.name, record.clone()).await?;

    let peers = PeerSettings { cluster: Some(cluster), rpc_timeout: settings.rpc_timeout };
    let settings = Arc::new(settings);
    let quotas = env.is_secure().then(|| QuotaStore::follow(env, registry.clone()));
    let quota_table = quotas.as_ref().map(QuotaStore::watch);
    let forwarder = Arc::new(Forwarder::new(logs.registration()));
    let access = quotas.map(|quotas| Access::new(env, &registry, quotas));
    if let Some(access) = &access {
        access.catch_up().await?;
    }
    let recipient = Recipient::new(&record.address, boot);
    let tickets = access.clone().map(|access| Tickets::new(env, access, recipient, settings.max_tickets()));
    let receive_batcher = Arc::new(ReceiveBatcher::new(env, settings.gather));
    let (continuity, schedule) = (watch::Sender::default(), storage.probe_schedule.clone());
    let host = Arc::new(Host {
        env: env.clone(),
        name: record.name,
        boot: record.boot,
        context: ContainerContext {
            env: env.clone(),
            settings: settings.clone(),
            registry: registry.clone(),
            storage: storage.clone(),
            choose_place,
            storage_checks: Arc::new(StorageChecks::new(&registry, &storage)),
            claim: Arc::new(Claim::new(env, &registry, &storage, boot, continuity.subscribe())),
            cache_bytes: Arc::default(),
            bulk_scheduler: Arc::new(BulkScheduler::new(env)),
            receive_batcher: receive_batcher.clone(),
            voucher_key: Default::default(),
            continuity,
            report_due: Arc::default(),
            quotas: quota_table,
        },
        probes: Probes::new(env, logs.links().clone(), routes.clone(), forwarder.clone(), peers, schedule),
        relay: Relay::new(env, peers, logs.registration(), settings.queue_bytes()),
        logs,
        peers,
        datagrams: Datagrams::open(env, &listener.address(), cluster),
        unsent: Unsent::new(settings.unsent_bytes()),
        reader_budget: ReaderBudget::new(&receive_batcher.beat, env.now()),
        settings,
        slots: Mutex::default(),
        routes,
        access: access.clone(),
        tickets,
        forwarder,
    });
    access.iter().for_each(|access| access.attach(&host));
    let examined = Arc::downgrade(&host);
    env.metrics().examine_with(move || {
        examined.upgrade().map(|host| health_report(&host.host_report(), host.is_drained()))
    });
    let server = Access::guard(rpc_server(&host, cluster), access);
    let _timekeeper = env.urgent().spawn(async move { receive_batcher.keep_time().await });
    let _postman = env.urgent().spawn(host.clone().serve_datagrams());
    let _answers = env.urgent().spawn(host.clone().answer_datagrams());
    let _beacons = host.send_beacons();
    let renewal_interval = host.settings.tier_after.clamp(POLL_INTERVAL, BADGE_RENEWAL_INTERVAL);
    let is_current = || async {
        host.context.storage_checks.require_checked()?;
        host.logs.require_current_registry().await
    };
    tokio::select! {
        biased;
        Err(error) = badge_found => Err(error),
        failed = host.context.claim.keep(&host.logs) => failed,
        never = server.run(listener) => Ok(never),
        never = host.check_relay_links() => Ok(never),
        never = host.probes.probe_storage(&storage) => Ok(never),
        never = storage.keep_current(&registry, renewal_interval, || host.hosts_up(), is_current) => Ok(never),
        never = host.context.storage_checks.run(env, &storage, &host.logs) => Ok(never),
        never = host.forwarder.follow_leader(env, &registry, &record.address, peers) => Ok(never),
    }
}

fn rpc_server(host: &Arc<Host>, cluster: ClusterId) -> Server {
    let [for_events, for_orders, for_control, for_health, for_backups] =
        std::array::from_fn(|_| host.clone());
    let server = Server::new(&host.env, Some(cluster))
        .with_boot(host.boot)
        .with_membership(host.logs.membership())
        .with_limits(ServerLimits::for_memory(host.settings.memory_bytes));
    let connections = server.connection_counter();
    crate::frontend::releases::serve(server, host)
        .serve(move |call| for_events.take_events_call(call))
        .serve(move |call| for_orders.take_orders_call(call, &connections))
        .serve(move |call| for_health.take_health_call(call))
        .serve(move |call| crate::backup::take_call(&for_backups, call))
        .serve_unparsed::<ControlCall>(move |call| {
            let host = for_control.clone();
            host.probes.gauge.count_request();
            for_control
                .env
                .spawn(async move {
                    host.forwarder.forward(&host.env, &host.context.registry, &host.routes, call).await
                })
                .detach();
        })
}

/// With far fewer hosts than places, most of the storage would stay empty, so objects are then spread.
fn prefer_local_place(
    env: &Env,
    storage: &Arc<dyn LongTerm>,
    address: &Address,
    routes: &RouteTable,
) -> (ChoosePlace, Task) {
    let (place, places, routes) =
        (Arc::new(OnceLock::new()), storage.name_in_each_place("").len(), routes.clone());
    let (found, storage, address, resolver) = (place.clone(), storage.clone(), address.clone(), env.clone());
    let finding = env.spawn(async move { _ = found.set(storage.local_place(&resolver, &address).await) });
    (Arc::new(move || place.get().copied()?.filter(|_| 2 * routes.host_count() >= places)), finding)
}

impl Host {
    fn take_orders_call(
        self: &Arc<Self>,
        call: OrdersCall,
        connections: impl Fn() -> Vec<(ClientId, usize)>,
    ) {
        match call {
            OrdersCall::Assign(Inbound { request, responder, .. }) => {
                continuity::on_message_from(request.leader, &self.context.continuity);
                self.assign(request);
                responder.reply(&());
            }
            OrdersCall::Report(report) => {
                // A host that is replaced for being busy only makes the others busier.
                report.responder.hasten();
                let (epoch, address, boot) = report.request.leader.clone();
                self.forwarder.learn_of_leader(&self.env, epoch, (address, boot), self.peers);
                self.env.spawn(self.clone().report(report)).detach();
            }
            OrdersCall::ApplyOrders(obey) => self.obey(obey),
            OrdersCall::SetContinuity(Inbound { request, responder, .. }) => {
                if request.host == self.boot {
                    continuity::on_word(request.continuity, &self.context.continuity);
                }
                responder.reply(&());
            }
            OrdersCall::ConfirmClaim(Inbound { request, responder, .. }) => self
                .answer(responder, |host| async move {
                    host.context.claim.confirm(request.skips_challenge).await
                }),
            OrdersCall::CheckStorage(Inbound { request, responder, .. }) => {
                self.answer(responder, |host| async move {
                    let ContainerContext { claim, storage_checks, .. } = &host.context;
                    let failure = host.probes.check_storage(claim.storage(), request).await;
                    let refusal = claim.require_home().and_then(|()| storage_checks.require_checked()).err();
                    Ok(failure.or(refusal.map(|it| it.to_string())))
                })
            }
            OrdersCall::GetClientUsage(Inbound { request, responder, .. }) => {
                responder.finish(self.container(request.container).map(|container| {
                    let mut usage = container.inspect(State::usage);
                    for (client, count) in connections() {
                        usage.entry(client).or_default().0.insert(Resource::Connections, count as u64);
                    }
                    usage
                }));
            }
        }
    }

    fn obey(self: &Arc<Self>, Inbound { request, responder, .. }: Inbound<ApplyOrders>) {
        continuity::on_message_from(request.leader, &self.context.continuity);
        let owned = self.container(request.container).ok().filter(|it| it.epoch >= request.epoch);
        let obeying =
            owned.ok_or(Error::NotOwner(request.container)).map(|container| container.obey(request));
        self.answer(responder, |_| async move { obeying?.await });
    }
}
