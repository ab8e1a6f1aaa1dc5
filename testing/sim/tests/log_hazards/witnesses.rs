//! Servers that were away, and new ones, cannot pass for those that know whether the registry has gone back.

use anabranch_ledger::{IfMissing, Log, LogSettings};
use anabranch_model::{ContainerId, LogId, OwnerEpoch};
use anabranch_registry::Location;
use anabranch_registry::records::{JournalMark, LogServerRecord, Salvage};
use anabranch_world::{Impairment, World};

use crate::log_hazards::scene::{Scene, append, contents, restart, with_early_backups};
use crate::log_hazards::unwitnessed::{members_and_others, require_no_silent_loss, restore};
use crate::rig::SECOND;

fn location(world: &World) -> Location {
    Location::Embedded(world.node("registry").address(7400))
}

/// The registry is sound, and the three servers that are not the ledger's are down. They are most keepers, or a few.
#[test]
fn restarts_of_the_registry_make_no_difference_to_whether_a_takeover_needs_the_other_servers() {
    let restarts = [(false, false), (true, false), (false, true)];
    for ((restarts_before, restarts_after), machine) in
        restarts.into_iter().flat_map(|it| [(it, "log-3"), (it, "owner")])
    {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 6).await;
            let restart_if = async |restarts| {
                if restarts {
                    restart(&scene.cluster.processes()[0]);
                }
                world.sleep(5 * SECOND).await;
            };
            let log = scene.own(&scene.client_with("owner", machine, LogSettings::default()).await, 1).await;
            append(&log, "entry").await;
            let (_, others) = members_and_others(&scene).await;
            others.iter().for_each(|it| it.crash());
            restart_if(restarts_before).await;
            drop(log);
            restart_if(restarts_after).await;
            let successor = scene.client("successor").await;
            if machine == "owner" {
                scene.require_wait_for_keepers(&successor, 2, &others).await;
                for server in others {
                    scene.cluster.declare_lost(server).await.unwrap();
                }
            }
            assert_eq!(contents(&scene.take_over(&successor, 3, 5 * SECOND).await.unwrap()).await, ["entry"]);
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
        let keepers = scene.cluster.keeper_set().await.members;
        let absent = others.iter().find(|it| !keepers.contains_key(&it.name())).unwrap();
        absent.crash();
        for server in &members {
            server.node.pause();
            ["owner", "registry"].iter().for_each(|other| world.cut(&server.node, &world.node(other)));
        }
        append(&log, "since the backup").await;
        world.sleep(10 * SECOND).await;
        drop(log);
        let successors_process = scene.cluster.processes().pop().unwrap();
        restore(&scene, &backup, &[&members[..], &[&successors_process]].concat());
        absent.start();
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

/// A log begins on two servers. One is cut off from the backup on, and a third joins. After the restore, a fourth
/// joins the one that was cut off.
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
        world.sleep(3 * SECOND).await;
        scene.cluster.declare_lost(absent).await.unwrap();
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

/// The backup is made just before a fifth server registers. The ledger's members, who are most keepers, then go together.
#[test]
fn a_takeover_does_not_go_on_from_a_stale_registry_that_lacks_a_server_which_was_about_to_join() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 4).await;
        let log = scene.own(&scene.client("owner").await, 1).await;
        append(&log, "before the backup").await;
        world.sleep(5 * SECOND).await;
        let (registry, node) = (location(&world).connect(&world.env()), world.node("log-4"));
        world.impair(
            &world.node("registry"),
            &node,
            Impairment { delay: SECOND / 2, ..Impairment::default() },
        );
        let name = scene.add_server("log-4", "log-4").name();
        while registry.get_patiently::<JournalMark>(&name).await.unwrap().is_none() {
            world.sleep(SECOND / 100).await;
        }
        node.pause();
        world.sleep(SECOND).await;
        assert!(registry.get_patiently::<LogServerRecord>(&name).await.unwrap().is_none());
        let (backup, (members, _)) = (scene.cluster.registry_store.copy(), members_and_others(&scene).await);
        members.iter().for_each(|server| server.crash());
        node.resume();
        {
            let mut appended = std::pin::pin!(append(&log, "since the backup"));
            assert!(
                world.env().timeout(30 * SECOND, &mut appended).await.is_none(),
                "it went on without most keepers"
            );
            members.iter().for_each(|server| server.start());
            world.env().timeout(30 * SECOND, appended).await.expect("the log goes on");
        }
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
        assert_eq!(scene.own(&successor, 2).await.acknowledged().0, 2, "it began again");
    });
}
