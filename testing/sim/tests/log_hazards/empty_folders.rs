//! Log servers start on empty folders, while their disks are intact elsewhere.

use std::sync::Arc;

use anabranch_ledger::SpaceClass;
use anabranch_log_server::Settings;
use anabranch_world::{Node, World};
use bytes::Bytes;

use crate::log_hazards::scene::{Scene, append, contents};
use crate::rig::SECOND;

#[test]
fn an_owner_that_is_still_running_acknowledges_nothing_onto_empty_folders() {
    for log_servers in [3, 6] {
        World::run(0, async |world| {
            let scene = Scene::start(&world, log_servers).await;
            let client = scene.client("owner").await;
            let (log, servers) = (scene.own(&client, 1).await, &scene.cluster.log_servers);
            append(&log, "before").await;
            servers.iter().for_each(|server| server.lose_power());
            let disks = Vec::from_iter(servers.iter().map(|server| server.node.disk().copy()));
            for server in servers {
                server.node.disk().wipe();
                server.start();
            }
            let lsn = log.append(Bytes::new(), "meanwhile".into(), SpaceClass::Data);
            assert!(world.env().timeout(60 * SECOND, log.acknowledgement(lsn)).await.is_none());

            for (server, disk) in servers.iter().zip(&disks) {
                server.lose_power();
                assert_eq!(server.node.disk().used_bytes(), 0);
                server.node.disk().restore(disk);
                server.start();
            }
            world.env().timeout(10 * SECOND, log.acknowledgement(lsn)).await.unwrap().unwrap();
            assert_eq!(contents(&scene.own(&client, 2).await).await, ["before", "meanwhile"]);
            assert_eq!(world.count("log_server_lineage_broken"), 0);
        });
    }
}

/// The first rejoins, and the log rolls on to it. The second then has the only copy of an entry, in a closed ledger.
#[test]
fn a_second_server_does_not_disown_the_last_copy_of_an_entry() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let client = scene.client("owner").await;
        let log = scene.own(&client, 1).await;
        scene.server(2).node.disk().stall(true);
        append(&log, "on two disks").await;
        drop(log);
        let log = scene.own(&client, 2).await;
        drop(log);
        scene.server(2).lose_power();
        scene.server(2).node.disk().stall(false);
        scene.server(2).node.disk().wipe();
        scene.server(2).start();
        world.sleep(3 * SECOND).await;
        drop(scene.own(&client, 3).await);
        scene.server(0).lose_power();
        scene.server(0).node.disk().wipe();
        scene.server(0).start();
        world.sleep(3 * SECOND).await;
        drop(scene.own(&client, 4).await);
        assert_eq!(world.count("log_server_waited_for_its_disk"), 0);

        let last = scene.server(1);
        last.lose_power();
        let disk = last.node.disk().copy();
        last.node.disk().wipe();
        last.start();
        world.sleep(60 * SECOND).await;
        assert_eq!(last.node.disk().used_bytes(), 0);
        last.lose_power();
        last.node.disk().restore(&disk);
        last.start();
        let log = scene.own(&client, 5).await;
        assert_eq!(scene.await_all_copies(&client, 60 * SECOND).await, Ok(()));
        assert_eq!(contents(&log).await, ["on two disks"]);
    });
}

#[test]
fn two_wiped_servers_of_three_join_once_they_are_declared_lost() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let client = scene.client("owner").await;
        let log = scene.own(&client, 1).await;
        append(&log, "one").await;
        world.sleep(SECOND).await;
        drop(log);
        let wiped = &scene.cluster.log_servers[..2];
        for server in wiped {
            server.lose_power();
            server.node.disk().wipe();
            server.start();
        }
        assert!(scene.take_over(&client, 2, 60 * SECOND).await.is_err());
        scene.cluster.declare_lost(&wiped[0]).await.unwrap();
        assert!(scene.take_over(&client, 3, 60 * SECOND).await.is_err());
        scene.cluster.declare_lost(&wiped[1]).await.unwrap();
        let log = scene.own(&client, 4).await;
        assert_eq!(contents(&log).await, ["one"]);
        assert_eq!(scene.await_all_copies(&client, 60 * SECOND).await, Ok(()));
    });
}

/// Starts a server under the name of each, on a new machine. `prepare` is given the old machine and the new one, and says
/// which of them the new server advertises.
fn start_namesakes(scene: &Scene, prepare: impl Fn(&Node, &Node) -> Node) {
    for old in &scene.cluster.log_servers {
        let machine = format!("new-{}", old.name());
        let node = scene.world.node(&machine);
        let (advertised, budget_bytes) =
            (prepare(&old.node, &node).address(7400), scene.cluster.budget_bytes());
        let settings = Settings::new(old.name(), machine.parse().unwrap(), advertised, budget_bytes);
        scene.cluster.add(&machine, move |env, registry| {
            let (disk, address, settings) = (Arc::new(node.disk()), node.address(7400), settings.clone());
            async move {
                let listener = env.listen(&address).await.unwrap();
                let error = anabranch_log_server::run(&env, disk, registry, listener, settings).await;
                assert!(error.to_string().contains("is running at log-"), "{error}");
                env.count("namesake_refused");
            }
        });
    }
}

#[test]
fn neither_an_empty_folder_nor_a_snapshot_takes_the_name_of_a_running_server() {
    for (is_snapshot, keeps_address) in [(false, false), (false, true), (true, false), (true, true)] {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 3).await;
            let client = scene.client("owner").await;
            let log = scene.own(&client, 1).await;
            for old in scene.cluster.log_servers.iter().filter(|_| is_snapshot) {
                world.node(&format!("new-{}", old.name())).disk().restore(&old.node.disk().copy());
            }
            append(&log, "before").await;
            start_namesakes(&scene, |old, new| if keeps_address { old.clone() } else { new.clone() });
            world.sleep(30 * SECOND).await;
            assert!(world.count("namesake_refused") > 3, "a supervisor's later tries are refused too");
            assert_eq!(world.count("log_server_lineage_broken"), 0);
            assert_eq!(contents(&scene.own(&client, 2).await).await, ["before"]);
        });
    }
}

#[test]
fn an_empty_folder_that_has_waited_does_not_take_the_name_of_a_server_that_has_returned() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let (client, servers) = (scene.client("owner").await, &scene.cluster.log_servers);
        append(&scene.own(&client, 1).await, "before").await;
        servers.iter().for_each(|server| server.node.pause());
        start_namesakes(&scene, |_, new| new.clone());
        world.sleep(10 * SECOND).await;
        assert_eq!(world.count("log_server_waited_for_its_disk"), 3);
        servers.iter().for_each(|server| server.node.resume());
        world.sleep(10 * SECOND).await;
        assert_eq!(world.count("log_server_lineage_broken"), 0);
        assert_eq!(contents(&scene.own(&client, 2).await).await, ["before"]);
    });
}

fn snapshot_disks(scene: &Scene) {
    for old in &scene.cluster.log_servers {
        scene.world.node(&format!("new-{}", old.name())).disk().restore(&old.node.disk().copy());
    }
}

#[test]
fn a_snapshot_does_not_take_the_name_of_a_server_that_runs_without_the_registry() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let client = scene.client("owner").await;
        let log = scene.own(&client, 1).await;
        world.sleep(3 * SECOND).await;
        scene.cluster.log_servers.iter().for_each(|it| world.cut(&it.node, &world.node("registry")));
        snapshot_disks(&scene);
        append(&log, "after the snapshots").await;
        start_namesakes(&scene, |_, new| new.clone());
        world.sleep(30 * SECOND).await;
        assert!(world.count("namesake_refused") >= 3);
        assert_eq!(contents(&scene.own(&client, 2).await).await, ["after the snapshots"]);
    });
}

#[test]
fn snapshots_that_are_behind_their_marks_wait_while_their_servers_are_paused() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let (client, servers) = (scene.client("owner").await, &scene.cluster.log_servers);
        let log = scene.own(&client, 1).await;
        snapshot_disks(&scene);
        append(&log, "after the snapshots").await;
        world.sleep(3 * SECOND).await;
        servers.iter().for_each(|server| server.node.pause());
        start_namesakes(&scene, |_, new| new.clone());
        world.sleep(10 * SECOND).await;
        assert_eq!(world.count("log_server_waited_for_its_disk"), 3);
        servers.iter().for_each(|server| server.node.resume());
        world.sleep(10 * SECOND).await;
        assert_eq!(world.count("log_server_lineage_broken"), 0);
        assert_eq!(contents(&scene.own(&client, 2).await).await, ["after the snapshots"]);
    });
}

#[test]
fn snapshots_that_are_behind_their_marks_wait_on_their_servers_own_hosts_too() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let (client, servers) = (scene.client("owner").await, &scene.cluster.log_servers);
        let log = scene.own(&client, 1).await;
        let snapshots = Vec::from_iter(servers.iter().map(|it| it.node.disk().copy()));
        append(&log, "after the snapshots").await;
        world.sleep(3 * SECOND).await;
        servers.iter().for_each(|server| server.lose_power());
        for (server, snapshot) in servers.iter().zip(&snapshots) {
            server.node.disk().restore(snapshot);
            server.start();
        }
        world.sleep(10 * SECOND).await;
        assert_eq!(world.count("log_server_waited_for_its_disk"), 3);
    });
}

/// No mark shows what the originals store once they have lost the registry.
#[test]
fn snapshots_that_are_as_new_as_their_marks_wait_while_their_servers_are_silent() {
    for (keeps_address, is_paused) in [(false, false), (false, true), (true, false), (true, true)] {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 3).await;
            let (client, servers) = (scene.client("owner").await, &scene.cluster.log_servers);
            let log = scene.own(&client, 1).await;
            world.sleep(3 * SECOND).await;
            servers.iter().for_each(|it| world.cut(&it.node, &world.node("registry")));
            snapshot_disks(&scene);
            append(&log, "after the snapshots").await;
            drop(log);
            for server in servers {
                match is_paused {
                    true => server.node.pause(),
                    false => world.cut(&server.node, &world.node(&format!("new-{}", server.name()))),
                }
            }
            start_namesakes(&scene, |old, new| if keeps_address { old.clone() } else { new.clone() });
            world.sleep(10 * SECOND).await;
            assert_eq!(world.count("log_server_waited_for_its_disk"), 3);
            assert_eq!(scene.take_over(&client, 2, 20 * SECOND).await.is_err(), is_paused);
            world.heal();
            servers.iter().for_each(|server| server.node.resume());
            world.sleep(10 * SECOND).await;
            assert_eq!(world.count("log_server_lineage_broken"), 0);
            assert_eq!(contents(&scene.own(&client, 3).await).await, ["after the snapshots"]);
        });
    }
}

/// Starts a copy of a log server's disk on a new machine.
fn start_elsewhere(scene: &Scene, number: usize, is_said_to_be_moved: bool) {
    let (name, machine) = (scene.server(number).name(), format!("new-log-{number}"));
    let node = scene.world.node(&machine);
    node.disk().restore(&scene.server(number).node.disk().copy());
    let settings = Settings {
        moved_from: is_said_to_be_moved.then(|| name.to_string()),
        ..Settings::new(name, machine.parse().unwrap(), node.address(7400), scene.cluster.budget_bytes())
    };
    scene.cluster.add(&machine, move |env, registry| {
        let (disk, settings) = (Arc::new(node.disk()), settings.clone());
        async move {
            let listener = env.listen(&settings.address).await.unwrap();
            panic!("{}", anabranch_log_server::run(&env, disk, registry, listener, settings).await);
        }
    });
}

#[test]
fn a_snapshot_that_the_others_have_vouched_for_does_not_vouch_for_the_next() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        append(&scene.own(&scene.client("owner").await, 1).await, "before").await;
        for number in 0..2 {
            scene.server(number).lose_power();
            start_elsewhere(&scene, number, false);
            world.sleep(10 * SECOND).await;
            assert_eq!(world.count("log_server_lineage_broken"), 1);
            assert_eq!(world.count("log_server_waited_for_its_disk"), number as u64);
        }
    });
}

#[test]
fn a_stopped_cluster_moves_to_other_hosts_on_an_operators_word() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let client = scene.client("owner").await;
        append(&scene.own(&client, 1).await, "before").await;
        scene.cluster.log_servers.iter().for_each(|server| server.lose_power());
        (0..3).for_each(|it| start_elsewhere(&scene, it, true));
        assert_eq!(contents(&scene.own(&client, 2).await).await, ["before"]);
        assert_eq!(world.count("log_server_lineage_broken"), 0);
    });
}
