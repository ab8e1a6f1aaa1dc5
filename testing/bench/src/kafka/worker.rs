//! One worker of a stage. It has a fixed share of the partitions, and commits its offsets in its output's transaction.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::{Message, Offset};

use super::cluster::{ANSWER_WITHIN, Topics};
use super::pipeline::Scene;
use super::producer::Producer;
use super::reader::{LOOK_UP_EVERY, observe};
use crate::clock::Clock;
use crate::events::payload::{self, AUDIT_BYTES, Header};
use crate::history::{Answer, Attempt, AttemptId, History, Moment, Reader, Reading, Request};
use crate::workload::Mode;

pub struct Worker<'a> {
    topics: &'a Topics,
    stage: u32,
    number: u32,
    producer: Producer,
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

    fn group(&self) -> String {
        format!("{}-stage-{}", self.topics.prefix, self.stage)
    }

    fn work(&mut self, clock: &Clock, scene: &Scene) -> Result<()> {
        let consumer: BaseConsumer = self.topics.consumer(&[]).set("group.id", self.group()).create()?;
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
                self.end(consumer, tick, clock)?;
            } else if let Some(Ok(message)) = consumer.poll(left.min(LOOK_UP_EVERY)) {
                if !self.open {
                    tick = self.begin(clock.now())?;
                }
                self.process(&message, clock)?;
            }
        }
        if self.open { self.abort(consumer, clock) } else { Ok(()) }
    }

    /// Gives the next tick.
    fn begin(&mut self, began: Moment) -> Result<Duration> {
        let workload = &self.topics.workload;
        self.producer.begin()?;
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

    fn process(&mut self, message: &impl Message, clock: &Clock) -> Result<()> {
        let (workload, id) = (&self.topics.workload, self.attempt().id);
        let (header, seen) = observe(workload, self.stage - 1, message, clock.now(), id);
        self.inputs.push(seen);
        self.taken.insert(message.partition(), message.offset() + 1);
        payload::rewrite(
            &mut self.buffer,
            message.payload().unwrap_or_default(),
            seen.digest,
            id,
            Default::default(),
        );
        self.write(self.stage, header.account)?;
        if workload.audits(self.stage, header.event) {
            let filler = u64::from(id.0) << 32 | u64::from(header.event.0);
            payload::write(&mut self.buffer, &Header { origin: id, ..header }, AUDIT_BYTES, filler);
            self.write(workload.audit_stream(), header.account)?;
        }
        Ok(())
    }

    fn write(&mut self, stream: u32, account: u64) -> Result<()> {
        let (name, key) =
            (self.topics.name(stream), payload::routing_key(&self.topics.workload, stream, account));
        self.producer.send(&name, &key[..], &self.buffer)
    }

    fn end(&mut self, consumer: &BaseConsumer, tick: Duration, clock: &Clock) -> Result<()> {
        self.attempt().tick = tick.into();
        self.producer.flush()?;
        let workload = &self.topics.workload;
        if workload.chance("attempt", [self.number.into(), self.attempts.len() as u64])
            < workload.stages.abort_share
        {
            self.attempt().request = Request::Abort;
            return self.abort(consumer, clock);
        }
        self.attempt().request = Request::Commit;
        if let Err(error) =
            self.producer.commit(&self.group(), &self.topics.name(self.stage - 1), &self.taken)
        {
            eprintln!("worker {} aborts after: {error:#}", self.number);
            return self.abort(consumer, clock);
        }
        self.close(Answer::Ok, clock);
        self.committed.clone_from(&self.taken);
        Ok(())
    }

    fn abort(&mut self, consumer: &BaseConsumer, clock: &Clock) -> Result<()> {
        self.producer.abort()?;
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

fn producer(topics: &Topics, stage: u32, number: u32) -> Result<Producer> {
    let own = [
        format!("transactional.id={}-worker-{number}", topics.prefix),
        format!("transaction.timeout.ms={}", topics.workload.stages.txn_timeout.as_millis()),
    ];
    topics.producer("worker", stage, &own)
}
