//! New log servers wait for the marks of others even before any log has begun. The registry is sound throughout.

use anabranch_ledger::LogSettings;
use anabranch_world::World;

use crate::rig::SECOND;
use crate::scene::{Scene, append};

async fn begin_log(scene: &Scene, copies: usize) {
    let owner = scene.client_with("owner", "owner", LogSettings { copies, ..LogSettings::default() }).await;
    append(&scene.own(&owner, 1).await, "entry").await;
}

/// Each server starts after the one before has joined. Any one of them, or none, then stops for good.
#[test]
fn servers_that_first_start_one_by_one_join_though_one_is_lost() {
    for (copies, lost) in [3, 5].into_iter().flat_map(|copies| (0..=copies).map(move |lost| (copies, lost))) {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 0).await;
            for number in 0..copies {
                let name = format!("log-{number}");
                let server = scene.add_server(&name, &name);
                scene.await_joined(number + 1).await;
                if number == lost {
                    server.crash();
                }
            }
            begin_log(&scene, copies).await;
        });
    }
}

#[test]
fn servers_that_first_start_at_nearly_the_same_time_all_join() {
    for seed in 0..40 {
        World::run(seed, async |world| {
            let scene = Scene::start(&world, 0).await;
            for name in (0..5).map(|number| format!("log-{number}")) {
                scene.add_server(&name, &name);
                world.sleep(seed as u32 * SECOND / 2000).await;
            }
            scene.await_joined(5).await;
            begin_log(&scene, 5).await;
        });
    }
}

/// Two of three servers stop before any log begins, as if they had been renamed.
#[test]
fn a_new_server_waits_for_two_absent_ones_until_one_returns_or_both_are_declared_lost() {
    for (copies, one_returns) in [(3, false), (3, true), (5, false), (5, true)] {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 3).await;
            let absent = [scene.server(1), scene.server(2)];
            absent.iter().for_each(|server| server.crash());
            ["log-3", "log-4"].iter().for_each(|name| drop(scene.add_server(name, name)));
            world.sleep(30 * SECOND).await;
            assert_eq!(scene.joined().await.len(), 3);
            if one_returns {
                absent[0].start();
            } else {
                for server in absent {
                    scene.cluster.declare_lost(server).await.unwrap();
                }
            }
            scene.await_joined(5).await;
            begin_log(&scene, copies).await;
        });
    }
}

/// Two servers run, which is a quorum, but one of them is new.
#[test]
#[should_panic(expected = "log servers on 2 machines")] // Known bug 149
fn a_log_begins_on_one_old_server_and_a_new_one_though_two_others_are_lost() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        [1, 2].iter().for_each(|&number| scene.server(number).crash());
        scene.add_server("log-3", "log-3");
        begin_log(&scene, 3).await;
    });
}
