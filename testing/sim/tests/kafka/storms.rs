//! Producers and consumers keep going while the topic scales, and hosts and controllers are killed, frozen and cut off.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use anabranch_client::{ScalePlan, Stream};
use anabranch_sim::kafka::{batch, fetch_request, produce};
use anabranch_world::World;
use bytes::Bytes;
use fastrand::Rng;
use futures::future::join_all;

use super::site::{LITTLE_MEMORY, Site, TOPIC};
use crate::rig::{SECOND, tiering_soon};

const PARTITIONS: i32 = 3;
const PRODUCERS: i64 = 2;
const BATCHES: i32 = 150;
const RECORDS_PER_BATCH: i32 = 3;

/// What anyone has been told is at each offset of each partition, and the highest end that anyone has been told of.
#[derive(Default)]
struct Told {
    values: RefCell<BTreeMap<(i32, i64), Bytes>>,
    ends: [Cell<i64>; PARTITIONS as usize],
}

impl Told {
    fn note(&self, partition: i32, offset: i64, value: Bytes) {
        let mut values = self.values.borrow_mut();
        assert!(
            *values.entry((partition, offset)).or_insert(value.clone()) == value,
            "offset {offset} has changed"
        );
        self.ends[partition as usize].update(|end| end.max(offset + 1));
    }
}

fn value(producer: i64, number: i32) -> Bytes {
    format!("{producer}/{number:04}{}", " ".repeat(3000)).into()
}

async fn run_producer(site: &Site, told: &Told, partition: i32, producer: i64) {
    let numbers = |index| RECORDS_PER_BATCH * index..RECORDS_PER_BATCH * (index + 1);
    let make = |index| {
        batch(Some((producer, 0, numbers(index).start)), numbers(index).map(|it| (0, value(producer, it))))
    };
    let batches = Vec::from_iter((0..BATCHES).map(make));
    let offsets =
        produce(&site.cluster, (TOPIC, partition), &batches, Duration::from_millis(200), |it| it).await;
    assert!(offsets.is_sorted());
    for (index, first) in (0..).zip(offsets) {
        numbers(index)
            .zip(first..)
            .for_each(|(number, offset)| told.note(partition, offset, value(producer, number)));
    }
}

/// It goes to any listener, and asks each where the partition ends.
async fn run_consumer(site: &Site, told: &Told, partition: i32, mut rng: Rng) {
    let mut next = 0;
    loop {
        site.rig.world.sleep(SECOND / 10).await;
        let Ok(mut connection) = site.cluster.connect(rng.choice(&site.cluster.seeds).unwrap()).await else {
            continue;
        };
        let known = told.ends[partition as usize].get();
        match connection.offset_at(TOPIC, partition, -1).await {
            Ok(Ok(end)) => {
                assert!(end >= known, "the end has gone back from {known} to {end}");
                told.ends[partition as usize].update(|known| known.max(end));
            }
            Ok(Err(error)) => assert!(error.is_retriable(), "{error}"),
            Err(_) => continue,
        }
        match connection.fetch(&fetch_request(TOPIC, partition, next, 50_000)).await {
            Ok(Ok(fetched)) => {
                for record in fetched.records {
                    assert!(record.offset == next && next < fetched.end);
                    told.note(partition, next, record.value.unwrap());
                    next += 1;
                }
            }
            Ok(Err(error)) => assert!(error.is_retriable(), "{error}"),
            Err(_) => {}
        }
    }
}

pub async fn strike(site: &Site, mut rng: Rng) {
    let (world, deployment) = (&site.rig.world, &site.rig.deployment);
    for _ in 0..12 {
        let (hosts, span) = (deployment.hosts(), Duration::from_millis(rng.u64(..5000)));
        let among = if rng.u8(..4) == 0 { &deployment.controllers } else { &hosts };
        let victim = rng.choice(among).unwrap();
        match rng.u8(..4) {
            0 => victim.crash(),
            1 => victim.node.pause(),
            2 => hosts
                .iter()
                .filter(|it| it.name() != victim.name())
                .for_each(|it| world.cut(&victim.node, &it.node)),
            _ => world.reset(&victim.node, &rng.choice(&hosts).unwrap().node),
        }
        world.sleep(span).await;
        world.heal();
        victim.node.resume();
        victim.start();
        world.sleep(Duration::from_millis(rng.u64(..2000))).await;
    }
}

pub async fn keep_scaling(site: &Site, stream: &Stream, mut rng: Rng) {
    loop {
        site.rig.world.sleep(Duration::from_millis(rng.u64(..4000))).await;
        stream.scale(ScalePlan::To(rng.u32(1..10))).await.ok();
    }
}

fn storm(seed: u64) {
    World::run(seed, |world| async move {
        world.set_time_limit(900 * SECOND);
        let mut tuning = tiering_soon();
        tuning.kafka_memory_bytes = Some(LITTLE_MEMORY);
        let (site, told) = (&Site::tuned(&world, tuning, PARTITIONS as u32).await, &Told::default());
        let producers = (0..PARTITIONS)
            .flat_map(|it| (0..PRODUCERS).map(move |producer| run_producer(site, told, it, producer)));
        let mut rng = world.rng_for("consumers");
        let consumers = join_all((0..PARTITIONS).map(|it| run_consumer(site, told, it, rng.fork())));
        tokio::select! {
            biased;
            _ = async { tokio::join!(join_all(producers), strike(site, world.rng_for("faults"))) } => {}
            _ = async { tokio::join!(consumers, keep_scaling(site, &site.topic, world.rng_for("scales"))) } => unreachable!(),
        }
        let (_twin, newcomer) = site.add_twin("newcomer", &site.cluster.seeds[0]);
        for partition in 0..PARTITIONS {
            let stored = site.agreed(partition).await;
            assert!(stored.iter().map(|it| it.0).eq(0..PRODUCERS * i64::from(BATCHES * RECORDS_PER_BATCH)));
            assert!(site.read(&newcomer, partition).await == stored);
            stored.into_iter().for_each(|(offset, value)| told.note(partition, offset, value));
        }
    });
}

/// `SEEDS=from..to` tries others.
pub fn for_each_seed(run: impl Fn(u64)) {
    let seeds = std::env::var("SEEDS").unwrap_or("0..8".into());
    let (from, to) = seeds.split_once("..").expect("SEEDS is from..to");
    for seed in from.parse().unwrap()..to.parse().unwrap() {
        println!("seed {seed}");
        run(seed);
    }
}

#[test]
fn no_acknowledged_offset_changes_repeats_or_goes_back_in_a_storm() {
    for_each_seed(storm);
}
