//! A whole cluster is copied from snapshots while it runs, and the copy is started where it can reach the original.

mod claims;
mod clients;
mod foreign;
mod forks;
mod strays;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anabranch_client::{Client, Principal};
use anabranch_ledger::Node;
use anabranch_model::{Address, Error};
use anabranch_platform::Env;
use anabranch_registry::embedded::{self, MemoryStore};
use anabranch_registry::records::{DeletionClaim, StorageClaim};
use anabranch_registry::{Location, Registry, Tokens};
use anabranch_sim::pipeline::{Deployment, Tuning};
use anabranch_sim::{Cluster, Credential};
use anabranch_storage::file_store::{self, Conditions, FileStore, MemoryBackend};
use anabranch_wire::calls::events::GetRoutes;
use anabranch_wire::calls::orders::ObjectCheck;
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::{DiskCopy, World};
use bytes::Bytes;

use crate::rig::{Rig, SECOND, tiering_soon};

const PORT: u16 = 7400;
const KEYS: u32 = 20;

struct Snapshots {
    registry: MemoryStore,
    disks: Vec<DiskCopy>,
    objects: BTreeMap<String, Bytes>,
}

/// The original, with events in long-term storage.
async fn original(world: &World) -> Rig {
    let rig = Rig::start(world, tiering_soon(), 3).await;
    write(&rig).await;
    rig.await_tiering().await;
    rig
}

async fn write(rig: &Rig) {
    rig.deployment.finish("a write to the original", rig.write(KEYS, 10)).await;
}

fn snapshots(rig: &Rig) -> Snapshots {
    let cluster = &rig.deployment.cluster;
    Snapshots {
        registry: cluster.registry_store.copy(),
        disks: cluster.log_servers.iter().map(|server| server.node.disk().copy()).collect(),
        objects: rig.deployment.backend.objects(),
    }
}

/// Its nodes have the original's names, and other addresses.
struct Copy<'a> {
    rig: &'a Rig,
    snapshots: Snapshots,
    /// Its log servers have the original's addresses instead, which must be free.
    has_same_addresses: bool,
    /// Their folders look like the original's too, as in copies of whole disks.
    has_same_folders: bool,
}

impl<'a> Copy<'a> {
    fn start_registry(rig: &'a Rig, snapshots: Snapshots) -> Self {
        let (copy, store) = (
            Self { rig, snapshots, has_same_addresses: false, has_same_folders: false },
            MemoryStore::default(),
        );
        store.restore(&copy.snapshots.registry);
        copy.start("registry", async move |env, node, _| {
            let listener = env.listen(&node.address).await.unwrap();
            drop(embedded::serve(&env, store.open(&env), listener).await)
        });
        copy
    }

    fn start<F: Future<Output = ()> + Send + 'static>(
        &self,
        name: &str,
        program: impl FnOnce(Env, Node, Registry) -> F,
    ) -> Address {
        let prefix = if self.has_same_addresses && name.starts_with("log-") { "" } else { "copy-" };
        let machine = self.rig.world.node(&format!("{prefix}{name}"));
        let address = machine.address(PORT);
        let node = Node { name: name.parse().unwrap(), machine: name.parse().unwrap(), address, zone: None };
        let registry = Location::Embedded(self.rig.world.node("copy-registry").address(PORT));
        machine.start(|env| program(env.clone(), node, registry.connect(&env)));
        machine.address(PORT)
    }

    /// The first takes over the copy's logs. It finds the original's hosts in its registry.
    async fn start_log_servers_and_controller(&self) {
        let shape = &self.rig.deployment.cluster.shape;
        for (number, snapshot) in self.snapshots.disks.iter().enumerate() {
            let prefix = if self.has_same_folders { "" } else { "copy-" };
            let (disk, budget_bytes) =
                (self.rig.world.node(&format!("{prefix}log-{number}")).disk(), shape.budget_bytes);
            disk.restore(snapshot);
            self.start(
                &format!("log-{number}"),
                async move |env, Node { name, machine, address, .. }, registry| {
                    let listener = env.listen(&address).await.unwrap();
                    let settings = anabranch_log_server::Settings {
                        moved_from: Some(name.to_string()).filter(|host| host != address.host()),
                        ..anabranch_log_server::Settings::new(name, machine, address, budget_bytes)
                    };
                    panic!(
                        "{}",
                        anabranch_log_server::run(&env, Arc::new(disk), registry, listener, settings).await
                    );
                },
            );
        }
        self.rig.world.sleep(5 * SECOND).await;
        self.start_controller();
    }

    fn start_controller(&self) {
        let settings = self.rig.deployment.tuning.controller.clone();
        self.start("controller-0", async move |env, node, registry| {
            let listener = env.listen(&node.address).await.unwrap();
            panic!("{}", anabranch_controller::run(&env, registry, listener, node, settings).await);
        });
    }

    fn registry(&self) -> Registry {
        let world = &self.rig.world;
        Location::Embedded(world.node("copy-registry").address(PORT)).connect(&world.env())
    }

    /// Does as `anabranch node claim-storage` does.
    async fn claim_storage(&self) {
        StorageClaim::make(&self.registry()).await.unwrap();
        DeletionClaim::make(&self.registry(), false).await.unwrap();
    }

    fn originals_storage(&self) -> Vec<Address> {
        let numbers = 0..self.rig.deployment.tuning.file_stores;
        numbers.map(|number| self.rig.world.node(&format!("files-{number}")).address(PORT)).collect()
    }

    fn start_own_storage(&self) -> Vec<Address> {
        let backend = MemoryBackend::default();
        backend.swap_for(self.snapshots.objects.clone());
        let start = |number| {
            let backend = backend.clone();
            self.start(&format!("files-{number}"), async move |env, node, _| {
                let listener = env.listen(&node.address).await.unwrap();
                match file_store::serve(&env, backend, Default::default(), listener).await {}
            })
        };
        (0..self.rig.deployment.tuning.file_stores).map(start).collect()
    }

    fn start_host(&self, storage: Vec<Address>) -> Address {
        let settings = self.rig.deployment.tuning.host.clone();
        self.start("host-0", async move |env, node, registry| {
            let listener = env.listen(&node.address).await.unwrap();
            let storage = Arc::new(FileStore::new(&env, &storage));
            let Err(error) = anabranch_host::run(&env, node, registry, storage, listener, settings).await;
            assert!(error.to_string().contains("newer than the registry"), "{error}");
            env.count("copy_found_storage_ahead");
        })
    }

    fn of_whole_disks(rig: &'a Rig) -> Self {
        Self { has_same_addresses: true, has_same_folders: true, ..Self::start_registry(rig, snapshots(rig)) }
    }

    async fn take_the_originals_place(&self) -> Address {
        let processes = self.rig.deployment.cluster.processes();
        processes.iter().filter(|it| !it.node.name().starts_with("files")).for_each(|it| it.crash());
        let host = self.start_host(self.originals_storage());
        self.start_log_servers_and_controller().await;
        host
    }

    /// Tells whether the copy said that it had.
    async fn delete_stream(&self, host: Address) -> bool {
        let env = self.rig.world.env();
        self.rig.world.sleep(20 * SECOND).await;
        let delete = async {
            Client::connect_with(&env, &[host], Default::default())
                .await?
                .stream("payments")
                .await?
                .delete()
                .await?;
            Ok::<_, Error>(())
        };
        let outcome = env.timeout(30 * SECOND, delete).await;
        self.rig.world.sleep(30 * SECOND).await;
        outcome == Some(Ok(()))
    }
}

async fn require_unharmed(rig: &Rig, objects: BTreeMap<String, Bytes>) {
    let left = rig.deployment.objects();
    assert!(
        objects.keys().all(|name| left.contains_key(name)),
        "the copy has deleted the original's objects"
    );
    assert_eq!(rig.world.count("controller_deposed"), 0, "the copy has deposed the original's leader");
    write(rig).await;
    rig.audit().await;
}

#[test]
fn a_copys_controller_gives_no_orders_to_the_originals_hosts_and_runs_on_its_own() {
    World::run(0, async |world| {
        let rig = original(&world).await;
        let (copy, objects) = (Copy::start_registry(&rig, snapshots(&rig)), rig.deployment.objects());
        let host = copy.start_host(copy.start_own_storage());
        // Otherwise it would stand by behind the original's leader, if that let it.
        let controllers = &rig.deployment.controllers;
        controllers.iter().for_each(|it| world.cut(&it.node, &world.node("copy-controller-0")));
        copy.start_log_servers_and_controller().await;
        let is_deleted = copy.delete_stream(host).await;
        require_unharmed(&rig, objects).await;
        assert!(is_deleted, "the copy does not work");
    });
}

#[test]
fn a_copys_host_passes_no_call_to_the_originals_leader() {
    World::run(0, async |world| {
        let rig = original(&world).await;
        let (copy, objects) = (Copy::start_registry(&rig, snapshots(&rig)), rig.deployment.objects());
        let host = copy.start_host(copy.start_own_storage());
        assert!(!copy.delete_stream(host).await, "the original has deleted its stream for the copy");
        require_unharmed(&rig, objects).await;
    });
}

#[test]
fn a_copys_controller_does_not_take_over_the_originals_log() {
    World::run(0, async |world| {
        let rig = original(&world).await;
        let (copy, objects) = (Copy::start_registry(&rig, snapshots(&rig)), rig.deployment.objects());
        let originals = [rig.deployment.hosts(), rig.deployment.controllers.clone()].concat();
        originals.iter().for_each(|it| world.cut(&it.node, &world.node("copy-controller-0")));
        copy.start_controller();
        world.sleep(30 * SECOND).await;
        require_unharmed(&rig, objects).await;
    });
}

#[test]
fn a_token_that_is_revoked_in_a_copy_still_works_in_the_original() {
    World::run(0, async |world| {
        world.set_tls(Credential::node());
        let rig = original(&world).await;
        let principal = Principal { client: "alice".parse().unwrap(), grants: Vec::new() };
        let token = rig.client.create_token(principal).await.unwrap();
        let copy = Copy::start_registry(&rig, snapshots(&rig));
        let registry = Location::Embedded(world.node("copy-registry").address(PORT)).connect(&world.env());
        world.sleep(SECOND).await;
        assert_eq!(Tokens::revoke_all(&registry).await, Ok(1));
        // As the HTTP port of a node does that is still starting.
        let _unregistered = Tokens::follow(&world.env(), registry);
        copy.start_host(copy.start_own_storage());
        copy.start_log_servers_and_controller().await;
        world.sleep(30 * SECOND).await;
        let env = world.env().with_tls(Some(Credential::bearer(&token)));
        for host in rig.deployment.host_addresses() {
            let host = Peer::new(&env, host, PeerSettings { cluster: None, rpc_timeout: SECOND });
            assert_eq!(host.call(&GetRoutes).await.err(), None, "the copy has revoked the original's token");
        }
    });
}

/// Clients send appends and datagrams, and hosts relay and pull, only by the routes.
#[test]
fn a_copys_routes_never_lead_to_the_originals_hosts() {
    World::run(0, async |world| {
        let rig = original(&world).await;
        let copy = Copy::start_registry(&rig, snapshots(&rig));
        let own = copy.start_host(copy.start_own_storage());
        let host = Peer::new(&world.env(), own.clone(), PeerSettings { cluster: None, rpc_timeout: SECOND });
        let watch = async {
            let mut seen = BTreeSet::new();
            for _ in 0..600 {
                if let Some(Ok(routes)) = world.env().timeout(SECOND, host.call(&GetRoutes)).await {
                    seen.extend(routes.hosts.into_iter().map(|(address, _)| address));
                }
                world.sleep(SECOND / 20).await;
            }
            seen
        };
        let (seen, ()) = futures::join!(watch, copy.start_log_servers_and_controller());
        assert_eq!(seen, [own].into());
    });
}

/// The copy's leader has a later epoch. So its routes outrank the original's, and to a host it looks like a takeover
/// that the original's log has lost. `check` runs when that leader has gone, and the host has the registry again.
fn call_a_host_without_the_registry_as_a_copys_leader(check: impl AsyncFnOnce(&Rig)) {
    World::run(0, async |world| {
        let rig = original(&world).await;
        let (controllers, intruder) = (&rig.deployment.controllers, world.node("copy-controller-0"));
        let host = &rig.deployment.hosts()[1].node;
        world.cut(host, &world.node("registry"));
        // Until the copy has a leader, since this host would vouch for the original's.
        world.cut(host, &intruder);
        world.sleep(10 * SECOND).await;
        controllers.iter().for_each(|it| world.cut(&it.node, &intruder));
        let copy = Copy::start_registry(&rig, snapshots(&rig));
        copy.start_host(copy.start_own_storage());
        copy.start_log_servers_and_controller().await;
        world.sleep(20 * SECOND).await;
        world.mend(host, &intruder);
        world.sleep(10 * SECOND).await;
        assert!(world.count("caller_unknown_without_the_registry") > 0);
        intruder.crash();
        world.heal();
        world.sleep(10 * SECOND).await;

        controllers.iter().for_each(|it| it.crash());
        controllers.iter().for_each(|it| it.start());
        world.sleep(20 * SECOND).await;
        check(&rig).await;
    });
}

#[test]
fn a_copys_leader_that_calls_a_host_without_the_registry_does_not_make_the_original_read_only() {
    call_a_host_without_the_registry_as_a_copys_leader(async |rig| {
        assert_eq!(rig.world.count("logs_out_of_step"), 0, "the copy has made the original read-only");
    });
}

#[test]
fn a_host_that_has_lacked_the_registry_leads_no_writer_to_a_copy() {
    call_a_host_without_the_registry_as_a_copys_leader(async |rig| {
        write(rig).await;
        rig.audit().await;
    });
}

/// A host that has lost the leader takes routes from the hosts that it probes, and goes on probing their addresses.
#[test]
fn a_host_takes_no_routes_from_a_copys_host_that_has_been_given_its_neighbours_address() {
    World::run(0, async |world| {
        let rig = original(&world).await;
        let (hosts, controllers) = (rig.deployment.hosts(), &rig.deployment.controllers);
        let (host, gone) = (&hosts[0].node, &hosts[1]);
        let copy = Copy::start_registry(&rig, snapshots(&rig));
        for controller in controllers {
            world.cut(&controller.node, host);
            world.cut(&controller.node, &world.node("copy-controller-0"));
        }
        gone.crash();
        let (name, address) = (gone.name().clone(), gone.node.address(PORT));
        let node = Node { machine: name.as_str().parse().unwrap(), name, address, zone: None };
        let (storage, settings) = (copy.start_own_storage(), rig.deployment.tuning.host.clone());
        let settings = anabranch_host::Settings { accepts_moved_log_servers: true, ..settings };
        let copys_own = copy.start_host(storage.clone());
        let registry = Location::Embedded(world.node("copy-registry").address(PORT));
        let shared_storage = storage.clone();
        gone.node.start(async move |env| {
            let listener = env.listen(&node.address).await.unwrap();
            let (registry, storage) = (registry.connect(&env), Arc::new(FileStore::new(&env, &storage)));
            let Err(error) = anabranch_host::run(&env, node, registry, storage, listener, settings).await;
            panic!("{error}");
        });
        world.sleep(5 * SECOND).await;
        copy.start_log_servers_and_controller().await;
        // Each move gives the copy's routes a later version.
        for _ in 0..5 {
            world.sleep(10 * SECOND).await;
            world.node("copy-host-0").crash();
            world.sleep(10 * SECOND).await;
            copy.start_host(shared_storage.clone());
        }
        world.sleep(30 * SECOND).await;
        let leads_to_the_copy = async |host: Address| {
            let host = Peer::new(&world.env(), host, PeerSettings { cluster: None, rpc_timeout: SECOND });
            host.call(&GetRoutes).await.unwrap().hosts.iter().any(|(address, _)| *address == copys_own)
        };
        assert!(leads_to_the_copy(gone.node.address(PORT)).await, "the copy does not work");
        assert!(!leads_to_the_copy(host.address(PORT)).await, "the original's routes lead to the copy");
    });
}

/// The copy reaches nothing of the original's but its storage.
fn share_storage(original_goes_on: bool) {
    World::run(0, async |world| {
        let rig = original(&world).await;
        let copy = Copy::start_registry(&rig, snapshots(&rig));
        let renewed = world.count("badge_renewed");
        while original_goes_on && world.count("badge_renewed") < renewed + 2 {
            write(&rig).await;
            rig.await_tiering().await;
        }
        let objects = rig.deployment.objects();
        for original in
            rig.deployment.cluster.processes().iter().filter(|it| !it.node.name().starts_with("files"))
        {
            ["copy-controller-0", "copy-host-0"]
                .iter()
                .for_each(|it| world.cut(&original.node, &world.node(it)));
        }
        let host = copy.start_host(copy.originals_storage());
        copy.start_log_servers_and_controller().await;
        copy.delete_stream(host).await;
        require_unharmed(&rig, objects).await;
        assert_eq!(world.count("copy_found_storage_ahead"), 1);
    });
}

#[test]
fn a_copy_refuses_storage_that_the_original_has_added_to() {
    share_storage(true);
}

#[test]
fn a_copy_deletes_nothing_from_the_storage_of_an_original_that_has_been_idle() {
    share_storage(false);
}

/// As does a copy that has the original's addresses, in a network of its own.
#[test]
fn a_copy_that_has_a_claim_deletes_nothing_from_the_storage_of_an_idle_original_that_is_running() {
    World::run(0, async |world| {
        let rig = original(&world).await;
        let (copy, objects) = (Copy::start_registry(&rig, snapshots(&rig)), rig.deployment.objects());
        let controllers = &rig.deployment.controllers;
        controllers.iter().for_each(|it| world.cut(&it.node, &world.node("copy-controller-0")));
        copy.start_log_servers_and_controller().await;
        copy.claim_storage().await;
        copy.delete_stream(copy.start_host(copy.originals_storage())).await;
        require_unharmed(&rig, objects).await;
        assert_eq!(world.count("copy_found_storage_ahead"), 1);
    });
}

/// The copy cannot announce itself, and the challenge that the original has passed must not count for it.
fn share_storage_that_takes_no_puts(starts_log_servers_first: bool) {
    World::run(0, async |world| {
        let rig = original(&world).await;
        world.sleep(20 * SECOND).await;
        write(&rig).await;
        rig.await_tiering().await;
        let (copy, objects) = (Copy::start_registry(&rig, snapshots(&rig)), rig.deployment.objects());
        rig.deployment.set_storage(Conditions { write_bytes_per_s: Some(0), ..Conditions::default() }).await;
        let controllers = &rig.deployment.controllers;
        controllers.iter().for_each(|it| world.cut(&it.node, &world.node("copy-controller-0")));
        let early = (!starts_log_servers_first).then(|| copy.start_host(copy.originals_storage()));
        world.sleep(60 * SECOND).await;
        copy.start_log_servers_and_controller().await;
        copy.claim_storage().await;
        let host = early.unwrap_or_else(|| copy.start_host(copy.originals_storage()));
        assert!(copy.delete_stream(host).await, "the copy does not work");
        world.sleep(60 * SECOND).await;
        require_unharmed(&rig, objects).await;
    });
}

#[test]
fn a_copy_that_has_a_claim_deletes_nothing_from_storage_that_takes_no_puts() {
    share_storage_that_takes_no_puts(true);
}

#[test]
fn a_copys_host_that_finds_the_originals_log_servers_deletes_nothing_from_storage_that_takes_no_puts() {
    share_storage_that_takes_no_puts(false);
}

/// All of the original but its storage is switched off. The copy adds a stream, and deletes the one that it had.
async fn replace_with_a_copy(rig: &Rig, has_same_addresses: bool) -> Copy<'_> {
    let copy = Copy { has_same_addresses, ..Copy::start_registry(rig, snapshots(rig)) };
    let host = copy.take_the_originals_place().await;
    assert!(copy.delete_stream(host.clone()).await, "the copy does not work");
    let client = Client::connect_with(&rig.world.env(), &[host], Default::default()).await.unwrap();
    let stream = client.create_stream("later", 1, Default::default()).await.unwrap();
    stream.writer().write("key", "data").await.unwrap().await.unwrap();
    rig.world.sleep(30 * SECOND).await;
    copy
}

#[test]
fn a_copy_on_other_machines_changes_nothing_in_the_storage_of_a_stopped_original_until_that_is_claimed() {
    World::run(0, async |world| {
        let rig = original(&world).await;
        let objects = rig.deployment.objects();
        let copy = replace_with_a_copy(&rig, false).await;
        assert!(rig.deployment.objects() == objects, "the copy has changed the original's objects");
        assert!(world.count("collection_failed") > 0, "no one is told");

        copy.claim_storage().await;
        world.sleep(30 * SECOND).await;
        let left = rig.deployment.objects();
        assert!(left.len() == 1 && objects.keys().all(|it| !left.contains_key(it)), "{:?}", left.keys());
    });
}

/// Its log servers' files have been copied to other folders.
#[test]
fn a_copy_that_has_the_addresses_of_a_stopped_original_deletes_nothing_from_its_storage() {
    World::run(0, async |world| {
        let rig = original(&world).await;
        let objects = rig.deployment.objects();
        replace_with_a_copy(&rig, true).await;
        let left = rig.deployment.objects();
        assert!(
            objects.keys().all(|it| left.contains_key(it)),
            "the copy has deleted the original's objects"
        );
    });
}

/// To the copy, this is a power cut.
#[test]
fn a_copy_of_whole_disks_that_takes_the_place_of_a_stopped_original_deletes_nothing_from_its_storage() {
    World::run(0, async |world| {
        let rig = original(&world).await;
        let (copy, objects) = (Copy::of_whole_disks(&rig), rig.deployment.objects());
        assert!(copy.delete_stream(copy.take_the_originals_place().await).await, "the copy does not work");
        assert!(rig.deployment.objects() == objects, "the copy has deleted the original's objects");
    });
}

#[test]
fn an_original_whose_objects_a_copy_has_deleted_names_them_and_gives_no_wrong_answer() {
    World::run(0, async |world| {
        let rig = original(&world).await;
        let copy = Copy::of_whole_disks(&rig);
        let host = copy.take_the_originals_place().await;
        copy.claim_storage().await;
        assert!(copy.delete_stream(host).await, "the copy does not work");
        ["copy-host-0", "copy-controller-0"].iter().for_each(|it| world.node(it).crash());
        for (server, disk) in rig.deployment.cluster.log_servers.iter().zip(&copy.snapshots.disks) {
            server.node.crash();
            server.node.disk().restore(disk);
        }
        rig.deployment.cluster.processes().iter().for_each(|it| it.start());
        world.sleep(60 * SECOND).await;
        assert!(rig.containers().await.iter().any(|it| matches!(it.object_check, ObjectCheck::Missing(_))));
        let mut reader = rig.stream.reader(Default::default()).await.unwrap();
        let read = world.env().timeout(60 * SECOND, reader.next_batch()).await;
        assert!(read.is_some_and(|it| it.is_err()), "a reader is not told of the loss");
    });
}

#[test]
fn with_a_strict_claim_a_copy_of_whole_disks_changes_nothing_until_it_is_claimed() {
    World::run(0, async |world| {
        let rig = original(&world).await;
        let registry = Location::Embedded(world.node("registry").address(PORT)).connect(&world.env());
        StorageClaim::make_with(&registry, Some(true)).await.unwrap();
        // The claim follows a rolling restart.
        let servers = rig.deployment.cluster.log_servers.clone();
        for process in servers.into_iter().chain(rig.deployment.hosts()) {
            process.crash();
            process.start();
            world.sleep(10 * SECOND).await;
        }
        write(&rig).await;
        rig.await_tiering().await;

        let (copy, objects) = (Copy::of_whole_disks(&rig), rig.deployment.objects());
        assert!(copy.delete_stream(copy.take_the_originals_place().await).await, "the copy does not work");
        assert!(rig.deployment.objects() == objects, "the copy has changed the original's objects");
        copy.claim_storage().await;
        world.sleep(30 * SECOND).await;
        assert_eq!(rig.deployment.objects(), BTreeMap::new());
    });
}

/// The later objects come with one renewal of the badge, or in the pause after one and so with none.
#[test]
fn a_copy_of_whole_disks_refuses_storage_that_a_stopped_original_has_added_anything_to() {
    for idle_seconds in [0, 20] {
        World::run(0, async |world| {
            let rig = original(&world).await;
            world.sleep(idle_seconds * SECOND).await;
            let copy = Copy::of_whole_disks(&rig);
            rig.deployment.finish("a write to the original", rig.write(1, 10)).await;
            rig.await_tiering().await;
            world.sleep(2 * SECOND).await;
            let objects = rig.deployment.objects();
            copy.delete_stream(copy.take_the_originals_place().await).await;
            assert!(rig.deployment.objects() == objects, "the copy has changed the original's objects");
            assert_eq!(world.count("copy_found_storage_ahead"), 1);
        });
    }
}

/// The original stops as soon as its log names the object. Only the copy's start follows, and no one deletes a stream.
#[test]
fn a_copy_of_whole_disks_spares_the_object_that_the_original_stored_just_before_it_stopped() {
    World::run(0, async |world| {
        let rig = original(&world).await;
        world.sleep(20 * SECOND).await;
        let (copy, tiered) = (Copy::of_whole_disks(&rig), world.count("object_tiered"));
        // Any later put, such as the next badge, would come well after it.
        rig.deployment.set_storage(Conditions { latency: SECOND / 5, ..Conditions::default() }).await;
        rig.deployment.finish("a write to the original", rig.write(1, 10)).await;
        while world.count("object_tiered") == tiered {
            world.sleep(SECOND / 1000).await;
        }
        world.sleep(SECOND / 20).await;
        let cluster = &rig.deployment.cluster;
        cluster
            .processes()
            .iter()
            .filter(|it| !it.node.name().starts_with("files"))
            .for_each(|it| it.crash());
        let last = snapshots(&rig);
        copy.take_the_originals_place().await;
        world.sleep(60 * SECOND).await;

        ["copy-host-0", "copy-controller-0"].iter().for_each(|it| world.node(it).crash());
        for (server, disk) in cluster.log_servers.iter().zip(&last.disks) {
            server.node.crash();
            server.node.disk().restore(disk);
        }
        cluster.processes().iter().for_each(|it| it.start());
        world.sleep(60 * SECOND).await;
        assert!(
            !rig.containers().await.iter().any(|it| matches!(it.object_check, ObjectCheck::Missing(_))),
            "the copy has deleted an object that the original counts on"
        );
        rig.audit().await;
    });
}

/// Neither cluster can know which is the original, so the one that is starting gives way.
#[test]
fn an_originals_host_that_starts_beside_a_claimed_copy_stops_and_runs_again_once_the_copy_has_gone() {
    World::run(0, async |world| {
        let rig = original(&world).await;
        world.sleep(20 * SECOND).await;
        let (copy, objects) = (Copy::start_registry(&rig, snapshots(&rig)), rig.deployment.objects());
        let (hosts, controllers) = (rig.deployment.hosts(), &rig.deployment.controllers);
        hosts.iter().for_each(|it| it.crash());
        controllers.iter().for_each(|it| world.cut(&it.node, &world.node("copy-controller-0")));
        copy.start_log_servers_and_controller().await;
        copy.claim_storage().await;
        copy.start_host(copy.originals_storage());
        world.sleep(30 * SECOND).await;

        let (name, address) = (hosts[0].name(), hosts[0].node.address(PORT));
        let node = Node { machine: name.as_str().parse().unwrap(), name, address, zone: None };
        let (storage, settings) = (copy.originals_storage(), rig.deployment.tuning.host.clone());
        let registry = Location::Embedded(world.node("registry").address(PORT));
        hosts[0].node.start(async move |env| {
            let listener = env.listen(&node.address).await.unwrap();
            let (registry, storage) = (registry.connect(&env), Arc::new(FileStore::new(&env, &storage)));
            let Err(error) = anabranch_host::run(&env, node, registry, storage, listener, settings).await;
            assert!(error.to_string().contains("in use by a cluster"), "{error}");
            env.count("original_gave_way");
        });
        world.sleep(30 * SECOND).await;
        assert_eq!((world.count("original_gave_way"), world.count("copy_found_storage_ahead")), (1, 0));

        world.node("copy-host-0").crash();
        hosts[0].node.crash();
        hosts.iter().for_each(|it| it.start());
        world.sleep(30 * SECOND).await;
        require_unharmed(&rig, objects).await;
    });
}

/// The original could not object as the copy started.
#[test]
fn a_running_copy_changes_nothing_once_the_original_has_added_to_the_storage() {
    World::run(0, async |world| {
        let rig = original(&world).await;
        // A host that was still making its own challenge would rightly stop at the copy's objection.
        world.sleep(20 * SECOND).await;
        let copy = Copy::start_registry(&rig, snapshots(&rig));
        let controllers = &rig.deployment.controllers;
        controllers.iter().for_each(|it| world.cut(&it.node, &world.node("copy-controller-0")));
        let stores = (0..rig.deployment.tuning.file_stores).map(|it| world.node(&format!("files-{it}")));
        let links = Vec::from_iter(
            stores.flat_map(|it| rig.deployment.hosts().into_iter().map(move |host| (host, it.clone()))),
        );
        links.iter().for_each(|(host, store)| world.cut(&host.node, store));
        copy.start_log_servers_and_controller().await;
        copy.claim_storage().await;
        let host = copy.start_host(copy.originals_storage());
        world.sleep(60 * SECOND).await;
        links.iter().for_each(|(host, store)| world.mend(&host.node, store));
        world.sleep(30 * SECOND).await;
        write(&rig).await;
        rig.await_tiering().await;
        world.sleep(5 * SECOND).await;

        let objects = rig.deployment.objects();
        let client = Client::connect_with(&world.env(), std::slice::from_ref(&host), Default::default())
            .await
            .unwrap();
        let stream = client.create_stream("later", 1, Default::default()).await.unwrap();
        stream.writer().write("key", "data").await.unwrap().await.unwrap();
        assert!(copy.delete_stream(host).await, "the copy does not work");
        assert!(rig.deployment.objects() == objects, "the copy has changed the original's objects");
        require_unharmed(&rig, objects).await;
    });
}

/// Bug 73. The backup is from before `init`. Nothing is tiered before the restore.
#[test]
fn nodes_wait_for_init_and_serve_nothing_on_a_backup_from_before_it() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let mut tuning = tiering_soon();
            tuning.host.tier_after = 3600 * SECOND;
            let cluster = Cluster::start_without_init(&world, tuning.shape.clone());
            let deployment = Deployment::on(cluster.clone(), tuning);
            cluster.log_servers.iter().for_each(|it| it.crash());
            world.sleep(20 * SECOND).await;
            let backup = Snapshots {
                registry: cluster.registry_store.copy(),
                disks: cluster.log_servers.iter().map(|server| server.node.disk().copy()).collect(),
                objects: BTreeMap::new(),
            };
            cluster.log_servers.iter().for_each(|it| it.start());
            cluster.init().await;
            let rig = Rig::on(&world, deployment, 3).await;
            write(&rig).await;
            world.sleep(2 * SECOND).await;
            assert_eq!(world.count("object_tiered"), 0);

            let waited = world.count("waited_for_init");
            let host = Copy::start_registry(&rig, backup).take_the_originals_place().await;
            world.sleep(60 * SECOND).await;
            let env = world.env();
            let find = async {
                Client::connect_with(&env, &[host], Default::default()).await?.stream("payments").await
            };
            let answer = env.timeout(30 * SECOND, find).await.map(|it| it.map(drop));
            assert!(
                !matches!(answer, Some(Err(Error::UnknownStream(_)))),
                "the cluster has begun again, empty"
            );
            assert!(!matches!(answer, Some(Ok(()))));
            assert_eq!(
                world.count("waited_for_init") - waited,
                5,
                "a host, a controller and three log servers"
            );
        });
    }
}

/// As above, but the storage is out, and so can show the hosts nothing.
#[test]
fn a_cluster_does_not_begin_again_on_a_backup_from_before_any_log_began_while_its_storage_is_out() {
    World::run(0, async |world| {
        let tuning = Tuning::default();
        let cluster = Cluster::start_without_init(&world, tuning.shape.clone());
        let deployment = Deployment::on(cluster.clone(), tuning);
        cluster.log_servers.iter().for_each(|it| it.crash());
        world.sleep(20 * SECOND).await;
        let backup = Snapshots {
            registry: cluster.registry_store.copy(),
            disks: cluster.log_servers.iter().map(|server| server.node.disk().copy()).collect(),
            objects: BTreeMap::new(),
        };
        cluster.log_servers.iter().for_each(|it| it.start());
        cluster.init().await;
        let rig = Rig::on(&world, deployment, 3).await;
        write(&rig).await;
        world.sleep(2 * SECOND).await;

        rig.deployment.set_storage(Conditions { outage: true, ..Conditions::default() }).await;
        let host = Copy::start_registry(&rig, backup).take_the_originals_place().await;
        world.sleep(60 * SECOND).await;
        let env = world.env();
        let find =
            async { Client::connect_with(&env, &[host], Default::default()).await?.stream("payments").await };
        let answer = env.timeout(30 * SECOND, find).await;
        assert!(!matches!(answer, Some(Err(Error::UnknownStream(_)))), "the cluster has begun again, empty");
    });
}
