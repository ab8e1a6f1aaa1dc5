//! No wrong clock makes a coordinator forget or abort anything.

use std::time::Duration;

use anabranch_sim::kafka::{Member, Protocol};
use anabranch_sim::pipeline::Tuning;
use anabranch_world::{Node, World};
use kafka_protocol::ResponseError::InvalidProducerIdMapping;

use super::site::{Site, TOPIC};
use super::transactions::started;
use crate::rig::SECOND;

const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);

fn restart_hosts(site: &Site) {
    site.rig.deployment.hosts().iter().for_each(|host| host.crash());
    site.rig.deployment.hosts().iter().for_each(|host| host.start());
}

/// The listeners see the same in a cluster on one machine, and after the restore of an old backup.
#[test]
fn groups_and_ids_outlast_a_year_that_the_store_has_not_lived_through() {
    World::run(1, async |world| {
        let site = Site::start(&world, 1).await;
        let mut member = Member::new(&site.cluster, "stopped");
        member.commit(TOPIC, &[(0, 7)]).await.unwrap();
        let mut producer = started(&site, "till", Protocol::BOTH[0]).await;
        world.nodes().iter().for_each(|node| node.jump_clock_forward(YEAR));
        for _ in 0..2 {
            world.sleep(150 * SECOND).await;
            assert_eq!(member.committed(TOPIC, 0).await, Ok(7));
            for number in 0..100 {
                Member::new(&site.cluster, &format!("other-{number}"))
                    .commit(TOPIC, &[(0, 1)])
                    .await
                    .unwrap();
            }
            restart_hosts(&site);
        }
        producer.send(TOPIC, 0, &["a"]).await.unwrap();
        producer.commit().await.unwrap();
    });
}

#[test]
fn one_hosts_wrong_clock_neither_dates_a_row_nor_ends_a_transaction() {
    for jump in [Node::jump_clock_forward, Node::jump_clock_back] {
        World::run(1, async move |world| {
            let site = Site::start(&world, 1).await;
            let (mut members, mut producers) = (Vec::new(), Vec::new());
            let wrong = site.rig.deployment.hosts().swap_remove(0);
            for number in 0..12 {
                let mut producer = started(&site, &format!("till-{number}"), Protocol::BOTH[0]).await;
                producer.send(TOPIC, 0, &["a"]).await.unwrap();
                producers.push(producer);
            }
            jump(&wrong.node, YEAR);
            wrong.crash();
            wrong.start();
            world.sleep(20 * SECOND).await;
            for (number, producer) in producers.iter_mut().enumerate() {
                producer.commit().await.unwrap();
                let mut member = Member::new(&site.cluster, &format!("group-{number}"));
                member.commit(TOPIC, &[(0, 7)]).await.unwrap();
                members.push(member);
            }
            wrong.crash();
            world.sleep(5 * SECOND).await;
            for number in 0..40 {
                Member::new(&site.cluster, &format!("later-{number}"))
                    .commit(TOPIC, &[(0, 1)])
                    .await
                    .unwrap();
            }
            wrong.start();
            world.sleep(150 * SECOND).await;
            for member in &mut members {
                assert_eq!(member.committed(TOPIC, 0).await, Ok(7));
            }
        });
    }
}

#[test]
fn an_idle_id_is_forgotten_after_its_time() {
    World::run(1, async |world| {
        let tuning = Tuning { kafka_idle_limit: Some(100 * SECOND), ..Tuning::default() };
        let site = Site::tuned(&world, tuning, 1).await;
        let mut producer = started(&site, "till", Protocol::BOTH[0]).await;
        world.sleep(300 * SECOND).await;
        assert_eq!(producer.add(TOPIC, 0).await, Err(InvalidProducerIdMapping));
    });
}

#[test]
fn a_transaction_times_out_though_the_only_two_clocks_disagree() {
    World::run(1, async |world| {
        let site = Site::tuned(&world, Tuning { hosts: 2, ..Tuning::default() }, 1).await;
        site.rig.deployment.hosts()[0].node.jump_clock_forward(YEAR);
        restart_hosts(&site);
        let mut producer = started(&site, "till", Protocol::BOTH[0]).await;
        producer.send(TOPIC, 0, &["a"]).await.unwrap();
        world.sleep(70 * SECOND).await;
        assert_eq!(world.count("kafka_transaction_timed_out"), 1);
    });
}

#[test]
fn idle_groups_are_kept_for_30_days_by_default_and_ids_for_seven() {
    let settings = anabranch_kafka::Settings::new("host:1".parse().unwrap(), "host:2".parse().unwrap());
    let kept_for = [settings.offsets_kept_for, settings.transactional_ids_kept_for];
    assert_eq!(kept_for, [30, 7].map(|days| days * 24 * 3600 * SECOND));
}
