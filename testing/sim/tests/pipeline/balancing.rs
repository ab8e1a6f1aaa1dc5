//! Segments leave a host that stays hot, avoid one that is unwell, and otherwise stay where they are.

use std::collections::BTreeMap;

use anabranch_client::Writer;
use anabranch_model::{ContainerId, KeyHash, Segment};
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;
use futures::future::try_join_all;

use crate::rig::{AGES, Rig, SECOND};

const HOSTS: usize = 4;
const EVENT_BYTES: usize = 500;

/// Sixteen segments, four to a host, with one key in each.
struct Cluster {
    rig: Rig,
    writer: Writer,
    keys: Vec<u32>,
    written: usize,
}

impl Cluster {
    async fn start(world: &World, least_hot_bytes_per_s: u64) -> Self {
        let mut tuning = Tuning { hosts: HOSTS, ..Tuning::default() };
        (tuning.controller.least_hot_bytes_per_s, tuning.controller.retire_time) =
            (least_hot_bytes_per_s, AGES);
        let rig = Rig::start(world, tuning, 16).await;
        let key_in = |it: &Segment| (0_u32..).find(|key| it.range.contains(KeyHash::of(&key.to_le_bytes())));
        let keys = rig.segments().await.iter().filter_map(key_in).collect();
        Self { writer: rig.stream.writer(), rig, keys, written: 0 }
    }

    /// `events` says how many to write in a second, to a segment.
    async fn write(&mut self, seconds: usize, events: impl Fn(usize, usize) -> usize) {
        for second in 0..seconds {
            let (mut saved, next_second) = (Vec::new(), self.rig.world.sleep(SECOND));
            for (segment, &key) in self.keys.iter().enumerate() {
                for _ in 0..events(second, segment) {
                    saved.push(self.rig.send(&mut self.writer, key..key + 1, EVENT_BYTES).await);
                }
            }
            self.written += self.rig.deployment.finish("writes", try_join_all(saved)).await.len();
            next_second.await;
        }
    }

    async fn containers(&self) -> Vec<ContainerId> {
        self.rig.segments().await.iter().map(|segment| segment.container).collect()
    }

    /// How many segments each container has, if any.
    async fn counts(&self) -> BTreeMap<ContainerId, usize> {
        let mut counts = BTreeMap::new();
        self.containers().await.into_iter().for_each(|it| *counts.entry(it).or_default() += 1);
        counts
    }

    async fn await_counts(&self, wanted: &[usize]) {
        let has_them = async || {
            let counts = self.counts().await;
            counts.values().eq(wanted).then_some(()).ok_or(format!("{counts:?}"))
        };
        self.rig.deployment.require("an even spread", has_them).await;
    }

    fn moves(&self) -> u64 {
        self.rig.world.count("segments_moved")
    }

    async fn audit(self) {
        assert_eq!(self.rig.audit().await, self.written);
    }
}

#[test]
fn hot_segments_that_share_a_host_are_parted_once_and_no_key_range_changes() {
    World::run(0, async |world| {
        let mut cluster = Cluster::start(&world, 0).await;
        let ranges = async |rig: &Rig| Vec::from_iter(rig.segments().await.iter().map(|it| it.range));
        let (before, load) = (ranges(&cluster.rig).await, |_, segment| if segment < 4 { 12 } else { 1 });
        cluster.write(70, load).await;
        let mut hot = cluster.containers().await[..4].to_vec();
        hot.sort_unstable();
        assert_eq!(hot, [0, 1, 2, 3].map(ContainerId));
        cluster.write(100, load).await;
        assert_eq!((cluster.moves(), ranges(&cluster.rig).await), (1, before));
        cluster.audit().await;
    });
}

#[test]
fn a_host_with_one_hot_key_sheds_its_other_segments_and_the_key_stays() {
    World::run(0, async |world| {
        let mut cluster = Cluster::start(&world, 0).await;
        cluster.write(160, |_, segment| if segment == 0 { 16 } else { 2 }).await;
        assert_eq!(cluster.containers().await[0], ContainerId(0));
        assert_eq!(
            (cluster.moves(), Vec::from_iter(cluster.counts().await.into_values())),
            (1, vec![1, 5, 5, 5])
        );
        cluster.audit().await;
    });
}

#[test]
fn nothing_moves_for_slight_skew_or_a_hot_spot_that_drifts_or_a_load_too_light_to_matter() {
    type Load = fn(usize, usize) -> usize;
    let cases: [(u64, Load); 3] = [
        (0, |_, segment| if segment < 4 { 4 } else { 3 }),
        (0, |second, segment| if segment / 4 == second / 15 % HOSTS { 8 } else { 1 }),
        (1_000_000, |_, segment| if segment < 4 { 8 } else { 1 }),
    ];
    for (least_hot_bytes_per_s, load) in cases {
        World::run(0, async |world| {
            let mut cluster = Cluster::start(&world, least_hot_bytes_per_s).await;
            cluster.write(100, load).await;
            assert_eq!(cluster.moves(), 0);
        });
    }
}

/// One host must have two of the five, and any burst makes one of its two look lighter than the other.
#[test]
fn like_segments_that_are_written_in_bursts_stay_where_they_are() {
    World::run(0, async |world| {
        let mut cluster = Cluster::start(&world, 0).await;
        // By segment: the second of each burst, and its events.
        let bursts = BTreeMap::from([(0, (0, 20)), (1, (5, 20)), (4, (1, 16)), (8, (4, 16)), (12, (7, 16))]);
        let load =
            |second, segment| bursts.get(&segment).filter(|it| it.0 == second % 10).map_or(0, |it| it.1);
        cluster.write(200, load).await;
        assert_eq!(cluster.moves(), 0);
    });
}

#[test]
fn a_host_with_a_guest_container_sheds_its_segments_and_they_come_back_with_the_host() {
    World::run(0, async |world| {
        let mut cluster = Cluster::start(&world, 0).await;
        let host = cluster.rig.owner_of(ContainerId(3)).await;
        cluster.write(30, |_, _| 2).await;
        host.crash();
        cluster.write(45, |_, _| 2).await;
        assert_eq!(cluster.counts().await[&ContainerId(3)], 2);
        host.start();
        cluster.await_counts(&[4; HOSTS]).await;
        cluster.write(100, |_, _| 2).await;
        assert_eq!(cluster.moves(), 2);
        cluster.audit().await;
    });
}

#[test]
fn new_segments_avoid_a_container_whose_host_is_down_and_it_gets_its_part_afterwards() {
    World::run(0, async |world| {
        let mut cluster = Cluster::start(&world, u64::MAX).await;
        let host = cluster.rig.owner_of(ContainerId(3)).await;
        host.crash();
        cluster.write(3, |_, _| 1).await;
        cluster.rig.scale(48).await;
        cluster.write(10, |_, _| 1).await;
        assert_eq!(cluster.counts().await, [0, 1, 2].map(|it| (ContainerId(it), 16)).into());
        host.start();
        cluster.await_counts(&[12; HOSTS]).await;
        cluster.audit().await;
    });
}

#[test]
fn new_segments_avoid_a_host_that_is_up_but_sick() {
    World::run(0, async |world| {
        let mut cluster = Cluster::start(&world, u64::MAX).await;
        let host = cluster.rig.owner_of(ContainerId(3)).await;
        let stutter = world.env().spawn({
            let (world, node) = (world.clone(), host.node.clone());
            async move {
                loop {
                    node.pause();
                    world.sleep(SECOND * 3 / 20).await;
                    node.resume();
                    world.sleep(SECOND / 10).await;
                }
            }
        });
        cluster.write(5, |_, _| 1).await;
        cluster.rig.scale(48).await;
        assert_eq!(world.count("host_declared_down"), 0);
        assert_eq!(cluster.counts().await, [0, 1, 2].map(|it| (ContainerId(it), 16)).into());
        drop(stutter);
        host.node.resume();
        cluster.await_counts(&[12; HOSTS]).await;
        cluster.audit().await;
    });
}

#[test]
fn a_container_that_was_passed_over_loses_its_older_segments_when_it_is_retired() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 6).await;
        rig.owner_of(ContainerId(2)).await.crash();
        world.sleep(10 * SECOND).await;
        rig.deployment.finish("a creation", rig.client.create_stream("audit", 6, Default::default())).await;
        let is_there = async || rig.segments().await.iter().any(|it| it.container == ContainerId(2));
        world.sleep(60 * SECOND).await;
        assert!(is_there().await);
        world.sleep(60 * SECOND).await;
        assert!(!is_there().await);
    });
}

#[test]
fn hosts_that_restart_with_more_containers_share_out_a_stored_stream_among_them_and_lose_nothing() {
    World::run(0, async |world| {
        let mut cluster = Cluster::start(&world, u64::MAX).await;
        cluster.write(15, |_, _| 2).await;
        *cluster.rig.deployment.containers_per_host.lock() = 2;
        cluster.rig.deployment.hosts().iter().for_each(|host| host.crash());
        cluster.rig.deployment.hosts().iter().for_each(|host| host.start());
        cluster.write(30, |_, _| 2).await;
        cluster.await_counts(&[2; 2 * HOSTS]).await;
        cluster.write(2, |_, _| 2).await;
        cluster.audit().await;
    });
}
