//! Every real server on a simulated machine of its own: a [`Cluster`], with controllers, hosts and a file store.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anabranch_client::Client;
use anabranch_ledger::Node;
use anabranch_model::{Address, Error};
use anabranch_platform::{Env, Listener};
use anabranch_registry::Registry;
use anabranch_registry::records::HostRecord;
use anabranch_storage::file_store::{self, Conditions, FileStore, MemoryBackend};
use anabranch_wire::calls::orders::Phase;
use anabranch_world::World;
use bytes::Bytes;
use fastrand::Rng;
use parking_lot::Mutex;

use super::Tuning;
use super::copies::COPY_STARTED;
use super::storage_faults::VANISHED_MOUNT;
use super::tokens::{create_token, draw_secret};
use crate::cluster::address_of;
use crate::credential::Credential;
use crate::{Cluster, Process};

const CONTROLLERS: usize = 3;
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// For each step that must succeed once faults are over. The longest honest waits are for a missing log server to
/// be given up, and for a container's next listing of its objects.
const PROGRESS_WITHIN: Duration = Duration::from_secs(150);

pub struct Deployment {
    pub cluster: Arc<Cluster>,
    pub tuning: Tuning,
    pub controllers: Vec<Arc<Process>>,
    pub backend: MemoryBackend,
    /// How many a host asks for at its next start.
    pub containers_per_host: Arc<Mutex<u32>>,
    hosts: Mutex<Vec<Arc<Process>>>,
    file_stores: Vec<Address>,
    storage: FileStore,
    /// A file store that restarts finds its disks no better.
    storage_conditions: Arc<Mutex<Conditions>>,
    started_at: Duration,
}

impl Deployment {
    pub async fn start(world: &World, tuning: Tuning) -> Arc<Self> {
        Self::on(Cluster::start(world, tuning.shape.clone()).await, tuning)
    }

    /// Adds the other roles to a cluster, which may still be waiting for [`Cluster::init`].
    pub fn on(cluster: Arc<Cluster>, tuning: Tuning) -> Arc<Self> {
        Self::on_storage(MemoryBackend::default(), cluster, tuning)
    }

    /// The same, with long-term storage that may hold something already.
    pub fn on_storage(backend: MemoryBackend, cluster: Arc<Cluster>, tuning: Tuning) -> Arc<Self> {
        tracing::info!(?tuning);
        let world = cluster.world.clone();
        let storage_conditions = Arc::default();
        let add = |number| add_file_store(&cluster, number, &backend, &storage_conditions);
        let file_stores: Vec<_> = (0..tuning.file_stores).map(add).collect();
        let deployment = Arc::new(Self {
            controllers: (0..CONTROLLERS).map(|number| add_controller(&cluster, number, &tuning)).collect(),
            storage: FileStore::new(&world.env(), &file_stores),
            file_stores,
            hosts: Mutex::default(),
            containers_per_host: Arc::new(tuning.host.containers.into()),
            cluster,
            tuning,
            backend,
            storage_conditions,
            started_at: world.elapsed(),
        });
        (0..deployment.tuning.hosts).for_each(|_| deployment.add_host());
        deployment
    }

    pub fn world(&self) -> &World {
        &self.cluster.world
    }

    /// As an operator reaches it, by a path that no fault touches.
    pub fn registry(&self) -> Registry {
        Registry::new(&self.world().env(), self.cluster.registry.sound_path())
    }

    pub fn hosts(&self) -> Vec<Arc<Process>> {
        self.hosts.lock().clone()
    }

    /// All that containers have in long-term storage.
    pub fn objects(&self) -> BTreeMap<String, Bytes> {
        self.backend.objects().into_iter().filter(|(name, _)| !name.contains("/badges/")).collect()
    }

    pub fn host_addresses(&self) -> Vec<Address> {
        self.hosts().iter().map(|host| address_of(&host.node)).collect()
    }

    pub fn file_stores(&self) -> Vec<Address> {
        self.file_stores.clone()
    }

    pub fn controller_addresses(&self) -> Vec<Address> {
        self.controllers.iter().map(|controller| address_of(&controller.node)).collect()
    }

    pub fn add_host(&self) {
        self.add_host_with(self.tuning.kafka_memory_bytes);
    }

    /// With `None` it has no Kafka listener.
    pub fn add_host_with(&self, kafka_memory_bytes: Option<usize>) {
        let name = format!("host-{}", self.hosts().len());
        let (node, mut settings) = (identify(&self.cluster, &name), self.tuning.host.clone());
        let mut kafka = kafka_memory_bytes.map(|bytes| crate::kafka::settings(&node.address, bytes));
        if let Some((kafka, limit)) = kafka.as_mut().zip(self.tuning.kafka_idle_limit) {
            (kafka.offsets_kept_for, kafka.transactional_ids_kept_for) = (limit, limit);
        }
        settings.kafka = kafka.as_ref().map(|it| (it.advertised.clone(), it.inbox.clone()));
        let (file_stores, world) = (self.file_stores.clone(), self.world().clone());
        let (backend, restarts) = (self.backend.clone(), self.cluster.registry.restarts.clone());
        let containers = self.containers_per_host.clone();
        let host = self.cluster.add(&name, move |env, registry| {
            let (node, mut settings, storage) =
                (node.clone(), settings.clone(), FileStore::new(&env, &file_stores));
            settings.containers = *containers.lock();
            let (world, restarts, name) = (world.clone(), restarts.clone(), node.name.clone());
            // A storm loses the mount only once, so a host that starts after its return has no excuse.
            let has_returned = world.count(VANISHED_MOUNT) > 0 && !backend.is_swapped();
            let kafka = kafka
                .clone()
                .map(|it| crate::kafka::serve(env.clone(), registry.clone(), it.advertised.clone(), it));
            async move {
                let _kafka = kafka.map(|serve| env.spawn(serve));
                let listener = listen(&env, &node.address).await;
                let Err(error) =
                    anabranch_host::run(&env, node, registry, Arc::new(storage), listener, settings).await;
                let lacks_badge = error.to_string().contains("not the cluster's long-term storage");
                let has_met_bare_mount = world.count(VANISHED_MOUNT) > 0 && !has_returned;
                let has_met_copy = world.count(COPY_STARTED) > 0 && matches!(error, Error::Damaged(_));
                let must_restart = restarts.excuses(name.as_str(), &error);
                assert!(
                    (lacks_badge && has_met_bare_mount) || has_met_copy || must_restart,
                    "a host stopped: {error}"
                );
            }
        });
        self.hosts.lock().push(host);
    }

    /// A client that never gives up, on the scenario's own machine, which no fault reaches.
    pub async fn client(&self) -> Client {
        self.client_with(Default::default()).await
    }

    pub async fn client_with(&self, settings: anabranch_client::Settings) -> Client {
        let settings = anabranch_client::Settings { call_deadline: None, ..settings };
        let (env, hosts) = (self.world().env(), self.host_addresses());
        self.finish("connecting", Client::connect_with(&env, &hosts, settings)).await
    }

    /// A token with every right, if the cluster is secure.
    pub(super) async fn credential_for(&self, client: &str, rng: &mut Rng) -> Option<Credential> {
        let (env, hosts) = (self.world().env(), self.host_addresses());
        let token = env.is_secure().then(|| draw_secret(rng))?;
        let is_new = self.world().elapsed() == self.started_at;
        let create = async {
            match create_token(&env, &hosts, &token, client).await {
                // Hosts that have only just been started may not be listening yet.
                Err(_) if is_new => self.world().sleep(LOOK_EVERY).await,
                outcome => return outcome,
            }
            create_token(&env, &hosts, &token, client).await
        };
        self.finish("creating a token", create).await;
        Some(Credential::bearer(&token))
    }

    /// Makes the same token from the same draw. It tries again as a client would, since a storm may only just have ended.
    pub(super) async fn create_token_again(&self, client: &str, rng: &mut Rng) {
        let (env, hosts, token) = (self.world().env(), self.host_addresses(), draw_secret(rng));
        let create = async {
            loop {
                match create_token(&env, &hosts, &token, client).await {
                    Err(error) if !error.is_refusal() => self.world().sleep(LOOK_EVERY).await,
                    outcome => return outcome,
                }
            }
        };
        self.finish("creating a token again", create).await;
    }

    /// Waits until every instance of the file store has heard.
    pub async fn set_storage(&self, conditions: Conditions) {
        *self.storage_conditions.lock() = conditions;
        while self.storage.set_conditions(conditions).await.is_err() {
            self.world().sleep(LOOK_EVERY).await;
        }
    }

    /// Waits for work that must succeed.
    pub async fn finish<T>(&self, what: &str, work: impl Future<Output = anabranch_model::Result<T>>) -> T {
        match self.world().env().timeout(PROGRESS_WITHIN, work).await {
            Some(result) => result.unwrap_or_else(|error| panic!("{what} failed: {error}")),
            None => panic!("no progress with {what}; {}", self.troubles().await),
        }
    }

    /// Waits until `check` stops saying what is lacking.
    pub async fn require<T>(&self, what: &str, mut check: impl AsyncFnMut() -> Result<T, String>) -> T {
        let deadline = self.world().elapsed() + PROGRESS_WITHIN;
        loop {
            self.cluster.check_disk_budgets();
            match check().await {
                Ok(found) => return found,
                Err(_) if self.world().elapsed() < deadline => {}
                Err(why) => panic!("no progress towards {what}; {}; {why}", self.troubles().await),
            }
            self.world().sleep(LOOK_EVERY).await;
        }
    }

    /// What an operator would see.
    async fn troubles(&self) -> String {
        let (env, hosts) = (self.world().env(), self.host_addresses());
        let status = async { Client::connect_with(&env, &hosts, Default::default()).await?.status().await };
        let Ok(status) = status.await else { return "no controller answers".into() };
        let containers = status.hosts.iter().flat_map(|host| &host.containers);
        let troubled = containers.filter(|it| it.throttled || it.phase != Phase::Serving);
        let troubled = Vec::from_iter(troubled.map(|it| (it.container, &it.phase, it.backlog_bytes)));
        let rooms = Vec::from_iter(status.log_servers.iter().map(|it| it.room.map(|room| room.free_bytes)));
        format!("throttled or not serving: {troubled:?}; free bytes: {rooms:?}")
    }
}

fn identify(cluster: &Cluster, name: &str) -> Node {
    let address = address_of(&cluster.world.node(name));
    let (machine, zone) = cluster.shape.place_of(name);
    Node { name: name.parse().expect("it is valid"), machine, zone, address }
}

async fn listen(env: &Env, address: &Address) -> Box<dyn Listener> {
    env.listen(address).await.expect("the port is free")
}

fn add_controller(cluster: &Cluster, number: usize, tuning: &Tuning) -> Arc<Process> {
    let name = format!("controller-{number}");
    let (node, settings) = (identify(cluster, &name), tuning.controller.clone());
    let (awaited_hosts, restarts) = (Mutex::new(Some(tuning.hosts)), cluster.registry.restarts.clone());
    cluster.add(&name, move |env, registry| {
        let (node, settings, hosts) = (node.clone(), settings.clone(), awaited_hosts.lock().take());
        let (restarts, name) = (restarts.clone(), node.name.clone());
        async move {
            // A first leader that finds all the hosts at once numbers their containers in the order of their names.
            if let Some(hosts) = hosts {
                env.timeout(LOOK_EVERY, await_hosts(&registry, hosts)).await;
            }
            let listener = listen(&env, &node.address).await;
            let error = anabranch_controller::run(&env, registry, listener, node, settings).await;
            assert!(restarts.excuses(name.as_str(), &error), "a controller stopped: {error}");
        }
    })
}

async fn await_hosts(registry: &Registry, count: usize) {
    let mut hosts = registry.follow::<HostRecord>();
    while hosts.next().await.records.len() < count {}
}

fn add_file_store(
    cluster: &Cluster,
    number: usize,
    backend: &MemoryBackend,
    conditions: &Arc<Mutex<Conditions>>,
) -> Address {
    let (name, backend, conditions) = (format!("files-{number}"), backend.clone(), conditions.clone());
    let address = identify(cluster, &name).address;
    let listens_at = address.clone();
    cluster.add(&name, move |env, _| {
        let (address, backend, conditions) = (listens_at.clone(), backend.clone(), *conditions.lock());
        async move { match file_store::serve(&env, backend, conditions, listen(&env, &address).await).await {} }
    });
    address
}
