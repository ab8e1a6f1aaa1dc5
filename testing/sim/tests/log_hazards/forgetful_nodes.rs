//! The registry goes back, and one of the few log servers that could show it has lost its disk too.

use anabranch_ledger::Log;
use anabranch_sim::{Chance, Process};
use anabranch_world::World;

use crate::log_hazards::scene::{Scene, append, contents, restart};
use crate::log_hazards::unwitnessed::restore;
use crate::rig::SECOND;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disk {
    Own,
    Old,
    Empty,
}

struct Story {
    servers: usize,
    /// What the forgetful server returns with.
    disk: Disk,
    /// The servers that miss the lost time are cut off. Otherwise they are down.
    others_keep_running: bool,
}

/// The log goes on with a bare majority of the keepers. Those that remember are no members of the registry's last ledger.
async fn forget(world: &World, Story { servers, disk, others_keep_running }: Story) {
    let (scene, mut rng) = (Scene::start(world, servers).await, world.rng_for("roles"));
    let (cluster, registry) = (&scene.cluster, scene.cluster.processes().remove(0));
    let mut majority = cluster.keepers().await;
    rng.shuffle(&mut majority);
    majority.truncate(majority.len() / 2 + 1);
    let (forgetful, mindful) = majority.split_first().unwrap();
    let mut others = cluster.log_servers.clone();
    others.retain(|it| majority.iter().all(|keeper| keeper.node != it.node));

    world.cut(&mindful[0].node, &world.node("owner"));
    let owner = scene.client("owner").await;
    owner.avoid(mindful.iter().map(|it| it.name()).collect());
    let log = scene.own(&owner, 1).await;
    append(&log, "first").await;
    world.sleep(3 * SECOND + rng.span(3 * SECOND)).await;
    let (backup, old_disk) = (cluster.registry_store.copy(), forgetful.node.disk().copy());
    world.heal();
    for server in &others {
        let rest = ["registry", "owner"].map(|it| world.node(it)).into_iter();
        match others_keep_running {
            true => rest
                .chain(majority.iter().map(|it| it.node.clone()))
                .for_each(|it| world.cut(&server.node, &it)),
            false => server.crash(),
        }
    }
    append(&log, "second").await;
    world.sleep(3 * SECOND + rng.span(3 * SECOND)).await;
    drop(log);

    majority.iter().chain([&registry]).for_each(|it| it.lose_power());
    let newest = cluster.registry_store.copy();
    world.env().count("fault_registry_restored");
    cluster.registry_store.restore(&backup);
    match disk {
        Disk::Own => {}
        Disk::Old => forgetful.node.disk().restore(&old_disk),
        Disk::Empty => forgetful.node.disk().wipe(),
    }
    world.heal();
    let mut returning = Vec::from_iter(others.iter().chain([&registry, forgetful]));
    rng.shuffle(&mut returning);
    for process in returning {
        process.start();
        world.sleep(rng.span(SECOND)).await;
    }
    match scene.take_over(&scene.client("successor").await, 2, 20 * SECOND).await {
        Ok(log) => panic!("it went on with {:?}", contents(&log).await),
        Err(why) => {
            let is_named = mindful.iter().all(|it| why.contains(it.name().as_str()));
            assert!(why.contains("may have gone on with") && is_named, "{why}")
        }
    }

    cluster.processes().iter().for_each(|process| process.crash());
    cluster.registry_store.restore(&newest);
    cluster.log_servers.iter().chain([&registry]).for_each(|process| process.start());
    assert_eq!(contents(&scene.own(&scene.client("last").await, 2).await).await, ["first", "second"]);
}

fn forget_among_three(disk: Disk) {
    World::run(0, async |world| forget(&world, Story { servers: 3, disk, others_keep_running: false }).await);
}

#[test]
fn a_server_with_an_empty_disk_does_not_vouch_for_the_registry() {
    forget_among_three(Disk::Empty);
}

#[test]
fn a_server_with_an_old_disk_does_not_vouch_for_the_registry() {
    forget_among_three(Disk::Old);
}

#[test]
fn control_a_server_with_its_own_disk_refuses_the_registry() {
    forget_among_three(Disk::Own);
}

#[test]
fn nothing_is_lost_in_storms_that_take_a_disk_and_the_registrys_last_writes() {
    for seed in 0..40 {
        println!("seed {seed}");
        World::run(seed, async |world| {
            let mut rng = world.rng_for("story");
            let disk = rng.pick(&[Disk::Own, Disk::Old, Disk::Empty]);
            forget(&world, Story { servers: rng.usize(3..=6), disk, others_keep_running: rng.bool() }).await;
        });
    }
}

/// The registry goes back to a time when a keeper was declared lost, and had yet to return.
fn forget_a_return(disk: Disk) {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let (cluster, registry) = (&scene.cluster, scene.cluster.processes().remove(0));
        let [declared, forgetful, other] = [0, 1, 2].map(|it| &cluster.log_servers[it]);
        world.cut(&declared.node, &world.node("owner"));
        let log = scene.own(&scene.client("owner").await, 1).await;
        append(&log, "first").await;
        world.sleep(3 * SECOND).await;
        declared.node.pause();
        other.crash();
        world.heal();
        cluster.declare_lost(declared).await.unwrap();
        world.sleep(3 * SECOND).await;
        let (backup, old_disk) = (cluster.registry_store.copy(), forgetful.node.disk().copy());
        declared.node.resume();
        append(&log, "second").await;
        world.sleep(3 * SECOND).await;
        drop(log);

        [&registry, declared, forgetful].iter().for_each(|it| it.lose_power());
        world.env().count("fault_registry_restored");
        cluster.registry_store.restore(&backup);
        match disk {
            Disk::Old => forgetful.node.disk().restore(&old_disk),
            _ => forgetful.node.disk().wipe(),
        }
        [&registry, forgetful, other].iter().for_each(|it| it.start());
        scene.require_wait_for_keepers(&scene.client("successor").await, 2, &[declared]).await;
    });
}

#[test]
fn a_declaration_that_has_lapsed_does_not_come_back_beside_an_empty_disk() {
    forget_a_return(Disk::Empty);
}

#[test]
fn a_declaration_that_has_lapsed_does_not_come_back_beside_an_old_disk() {
    forget_a_return(Disk::Old);
}

#[test]
fn a_declaration_still_counts_after_a_power_cut() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let (cluster, lost) = (&scene.cluster, scene.server(0));
        lost.lose_for_good();
        append(&scene.own(&scene.client("owner").await, 1).await, "first").await;
        cluster.declare_lost(lost).await.unwrap();
        world.sleep(3 * SECOND).await;
        cluster.processes().iter().for_each(restart);
        assert_eq!(contents(&scene.own(&scene.client("last").await, 3).await).await, ["first"]);
    });
}

/// The keepers have had no chance to drop the server, so only the declaration lets them do without it.
#[test]
fn a_declaration_from_before_a_restart_counts_once_it_is_repeated() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let (cluster, lost, restarted) = (&scene.cluster, scene.server(0), scene.server(1));
        append(&scene.own(&scene.client("owner").await, 1).await, "first").await;
        lost.lose_for_good();
        restarted.lose_power();
        cluster.declare_lost(lost).await.unwrap();
        scene.server(2).lose_power();
        [restarted, scene.server(2)].iter().for_each(|it| it.start());
        let successor = scene.client("successor").await;
        scene.require_wait_for_keepers(&successor, 2, &[lost]).await;
        cluster.declare_lost(lost).await.unwrap();
        assert_eq!(contents(&scene.own(&successor, 3).await).await, ["first"]);
    });
}

/// Whether the log takes entries on other servers. Only the last is never sent to the old ones.
async fn goes_on(world: &World, log: Log) -> bool {
    let appends = async {
        append(&log, "second").await;
        world.sleep(3 * SECOND).await;
        append(&log, "third").await;
    };
    let is_acknowledged = world.env().timeout(20 * SECOND, appends).await.is_some();
    world.sleep(3 * SECOND).await;
    is_acknowledged
}

#[test]
fn two_declared_servers_do_not_return_unseen() {
    bring_back_two_declared_servers(false);
}

#[test]
fn two_declared_servers_do_not_return_unseen_after_an_undrain() {
    bring_back_two_declared_servers(true);
}

/// The three others keep running, out of touch. No disk fails.
fn bring_back_two_declared_servers(are_undrained: bool) {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 5).await;
        let (cluster, (declared, others)) = (&scene.cluster, scene.cluster.log_servers.split_at(2));
        let log = scene.own(&scene.client("owner").await, 1).await;
        declared.iter().for_each(|it| it.crash());
        append(&log, "first").await;
        for server in declared {
            cluster.declare_lost(server).await.unwrap();
            if are_undrained {
                cluster.undrain_directly(&server.name()).await.unwrap();
            }
        }
        world.sleep(3 * SECOND).await;
        let backup = cluster.registry_store.copy();
        for server in others {
            ["registry", "owner"].iter().for_each(|it| world.cut(&server.node, &world.node(it)));
        }
        declared.iter().for_each(Process::start);
        let has_gone_on = goes_on(&world, log).await;
        restore(&scene, &backup, &Vec::from_iter(others));
        world.heal();
        let kept = contents(&scene.own(&scene.client("successor").await, 2).await).await;
        assert!(kept[0] == "first" && (kept.len() == 3) == has_gone_on, "it went on with {kept:?}");
    });
}

/// The registry goes back to a time when it had only two servers, as when the third was being replaced.
#[test]
fn a_new_server_does_not_join_by_the_word_of_one_disk() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 2).await;
        let (cluster, [forgetful, other]) = (&scene.cluster, [0, 1].map(|it| scene.server(it)));
        let log = scene.own(&scene.client("owner").await, 1).await;
        append(&log, "first").await;
        world.sleep(3 * SECOND).await;
        let (backup, old_disk) = (cluster.registry_store.copy(), forgetful.node.disk().copy());
        other.crash();
        scene.add_server("log-2", "log-2");
        let has_gone_on = goes_on(&world, log).await;
        forgetful.lose_power();
        restore(&scene, &backup, &[]);
        forgetful.node.disk().restore(&old_disk);
        [forgetful, other].iter().for_each(|it| it.start());
        let kept = contents(&scene.own(&scene.client("successor").await, 2).await).await;
        assert!(kept[0] == "first" && (kept.len() == 3) == has_gone_on, "it went on with {kept:?}");
    });
}

#[test]
fn two_servers_on_one_machine_are_not_both_keepers() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 2).await;
        scene.add_server("log-2", "log-0");
        scene.await_joined(3).await;
        scene.server(1).crash();
        scene.add_server("log-3", "log-3");
        let owner = scene.client("owner").await;
        scene.require_wait_for_keepers(&owner, 1, &[scene.server(1)]).await;
        scene.server(1).start();
        append(&scene.own(&owner, 2).await, "entry").await;
    });
}

#[test]
fn a_takeover_does_without_one_server_if_no_other_has_restarted() {
    for lost in 0..5 {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 5).await;
            let log = scene.own(&scene.client("owner").await, 1).await;
            append(&log, "first").await;
            world.sleep(3 * SECOND).await;
            drop(log);
            scene.server(lost).lose_for_good();
            restart(&scene.cluster.processes()[0]);
            assert_eq!(contents(&scene.own(&scene.client("successor").await, 2).await).await, ["first"]);
        });
    }
}
