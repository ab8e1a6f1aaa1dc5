//! No node keeps reading the registry, and one that has gone back is noticed all the same.

use std::collections::BTreeSet;

use anabranch_model::Lsn;
use anabranch_registry::Location;
use anabranch_registry::embedded::{MemoryStore, Store};
use anabranch_world::World;

use crate::log_hazards::scene::{Scene, append, contents, restart};
use crate::log_hazards::unwitnessed::{members_and_others, restore};
use crate::rig::SECOND;

/// Writes the backup's values over those that differ, as a script might, while the registry runs.
async fn set_back_in_place(scene: &Scene, backup: &MemoryStore) {
    let env = scene.world.env();
    let backend = Location::Embedded(scene.world.node("registry").address(7400)).backend(&env);
    env.count("fault_registry_restored");
    let old = backup.open(&env).load().await.unwrap();
    for (key, now) in backend.list("").await.unwrap().entries {
        let value = old.get(&key).and_then(|row| row.value.clone());
        if value.as_ref() != Some(&now.value) {
            backend.swap(&key, Some(now.revision), value).await.unwrap();
        }
    }
}

/// Waits until so many different log servers have stopped for a stale registry.
async fn await_refusals(world: &World, servers: usize) {
    let mut refusing = BTreeSet::new();
    while refusing.len() < servers {
        if let (node, "log_server_found_registry_stale") = world.next_count().await {
            refusing.insert(node.name().to_owned());
        }
    }
}

/// The three busy servers are stopped first, so only what the idle ones had heard can show it.
#[test]
fn idle_log_servers_notice_a_registry_that_lacks_three_seconds_of_other_servers_marks() {
    for (seed, way) in (0..9).zip(["restart the registry", "restart all", "in place"].into_iter().cycle()) {
        World::run(seed, async |world| {
            let scene = Scene::start(&world, 7).await;
            let log = scene.own(&scene.client("owner").await, 1).await;
            let work = async |tenths| {
                for _ in 0..tenths {
                    append(&log, "entry").await;
                    world.sleep(SECOND / 10).await;
                }
            };
            work(50).await;
            let (backup, (busy, idle)) =
                (scene.cluster.registry_store.copy(), members_and_others(&scene).await);
            work(30).await;
            drop(log);
            busy.iter().for_each(|server| server.crash());
            match way {
                "restart the registry" => restore(&scene, &backup, &idle),
                "restart all" => {
                    restore(&scene, &backup, &[]);
                    idle.iter().for_each(|server| server.start());
                }
                _ => set_back_in_place(&scene, &backup).await,
            }
            world.env().timeout(2 * SECOND, await_refusals(&world, 4)).await.expect(way);
        });
    }
}

#[test]
fn members_that_were_cut_off_are_no_witnesses_for_a_registry_that_was_set_back_while_it_ran() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 6).await;
        let log = scene.own(&scene.client("owner").await, 1).await;
        append(&log, "before the backup").await;
        world.sleep(3 * SECOND).await;
        let (backup, (members, others)) =
            (scene.cluster.registry_store.copy(), members_and_others(&scene).await);
        for server in &members {
            ["owner", "registry"].iter().for_each(|other| world.cut(&server.node, &world.node(other)));
        }
        append(&log, "since the backup").await;
        world.sleep(10 * SECOND).await;
        drop(log);
        others.iter().for_each(|server| server.crash());
        set_back_in_place(&scene, &backup).await;
        members.iter().for_each(|server| world.mend(&server.node, &world.node("registry")));
        world.sleep(10 * SECOND).await;
        let taken = scene.take_over(&scene.client("successor").await, 2, 60 * SECOND).await;
        let why = taken.err().expect("it went on without an acknowledged entry");
        assert!(why.contains("may have gone on with"), "{why}");
    });
}

#[test]
fn the_registrys_incarnation_lasts_while_marks_rise_and_ends_when_they_are_set_back() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let log = scene.own(&scene.client("owner").await, 1).await;
        let registry = Location::Embedded(world.node("registry").address(7400)).connect(&world.env());
        let (first, backup) = (registry.incarnations().await, scene.cluster.registry_store.copy());
        append(&log, "since the backup").await;
        world.sleep(3 * SECOND).await;
        assert_eq!(registry.incarnations().await, first);
        set_back_in_place(&scene, &backup).await;
        let later = registry.incarnations().await;
        assert!(!later.is_empty() && later != first, "{first:?} has become {later:?}");
    });
}

/// The log's record is the same in the backup, and its servers cannot reach the registry to notice.
#[test]
fn an_owner_that_truncates_often_stops_at_its_first_truncation_on_a_registry_that_has_gone_back() {
    for is_in_place in [false, true] {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 3).await;
            let log = scene.own(&scene.client("owner").await, 1).await;
            let mut backup = None;
            for entry in 0..12 {
                append(&log, "entry").await;
                match entry {
                    ..7 => log.truncate(Lsn(entry), Lsn(entry)),
                    7 => backup = Some(scene.cluster.registry_store.copy()),
                    _ => {}
                }
                world.sleep(2 * SECOND).await;
            }
            scene.cluster.log_servers.iter().for_each(|it| world.cut(&it.node, &world.node("registry")));
            match is_in_place {
                true => set_back_in_place(&scene, &backup.unwrap()).await,
                false => restore(&scene, &backup.unwrap(), &Vec::from_iter(&scene.cluster.processes()[1..])),
            }
            world.sleep(3 * SECOND).await;
            let stored = async || scene.cluster.registry_store.open(&world.env()).load().await.unwrap();
            let before = stored().await;
            log.truncate(Lsn(10), Lsn(10));
            let stopped = world.env().timeout(5 * SECOND, log.acknowledgement(log.next())).await;
            let why = stopped.expect("it went on").unwrap_err().to_string();
            assert!(why.contains("the registry is older than the cluster"), "{why}");
            assert!(
                is_in_place || stored().await == before,
                "the restored registry was given the truncation"
            );
        });
    }
}

/// As when a zone with etcd's leader is lost. Two servers are silent, so the takeover needs a witness.
#[test]
fn a_takeover_needs_no_operator_after_a_pause_of_the_registry_in_which_two_log_servers_are_lost() {
    for seconds in [3, 60] {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 6).await;
            let log = scene.own(&scene.client("owner").await, 1).await;
            let successor = scene.client("successor").await;
            append(&log, "entry").await;
            world.sleep(3 * SECOND).await;
            let (members, others) = members_and_others(&scene).await;
            drop(log);
            [members[0], others[0]].iter().for_each(|server| server.lose_power());
            world.node("registry").pause();
            world.sleep(seconds * SECOND).await;
            world.node("registry").resume();
            assert_eq!(contents(&scene.take_over(&successor, 2, 2 * SECOND).await.unwrap()).await, ["entry"]);
        });
    }
}

/// When a zone is lost every log rolls, just as takeovers are waiting for the registry.
#[test]
fn a_roll_reads_all_marks_once_at_most_and_only_for_a_server_that_is_new_to_it() {
    const SERVERS: usize = 60;
    World::run(0, async |world| {
        let scene = Scene::start(&world, SERVERS).await;
        let client = scene.client("owner").await;
        let log = scene.own(&client, 1).await;
        let roll = async || {
            let (members, rolls) = (members_and_others(&scene).await.0, world.count("ledger_rolled"));
            append(&log, "entry").await;
            world.sleep(3 * SECOND).await;
            scene.cluster.take_registry_traffic();
            client.avoid([members[0].name()].into());
            while world.count("ledger_rolled") == rolls {
                world.sleep(SECOND / 1000).await;
            }
            scene.cluster.take_registry_traffic().records
        };
        let records = [roll().await, roll().await, roll().await];
        assert!(records.iter().all(|it| *it < 2 * SERVERS as u64) && records[2] < 10, "{records:?}");
    });
}

/// Each start makes a mark, so the stale registry comes to have more than the newest.
#[test]
fn servers_that_have_started_again_and_again_on_a_stale_registry_accept_the_newest() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 6).await;
        let log = scene.own(&scene.client("owner").await, 1).await;
        append(&log, "before the backup").await;
        world.sleep(3 * SECOND).await;
        let (backup, (members, _)) = (scene.cluster.registry_store.copy(), members_and_others(&scene).await);
        members.iter().for_each(|server| server.crash());
        append(&log, "since the backup").await;
        world.sleep(3 * SECOND).await;
        drop(log);
        scene.cluster.processes().iter().for_each(|process| process.crash());
        let newest = scene.cluster.registry_store.copy();
        restore(&scene, &backup, &[]);
        for _ in 0..10 {
            members.iter().for_each(|server| restart(server));
            world.sleep(3 * SECOND).await;
        }
        restore(&scene, &newest, &[]);
        scene.cluster.log_servers.iter().for_each(|server| server.start());
        let successor = scene.client("successor").await;
        assert_eq!(contents(&scene.own(&successor, 2).await).await.len(), 2);
        assert_eq!(world.count("log_server_found_registry_stale"), 0);
    });
}
