//! A takeover that must copy the log's last entry to a second server, where the first ones that it tries take no copies.

use std::time::Duration;

use anabranch_world::{Impairment, World};

use crate::log_hazards::scene::{Scene, append, contents};
use crate::rig::SECOND;

/// Of five servers, the first has the entry, and the second, which had it too, is lost.
fn take_over_without_copies_at(refusing: &[usize]) {
    take_over_with_the_last_server_at(Duration::ZERO, refusing);
}

fn take_over_with_the_last_server_at(delay: Duration, refusing: &[usize]) {
    World::run(0, async |world| {
        let scene = Scene::start(&world, 5).await;
        let log = scene.own(&scene.client("owner").await, 1).await;
        let entry = "x".repeat(100_000);
        world.cut(&world.node("owner"), &scene.server(2).node);
        append(&log, &entry).await;
        drop(log);
        scene.server(1).lose_for_good();

        let client = scene.client("successor").await;
        for number in refusing {
            let narrow = Impairment { largest_packet_bytes: Some(10_000), ..Impairment::default() };
            world.impair(&world.node("successor"), &scene.server(*number).node, narrow);
        }
        let far = Impairment { delay, ..Impairment::default() };
        world.impair(&world.node("successor"), &scene.server(4).node, far);
        let log = scene.take_over(&client, 2, 600 * SECOND).await.unwrap();
        assert!(world.count("takeover_wrote_back") > 0);

        // The copy is one that readers find.
        world.heal();
        scene.server(0).lose_for_good();
        assert!(contents(&log).await == [entry]);
    });
}

#[test]
fn a_takeover_offers_its_copies_to_other_servers_when_the_first_take_none() {
    take_over_without_copies_at(&[2, 3]);
}

#[test]
fn control_a_takeover_ends_when_one_of_the_first_servers_takes_its_copies() {
    take_over_without_copies_at(&[2]);
}

/// A survey does not usually wait for a server in another rack, once nearer ones have answered.
#[test]
fn a_takeover_offers_its_copies_to_a_distant_server_when_the_near_ones_take_none() {
    for delay_ms in [12, 60] {
        take_over_with_the_last_server_at(Duration::from_millis(delay_ms), &[2, 3]);
    }
}
