//! Log servers come that `anabranch init` did not name. The registry is sound throughout.

use anabranch_ledger::{Log, LogSettings};
use anabranch_world::World;

use crate::log_hazards::scene::{Scene, append, restart};
use crate::rig::SECOND;

async fn begin_log(scene: &Scene, copies: usize) -> Log {
    let owner = scene.client_with("owner", "owner", LogSettings { copies, ..LogSettings::default() }).await;
    let log = scene.own(&owner, 1).await;
    append(&log, "entry").await;
    log
}

/// `init` runs as soon as a quorum has started. Any one of them, or none, then stops for good.
#[test]
fn servers_that_first_start_one_by_one_join_though_one_is_lost() {
    for (copies, lost) in [3, 5].into_iter().flat_map(|copies| (0..=copies).map(move |lost| (copies, lost))) {
        World::run(0, async |world| {
            let scene = Scene::start_without_init(&world, 0).await;
            for number in 0..copies {
                let name = format!("log-{number}");
                let server = scene.add_server(&name, &name);
                let running = number + 1 - usize::from(lost < number);
                if running > copies / 2 {
                    scene.init().await;
                }
                world.sleep(SECOND).await;
                if number == lost {
                    server.crash();
                }
            }
            if (copies, lost) == (3, 1) {
                scene.admit_without(&scene.cluster.process("log-1")).await;
            }
            // One that was lost before `init` never joined.
            scene.await_joined(copies - usize::from(lost < copies / 2)).await;
            begin_log(&scene, copies).await;
        });
    }
}

#[test]
fn servers_that_first_start_at_nearly_the_same_time_all_join() {
    for seed in 0..40 {
        World::run(seed, async |world| {
            let scene = Scene::start_without_init(&world, 0).await;
            let cluster = scene.cluster.clone();
            world.env().spawn(async move { cluster.init().await }).detach();
            for name in (0..5).map(|number| format!("log-{number}")) {
                scene.add_server(&name, &name);
                world.sleep(seed as u32 * SECOND / 2000).await;
            }
            scene.await_joined(5).await;
            begin_log(&scene, 5).await;
        });
    }
}

/// Two of three servers stop after the log has begun, as if they had been renamed.
#[test]
fn new_servers_replace_two_absent_ones_once_each_has_returned_or_is_declared_lost() {
    for (copies, one_returns) in [(3, false), (3, true), (5, false), (5, true)] {
        World::run(0, async |world| {
            let scene = Scene::start(&world, 3).await;
            let log = begin_log(&scene, copies).await;
            let absent = [scene.server(1), scene.server(2)];
            absent.iter().for_each(|server| server.crash());
            ["log-3", "log-4"].iter().for_each(|name| drop(scene.add_server(name, name)));
            let mut appended = std::pin::pin!(append(&log, "meanwhile"));
            assert!(world.env().timeout(30 * SECOND, &mut appended).await.is_none());
            if one_returns {
                // It may have made a majority with the other, and have returned with an old disk.
                restart(absent[0]);
                world.sleep(10 * SECOND).await;
                assert!(scene.cluster.keeper_set().await.is_first());
                scene.cluster.declare_lost(absent[1]).await.unwrap();
            } else {
                for server in absent {
                    scene.cluster.declare_lost(server).await.unwrap();
                }
            }
            scene.await_joined(5).await;
            world.env().timeout(60 * SECOND, append(&log, "later")).await.expect("the log goes on");
            let settings = LogSettings { copies, ..LogSettings::default() };
            let successor = scene.client_with("successor", "successor", settings).await;
            append(&scene.own(&successor, 2).await, "after a takeover").await;
        });
    }
}

/// Two servers run, which is a quorum, but one of them is new.
#[test]
fn a_log_begins_on_one_old_server_and_a_new_one_though_two_others_are_lost() {
    World::run(0, async |world| {
        let scene = Scene::start_without_init(&world, 3).await;
        [1, 2].iter().for_each(|&number| scene.server(number).crash());
        scene.add_server("log-3", "log-3");
        scene.init().await;
        begin_log(&scene, 3).await;
    });
}
