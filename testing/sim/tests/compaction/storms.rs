//! Passes run all the time during storms, beside scales, writers, transactions, readers and a stage.
//!
//! Each key has one author, who numbers its events. Whatever a reader gets of a key must have been written, must rise, and
//! must end with the key's last event. A transaction gives all its author's keys one number, so a torn one shows.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use anabranch_client::{
    Client, Error, ErrorKind, Event, EventId, Grant, NewEvent, Principal, ReadOptions, Result, Right,
    ScalePlan, Secret, Settings, Start, StoredEvent, Stream, Timestamp, WorkerOptions,
};
use anabranch_sim::{Chance, Credential, Storm};
use anabranch_world::World;
use fastrand::Rng;

use crate::compaction::table::*;
use crate::rig::{AGES, Rig, SECOND};

const TRANSACTED_KEYS: usize = 7;

struct Scene {
    rig: Rig,
    token: Option<Secret>,
    drops_tombstones: bool,
    is_over: Cell<bool>,
    /// Each key's events, each of which has been acknowledged.
    saved: RefCell<BTreeMap<String, Vec<Event>>>,
    /// All that was read, with no refusal in between.
    readings: RefCell<Vec<Vec<StoredEvent>>>,
}

/// Its number is its time.
fn event(key: &str, number: u64, deletes: bool) -> Event {
    let payload = format!("<{key} is {number}>");
    let payload = (!deletes).then_some(payload.as_bytes());
    NewEvent { key: key.as_bytes(), payload, headers: &[], time: Timestamp(number) }
        .encode(&mut Default::default())
        .unwrap()
}

fn numbers(events: &[StoredEvent]) -> BTreeMap<String, Timestamp> {
    events.iter().map(|event| (text(event.key()), event.time())).collect()
}

impl Scene {
    async fn connect(&self, node: &str) -> (Client, Stream) {
        let settings = Settings { call_deadline: None, ..Settings::default() };
        let env = self.rig.world.node(node).env().with_tls(self.token.as_ref().map(Credential::bearer));
        let client =
            Client::connect_with(&env, &self.rig.deployment.host_addresses(), settings).await.unwrap();
        let stream = client.stream("payments").await.unwrap();
        (client, stream)
    }

    async fn goes_on_after_a_rest(&self, rng: &mut Rng) -> bool {
        self.rig.world.sleep(ms(rng.pick(&[0, 20, 20, 300, 2000]))).await;
        !self.is_over.get()
    }

    fn note_saved(&self, events: Vec<Event>) {
        events.into_iter().for_each(|it| self.saved.borrow_mut().entry(text(it.key())).or_default().push(it));
    }

    fn require_explained(&self, error: &Error) {
        assert!(self.drops_tombstones && matches!(error, Error::Truncated { .. }), "{error}");
    }

    async fn write(&self, mut rng: Rng) {
        let (_client, stream) = self.connect("terminal").await;
        let (mut writer, mut number) = (stream.writer(), 0);
        while self.goes_on_after_a_rest(&mut rng).await {
            let mut events = Vec::new();
            for _ in 0..rng.u8(1..12) {
                number += 1;
                let keys = rng.pick(&[5, 60]);
                events.push(event(&format!("key-{}", rng.u8(..keys)), number, rng.one_in(4)));
                writer.write_event(events[events.len() - 1].clone()).await.unwrap();
            }
            writer.flush().await.unwrap();
            self.note_saved(events);
        }
    }

    async fn transact(&self, mut rng: Rng) {
        let ((client, stream), mut number) = (self.connect("transactor").await, 0);
        while self.goes_on_after_a_rest(&mut rng).await {
            number += 1;
            let events =
                Vec::from_iter((0..TRANSACTED_KEYS).map(|key| event(&format!("txn-{key}"), number, false)));
            let mut transaction = client.begin(8 * SECOND).await.unwrap();
            let mut answer: Result<_> = async {
                for event in &events {
                    transaction.write_event(&stream, event).await?;
                }
                transaction.flush().await?;
                self.rig.world.sleep(ms(rng.pick(&[0, 0, 3000]))).await;
                transaction.commit().await
            }
            .await;
            while answer.as_ref().is_err_and(|error| error.kind() != ErrorKind::Refused) {
                answer = transaction.commit().await;
            }
            match answer {
                Ok(_) => self.note_saved(events),
                Err(error) => assert!(matches!(error, Error::Aborted { .. }), "{error}"),
            }
        }
    }

    /// Reads a few events at a time, each time from a saved position. Gives all that it has, and where to go on.
    async fn follow(&self, mut rng: Rng) -> (Vec<StoredEvent>, Start) {
        let ((_client, stream), mut events, mut from) =
            (self.connect("follower").await, Vec::new(), Start::Head);
        while self.goes_on_after_a_rest(&mut rng).await {
            let mut reader = stream.reader(ReadOptions { from, ..Default::default() }).await.unwrap();
            let mut starts_again = rng.one_in(15);
            for _ in 0..rng.pick(&[1, 10, 100]) {
                match self.rig.world.env().timeout(ms(300), reader.next_event()).await {
                    Some(Ok(event)) => events.extend(event),
                    Some(Err(error)) => {
                        self.require_explained(&error);
                        starts_again = true;
                    }
                    None => break,
                }
            }
            from = Start::At(reader.position());
            if starts_again {
                self.readings.borrow_mut().push(std::mem::take(&mut events));
                from = Start::Head;
            }
        }
        (events, from)
    }

    async fn take_snapshots(&self, mut rng: Rng) {
        let (_client, stream) = self.connect("reporter").await;
        while self.goes_on_after_a_rest(&mut rng).await {
            let saved = self.saved.borrow().clone();
            let until = Some(stream.tail().await.unwrap());
            self.rig.world.sleep(ms(rng.pick(&[0, 2000]))).await;
            let events = match read(
                &stream,
                ReadOptions { until, until_or_later: true, ..Default::default() },
            )
            .await
            {
                Ok((events, _)) => events,
                Err(error) => {
                    self.require_explained(&error);
                    continue;
                }
            };
            let found = numbers(&events);
            for (key, events) in &saved {
                let may_be_gone = self.drops_tombstones && key.starts_with("key");
                let is_fresh =
                    found.get(key).map_or(may_be_gone, |found| *found >= events[events.len() - 1].time());
                assert!(is_fresh, "a snapshot has {:?} for {key}", found.get(key));
            }
            let is_whole =
                (0..TRANSACTED_KEYS).all(|key| found.get(&format!("txn-{key}")) == found.get("txn-0"));
            assert!(is_whole, "a snapshot has part of a transaction: {found:?}");
            self.readings.borrow_mut().push(events);
        }
    }

    /// It starts late and is slow, so it commits positions in the base.
    async fn copy(&self, sink: &Stream) -> ! {
        self.rig.world.sleep(6 * SECOND).await;
        let options = WorkerOptions {
            commit_every: ms(200),
            max_batch_events: 3,
            idle_commit_every: SECOND,
            ..Default::default()
        };
        loop {
            let Err(error): Result<()> = async {
                let mut worker = self.rig.stream.worker("copier", options.clone()).await?;
                loop {
                    for event in &worker.next_batch().await? {
                        worker.write_event(sink, event).await?;
                        self.rig.world.sleep(ms(30)).await;
                    }
                }
            }
            .await
            else {
                unreachable!()
            };
            let is_explained = matches!(error, Error::Aborted { .. } | Error::Replaced { .. });
            assert!(is_explained || error.kind() != ErrorKind::Refused, "{error}");
        }
    }

    async fn scale(&self, mut rng: Rng) {
        while !self.is_over.get() {
            _ = self.rig.stream.scale(ScalePlan::To(rng.u32(1..8))).await;
            self.rig.world.sleep(rng.span(3 * SECOND)).await;
        }
    }

    async fn storm(&self) {
        self.rig.world.sleep(5 * SECOND).await;
        Storm::named(&self.rig.world, "compaction").run(&self.rig.deployment.cluster).await;
        self.rig.world.sleep(12 * SECOND).await;
        self.is_over.set(true);
    }

    /// Each event was saved, and is later than the last of its key.
    fn require_in_order(&self, events: &[StoredEvent]) {
        let (saved, mut last) = (self.saved.borrow(), BTreeMap::new());
        for event in events {
            let key = text(event.key());
            let is_same = |it: &Event| {
                (it.time(), it.payload(), it.is_tombstone())
                    == (event.time(), event.payload(), event.is_tombstone())
            };
            assert!(saved[&key].iter().any(is_same), "{event:?} was never saved");
            assert!(
                last.insert(key, event.time()) < Some(event.time()),
                "{event:?} is repeated or out of order"
            );
        }
    }

    async fn judge(&self, (mut followed, from): (Vec<StoredEvent>, Start), sink: &Stream) {
        let Rig { stream, deployment, .. } = &self.rig;
        let last =
            Vec::from_iter(self.saved.borrow().values().map(|events| events[events.len() - 1].clone()));
        let live = last.iter().filter(|it| !it.is_tombstone());
        let wanted = BTreeMap::from_iter(live.map(|it| (text(it.key()), text(it.payload()))));
        match read(stream, ReadOptions { from, ..Default::default() }).await {
            Ok((rest, _)) => {
                followed.extend(rest);
                assert_eq!(table(&followed), wanted, "the follower's table");
            }
            Err(error) => self.require_explained(&error),
        }
        let has_caught_up = async || {
            let (copied, _) = read(sink, Default::default()).await.unwrap();
            self.require_in_order(&copied);
            (table(&copied) == wanted).then_some(()).ok_or("the stage's table differs".into())
        };
        deployment.require("the stage", has_caught_up).await;
        let has_settled = async || {
            let (events, _) = read(stream, Default::default()).await.map_err(|error| error.to_string())?;
            assert_eq!(table(&events), wanted);
            let least = if self.drops_tombstones { wanted.len() } else { last.len() };
            if events.len() == least {
                Ok(events)
            } else {
                Err(format!("{} events for {least} keys", events.len()))
            }
        };
        let settled = deployment.require("one event for each key", has_settled).await;
        let mut ids = BTreeMap::<_, (EventId, _)>::new();
        for events in self.readings.take().into_iter().chain([followed, settled]) {
            self.require_in_order(&events);
            for event in events {
                let first =
                    *ids.entry((text(event.key()), event.time())).or_insert((event.id(), event.commit));
                assert_eq!(first, (event.id(), event.commit));
            }
        }
    }
}

async fn run(world: &World) {
    let (mut rng, mut tuning) = (world.rng_for("scene"), hasty());
    (tuning.hosts, tuning.host.page_extents) = (rng.usize(1..=3), 2);
    (tuning.host.log.replay_bytes, tuning.controller.log.replay_bytes) = (16 << 10, 16 << 10);
    tuning.controller.retention_patience = ms(rng.pick(&[0, 3000]));
    let drops_tombstones = rng.bool();
    let rig = start(world, tuning, if drops_tombstones { SECOND } else { AGES }).await;
    if rng.bool() {
        add_compactors(&rig, "rival", 4);
    }
    let (sink, mut token) = (rig.client.create_stream("copy", 2, Default::default()).await.unwrap(), None);
    if world.env().is_secure() {
        let grants =
            [Right::Read, Right::Write].map(|right| Grant { right, prefix: "payments".into() }).into();
        token = Some(
            rig.client.create_token(Principal { client: "till".parse().unwrap(), grants }).await.unwrap(),
        );
    }
    let (is_over, saved, readings) = Default::default();
    let scene = Scene { rig, token, drops_tombstones, is_over, saved, readings };
    let work = async {
        let (followed, ..) = futures::join!(
            scene.follow(rng.fork()),
            scene.storm(),
            scene.scale(rng.fork()),
            scene.write(rng.fork()),
            scene.transact(rng.fork()),
            scene.take_snapshots(rng.fork()),
        );
        scene.judge(followed, &sink).await;
    };
    let env = world.env();
    tokio::select! {
        biased;
        done = env.timeout(600 * SECOND, work) => done.expect("no end in 10 minutes"),
        never = scene.copy(&sink) => never,
    }
}

/// Every third cluster is secure. For more: `SEEDS=100..2000 cargo test -p anabranch-sim --test sim storms`.
#[test]
fn every_reader_ends_with_the_right_table_while_passes_run_in_storms() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..12".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        World::run(seed, async |world| {
            if seed % 3 == 2 {
                world.set_tls(Credential::node());
            }
            run(&world).await;
            assert!(world.count("compaction_pass_begun") > 1 && world.count("client_entered_base") > 1);
        });
    }
}
