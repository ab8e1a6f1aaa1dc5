//! Groups' offsets, and the coordinators' log that keeps them.

use std::cell::RefCell;
use std::collections::BTreeMap;

use anabranch_client::{ReadOptions, ScalePlan, Stream};
use anabranch_kafka::COORDINATORS_STREAM;
use anabranch_sim::kafka::{Member, answer, topic_name};
use anabranch_sim::pipeline::Tuning;
use anabranch_world::{Impairment, World};
use bytes::Bytes;
use futures::future::join_all;
use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::offset_delete_request::{
    OffsetDeleteRequestPartition, OffsetDeleteRequestTopic,
};
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestGroup;
use kafka_protocol::messages::*;
use kafka_protocol::protocol::StrBytes;

use super::calls::versions;
use super::site::{LITTLE_MEMORY, Site, TOPIC};
use super::storms::{for_each_seed, keep_scaling, strike};
use crate::rig::{SECOND, add_compactors, tiering_soon};

impl Site {
    async fn log(&self) -> Stream {
        self.member().coordinator().await;
        self.rig.client.stream(COORDINATORS_STREAM).await.unwrap()
    }
}

async fn count_events(stream: &Stream) -> usize {
    let until = Some(stream.tail().await.unwrap());
    let options = ReadOptions { until, until_or_later: true, ..Default::default() };
    let (mut reader, mut count) = (stream.reader(options).await.unwrap(), 0);
    while let Some(events) = reader.next_batch().await.unwrap() {
        count += events.len();
    }
    count
}

#[test]
fn offsets_are_committed_fetched_and_deleted_in_every_version() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 2).await;
        let mut member = site.member();
        let mut connection = site.connect(&member.coordinator().await).await;
        for version in versions::<OffsetCommitRequest>(&mut connection).await {
            let mut request = member.commit_request(TOPIC, &[(0, version.into()), (1, 1), (2, 1)]);
            request.topics[0].partitions[0].committed_metadata = Some("note".into());
            request.topics[0].partitions[1].committed_metadata = Some("x".repeat(5000).into());
            let answers = connection.call(&request, version).await.unwrap().topics.remove(0).partitions;
            let expected = [Ok(()), Err(OffsetMetadataTooLarge), Err(UnknownTopicOrPartition)];
            assert!(answers.iter().map(|it| answer(it.error_code)).eq(expected));
        }
        for version in versions::<OffsetFetchRequest>(&mut connection).await {
            let found = if version < 8 {
                let request = member.fetch_request(TOPIC, 0);
                let request = if version < 2 { request } else { request.with_topics(None) };
                let found = connection.call(&request, version).await.unwrap().topics.remove(0).partitions;
                Vec::from_iter(found.into_iter().map(|it| (it.committed_offset, it.metadata)))
            } else {
                let group =
                    OffsetFetchRequestGroup::default().with_group_id(member.group.clone()).with_topics(None);
                let request = OffsetFetchRequest::default().with_groups(vec![group]);
                let found =
                    connection.call(&request, version).await.unwrap().groups.remove(0).topics.remove(0);
                Vec::from_iter(found.partitions.into_iter().map(|it| (it.committed_offset, it.metadata)))
            };
            assert_eq!(found, [(9, Some("note".into()))]);
        }
        let topic = OffsetDeleteRequestTopic::default().with_name(topic_name(TOPIC));
        let topics = vec![topic.with_partitions(vec![OffsetDeleteRequestPartition::default()])];
        let deletion = OffsetDeleteRequest::default().with_group_id(member.group.clone()).with_topics(topics);
        for (topic, expected) in [(TOPIC, (Err(GroupSubscribedToTopic), Ok(9))), ("others", (Ok(()), Ok(-1)))]
        {
            member.metadata = [b"\0\0\0\0\0\x01\0\x06", topic.as_bytes()].concat().into();
            member.rebalance(2).await.unwrap();
            let code = connection.call(&deletion, 0).await.unwrap().topics[0].partitions[0].error_code;
            assert_eq!((answer(code), member.committed(TOPIC, 0).await), expected);
        }
    });
}

#[test]
fn a_coordinator_that_has_been_replaced_unawares_gives_no_old_offset_and_stores_nothing() {
    for is_commit in [false, true] {
        World::run(1, |world| async move {
            let site = Site::start(&world, 1).await;
            let mut member = site.member();
            let coordinator = member.coordinator().await;
            let (twin, address) = site.add_twin("twin", &coordinator);
            let mut stale = site.connect(&address).await;
            let code = |it: OffsetCommitResponse| it.topics[0].partitions[0].error_code;
            while code(stale.call(&member.commit_request(TOPIC, &[(0, 1)]), 8).await.unwrap()) != 0 {}
            // It hears nothing more from the store, but what it sends still arrives.
            let hosts = site.rig.deployment.hosts();
            hosts.iter().for_each(|host| world.cut_one_way(&host.node, &twin.node));
            member.commit(TOPIC, &[(0, 2)]).await.unwrap();
            let code = match is_commit {
                true => code(stale.call(&member.commit_request(TOPIC, &[(0, 0)]), 8).await.unwrap()),
                false => stale.call(&member.fetch_request(TOPIC, 0), 7).await.unwrap().error_code,
            };
            assert!(answer(code).is_err_and(|error| error.is_retriable()), "{code}");
            twin.crash();
            site.kill_coordinator().await;
            assert_eq!(member.committed(TOPIC, 0).await, Ok(2));
        });
    }
}

/// A fetch also looks its topics up, so one that hears nothing at all fails for that reason alone.
#[test]
fn a_coordinator_that_hears_late_of_its_successor_gives_no_old_offset() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let mut member = site.member();
        let (twin, address) = site.add_twin("twin", &member.coordinator().await);
        let mut stale = site.connect(&address).await;
        let code = |it: OffsetCommitResponse| it.topics[0].partitions[0].error_code;
        while code(stale.call(&member.commit_request(TOPIC, &[(0, 1)]), 8).await.unwrap()) != 0 {}
        let late = Impairment { delay: SECOND / 3, ..Default::default() };
        site.rig.deployment.hosts().iter().for_each(|host| world.impair(&host.node, &twin.node, late));
        member.commit(TOPIC, &[(0, 2)]).await.unwrap();
        let fetched = stale.call(&member.fetch_request(TOPIC, 0), 7).await.unwrap();
        assert!(answer(fetched.error_code).is_err_and(|error| error.is_retriable()), "{fetched:?}");
    });
}

#[test]
fn two_listeners_that_both_think_they_coordinate_lose_no_commit_and_come_to_rest() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let mut member = site.member();
        let coordinator = member.coordinator().await;
        let addresses = [site.add_twin("twin", &coordinator).1, coordinator];
        world.sleep(SECOND).await;
        for offset in 0..20 {
            member.talk_to(&addresses[offset as usize % 2]).await;
            assert_eq!(member.committed(TOPIC, 0).await, Ok(offset - 1));
            member.commit(TOPIC, &[(0, offset)]).await.unwrap();
        }
        world.sleep(10 * SECOND).await;
        let takeovers = world.count("kafka_coordinator_loaded");
        world.sleep(30 * SECOND).await;
        assert_eq!(world.count("kafka_coordinator_loaded"), takeovers);
    });
}

#[test]
fn the_log_is_compacted_by_its_rows_and_scaled_and_a_new_coordinator_still_has_every_offset() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 8).await;
        let (_compactors, log) = (add_compactors(&site.rig, "compactor", 1000), site.log().await);
        let mut members =
            Vec::from_iter((0..10).map(|it| Member::new(&site.cluster, &format!("group-{it}"))));
        for round in 0..30 {
            let offsets = Vec::from_iter((0..8).skip(round % 8).map(|it| (it, round as i64)));
            for outcome in join_all(members.iter_mut().map(|it| it.commit(TOPIC, &offsets))).await {
                outcome.unwrap();
            }
            if round % 10 == 5 {
                log.scale(ScalePlan::To(round as u32)).await.unwrap();
            }
        }
        // Each shard has a claim, and each group a row and eight offsets.
        let is_compact =
            async || (count_events(&log).await == 32 + 10 * 9).then_some(()).ok_or(String::new());
        site.rig.deployment.require("compaction", is_compact).await;
        for host in site.rig.deployment.hosts() {
            host.crash();
            host.start();
        }
        for member in &mut members {
            for (partition, offset) in (0..).zip([24, 25, 26, 27, 28, 29, 29, 29]) {
                assert_eq!(member.committed(TOPIC, partition).await, Ok(offset));
            }
        }
    });
}

#[test]
fn fetching_offsets_writes_nothing_to_a_log_that_is_at_rest() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let log = site.log().await;
        let mut members =
            Vec::from_iter((0..40).map(|it| Member::new(&site.cluster, &format!("group-{it}"))));
        let mut counts = Vec::new();
        for _ in 0..6 {
            world.sleep(2 * SECOND).await;
            for member in &mut members {
                assert_eq!(member.committed(TOPIC, 0).await, Ok(-1));
            }
            counts.push(count_events(&log).await);
        }
        assert_eq!(counts[4], counts[5], "{counts:?}");
    });
}

#[test]
fn an_offset_does_not_count_for_a_later_topic_of_the_same_name() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let mut member = site.member();
        member.commit(TOPIC, &[(0, 500)]).await.unwrap();
        site.topic.delete_with(anabranch_client::Force::Yes).await.unwrap();
        world.sleep(SECOND).await;
        assert_eq!(member.commit(TOPIC, &[(0, 501)]).await, Err(UnknownTopicOrPartition));
        site.rig.client.create_topic(TOPIC, 1, None, Default::default()).await.unwrap();
        assert_eq!(member.committed(TOPIC, 0).await, Ok(-1));
        member.commit(TOPIC, &[(0, 3)]).await.unwrap();
        assert_eq!(member.committed(TOPIC, 0).await, Ok(3));
    });
}

#[test]
fn a_group_is_forgotten_only_after_its_time_without_members_or_commits() {
    World::run(1, |world| async move {
        let tuning = Tuning { kafka_idle_limit: Some(400 * SECOND), ..Tuning::default() };
        let site = Site::tuned(&world, tuning, 1).await;
        let [mut idle, mut running, mut assigned] =
            ["idle", "running", "assigned"].map(|it| Member::new(&site.cluster, it));
        running.session_timeout_ms = 3_600_000;
        running.rebalance(1).await.unwrap();
        for member in [&mut idle, &mut running, &mut assigned] {
            member.commit(TOPIC, &[(0, 7)]).await.unwrap();
        }
        for (seconds, expected) in [(390, 7), (200, -1)] {
            world.sleep(seconds * SECOND).await;
            assert_eq!(idle.committed(TOPIC, 0).await, Ok(expected));
            assert_eq!(
                (running.committed(TOPIC, 0).await, assigned.committed(TOPIC, 0).await),
                (Ok(7), Ok(7))
            );
            assigned.commit(TOPIC, &[(0, 7)]).await.unwrap();
        }
    });
}

#[test]
fn a_full_coordinator_takes_nothing_new_and_still_serves_what_it_has() {
    World::run(1, |world| async move {
        let tuning = Tuning { kafka_memory_bytes: Some(LITTLE_MEMORY), ..Tuning::default() };
        let site = Site::tuned(&world, tuning, 1000).await;
        let (mut member, mut partition) = (site.member(), 0);
        let code = |it: &OffsetCommitResponse| it.topics[0].partitions[0].error_code;
        let refusal = loop {
            let mut request = member.commit_request(TOPIC, &[(partition, 1)]);
            request.topics[0].partitions[0].committed_metadata = Some("x".repeat(4000).into());
            match answer(code(&member.ask(&request, 8, code).await)) {
                Ok(()) => partition += 1,
                Err(error) => break error,
            }
        };
        assert!(refusal == PolicyViolation && (200..260).contains(&partition), "{refusal} at {partition}");
        let mut newcomer = site.member();
        newcomer.metadata = Bytes::from(vec![0; 10_000]);
        assert_eq!(newcomer.join().await, Err(PolicyViolation));
        let all = Vec::from_iter((0..partition).map(|it| (it, 2)));
        assert_eq!((member.commit(TOPIC, &all).await, newcomer.join().await), (Ok(()), Ok(())));
    });
}

const PARTITIONS: u8 = 6;

/// What members have been told, and have sent, in one group.
#[derive(Default)]
struct Told {
    owners: BTreeMap<(i32, u8), StrBytes>,
    acknowledged: [i64; PARTITIONS as usize],
    sent: [i64; PARTITIONS as usize],
}

/// It takes each of its partitions on from the committed offset, by one at a time. Now and then it restarts.
async fn run_member(site: &Site, group: &str, number: u64, told: &RefCell<Told>) {
    let mut rng = site.rig.world.rng_for(&format!("{group}-{number}"));
    loop {
        let mut member = Member::new(&site.cluster, group);
        member.instance = (number == 0).then(|| "static".into());
        (member.session_timeout_ms, member.rebalance_timeout_ms) = (4000, 6000);
        'life: loop {
            // Only a late request from its own last life can fence it.
            let Ok(own) =
                member.rebalance(PARTITIONS).await.inspect_err(|it| assert_eq!(*it, FencedInstanceId))
            else {
                break;
            };
            let mut offsets = Vec::new();
            for partition in own {
                let name = member.instance.clone().unwrap_or(member.id.clone());
                let earlier = told.borrow_mut().owners.insert((member.generation, partition), name.clone());
                assert!(earlier.is_none_or(|it| it == name), "two members own {partition} in one generation");
                let least = told.borrow().acknowledged[usize::from(partition)];
                let offset = member.committed(TOPIC, partition.into()).await.unwrap().max(0);
                let most = told.borrow().sent[usize::from(partition)];
                assert!((least..=most).contains(&offset), "{offset} is not from {least} to {most}");
                offsets.push((i32::from(partition), offset));
            }
            while member.heartbeat().await.is_ok() {
                for (partition, offset) in &mut offsets {
                    *offset += 1;
                    let sent = &mut told.borrow_mut().sent[*partition as usize];
                    *sent = (*sent).max(*offset);
                }
                if !offsets.is_empty() && member.commit(TOPIC, &offsets).await.is_err() {
                    break;
                }
                for (partition, offset) in &offsets {
                    let acknowledged = &mut told.borrow_mut().acknowledged[*partition as usize];
                    assert!(*offset > *acknowledged, "{offset} has been committed for {partition} before");
                    *acknowledged = *offset;
                }
                site.rig.world.sleep(SECOND / 4).await;
                if rng.u8(..60) == 0 {
                    if rng.bool() {
                        member.leave().await.ok();
                    }
                    break 'life;
                }
            }
        }
    }
}

#[test]
fn no_commit_is_lost_or_repeated_and_no_partition_has_two_owners_in_a_storm() {
    for_each_seed(|seed| {
        World::run(seed, |world| async move {
            world.set_time_limit(900 * SECOND);
            let site = &Site::tuned(&world, tiering_soon(), PARTITIONS.into()).await;
            let (_compactors, log) = (add_compactors(&site.rig, "compactor", 1000), site.log().await);
            let groups = ["a", "b", "c"].map(|group| (group, RefCell::<Told>::default()));
            let members = groups
                .iter()
                .flat_map(|(group, told)| (0..3).map(move |it| run_member(site, group, it, told)));
            let storm_and_recovery = async {
                tokio::select! {
                    biased;
                    () = strike(site, world.rng_for("faults")) => {}
                    () = keep_scaling(site, &log, world.rng_for("scales")) => unreachable!(),
                }
                for (_, told) in &groups {
                    let sent = told.borrow().sent;
                    let has_gone_on = async || {
                        let is_past =
                            told.borrow().acknowledged.iter().zip(sent).all(|(now, then)| *now > then);
                        is_past.then_some(()).ok_or(String::new())
                    };
                    site.rig.deployment.require("commits", has_gone_on).await;
                }
            };
            tokio::select! {
                biased;
                () = storm_and_recovery => {}
                _ = join_all(members) => unreachable!(),
            }
        });
    });
}
