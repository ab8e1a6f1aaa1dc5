//! Registers a host's process, and keeps up what all its containers share.

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};

use anabranch_container::{ChoosePlace, Settings};
use anabranch_ledger::{LogClient, Node as Identity};
use anabranch_model::{Address, BootId, NodeName, Result};
use anabranch_platform::{Env, Task};
use anabranch_registry::records::HostRecord;
use anabranch_registry::{Registry, Restoration};
use anabranch_storage::LongTerm;
use anabranch_storage_guard::badge::Badged;
use anabranch_storage_guard::checks::StorageChecks;
use anabranch_storage_guard::claim::Claim;
use anabranch_wire::calls::control::{Cause, Problem};
use anabranch_wire::calls::orders::{CheckStorage, Continuity};
use anabranch_wire::rpc::{PeerSettings, Server};
use anabranch_wire::voucher::VoucherKey;
use futures::FutureExt;
use futures::future::{BoxFuture, Fuse};
use tokio::sync::{Notify, watch};

use super::forward::Forwarder;
use super::probes::Probes;
use super::releases;
use super::routes::RouteTable;
use super::tokens::{self, Credentials};
use crate::tuning::{BADGE_RENEWAL_INTERVAL, POLL_INTERVAL};

pub(crate) struct Node {
    pub(super) env: Env,
    pub(super) name: NodeName,
    pub(super) address: Address,
    pub(super) boot: BootId,
    pub(super) settings: Arc<Settings>,
    pub(super) peers: PeerSettings,
    pub(super) registry: Registry,
    pub(super) logs: LogClient,
    pub(super) storage: Arc<Badged>,
    pub(super) storage_checks: Arc<StorageChecks>,
    pub(super) claim: Arc<Claim>,
    pub(super) choose_place: ChoosePlace,
    pub(super) routes: RouteTable,
    pub(super) forwarder: Arc<Forwarder>,
    pub(super) probes: Arc<Probes>,
    /// Only a secure host has any.
    pub(super) credentials: Option<Arc<Credentials>>,
    pub(super) voucher_key: watch::Sender<VoucherKey>,
    pub(super) continuity: watch::Sender<Continuity>,
    pub(super) report_due: Arc<Notify>,
    _finding_place: Task,
}

/// The search for the storage's badge, which goes on after the start if the storage is slow.
pub(crate) struct BadgeSearch(Fuse<BoxFuture<'static, Result<()>>>);

impl Node {
    pub async fn start(
        env: &Env,
        Identity { name, machine, zone, address }: Identity,
        registry: Registry,
        logs: LogClient,
        storage: Arc<dyn LongTerm>,
        settings: Settings,
    ) -> Result<(Arc<Self>, BadgeSearch)> {
        let cluster = logs.cluster();
        let folder = Restoration::of(&registry, cluster).await?.and_then(|it| it.folder).unwrap_or(cluster);
        let routes = RouteTable::default();
        let (choose_place, _finding_place) = prefer_local_place(env, &storage, &address, &routes);
        let storage =
            Arc::new(Badged::new(env, storage, folder).looking_for_copies(settings.looks_for_copies));
        let mut search = BadgeSearch::begin(storage.clone(), registry.clone());
        // A host should not join only to stop, but it is needed most when storage is down.
        env.timeout(settings.rpc_timeout / 4, &mut search.0).await.transpose()?;
        let (boot, containers) = (BootId(env.secret()), settings.containers);
        let record = HostRecord { name, machine, zone, address, boot, containers, draining: false };
        registry.register(&record.name, record.clone()).await?;

        let peers = PeerSettings { cluster: Some(cluster), rpc_timeout: settings.rpc_timeout };
        let credentials = match env.is_secure() {
            true => Some(Credentials::catch_up(env, &registry, peers, logs.registration()).await?),
            false => None,
        };
        let forwarder = Arc::new(Forwarder::new(logs.registration()));
        let (continuity, schedule) = (watch::Sender::default(), storage.probe_schedule.clone());
        let node = Self {
            env: env.clone(),
            name: record.name,
            address: record.address,
            boot,
            settings: Arc::new(settings),
            peers,
            storage_checks: Arc::new(StorageChecks::new(&registry, &storage)),
            claim: Arc::new(Claim::new(env, &registry, &storage, boot, continuity.subscribe())),
            probes: Probes::new(
                env,
                logs.links().clone(),
                routes.clone(),
                forwarder.clone(),
                peers,
                schedule,
            )
            .into(),
            registry,
            logs,
            storage,
            choose_place,
            routes,
            forwarder,
            credentials,
            voucher_key: Default::default(),
            continuity,
            report_due: Arc::default(),
            _finding_place,
        };
        Ok((Arc::new(node), search))
    }

    /// Adds the services that need no container: health, tokens and releases.
    pub fn serve(&self, server: Server) -> Server {
        let (probes, boot) = (self.probes.clone(), self.boot);
        let server =
            releases::serve(server, &self.env, &self.registry, self.logs.registration(), &self.routes);
        tokens::serve(server, self.credentials.clone()).serve(move |call| probes.take_call(boot, call))
    }

    /// Fails only if the storage is not the cluster's, or the host must restart.
    pub async fn run(&self, search: BadgeSearch, hosts_up: impl Fn() -> usize + Sync) -> Result<Infallible> {
        let Self { env, registry, logs, storage, .. } = self;
        let _beacons = self.probes.send_beacons(&self.name, self.boot, self.voucher_key.subscribe());
        let renewal_interval = self.settings.tier_after.clamp(POLL_INTERVAL, BADGE_RENEWAL_INTERVAL);
        let is_current = || async {
            self.storage_checks.require_checked()?;
            logs.require_current_registry().await
        };
        tokio::select! {
            biased;
            Err(error) = search.0 => Err(error),
            failed = self.claim.keep(logs) => failed,
            never = self.probes.probe_storage(storage) => Ok(never),
            never = storage.keep_current(registry, renewal_interval, hosts_up, is_current) => Ok(never),
            never = self.storage_checks.run(env, storage, logs) => Ok(never),
            never = self.forwarder.follow_leader(env, registry, &self.address, self.peers) => Ok(never),
        }
    }

    /// Gives why the storage cannot be used now, if it cannot.
    pub(super) async fn check_storage(&self, share: CheckStorage) -> Option<String> {
        let failure = self.probes.check_storage(self.claim.storage(), share).await;
        let refusal = self.claim.require_home().and_then(|()| self.storage_checks.require_checked()).err();
        failure.or(refusal.map(|it| it.to_string()))
    }

    pub(super) fn outages(&self) -> Vec<Problem> {
        let storage = self
            .probes
            .storage_failure()
            .map(|why| Cause::Storage.of(&self.name, format!("long-term storage fails: {why}")));
        let registry = self.logs.lacks_registry().then(|| match self.logs.lacks_keepers() {
            true => Cause::Registry.of(&self.name, "most keepers do not answer it"),
            false => Cause::Registry.of(&self.name, self.registry.health().why_silent()),
        });
        storage.into_iter().chain(registry).collect()
    }
}

impl BadgeSearch {
    fn begin(storage: Arc<Badged>, registry: Registry) -> Self {
        Self(async move { storage.find_badge(&registry).await }.boxed().fuse())
    }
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
