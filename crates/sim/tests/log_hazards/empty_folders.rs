//! Log servers start on empty folders, while their disks are intact elsewhere.

use anabranch_ledger::SpaceClass;
use anabranch_world::World;
use bytes::Bytes;

use crate::rig::SECOND;
use crate::scene::{Scene, append, contents};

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
