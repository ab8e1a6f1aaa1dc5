//! Damage that has been found and repaired counts against its server again at every later start.

use anabranch_ledger::{Log, LogClient};
use anabranch_world::World;

use crate::log_hazards::scene::{Scene, append, contents, restart};
use crate::rig::SECOND;

/// One bit flips in an entry, the server finds that when it restarts, and the entry is repaired.
async fn damage_and_repair(scene: &Scene, client: &LogClient, log: &Log, server: usize) {
    let (text, disk) = (format!("this rots on server {server}"), scene.server(server).node.disk());
    append(log, &text).await;
    scene.world.sleep(SECOND).await;
    append(log, "a later entry").await;
    scene.world.sleep(3 * SECOND).await;
    let (file, offset) = disk.find(text.as_bytes()).unwrap();
    disk.flip_bit(&file, offset);
    restart(scene.server(server));
    scene.world.sleep(3 * SECOND).await;
    scene.await_all_copies(client, 60 * SECOND).await.unwrap();
    anabranch_sim::Auditor::new(&scene.cluster).all_copies().await.unwrap();
    append(log, "on three sound copies").await;
    scene.world.sleep(60 * SECOND).await;
}

fn power_cut_after_repairs(damaged_servers: usize) {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let client = scene.client("owner").await;
        let log = scene.own(&client, 1).await;
        for server in 0..damaged_servers {
            damage_and_repair(&scene, &client, &log, server).await;
        }
        let saved = contents(&log).await;
        drop(log);

        scene.cluster.log_servers.iter().for_each(restart);
        let unaided = scene.take_over(&client, 2, 600 * SECOND).await;
        if let Err(first) = &unaided {
            // The runbook's last resort.
            scene.cluster.log_servers[..damaged_servers].iter().for_each(restart);
            panic!(
                "{first}\nand after one more restart: {:?}",
                scene.take_over(&client, 3, 600 * SECOND).await.err()
            );
        }
        assert_eq!(contents(&unaided.unwrap()).await, saved);
    });
}

#[test]
fn a_log_comes_back_from_a_power_cut_though_two_servers_each_had_damage_that_was_repaired() {
    power_cut_after_repairs(2);
}

#[test]
fn control_a_log_comes_back_from_a_power_cut_if_one_server_had() {
    power_cut_after_repairs(1);
}
