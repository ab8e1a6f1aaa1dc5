//! Machines that are some way apart, and whose clocks disagree.

use std::time::Duration;

use anabranch_client::Settings;
use anabranch_sim::pipeline::Tuning;
use anabranch_world::{Conditions, World};
use futures::future::join_all;

use crate::rig::{AGES, Rig};

const MILLISECOND: Duration = Duration::from_millis(1);

/// The 99th percentile of terminals' waits, when the hosts' clocks are `skew` apart one from the next. Also how
/// often a relay left the beat.
fn acknowledgement_p99(skew: Duration, datagrams: bool) -> (Duration, u64) {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 3).await;
        (0..).zip(rig.deployment.hosts()).for_each(|(at, host)| host.node.jump_clock_forward(skew * at));
        let terminals = (0..200).map(async |_| {
            let client = rig.deployment.client_with(Settings { datagrams, ..Settings::default() }).await;
            let (mut writer, mut waits) = (client.stream("payments").await.unwrap().writer(), Vec::new());
            for _ in 0..100 {
                world.sleep(Duration::from_micros(world.rng().u64(..200_000))).await;
                let (sent, key) = (world.elapsed(), world.rng().u32(..1000));
                rig.send(&mut writer, key..key + 1, 0).await.await.unwrap();
                waits.push(world.elapsed() - sent);
            }
            // Relays take a few beats to find out.
            waits.split_off(20)
        });
        let mut waits = join_all(terminals).await.concat();
        waits.sort();
        assert_eq!(rig.audit().await, 200 * 100);
        (waits[waits.len() * 99 / 100], world.count("relay_left_the_beat"))
    })
}

#[test]
fn a_relayed_append_is_answered_within_two_beats_whether_or_not_the_clocks_agree() {
    let (agreeing_p99, departures) = acknowledgement_p99(Duration::ZERO, false);
    assert_eq!(departures, 0, "relays left a beat that worked");
    for skew_ms in [2, 3, 4, 7] {
        let (p99, _) = acknowledgement_p99(MILLISECOND * skew_ms, false);
        println!("{p99:.1?} with clocks {skew_ms} ms apart, against {agreeing_p99:.1?}");
        assert!(p99 < 2 * Tuning::default().host.gather);
    }
}

#[test]
fn an_append_by_datagram_waits_for_one_beat_whatever_the_clocks_say() {
    for skew_ms in [0, 3, 7] {
        let (p99, _) = acknowledgement_p99(MILLISECOND * skew_ms, true);
        assert!(p99 < Tuning::default().host.gather * 3 / 2, "{p99:?}");
    }
}

#[test]
fn transactions_are_not_held_to_one_least_window_for_each_round_trip_to_a_distant_log() {
    const WINDOW_BYTES: u32 = 64 << 10;
    const EVENT_BYTES: u32 = 1 << 10;
    const EVENTS: u32 = 32_000;
    const LEAST_ROUND_TRIP: Duration = Duration::from_millis(20);
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        tuning.host.bulk_window_bytes = WINDOW_BYTES.into();
        let rig = Rig::start(&world, tuning, 256).await;
        world.set_conditions(Conditions { latency: LEAST_ROUND_TRIP, ..Conditions::default() });
        let (mut transaction, began) = (rig.client.begin(AGES).await.unwrap(), world.elapsed());
        for key in 0..EVENTS {
            transaction.write(&rig.stream, key.to_string(), vec![0; EVENT_BYTES as usize]).await.unwrap();
        }
        transaction.commit().await.unwrap();
        let (took, windows) = (world.elapsed() - began, EVENTS * EVENT_BYTES / WINDOW_BYTES);
        println!("{took:.2?} for {windows} windows");
        assert!(took < LEAST_ROUND_TRIP * windows);
    });
}
