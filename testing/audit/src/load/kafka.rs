//! Actors that each drive a process of [`kafka.py`](./kafka.py), and the final read of their topics.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{Error, Result, ScalePlan, StreamSettings};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::process::Command;

use super::actor::{Actor, Life, Shared, Temper};
use super::python::Python;
use crate::event::EventId;
use crate::kafka::{KafkaFact, KafkaTopic, PARTITIONS, Partition, partition_of};
use crate::record::{Answer, Fact, Rule, Time};

const COORDINATORS: &str = "kafka-listeners.coordinators";

type Ends = BTreeMap<Partition, usize>;

fn partitions() -> impl Iterator<Item = Partition> {
    KafkaTopic::ALL.into_iter().flat_map(|topic| (0..PARTITIONS).map(move |number| (topic, number)))
}

struct KafkaClient(Python, Arc<Shared>);

impl KafkaClient {
    /// Its group and its transactional id are named after its role and its temper.
    async fn start(shared: &Arc<Shared>, role: &str, temper: Temper) -> Result<Self> {
        let access = &shared.access;
        let brokers = Vec::from_iter(access.kafka.iter().map(ToString::to_string));
        let mut settings = json!({"bootstrap.servers": brokers.join(",")});
        if let (Some(ca), Some(token)) = (&access.ca, shared.token()) {
            settings["security.protocol"] = json!("SASL_SSL");
            settings["ssl.ca.location"] = json!(ca);
            settings["sasl.mechanism"] = json!("PLAIN");
            settings["sasl.username"] = json!("audit");
            settings["sasl.password"] = json!(token.reveal());
        }
        let mut command =
            Command::new(access.kafka_python.as_ref().expect("the actor is there only with one"));
        command.args(["-c", include_str!("kafka.py"), role, &format!("{}-{role}-{temper:?}", shared.prefix)]);
        command.args(KafkaTopic::ALL.map(|topic| topic.name(&shared.prefix))).arg(settings.to_string());
        let mut client = Self(Python::spawn(command), shared.clone());
        client.0.hear::<()>(shared).await.map(|()| client)
    }

    async fn ask<T: DeserializeOwned>(&mut self, order: Value) -> Result<T> {
        self.0.send(&order).await;
        self.0.hear(&self.1).await.inspect_err(|error| {
            let text = format!("a Kafka client has ended: {error}");
            self.1.recorder.add(Fact::Note { at: self.1.recorder.now(), text });
        })
    }

    /// For the orders to which the script answers null if the call has failed.
    async fn number(&mut self, order: Value) -> Result<usize> {
        let failed = Error::Interrupted(format!("{order} has failed"));
        self.ask::<Option<usize>>(order).await?.ok_or(failed)
    }

    /// With `starts`, it begins to read there.
    async fn read(&mut self, starts: Option<&Ends>) -> Result<Vec<(Partition, usize, EventId)>> {
        let (shared, order) = (self.1.clone(), json!(starts.map(Vec::from_iter)));
        let unreadable = |why| shared.recorder.add(Fact::Unreadable { why });
        let shown = self.ask::<Vec<(Partition, usize, String, String)>>(order).await;
        let shown = shown.inspect_err(|error| {
            if error.is_refusal() {
                unreadable(format!("a Kafka consumer was refused: {error}"));
            }
        })?;
        let bytes = |text| hex::decode(text).unwrap_or_default();
        let recognize = |(partition, offset, key, data)| {
            let known = EventId::of(&bytes(key), &bytes(data)).filter(|(id, key)| id.key() == *key);
            if known.is_none() {
                unreadable(format!("nobody wrote the bytes at {offset} in {partition:?}"));
            }
            known.map(|(id, _)| (partition, offset, id))
        };
        Ok(shown.into_iter().filter_map(recognize).collect())
    }
}

/// Records under way. They are recorded when this is dropped, so even those of a client that is killed are.
struct Sending {
    shared: Arc<Shared>,
    records: Vec<EventId>,
    is_transaction: bool,
    asked: Time,
    answer: Answer,
    offsets: Vec<usize>,
}

impl Sending {
    fn begin(life: &mut Life, first: EventId, is_transaction: bool) -> Self {
        let (shared, records) = (life.shared.clone(), first.onwards().take(life.rng.usize(1..40)).collect());
        Self {
            shared,
            records,
            is_transaction,
            asked: life.now(),
            answer: Answer::Unknown,
            offsets: Vec::new(),
        }
    }

    fn shown(&self) -> Vec<(u8, String, String)> {
        let show =
            |&id: &EventId| (partition_of(id), hex::encode(id.key().bytes()), hex::encode(id.payload()));
        self.records.iter().map(show).collect()
    }
}

impl Drop for Sending {
    fn drop(&mut self) {
        let Self { is_transaction, asked, answer, .. } = *self;
        let (records, offsets) = (self.records.clone(), self.offsets.clone());
        let answered = self.shared.recorder.now();
        let fact = KafkaFact::Produced { records, is_transaction, asked, answered, answer, offsets };
        self.shared.recorder.add(Fact::Kafka(fact));
    }
}

#[derive(Clone, Debug)]
pub enum KafkaActor {
    /// It is idempotent, and never gives up.
    Producer,
    /// It keeps its transactional id, so each life fences the last.
    Transactor,
    /// A static member of the group that copies the input to the output, in transactions that have its offsets.
    Copier,
    /// It keeps its next offsets.
    Follower(Ends),
    /// Lists ends, and commits rising offsets for a group of its own, of which it keeps the last sent and the last known.
    Inspector { sent: usize, known: usize },
    /// Scales both topics, and the stream that holds the groups and the transactions.
    Scaler,
}

impl KafkaActor {
    pub fn follower() -> Self {
        Self::Follower(partitions().map(|partition| (partition, 0)).collect())
    }
}

impl Actor for KafkaActor {
    fn name(&self) -> String {
        format!("Kafka {self:?}").split(['(', '{']).next().unwrap_or_default().trim().into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        match self {
            Self::Producer => produce(life).await,
            Self::Transactor => transact(life).await,
            Self::Copier => copy(life).await,
            Self::Follower(next) => follow(life, next).await,
            Self::Inspector { sent, known } => inspect(life, sent, known).await,
            Self::Scaler => scale(life).await,
        }
    }
}

async fn rest(life: &mut Life) {
    life.pause(0..100 * life.slowdown().isqrt()).await;
}

async fn produce(life: &mut Life) -> Result<()> {
    let mut client = KafkaClient::start(&life.shared, "produce", life.temper).await?;
    let mut next = EventId::first_of(life.shared.new_author());
    loop {
        let mut sending = Sending::begin(life, next, false);
        let offsets = client.ask(json!({"records": sending.shown()})).await;
        let error = offsets.as_ref().err().map(ToString::to_string);
        life.shared.recorder.compare(Rule::KafkaProducersGoOn, "an idempotent producer's error", None, error);
        (sending.offsets, sending.answer) = (offsets?, Answer::Done);
        next.number += sending.records.len() as u32;
        life.progressed(sending.asked);
        drop(sending);
        rest(life).await;
    }
}

async fn transact(life: &mut Life) -> Result<()> {
    let mut client = KafkaClient::start(&life.shared, "transact", life.temper).await?;
    loop {
        let mut sending = Sending::begin(life, EventId::first_of(life.shared.new_author()), true);
        let aborts = life.one_in(4);
        if aborts {
            sending.answer = Answer::Aborted;
        }
        let has_committed = client.ask(json!({"records": sending.shown(), "aborts": aborts})).await;
        if has_committed.as_ref().map_or_else(Error::is_refusal, |it: &bool| !it) {
            sending.answer = Answer::Aborted;
        }
        if has_committed? {
            sending.answer = Answer::Done;
            life.progressed(sending.asked);
        }
        drop(sending);
        rest(life).await;
    }
}

async fn copy(life: &mut Life) -> Result<()> {
    let mut client = KafkaClient::start(&life.shared, "copy", life.temper).await?;
    loop {
        let began = life.now();
        if client.ask(json!(life.one_in(8))).await? {
            life.progressed(began);
        }
        rest(life).await;
    }
}

async fn follow(life: &mut Life, next: &mut Ends) -> Result<()> {
    let (mut client, mut starts) =
        (KafkaClient::start(&life.shared, "read", life.temper).await?, Some(next.clone()));
    loop {
        let began = life.now();
        for (partition, offset, id) in client.read(starts.take().as_ref()).await? {
            life.record(Fact::Kafka(KafkaFact::Followed { partition, offset, id }));
            next.insert(partition, offset + 1);
            life.progressed(began);
        }
    }
}

async fn inspect(life: &mut Life, sent: &mut usize, known: &mut usize) -> Result<()> {
    let mut client = KafkaClient::start(&life.shared, "inspect", life.temper).await?;
    loop {
        let began = life.now();
        let fetched = client.number(json!({})).await?;
        let what = format!("a fetched offset, when {known} was known to be committed and {sent} sent,");
        life.shared.recorder.compare(Rule::KafkaOffsets, &what, fetched.clamp(*known, *sent), fetched);
        (*known, *sent) = (fetched.min(*sent), *sent + 1);
        client.number(json!({"commit": sent})).await?;
        *known = *sent;

        let (partition, asked) = (life.rng.u8(..PARTITIONS), life.now());
        let end = client.number(json!({"end": (KafkaTopic::Input, partition)})).await?;
        life.record(Fact::Kafka(KafkaFact::ListedEnd { partition, end, asked, answered: life.now() }));
        life.progressed(began);
        rest(life).await;
    }
}

async fn scale(life: &mut Life) -> Result<()> {
    let client = life.administrator().await?;
    let [input, output] = KafkaTopic::ALL.map(|topic| topic.name(&life.shared.prefix));
    loop {
        life.pause(0..2000 * life.slowdown().isqrt()).await;
        let (began, name) = (life.now(), [&input, &output, COORDINATORS][life.rng.usize(..3)]);
        client.stream(name).await?.scale(ScalePlan::To(life.rng.u32(1..=PARTITIONS.into()))).await?;
        life.progressed(began);
    }
}

pub async fn create_topics(shared: &Shared) -> Result<()> {
    let client = shared.connect(Temper::Patient).await?;
    for name in KafkaTopic::ALL.map(|topic| topic.name(&shared.prefix)) {
        client.create_topic(&name, PARTITIONS.into(), None, StreamSettings::default()).await?;
    }
    Ok(())
}

/// Asks until it has them all.
async fn ends(shared: &Arc<Shared>) -> Result<Ends> {
    let (mut ends, mut missing) = (Ends::new(), Vec::from_iter(partitions()));
    while !missing.is_empty() {
        let mut client = KafkaClient::start(shared, "inspect", Temper::Hasty).await?;
        while let Some(&partition) = missing.last()
            && let Ok(end) = client.number(json!({"end": partition})).await
        {
            ends.insert(partition, end);
            missing.pop();
        }
    }
    Ok(ends)
}

/// Waits until the output is as long as the input is now.
pub async fn await_copiers(shared: &Arc<Shared>) -> Result<()> {
    let due = ends(shared).await?;
    let is_copied = |ends: Ends| {
        (0..PARTITIONS).all(|it| ends[&(KafkaTopic::Output, it)] >= due[&(KafkaTopic::Input, it)])
    };
    while !is_copied(ends(shared).await?) {
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    Ok(())
}

pub async fn read_whole(shared: &Arc<Shared>) -> Result<()> {
    let (mut last, mut ends) = (Ends::new(), self::ends(shared).await?);
    // A commit that was on its way may land between two partitions' ends.
    while last != ends {
        last = std::mem::replace(&mut ends, self::ends(shared).await?);
    }
    let mut next = Ends::from_iter(partitions().map(|it| (it, 0)));
    let (mut client, mut starts) =
        (KafkaClient::start(shared, "read", Temper::Hasty).await?, Some(next.clone()));
    while partitions().any(|it| next[&it] < ends[&it]) {
        for (partition, offset, id) in client.read(starts.take().as_ref()).await? {
            if offset < ends[&partition] {
                shared.recorder.add(Fact::Kafka(KafkaFact::Held { partition, offset, id }));
            }
            next.insert(partition, offset + 1);
        }
    }
    shared.recorder.add(Fact::Kafka(KafkaFact::ReadWhole));
    Ok(())
}
