//! Every way to write and to read, against a stream, a topic and a compacted topic.
//!
//! HTTP and the command have theirs in `crates/cli/tests/commands/ways.rs`.

use std::cell::Cell;
use std::ops::Range;

use anabranch_client::{
    Compaction, Error, Event, KeyRange, Position, ReadOptions, ScalePlan, Sequence, Start, StateOrigin,
    StoredEvent, Stream, Timestamp, Verdict, WorkerOptions,
};
use anabranch_records::Partition;
use anabranch_sim::kafka::keyed_batch;
use anabranch_world::World;
use bytes::{Bytes, BytesMut};

use super::native::read;
use super::native_reads::from;
use super::site::Site;
use crate::rig::{SECOND, add_compactors};

const PARTITIONS: u32 = 3;
const EVENTS: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Stream,
    Topic,
    CompactedTopic,
}

/// A key and a value.
type Pair = (Bytes, Bytes);

struct Subject {
    site: Site,
    kind: Kind,
    stream: Stream,
    passes: Cell<u32>,
}

fn for_each_kind(scenario: impl AsyncFn(&Subject)) {
    for kind in [Kind::Stream, Kind::Topic, Kind::CompactedTopic] {
        println!("in a {kind:?}");
        World::run(1, async |world| {
            let site = Site::start(&world, PARTITIONS).await;
            let stream = match kind {
                Kind::Stream => site.rig.client.create_stream("plain", 2, Default::default()).await.unwrap(),
                Kind::Topic | Kind::CompactedTopic => site.topic.clone(),
            };
            if kind == Kind::CompactedTopic {
                stream.set_compaction(Some(Compaction::default())).await.unwrap();
            }
            scenario(&Subject { site, kind, stream, passes: Cell::new(0) }).await;
        });
    }
}

/// Each has a key of its own, so compaction removes none.
fn pairs() -> Vec<Pair> {
    Vec::from_iter((0..EVENTS).map(|it| (format!("key-{it:02}").into(), format!("value-{it:02}").into())))
}

fn sorted(events: &[StoredEvent]) -> Vec<Pair> {
    let pair = |it: &StoredEvent| (Bytes::copy_from_slice(it.key()), Bytes::copy_from_slice(it.payload()));
    let mut pairs = Vec::from_iter(events.iter().map(pair));
    pairs.sort();
    pairs
}

impl Subject {
    /// In a compacted topic, waits until all that has been written is in the base.
    async fn settle(&self) {
        if self.kind == Kind::CompactedTopic {
            let compactors = add_compactors(
                &self.site.rig,
                &format!("compactor-{}", self.passes.replace(self.passes.get() + 1)),
                1000,
            );
            self.site.await_pass().await;
            compactors.iter().for_each(|it| it.crash());
        }
    }

    /// Writes some of [`pairs`], each dated by its number in seconds. A topic gets one of Kafka's batches for each partition.
    async fn fill(&self, numbers: Range<usize>) {
        let dated = || numbers.clone().map(|it| (1000 * it as i64, pairs().swap_remove(it)));
        if self.kind == Kind::Stream {
            let mut writer = self.stream.writer();
            for (time_ms, (key, value)) in dated() {
                let event =
                    Event::encode(&mut BytesMut::new(), &key, &value, Timestamp(1000 * time_ms as u64));
                writer.write_event(event.unwrap()).await.unwrap();
            }
            return writer.flush().await.unwrap();
        }
        for partition in Partition::all(PARTITIONS) {
            let own = dated().filter(|(_, (key, _))| Partition::for_record_key(key, PARTITIONS) == partition);
            let own = Vec::from_iter(own.map(|(time_ms, (key, value))| (time_ms, Some(key), Some(value))));
            if !own.is_empty() {
                self.site.produce(partition.index() as i32, &[keyed_batch(None, own)]).await;
            }
        }
    }

    /// Half of [`pairs`] lie before a scale and any pass, and half after.
    async fn fill_around_a_scale(&self) {
        self.fill(0..EVENTS / 2).await;
        self.stream.scale(ScalePlan::To(5)).await.unwrap();
        self.settle().await;
        self.fill(EVENTS / 2..EVENTS).await;
    }

    /// Requires that native readers get each of [`pairs`] once, and that Kafka's consumers do in a topic.
    async fn require_all(&self) {
        assert_eq!(sorted(&read(&self.stream, ReadOptions::default()).await), pairs());
        self.settle().await;
        assert_eq!(sorted(&read(&self.stream, ReadOptions::default()).await), pairs());
        for partition in Partition::all(PARTITIONS).filter(|_| self.kind != Kind::Stream) {
            let own =
                pairs().into_iter().filter(|it| Partition::for_record_key(&it.0, PARTITIONS) == partition);
            let expected = Vec::from_iter((0..).zip(own.map(|(_, value)| value)));
            assert_eq!(self.site.agreed(partition.index() as i32).await, expected);
        }
    }

    /// Runs a stage whose input is [`pairs`], with the subject as its output or as its dead letters.
    async fn run_stage(&self, rejects: bool) {
        let (input, mut done) = (&self.site.rig.stream, 0);
        let mut writer = input.writer();
        for (key, value) in pairs() {
            writer.write(key, value).await.unwrap();
        }
        writer.flush().await.unwrap();
        let mut worker = input.worker("copy", Default::default()).await.unwrap();
        while done < EVENTS {
            for event in worker.next_batch().await.unwrap() {
                done += 1;
                if rejects {
                    let reject = async |_: &mut _| {
                        Ok::<_, anabranch_client::Error>(Verdict::<()>::Reject("no".into()))
                    };
                    worker.or_dead_letter(&event, &self.stream, reject).await.unwrap();
                } else {
                    worker.write_event(&self.stream, &event).await.unwrap();
                }
            }
        }
        worker.commit().await.unwrap();
    }
}

#[test]
fn all_that_a_stage_writes_is_read() {
    for_each_kind(async |subject| {
        subject.run_stage(false).await;
        subject.require_all().await;
    });
}

#[test]
fn all_dead_letters_are_read() {
    for_each_kind(async |subject| {
        subject.run_stage(true).await;
        subject.require_all().await;
    });
}

#[test]
fn all_that_a_writer_writes_is_read() {
    for_each_kind(async |subject| {
        let mut writer = subject.stream.writer();
        for (number, (key, value)) in pairs().into_iter().enumerate() {
            let ack = writer.write(key, value).await.unwrap();
            // An event that is written alone takes another way.
            if number < EVENTS / 2 {
                ack.await.unwrap();
            }
        }
        writer.flush().await.unwrap();
        subject.require_all().await;
    });
}

#[test]
fn a_named_writers_replay_after_a_scale_is_stored_once() {
    for_each_kind(async |subject| {
        for (count, segments) in [(EVENTS / 2, 1), (EVENTS, 5)] {
            let mut writer = subject.stream.named_writer("till").await.unwrap();
            for (number, (key, value)) in (1..).zip(pairs()).take(count) {
                writer.write(Sequence(number), key, value).await.unwrap();
            }
            writer.flush().await.unwrap();
            assert_eq!(writer.counts().stored as usize, EVENTS / 2);
            subject.stream.scale(ScalePlan::To(segments)).await.unwrap();
            subject.settle().await;
        }
        subject.require_all().await;
    });
}

#[test]
fn all_of_a_committed_transaction_is_read_and_none_of_an_aborted_one() {
    for_each_kind(async |subject| {
        for commits in [false, true] {
            let mut transaction = subject.site.rig.client.begin(60 * SECOND).await.unwrap();
            for (key, value) in pairs() {
                transaction.write(&subject.stream, key, value).await.unwrap();
            }
            transaction.flush().await.unwrap();
            subject.stream.scale(ScalePlan::To(5 + u32::from(commits))).await.unwrap();
            match commits {
                true => drop(transaction.commit().await.unwrap()),
                false => transaction.abort().await.unwrap(),
            }
        }
        subject.require_all().await;
    });
}

#[test]
fn state_is_loaded_from_a_stream_and_a_topic_is_refused_as_state_or_as_a_source() {
    for_each_kind(async |subject| {
        subject.fill(0..EVENTS).await;
        let (input, is_topic) = (&subject.site.rig.stream, subject.kind != Kind::Stream);
        input.writer().write("go", "").await.unwrap().await.unwrap();
        let state_from = Some(StateOrigin::Stream(subject.stream.name().clone()));
        match input.worker("loaded", WorkerOptions { state_from, ..Default::default() }).await {
            Err(refusal) => assert!(is_topic && matches!(refusal, Error::Invalid(_)), "{refusal}"),
            Ok(mut worker) => {
                worker.next_batch().await.unwrap();
                assert!(!is_topic);
                for (key, value) in pairs() {
                    assert_eq!(worker.state().get(&key).unwrap().as_deref(), Some(&value[..]));
                }
            }
        }
        assert_eq!(subject.stream.worker("stage", Default::default()).await.is_err(), is_topic);
        assert_eq!(subject.stream.sink("sink", Default::default()).await.is_err(), is_topic);
    });
}

#[test]
fn every_position_gives_exactly_the_rest_also_once_it_is_divided_and_joined() {
    for_each_kind(async |subject| {
        subject.fill_around_a_scale().await;
        let (mut position, mut events) = (subject.stream.head().await.unwrap(), Vec::new());
        while events.len() < EVENTS {
            let mut reader = subject.stream.reader(from(&position)).await.unwrap();
            events.extend(reader.next_event().await.unwrap());
            let (shares, mut all) = (reader.position().divide(3).unwrap(), events.clone());
            for (share, keys) in shares.iter().zip(KeyRange::ALL.divide(3)) {
                all.extend(read(&subject.stream, ReadOptions { keys, ..from(share) }).await);
            }
            assert_eq!(sorted(&all), pairs());
            position = Position::join(shares).unwrap();
        }
    });
}

#[test]
fn a_read_of_one_key_gives_only_that_and_its_position_suits_no_other_reader() {
    for_each_kind(async |subject| {
        subject.fill_around_a_scale().await;
        let until = Some(subject.stream.tail().await.unwrap());
        for (key, value) in pairs() {
            let only =
                |key: &[u8], options| ReadOptions { key: Some(key.into()), until: until.clone(), ..options };
            let mut reader = subject.stream.reader(only(&key, Default::default())).await.unwrap();
            assert_eq!(reader.next_event().await.unwrap().unwrap().payload(), value);
            let position = reader.position();
            assert!(read(&subject.stream, only(&key, from(&position))).await.is_empty());
            let half = ReadOptions { keys: KeyRange::ALL.divide(2).next().unwrap(), ..from(&position) };
            for other in [only(b"other", from(&position)), from(&position), half] {
                assert!(matches!(subject.stream.reader(other).await, Err(Error::Invalid(_))));
            }
            assert_eq!(subject.stream.latest(&key).await.unwrap().unwrap().payload(), value);
        }
        assert!(subject.stream.latest("other").await.unwrap().is_none());
    });
}

#[test]
fn a_read_from_a_time_misses_nothing_of_that_time_or_later() {
    for_each_kind(async |subject| {
        subject.fill_around_a_scale().await;
        for first in 0..=EVENTS {
            let from = Start::Time(Timestamp(1_000_000 * first as u64));
            let found = sorted(&read(&subject.stream, ReadOptions { from, ..Default::default() }).await);
            // A topic's reader starts with a whole batch.
            let earliest = if first == EVENTS { EVENTS } else { first / (EVENTS / 2) * (EVENTS / 2) };
            assert!(found.ends_with(&pairs()[first..]) && found.len() <= EVENTS - earliest, "from {first}");
        }
    });
}
