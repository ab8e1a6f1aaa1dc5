//! A second cluster that is started from snapshots of a [`Deployment`]'s disks, and is given the same long-term storage.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anabranch_client::Client;
use anabranch_ledger::Node;
use anabranch_model::{Address, Error, Result};
use anabranch_platform::{Env, Listener};
use anabranch_registry::embedded::{self, MemoryStore};
use anabranch_registry::{Location, Registry};
use anabranch_storage::file_store::FileStore;
use anabranch_world::{DiskCopy, World};
use fastrand::Rng;

use crate::cluster::address_of;
use crate::pipeline::Deployment;
use crate::{Chance, Process};

/// From then on, a host of the original's may rightly stop.
pub const COPY_STARTED: &str = "fault_copy_started";
pub(super) const COPY_REFUSED: &str = "copys_host_refused_the_storage";

pub(super) struct Snapshots {
    registry: MemoryStore,
    disks: Vec<DiskCopy>,
}

impl Snapshots {
    /// They are taken in any order, with up to `skew` between them.
    pub async fn take(original: &Deployment, skew: Duration, rng: &mut Rng) -> Self {
        let servers = &original.cluster.log_servers;
        let mut snapshots = Self { registry: MemoryStore::default(), disks: Vec::new() };
        snapshots.disks.resize_with(servers.len(), DiskCopy::default);
        let mut order = Vec::from_iter(0..=servers.len());
        rng.shuffle(&mut order);
        for index in order {
            match servers.get(index) {
                Some(server) => snapshots.disks[index] = server.node.disk().copy(),
                None => snapshots.registry = original.cluster.registry_store.copy(),
            }
            if !skew.is_zero() {
                original.world().sleep(rng.span(skew)).await;
            }
        }
        snapshots
    }
}

/// Its nodes have the original's names. They reach nothing of the original's but its storage.
pub(super) struct ClusterCopy {
    world: World,
    pub processes: Vec<Arc<Process>>,
    hosts: Vec<Address>,
}

impl ClusterCopy {
    pub fn start(original: &Deployment, Snapshots { registry, disks }: Snapshots) -> Self {
        let (world, tuning) = (original.world(), &original.tuning);
        let mut copy = Self { world: world.clone(), processes: Vec::new(), hosts: Vec::new() };
        let store = MemoryStore::default();
        store.restore(&registry);
        copy.add("registry", move |env, _, _, listener| {
            let store = store.open(&env);
            async move { drop(embedded::serve(&env, store, listener).await) }
        });
        for (number, snapshot) in disks.iter().enumerate() {
            let (machine, shape) = (world.node(&format!("copy-log-{number}")), tuning.shape.clone());
            machine.disk().restore(snapshot);
            copy.add(&format!("log-{number}"), move |env, node, registry, listener| {
                let settings = anabranch_log_server::Settings {
                    file_bytes: Some(shape.file_bytes),
                    moved_from: Some(node.name.to_string()),
                    ..anabranch_log_server::Settings::new(
                        node.name,
                        node.machine,
                        node.address,
                        shape.budget_bytes,
                    )
                };
                let disk = Arc::new(machine.disk());
                // It stops if its snapshot is newer than the registry's.
                async move { drop(anabranch_log_server::run(&env, disk, registry, listener, settings).await) }
            });
        }
        let settings = tuning.controller.clone();
        copy.add("controller-0", move |env, node, registry, listener| {
            let settings = settings.clone();
            async move { drop(anabranch_controller::run(&env, registry, listener, node, settings).await) }
        });
        let (stores, others): (Vec<_>, Vec<_>) =
            original.cluster.processes().into_iter().partition(|it| it.node.name().starts_with("files"));
        for host in original.hosts() {
            let (stores, settings) =
                (Vec::from_iter(stores.iter().map(|it| address_of(&it.node))), tuning.host.clone());
            let registrys_node = world.node("copy-registry");
            let accepts_move = Arc::new(AtomicBool::new(false));
            let address = copy.add(host.node.name(), move |env, node, registry, listener| {
                let (storage, mut settings) = (Arc::new(FileStore::new(&env, &stores)), settings.clone());
                let (was_accepted, accepts_move) = (accepts_move.load(Relaxed), accepts_move.clone());
                settings.accepts_moved_log_servers = was_accepted;
                let (registrys_life, registrys_node) = (registrys_node.life(), registrys_node.clone());
                async move {
                    let Err(error) =
                        anabranch_host::run(&env, node, registry, storage, listener, settings).await;
                    match error {
                        Error::Damaged(_) => env.count(COPY_REFUSED),
                        Error::MustRestart(_) if registrys_node.life() != registrys_life => {}
                        // Its log servers have all taken their new addresses while it was stopped.
                        Error::Invalid(advice)
                            if !was_accepted && advice.starts_with("no log server is where it was") =>
                        {
                            accepts_move.store(true, Relaxed);
                        }
                        error => panic!("a host of the copy stopped: {error}"),
                    }
                }
            });
            copy.hosts.push(address);
        }
        for process in &copy.processes {
            others.iter().for_each(|it| world.cut(&it.node, &process.node));
            process.start();
        }
        world.env().count(COPY_STARTED);
        copy
    }

    fn add<F: Future<Output = ()> + Send + 'static>(
        &mut self,
        name: &str,
        program: impl Fn(Env, Node, Registry, Box<dyn Listener>) -> F + Send + Sync + 'static,
    ) -> Address {
        let (machine, registry, program) = (format!("copy-{name}"), self.location(), Arc::new(program));
        let address = address_of(&self.world.node(&machine));
        let (name, on) = (name.parse().expect("it is valid"), name.parse().expect("it is valid"));
        let node = Node { name, machine: on, address: address.clone(), zone: None };
        self.processes.push(Process::new(&self.world, &machine, move |env| {
            let (node, registry, program) = (node.clone(), registry.connect(&env), program.clone());
            async move {
                let listener = env.listen(&node.address).await.expect("the port is free");
                program(env, node, registry, listener).await;
            }
        }));
        address
    }

    fn location(&self) -> Location {
        Location::Embedded(address_of(&self.world.node("copy-registry")))
    }

    pub fn registry(&self) -> Registry {
        self.location().connect(&self.world.env())
    }

    pub async fn client(&self) -> Result<Client> {
        Client::connect_with(&self.world.env(), &self.hosts, Default::default()).await
    }
}
