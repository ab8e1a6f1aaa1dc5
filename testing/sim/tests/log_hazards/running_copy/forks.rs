//! A running node keeps to its own cluster when it reaches a copy's registry, and still outlasts its own cluster's outages.

use std::sync::Arc;

use anabranch_ledger::Node;
use anabranch_registry::records::{HostRecord, LogServerRecord};
use anabranch_registry::{KnownServers, Location, Registry};
use anabranch_sim::Process;
use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store::FileStore;
use anabranch_world::World;

use super::strays::{STRAY_MUST_RESTART, add_stray, point_name_at};
use super::{Copy, PORT, snapshots, write};
use crate::rig::{AGES, Rig, SECOND};

/// No order is given unless a test commits, so nothing would notice a log that has lost only appends.
async fn original_with(world: &World, role: &'static str) -> Rig {
    let mut tuning = Tuning::default();
    tuning.controller.sweep_interval = AGES;
    tuning.shape.log_servers -= usize::from(role == "log server");
    let rig = Rig::start(world, tuning, 3).await;
    add_stray(&rig, role, true);
    let controllers = &rig.deployment.controllers;
    controllers.iter().filter(|_| role == "leader").for_each(|it| it.crash());
    world.sleep(20 * SECOND).await;
    controllers.iter().for_each(Process::start);
    rig.scale(12).await;
    write(&rig).await;
    world.sleep(20 * SECOND).await;
    rig
}

/// The stray reaches the copy's registry before or after the copy's log servers start. It is stopped in the end, so that
/// what it has acknowledged must be found without it.
fn require_nothing_lost(role: &'static str, is_cut_off: bool, work: impl AsyncFn(&Rig)) {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let (rig, stray) = (original_with(&world, role).await, world.node("stray"));
            let copy = Copy::start_registry(&rig, snapshots(&rig));
            let go_astray = async {
                world.sleep(SECOND * (seed % 2 * 6) as u32).await;
                let servers = &rig.deployment.cluster.log_servers;
                servers.iter().filter(|_| is_cut_off).for_each(|it| world.cut(&it.node, &stray));
                point_name_at(&world, "copy-registry");
                world.sleep(SECOND * (4 - seed % 2 * 4) as u32).await;
                for _ in 0..10 {
                    work(&rig).await;
                    world.sleep(SECOND / 2).await;
                }
            };
            let start_copy = async {
                world.sleep(3 * SECOND).await;
                copy.start_log_servers_and_controller().await;
            };
            futures::join!(go_astray, start_copy);
            stray.crash();
            world.sleep(30 * SECOND).await;
            rig.audit().await;
            assert_eq!([STRAY_MUST_RESTART, "logs_out_of_step"].map(|it| world.count(it)), [0, 0]);
        });
    }
}

async fn commit(rig: &Rig) {
    rig.deployment.finish("a commit", rig.commit(&mut rig.begin_filled(AGES, 20).await)).await;
}

#[test]
fn a_host_that_reaches_a_copys_registry_loses_no_append() {
    require_nothing_lost("host", false, write);
}

#[test]
fn a_host_that_reaches_a_copys_registry_and_none_of_its_own_log_servers_loses_no_append() {
    require_nothing_lost("host", true, write);
}

#[test]
fn a_leader_that_reaches_a_copys_registry_loses_no_commit() {
    [false, true].into_iter().for_each(|is_cut_off| require_nothing_lost("leader", is_cut_off, commit));
}

#[test]
fn a_standby_that_reaches_a_copys_registry_gives_the_originals_hosts_no_orders() {
    require_nothing_lost("standby", false, commit);
}

#[test]
fn a_log_server_that_reaches_a_copys_registry_does_the_original_no_harm() {
    require_nothing_lost("log server", false, commit);
}

/// Each of the original's servers stops, as it does on a registry that lacks its marks.
#[test]
fn a_host_does_not_follow_its_stopped_log_servers_to_copies_of_them_on_other_machines() {
    World::run(0, async |world| {
        let rig = original_with(&world, "host").await;
        let (copy, servers) =
            (Copy::start_registry(&rig, snapshots(&rig)), &rig.deployment.cluster.log_servers);
        servers.iter().for_each(|it| it.crash());
        point_name_at(&world, "copy-registry");
        let put_right = async {
            copy.start_log_servers_and_controller().await;
            world.sleep(20 * SECOND).await;
            point_name_at(&world, "registry");
            servers.iter().for_each(Process::start);
        };
        futures::join!(write(&rig), put_right);
        assert_eq!(
            world.count(STRAY_MUST_RESTART),
            0,
            "it would have served the original's clients for the copy"
        );
        rig.audit().await;
    });
}

/// Nothing tells this from a power cut, so all that counts is that the original's leader cannot go on using the host.
#[test]
fn a_host_gives_up_its_boot_before_it_uses_a_copy_of_whole_disks_under_the_originals_addresses() {
    World::run(0, async |world| {
        let rig = original_with(&world, "host").await;
        let (copy, rolls) = (Copy::of_whole_disks(&rig), world.count("ledger_rolled"));
        rig.deployment.cluster.log_servers.iter().for_each(|it| it.crash());
        point_name_at(&world, "copy-registry");
        copy.start_log_servers_and_controller().await;
        assert_eq!((world.count(STRAY_MUST_RESTART), world.count("ledger_rolled")), (1, rolls));
    });
}

#[test]
fn a_host_does_not_restart_on_a_copy_that_lacks_marks_which_it_has_heard_of() {
    World::run(0, async |world| {
        let rig = original_with(&world, "host").await;
        let copy = Copy::of_whole_disks(&rig);
        for _ in 0..30 {
            write(&rig).await;
            world.sleep(SECOND).await;
        }
        rig.deployment.cluster.log_servers.iter().for_each(|it| it.crash());
        point_name_at(&world, "copy-registry");
        copy.start_log_servers_and_controller().await;
        assert_eq!(world.count(STRAY_MUST_RESTART), 0);
    });
}

fn registry_of(world: &World, node: &str) -> Registry {
    Location::Embedded(world.node(node).address(PORT)).connect(&world.env())
}

/// Tells whether the host joins.
///
/// A copy that runs has only `host-0`. A host that `accepts_moves` is as one that last ran release 0.2.0.
fn restart_a_host_on_a_copys_registry(
    name: &'static str,
    copy_runs: bool,
    original_runs: bool,
    accepts_moves: bool,
) -> bool {
    World::run(0, async |world| {
        let rig = super::original(&world).await;
        let copy = Copy::start_registry(&rig, snapshots(&rig));
        let storage = copy.start_own_storage();
        if copy_runs {
            copy.start_host(storage.clone());
            copy.start_log_servers_and_controller().await;
        }
        let nodes = [rig.deployment.hosts(), rig.deployment.controllers.clone()].concat();
        nodes.iter().filter(|it| !original_runs || it.name().as_str() == name).for_each(|it| it.crash());

        let listed =
            registry_of(&world, "copy-registry").get_patiently::<HostRecord>(&name.parse().unwrap()).await;
        let last_boot = listed.unwrap().unwrap().value.boot;
        let (machine, settings) = (world.node(name), rig.deployment.tuning.host.clone());
        let settings = anabranch_host::Settings { accepts_moved_log_servers: accepts_moves, ..settings };
        let address = machine.address(PORT);
        let node = Node { name: name.parse().unwrap(), machine: name.parse().unwrap(), address, zone: None };
        let registry = Location::Embedded(world.node("copy-registry").address(PORT));
        machine.start(|env| async move {
            // As a supervisor would, and more often than the registry keeps boots.
            for _ in 0..10 {
                let (listener, registry) = (env.listen(&node.address).await.unwrap(), registry.connect(&env));
                let storage = Arc::new(FileStore::new(&env, &storage));
                let Err(error) =
                    anabranch_host::run(&env, node.clone(), registry, storage, listener, settings.clone())
                        .await;
                assert!(error.to_string().contains("this registry may be a copy's"), "{error}");
                env.count("host_refused");
            }
        });
        world.sleep(60 * SECOND).await;
        let listed =
            registry_of(&world, "copy-registry").get_patiently::<HostRecord>(&name.parse().unwrap()).await;
        let has_joined = listed.unwrap().unwrap().value.boot != last_boot;
        assert_eq!(world.count("host_refused"), if has_joined { 0 } else { 10 });
        has_joined
    })
}

#[test]
fn a_host_does_not_start_on_the_registry_of_a_copy_in_which_its_namesake_runs() {
    for accepts_moves in [false, true] {
        assert!(!restart_a_host_on_a_copys_registry("host-0", true, false, accepts_moves));
    }
}

#[test]
fn a_host_does_not_start_on_the_registry_of_a_copy_while_its_own_cluster_runs() {
    for accepts_moves in [false, true] {
        assert!(!restart_a_host_on_a_copys_registry("host-1", true, true, accepts_moves));
    }
}

#[test]
fn a_host_does_not_start_on_the_registry_of_a_copy_that_has_no_nodes_yet() {
    assert!(!restart_a_host_on_a_copys_registry("host-1", false, true, false));
}

#[test]
fn a_host_does_not_start_on_the_registry_of_a_copy_though_no_host_or_controller_objects() {
    assert!(!restart_a_host_on_a_copys_registry("host-1", true, false, false));
}

#[test]
fn a_host_that_is_told_of_a_move_starts_among_other_log_servers() {
    assert!(restart_a_host_on_a_copys_registry("host-1", true, false, true));
}

#[test]
fn a_host_comes_to_know_a_log_server_that_joins_while_it_runs() {
    World::run(0, async |world| {
        let (rig, registry) = (original_with(&world, "log server").await, registry_of(&world, "registry"));
        let host = &rig.deployment.hosts()[0];
        let known = KnownServers::read(&registry, &host.name(), &host.node.address(PORT)).await.unwrap();
        let servers = registry.list_patiently::<LogServerRecord>().await.unwrap().entries;
        assert!(servers.len() > rig.deployment.cluster.log_servers.len());
        assert!(servers.iter().all(|(_, it)| known.includes(&it.value)));
    });
}

#[test]
fn an_originals_log_server_does_not_start_on_the_registry_of_a_running_copy() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 3).await;
        write(&rig).await;
        world.sleep(5 * SECOND).await;
        rig.deployment.cluster.processes().iter().for_each(|it| it.crash());
        Copy::start_registry(&rig, snapshots(&rig)).start_log_servers_and_controller().await;

        let (node, budget_bytes) = (world.node("log-0"), rig.deployment.cluster.shape.budget_bytes);
        let (name, machine, address) =
            ("log-0".parse().unwrap(), "log-0".parse().unwrap(), node.address(PORT));
        let settings = anabranch_log_server::Settings::new(name, machine, address, budget_bytes);
        let (disk, registry) =
            (Arc::new(node.disk()), Location::Embedded(world.node("copy-registry").address(PORT)));
        node.start(|env| async move {
            let listener = env.listen(&settings.address).await.unwrap();
            let error =
                anabranch_log_server::run(&env, disk, registry.connect(&env), listener, settings).await;
            assert!(error.to_string().contains("is running at copy-log-0"), "{error}");
            assert!(error.to_string().contains("This registry may be a copy's"), "{error}");
            env.count("twin_found");
        });
        world.sleep(10 * SECOND).await;
        assert_eq!(world.count("twin_found"), 1);
    });
}

/// Restarts each group in turn, with the registry. Gives how many other nodes have restarted for that.
fn restart_with_the_registry(log_servers: usize, groups: &[&[usize]]) -> u64 {
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        tuning.shape.log_servers = log_servers;
        let rig = Rig::start(&world, tuning, 3).await;
        let cluster = &rig.deployment.cluster;
        for group in groups {
            world.sleep(3 * SECOND).await;
            let servers = group.iter().map(|&number| cluster.log_servers[number].clone());
            for process in servers.chain([cluster.processes()[0].clone()]) {
                process.crash();
                process.start();
            }
            world.env().timeout(10 * SECOND, commit(&rig)).await.expect("the cluster goes on");
        }
        world.sleep(20 * SECOND).await;
        rig.audit().await;
        world.count("node_restarted_after_an_outage")
    })
}

#[test]
fn no_other_node_restarts_while_two_log_servers_outlast_the_registry() {
    assert_eq!(restart_with_the_registry(3, &[&[], &[0], &[1], &[2]]), 0);
    assert_eq!(restart_with_the_registry(9, &[&[], &[0, 3, 6], &[0, 1, 2, 3, 4, 5, 6]]), 0);
}

#[test]
fn hosts_and_controllers_restart_once_and_go_on_if_no_log_server_outlasts_the_registry() {
    assert_eq!(restart_with_the_registry(3, &[&[0, 1, 2]]), 6);
}
