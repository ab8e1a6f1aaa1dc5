//! Real log servers and a registry, with processes that can own one log.

use std::sync::Arc;
use std::time::Duration;

use anabranch_ledger::{IfMissing, Log, LogClient, LogSettings, Node, Parts, SpaceClass, Wait};
use anabranch_model::{ClusterId, LogId, Lsn, OwnerEpoch};
use anabranch_registry::embedded::MemoryStore;
use anabranch_registry::first_start::RollCall;
use anabranch_registry::records::LogServerRecord;
use anabranch_registry::{Location, Registry};
use anabranch_sim::{Cluster, Process, Shape};
use anabranch_world::World;
use bytes::Bytes;
use parking_lot::Mutex;

use crate::rig::SECOND;

pub const LOG: LogId = LogId::Controller;
const BUDGET_BYTES: u64 = 64 << 20;
const FILE_BYTES: u64 = 2 << 20;

pub struct Scene {
    pub world: World,
    pub cluster: Arc<Cluster>,
    pub log: LogId,
}

/// When a backup of the registry is made, in a cluster that has yet to acknowledge anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    BeforeInit,
    /// The servers have answered the roll call of an `init` that got no further.
    AfterRollCall,
    JustAfterInit,
}

/// Runs `scenario` with a backup from each moment. It calls [`Scene::init`] where the log is to begin.
pub fn with_early_backups(seed: u64, log_servers: usize, scenario: impl AsyncFn(Scene, MemoryStore, Moment)) {
    for moment in [Moment::BeforeInit, Moment::AfterRollCall, Moment::JustAfterInit] {
        println!("seed {seed}, {moment:?}");
        World::run(seed, async |world| {
            let scene = Scene::start_without_init(&world, log_servers).await;
            match moment {
                Moment::BeforeInit => {}
                Moment::AfterRollCall => {
                    let call = RollCall { cluster: ClusterId(1), round: 0, seeds: None };
                    scene.registry().put(RollCall::KEY, &call).await.unwrap();
                    world.sleep(SECOND).await;
                }
                Moment::JustAfterInit => scene.init().await,
            }
            let backup = scene.cluster.registry_store.copy();
            world.sleep(SECOND).await;
            scenario(scene, backup, moment).await;
        });
    }
}

impl Scene {
    pub async fn start(world: &World, log_servers: usize) -> Self {
        let scene = Self::launch(world, log_servers);
        scene.init().await;
        world.sleep(5 * SECOND).await;
        scene
    }

    pub async fn start_without_init(world: &World, log_servers: usize) -> Self {
        let scene = Self::launch(world, log_servers);
        world.sleep(5 * SECOND).await;
        scene
    }

    fn launch(world: &World, log_servers: usize) -> Self {
        let (file_bytes, budget_bytes) = (FILE_BYTES, BUDGET_BYTES);
        let shape = Shape { copies: 3, log_servers, zones: 1, file_bytes, budget_bytes, believe_after: None };
        let cluster = Cluster::start_without_init(world, shape);
        world.set_conditions(Default::default());
        Self { world: world.clone(), cluster, log: LOG }
    }

    /// Does nothing if it has been run.
    pub async fn init(&self) {
        if self.registry().find_cluster().await.unwrap().is_none() {
            self.cluster.init().await;
        }
    }

    fn registry(&self) -> Registry {
        Location::Embedded(self.world.node("registry").address(7400)).connect(&self.world.env())
    }

    pub fn server(&self, number: usize) -> &Arc<Process> {
        &self.cluster.log_servers[number]
    }

    /// A log server that shares its `--machine` with others.
    pub fn add_server(&self, name: &str, machine: &str) -> Arc<Process> {
        let node = self.world.node(name);
        let (own_name, machine) = (name.parse().unwrap(), machine.parse().unwrap());
        let settings =
            anabranch_log_server::Settings::new(own_name, machine, node.address(7400), BUDGET_BYTES);
        self.cluster.add(name, move |env, registry| {
            let (disk, settings) = (Arc::new(node.disk()), settings.clone());
            async move {
                let listener = env.listen(&settings.address).await.unwrap();
                panic!("{}", anabranch_log_server::run(&env, disk, registry, listener, settings).await);
            }
        })
    }

    /// The log servers that have registered.
    pub async fn joined(&self) -> Vec<String> {
        let servers = self.registry().list_patiently::<LogServerRecord>().await.unwrap().entries;
        servers.into_iter().map(|(name, _)| name).collect()
    }

    pub async fn await_joined(&self, servers: usize) {
        let deadline = self.world.elapsed() + 30 * SECOND;
        while self.joined().await.len() < servers {
            assert!(self.world.elapsed() < deadline, "only {:?} have joined", self.joined().await);
            self.world.sleep(SECOND / 10).await;
        }
    }

    /// A new server cannot take the place of one keeper of two, until that `absent` one is declared lost.
    pub async fn admit_without(&self, absent: &Process) {
        self.world.sleep(3 * SECOND).await;
        let keepers = self.cluster.keeper_set().await.members;
        assert!(
            keepers.len() == 2 && keepers.contains_key(&absent.name()),
            "one of two has chosen {keepers:?}"
        );
        self.cluster.declare_lost(absent).await.unwrap();
    }

    pub async fn client(&self, name: &str) -> LogClient {
        self.client_with(name, name, LogSettings::default()).await
    }

    pub async fn client_with(&self, name: &str, machine: &str, settings: LogSettings) -> LogClient {
        let (id, address) = (self.cluster.id, self.world.node(name).address(1));
        let node =
            Node { name: name.parse().unwrap(), machine: machine.parse().unwrap(), address, zone: None };
        let (sender, mut clients) = tokio::sync::mpsc::channel(1);
        self.cluster.add(name, move |env, registry| {
            sender.try_send(LogClient::new(&env, &registry, id, node.clone(), settings.clone())).ok();
            std::future::pending()
        });
        let client = clients.recv().await.unwrap();
        self.world.sleep(SECOND).await;
        client
    }

    /// The error says what the takeover was still waiting for.
    pub async fn take_over(&self, client: &LogClient, epoch: u64, within: Duration) -> Result<Log, String> {
        let awaited = Mutex::new(String::new());
        let waiting = |what: Wait| *awaited.lock() = what.to_string();
        let take_over =
            Log::take_over(client, self.log, OwnerEpoch(epoch), IfMissing::RegistryIsStale, &waiting);
        match self.world.env().timeout(within, take_over).await {
            Some(taken) => taken.map_err(|stopped| stopped.to_string()),
            None => Err(format!("after {within:?} it waits for {}", awaited.lock())),
        }
    }

    /// A takeover must wait for the keepers, and name all of those that are `away`.
    pub async fn require_wait_for_keepers(&self, client: &LogClient, epoch: u64, away: &[&Arc<Process>]) {
        let why =
            self.take_over(client, epoch, 20 * SECOND).await.err().expect("it went on without most keepers");
        let keepers = self.cluster.keeper_set().await.members;
        let mut awaited = away.iter().map(|it| it.name()).filter(|it| keepers.contains_key(it));
        assert!(why.contains("keepers") && why.contains("node declare-lost"), "{why}");
        assert!(awaited.all(|it| why.contains(it.as_str())), "{why}");
    }

    pub async fn own(&self, client: &LogClient, epoch: u64) -> Log {
        self.take_over(client, epoch, 60 * SECOND).await.unwrap()
    }

    /// Waits until `anabranch node wait` would have nothing to say of the logs.
    pub async fn await_all_copies(&self, client: &LogClient, within: Duration) -> Result<(), Vec<String>> {
        let deadline = self.world.elapsed() + within;
        loop {
            self.world.sleep(SECOND).await;
            match client.census(None).await.unwrap() {
                pending if pending.is_empty() => return Ok(()),
                pending if self.world.elapsed() > deadline => return Err(pending),
                _ => {}
            }
        }
    }
}

pub fn restart(server: &Arc<Process>) {
    server.lose_power();
    server.start();
}

/// Returns once it is acknowledged.
pub async fn append(log: &Log, text: &str) {
    let lsn = log.append(Bytes::new(), Bytes::copy_from_slice(text.as_bytes()), SpaceClass::Data);
    log.acknowledgement(lsn).await.unwrap();
}

pub async fn contents(log: &Log) -> Vec<String> {
    let mut texts = Vec::new();
    while Lsn(texts.len() as u64) < log.acknowledged() {
        let entries = log.reader().read(Lsn(texts.len() as u64)..log.acknowledged(), Parts::Whole).await;
        texts.extend(entries.unwrap().iter().map(|entry| String::from_utf8_lossy(&entry.body).into_owned()));
    }
    texts
}
