//! Terminals, a stage and readers. Each is a client of its own, so each has to find out about a fault by itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anabranch_client::{Client, ReadOptions, Settings, Step, Stream, WorkerOptions};
use anabranch_model::{Address, Error};
use anabranch_platform::{Env, Task};
use anabranch_sim::pipeline::{Draft, EventId, History};
use anabranch_world::World;
use parking_lot::Mutex;

use super::waits::{Kind, WaitId, Waits};
use crate::rig::Rig;

pub const SINK: &str = "scored";
pub const COMMIT_EVERY: Duration = Duration::from_millis(500);
/// One event in four is this large, and the others are small.
pub const LARGE_BYTES: usize = 2000;
const SMALL_BYTES: usize = 100;
const TERMINALS: u32 = 16;
const LONGEST_GAP_US: u64 = 150_000;
const WORKERS: u32 = 5;
const KEYS: u32 = 128;

pub struct Load {
    pub waits: Waits,
    world: World,
    history: History,
    hosts: Vec<Address>,
    source: String,
    /// What ends when each event is read.
    awaited: Mutex<BTreeMap<EventId, WaitId>>,
    /// What ends when the stage's output for each event is read.
    awaited_outputs: Mutex<BTreeMap<EventId, WaitId>>,
    has_stopped: AtomicBool,
}

impl Load {
    pub fn start(rig: &Rig) -> (Arc<Self>, Vec<Task>) {
        let load = Arc::new(Self {
            waits: Waits::new(&rig.world),
            world: rig.world.clone(),
            history: rig.history.clone(),
            hosts: rig.deployment.host_addresses(),
            source: rig.stream.name().to_string(),
            awaited: Mutex::default(),
            awaited_outputs: Mutex::default(),
            has_stopped: AtomicBool::new(false),
        });
        let env = rig.world.node("clients").env();
        let mut tasks = Vec::new();
        tasks.extend((0..TERMINALS).map(|number| env.spawn(load.clone().write(env.clone(), number))));
        tasks.extend((0..WORKERS).map(|number| env.spawn(load.clone().work(env.clone(), number))));
        tasks.extend([&load.source, SINK].map(|name| env.spawn(load.clone().read(env.clone(), name.into()))));
        (load, tasks)
    }

    pub fn stop_writing(&self) {
        self.has_stopped.store(true, Relaxed);
    }

    async fn connect(&self, env: &Env, datagrams: bool) -> Client {
        let settings = Settings { datagrams, call_deadline: None, ..Settings::default() };
        Client::connect_with(env, &self.hosts, settings).await.unwrap()
    }

    async fn write(self: Arc<Self>, env: Env, number: u32) {
        let kind = if number.is_multiple_of(2) { Kind::Write } else { Kind::WriteByConnection };
        let stream = self.connect(&env, kind == Kind::Write).await.stream(&self.source).await.unwrap();
        let (mut writer, author, mut rng) = (stream.writer(), self.history.new_author(), self.world.rng());
        while !self.has_stopped.load(Relaxed) {
            let filler_bytes = if rng.u8(..4) == 0 { LARGE_BYTES } else { SMALL_BYTES };
            let Draft { id, key, payload } =
                self.history.draft(author, &stream, rng.u32(..KEYS), filler_bytes);
            self.awaited.lock().insert(id, self.waits.begin(Kind::Read));
            self.awaited_outputs.lock().insert(id, self.waits.begin(Kind::StageOutput));
            let (wait, load) = (self.waits.begin(kind), self.clone());
            let ack = writer.write(key, payload).await.unwrap();
            let settle = async move {
                let answer = ack.await;
                load.history.settle(id, &answer);
                answer.expect("a writer never gives up");
                load.waits.end(wait);
            };
            env.spawn(settle).detach();
            env.sleep(Duration::from_micros(rng.u64(..LONGEST_GAP_US))).await;
        }
    }

    /// The workers' ticks are spread out, so that a commit is never far off.
    async fn work(self: Arc<Self>, env: Env, number: u32) {
        let client = self.connect(&env, true).await;
        let (source, sink) = (client.stream(&self.source).await.unwrap(), client.stream(SINK).await.unwrap());
        let options = WorkerOptions {
            name: Some(format!("worker-{number}")),
            commit_every: COMMIT_EVERY,
            origin: Some(env.wall_clock() + COMMIT_EVERY * number / WORKERS),
            ..WorkerOptions::default()
        };
        loop {
            match self.work_until_replaced(&source, &sink, options.clone()).await {
                Error::Replaced { .. } => {}
                error => panic!("a worker failed: {error}"),
            }
        }
    }

    async fn work_until_replaced(&self, source: &Stream, sink: &Stream, options: WorkerOptions) -> Error {
        let (history, mut worker) = (&self.history, source.worker(SINK, options).await.unwrap());
        let mut author = history.new_author();
        loop {
            let events = match worker.step().await {
                Ok(Step::Events(events)) => events,
                Ok(_) => {
                    let (txn, wait) =
                        (worker.transaction().map(|it| it.id()), self.waits.begin(Kind::Commit));
                    txn.inspect(|&txn| history.ask_to_commit(txn));
                    let answer = worker.commit().await;
                    self.waits.end(wait);
                    txn.zip(answer.clone().transpose()).inspect(|(txn, answer)| history.end(*txn, answer));
                    match answer {
                        Ok(_) => {}
                        // What it wrote is rightly missing before what it writes next.
                        Err(Error::Aborted { .. }) => author = history.new_author(),
                        Err(error) => return error,
                    }
                    continue;
                }
                Err(error) => return error,
            };
            for event in events {
                let input = history.see(source.id(), &event);
                let key = (u32::from_le_bytes(event.key().try_into().unwrap()) * 5 + 3) % KEYS;
                let Draft { id, key, payload } = history.draft_hidden(author, sink, key, SMALL_BYTES);
                self.awaited.lock().insert(id, self.awaited_outputs.lock()[&input]);
                if let Err(error) = worker.write(sink, key, payload).await {
                    return error;
                }
                worker.transaction().inspect(|it| history.enlist(id, it.id(), Some(input)));
            }
        }
    }

    async fn read(self: Arc<Self>, env: Env, name: String) {
        let stream = self.connect(&env, true).await.stream(&name).await.unwrap();
        let mut reader = stream.reader(ReadOptions::default()).await.unwrap();
        let reading = self.history.begin_reading(reader.position());
        while let Some(events) = reader.next_batch().await.unwrap() {
            self.history.note_read(reading, &events, reader.position());
            for event in &events {
                self.waits.end(self.awaited.lock()[&self.history.see(stream.id(), event)]);
            }
        }
    }
}
