//! A log server that answers, but whose disk finishes no write.

use anabranch_model::Lsn;
use anabranch_registry::Location;
use anabranch_registry::records::LogRecord;
use anabranch_world::World;

use crate::log_hazards::scene::{LOG, Scene, append};
use crate::rig::SECOND;

fn repair_with_a_spare(is_dead: bool) {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 4).await;
        let client = scene.client("owner").await;
        let log = scene.own(&client, 1).await;
        if is_dead {
            scene.server(0).lose_for_good()
        } else {
            scene.server(0).node.disk().stall(true)
        }
        append(&log, "one").await;
        world.sleep(10 * SECOND).await;
        assert_eq!(scene.await_all_copies(&client, 600 * SECOND).await, Ok(()));
    });
}

#[test]
fn what_a_stuck_server_lacks_is_copied_to_a_spare() {
    repair_with_a_spare(false);
}

#[test]
fn control_what_a_dead_server_lacks_is_copied_to_a_spare() {
    repair_with_a_spare(true);
}

/// Each survey costs a log server the square of this number, and the record has room for about 14,000.
fn ledgers_after_ten_minutes(is_dead: bool) -> usize {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let log = scene.own(&scene.client("owner").await, 1).await;
        if is_dead {
            scene.server(0).lose_for_good()
        } else {
            scene.server(0).node.disk().stall(true)
        }
        for _ in 0..600 {
            append(&log, "one a second").await;
            world.sleep(SECOND).await;
        }
        let registry = Location::Embedded(world.node("registry").address(7400)).connect(&world.env());
        registry.get::<LogRecord>(&LOG).await.unwrap().unwrap().value.ledgers.len()
    })
}

#[test]
fn a_server_that_stores_nothing_does_not_make_ledgers_without_end() {
    let ledgers = ledgers_after_ten_minutes(false);
    assert!(ledgers < 100, "{ledgers} ledgers");
}

#[test]
fn control_a_dead_server_makes_one_more_ledger() {
    assert_eq!(ledgers_after_ten_minutes(true), 2);
}

/// Gives what `anabranch node wait` would say of the log, whose owner has gone.
fn census_of_an_open_ledger(is_stuck: bool) -> Vec<String> {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let client = scene.client("owner").await;
        let log = scene.own(&client, 1).await;
        scene.server(0).node.disk().stall(is_stuck);
        append(&log, "one").await;
        world.sleep(SECOND / 10).await;
        drop(log);
        world.sleep(60 * SECOND).await;
        client.census(None).await.unwrap()
    })
}

#[test]
fn a_log_is_not_called_whole_while_a_member_of_its_open_ledger_lacks_an_acknowledged_entry() {
    assert_ne!(census_of_an_open_ledger(true), [""; 0]);
}

#[test]
fn control_a_log_is_called_whole_if_every_member_has_every_entry() {
    assert_eq!(census_of_an_open_ledger(false), [""; 0]);
}

fn look_at_a_busy_log(is_truncated: bool) {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let client = scene.client("owner").await;
        let log = scene.own(&client, 1).await;
        scene.server(0).node.disk().slow_writes(SECOND / 20);
        let write = async {
            loop {
                append(&log, "one of many").await;
                if is_truncated {
                    log.truncate(Lsn(log.acknowledged().0 / 2), log.acknowledged());
                }
                world.sleep(SECOND / 200).await;
            }
        };
        let look = async {
            for _ in 0..10 {
                world.sleep(SECOND / 10).await;
                assert_eq!(client.census(None).await.unwrap(), [""; 0]);
            }
        };
        tokio::select! {
            biased;
            () = write => {}
            () = look => {}
        }
    });
}

#[test]
fn a_busy_log_is_called_whole_though_one_member_is_always_a_moment_behind() {
    look_at_a_busy_log(false);
}

#[test]
fn a_busy_log_is_called_whole_though_it_is_truncated_during_the_census() {
    look_at_a_busy_log(true);
}

#[test]
fn a_disk_that_was_stuck_for_an_hour_has_made_few_ledgers_and_is_soon_used_again() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let client = scene.client("owner").await;
        let log = scene.own(&client, 1).await;
        scene.server(0).node.disk().stall(true);
        for _ in 0..1800 {
            append(&log, "one in two seconds").await;
            world.sleep(2 * SECOND).await;
        }
        let rolls = world.count("ledger_rolled");
        assert!(rolls < 40, "{rolls} rolls");
        scene.server(0).node.disk().stall(false);
        assert_eq!(scene.await_all_copies(&client, 30 * SECOND).await, Ok(()));
    });
}

#[test]
fn two_stuck_disks_of_three_make_few_ledgers_and_the_log_goes_on_when_one_works() {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 3).await;
        let client = scene.client("owner").await;
        let log = scene.own(&client, 1).await;
        let [first, second] = [0, 1].map(|number| scene.server(number).node.disk());
        first.stall(true);
        for _ in 0..300 {
            append(&log, "one a second").await;
            world.sleep(SECOND).await;
        }
        second.stall(true);
        assert!(world.env().timeout(600 * SECOND, append(&log, "stuck")).await.is_none());
        let registry = Location::Embedded(world.node("registry").address(7400)).connect(&world.env());
        let ledgers = registry.get::<LogRecord>(&LOG).await.unwrap().unwrap().value.ledgers.len();
        assert!(ledgers < 40, "{ledgers} ledgers");

        // This is the one that has failed most often.
        first.stall(false);
        assert!(world.env().timeout(60 * SECOND, append(&log, "after")).await.is_some());
        second.stall(false);
        assert_eq!(scene.await_all_copies(&client, 60 * SECOND).await, Ok(()));
    });
}
