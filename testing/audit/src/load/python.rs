//! Actors that each drive a process of [`python.py`](./python.py), which is killed when their life ends.

use std::process::Stdio;

use anabranch_client::{CommitNumber, Error, KeyRange, Result, TxnId};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

use super::actor::{Actor, Life, Shared, Temper};
use super::readers::open;
use crate::event::{Author, EventId, Key, Topic};
use crate::record::{Answer, Fact, ReaderId, Request};

/// Keys and data, in hexadecimal.
type Shown = Vec<(String, String)>;

pub struct Python {
    child: Child,
    reports: Lines<BufReader<ChildStdout>>,
}

#[derive(Deserialize)]
#[serde(tag = "kind")]
enum Raised {
    #[serde(rename = "NotAppliedError")]
    NotApplied { why: String },
    #[serde(rename = "RefusedError")]
    Refused { why: String },
    #[serde(rename = "OutcomeUnknownError")]
    Unknown { why: String },
}

impl Python {
    fn start(life: &Life, role: &str, topic: Topic, argument: Option<&str>) -> Self {
        Self::start_on(life, role, &topic.name(&life.shared.prefix), argument)
    }

    pub fn start_on(life: &Life, role: &str, stream: &str, argument: Option<&str>) -> Self {
        let access = &life.shared.access;
        let hosts: Vec<_> = access.hosts.iter().map(ToString::to_string).collect();
        let deadline = json!(life.shared.deadline(life.temper).map(|span| span.as_secs_f64())).to_string();
        let mut command = Command::new(access.python.as_ref().expect("the actor is there only with one"));
        command.args(["-c", include_str!("python.py"), role, &hosts.join(","), &deadline]);
        command.arg(stream).args(argument).env_remove("ANABRANCH_TOKEN_FILE");
        if let (Some(ca), Some(token)) = (&access.ca, life.shared.token()) {
            command.env("ANABRANCH_CA", ca).env("ANABRANCH_TOKEN", token.reveal());
        }
        Self::spawn(command)
    }

    pub fn spawn(mut command: Command) -> Self {
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        let mut child = command.spawn().expect("cannot run Python");
        let reports = BufReader::new(child.stdout.take().expect("it is piped")).lines();
        Self { child, reports }
    }

    pub async fn hear<T: DeserializeOwned>(&mut self, shared: &Shared) -> Result<T> {
        let line = self.reports.next_line().await.ok().flatten().unwrap_or_default();
        serde_json::from_str(&line).map_err(|_| match serde_json::from_str(&line) {
            Ok(Raised::NotApplied { why }) => Error::Unavailable(why),
            Ok(Raised::Refused { why }) => Error::Invalid(why),
            Ok(Raised::Unknown { why }) => Error::Interrupted(why),
            Err(_) => {
                shared
                    .recorder
                    .add(Fact::Stalled { what: format!("Python ended by itself, or said {line:?}") });
                Error::Interrupted(line)
            }
        })
    }

    /// With a `mishap`, the application raises an exception once it has written them.
    async fn order(&mut self, events: &[(EventId, Key)], mishap: bool) {
        let show =
            |(id, key): &(EventId, Key)| (id.number, hex::encode(key.bytes()), hex::encode(id.payload()));
        let order = json!({"events": events.iter().map(show).collect::<Vec<_>>(), "mishap": mishap});
        self.send(&order).await;
    }

    pub async fn send(&mut self, order: &serde_json::Value) {
        // If it has ended, its last report says why.
        self.child.stdin.as_mut().expect("it is piped").write_all(format!("{order}\n").as_bytes()).await.ok();
    }
}

fn recognize(life: &Life, shown: &Shown) -> Vec<(EventId, Key)> {
    let bytes = |text| hex::decode(text).unwrap_or_default();
    shown.iter().filter_map(|(key, data)| life.recognize(&bytes(key), &bytes(data))).collect()
}

fn give(life: &mut Life, first: EventId, topic: Topic, txn: Option<TxnId>) -> Vec<(EventId, Key)> {
    let ids = first.onwards().take(life.rng.usize(1..30));
    ids.inspect(|&id| life.give(id, topic, txn)).map(|id| (id, id.key())).collect()
}

/// A named writer, which starts each life a little before what it knows to be saved.
pub struct PythonWriter {
    pub topic: Topic,
    pub author: Author,
    pub saved: u32,
}

impl Actor for PythonWriter {
    fn name(&self) -> String {
        "Python writer".into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let mut python = Python::start(life, "write", self.topic, Some(&format!("author-{}", self.author.0)));
        let mut next =
            EventId { author: self.author, number: self.saved.saturating_sub(life.rng.u32(..20)) + 1 };
        python.hear::<()>(&life.shared).await?;
        loop {
            let (began, events) = (life.now(), give(life, next, self.topic, None));
            let askings: Vec<_> = events.iter().map(|&(id, _)| life.ask(Request::Write(id))).collect();
            python.order(&events, false).await;
            // A flush that fails does not say of which event, so then they all stay unknown.
            python.hear::<()>(&life.shared).await?;
            askings.into_iter().try_for_each(|asking| asking.answer(Ok(()), |()| Answer::Done))?;
            next.number += events.len() as u32;
            self.saved = self.saved.max(next.number - 1);
            life.progressed(began);
            life.pause(20..200).await;
        }
    }
}

/// Blocks that commit at their end, unless an exception leaves them.
pub struct PythonTransactor {
    pub topic: Topic,
}

impl Actor for PythonTransactor {
    fn name(&self) -> String {
        "Python transactions".into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let mut python = Python::start(life, "transact", self.topic, None);
        loop {
            let (began, txn) = (life.now(), python.hear::<TxnId>(&life.shared).await?);
            life.shared.remember(txn);
            life.pause(20..200).await;
            let events = give(life, EventId::first_of(life.shared.new_author()), self.topic, Some(txn));
            let mishap = life.one_in(4);
            // The exception hides whether its abort got through. But a commit that nobody asked for is caught.
            let asking = life.ask(if mishap { Request::Abort(txn) } else { Request::Commit(txn) });
            python.order(&events, mishap).await;
            let number = python.hear::<Option<CommitNumber>>(&life.shared).await;
            asking.answer(number, |number| number.map_or(Answer::Unknown, Answer::Committed))?;
            life.progressed(began);
        }
    }
}

/// One more worker of a stage. Python does not show its transactions, so each batch has an author of its own.
pub struct PythonWorker {
    pub input: Topic,
    pub output: Topic,
}

impl Actor for PythonWorker {
    fn name(&self) -> String {
        "Python worker".into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let mut python =
            Python::start(life, "work", self.input, Some(&self.output.name(&life.shared.prefix)));
        loop {
            let began = life.now();
            let sources = recognize(life, &python.hear(&life.shared).await?);
            let mishap = life.temper != Temper::Patient && life.one_in(100);
            let ids = EventId::first_of(life.shared.new_author()).onwards();
            let mut events = Vec::new();
            for (id, &(source, key)) in ids.zip(&sources[..sources.len() >> u8::from(mishap)]) {
                life.derive(id, self.output, None, (source, key), life.now());
                events.push((id, key));
            }
            python.order(&events, mishap).await;
            life.progressed(began);
        }
    }
}

/// Follows a stream with asyncio, cancels many of its reads, and resumes from its position.
pub struct PythonReader {
    topic: Topic,
    reader: Option<ReaderId>,
    position: String,
}

impl PythonReader {
    pub fn new(topic: Topic) -> Self {
        Self { topic, reader: None, position: "head".into() }
    }
}

impl Actor for PythonReader {
    fn name(&self) -> String {
        "Python reader".into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let topic = self.topic;
        let reader = *self.reader.get_or_insert_with(|| open(&life.shared, Some(topic), KeyRange::ALL, None));
        let mut python = Python::start(life, "read", topic, Some(&self.position));
        loop {
            let began = life.now();
            let (shown, position) = python.hear(&life.shared).await?;
            life.record(Fact::Glimpsed { reader, topic, events: recognize(life, &shown) });
            self.position = position;
            life.progressed(began);
        }
    }
}
