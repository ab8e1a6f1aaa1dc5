//! The real registry and the real log servers, on simulated machines. A scenario adds the rest.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anabranch_ledger::{Init, Initialised};
use anabranch_log_server::Settings;
use anabranch_model::{Address, ClusterId, Error, LogId, Machine, NodeName, Zone};
use anabranch_platform::Env;
use anabranch_registry::embedded::{self, MemoryStore};
use anabranch_registry::{Location, Registry};
use anabranch_world::{Conditions, DiskCopy, Node, World};
use fastrand::Rng;
use parking_lot::Mutex;

use crate::flaky_registry::FlakyRegistry;
use crate::restarts::RestartJudge;
use crate::{Chance, Process};

const PORT: u16 = 7400;
pub(crate) const OTHER_MEMBER: &str = "diverged-registry";

#[derive(Clone, Debug)]
pub struct Shape {
    /// Of each ledger.
    pub copies: usize,
    pub log_servers: usize,
    /// With more than one, the servers that have the number i share a machine, in zone i mod this.
    pub zones: usize,
    pub file_bytes: u64,
    pub budget_bytes: u64,
    /// As in `LogSettings`.
    pub believe_after: Option<Duration>,
}

impl Shape {
    pub fn draw(rng: &mut Rng) -> Self {
        let (copies, file_bytes) = (rng.pick(&[3, 3, 5]), rng.pick(&[4 << 10, 8 << 10, 32 << 10]));
        Self {
            copies,
            log_servers: copies + rng.pick(&[0, 0, 1, 2]),
            zones: 1,
            file_bytes,
            budget_bytes: rng.pick(&[512 << 10, 1 << 20, 4 << 20]),
            believe_after: rng.pick(&[None, Some(1), Some(30), Some(30)]).map(Duration::from_secs),
        }
    }

    /// Has three zones at one seed in four. It leaves every other draw as it is.
    #[must_use]
    pub fn with_drawn_zones(self, world: &World) -> Self {
        Self { zones: world.rng_for("zones").pick(&[1, 1, 1, 3]), ..self }
    }

    /// The registry, file stores and clients are in no zone.
    pub fn zone_of(&self, node: &str) -> Option<usize> {
        self.machine_of(node).map(|machine| machine % self.zones)
    }

    fn machine_of(&self, node: &str) -> Option<usize> {
        let (role, number) = node.split_once('-').filter(|_| self.zones > 1)?;
        number.parse().ok().filter(|_| ["host", "log", "controller"].contains(&role))
    }

    pub(crate) fn place_of(&self, node: &str) -> (Machine, Option<Zone>) {
        let machine = self.machine_of(node).map_or(node.into(), |number| format!("machine-{number}"));
        let zone = self.zone_of(node).map(|number| format!("zone-{number}").parse().expect("it is valid"));
        (machine.parse().expect("it is valid"), zone)
    }
}

pub struct Cluster {
    pub world: World,
    pub shape: Shape,
    /// It is drawn beforehand, so that a scenario can set up its clients before [`Cluster::init`].
    pub id: ClusterId,
    pub log_servers: Vec<Arc<Process>>,
    /// The network between faults.
    pub conditions: Conditions,
    pub registry_store: MemoryStore,
    pub(crate) registry: FlakyRegistry,
    /// The log servers' own disks, in their order, while they run on empty folders.
    pub(crate) unmounted: Mutex<Vec<DiskCopy>>,
    processes: Mutex<Vec<Arc<Process>>>,
    /// The shape's, unless a test has set another.
    budget_bytes: Arc<AtomicU64>,
}

impl Cluster {
    pub async fn start(world: &World, shape: Shape) -> Arc<Self> {
        let cluster = Self::start_without_init(world, shape);
        cluster.init().await;
        cluster
    }

    /// Does as `anabranch init --share-storage` does.
    pub async fn init(&self) {
        let (env, init) =
            (self.world.env(), Init { id: self.id, copies: self.shape.copies, shares_storage: true });
        let outcome = init.run(&env, &Registry::new(&env, self.registry.sound_path()), drop).await;
        assert!(matches!(outcome, Ok(Initialised::Created(_))), "{outcome:?}");
    }

    pub fn start_without_init(world: &World, shape: Shape) -> Arc<Self> {
        let mut rng = world.rng();
        let conditions = Conditions {
            latency: Duration::from_micros(rng.pick(&[50, 500, 5000])),
            partial_chance: rng.pick(&[0.0, 0.02, 0.3]),
            buffer_bytes: rng.pick(&[8 << 10, 1 << 20]),
            ..Conditions::default()
        };
        tracing::info!(?shape, ?conditions);
        world.set_conditions(conditions.clone());
        world.set_longest_poll(Duration::from_micros(rng.pick(&[0, 10, 100])));

        let (store, address) = (MemoryStore::default(), address_of(&world.node("registry")));
        let restarts = RestartJudge::new(world, shape.log_servers);
        let registry = FlakyRegistry::new(world, Location::Embedded(address.clone()), restarts);
        let registry_store = store.clone();
        let mut processes = vec![Process::new(world, "registry", move |env| {
            serve_registry(env, store.clone(), address.clone())
        })];
        let budget_bytes = Arc::new(AtomicU64::new(shape.budget_bytes));
        let log_servers: Vec<_> = (0..shape.log_servers)
            .map(|number| log_server(world, number, &shape, &budget_bytes, &registry))
            .collect();
        processes.extend_from_slice(&log_servers);
        processes.iter().for_each(Process::start);
        let id = Init::new(&world.env()).id;
        let (world, processes) = (world.clone(), processes.into());
        Arc::new(Self {
            world,
            shape,
            id,
            log_servers,
            conditions,
            registry_store,
            registry,
            unmounted: Mutex::default(),
            processes,
            budget_bytes,
        })
    }

    /// Starts `program` on a node of its own, and again after each crash. Storms strike it like any other.
    pub fn add<F: Future<Output = ()> + Send + 'static>(
        &self,
        name: &str,
        program: impl Fn(Env, Registry) -> F + Send + Sync + 'static,
    ) -> Arc<Process> {
        let registry = self.registry.for_process(name);
        let process =
            Process::new(&self.world, name, move |env| program(env.clone(), registry.connect(&env)));
        self.processes.lock().push(process.clone());
        process.start();
        process
    }

    /// Ends a process that was added, which frees its name for another.
    pub fn remove(&self, process: &Arc<Process>) {
        process.lose_for_good();
        self.processes.lock().retain(|it| !Arc::ptr_eq(it, process));
    }

    /// From now on a process that was added can read the registry, and not write to it.
    pub fn lose_registry_writes_of(&self, process: &Process) {
        self.registry.lose_writes_of(process.node.name());
    }

    /// From now on, these processes are answered by a member of the registry that goes on by itself from `state`.
    /// It may be done once. [`Cluster::end_divergence`] brings them back, and what that member has taken is then lost.
    pub fn diverge_registry(&self, state: MemoryStore, processes: &[&str]) {
        self.world.env().count("fault_registry_diverged");
        let address = address_of(&self.world.node(OTHER_MEMBER));
        Process::new(&self.world, OTHER_MEMBER, move |env| {
            serve_registry(env, state.clone(), address.clone())
        })
        .start();
        self.registry.set_diverged(processes.iter().map(|it| it.to_string()).collect());
    }

    pub fn end_divergence(&self) {
        self.registry.set_diverged(Default::default());
    }

    /// Since this was last called.
    pub fn take_registry_traffic(&self) -> crate::RegistryTraffic {
        self.registry.take_traffic()
    }

    pub fn mend_registry_writes(&self) {
        self.registry.mend_writes();
    }

    /// The registry first, then the log servers, then those that were added.
    pub fn processes(&self) -> Vec<Arc<Process>> {
        self.processes.lock().clone()
    }

    pub fn process(&self, name: &str) -> Arc<Process> {
        self.processes().into_iter().find(|it| it.node.name() == name).expect("it has been added")
    }

    pub fn processes_in(&self, zone: usize) -> Vec<Arc<Process>> {
        self.processes().into_iter().filter(|it| self.shape.zone_of(it.node.name()) == Some(zone)).collect()
    }

    pub fn surviving_log_servers(&self) -> impl Iterator<Item = &Arc<Process>> {
        self.log_servers.iter().filter(|server| !server.is_lost())
    }

    /// Does as `anabranch node declare-lost` does.
    pub async fn declare_lost(&self, server: &Process) -> anabranch_model::Result<Vec<LogId>> {
        let env = self.world.env();
        anabranch_ledger::declare_lost(&env, &Registry::new(&env, self.registry.sound_path()), &server.name())
            .await
    }

    /// Does as `anabranch node undrain --direct` does.
    pub async fn undrain_directly(&self, server: &NodeName) -> anabranch_model::Result<()> {
        anabranch_ledger::undrain(&Registry::new(&self.world.env(), self.registry.sound_path()), server).await
    }

    /// How many log servers have these bytes on their own disks, counting no further than `enough`.
    pub(crate) fn disks_with(&self, bytes: &[u8], enough: usize) -> usize {
        let unmounted = self.unmounted.lock();
        let has_them = |number: &usize| match unmounted.get(*number) {
            Some(disk) => disk.contains(bytes),
            None => self.log_servers[*number].node.disk().find(bytes).is_some(),
        };
        (0..self.log_servers.len()).filter(has_them).take(enough).count()
    }

    /// Whether any fault has yet destroyed something durable.
    pub fn has_lost_data(&self) -> bool {
        self.world.counts().keys().any(|event| event.starts_with("loss_by_"))
    }

    pub fn budget_bytes(&self) -> u64 {
        self.budget_bytes.load(Relaxed)
    }

    /// Restarts the log servers with this budget.
    pub fn set_budgets(&self, bytes: u64) {
        self.budget_bytes.store(bytes, Relaxed);
        for server in &self.log_servers {
            server.crash();
            server.start();
        }
    }

    pub fn check_disk_budgets(&self) {
        for Process { node, .. } in self.log_servers.iter().map(Arc::as_ref) {
            let used_bytes = node.disk().used_bytes();
            assert!(used_bytes <= self.budget_bytes(), "{node} is over its budget, at {used_bytes} bytes");
        }
    }
}

pub(crate) fn address_of(node: &Node) -> Address {
    node.address(PORT)
}

async fn serve_registry(env: Env, store: MemoryStore, address: Address) {
    let listener = env.listen(&address).await.expect("the port is free");
    let Err(error) = embedded::serve(&env, store.open(&env), listener).await;
    panic!("the registry stopped: {error}");
}

fn log_server(
    world: &World,
    number: usize,
    shape: &Shape,
    budget_bytes: &Arc<AtomicU64>,
    registry: &FlakyRegistry,
) -> Arc<Process> {
    let (name, budget_bytes) = (format!("log-{number}"), budget_bytes.clone());
    let (node, registry) = (world.node(&name), registry.for_process(&name));
    let (own_name, (machine, zone)) = (name.parse().expect("it is valid"), shape.place_of(&name));
    let settings = Settings {
        zone,
        file_bytes: Some(shape.file_bytes),
        ..Settings::new(own_name, machine, address_of(&node), shape.budget_bytes)
    };
    let observed = world.clone();
    Process::new(world, &name, move |env| {
        let (world, restarts, node) = (observed.clone(), registry.restarts.clone(), node.clone());
        let (disk, registry) = (Arc::new(node.disk()), registry.connect(&env));
        let settings = Settings { budget_bytes: budget_bytes.load(Relaxed), ..settings.clone() };
        async move {
            let listener = env.listen(&settings.address).await.expect("the port is free");
            let error = anabranch_log_server::run(&env, disk, registry, listener, settings).await;
            // A member that has diverged may have an earlier mark, or another boot's.
            let blames_the_registry = [
                "the registry is older than the cluster",
                "from another history",
                "another process has started as",
            ]
            .iter()
            .any(|words| error.to_string().contains(words));
            if world.count("fault_registry_diverged") > 0 && blames_the_registry {
                return env.count("log_server_stopped_by_a_diverged_registry");
            }
            if restarts.excuses(node.name(), &error) {
                return;
            }
            if world.count("fault_registry_restored") > 0
                && error.to_string().contains("the registry is older than the cluster")
            {
                return env.count("log_server_found_registry_stale");
            }
            if world.count("fault_disk_of_another_history") > 0
                && matches!(&error, Error::Damaged(why) if why.contains("from another history"))
            {
                return env.count("log_server_refused_its_disk");
            }
            assert!(error.to_string().starts_with("the disk failed"), "a log server stopped: {error}");
            env.count("log_server_stopped_by_its_disk");
        }
    })
}
