//! What shows a takeover that the registry has not gone back, and what keeps a new server from hiding that it has.

use std::sync::Arc;

use anabranch_ledger::{IfMissing, Log};
use anabranch_model::{ContainerId, LogId, OwnerEpoch, Result};
use anabranch_registry::records::{LogRecord, LogServerRecord, Salvage};
use anabranch_registry::{
    Backend, Incarnation, Listing, Location, Marks, Registry, Revision, Swap, Versioned,
};
use anabranch_sim::Process;
use anabranch_world::{Impairment, World};
use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;

use crate::log_hazards::scene::{LOG, Scene, append, contents, restart, with_early_backups};
use crate::log_hazards::unwitnessed::{members_and_others, require_no_silent_loss, restore};
use crate::rig::SECOND;

fn location(world: &World) -> Location {
    Location::Embedded(world.node("registry").address(7400))
}

/// As with etcd, each process has names of its own for the registry's incarnations.
struct OwnIncarnations(Arc<dyn Backend>, u64);

#[async_trait]
impl Backend for OwnIncarnations {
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

    fn incarnations(&self) -> BoxStream<'_, Incarnation> {
        self.0.incarnations().map(|it| Incarnation(it.0 ^ self.1)).boxed()
    }
}

fn add_server_with_own_incarnations(scene: &Scene, name: &str) -> Arc<Process> {
    let (node, location) = (scene.world.node(name), location(&scene.world));
    let (own_name, machine) = (name.parse().unwrap(), name.parse().unwrap());
    let settings = anabranch_log_server::Settings::new(own_name, machine, node.address(7400), 64 << 20);
    scene.cluster.add(name, move |env, _| {
        let (disk, settings) = (Arc::new(node.disk()), settings.clone());
        let registry = Registry::new(&env, Arc::new(OwnIncarnations(location.backend(&env), env.random())));
        async move {
            let listener = env.listen(&settings.address).await.unwrap();
            panic!("{}", anabranch_log_server::run(&env, disk, registry, listener, settings).await);
        }
    })
}

/// The registry is sound, and the three servers that are not the ledger's are down.
#[test]
fn members_are_witnesses_by_their_own_connections_unless_the_registry_restarts_after_the_owners_last_word() {
    for (restarts_before, restarts_after) in [(false, false), (true, false), (false, true)] {
        World::run(0, async |world| {
            let scene = Scene::start_without_init(&world, 0).await;
            let servers =
                [0, 1, 2, 3, 4, 5].map(|it| add_server_with_own_incarnations(&scene, &format!("log-{it}")));
            scene.init().await;
            let restart_if = async |restarts| {
                if restarts {
                    restart(&scene.cluster.processes()[0]);
                }
                world.sleep(5 * SECOND).await;
            };
            world.sleep(5 * SECOND).await;
            let log = scene.own(&scene.client("owner").await, 1).await;
            append(&log, "entry").await;
            let registry = location(&world).connect(&world.env());
            let record = registry.get_patiently::<LogRecord>(&LOG).await;
            let members = Vec::from_iter(record.unwrap().unwrap().value.servers().cloned());
            servers.iter().filter(|it| !members.contains(&it.name())).for_each(|it| it.crash());
            restart_if(restarts_before).await;
            drop(log);
            restart_if(restarts_after).await;
            let taken = scene.take_over(&scene.client("successor").await, 2, 5 * SECOND).await;
            assert_eq!(taken.is_ok(), !restarts_after, "{:?}", taken.err());
        });
    }
}

/// The members cannot reach the restored registry. A server that was down since the backup has long been reading it.
#[test]
fn members_whose_clocks_stood_still_are_no_witnesses_beside_a_server_that_started_after_the_restore() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 7).await;
        let log = scene.own(&scene.client("owner").await, 1).await;
        append(&log, "before the backup").await;
        world.sleep(3 * SECOND).await;
        let (members, others) = members_and_others(&scene).await;
        let successor = scene.client("successor").await;
        let (backup, began) = (scene.cluster.registry_store.copy(), world.elapsed());
        others[0].crash();
        for server in &members {
            server.node.pause();
            ["owner", "registry"].iter().for_each(|other| world.cut(&server.node, &world.node(other)));
        }
        append(&log, "since the backup").await;
        world.sleep(10 * SECOND).await;
        drop(log);
        let successors_process = scene.cluster.processes().pop().unwrap();
        restore(&scene, &backup, &[&members[..], &[&successors_process]].concat());
        others[0].start();
        world.sleep(30 * SECOND).await;
        let span = world.elapsed() - began;
        for server in &members {
            server.node.jump_clock_back(span);
            server.node.resume_from_suspension(span);
        }
        let why = scene.take_over(&successor, 2, 60 * SECOND).await.err().expect("it waits");
        assert!(why.contains("may have gone on with"), "{why}");
    });
}

#[test]
fn a_log_does_not_begin_again_with_new_servers_on_a_registry_that_names_those_that_it_began_on() {
    with_early_backups(0, 3, async |scene, backup, _| {
        let world = &scene.world;
        scene.init().await;
        append(&scene.own(&scene.client("owner").await, 1).await, "since the backup").await;
        world.sleep(10 * SECOND).await;
        restore(&scene, &backup, &[]);
        ["log-3", "log-4", "log-5"].iter().for_each(|name| drop(scene.add_server(name, name)));
        world.sleep(5 * SECOND).await;
        require_no_silent_loss(&scene, 1).await;
    });
}

/// A log begins on two servers. One is cut off from the backup on, and a third joins with the other's mark. After the
/// restore, a fourth joins with the mark of the one that was cut off.
#[test]
fn a_takeover_does_not_go_on_from_a_stale_registry_with_one_of_two_members_and_a_new_server() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 2).await;
        let log = scene.own(&scene.client("owner").await, 1).await;
        append(&log, "before the backup").await;
        world.sleep(3 * SECOND).await;
        let (backup, absent) = (scene.cluster.registry_store.copy(), scene.server(0));
        ["owner", "registry", "log-2", "world"]
            .iter()
            .for_each(|other| world.cut(&absent.node, &world.node(other)));
        scene.add_server("log-2", "log-2");
        scene.admit_without(absent).await;
        world.env().timeout(30 * SECOND, append(&log, "since the backup")).await.expect("the log goes on");
        world.sleep(10 * SECOND).await;
        append(&log, "after the roll").await;
        drop(log);
        restore(&scene, &backup, &[absent]);
        world.heal();
        scene.add_server("log-3", "log-3");
        world.sleep(10 * SECOND).await;
        require_no_silent_loss(&scene, 3).await;
    });
}

/// The backup is made after the others' marks for a fifth server, and before that registers.
#[test]
fn a_takeover_does_not_go_on_from_a_stale_registry_that_lacks_a_server_which_was_about_to_join() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 4).await;
        let log = scene.own(&scene.client("owner").await, 1).await;
        append(&log, "before the backup").await;
        world.sleep(5 * SECOND).await;
        let (registry, node) = (location(&world).connect(&world.env()), world.node("log-4"));
        let total = async || Marks::read(&registry).await.unwrap().total();
        let before = total().await;
        world.impair(
            &world.node("registry"),
            &node,
            Impairment { delay: SECOND / 2, ..Impairment::default() },
        );
        let name = scene.add_server("log-4", "log-4").name();
        while total().await < before + 4 {
            world.sleep(SECOND / 100).await;
        }
        world.sleep(SECOND / 4).await;
        node.pause();
        world.sleep(SECOND).await;
        assert!(registry.get_patiently::<LogServerRecord>(&name).await.unwrap().is_none());
        let (backup, (members, _)) = (scene.cluster.registry_store.copy(), members_and_others(&scene).await);
        members.iter().for_each(|server| server.crash());
        node.resume();
        world.env().timeout(30 * SECOND, append(&log, "since the backup")).await.expect("the log goes on");
        world.sleep(10 * SECOND).await;
        drop(log);
        restore(&scene, &backup, &[]);
        members.iter().for_each(|server| server.start());
        require_no_silent_loss(&scene, 2).await;
    });
}

#[test]
fn the_entries_of_an_unfinished_roll_are_read_from_another_server_if_large_replies_of_one_are_lost() {
    for hanging in 0..3 {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 6).await;
            let log = scene.own(&scene.client("owner").await, 1).await;
            append(&log, "acknowledged").await;
            world.sleep(3 * SECOND).await;
            let (members, others) = members_and_others(&scene).await;
            scene.cluster.lose_registry_writes_of(&scene.cluster.process("owner"));
            members.iter().for_each(|server| server.crash());
            assert!(world.env().timeout(10 * SECOND, append(&log, &"in doubt".repeat(1000))).await.is_none());
            drop(log);
            members.iter().for_each(|server| server.start());
            let small_only = Impairment { largest_packet_bytes: Some(1400), ..Impairment::default() };
            world.impair(&others[hanging].node, &world.node("successor"), small_only);
            let log = scene.own(&scene.client("successor").await, 2).await;
            assert_eq!(contents(&log).await.len(), 2);
        });
    }
}

/// The log begins after the backup, and moves on from three servers. Those are declared lost before a repair is made.
#[test]
fn a_log_of_a_read_only_cluster_whose_beginning_is_missing_does_not_begin_again_empty() {
    World::run(0, async |world| {
        let scene = Scene { log: LogId::Container(ContainerId(0)), ..Scene::start(&world, 6).await };
        let backup = scene.cluster.registry_store.copy();
        let owner = scene.client("owner").await;
        let log = Log::take_over(&owner, scene.log, OwnerEpoch(1), IfMissing::Create, &drop).await.unwrap();
        append(&log, "first").await;
        let (members, others) = members_and_others(&scene).await;
        members.iter().for_each(|server| server.crash());
        append(&log, "second").await;
        drop(log);
        restore(&scene, &backup, &[]);
        let registry = location(&world).connect(&world.env());
        Salvage { evidence: "a test".into(), may_deliver_orders: true }.declare(&registry).await.unwrap();
        for server in &members {
            scene.cluster.declare_lost(server).await.unwrap();
        }
        others.iter().for_each(|server| server.start());
        let successor = scene.client("successor").await;
        let why = scene.take_over(&successor, 2, 30 * SECOND).await.err().expect("it began again");
        assert!(why.contains("has gone back"), "{why}");
    });
}
