//! Three of each role, with default settings, each on a machine of its own.

use std::sync::Arc;
use std::time::Duration;

use anabranch_client::Client;
use anabranch_controller::Limits;
use anabranch_model::{Address, ContainerId, LogId};
use anabranch_platform::{Env, Listener};
use anabranch_registry::records::{LogRecord, Owner};
use anabranch_registry::{Location, Registry, embedded};
use anabranch_storage::file_store::{self, FileStore};
use anabranch_wire::calls::orders::Phase;
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::{Node, World};

pub const PORT: u16 = 7400;
pub const SECOND: Duration = Duration::from_secs(1);
pub const HOSTS: [&str; 3] = ["host-0", "host-1", "host-2"];
pub const LOG_SERVERS: [&str; 3] = ["log-0", "log-1", "log-2"];
pub const CONTROLLERS: [&str; 3] = ["controller-0", "controller-1", "controller-2"];

pub struct Cluster {
    pub world: World,
    pub client: Client,
}

/// Runs a scenario on a cluster with this many controllers, once it serves.
pub fn run(seed: u64, controllers: usize, scenario: impl AsyncFnOnce(&Cluster)) {
    World::run(seed, |world| async move {
        world.set_time_limit(3600 * SECOND);
        for name in [&["registry", "store"][..], &LOG_SERVERS, &HOSTS].concat() {
            start(&world, name);
        }
        let env = world.env();
        anabranch_ledger::Init::new(&env).run(&env, &registry(&world, &env), drop).await.unwrap();
        world.sleep(SECOND).await;
        CONTROLLERS[..controllers].iter().for_each(|name| start(&world, name));
        let hosts = HOSTS.map(|name| world.node(name).address(PORT));
        let client = Client::connect_with(&world.env(), &hosts, Default::default()).await.unwrap();
        let cluster = Cluster { world, client };
        cluster.until_containers_are_home().await;
        scenario(&cluster).await;
    });
}

/// Starts the role that the name begins with.
pub fn start(world: &World, name: &str) {
    start_as(world, &world.node(name), name, Limits::default());
}

/// The limits are a controller's.
pub fn start_as(world: &World, node: &Node, name: &str, limits: Limits) {
    let (world, node, name) = (world.clone(), node.clone(), name.to_owned());
    node.clone().start(move |env| async move {
        let listener = env.listen(&node.address(PORT)).await.unwrap();
        panic!("{node} stopped: {}", serve(&world, &node, &name, &env, listener, limits).await);
    });
}

async fn serve(
    world: &World,
    node: &Node,
    name: &str,
    env: &Env,
    listener: Box<dyn Listener>,
    limits: Limits,
) -> String {
    let role = name.split('-').next().unwrap();
    let (name, machine, address) = (name.parse().unwrap(), node.name().parse().unwrap(), node.address(PORT));
    let registry = registry(world, env);
    match role {
        "registry" => {
            format!("{:?}", embedded::serve(env, embedded::MemoryStore::default().open(env), listener).await)
        }
        "store" => {
            let shelf = file_store::MemoryBackend::default();
            format!("{:?}", file_store::serve(env, shelf, Default::default(), listener).await)
        }
        "log" => {
            let mut settings = anabranch_log_server::Settings::new(name, machine, address, 64 << 20);
            settings.file_bytes = Some(1 << 20);
            anabranch_log_server::run(env, Arc::new(node.disk()), registry, listener, settings)
                .await
                .to_string()
        }
        "host" => {
            let storage = Arc::new(FileStore::new(env, &[world.node("store").address(PORT)]));
            let node = anabranch_ledger::Node { name, machine, address, zone: None };
            format!(
                "{:?}",
                anabranch_host::run(env, node, registry, storage, listener, Default::default()).await
            )
        }
        _ => {
            let node = anabranch_ledger::Node { name, machine, address, zone: None };
            let settings = anabranch_controller::Settings { limits, ..Default::default() };
            anabranch_controller::run(env, registry, listener, node, settings).await.to_string()
        }
    }
}

pub fn registry(world: &World, env: &Env) -> Registry {
    Location::Embedded(world.node("registry").address(PORT)).connect(env)
}

impl Cluster {
    pub async fn owner(&self, log: LogId) -> Owner {
        registry(&self.world, &self.world.env())
            .get_patiently::<LogRecord>(&log)
            .await
            .unwrap()
            .unwrap()
            .value
            .owner
    }

    pub async fn leader(&self) -> Node {
        self.world.node(self.owner(LogId::Controller).await.node.as_str())
    }

    /// Restarts two controllers, so that a commit is decided only when its containers have nothing else to merge.
    pub async fn allow_one_merge_at_a_time(&self) {
        for name in &CONTROLLERS[..2] {
            self.world.node(name).crash();
            start_as(
                &self.world,
                &self.world.node(name),
                name,
                Limits { unmerged_bytes: 1, ..Limits::default() },
            );
        }
        self.world.sleep(10 * SECOND).await;
    }

    pub async fn host_of(&self, container: u32) -> String {
        self.owner(LogId::Container(ContainerId(container))).await.node.to_string()
    }

    /// For calls that the client library would not make, or would retry.
    pub fn peer(&self, node: &Node) -> Peer {
        let address: Address = node.address(PORT);
        Peer::new(&self.world.env(), address, PeerSettings { cluster: None, rpc_timeout: 600 * SECOND })
    }

    pub fn cut(&self, node: &Node, others: &[&str]) {
        others
            .iter()
            .filter(|&&other| other != node.name())
            .for_each(|other| self.world.cut(node, &self.world.node(other)));
    }

    /// Gives the simulated time that it took.
    pub async fn until(&self, condition: impl AsyncFn() -> bool) -> Duration {
        let began = self.world.elapsed();
        while !condition().await {
            self.world.sleep(SECOND / 50).await;
        }
        self.world.elapsed() - began
    }

    pub async fn until_containers_are_home(&self) -> Duration {
        self.until(async || {
            let hosts = self.client.status().await.map(|status| status.hosts).unwrap_or_default();
            let at_home = |containers: &[_]| matches!(containers, [Phase::Serving]);
            let phases = hosts
                .iter()
                .map(|host| host.containers.iter().map(|it| it.phase.clone()).collect::<Vec<_>>());
            !hosts.is_empty() && { phases }.all(|phases| at_home(&phases))
        })
        .await
    }
}
