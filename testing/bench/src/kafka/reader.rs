//! A reader of a whole topic, which sees only what is committed.
//!
//! Every reader ends by reading up to the topic's end, so that what it lacks then is lost, and not merely late.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{Result, bail};
use rdkafka::Message;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::KafkaError;
use rustc_hash::FxHashMap;

use super::cluster::{ANSWER_WITHIN, Topics};
use super::pipeline::Scene;
use crate::clock::Clock;
use crate::events::payload::{self, Header};
use crate::history::{AttemptId, Moment, Reader, Reading, Seen};
use crate::workload::Workload;

pub const LOOK_UP_EVERY: Duration = Duration::from_millis(100);

pub struct Follower<'a> {
    topics: &'a Topics,
    /// The next in each partition.
    offsets: Vec<i64>,
    reading: Reading,
    balances: FxHashMap<u64, i64>,
}

impl<'a> Follower<'a> {
    pub fn new(topics: &'a Topics, reader: Reader, stream: u32) -> Self {
        let (offsets, reading) =
            (vec![0; topics.partitions(stream) as usize], Reading::new(reader, stream, Moment(0)));
        Self { topics, offsets, reading, balances: FxHashMap::default() }
    }

    /// Until the run stops. The client recovers by itself from the errors that it reports.
    pub fn follow(&mut self, clock: &Clock, scene: &Scene) -> Result<()> {
        let (whose, count): (&[_], _) = match self.reading.reader {
            Reader::Tail(_) => (&["tail"], &scene.tail_events),
            _ => (&[], &scene.final_events),
        };
        let consumer = self.resume(self.topics.consumer(whose).create()?)?;
        while !scene.stopped() {
            if let Some(Ok(message)) = consumer.poll(LOOK_UP_EVERY) {
                self.take(&message, clock);
                count.fetch_add(1, SeqCst);
            }
        }
        Ok(())
    }

    pub fn finish(&mut self, clock: &Clock) -> Result<()> {
        let consumer =
            self.resume(self.topics.consumer(&[]).set("enable.partition.eof", "true").create()?)?;
        let (mut ended, mut heard) = (BTreeSet::new(), clock.now());
        while ended.len() < self.offsets.len() {
            match consumer.poll(LOOK_UP_EVERY) {
                Some(Ok(message)) => heard = self.take(&message, clock),
                Some(Err(KafkaError::PartitionEOF(partition))) => _ = ended.insert(partition),
                _ if clock.now() > heard + ANSWER_WITHIN => {
                    bail!("{} got nothing for {ANSWER_WITHIN:?}", self.reading.reader)
                }
                _ => {}
            }
        }
        self.reading.complete = true;
        Ok(())
    }

    pub fn into_reading(self) -> Reading {
        Reading { balances: self.balances.into_iter().collect(), ..self.reading }
    }

    fn resume(&self, consumer: BaseConsumer) -> Result<BaseConsumer> {
        consumer
            .assign(&self.topics.position(self.reading.stream, (0..).zip(self.offsets.iter().copied()))?)?;
        Ok(consumer)
    }

    fn take(&mut self, message: &impl Message, clock: &Clock) -> Moment {
        let (header, seen) =
            observe(&self.topics.workload, self.reading.stream, message, clock.now(), AttemptId::NONE);
        self.offsets[message.partition() as usize] = message.offset() + 1;
        self.reading.push(seen);
        if self.reading.reader == Reader::Final {
            *self.balances.entry(header.account).or_default() += i64::from(header.amount);
        }
        seen.at
    }
}

pub fn observe(
    workload: &Workload,
    stream: u32,
    message: &impl Message,
    at: Moment,
    consumer: AttemptId,
) -> (Header, Seen) {
    let (key, bytes) = (message.key().unwrap_or_default(), message.payload().unwrap_or_default());
    let (header, digest) = payload::read(workload, stream, key, bytes);
    let (segment, offset) = (message.partition() as u32, message.offset() as u64);
    (header, Seen { event: header.event, digest, origin: header.origin, segment, offset, at, consumer })
}
