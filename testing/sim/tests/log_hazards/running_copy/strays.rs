//! A node of the original keeps running, and comes to reach the copy's registry, as when a name in DNS is changed. It knows
//! that the cluster has had no break, and must not pass that on to the copy.
//!
//! A node does not use such a registry at all: see `forks`. The rules for breaks must hold without that, so here they are
//! tried on a node that cannot tell one registry from another.

use std::sync::Arc;

use anabranch_ledger::Node;
use anabranch_model::{Address, Error, Result};
use anabranch_platform::{Env, Socket};
use anabranch_registry::{
    Backend, Incarnation, Listing, Location, Registry, Revision, Session, Swap, Versioned,
};
use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store::FileStore;
use anabranch_world::World;
use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;

use super::{Copy, PORT, snapshots};
use crate::log_hazards::continuity::{leaders_epoch, unbroken_since};
use crate::rig::{Rig, SECOND};

pub const STRAY_MUST_RESTART: &str = "stray_must_restart";

/// It does not name the incarnation that serves it, so the fork guard lets everything through.
struct Unguarded(Arc<dyn Backend>);

#[async_trait]
impl Backend for Unguarded {
    async fn get(&self, key: &str) -> Result<Option<Versioned<Bytes>>> {
        self.0.get(key).await
    }

    async fn list(&self, prefix: &str) -> Result<Listing<Bytes>> {
        self.0.list(prefix).await
    }

    async fn swap(&self, key: &str, expected: Option<Revision>, value: Option<Bytes>) -> Result<Swap<Bytes>> {
        self.0.swap(key, expected, value).await
    }

    async fn watch(&self, prefix: &str, since: Revision) -> Result<()> {
        self.0.watch(prefix, since).await
    }

    fn session(&self) -> Option<Session> {
        self.0.session()
    }

    async fn count_writes(&self, prefix: &str) -> Result<Vec<(Bytes, u64)>> {
        self.0.count_writes(prefix).await
    }

    fn incarnations(&self) -> BoxStream<'_, Incarnation> {
        self.0.incarnations()
    }
}

/// Breaks the connections through the name, and has later ones lead to `registry`.
pub fn point_name_at(world: &World, registry: &str) {
    let (name, target) = (world.node("name"), world.node(registry).address(PORT));
    let address = name.address(PORT);
    name.crash();
    name.start(|env| async move {
        let mut listener = env.listen(&address).await.unwrap();
        while let Ok(caller) = listener.accept().await {
            env.spawn(forward(env.clone(), caller, target.clone())).detach();
        }
    });
}

async fn forward(env: Env, mut caller: Socket, target: Address) -> std::io::Result<u64> {
    let mut server = env.connect(&target).await?;
    tokio::select! {
        biased;
        ended = tokio::io::copy(&mut caller.reader, &mut server.writer) => ended,
        ended = tokio::io::copy(&mut server.reader, &mut caller.writer) => ended,
    }
}

/// Adds a node to the original, which reaches the registry by the name. It may stop once that has changed.
pub fn add_stray(rig: &Rig, role: &'static str, is_guarded: bool) {
    let (world, tuning) = (&rig.world, rig.deployment.tuning.clone());
    let (machine, location) = (world.node("stray"), Location::Embedded(world.node("name").address(PORT)));
    let node = Node {
        name: "stray".parse().unwrap(),
        machine: "stray".parse().unwrap(),
        address: machine.address(PORT),
        zone: None,
    };
    let (disk, files) = (Arc::new(machine.disk()), world.node("files-0").address(PORT));
    point_name_at(world, "registry");
    machine.start(|env| async move {
        let (backend, listener) = (location.backend(&env), env.listen(&node.address).await.unwrap());
        let registry = Registry::new(&env, if is_guarded { backend } else { Arc::new(Unguarded(backend)) });
        let error = match role {
            "log server" => {
                let settings =
                    anabranch_log_server::Settings::new(node.name, node.machine, node.address, 64 << 20);
                anabranch_log_server::run(&env, disk, registry, listener, settings).await
            }
            "host" => {
                let storage = Arc::new(FileStore::new(&env, &[files]));
                anabranch_host::run(&env, node, registry, storage, listener, tuning.host).await.unwrap_err()
            }
            _ => anabranch_controller::run(&env, registry, listener, node, tuning.controller).await,
        };
        if matches!(error, Error::MustRestart(_)) {
            env.count(STRAY_MUST_RESTART);
        }
    });
}

fn stray_to_a_copy(role: &'static str) {
    for seed in 0..8 {
        World::run(seed, async |world| {
            let mut tuning = Tuning::default();
            tuning.shape.log_servers -= usize::from(role == "log server");
            let rig = Rig::start(&world, tuning, 3).await;
            add_stray(&rig, role, false);
            rig.deployment.controllers.iter().filter(|_| role == "leader").for_each(|it| it.crash());
            world.sleep(40 * SECOND).await;
            assert_eq!(unbroken_since(&world, &world.node("host-0")).await, Some(0));
            let copied = leaders_epoch(&rig).await;

            let copy = Copy::start_registry(&rig, snapshots(&rig));
            let stray = || {
                // It would tell the original's owners of the copy's marks, and they would stop as on a stale registry.
                if role == "log server" {
                    rig.deployment.cluster.processes().iter().for_each(|it| it.crash());
                }
                point_name_at(&world, "copy-registry");
            };
            let strays_first = seed % 2 == 0;
            if strays_first {
                stray();
                world.sleep(8 * SECOND).await;
            }
            copy.start_host(copy.start_own_storage());
            copy.start_log_servers_and_controller().await;
            if !strays_first {
                stray();
            }
            let mut told = None;
            for _ in 0..240 {
                world.sleep(SECOND / 4).await;
                told = unbroken_since(&world, &world.node("copy-host-0")).await.or(told);
                assert!(
                    told.is_none_or(|it| it > copied),
                    "seed {seed}: the copy believes itself unbroken since {told:?}"
                );
            }
            assert!(told.is_some(), "seed {seed}: the copy has had no leader");
            if role == "host" {
                assert!(unbroken_since(&world, &world.node("stray")).await.is_none_or(|it| it > copied));
            }
        });
    }
}

#[test]
fn a_standby_that_reaches_a_copys_registry_does_not_hide_the_break() {
    stray_to_a_copy("standby");
}

#[test]
fn a_leader_that_reaches_a_copys_registry_does_not_hide_the_break() {
    stray_to_a_copy("leader");
}

#[test]
fn a_log_server_that_reaches_a_copys_registry_does_not_hide_the_break() {
    stray_to_a_copy("log server");
}

#[test]
fn a_host_that_reaches_a_copys_registry_drops_what_its_own_leader_told_it() {
    stray_to_a_copy("host");
}

/// The stray still owns a container of the original, and the copy's log servers would take it for one of their own.
#[test]
fn a_host_that_reaches_a_copys_registry_acknowledges_only_what_the_original_keeps() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 3).await;
        add_stray(&rig, "host", true);
        world.sleep(20 * SECOND).await;
        rig.scale(12).await;
        world.sleep(20 * SECOND).await;

        let copy = Copy::start_registry(&rig, snapshots(&rig));
        point_name_at(&world, "copy-registry");
        let write = async {
            world.sleep(SECOND).await;
            world.env().timeout(2 * SECOND, rig.write(50, 10)).await;
            world.node("stray").crash();
        };
        futures::join!(copy.start_log_servers_and_controller(), write);
        world.sleep(30 * SECOND).await;
        rig.audit().await;
    });
}
