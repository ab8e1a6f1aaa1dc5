//! One worker of a stage. It has a fixed share of the partitions, and commits its offsets in its output's transaction.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, KafkaResult};
use rdkafka::producer::{BaseRecord, DefaultProducerContext, Producer, ThreadedProducer};
use rdkafka::{Message, Offset};

use super::cluster::{ANSWER_WITHIN, Topics};
use super::pipeline::Scene;
use super::reader::{LOOK_UP_EVERY, observe};
use super::terminal::send;
use crate::clock::Clock;
use crate::events::payload::{self, AUDIT_BYTES, Header};
use crate::history::{Answer, Attempt, AttemptId, History, Moment, Reader, Reading, Request};
use crate::workload::Mode;

pub struct Worker<'a> {
    topics: &'a Topics,
    stage: u32,
    number: u32,
    producer: ThreadedProducer<DefaultProducerContext>,
    /// The next offset in each of its partitions, as of its last commit, and as of now.
    committed: BTreeMap<i32, i64>,
    taken: BTreeMap<i32, i64>,
    /// Whether the last of `attempts` is still open.
    open: bool,
    attempts: Vec<Attempt>,
    inputs: Reading,
    buffer: Vec<u8>,
}

impl<'a> Worker<'a> {
    pub fn connect(topics: &'a Topics, stage: u32, number: u32) -> Result<Self> {
        let producer = producer(topics, stage, number)?;
        let workers = topics.workload.workers_of(stage);
        let mine =
            (0..topics.partitions(stage - 1)).skip((number - workers.start) as usize).step_by(workers.len());
        let committed: BTreeMap<_, _> = mine.map(|partition| (partition, 0)).collect();
        let (taken, inputs) = (committed.clone(), Reading::new(Reader::Stage(stage), stage - 1, Moment(0)));
        let (open, attempts, buffer) = Default::default();
        Ok(Self { topics, stage, number, producer, committed, taken, open, attempts, inputs, buffer })
    }

    pub fn run(mut self, clock: &Clock, scene: &Scene) -> History {
        let failure = self.work(clock, scene).err();
        let mut history =
            History { attempts: self.attempts, readings: vec![self.inputs], ..History::default() };
        history
            .notes
            .mishaps
            .extend(failure.map(|error| format!("worker {} failed: {error:#}", self.number)));
        history
    }

    fn work(&mut self, clock: &Clock, scene: &Scene) -> Result<()> {
        let group = format!("{}-stage-{}", self.topics.prefix, self.stage);
        let consumer: BaseConsumer = self.topics.config(&["consumer"]).set("group.id", group).create()?;
        self.rewind(&consumer)?;
        while let Err(error) = self.live(&consumer, clock, scene) {
            if scene.stopped() {
                return Err(error);
            }
            eprintln!("worker {} starts again after: {error:#}", self.number);
            self.recover(&consumer, clock)?;
        }
        Ok(())
    }

    /// A producer whose transaction has timed out is of no further use, and only the brokers know what it committed.
    fn recover(&mut self, consumer: &BaseConsumer, clock: &Clock) -> Result<()> {
        self.producer = producer(self.topics, self.stage, self.number)?;
        if self.open {
            self.close(Answer::Unknown, clock);
        }
        for found in consumer.committed(ANSWER_WITHIN)?.elements() {
            found.error()?;
            if let Offset::Offset(offset) = found.offset() {
                self.committed.insert(found.partition(), offset);
            }
        }
        self.rewind(consumer)
    }

    fn live(&mut self, consumer: &BaseConsumer, clock: &Clock, scene: &Scene) -> Result<()> {
        let mut tick = Duration::ZERO;
        while !scene.stopped() {
            let left = if self.open { tick.saturating_sub(clock.now().time()) } else { LOOK_UP_EVERY };
            if left.is_zero() {
                self.end(consumer, tick, clock, scene)?;
            } else if let Some(Ok(message)) = consumer.poll(left.min(LOOK_UP_EVERY)) {
                if !self.open {
                    tick = self.begin(clock.now())?;
                }
                if self.process(&message, clock, scene).is_err() {
                    self.abort(consumer, clock)?;
                }
            }
        }
        if self.open { self.abort(consumer, clock) } else { Ok(()) }
    }

    /// Gives the next tick.
    fn begin(&mut self, began: Moment) -> Result<Duration> {
        let workload = &self.topics.workload;
        self.producer.begin_transaction()?;
        self.open = true;
        let id = AttemptId(self.attempts.len() as u32 * workload.workers() + self.number + 1);
        self.attempts.push(Attempt {
            id,
            stage: self.stage,
            worker: self.number,
            txn: Some(id.0.into()),
            began,
            tick: Moment::NEVER,
            request: Request::Nothing,
            answered: Moment::NEVER,
            answer: Answer::Unknown,
        });
        let row = workload.stage(self.stage);
        let phase =
            if row.mode == Mode::Worker { workload.chance("phase", [self.number.into(), 0]) } else { 0.0 };
        let ticks = (began.time().div_duration_f64(row.commit_every) - phase).floor() + 1.0;
        Ok(row.commit_every.mul_f64(ticks + phase))
    }

    fn attempt(&mut self) -> &mut Attempt {
        self.attempts.last_mut().expect("an attempt has begun")
    }

    fn process(&mut self, message: &impl Message, clock: &Clock, scene: &Scene) -> KafkaResult<()> {
        let (workload, id) = (&self.topics.workload, self.attempt().id);
        let (header, seen) = observe(workload, self.stage - 1, message, clock.now(), id);
        self.inputs.push(seen);
        self.taken.insert(message.partition(), message.offset() + 1);
        payload::rewrite(&mut self.buffer, message.payload().unwrap_or_default(), seen.digest, id);
        self.write(self.stage, header.account, scene)?;
        if workload.audits(self.stage, header.event) {
            let filler = u64::from(id.0) << 32 | u64::from(header.event.0);
            payload::write(&mut self.buffer, &Header { origin: id, ..header }, AUDIT_BYTES, filler);
            self.write(workload.audit_stream(), header.account, scene)?;
        }
        Ok(())
    }

    fn write(&self, stream: u32, account: u64, scene: &Scene) -> KafkaResult<()> {
        let (name, key) =
            (self.topics.name(stream), payload::routing_key(&self.topics.workload, stream, account));
        send(&self.producer, BaseRecord::to(&name).key(&key[..]).payload(&self.buffer[..]), scene).map(drop)
    }

    fn end(&mut self, consumer: &BaseConsumer, tick: Duration, clock: &Clock, scene: &Scene) -> Result<()> {
        self.attempt().tick = tick.into();
        self.flush();
        let workload = &self.topics.workload;
        if workload.chance("attempt", [self.number.into(), self.attempts.len() as u64])
            < workload.stages.abort_share
        {
            self.attempt().request = Request::Abort;
            return self.abort(consumer, clock);
        }
        self.attempt().request = Request::Commit;
        let position = self.topics.position(self.stage - 1, self.taken.clone().into_iter())?;
        let group = consumer.group_metadata().context("the consumer has no group")?;
        let outcome =
            retry(scene, || self.producer.send_offsets_to_transaction(&position, &group, ANSWER_WITHIN))
                .and_then(|()| retry(scene, || self.producer.commit_transaction(ANSWER_WITHIN)));
        match outcome {
            Err(KafkaError::Transaction(error)) if error.txn_requires_abort() => {
                return self.abort(consumer, clock);
            }
            outcome => outcome?,
        }
        self.close(Answer::Ok, clock);
        self.committed.clone_from(&self.taken);
        Ok(())
    }

    /// The crate's own `flush` lets batches linger on, and looks only every 100 ms. Both would be blamed on Kafka.
    #[expect(unsafe_code, reason = "the crate has no safe way to make this call wait")]
    fn flush(&self) {
        let timeout_ms = ANSWER_WITHIN.as_millis() as i32;
        // SAFETY: the handle lives as long as the producer, and librdkafka may be called from any thread.
        unsafe { rdkafka::bindings::rd_kafka_flush(self.producer.client().native_ptr(), timeout_ms) };
    }

    fn abort(&mut self, consumer: &BaseConsumer, clock: &Clock) -> Result<()> {
        self.producer.abort_transaction(ANSWER_WITHIN)?;
        let answer = if self.attempt().request == Request::Abort { Answer::Ok } else { Answer::Refused };
        self.close(answer, clock);
        self.rewind(consumer)
    }

    fn close(&mut self, answer: Answer, clock: &Clock) {
        *self.attempt() = Attempt { answered: clock.now(), answer, ..*self.attempt() };
        self.open = false;
    }

    fn rewind(&mut self, consumer: &BaseConsumer) -> Result<()> {
        self.taken.clone_from(&self.committed);
        Ok(consumer.assign(&self.topics.position(self.stage - 1, self.committed.clone().into_iter())?)?)
    }
}

/// Ends any transaction that an earlier one of this worker left open.
fn producer(topics: &Topics, stage: u32, number: u32) -> Result<ThreadedProducer<DefaultProducerContext>> {
    let mut config = topics.config(&["producer", "worker"]);
    config.set("transactional.id", format!("{}-worker-{number}", topics.prefix));
    config.set("transaction.timeout.ms", topics.workload.stages.txn_timeout.as_millis().to_string());
    let producer: ThreadedProducer<_> = config.create()?;
    producer.init_transactions(ANSWER_WITHIN)?;
    producer.client().fetch_metadata(Some(&topics.name(stage)), ANSWER_WITHIN)?;
    Ok(producer)
}

fn retry(scene: &Scene, call: impl Fn() -> KafkaResult<()>) -> KafkaResult<()> {
    loop {
        match call() {
            Err(KafkaError::Transaction(error)) if error.is_retriable() && !scene.stopped() => {}
            outcome => return outcome,
        }
    }
}
