//! Compares an upgraded cluster with what the release's clients were told, and goes on with all that they had begun.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anabranch_client::*;
use anabranch_model::{Build, GenerationInStream, Token};
use anabranch_platform::Env;
use anabranch_tls::CA_FILE;
use serde::Deserialize;
use serde_json::{Value, json};

/// Each key's payloads, in order.
type Events = BTreeMap<String, Vec<String>>;

/// The fixture's `expected.json`.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Expected {
    #[serde(skip)]
    folder: PathBuf,
    /// What its clients pose as, if not this build.
    #[serde(skip)]
    pub build: Option<Build>,
    /// Whether the cluster has gained containers, to which scales move segments.
    #[serde(skip)]
    pub may_have_moved: bool,
    cluster: ClusterId,
    /// By stream.
    events: BTreeMap<String, Events>,
    descriptions: Vec<Value>,
    saved: Vec<Saved>,
    outcomes: Vec<(TxnId, TxnStatus)>,
    open: Vec<OpenTransaction>,
    groups: Vec<Group>,
    writers: Vec<NamedWriter>,
    tokens: Value,
    quotas: Value,
}

/// A cut or a position, as the release printed it.
#[derive(Deserialize)]
struct Saved {
    text: String,
    stream: String,
    before: Events,
}

#[derive(Deserialize)]
struct OpenTransaction {
    txn: TxnId,
    stream: String,
    events: Vec<(String, String)>,
}

/// It copies its source to its output.
#[derive(Deserialize)]
struct Group {
    name: String,
    source: String,
    output: String,
}

/// The writer `till`. Each of its events has its number as its payload.
#[derive(Deserialize)]
struct NamedWriter {
    stream: String,
    generation: WriterGeneration,
    used: Vec<u64>,
    /// The last generation of the writer `gone`.
    forgotten: WriterGeneration,
}

impl Expected {
    pub fn load(folder: &Path) -> Self {
        let expected = serde_json::from_slice(&fs::read(folder.join("expected.json")).unwrap()).unwrap();
        Self { folder: folder.into(), ..expected }
    }

    pub async fn connect(&self, hosts: &[Address], token: &str) -> Result<Client> {
        let token = Credentials::read_token(&self.folder.join(format!("{token}.token")))?;
        let credentials = Some(Credentials::new(self.folder.join("certs").join(CA_FILE), token)?);
        let deadline = Some(Duration::from_secs(120));
        let settings =
            Settings { credentials, call_deadline: deadline, write_deadline: deadline, ..Default::default() };
        Client::connect_with(&Env::real().as_build(self.build.unwrap_or(Build::THIS)), hosts, settings).await
    }

    /// Checks all that is stored, goes on with all that was begun, and checks again.
    pub async fn check_and_go_on(&mut self, hosts: &[Address]) {
        self.check(hosts).await;
        let shop = self.connect(hosts, "shop").await.unwrap();
        self.commit_open_transactions(&shop).await;
        self.replay_named_writers(&shop).await;
        self.scale_and_write(&self.connect(hosts, "admin").await.unwrap()).await;
        self.finish_groups(&shop).await;
        self.check(hosts).await;
    }

    pub async fn check(&self, hosts: &[Address]) {
        let admin = self.connect(hosts, "admin").await.unwrap();
        let shop = self.connect(hosts, "shop").await.unwrap();
        assert_eq!(admin.cluster(), self.cluster);
        let streams = admin.streams().await.unwrap();
        assert!(streams.iter().map(|it| it.name.as_str()).eq(self.events.keys()), "{streams:?}");
        for (name, expected) in &self.events {
            let found = read(&admin.stream(name).await.unwrap(), Start::Head, None).await;
            assert!(found == *expected, "{name} has {:?}, not {:?}", briefly(&found), briefly(expected));
        }
        for before in &self.descriptions {
            let stream = admin.stream(before["summary"]["name"].as_str().unwrap()).await.unwrap();
            let (before, mut now) = (lasting_part(before.clone()), json!(stream.describe().await.unwrap()));
            if self.may_have_moved {
                leave_out_later_scales(&before, &mut now);
            }
            assert_kept(&before, &now);
        }
        self.check_saved_positions(&shop).await;
        for (txn, outcome) in &self.outcomes {
            assert_eq!(shop.outcome(*txn).await.as_ref(), Ok(outcome), "transaction {txn}");
        }

        assert_kept(&self.tokens, &json!(admin.tokens().await.unwrap()));
        assert_kept(&self.quotas, &json!(admin.quotas().await.unwrap()));
        let usage = admin.usage().await.unwrap().clients.remove(&ClientId::of(&"shop".parse().unwrap()));
        let charged = usage.unwrap().0.remove(&Resource::OpenTransactions);
        assert_eq!(charged.unwrap_or(0), self.open.len() as u64);
        assert!(matches!(self.connect(hosts, "revoked").await, Err(Error::Denied(_))));
        assert!(matches!(shop.stream("private").await, Err(Error::Denied(_))));
    }

    /// Whether a stream that no test scales has a segment in a container that the release did not have.
    pub async fn has_moved(&self, hosts: &[Address]) -> bool {
        let admin = self.connect(hosts, "admin").await.unwrap();
        for before in &self.descriptions {
            let stream = admin.stream(before["summary"]["name"].as_str().unwrap()).await.unwrap();
            let now = json!(stream.describe().await.unwrap());
            let is_new = |it: &Value| it["segment"]["container"].as_u64() >= before["containers"].as_u64();
            if now["segments"].as_array().unwrap().iter().any(is_new) {
                return true;
            }
        }
        false
    }

    async fn check_saved_positions(&self, shop: &Client) {
        for Saved { text, stream: name, before } in &self.saved {
            let stream = shop.stream(name).await.unwrap();
            let position = text.parse::<Token>().unwrap().position_in(stream.id(), stream.name()).unwrap();
            assert_eq!(read(&stream, Start::Head, Some(position.clone())).await, *before);
            let mut all = before.clone();
            for (key, rest) in read(&stream, Start::At(position), None).await {
                all.entry(key).or_default().extend(rest);
            }
            assert_eq!(all, self.events[name]);
        }
    }

    pub async fn delete_stream(&mut self, admin: &Client, name: &str) -> StreamId {
        let stream = admin.stream(name).await.unwrap();
        stream.delete().await.unwrap();
        self.events.remove(name);
        self.descriptions.retain(|it| it["summary"]["name"] != name);
        stream.id()
    }

    fn record(&mut self, stream: &str, key: &str, payload: impl ToString) {
        self.events.get_mut(stream).unwrap().entry(key.into()).or_default().push(payload.to_string());
    }

    async fn commit_open_transactions(&mut self, shop: &Client) {
        for OpenTransaction { txn, stream, events } in std::mem::take(&mut self.open) {
            assert_eq!(shop.outcome(txn).await, Ok(TxnStatus::Open));
            self.outcomes
                .push((txn, TxnStatus::Committed(shop.commit_expecting(txn, Some(1)).await.unwrap())));
            events.into_iter().for_each(|(key, payload)| self.record(&stream, &key, payload));
        }
    }

    /// Writes every used number again, with another key, and a new number after each.
    async fn replay_named_writers(&mut self, shop: &Client) {
        for NamedWriter { stream: name, generation, mut used, forgotten } in std::mem::take(&mut self.writers)
        {
            let stream = shop.stream(&name).await.unwrap();
            assert_eq!(
                stream.resume_writer("gone", GenerationInStream(stream.id(), forgotten)).await.err(),
                Some(Error::WriterForgotten)
            );
            let mut writer =
                stream.resume_writer("till", GenerationInStream(stream.id(), generation)).await.unwrap();
            used.sort_unstable();
            assert_eq!(writer.highest_stored(), used.last().copied().map(Sequence));
            for &number in &used {
                writer.write(Sequence(number), "again", "doubled").await.unwrap();
                writer.write(Sequence(number + 1), "again", number.to_string()).await.unwrap();
                self.record(&name, "again", number);
            }
            writer.flush().await.unwrap();
            let WriteCounts { stored, skipped, .. } = writer.counts();
            assert_eq!([stored, skipped], [used.len() as u64; 2], "{name}");
        }
    }

    async fn scale_and_write(&mut self, admin: &Client) {
        for name in Vec::from_iter(self.groups.iter().map(|group| group.source.clone())) {
            let stream = admin.stream(&name).await.unwrap();
            let epoch = stream.scale(ScalePlan::To(4)).await.unwrap().epoch;
            assert!(epoch == Epoch(3) || self.may_have_moved && epoch > Epoch(3), "{epoch:?}");
            self.descriptions.retain(|it| it["summary"]["name"] != name);
            let mut writer = stream.writer();
            for key in self.events[&name].clone().into_keys() {
                writer.write(&key, "after the upgrade").await.unwrap();
                self.record(&name, &key, "after the upgrade");
            }
            writer.flush().await.unwrap();
        }
    }

    /// Commits one more event for each of the stream's keys.
    pub async fn commit_to_every_key(&mut self, hosts: &[Address], name: &str, payload: &str) {
        let shop = self.connect(hosts, "shop").await.unwrap();
        let stream = shop.stream(name).await.unwrap();
        let mut transaction = shop.begin(Duration::from_secs(600)).await.unwrap();
        for key in Vec::from_iter(self.events[name].keys().cloned()) {
            transaction.write(&stream, &key, payload).await.unwrap();
            self.record(name, &key, payload);
        }
        transaction.commit().await.unwrap();
    }

    /// Takes the place of the member that died in each group. Its output then has each event of the source once.
    async fn finish_groups(&mut self, shop: &Client) {
        for Group { name, source, output } in &self.groups {
            let count = |stream: &String| self.events[stream].values().flatten().count();
            let options = WorkerOptions { name: Some("scorer".into()), ..Default::default() };
            let mut worker = shop.stream(source).await.unwrap().worker(name, options).await.unwrap();
            let (target, mut copied) = (shop.stream(output).await.unwrap(), count(output));
            while copied < count(source) {
                for event in worker.next_batch().await.unwrap() {
                    worker.write(&target, event.key(), event.payload()).await.unwrap();
                    copied += 1;
                }
            }
            worker.commit().await.unwrap();
            worker.leave().await.unwrap();
            self.events.insert(output.clone(), self.events[source].clone());
        }
    }
}

async fn read(stream: &Stream, from: Start, until: Option<Position>) -> Events {
    let until = Some(until.unwrap_or(stream.tail().await.unwrap()));
    let mut reader = stream.reader(ReadOptions { from, until, ..Default::default() }).await.unwrap();
    let (mut events, text) = (Events::new(), |bytes: &[u8]| String::from_utf8(bytes.into()).unwrap());
    while let Some(event) = reader.next_event().await.unwrap() {
        events.entry(text(event.key())).or_default().push(text(event.payload()));
    }
    events
}

fn briefly(events: &Events) -> Vec<String> {
    events
        .iter()
        .flat_map(|(key, payloads)| payloads.iter().map(move |it| format!("{key}: {it:.30}")))
        .collect()
}

/// A stream's description, without the sizes and rates that hosts report from time to time.
fn lasting_part(mut description: Value) -> Value {
    let summary = description["summary"].as_object_mut().unwrap();
    summary.retain(|field, _| !["bytes", "stored_bytes", "events_per_s"].contains(&field.as_str()));
    for segment in description["segments"].as_array_mut().unwrap() {
        if segment["sealed"].is_null() {
            segment.as_object_mut().unwrap().remove("length");
        }
    }
    description
}

/// Takes back what moves have changed, so that the release's own epochs and segments are still compared.
fn leave_out_later_scales(before: &Value, now: &mut Value) {
    let last_epoch = before["summary"]["epoch"].clone();
    let is_later = |epoch: &Value| epoch.as_u64() > last_epoch.as_u64();
    now["epochs"].as_array_mut().unwrap().truncate(before["epochs"].as_array().unwrap().len());
    (now["containers"], now["summary"]["epoch"]) = (before["containers"].clone(), last_epoch.clone());
    let segments = now["segments"].as_array_mut().unwrap();
    segments.retain(|it| !is_later(&it["created"]));
    segments.iter_mut().filter(|it| is_later(&it["sealed"])).for_each(|it| it["sealed"] = Value::Null);
}

/// All that the release said is still said. Today's answer may have more fields.
fn assert_kept(before: &Value, now: &Value) {
    match (before, now) {
        (Value::Object(fields), _) => {
            fields.iter().for_each(|(name, before)| assert_kept(before, &now[name]))
        }
        (Value::Array(before), Value::Array(now)) if before.len() == now.len() => {
            before.iter().zip(now).for_each(|(before, now)| assert_kept(before, now))
        }
        _ => assert_eq!(before, now),
    }
}
