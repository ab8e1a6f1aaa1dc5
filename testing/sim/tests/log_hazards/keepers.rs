//! The set of keepers follows failures, drains and growth by itself, and never forgets a record.

use std::sync::Arc;

use anabranch_ledger::{IfMissing, Log, LogClient, LogSettings};
use anabranch_model::{BootId, ContainerId, LogId, OwnerEpoch};
use anabranch_registry::records::{LogRecord, LogServerRecord, LostDisk};
use anabranch_sim::pipeline::Tuning;
use anabranch_sim::{Cluster, Process, Shape};
use anabranch_wire::calls::control::KeeperStanding;
use anabranch_wire::calls::keepers::{Ballot, ChangeKeepers, KeeperSet, SetNumber};
use anabranch_world::World;
use futures::future::join_all;

use crate::log_hazards::continuity::registry_on;
use crate::log_hazards::scene::{LOG, Scene, append, contents, restart};
use crate::rig::{Rig, SECOND};

async fn keepers(scene: &Scene) -> String {
    Vec::from_iter(scene.cluster.keeper_set().await.members.keys().map(|it| &it.as_str()[4..])).join(" ")
}

/// Writes an entry in a ledger of its own, and then takes that ledger out of the registry's record.
async fn write_what_only_keepers_know(scene: &Scene, client: &LogClient) {
    let registry = registry_on(&scene.world, "registry");
    append(&scene.own(client, 2).await, "first").await;
    let old = registry.get_patiently::<LogRecord>(&LOG).await.unwrap().unwrap().value;
    append(&scene.own(client, 3).await, "second").await;
    registry.put(&LOG, &old).await.unwrap();
}

#[test]
fn a_record_that_the_registry_has_lost_outlasts_the_replacement_of_every_keeper() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 10).await;
        let client = scene.client("owner").await;
        write_what_only_keepers_know(&scene, &client).await;
        assert_eq!(keepers(&scene).await, "0 2 4 6 8");
        let registry = registry_on(&world, "registry");
        for name in scene.cluster.keeper_set().await.members.keys() {
            let record = registry.get_patiently::<LogServerRecord>(name).await.unwrap().unwrap().value;
            registry.put(name, &LogServerRecord { draining: true, ..record }).await.unwrap();
        }
        world.sleep(3 * SECOND).await;
        assert_eq!(keepers(&scene).await, "1 3 5 7 9");
        assert_eq!(contents(&scene.own(&client, 4).await).await, ["first", "second"]);
    });
}

/// The keepers that restart are not the ledger's servers, which would refuse a registry that lacks their ledger.
#[test]
fn a_record_that_the_registry_has_lost_outlasts_a_power_cut_of_most_keepers_with_an_old_disk() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 10).await;
        let (client, old) = (scene.client("owner").await, scene.server(4).node.disk().copy());
        client.avoid(scene.cluster.keeper_set().await.members.into_keys().collect());
        drop(scene.own(&client, 1).await);
        [0, 2].iter().for_each(|it| world.cut(&scene.server(*it).node, &world.node("owner")));
        write_what_only_keepers_know(&scene, &client).await;
        world.heal();
        let away = [scene.server(6), scene.server(8)];
        away.iter().chain([&scene.server(4)]).for_each(|it| it.lose_power());
        scene.server(4).node.disk().restore(&old);
        scene.server(4).start();
        scene.require_wait_for_keepers(&client, 4, &away).await;
        away.iter().for_each(|it| it.start());
        assert_eq!(contents(&scene.own(&client, 5).await).await, ["first", "second"]);
    });
}

#[test]
fn keepers_whose_processes_have_restarted_count_unless_their_disks_have_gone_back() {
    for is_old in [false, true] {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 10).await;
            let (client, keepers) = (scene.client("owner").await, scene.cluster.keepers().await);
            client.avoid(keepers.iter().map(|it| it.name()).collect());
            drop(scene.own(&client, 1).await);
            let (old, (back, away)) = (keepers[0].node.disk().copy(), keepers.split_at(3));
            back[1..].iter().for_each(|it| world.cut(&it.node, &world.node("owner")));
            write_what_only_keepers_know(&scene, &client).await;
            keepers.iter().for_each(|it| it.crash());
            world.heal();
            if is_old {
                keepers[0].node.disk().restore(&old);
            }
            back.iter().for_each(|it| it.start());
            if is_old {
                scene.require_wait_for_keepers(&client, 4, &Vec::from_iter(away)).await;
                away.iter().for_each(|it| it.start());
            }
            assert_eq!(contents(&scene.own(&client, 5).await).await, ["first", "second"]);
        });
    }
}

/// There are enough records to fill a keeper's file several times.
#[test]
fn a_record_that_the_registry_has_lost_is_found_after_every_keeper_restarts() {
    for earlier_logs in [0, 1500] {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 10).await;
            let client = scene.client("owner").await;
            client.avoid(scene.cluster.keeper_set().await.members.into_keys().collect());
            for log in (0..earlier_logs).map(|it| LogId::Container(ContainerId(it))) {
                drop(Log::take_over(&client, log, OwnerEpoch(1), IfMissing::Create, &drop).await.unwrap());
            }
            write_what_only_keepers_know(&scene, &client).await;
            scene.cluster.keepers().await.iter().for_each(restart);
            assert_eq!(contents(&scene.own(&client, 4).await).await, ["first", "second"]);
        });
    }
}

#[test]
fn records_that_outgrow_the_keepers_files_take_their_room_from_the_journal() {
    World::run(0, async |world| {
        let (file_bytes, budget_bytes) = (32 << 10, 4 << 20);
        let shape =
            Shape { copies: 3, log_servers: 3, zones: 1, file_bytes, budget_bytes, believe_after: None };
        let scene = Scene { cluster: Cluster::start(&world, shape).await, world, log: LOG };
        let client = scene.client("owner").await;
        let log = scene.own(&client, 1).await;
        let fill = async || {
            while log.progress().room.free_bytes > file_bytes {
                append(&log, &"x".repeat(8 << 10)).await;
            }
            log.truncate(log.acknowledged(), log.acknowledged());
            scene.world.sleep(5 * SECOND).await;
        };
        fill().await;
        for log in (0..300).map(|it| LogId::Container(ContainerId(it))) {
            drop(Log::take_over(&client, log, OwnerEpoch(1), IfMissing::Create, &drop).await.unwrap());
            scene.cluster.check_disk_budgets();
        }
        fill().await;
        scene.cluster.check_disk_budgets();
    });
}

/// Whoever began it has sealed most members, and may have handed the records over before it went.
#[test]
fn an_unfinished_change_is_finished_with_the_same_successor() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let (client, set) = (scene.client("owner").await, scene.cluster.keeper_set().await);
        write_what_only_keepers_know(&scene, &client).await;
        let mut successor = set.clone();
        successor.members.pop_last();
        successor.number.changes += 1;
        let change = ChangeKeepers {
            set: set.number,
            ballot: Ballot { round: 1, nonce: 0 },
            successor: Some(successor.clone()),
        };
        for keeper in [scene.server(2), scene.server(1)] {
            scene.cluster.peer_as_a_node(keeper).await.call(&change).await.unwrap().unwrap();
        }
        world.sleep(5 * SECOND).await;
        // That one lacked a member, so another has followed it.
        assert_eq!(
            (scene.cluster.keeper_set().await.number.changes, keepers(&scene).await.as_str()),
            (2, "0 1 2")
        );
        assert_eq!(contents(&scene.own(&client, 4).await).await, ["first", "second"]);
    });
}

#[test]
fn a_successor_that_is_lost_before_it_has_the_records_is_replaced_once_it_is_declared_lost() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 10).await;
        let (client, set) = (scene.client("owner").await, scene.cluster.keeper_set().await);
        let (keepers, lost) = (scene.cluster.keepers().await, [5, 7, 9].map(|it| scene.server(it)));
        client.avoid(lost.iter().map(|it| it.name()).collect());
        append(&scene.own(&client, 1).await, "entry").await;
        lost.iter().for_each(|it| it.lose_for_good());
        let successor = KeeperSet {
            number: SetNumber { changes: set.number.changes + 1, ..set.number },
            members: lost.iter().map(|it| (it.name(), BootId(1))).collect(),
        };
        let change = ChangeKeepers {
            set: set.number,
            ballot: Ballot { round: 9, nonce: 0 },
            successor: Some(successor),
        };
        let peers = join_all(keepers.iter().map(|it| scene.cluster.peer_as_a_node(it))).await;
        let votes = join_all(peers.iter().map(|it| it.call(&change))).await;
        assert!(votes.into_iter().all(|it| it.unwrap().is_some()));
        assert!(scene.take_over(&client, 2, 20 * SECOND).await.is_err());
        for server in lost {
            scene.cluster.declare_lost(server).await.unwrap();
        }
        assert_eq!(contents(&scene.own(&client, 3).await).await, ["entry"]);
    });
}

#[test]
fn a_log_goes_on_while_its_servers_are_lost_one_by_one_and_each_survivor_restarts_in_between() {
    for is_power_cut in [false, true] {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 6).await;
            let (client, servers) = (scene.client("owner").await, &scene.cluster.log_servers);
            let log = scene.own(&client, 1).await;
            for lost in 0..4 {
                if is_power_cut {
                    servers[lost].lose_power()
                } else {
                    servers[lost].crash()
                }
                world.sleep(if is_power_cut { 4 * SECOND } else { SECOND / 2 }).await;
                for survivor in &servers[lost + 1..] {
                    restart(survivor);
                    world.env().timeout(10 * SECOND, append(&log, "entry")).await.expect("the log goes on");
                    world.sleep(3 * SECOND).await;
                }
            }
            assert_eq!(keepers(&scene).await, "4 5");
            servers.iter().for_each(Process::start);
            assert_eq!(scene.await_all_copies(&client, 60 * SECOND).await, Ok(()));
            assert_eq!(scene.cluster.keepers().await.len(), 5);
        });
    }
}

#[test]
fn a_takeover_that_lacks_most_keepers_goes_on_once_one_is_back() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 10).await;
        let client = scene.client("owner").await;
        append(&scene.own(&client, 1).await, "entry").await;
        let away = [4, 6, 8].map(|it| scene.server(it));
        away.iter().for_each(|it| it.node.pause());
        scene.require_wait_for_keepers(&client, 2, &away).await;
        away[0].node.resume();
        assert_eq!(contents(&scene.take_over(&client, 3, 3 * SECOND).await.unwrap()).await, ["entry"]);
    });
}

#[test]
fn the_registrys_copies_serve_once_most_keepers_or_all_are_declared_lost() {
    for lost in [3, 5] {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 10).await;
            let (client, keepers) = (scene.client("owner").await, scene.cluster.keepers().await);
            client.avoid(keepers.iter().map(|it| it.name()).collect());
            append(&scene.own(&client, 1).await, "entry").await;
            world.sleep(3 * SECOND).await;
            let lost: Vec<&Arc<Process>> = keepers[..lost].iter().collect();
            lost.iter().for_each(|it| it.lose_for_good());
            for (epoch, keeper) in (2..).zip(&lost) {
                scene.require_wait_for_keepers(&client, epoch, &[keeper]).await;
                scene.cluster.declare_lost(keeper).await.unwrap();
            }
            assert_eq!(contents(&scene.take_over(&client, 9, 10 * SECOND).await.unwrap()).await, ["entry"]);
        });
    }
}

#[test]
fn an_owner_that_goes_on_without_the_keepers_leaves_other_logs_their_protection() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 10).await;
        let settings = LogSettings { believe_after: Some(SECOND), ..Default::default() };
        let believer = scene.client_with("believer", "believer", settings).await;
        let away = [4, 6, 8].map(|it| scene.server(it));
        away.iter().for_each(|it| it.node.pause());
        let other = LogId::Container(ContainerId(0));
        drop(Log::take_over(&believer, other, OwnerEpoch(1), IfMissing::Create, &drop).await.unwrap());
        scene.require_wait_for_keepers(&scene.client("owner").await, 1, &away).await;
    });
}

#[test]
fn one_server_is_never_the_only_keeper() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 2).await;
        scene.server(1).crash();
        scene.cluster.declare_lost(scene.server(1)).await.unwrap();
        world.sleep(10 * SECOND).await;
        assert_eq!(keepers(&scene).await, "0 1");
    });
}

#[test]
fn the_declaration_of_an_idle_server_that_was_only_paused_lapses_when_it_wakes() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        scene.server(0).node.pause();
        scene.cluster.declare_lost(scene.server(0)).await.unwrap();
        scene.server(0).node.resume();
        world.sleep(10 * SECOND).await;
        assert_eq!(LostDisk::servers(&registry_on(&world, "registry")).await, Ok(Default::default()));
    });
}

#[test]
fn a_keeper_that_only_one_other_cannot_reach_stays() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        world.cut(&scene.server(0).node, &scene.server(1).node);
        world.sleep(30 * SECOND).await;
        assert_eq!((keepers(&scene).await.as_str(), world.count("keepers_changed")), ("0 1 2", 0));
    });
}

#[test]
fn two_owners_never_share_an_epoch_though_the_registry_grants_it_twice() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let (client, registry) = (scene.client("owner").await, registry_on(&world, "registry"));
        drop(scene.own(&client, 1).await);
        let old = registry.get_patiently::<LogRecord>(&LOG).await.unwrap().unwrap().value;
        let _log = scene.own(&client, 2).await;
        registry.put(&LOG, &old).await.unwrap();
        let why = scene.take_over(&scene.client("rival").await, 2, 10 * SECOND).await.err().unwrap();
        assert!(why.contains("another owner, of epoch 2"), "{why}");
    });
}

#[test]
fn the_status_shows_the_keepers_and_says_when_too_few_count() {
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        tuning.shape.log_servers = 10;
        let rig = Rig::start(&world, tuning, 1).await;
        let look = async || {
            let status = rig.client.status().await.unwrap();
            let count = |standing| status.log_servers.iter().filter(|it| it.keeper == Some(standing)).count();
            let problem =
                status.problems.iter().find(|it| it.subject == "the keepers").map(|it| it.detail.clone());
            (count(KeeperStanding::Counts), count(KeeperStanding::DoesNotCount), problem)
        };
        assert_eq!(look().await, (5, 0, None));
        rig.deployment.cluster.keepers().await[2..].iter().for_each(|it| it.crash());
        let (counting, others, problem) = look().await;
        assert_eq!((counting, others), (2, 3));
        assert!(problem.unwrap().starts_with("only 2 of 5 count"));
    });
}
