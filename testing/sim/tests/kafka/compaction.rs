//! Compacted topics keep each key's latest record, at its offset.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{Compaction, Position, ReadOptions, Start, StoredEvent};
use anabranch_sim::Process;
use anabranch_sim::kafka::{Protocol, Sequence, Transactor, fetch_request, keyed_batch, produce};
use anabranch_world::World;
use bytes::Bytes;
use futures::future::join_all;
use kafka_protocol::ResponseError::DuplicateSequenceNumber;

use super::native::read;
use super::site::{LITTLE_MEMORY, Site, TOPIC};
use super::storms::{for_each_seed, keep_scaling, strike};
use crate::rig::{SECOND, add_compactors, tiering_soon};

/// An offset, a key and a value.
type Kept = (i64, Option<Bytes>, Option<Bytes>);

/// `a=1` is a record, `a` a tombstone, and `=1` has no key.
fn batch_of(sequence: Option<Sequence>, words: &str) -> Bytes {
    keyed_batch(sequence, words.split(' ').map(parse).map(|(key, value)| (1000, key, value)))
}

fn parse(word: &str) -> (Option<Bytes>, Option<Bytes>) {
    let (key, value) = word.split_once('=').map_or((word, None), |(key, value)| (key, Some(value)));
    let owned = |text: &str| Bytes::from(text.to_owned());
    (Some(key).filter(|key| !key.is_empty()).map(owned), value.map(owned))
}

fn kept(records: &[(i64, &str)]) -> Vec<Kept> {
    records.iter().map(|(offset, word)| (*offset, parse(word).0, parse(word).1)).collect()
}

impl Site {
    pub async fn compact(&self, keep_tombstones: Duration) -> Vec<Arc<Process>> {
        // Otherwise passes would wait for a week once a consumer has been here.
        self.alter(TOPIC, &[("segment.ms", Some("0"))]).await.unwrap();
        self.topic.set_compaction(Some(Compaction { keep_tombstones })).await.unwrap();
        add_compactors(&self.rig, "compactor", 1000)
    }

    /// Waits until a pass has covered all that has been written, and then makes every listener forget what it has read.
    pub async fn await_pass(&self) {
        self.await_pass_with_caches().await;
        for host in self.rig.deployment.hosts() {
            host.crash();
            host.start();
        }
    }

    async fn await_pass_with_caches(&self) {
        let tail = self.topic.tail().await.unwrap();
        let has_passed = async || {
            let cut = self.topic.compacted_until().await.unwrap().ok_or(String::new())?;
            cut.places.iter().all(|it| !it.is_behind(&tail.places)).then_some(()).ok_or(String::new())
        };
        self.rig.deployment.require("a pass", has_passed).await;
        self.rig.world.sleep(30 * SECOND).await;
    }

    /// What a consumer gets from this offset to the end, and the end.
    async fn consume(&self, partition: i32, mut next: i64) -> (Vec<Kept>, i64) {
        let address = &self.cluster.seeds[partition as usize % 3];
        let (end, mut records) = (self.offset_at(address, partition, -1).await, Vec::new());
        let mut connection = self.connect(address).await;
        while next < end {
            match connection.fetch(&fetch_request(TOPIC, partition, next, 2000)).await.unwrap() {
                Err(error) => assert!(error.is_retriable(), "{error}"),
                Ok(fetched) => {
                    let after = fetched.next_offset().unwrap_or(next);
                    records.extend(
                        fetched
                            .records
                            .into_iter()
                            .filter(|it| it.offset >= next)
                            .map(|it| (it.offset, it.key, it.value)),
                    );
                    next = after;
                }
            }
        }
        (records, end)
    }
}

#[test]
fn each_keys_latest_record_stays_at_its_offset_and_a_tombstone_goes_in_the_end() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 2).await;
        site.produce(0, &[batch_of(None, "a=1 b=1 =x c=1"), batch_of(None, "d=1 d=2")]).await;
        site.produce(1, &[batch_of(None, "a=other")]).await;
        site.scale(5).await;
        site.produce(0, &[batch_of(None, "a=2 d=3 =y"), batch_of(None, "b")]).await;
        let _compactors = site.compact(200 * SECOND).await;
        site.await_pass().await;
        let mut expected = kept(&[(2, "=x"), (3, "c=1"), (6, "a=2"), (7, "d=3"), (8, "=y"), (9, "b")]);
        assert_eq!(site.consume(0, 0).await, (expected.clone(), 10));
        assert_eq!(site.consume(0, 4).await, (expected[2..].to_vec(), 10));
        assert_eq!(site.offset_at(&site.cluster.seeds[0], 0, -2).await, 0);
        assert_eq!(site.offset_at(&site.cluster.seeds[0], 0, 1000).await, 2);

        world.sleep(300 * SECOND).await;
        site.scale(1).await;
        site.produce(1, &[batch_of(None, "a=again")]).await;
        site.await_pass().await;
        // The tombstone has the partition's last offset, so it stays until another record has that.
        assert_eq!(site.consume(0, 0).await, (expected.clone(), 10));
        assert_eq!(site.consume(1, 0).await, (kept(&[(1, "a=again")]), 2));
        assert_eq!(site.produce(0, &[batch_of(None, "e=1")]).await, [10]);
        site.await_pass().await;
        expected.splice(5.., kept(&[(10, "e=1")]));
        assert_eq!(site.consume(0, 0).await, (expected, 11));
    });
}

#[test]
fn a_tombstone_that_ends_a_partition_brings_about_no_further_passes() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let _compactors = site.compact(SECOND).await;
        site.produce(0, &[batch_of(None, "a=1 b=1 b")]).await;
        world.sleep(200 * SECOND).await;
        let parts = world.count("compacted_part_written");
        world.sleep(200 * SECOND).await;
        assert!(parts >= 2 && world.count("compacted_part_written") == parts);
        assert_eq!(site.consume(0, 0).await, (kept(&[(0, "a=1"), (2, "b")]), 3));
    });
}

#[test]
fn no_listener_serves_a_value_that_a_pass_has_erased() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        site.produce(0, &[batch_of(None, "a=1"), batch_of(None, "a"), batch_of(None, "b=1")]).await;
        assert_eq!(site.agreed(0).await.len(), 3);
        let _compactors = site.compact(3600 * SECOND).await;
        site.await_pass_with_caches().await;
        for address in &site.cluster.seeds {
            let fetched = site.connect(address).await.fetch(&fetch_request(TOPIC, 0, 0, 1)).await;
            assert_eq!(fetched.unwrap().unwrap().records[0].offset, 1);
        }
    });
}

#[test]
fn a_batch_that_is_sent_again_after_its_records_have_been_compacted_away_is_not_stored_again() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let _compactors = site.compact(SECOND).await;
        let old = [0, 1, 2].map(|number| batch_of(Some((7, 0, number)), "a=old"));
        site.produce(0, &old).await;
        site.produce(0, &[batch_of(Some((8, 0, 0)), "a=new")]).await;
        site.await_pass().await;
        assert_eq!(site.produce(0, &old[2..]).await, [2]);
        let mut connection = site.connect_to_leader(0).await;
        for earlier in &old[..2] {
            assert_eq!(
                connection.produce(TOPIC, 0, earlier.clone()).await.unwrap(),
                Err(DuplicateSequenceNumber)
            );
        }
        assert_eq!(site.produce(0, &[batch_of(Some((7, 0, 3)), "b=1")]).await, [4]);
        assert_eq!(site.consume(0, 0).await.0, kept(&[(3, "a=new"), (4, "b=1")]));
    });
}

#[test]
fn a_native_reader_that_stopped_inside_a_batch_misses_nothing_that_a_pass_has_kept() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        site.produce(0, &[batch_of(None, "a=1 b=1 c=1"), batch_of(None, "a=2 d=1 e=1 f=1")]).await;
        site.scale(3).await;
        site.produce(0, &[batch_of(None, "b=2 c=2 e=2 g=1"), batch_of(None, "g=2")]).await;
        let at = |position: &Position| ReadOptions {
            from: Start::At(position.clone()),
            until_or_later: true,
            ..Default::default()
        };
        // After each record, with that record's id.
        let positions = async || {
            let (mut reader, mut positions) =
                (site.topic.reader(Default::default()).await.unwrap(), Vec::new());
            while let Some(event) = world.env().timeout(20 * SECOND, reader.next_event()).await {
                positions.push((event.unwrap().unwrap().id(), reader.position()));
            }
            positions
        };
        let (all, mut saved) = (read(&site.topic, Default::default()).await, positions().await);
        let _compactors = site.compact(3600 * SECOND).await;
        site.await_pass().await;
        saved.extend(positions().await);
        assert_eq!(saved.len(), 12 + 7);
        let show = |it: &StoredEvent| (it.id(), it.key().to_vec(), it.payload().to_vec());
        for (last, position) in saved {
            let expected =
                [3, 4, 6, 7, 8, 9, 11].into_iter().map(|it| show(&all[it])).filter(|it| it.0 > last);
            assert!(read(&site.topic, at(&position)).await.iter().map(show).eq(expected), "after {last}");
        }
        assert_eq!(site.topic.latest("e").await.unwrap().unwrap().payload(), b"2");
    });
}

const PARTITIONS: i32 = 2;
const BATCHES: i32 = 300;

/// Most keys are written often, and a few only once.
fn word(producer: i64, number: i32) -> String {
    let key = if number % 17 == 0 { format!("{producer}-{number}") } else { (number % 7).to_string() };
    format!("{key}={producer}/{number}{}", "-".repeat(2000))
}

#[test]
fn no_offset_changes_and_no_latest_record_is_lost_in_a_storm_with_compaction() {
    for_each_seed(|seed| {
        World::run(seed, |world| async move {
            world.set_time_limit(1200 * SECOND);
            let mut tuning = tiering_soon();
            tuning.kafka_memory_bytes = Some(LITTLE_MEMORY);
            let site = &Site::tuned(&world, tuning, PARTITIONS as u32).await;
            let _compactors = site.compact(SECOND).await;
            let (sent, seen) = (&RefCell::new(BTreeMap::new()), &RefCell::new(Vec::new()));
            let run_producer = async |(partition, producer): (i32, i64)| {
                let words = |index: i32| [2 * index, 2 * index + 1].map(|it| word(producer, it));
                let batches = Vec::from_iter(
                    (0..BATCHES).map(|it| batch_of(Some((producer, 0, 2 * it)), &words(it).join(" "))),
                );
                let offsets = produce(&site.cluster, (TOPIC, partition), &batches, SECOND / 4, |it| it).await;
                for (index, first) in (0..).zip(offsets) {
                    // It is not told the offset of a batch that has been compacted away.
                    let known = (first..).zip(words(index)).filter(|_| first >= 0);
                    known.for_each(|(offset, word)| {
                        assert!(sent.borrow_mut().insert((partition, offset), parse(&word)).is_none())
                    });
                }
            };
            let run_consumer = async {
                let mut rng = world.rng_for("consumer");
                loop {
                    world.sleep(SECOND / 4).await;
                    let (partition, offset) = (rng.i32(0..PARTITIONS), rng.i64(0..4 * i64::from(BATCHES)));
                    if let Ok(mut connection) =
                        site.cluster.connect(rng.choice(&site.cluster.seeds).unwrap()).await
                        && let Ok(Ok(fetched)) =
                            connection.fetch(&fetch_request(TOPIC, partition, offset, 20_000)).await
                    {
                        seen.borrow_mut().extend(
                            fetched
                                .records
                                .into_iter()
                                .map(|it| ((partition, it.offset), (it.key, it.value))),
                        );
                    }
                }
            };
            let producers = join_all((0..PARTITIONS).flat_map(|it| [(it, 0), (it, 1)]).map(run_producer));
            tokio::select! {
                biased;
                _ = async { tokio::join!(producers, strike(site, world.rng_for("faults"))) } => {}
                _ = async { tokio::join!(run_consumer, keep_scaling(site, &site.topic, world.rng_for("scales"))) } => unreachable!(),
            }
            site.await_pass().await;
            let sent = sent.take();
            assert!(
                seen.take()
                    .into_iter()
                    .all(|(place, record)| sent.get(&place).is_none_or(|it| *it == record))
            );
            for partition in 0..PARTITIONS {
                let own = sent.iter().filter(|((own, _), _)| *own == partition);
                let latest = BTreeMap::from_iter(
                    own.map(|((_, offset), (key, value))| (key, (*offset, key.clone(), value.clone()))),
                );
                let mut expected = Vec::from_iter(latest.into_values());
                expected.sort();
                assert!(site.consume(partition, 0).await == (expected, 4 * i64::from(BATCHES)));
            }
        });
    });
}

#[test]
fn a_transaction_that_is_open_through_a_pass_and_a_scale_follows_what_has_been_compacted() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let _compactors = site.compact(200 * SECOND).await;
        let mut producer = Transactor::new(&site.cluster, "app", Protocol::New);
        (producer.key, producer.timeout_ms) = (Some("a".into()), 600_000);
        producer.init().await.unwrap();
        producer.send(TOPIC, 0, &["1", "2"]).await.unwrap();
        producer.commit().await.unwrap();
        assert_eq!(producer.send(TOPIC, 0, &["3"]).await, Ok(vec![2]));
        site.scale(3).await;
        site.produce(0, &[batch_of(None, "b=1")]).await;
        site.await_pass().await;
        assert_eq!(site.consume(0, 0).await, (kept(&[(1, "a=2"), (2, "b=1")]), 3));
        producer.send(TOPIC, 0, &["4"]).await.unwrap();
        producer.commit().await.unwrap();
        site.await_pass().await;
        assert_eq!(site.consume(0, 0).await, (kept(&[(2, "b=1"), (4, "a=4")]), 5));
    });
}
