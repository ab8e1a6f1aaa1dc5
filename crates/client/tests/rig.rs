//! Servers with their default settings, on three machines unless a scenario asks for more.

use std::sync::Arc;

use anabranch_client::{Client, Compactor, Settings, Stream, StreamSettings};
use anabranch_platform::{Env, Listener};
use anabranch_registry::embedded::{self, MemoryStore};
use anabranch_registry::{Location, Registry};
use anabranch_storage::file_store::{self, FileStore, MemoryBackend};
use anabranch_world::{Node, World};

use crate::SECOND;

const MACHINES: usize = 3;
const CONTROLLERS: usize = 3;
pub const PORT: u16 = 7400;

#[derive(Clone)]
pub struct Cluster {
    pub world: World,
    pub hosts: Vec<Node>,
    /// If not, its clients use connections alone.
    datagrams: bool,
}

/// Runs a scenario on a new cluster for each of some seeds, without datagrams and with. `SEEDS=n` asks for more,
/// and `FIRST_SEED` for others.
pub fn run(seeds: u64, scenario: impl AsyncFn(Cluster)) {
    run_on(MACHINES, seeds, scenario);
}

pub fn run_on(machines: usize, seeds: u64, scenario: impl AsyncFn(Cluster)) {
    [false, true].into_iter().for_each(|datagrams| run_with(datagrams, machines, seeds, &scenario));
}

pub fn run_with(datagrams: bool, machines: usize, seeds: u64, scenario: impl AsyncFn(Cluster)) {
    println!("with datagrams: {datagrams}");
    let asked = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let first = asked("FIRST_SEED", 0);
    for seed in first..first + asked("SEEDS", seeds) {
        World::run(seed, async |world| scenario(Cluster::start(world, machines, datagrams).await).await);
    }
}

impl Cluster {
    async fn start(world: World, machines: usize, datagrams: bool) -> Self {
        world.set_time_limit(SECOND * 600);
        let hosts = (0..machines).map(|machine| world.node(&format!("host-{machine}"))).collect();
        let cluster = Self { world, hosts, datagrams };
        cluster.serve("registry-0", |env, _, _, listener| async move {
            _ = embedded::serve(&env, MemoryStore::default().open(&env), listener).await;
        });
        cluster.serve("files-0", |env, _, _, listener| async move {
            _ = file_store::serve(&env, MemoryBackend::default(), Default::default(), listener).await;
        });
        for machine in 0..machines {
            cluster.start_log_server(machine);
            cluster.start_host(machine);
            if machine < CONTROLLERS {
                cluster.start_controller(machine);
            }
        }
        let env = cluster.world.env();
        let registry = Location::Embedded(cluster.world.node("registry-0").address(PORT)).connect(&env);
        anabranch_ledger::Init::new(&env).run(&env, &registry, drop).await.unwrap();
        let client = cluster.client("admin").await;
        let containers =
            async || client.routes().await.unwrap().hosts.iter().filter(|it| !it.1.is_empty()).count();
        cluster.until(async || containers().await == machines).await;
        cluster
    }

    pub fn start_host(&self, machine: usize) {
        let files = self.world.node("files-0").address(PORT);
        self.serve(&format!("host-{machine}"), |env, node, registry, listener| async move {
            let storage = Arc::new(FileStore::new(&env, &[files]));
            _ = anabranch_host::run(&env, node, registry, storage, listener, Default::default()).await;
        });
    }

    /// Without these, no stream is compacted.
    pub fn start_compactors(&self) {
        for host in &self.hosts {
            let compactor =
                Compactor { host: host.name().parse().unwrap(), address: host.address(PORT), max_keys: 1000 };
            let node = self.world.node(&host.name().replace("host", "compactor"));
            node.start(|env| async move { match compactor.run(env).await {} });
        }
    }

    pub fn start_controller(&self, machine: usize) {
        self.start_controller_with(machine, Default::default());
    }

    /// Restarts every controller, so that a host loses its containers only once it is declared down.
    pub async fn leave_load_on_sick_hosts(&self) {
        for machine in 0..CONTROLLERS {
            self.world.node(&format!("controller-{machine}")).crash();
            let settings = anabranch_controller::Settings { max_sick_hosts: 0, ..Default::default() };
            self.start_controller_with(machine, settings);
        }
        self.world.sleep(SECOND).await;
    }

    fn start_controller_with(&self, machine: usize, settings: anabranch_controller::Settings) {
        self.serve(&format!("controller-{machine}"), |env, node, registry, listener| async move {
            anabranch_controller::run(&env, registry, listener, node, settings).await;
        });
    }

    pub fn start_log_server(&self, machine: usize) {
        self.start_log_server_with_budget(machine, 1 << 30);
    }

    /// Restarts every log server.
    pub fn set_budget(&self, budget_bytes: u64) {
        for machine in 0..self.hosts.len() {
            self.world.node(&format!("log-{machine}")).crash();
            self.start_log_server_with_budget(machine, budget_bytes);
        }
    }

    fn start_log_server_with_budget(&self, machine: usize, budget_bytes: u64) {
        let name = format!("log-{machine}");
        let disk = Arc::new(self.world.node(&name).disk());
        self.serve(
            &name,
            move |env, anabranch_ledger::Node { name, machine, address, .. }, registry, listener| async move {
                let mut settings = anabranch_log_server::Settings::new(name, machine, address, budget_bytes);
                (settings.file_bytes, settings.least_files) = (Some(4 << 20), 4);
                anabranch_log_server::run(&env, disk, registry, listener, settings).await;
            },
        );
    }

    fn serve<F: Future<Output = ()> + Send>(
        &self,
        name: &str,
        server: impl FnOnce(Env, anabranch_ledger::Node, Registry, Box<dyn Listener>) -> F + Send + 'static,
    ) {
        let (node, machine) = (self.world.node(name), name.rsplit('-').next().unwrap());
        let (name, machine, address) = (name.parse().unwrap(), machine.parse().unwrap(), node.address(PORT));
        let registry = Location::Embedded(self.world.node("registry-0").address(PORT));
        node.start(|env| async move {
            let (registry, listener) = (registry.connect(&env), env.listen(&address).await.unwrap());
            server(env, anabranch_ledger::Node { name, machine, address, zone: None }, registry, listener)
                .await;
            panic!("a server stopped");
        });
    }

    /// Cuts a host off from every other server, but not from clients.
    pub fn isolate(&self, host: &Node) {
        let roles = ["host", "log", "controller", "registry", "files"];
        let names = roles
            .iter()
            .flat_map(|role| (0..self.hosts.len()).map(move |machine| format!("{role}-{machine}")));
        names
            .filter(|name| name != host.name())
            .for_each(|name| self.world.cut(host, &self.world.node(&name)));
    }

    pub async fn client(&self, name: &str) -> Client {
        self.client_on(&self.world.node(name).env(), Settings::default()).await
    }

    pub async fn client_on(&self, env: &Env, settings: Settings) -> Client {
        let seeds: Vec<_> = self.hosts.iter().map(|host| host.address(PORT)).collect();
        let settings = Settings { datagrams: settings.datagrams && self.datagrams, ..settings };
        Client::connect_with(env, &seeds, settings).await.unwrap()
    }

    /// A new stream, on a client of its own.
    pub async fn stream(&self, name: &str, segments: u32) -> Stream {
        self.client("admin").await.create_stream(name, segments, StreamSettings::default()).await.unwrap()
    }

    pub async fn until(&self, mut condition: impl AsyncFnMut() -> bool) {
        while !condition().await {
            self.world.sleep(SECOND / 20).await;
        }
    }
}
