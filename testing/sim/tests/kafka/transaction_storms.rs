//! A stateful stage of Kafka's transactional clients keeps going through stalls of its own, late requests, scales and faults.
//!
//! Its input is only a count for each of two partitions. Each record names the attempt that wrote it, so that the check knows
//! what its writer was told.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use anabranch_records::COORDINATORS_STREAM;
use anabranch_sim::kafka::{Answer, Connection, Member, Protocol, Transactor, fetch_request, is_fenced};
use anabranch_world::World;
use fastrand::Rng;
use futures::future::join_all;
use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::{ApiVersionsRequest, EndTxnRequest};

use super::site::{LITTLE_MEMORY, Site, TOPIC};
use super::storms::{for_each_seed, keep_scaling, strike};
use crate::rig::{SECOND, tiering_soon};

/// The first partitions are the inputs' changelogs, and the others have the output.
const INPUTS: u8 = 2;
const PARTITIONS: i32 = 5;
const WORKERS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Value {
    attempt: usize,
    input: u8,
    offset: i64,
    /// How many of the input's records its writer's state had counted before this one.
    state: i64,
}

#[derive(Default)]
struct Attempt {
    records: usize,
    is_committed: bool,
}

struct Stage<'a> {
    site: &'a Site,
    attempts: RefCell<Vec<Attempt>>,
    /// What anyone has read of each partition, by offset.
    read: [RefCell<Vec<Value>>; PARTITIONS as usize],
    /// How many records each partition is known to have.
    ends: [Cell<i64>; PARTITIONS as usize],
    committed: [Cell<i64>; PARTITIONS as usize],
    is_over: Cell<bool>,
}

impl Value {
    fn encode(self) -> String {
        format!("{} {} {} {}", self.attempt, self.input, self.offset, self.state)
    }

    fn decode(bytes: &[u8]) -> Self {
        let numbers =
            Vec::from_iter(str::from_utf8(bytes).unwrap().split(' ').map(|it| it.parse::<i64>().unwrap()));
        Self { attempt: numbers[0] as usize, input: numbers[1] as u8, offset: numbers[2], state: numbers[3] }
    }
}

impl Stage<'_> {
    /// Asks any listener where the partition ends, and reads its last few records. Gives the very last.
    async fn read_to_end(&self, partition: i32, rng: &mut Rng) -> Option<Value> {
        let (index, cluster) = (partition as usize, &self.site.cluster);
        'again: loop {
            let least = self.ends[index].get().max(self.committed[index].get());
            self.site.rig.world.sleep(SECOND / 20).await;
            let Ok(mut connection) = cluster.connect(rng.choice(&cluster.seeds).unwrap()).await else {
                continue;
            };
            let Ok(Ok(end)) = connection.offset_at(TOPIC, partition, -1).await else { continue };
            assert!(end >= least, "partition {partition} ends at {end}, and had {least} records");
            self.ends[index].update(|known| known.max(end));
            let mut next = (end.min(self.read[index].borrow().len() as i64) - 3).max(0);
            while next < end {
                let fetched = match connection.fetch(&fetch_request(TOPIC, partition, next, 50_000)).await {
                    Ok(Ok(fetched)) => fetched,
                    Ok(Err(error)) if !error.is_retriable() => panic!("a fetch got {error}"),
                    _ => continue 'again,
                };
                for record in fetched.records {
                    let (mut read, value) =
                        (self.read[index].borrow_mut(), Value::decode(&record.value.unwrap()));
                    assert_eq!(record.offset, next);
                    if read.len() == next as usize {
                        read.push(value);
                    }
                    assert_eq!(
                        read[next as usize], value,
                        "offset {next} of partition {partition} has changed"
                    );
                    next += 1;
                }
            }
            return (end > 0).then(|| self.read[index].borrow()[end as usize - 1]);
        }
    }

    async fn watch(&self, partition: i32, mut rng: Rng) {
        loop {
            self.read_to_end(partition, &mut rng).await;
            self.site.rig.world.sleep(SECOND / 4).await;
        }
    }

    /// Now and then it outlasts the session, or the transaction.
    async fn stall(&self, rng: &mut Rng) {
        let longest_ms = if rng.u8(..30) == 0 { 9000 } else { 30 };
        self.site.rig.world.sleep(Duration::from_millis(rng.u64(..longest_ms))).await;
    }

    async fn work(&self, number: usize, mut rng: Rng) {
        let mut member = Member::new(&self.site.cluster, "app");
        (member.session_timeout_ms, member.rebalance_timeout_ms) = (3000, 3000);
        while !self.is_over.get() {
            let mut producer =
                Transactor::new(&self.site.cluster, &format!("app-{number}"), Protocol::BOTH[rng.usize(..2)]);
            producer.timeout_ms = 8000;
            producer.init().await.unwrap();
            // A late copy of its own InitProducerId may fence it, as in Kafka.
            if let Err(error) = self.work_until_rebalance(&mut member, &mut producer, &mut rng).await {
                let is_replaced = matches!(error, RebalanceInProgress | IllegalGeneration | UnknownMemberId);
                assert!(is_replaced || is_fenced(error), "worker {number} got {error}");
            }
        }
    }

    async fn work_until_rebalance(
        &self,
        member: &mut Member,
        producer: &mut Transactor,
        rng: &mut Rng,
    ) -> Answer<()> {
        let mut tasks = BTreeMap::new();
        for input in member.rebalance(INPUTS).await? {
            let state = self.read_to_end(input.into(), rng).await.map_or(0, |last| last.state + 1);
            self.stall(rng).await;
            let offset = loop {
                match member.committed(TOPIC, input.into()).await {
                    Err(UnstableOffsetCommit) => self.site.rig.world.sleep(SECOND / 10).await,
                    committed => break committed?.max(0),
                }
            };
            tasks.insert(input, (offset, state));
        }
        let mut delayed: Option<(Connection, EndTxnRequest)> = None;
        while !self.is_over.get() {
            member.heartbeat().await?;
            if tasks.is_empty() {
                self.site.rig.world.sleep(SECOND / 2).await;
                continue;
            }
            let (attempt, mut written) = (self.attempts.borrow().len(), Vec::new());
            self.attempts.borrow_mut().push(Attempt::default());
            for (&input, &(offset, state)) in &tasks {
                let values = [0, 1]
                    .map(|it| Value { attempt, input, offset: offset + it, state: state + it }.encode());
                let output = rng.i32(INPUTS.into()..PARTITIONS);
                for (partition, values) in [(output, &values[..]), (input.into(), &values[1..])] {
                    producer.send(TOPIC, partition, values).await?;
                    written.extend(values.iter().map(|_| partition));
                    if let Some((mut connection, request)) = delayed.take() {
                        connection.call(&request, producer.protocol.end_version()).await.ok();
                    }
                }
            }
            let offsets =
                Vec::from_iter(tasks.iter().map(|(input, (offset, _))| (i32::from(*input), offset + 2)));
            producer.send_offsets(member, TOPIC, &offsets).await?;
            self.stall(rng).await;
            let commits = rng.u8(..5) > 0;
            if rng.u8(..4) == 0 {
                delayed = self.abandon_connection(producer).await.zip(Some(producer.end_request(commits)));
            }
            producer.end(commits).await?;
            if commits {
                self.attempts.borrow_mut()[attempt] = Attempt { records: written.len(), is_committed: true };
                written
                    .into_iter()
                    .for_each(|partition| self.committed[partition as usize].update(|it| it + 1));
                tasks.values_mut().for_each(|(offset, state)| (*offset, *state) = (*offset + 2, *state + 2));
            }
        }
        Ok(())
    }

    /// Gives a connection to the coordinator that is older than the one that the producer then uses.
    async fn abandon_connection(&self, producer: &mut Transactor) -> Option<Connection> {
        let address = producer.coordinator.coordinator().await;
        let mut old = self.site.cluster.connect(&address).await.ok()?;
        old.call(&ApiVersionsRequest::default(), 0).await.ok()?;
        producer.coordinator.talk_to(&address).await;
        Some(old)
    }

    fn check(&self) {
        let (mut records, mut outputs) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, Vec<_>>::new());
        for (partition, read) in (0..).zip(&self.read) {
            for input in 0..INPUTS {
                assert!(
                    read.borrow()
                        .iter()
                        .filter(|it| it.input == input)
                        .is_sorted_by(|a, b| a.offset < b.offset)
                );
            }
            for value in read.borrow().iter() {
                assert_eq!(value.state, value.offset, "the state has missed or repeated an input: {value:?}");
                *records.entry(value.attempt).or_default() += 1;
                outputs.entry(value.input).or_default().extend((partition >= INPUTS).then_some(value.offset));
            }
        }
        for (number, attempt) in self.attempts.borrow().iter().enumerate() {
            let found = records.get(&number).copied().unwrap_or(0);
            assert!(
                attempt.is_committed || found == 0,
                "attempt {number} was read, and was not told that it committed"
            );
            assert_eq!(found, attempt.records, "attempt {number} is lost, torn or doubled");
        }
        assert_eq!(outputs.len(), usize::from(INPUTS));
        for offsets in outputs.values_mut() {
            offsets.sort_unstable();
            assert!(
                offsets.len() >= 10 && offsets.iter().copied().eq(0..offsets.len() as i64),
                "{offsets:?}"
            );
        }
    }
}

fn storm(seed: u64) {
    World::run(seed, async |world| {
        world.set_time_limit(900 * SECOND);
        let mut tuning = tiering_soon();
        tuning.kafka_memory_bytes = Some(LITTLE_MEMORY);
        let site = &Site::tuned(&world, tuning, PARTITIONS as u32).await;
        let (attempts, read, ends, committed, is_over) = Default::default();
        let (stage, mut rng) =
            (&Stage { site, attempts, read, ends, committed, is_over }, world.rng_for("clients"));
        Member::new(&site.cluster, "app").coordinator().await;
        let log = site.rig.client.stream(COORDINATORS_STREAM).await.unwrap();
        let workers = join_all((0..WORKERS).map(|number| stage.work(number, rng.fork())));
        let readers = join_all((0..PARTITIONS).map(|partition| stage.watch(partition, rng.fork())));
        let scales = [(&site.topic, "scales"), (&log, "scales of the log")];
        let scales = join_all(scales.map(|(stream, name)| keep_scaling(site, stream, world.rng_for(name))));
        let faults = async {
            strike(site, world.rng_for("faults")).await;
            world.sleep(20 * SECOND).await;
            stage.is_over.set(true);
        };
        tokio::select! {
            biased;
            _ = async { tokio::join!(workers, faults) } => {}
            _ = async { tokio::join!(readers, scales) } => unreachable!(),
        }
        for partition in 0..PARTITIONS {
            stage.read_to_end(partition, &mut rng).await;
            assert_eq!(site.agreed(partition).await.len(), stage.read[partition as usize].borrow().len());
        }
        stage.check();
        let count = |what: &str| world.count(&format!("kafka_transaction_{what}"));
        println!(
            "{:?}",
            ["committed", "aborted", "doomed", "timed_out", "resumed"].map(|it| (it, count(it)))
        );
    });
}

#[test]
fn no_transaction_is_lost_torn_or_read_after_its_abort_and_state_matches_input_in_a_storm() {
    for_each_seed(storm);
}
