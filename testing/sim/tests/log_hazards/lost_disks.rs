//! Only an operator gives up what a log server had.

use anabranch_ledger::{LogClient, SpaceClass};
use anabranch_model::{Error, LogId, Result};
use anabranch_registry::Location;
use anabranch_world::World;
use bytes::Bytes;

use crate::log_hazards::scene::{LOG, Scene, append, contents, restart};
use crate::rig::SECOND;

/// A log with one entry, whose owner has gone.
async fn written(world: &World) -> (Scene, LogClient) {
    let scene = Scene::start(world, 3).await;
    let client = scene.client("owner").await;
    append(&scene.own(&client, 1).await, "one").await;
    world.sleep(3 * SECOND).await;
    (scene, client)
}

#[test]
fn a_takeover_waits_for_a_machine_that_a_power_cut_took_until_it_is_declared_lost() {
    World::run(0, async |world| {
        let (scene, client) = written(&world).await;
        scene.server(2).lose_for_good();
        scene.cluster.log_servers.iter().for_each(restart);
        let why = scene.take_over(&client, 2, 3600 * SECOND).await.err().unwrap();
        assert!(why.contains("log-2 has not answered") && why.contains("node declare-lost"), "{why}");

        let declare = async {
            world.sleep(60 * SECOND).await;
            assert_eq!(scene.cluster.declare_lost(scene.server(2)).await.unwrap(), [LOG]);
        };
        let log = futures::join!(scene.take_over(&client, 3, 66 * SECOND), declare).0.unwrap();
        assert_eq!(contents(&log).await, ["one"]);
    });
}

#[test]
fn a_server_that_answers_with_its_disk_cannot_be_declared_lost() {
    World::run(0, async |world| {
        let (scene, _) = written(&world).await;
        restart(scene.server(2));
        world.sleep(SECOND).await;
        assert!(matches!(scene.cluster.declare_lost(scene.server(2)).await, Err(Error::Invalid(_))));
    });
}

#[test]
fn a_declaration_says_nothing_of_what_the_server_stores_later() {
    World::run(0, async |world| {
        let (scene, client) = written(&world).await;
        scene.server(2).lose_power();
        scene.cluster.declare_lost(scene.server(2)).await.unwrap();
        scene.server(2).start();
        world.sleep(3 * SECOND).await;
        let log = scene.own(&client, 2).await;
        scene.await_all_copies(&client, 10 * SECOND).await.unwrap();
        append(&log, "two").await;
        drop(log);

        scene.cluster.log_servers.iter().for_each(restart);
        scene.server(2).lose_power();
        assert!(scene.take_over(&client, 3, 600 * SECOND).await.is_err());
    });
}

/// Such a journal cannot be told from one whose last header is damaged.
#[test]
fn a_journal_that_ends_before_its_mark_holds_up_no_takeover_until_its_next_restart() {
    for old_disks in [1, 2] {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 3).await;
            let client = scene.client("owner").await;
            let log = scene.own(&client, 1).await;
            append(&log, "one").await;
            let victims = &scene.cluster.log_servers[..old_disks];
            let copies = Vec::from_iter(victims.iter().map(|server| server.node.disk().copy()));
            append(&log, "two").await;
            world.sleep(3 * SECOND).await;
            drop(log);
            for (server, copy) in victims.iter().zip(&copies) {
                server.lose_power();
                server.node.disk().restore(copy);
            }
            scene.cluster.log_servers.iter().for_each(restart);

            // Two of three is more than the log is promised to survive, so it takes an operator, and not a restart.
            if old_disks == 2 {
                assert!(scene.take_over(&client, 2, 60 * SECOND).await.is_err());
                victims.iter().for_each(restart);
                assert!(scene.take_over(&client, 3, 60 * SECOND).await.is_err());
                for server in victims {
                    scene.cluster.declare_lost(server).await.unwrap();
                }
            }
            assert_eq!(
                contents(&scene.take_over(&client, 4, 3 * SECOND).await.unwrap()).await,
                ["one", "two"]
            );
        });
    }
}

/// Declares `log-1` lost, from a machine that reaches the registry but not that server.
async fn declare_from_behind_a_firewall(scene: &Scene) -> Result<Vec<LogId>> {
    scene.client("operator").await;
    let (operator, server) = (scene.world.node("operator"), scene.server(1));
    scene.world.cut(&operator, &server.node);
    let env = operator.env();
    let registry = Location::Embedded(scene.world.node("registry").address(7400)).connect(&env);
    anabranch_ledger::declare_lost(&env, &registry, &server.name()).await
}

/// The owner never misses the server, so the ledger that the declaration names stays open.
#[test]
fn a_mistaken_declaration_lapses_when_the_server_goes_on_with_its_disk() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let (owner, successor) = (scene.client("owner").await, scene.client("successor").await);
        let log = scene.own(&owner, 1).await;
        world.sleep(3 * SECOND).await;
        assert_eq!(declare_from_behind_a_firewall(&scene).await.unwrap(), [LOG]);
        append(&log, "one").await;
        world.sleep(600 * SECOND).await;

        world.cut(&world.node("owner"), &scene.server(2).node);
        let (victim, sleeper) = (scene.server(0), &scene.server(1).node);
        let copy = victim.node.disk().copy();
        append(&log, "two").await;
        drop(log);
        victim.lose_power();
        victim.node.disk().restore(&copy);
        victim.start();
        sleeper.pause();
        let resume = async {
            world.sleep(40 * SECOND).await;
            sleeper.resume();
        };
        let log = futures::join!(scene.own(&successor, 2), resume).0;
        assert_eq!(contents(&log).await, ["one", "two"]);
    });
}

/// The takeover is waiting for `log-0`, and has seen the declaration, when the declared server comes and goes.
#[test]
fn a_takeover_that_is_under_way_notices_that_a_declared_server_has_returned() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let (owner, successor) = (scene.client("owner").await, scene.client("successor").await);
        let log = scene.own(&owner, 1).await;
        append(&log, "one").await;
        world.sleep(3 * SECOND).await;
        world.cut(&world.node("owner"), &scene.server(2).node);
        let (victim, declared) = (scene.server(0), scene.server(1));
        let copy = victim.node.disk().copy();
        append(&log, "two").await;
        drop(log);
        scene.cluster.log_servers.iter().for_each(|server| server.lose_power());
        victim.node.disk().restore(&copy);
        scene.server(2).start();
        scene.cluster.declare_lost(declared).await.unwrap();

        let events = async {
            world.sleep(10 * SECOND).await;
            declared.start();
            world.sleep(10 * SECOND).await;
            declared.node.pause();
            victim.start();
            world.sleep(20 * SECOND).await;
            declared.node.resume();
        };
        let log = futures::join!(scene.own(&successor, 2), events).0;
        assert_eq!(contents(&log).await, ["one", "two"]);
    });
}

#[test]
fn a_server_that_is_storing_entries_cannot_be_declared_lost_by_one_who_cannot_reach_it() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let log = scene.own(&scene.client("owner").await, 1).await;
        let write = async {
            loop {
                append(&log, "one of many").await;
                world.sleep(SECOND / 10).await;
            }
        };
        tokio::select! {
            biased;
            () = write => {}
            said = declare_from_behind_a_firewall(&scene) => assert!(matches!(said, Err(Error::Invalid(_))), "{said:?}"),
        }
    });
}

/// The declared server is alive, and only its old owner reaches it, so nothing can show the mistake.
#[test]
fn declaring_a_minority_lost_that_is_only_cut_off_with_the_old_owner_loses_nothing() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let (owner, successor) = (scene.client("owner").await, scene.client("successor").await);
        let old = scene.own(&owner, 1).await;
        world.sleep(3 * SECOND).await;
        let declared = &scene.server(1).node;
        ["registry", "successor"].into_iter().for_each(|other| world.cut(&world.node(other), declared));
        world.cut(&world.node("owner"), &world.node("registry"));
        world.cut(&world.node("owner"), &scene.server(2).node);
        assert_eq!(declare_from_behind_a_firewall(&scene).await.unwrap(), [LOG]);
        append(&old, "one").await;
        restart(scene.server(2));

        let log = scene.own(&successor, 2).await;
        assert_eq!(contents(&log).await, ["one"]);
        let late = old.append(Bytes::new(), "two".into(), SpaceClass::Data);
        let acknowledged = world.env().timeout(60 * SECOND, old.acknowledgement(late)).await;
        assert!(!matches!(acknowledged, Some(Ok(_))), "the old owner has acknowledged an entry");
    });
}

#[test]
fn a_declaration_that_has_lapsed_loses_nothing_when_the_disk_is_lost_after_all() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let (owner, successor) = (scene.client("owner").await, scene.client("successor").await);
        let log = scene.own(&owner, 1).await;
        world.sleep(3 * SECOND).await;
        assert_eq!(declare_from_behind_a_firewall(&scene).await.unwrap(), [LOG]);
        append(&log, "one").await;
        world.sleep(60 * SECOND).await;

        world.cut(&world.node("owner"), &scene.server(2).node);
        append(&log, "two").await;
        drop(log);
        let (declared, sleeper) = (scene.server(1), &scene.server(0).node);
        declared.lose_power();
        declared.node.disk().wipe();
        declared.start();
        world.sleep(3 * SECOND).await;
        sleeper.pause();
        let resume = async {
            world.sleep(40 * SECOND).await;
            sleeper.resume();
        };
        let log = futures::join!(scene.own(&successor, 2), resume).0;
        assert_eq!(contents(&log).await, ["one", "two"]);
    });
}
