//! An idempotent producer's batch is stored once, and in order, wherever and whenever it is sent again.

use std::time::Duration;

use anabranch_sim::kafka::{batch, produce, produce_request};
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;
use futures::future::join_all;
use kafka_protocol::ResponseError::*;

use super::site::{LITTLE_MEMORY, Site, TOPIC, numbered, sole_producers, value};
use crate::rig::SECOND;

#[test]
fn a_repeat_gets_its_first_offset_after_any_scale_and_from_any_leader() {
    World::run(1, |world| async move {
        let (site, mut leaders) = (Site::start(&world, 4).await, std::collections::BTreeSet::new());
        let batches = Vec::from_iter((0..12).map(|it| numbered(7, 2 * it..2 * it + 2)));
        // The partition comes back to containers that it has been in, which have not seen its latest batches.
        for (next, segments) in (0..12).zip([8, 1, 5, 2, 16, 3].into_iter().cycle()) {
            assert_eq!(site.produce(3, &batches[next..=next]).await, [2 * next as i64]);
            site.scale(segments).await;
            leaders.insert(site.leader(3).await);
            let repeated = next.saturating_sub(4)..=next;
            assert!(
                site.produce(3, &batches[repeated.clone()])
                    .await
                    .into_iter()
                    .eq(repeated.map(|it| 2 * it as i64))
            );
        }
        assert!(leaders.len() > 1);
        let answer = site.connect_to_leader(3).await.produce(TOPIC, 3, batches[0].clone()).await.unwrap();
        assert_eq!(answer, Err(DuplicateSequenceNumber));
        assert_eq!(site.agreed(3).await, sole_producers(7, 24));
    });
}

#[test]
fn a_batch_out_of_turn_is_refused_and_stores_nothing() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let mut leader = site.connect_to_leader(0).await;
        for (sequence, expected) in [
            ((7, 0, 3), Err(NotEnoughReplicas)),
            ((7, 0, 0), Ok(0)),
            ((7, 0, 2), Err(OutOfOrderSequenceNumber)),
            ((7, 1, 1), Err(OutOfOrderSequenceNumber)),
            ((7, 1, 0), Ok(1)),
            ((7, 0, 1), Err(InvalidProducerEpoch)),
            ((8, 0, 0), Ok(2)),
        ] {
            let answer = leader.produce(TOPIC, 0, batch(Some(sequence), [(0, "x".into())])).await.unwrap();
            assert_eq!(answer, expected, "{sequence:?}");
        }
        assert_eq!(site.agreed(0).await.len(), 3);
    });
}

#[test]
fn the_batches_behind_a_first_that_has_failed_are_not_stored_ahead_of_it() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let (mut leader, mut damaged) = (site.connect_to_leader(0).await, numbered(7, 0..1).to_vec());
        *damaged.last_mut().unwrap() ^= 1;
        assert_eq!(leader.produce(TOPIC, 0, damaged.into()).await.unwrap(), Err(CorruptMessage));
        let batches = [0, 1, 2].map(|it| numbered(7, it..it + 1));
        for later in &batches[1..] {
            assert_eq!(leader.produce(TOPIC, 0, later.clone()).await.unwrap(), Err(NotEnoughReplicas));
        }
        assert_eq!(site.produce(0, &batches).await, [0, 1, 2]);
        assert_eq!(site.agreed(0).await, sole_producers(7, 3));
    });
}

#[test]
fn a_forgotten_producer_goes_on_from_its_oldest_batch_and_no_earlier_one_is_called_stored() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let (mut leader, batches) =
            (site.connect_to_leader(0).await, [50, 51].map(|it| numbered(7, it..it + 1)));
        // The first has gone to another listener, and its client now sends both again.
        assert_eq!(leader.produce(TOPIC, 0, batches[1].clone()).await.unwrap(), Err(NotEnoughReplicas));
        for batch in &batches {
            assert_eq!(leader.produce(TOPIC, 0, batch.clone()).await.unwrap(), Err(NotEnoughReplicas));
        }
        assert_eq!(site.produce(0, &batches).await, [0, 1]);
        let mut next = site.connect(&site.add_twin("twin", &site.leader(0).await).1).await;
        assert_eq!(next.produce(TOPIC, 0, batches[0].clone()).await.unwrap(), Ok(0));
        assert_eq!(next.produce(TOPIC, 0, numbered(7, 49..50)).await.unwrap(), Err(OutOfOrderSequenceNumber));
        assert_eq!(site.agreed(0).await, [(0, value(7, 50)), (1, value(7, 51))]);
    });
}

#[test]
fn a_busy_partition_among_many_quiet_ones_remembers_every_producer_that_can_retry() {
    World::run(1, |world| async move {
        let tuning = Tuning { hosts: 1, kafka_memory_bytes: Some(LITTLE_MEMORY), ..Tuning::default() };
        let site = Site::tuned(&world, tuning, 40).await;
        let mut leader = site.connect_to_leader(0).await;
        for partition in 0..40 {
            leader.offset_at(TOPIC, partition, -1).await.unwrap().unwrap();
        }
        for producer in (0..200).chain([0]) {
            assert_eq!(leader.produce(TOPIC, 0, numbered(producer, 0..1)).await.unwrap(), Ok(producer));
        }
    });
}

#[test]
fn a_leader_that_has_fallen_behind_refuses_nothing_until_it_has_caught_up() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let (twin, address) = site.add_twin("twin", &site.leader(0).await);
        let mut connection = site.connect(&address).await;
        assert_eq!(connection.produce(TOPIC, 0, numbered(7, 0..1)).await.unwrap(), Ok(0));
        site.rig.deployment.hosts().iter().for_each(|host| world.cut(&twin.node, &host.node));
        assert_eq!(site.produce(0, &[numbered(7, 1..2)]).await, [1]);
        connection.send_batch(TOPIC, 0, numbered(7, 2..3)).await.unwrap();
        world.sleep(SECOND / 2).await;
        world.heal();
        assert_eq!(connection.receive_offset().await.unwrap(), Ok(2));
    });
}

#[test]
fn two_listeners_that_both_take_themselves_for_the_leader_store_each_batch_once() {
    for seed in 0..5 {
        World::run(seed, |world| async move {
            let site = Site::start(&world, 1).await;
            let leader = site.leader(0).await;
            let both = [site.add_twin("twin", &leader).1, leader];
            let batches = |producer| Vec::from_iter((0..40).map(|it| numbered(producer, it..it + 1)));
            // Each gets every batch of the first producer, and another producer's too.
            let sends =
                [(1, &both[0]), (1, &both[1]), (2, &both[0]), (3, &both[1])].map(async |(producer, to)| {
                    let mut connection = site.connect(to).await;
                    let mut offsets = Vec::new();
                    for pair in batches(producer).chunks(2) {
                        // Whichever is behind must not be more than five batches behind.
                        world
                            .sleep(Duration::from_millis(100 - world.elapsed().as_millis() as u64 % 100))
                            .await;
                        for batch in pair {
                            connection.send_batch(TOPIC, 0, batch.clone()).await.unwrap();
                        }
                        for _ in pair {
                            offsets.push(connection.receive_offset().await.unwrap().unwrap());
                        }
                    }
                    (producer, offsets)
                });
            let (acknowledged, stored) = (join_all(sends).await, site.agreed(0).await);
            assert_eq!(stored.len(), 120);
            for (producer, offsets) in acknowledged {
                assert!(offsets.is_sorted());
                (0..)
                    .zip(offsets)
                    .for_each(|(number, it)| assert_eq!(stored[it as usize], (it, value(producer, number))));
            }
            assert!(world.count("kafka_batches_overtaken") > 0);
        });
    }
}

#[test]
fn what_a_leader_sent_before_it_was_cut_off_is_not_stored_after_its_repeat() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let (twin, address) = site.add_twin("twin", &site.leader(0).await);
        let mut connection = site.connect(&address).await;
        assert_eq!(connection.produce(TOPIC, 0, numbered(7, 0..1)).await.unwrap(), Ok(0));
        site.rig.deployment.hosts().iter().for_each(|host| world.cut(&twin.node, &host.node));
        connection.send_batch(TOPIC, 0, numbered(7, 1..2)).await.unwrap();
        assert_eq!(site.produce(0, &[numbered(7, 1..2), numbered(7, 2..3)]).await, [1, 2]);
        world.heal();
        assert_eq!(connection.receive_offset().await.unwrap(), Ok(1));
        world.sleep(5 * SECOND).await;
        assert_eq!(site.agreed(0).await, sole_producers(7, 3));
    });
}

#[test]
fn a_listener_that_does_not_lead_sends_producers_on() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let leader = site.leader(0).await;
        let other = site.cluster.seeds.iter().find(|it| **it != leader).unwrap();
        let answer = site.connect(other).await.produce(TOPIC, 0, numbered(7, 0..1)).await.unwrap();
        assert_eq!((answer, site.agreed(0).await), (Err(NotLeaderOrFollower), vec![]));
    });
}

/// kafkajs may drop a batch that it is told to send elsewhere.
#[test]
fn a_listener_that_does_not_lead_stores_the_batches_of_a_client_that_could_lose_them() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let leader = site.leader(0).await;
        let mut other = site.connect(site.cluster.seeds.iter().find(|it| **it != leader).unwrap()).await;
        other.call(&produce_request(TOPIC, 0, numbered(7, 0..1)), 7).await.unwrap();
        assert_eq!(site.agreed(0).await, sole_producers(7, 1));
    });
}

#[test]
fn a_producer_whose_window_is_full_does_not_wait_for_the_beat() {
    World::run(1, |world| async move {
        let mut tuning = Tuning::default();
        tuning.host.gather = Duration::from_millis(100);
        let site = Site::tuned(&world, tuning, 1).await;
        site.produce(0, &[numbered(1, 0..1)]).await;
        let (began, batches) = (world.elapsed(), Vec::from_iter((0..500).map(|it| numbered(7, it..it + 1))));
        produce(&site.cluster, (TOPIC, 0), &batches, Duration::ZERO, |it| it).await;
        // At five batches a beat, that would take ten seconds.
        assert!(world.elapsed() - began < 2 * SECOND, "{:?}", world.elapsed() - began);
    });
}

#[test]
fn producers_with_one_request_in_flight_wait_only_for_the_half_beat() {
    World::run(1, |world| async move {
        let mut tuning = Tuning::default();
        tuning.host.gather = Duration::from_millis(100);
        let site = Site::tuned(&world, tuning, 1).await;
        site.produce(0, &[numbered(9, 0..1)]).await;
        let (leader, began) = (site.leader(0).await, world.elapsed());
        let send_in_turn = async |producer| {
            let mut connection = site.connect(&leader).await;
            for number in 0..40 {
                connection.produce(TOPIC, 0, numbered(producer, number..number + 1)).await.unwrap().unwrap();
            }
        };
        futures::future::join_all((0..8).map(send_in_turn)).await;
        assert!(world.elapsed() - began < 3 * SECOND, "{:?}", world.elapsed() - began);
    });
}

#[test]
fn producers_and_consumers_go_on_without_a_controller() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        site.produce(0, &[numbered(7, 0..1)]).await;
        site.agreed(0).await;
        site.rig.deployment.controllers.iter().for_each(|controller| controller.crash());
        for number in 1..10 {
            world.sleep(5 * SECOND).await;
            let began = world.elapsed();
            assert_eq!(site.produce(0, &[numbered(7, number..number + 1)]).await, [i64::from(number)]);
            assert!(world.elapsed() - began < SECOND);
        }
        assert_eq!(site.agreed(0).await, sole_producers(7, 10));
    });
}
