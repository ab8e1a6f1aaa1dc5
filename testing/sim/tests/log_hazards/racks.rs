//! Log servers that share a `--machine`, as the deployment guide advises for surviving the loss of a rack.

use std::sync::Arc;
use std::time::Duration;

use anabranch_ledger::LogSettings;
use anabranch_sim::Process;
use anabranch_world::{Impairment, World};

use crate::log_hazards::scene::{Scene, append};
use crate::rig::SECOND;

/// Three racks of three servers each.
async fn start(world: &World) -> (Scene, Vec<Arc<Process>>) {
    let scene = Scene::start_without_init(world, 0).await;
    let add = |number| scene.add_server(&format!("log-{number}"), &format!("rack-{}", number / 3));
    let servers = Vec::from_iter((0..9).map(add));
    scene.init().await;
    world.sleep(5 * SECOND).await;
    (scene, servers)
}

/// The owner is in the first rack. Nothing has failed.
fn take_over_with_other_racks_at(round_trip: Duration) {
    World::run(0, async |world| {
        let (scene, servers) = start(&world).await;
        let client = scene.client_with("owner", "rack-0", LogSettings::default()).await;
        let (owner, distance) =
            (world.node("owner"), Impairment { delay: round_trip / 2, ..Default::default() });
        for server in &servers[3..] {
            world.impair(&owner, &server.node, distance);
            world.impair(&server.node, &owner, distance);
        }
        append(&scene.take_over(&client, 1, 600 * SECOND).await.unwrap(), "one").await;
    });
}

#[test]
fn a_takeover_ends_though_the_other_racks_are_12_ms_away() {
    take_over_with_other_racks_at(Duration::from_millis(12));
}

#[test]
fn control_a_takeover_ends_if_the_other_racks_are_6_ms_away() {
    take_over_with_other_racks_at(Duration::from_millis(6));
}

fn repair_after_losing_a_server(has_a_fourth_rack: bool) {
    World::run(0, async |world| {
        let (scene, servers) = start(&world).await;
        has_a_fourth_rack.then(|| scene.add_server("log-9", "rack-3"));
        let client = scene.client_with("owner", "rack-0", LogSettings::default()).await;
        let log = scene.own(&client, 1).await;
        append(&log, "one").await;
        servers[0].lose_for_good();
        assert_eq!(scene.await_all_copies(&client, 600 * SECOND).await, Ok(()));
    });
}

#[test]
fn what_a_lost_server_held_is_copied_to_another_in_its_rack() {
    repair_after_losing_a_server(false);
}

#[test]
fn control_what_a_lost_server_held_is_copied_to_a_fourth_rack() {
    repair_after_losing_a_server(true);
}

/// The server is started on its own disk, with the `--machine` of another that has a copy.
#[test]
fn a_disk_that_is_moved_beside_another_copy_gets_a_stand_in() {
    World::run(0, async |world| {
        let scene = Scene::start_without_init(&world, 0).await;
        let add = |number| scene.add_server(&format!("log-{number}"), &format!("rack-{number}"));
        let servers = Vec::from_iter((0..4).map(add));
        scene.init().await;
        world.sleep(5 * SECOND).await;
        let client = scene.client_with("owner", "rack-0", LogSettings::default()).await;
        let log = scene.own(&client, 1).await;
        append(&log, "a payment").await;
        world.sleep(SECOND).await;
        servers[1].lose_for_good();
        scene.add_server("log-1", "rack-0");
        assert_eq!(scene.await_all_copies(&client, 60 * SECOND).await, Ok(()));
        assert!(
            servers[3].node.disk().find(b"a payment").is_some(),
            "it is on two machines, and called whole"
        );
    });
}
