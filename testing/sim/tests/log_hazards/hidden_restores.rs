//! Ways in which a sound server or owner could vouch for a registry that has gone back.

use std::pin::pin;

use anabranch_ledger::{BodyPlace, IfMissing, Log, LogSettings, Replicated, SpaceClass, StateMachine};
use anabranch_model::{ContainerId, LogId, OwnerEpoch};
use anabranch_registry::Location;
use anabranch_registry::records::Salvage;
use anabranch_world::{Impairment, World};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::log_hazards::scene::{Moment, Scene, append, contents, with_early_backups};
use crate::log_hazards::unwitnessed::{members_and_others, require_no_silent_loss, restore};
use crate::rig::SECOND;

/// Three servers are added because the disks of the first three hang. Those are then restarted on the backup.
#[test]
fn a_new_server_does_not_join_by_marks_that_are_on_no_disk() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let log = scene.own(&scene.client("owner").await, 1).await;
        append(&log, "before the backup").await;
        world.sleep(3 * SECOND).await;
        let (backup, first) = (scene.cluster.registry_store.copy(), &scene.cluster.log_servers);
        let disks = Vec::from_iter(first.iter().map(|server| server.node.disk().copy()));
        first.iter().for_each(|server| server.node.disk().stall(true));
        ["log-3", "log-4", "log-5"].iter().for_each(|name| drop(scene.add_server(name, name)));
        let has_gone_on = world.env().timeout(60 * SECOND, append(&log, "since the backup")).await.is_some();
        if has_gone_on {
            append(&log, "after the roll").await;
        }
        world.sleep(10 * SECOND).await;
        drop(log);
        first.iter().for_each(|server| server.lose_power());
        restore(&scene, &backup, &[]);
        for (server, synced) in first.iter().zip(&disks) {
            server.node.disk().restore(synced);
            server.node.disk().stall(false);
            server.start();
        }
        require_no_silent_loss(&scene, if has_gone_on { 3 } else { 1 }).await;
    });
}

/// The owner is paused, and replaced while its ledger's members lack the registry. It wakes after the restore, and
/// hears from them about another log before it next surveys this one.
#[test]
fn an_owner_that_has_slept_through_a_takeover_does_not_say_that_its_ledger_is_still_open() {
    for eighths in 0..10 {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 6).await;
            let client = scene.client("owner").await;
            let owner = scene.cluster.processes().pop().unwrap();
            let log = scene.own(&client, 1).await;
            append(&log, "before the backup").await;
            world.sleep(SECOND / 2).await;
            let _other = Log::take_over(
                &client,
                LogId::Container(ContainerId(0)),
                OwnerEpoch(1),
                IfMissing::Create,
                &|_| {},
            )
            .await;
            let rival = scene.client_with("rival", "log-3", LogSettings::default()).await;
            let (members, _) = members_and_others(&scene).await;
            let slow = Impairment { delay: SECOND / 4, ..Impairment::default() };
            members.iter().for_each(|server| world.impair(&server.node, &owner.node, slow));
            world.sleep(3 * SECOND + eighths * SECOND / 8).await;
            let backup = scene.cluster.registry_store.copy();
            owner.node.pause();
            members.iter().for_each(|server| world.cut(&server.node, &world.node("registry")));
            append(&scene.own(&rival, 2).await, "since the backup").await;
            world.sleep(10 * SECOND).await;
            restore(&scene, &backup, &[&members[..], &[&owner]].concat());
            world.heal();
            world.sleep(10 * SECOND).await;
            owner.node.resume();
            world.sleep(2 * SECOND).await;
            require_no_silent_loss(&scene, 2).await;
        });
    }
}

/// The owner and three idle servers are cut off from the rest, where another owner takes over. That side is then lost.
/// It has most of the keepers, or it could not have gone on.
#[test]
fn an_owner_that_was_cut_off_through_a_takeover_does_not_roll_on_a_stale_registry() {
    for finds_servers_early in [true, false] {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 6).await;
            let log = scene.own(&scene.client_with("owner", "log-3", LogSettings::default()).await, 1).await;
            let owner = scene.cluster.processes().pop().unwrap();
            append(&log, "before the backup").await;
            let rival = scene.client("rival").await;
            world.sleep(3 * SECOND).await;
            let (backup, (members, others)) =
                (scene.cluster.registry_store.copy(), members_and_others(&scene).await);
            let near = [&others[..], &[&owner]].concat();
            let far = members
                .iter()
                .map(|it| it.node.clone())
                .chain(["registry", "rival"].map(|it| world.node(it)));
            far.for_each(|node| near.iter().for_each(|it| world.cut(&it.node, &node)));
            if !finds_servers_early {
                others.iter().for_each(|server| server.crash());
            }
            append(&scene.own(&rival, 2).await, "since the backup").await;
            world.sleep(10 * SECOND).await;
            restore(&scene, &backup, &near);
            world.heal();
            others.iter().for_each(|server| server.start());
            let fork = world.env().timeout(30 * SECOND, append(&log, "on the stale registry")).await;
            assert!(fork.is_none(), "a second entry was acknowledged under the same number");
            require_no_silent_loss(&scene, 2).await;
        });
    }
}

/// A takeover has made its claim by the time of the backup, and then loses the registry until after the restore.
#[test]
fn a_takeover_that_was_overtaken_does_not_end_on_a_stale_registry() {
    for steps in 1..12 {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 6).await;
            append(&scene.own(&scene.client("owner").await, 1).await, "before the backup").await;
            let (rival, registry) = (scene.client("rival").await, world.node("registry"));
            let client = scene.client_with("slow", "log-3", LogSettings::default()).await;
            let slow = scene.cluster.processes().pop().unwrap();
            world.impair(&registry, &slow.node, Impairment { delay: SECOND / 10, ..Impairment::default() });
            let (_, others) = members_and_others(&scene).await;
            let mut takeover = pin!(scene.take_over(&client, 2, 90 * SECOND));
            if world.env().timeout(steps * SECOND / 10 - SECOND / 20, &mut takeover).await.is_some() {
                return;
            }
            let backup = scene.cluster.registry_store.copy();
            let near = [&others[..], &[&slow]].concat();
            near.iter().for_each(|it| world.cut(&it.node, &registry));
            let overtake = async {
                world.sleep(5 * SECOND).await;
                let log = scene.own(&rival, 3).await;
                world.env().timeout(10 * SECOND, append(&log, "since the backup")).await.unwrap();
                world.sleep(10 * SECOND).await;
                restore(&scene, &backup, &near);
                world.heal();
            };
            if let (Ok(log), ()) = futures::join!(takeover, overtake) {
                let lsn = log.append(Bytes::new(), "on the stale registry".into(), SpaceClass::Data);
                let fork = world.env().timeout(30 * SECOND, log.acknowledgement(lsn)).await;
                assert_ne!(fork, Some(Ok(())), "a second entry was acknowledged under the same number");
            }
        });
    }
}

/// The registry is sound, and most keepers are among the other servers.
#[test]
fn a_log_rolls_from_dead_members_whenever_the_registry_has_restarted() {
    for (restarts_after, declares) in [(false, false), (true, false), (true, true)] {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 6).await;
            let log = scene.own(&scene.client("owner").await, 1).await;
            let (registry, (members, _)) = (&scene.cluster.processes()[0], members_and_others(&scene).await);
            registry.crash();
            registry.start();
            world.sleep(5 * SECOND).await;
            if restarts_after {
                registry.crash();
            }
            members.iter().for_each(|server| server.crash());
            world.sleep(5 * SECOND).await;
            registry.start();
            let is_acknowledged =
                async || world.env().timeout(10 * SECOND, append(&log, "entry")).await.is_some();
            assert!(is_acknowledged().await);
            for server in &members {
                match declares {
                    true => drop(scene.cluster.declare_lost(server).await.unwrap()),
                    false => server.start(),
                }
            }
            assert!(is_acknowledged().await);
        });
    }
}

/// The registry is sound. The ledger is on two servers of three, and one of those dies while the registry is down.
/// If the third has restarted, it may have forgotten a later owner's ledger on itself and the dead one.
#[test]
fn a_log_rolls_to_two_of_three_servers_though_the_registry_has_restarted() {
    for third_restarts in [false, true] {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 3).await;
            match third_restarts {
                true => scene.server(2).crash(),
                false => world.cut(&scene.server(2).node, &world.node("owner")),
            }
            let log = scene.own(&scene.client("owner").await, 1).await;
            world.sleep(3 * SECOND).await;
            let registry = &scene.cluster.processes()[0];
            [registry, scene.server(0)].iter().for_each(|process| process.crash());
            world.sleep(3 * SECOND).await;
            world.heal();
            [registry, scene.server(2)].iter().for_each(|process| process.start());
            let mut appended = std::pin::pin!(append(&log, "entry"));
            if third_restarts {
                assert!(world.env().timeout(10 * SECOND, &mut appended).await.is_none());
                scene.cluster.declare_lost(scene.server(0)).await.unwrap();
            }
            world.env().timeout(10 * SECOND, appended).await.expect("the log goes on");
        });
    }
}

/// The log goes from five copies to three, and on with the only two servers that have the registry.
fn restore_after_a_time_with_fewer_copies(successor: LogSettings) {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 7).await;
        let log = scene.own(&scene.client_with("owner", "owner", five_copies()).await, 1).await;
        append(&log, "before the backup").await;
        let rival = scene.client_with("rival", "log-5", LogSettings::default()).await;
        world.sleep(3 * SECOND).await;
        drop(log);
        let (backup, (members, _)) = (scene.cluster.registry_store.copy(), members_and_others(&scene).await);
        members.iter().for_each(|server| world.cut(&server.node, &world.node("registry")));
        members[0].crash();
        members[1].crash();
        rival.avoid(members.iter().map(|it| it.name()).collect());
        let synced = members[2].node.disk().copy();
        members[2].node.disk().stall(true);
        append(&scene.own(&rival, 2).await, "since the backup").await;
        world.sleep(10 * SECOND).await;
        members[2].lose_power();
        members[2].node.disk().restore(&synced);
        members[2].node.disk().stall(false);
        restore(&scene, &backup, &[]);
        world.heal();
        members.iter().for_each(|server| server.start());
        require_no_silent_loss_with(&scene, successor, 2).await;
    });
}

fn five_copies() -> LogSettings {
    LogSettings { copies: 5, ..LogSettings::default() }
}

/// As [`require_no_silent_loss`], for a successor with other settings.
async fn require_no_silent_loss_with(scene: &Scene, settings: LogSettings, entries: usize) {
    let successor = scene.client_with("successor", "successor", settings).await;
    if let Ok(log) = scene.take_over(&successor, 2, 60 * SECOND).await
        && scene.world.count("logs_out_of_step") == 0
    {
        assert_eq!(contents(&log).await.len(), entries, "it went on without acknowledged entries");
    }
}

#[test]
fn a_takeover_allows_for_a_lost_ledger_with_fewer_copies_than_the_open_one() {
    restore_after_a_time_with_fewer_copies(LogSettings::default());
}

#[test]
fn a_takeover_allows_for_a_lost_ledger_with_fewer_copies_than_the_open_one_and_its_own() {
    restore_after_a_time_with_fewer_copies(five_copies());
}

/// The log goes from three copies to five. Two of its three servers are cut off, and two new ones join by the mark of the third.
#[test]
fn a_takeover_allows_for_servers_that_joined_while_the_log_had_more_copies() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        append(&scene.own(&scene.client("owner").await, 1).await, "before the backup").await;
        let rival = scene.client_with("rival", "rival", five_copies()).await;
        world.sleep(3 * SECOND).await;
        let (backup, far) = (scene.cluster.registry_store.copy(), [scene.server(1), scene.server(2)]);
        far.iter().for_each(|server| world.cut(&server.node, &world.node("registry")));
        let log = scene.own(&rival, 2).await;
        far.iter().for_each(|server| world.cut(&server.node, &world.node("rival")));
        ["log-3", "log-4"].iter().for_each(|name| drop(scene.add_server(name, name)));
        world.sleep(20 * SECOND).await;
        let has_gone_on = world.env().timeout(60 * SECOND, append(&log, "since the backup")).await.is_some();
        world.sleep(10 * SECOND).await;
        drop(log);
        restore(&scene, &backup, &far);
        world.heal();
        require_no_silent_loss(&scene, 1 + usize::from(has_gone_on)).await;
    });
}

/// The backup names two servers, on which the log then begins. It is run with three new ones, and five copies.
#[test]
fn a_log_does_not_begin_again_with_five_copies_if_it_began_with_three() {
    with_early_backups(0, 2, async |scene, backup, _| {
        let world = &scene.world;
        scene.init().await;
        append(&scene.own(&scene.client("owner").await, 1).await, "since the backup").await;
        world.sleep(10 * SECOND).await;
        restore(&scene, &backup, &[]);
        ["log-2", "log-3", "log-4"].iter().for_each(|name| drop(scene.add_server(name, name)));
        world.sleep(5 * SECOND).await;
        require_no_silent_loss_with(&scene, five_copies(), 1).await;
    });
}

/// Counts its records.
#[derive(Default, Serialize, Deserialize)]
pub struct Count(u32);

impl StateMachine for Count {
    const VERSION: u8 = 1;
    type Record = ();

    fn apply(&mut self, (): (), _: BodyPlace) {
        self.0 += 1;
    }
}

/// The ledger's three servers are cut off, and keep running. The log goes on with the other three, and is truncated there.
/// Those start last, in a cluster that is read-only.
#[test]
fn a_log_that_had_three_copies_does_not_go_back_in_a_read_only_cluster_with_five() {
    for successor in [LogSettings::default(), five_copies()] {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 6).await;
            let settings = LogSettings { replay_bytes: 4 << 10, ..LogSettings::default() };
            let log = scene.own(&scene.client_with("owner", "owner", settings).await, 1).await;
            let mut machine = Replicated::<Count>::recover(log, &drop).await.unwrap();
            let count = async |machine: &mut Replicated<Count>| {
                let lsn = machine.propose_with((), &vec![0; 500_000], SpaceClass::Data);
                machine.flush();
                machine.log().acknowledgement(lsn).await.unwrap();
                world.sleep(SECOND).await;
            };
            count(&mut machine).await;
            let (backup, (members, others)) =
                (scene.cluster.registry_store.copy(), members_and_others(&scene).await);
            for other in ["registry", "owner"].map(|name| world.node(name)) {
                members.iter().for_each(|server| world.cut(&server.node, &other));
            }
            for _ in 0..20 {
                count(&mut machine).await;
                machine.compact();
            }
            world.sleep(5 * SECOND).await;
            restore(&scene, &backup, &members);
            world.heal();
            let copies = successor.copies;
            let client = scene.client_with("successor", "successor", successor).await;
            let registry = Location::Embedded(world.node("registry").address(7400)).connect(&world.env());
            Salvage { evidence: "a test".into(), may_deliver_orders: true }.declare(&registry).await.unwrap();
            let start_others = async {
                world.sleep(20 * SECOND).await;
                others.iter().for_each(|server| server.start());
            };
            let (taken, ()) = futures::join!(scene.take_over(&client, 2, 60 * SECOND), start_others);
            let why = taken.err().unwrap_or_else(|| panic!("it has gone back, with {copies} copies"));
            assert!(why.contains("too few of its keepers"), "with {copies} copies: {why}");
        });
    }
}

/// The backup names three servers, which then lose the registry. The log begins on three that came later.
/// If those cannot join meanwhile, the named ones get the registry back for just that long.
#[test]
fn a_log_does_not_begin_again_with_the_named_servers_if_it_began_on_later_ones() {
    with_early_backups(0, 3, async |scene, backup, _| {
        let world = &scene.world;
        let owner = scene.client_with("owner", "log-3", LogSettings::default()).await;
        let named = &scene.cluster.log_servers;
        let cut_off = || named.iter().for_each(|server| world.cut(&server.node, &world.node("registry")));
        cut_off();
        ["log-3", "log-4", "log-5"].iter().for_each(|name| drop(scene.add_server(name, name)));
        world.sleep(5 * SECOND).await;
        if scene.joined().await.len() == named.len() {
            world.heal();
            scene.await_joined(6).await;
            cut_off();
            world.sleep(5 * SECOND).await;
        }
        scene.init().await;
        append(&scene.own(&owner, 1).await, "since the backup").await;
        let (_, unused) = members_and_others(&scene).await;
        assert_eq!(unused.len(), named.len(), "the log began on a named server");
        world.sleep(10 * SECOND).await;
        restore(&scene, &backup, &[]);
        world.heal();
        named.iter().for_each(|server| server.start());
        require_no_silent_loss(&scene, 1).await;
    });
}

/// The backup names three or four servers. Some of them go away, and three more come. After the restore,
/// those that were away run, beside any other named ones and up to three new ones.
#[test]
fn a_log_does_not_begin_again_on_a_backup_that_names_three_servers_whichever_run() {
    for seed in 0..60 {
        with_early_backups(seed, 3 + seed as usize % 2, async |scene, backup, _| {
            let (world, mut rng) = (&scene.world, scene.world.rng());
            let owner = scene.client_with("owner", "log-4", LogSettings::default()).await;
            let (away, others): (Vec<_>, Vec<_>) =
                scene.cluster.log_servers.iter().cloned().partition(|_| rng.bool());
            for server in &away {
                match rng.bool() {
                    true => server.crash(),
                    false => world.cut(&server.node, &world.node("registry")),
                }
            }
            ["log-4", "log-5", "log-6"].iter().for_each(|name| drop(scene.add_server(name, name)));
            world.sleep(5 * SECOND).await;
            scene.init().await;
            let Ok(log) = scene.take_over(&owner, 1, 10 * SECOND).await else {
                return assert!(away.len() >= 2, "seed {seed}: the log waits for one server");
            };
            append(&log, "since the backup").await;
            world.sleep(10 * SECOND).await;
            restore(&scene, &backup, &[]);
            world.heal();
            away.iter().chain(others.iter().filter(|_| rng.u8(..4) == 0)).for_each(|server| server.start());
            ["log-7", "log-8", "log-9"][..rng.usize(..=3)]
                .iter()
                .for_each(|it| drop(scene.add_server(it, it)));
            world.sleep(5 * SECOND).await;
            require_no_silent_loss(&scene, 1).await;
        });
    }
}

/// The backup names two servers. One goes away, and the log begins on the other and two more. The first then returns.
#[test]
fn a_log_does_not_begin_again_with_new_servers_and_one_of_the_two_that_a_backup_names() {
    with_early_backups(0, 2, async |scene, backup, moment| {
        let world = &scene.world;
        scene.server(1).crash();
        ["log-2", "log-3"].iter().for_each(|name| drop(scene.add_server(name, name)));
        scene.init().await;
        if moment == Moment::JustAfterInit {
            scene.admit_without(scene.server(1)).await;
        }
        scene.await_joined(if moment == Moment::JustAfterInit { 4 } else { 3 }).await;
        append(&scene.own(&scene.client("owner").await, 1).await, "since the backup").await;
        world.sleep(10 * SECOND).await;
        restore(&scene, &backup, &[]);
        scene.server(1).start();
        ["log-4", "log-5"].iter().for_each(|name| drop(scene.add_server(name, name)));
        world.sleep(5 * SECOND).await;
        require_no_silent_loss(&scene, 1).await;
    });
}

/// The backup names three servers. Two are declared lost, and the log begins on the third and two more. The two then return.
#[test]
fn a_log_does_not_begin_again_with_two_servers_that_were_declared_lost_before_it_began() {
    with_early_backups(0, 3, async |scene, backup, moment| {
        let world = &scene.world;
        let lost = [scene.server(1), scene.server(2)];
        for server in lost {
            server.crash();
            // A server that no `init` has called is unknown, and nothing waits for it.
            assert_eq!(scene.cluster.declare_lost(server).await.is_ok(), moment != Moment::BeforeInit);
        }
        ["log-3", "log-4"].iter().for_each(|name| drop(scene.add_server(name, name)));
        scene.init().await;
        scene.await_joined(if moment == Moment::JustAfterInit { 5 } else { 3 }).await;
        append(&scene.own(&scene.client("owner").await, 1).await, "since the backup").await;
        world.sleep(10 * SECOND).await;
        restore(&scene, &backup, &[]);
        lost.iter().for_each(|server| server.start());
        world.sleep(5 * SECOND).await;
        require_no_silent_loss(&scene, 1).await;
    });
}
