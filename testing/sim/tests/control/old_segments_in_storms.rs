//! Segments are forgotten at once, in a storm, while clients that are often idle or cut off come back to them.
//!
//! Retention waits for a stage, which copies the stream to one that keeps everything. So the copy shows every event that
//! was ever stored, though the stream itself is emptied as fast as it can be.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use anabranch_client::{
    Client, Error, ErrorKind, ReadOptions, Result, Retention, ScalePlan, Settings, Start, Stream,
    StreamSettings, WorkerOptions,
};
use anabranch_controller::SegmentMemory;
use anabranch_model::{Event, Grant, Principal, Right, Secret, Sequence};
use anabranch_sim::{Chance, Credential, Storm};
use anabranch_world::World;
use fastrand::Rng;

use crate::control::trial::*;
use crate::rig::{AGES, Rig, SECOND};

/// For each key, the numbers of its events in order.
type Numbers = BTreeMap<String, Vec<u64>>;

fn add(numbers: &mut Numbers, event: &Event) {
    let text = |bytes| str::from_utf8(bytes).unwrap();
    numbers.entry(text(event.key()).into()).or_default().push(text(event.payload()).parse().unwrap());
}

fn key(author: &str, number: u64) -> String {
    format!("{author}-{}", number % 7)
}

struct Scene {
    rig: Rig,
    /// In a secure cluster.
    token: Option<Secret>,
    is_over: Cell<bool>,
    /// What must be in the copy.
    written: RefCell<Numbers>,
}

impl Scene {
    async fn connect(&self, node: &str, rng: &mut Rng) -> (Client, Stream) {
        let hosts = Vec::from_iter(self.rig.deployment.hosts().iter().map(|host| host.node.address(7400)));
        let (write_deadline, call_deadline, datagrams) = (None, None, rng.bool());
        let settings = Settings { write_deadline, call_deadline, datagrams, ..Settings::default() };
        let env = self.rig.world.node(node).env();
        let env = if self.token.is_some() {
            env.with_tls(self.token.as_ref().map(Credential::bearer))
        } else {
            env
        };
        let client = Client::connect_with(&env, &hosts, settings).await.unwrap();
        let stream = client.stream("payments").await.unwrap();
        (client, stream)
    }

    /// Now and then for long enough that every segment which the client knows is forgotten.
    async fn goes_on_after_a_rest(&self, rng: &mut Rng) -> bool {
        self.rig.world.sleep(ms(rng.pick(&[0, 0, 20, 300, 4000]))).await;
        !self.is_over.get()
    }

    fn note_written(&self, author: &str, number: u64) {
        self.written.borrow_mut().entry(key(author, number)).or_default().push(number);
    }

    /// Requests arrive at first, and their answers do not.
    async fn cut_off(&self, node: &str, mut rng: Rng) {
        let (world, node, hosts) = (&self.rig.world, self.rig.world.node(node), self.rig.deployment.hosts());
        while self.goes_on_after_a_rest(&mut rng).await {
            world.sleep(rng.span(6 * SECOND)).await;
            hosts.iter().for_each(|host| world.cut_one_way(&host.node, &node));
            world.sleep(ms(400)).await;
            hosts.iter().for_each(|host| world.cut(&host.node, &node));
            world.sleep(rng.span(5 * SECOND)).await;
            hosts.iter().for_each(|host| world.mend(&host.node, &node));
        }
    }

    async fn write_anonymously(&self, author: &str, mut rng: Rng) {
        let (_client, stream) = self.connect(author, &mut rng).await;
        let (mut writer, mut number) = (stream.writer(), 0);
        while self.goes_on_after_a_rest(&mut rng).await {
            for _ in 0..rng.u8(1..10) {
                number += 1;
                writer.write(key(author, number), number.to_string()).await.unwrap();
                self.note_written(author, number);
            }
        }
        writer.flush().await.unwrap();
    }

    /// It is often dropped with events in flight, and then replays its outbox from the start. Its numbers are irregular.
    async fn write_by_name(&self, author: &str, mut rng: Rng) {
        let ((_client, stream), mut outbox) = (self.connect(author, &mut rng).await, 0);
        loop {
            let (mut writer, mut sent) = (stream.named_writer(author).await.unwrap(), 0);
            for _ in 0..rng.u8(1..8) {
                let is_last = !self.goes_on_after_a_rest(&mut rng).await;
                for _ in 0..rng.u8(1..10) {
                    outbox += 1;
                    self.note_written(author, outbox);
                }
                for number in std::mem::replace(&mut sent, outbox) + 1..=outbox {
                    writer
                        .write(Sequence(number * number), key(author, number), number.to_string())
                        .await
                        .unwrap();
                }
                if is_last {
                    return writer.flush().await.unwrap();
                }
            }
            self.rig.world.sleep(rng.span(ms(30))).await;
        }
    }

    async fn transact(&self, author: &str, mut rng: Rng) {
        let ((client, stream), mut first) = (self.connect(author, &mut rng).await, 0);
        while self.goes_on_after_a_rest(&mut rng).await {
            let (numbers, mut transaction) = (first..first + 9, client.begin(8 * SECOND).await.unwrap());
            first = numbers.end;
            let mut answer: Result<_> = async {
                for number in numbers.clone() {
                    transaction.write(&stream, key(author, number), number.to_string()).await?;
                }
                self.rig.world.sleep(ms(rng.pick(&[0, 0, 1000]))).await;
                transaction.commit().await
            }
            .await;
            while answer.as_ref().is_err_and(|error| error.kind() != ErrorKind::Refused) {
                answer = transaction.commit().await;
            }
            match answer {
                Ok(_) => numbers.for_each(|number| self.note_written(author, number)),
                Err(error) => assert!(matches!(error, Error::Aborted { .. }), "{error}"),
            }
        }
    }

    /// Gives each stretch that it has read without being told of a truncation.
    async fn read(&self, mut rng: Rng) -> Vec<Numbers> {
        let ((_client, stream), mut stretches) = (self.connect("reader", &mut rng).await, Vec::new());
        let mut saved = None;
        while self.goes_on_after_a_rest(&mut rng).await {
            if saved.is_none() {
                stretches.push(Numbers::new());
            }
            let options =
                ReadOptions { from: saved.take().map_or(Start::Head, Start::At), ..Default::default() };
            let read: Result<_> = async {
                let mut reader = stream.reader(options).await?;
                while let Some(batch) = self.rig.world.env().timeout(ms(100), reader.next_batch()).await {
                    batch?.unwrap().iter().for_each(|event| add(stretches.last_mut().unwrap(), event));
                }
                Ok(reader.position())
            }
            .await;
            assert!(matches!(read, Ok(_) | Err(Error::Truncated { .. })), "{read:?}");
            saved = read.ok();
        }
        stretches
    }

    async fn copy(&self, sink: &Stream) -> ! {
        let options = WorkerOptions { commit_every: ms(200), ..Default::default() };
        loop {
            let Err(error): Result<()> = async {
                let mut worker = self.rig.stream.worker("copier", options.clone()).await?;
                loop {
                    for event in &worker.next_batch().await? {
                        worker.write(sink, event.key(), event.payload()).await?;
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
            self.rig.world.sleep(rng.span(SECOND)).await;
        }
    }

    async fn storms(&self, mut rng: Rng) {
        self.rig.world.sleep(8 * SECOND).await;
        Storm::draw(&mut rng).run(&self.rig.deployment.cluster).await;
        self.rig.world.sleep(15 * SECOND).await;
        self.is_over.set(true);
    }
}

async fn read_all(stream: &Stream) -> Result<Numbers> {
    let options = ReadOptions { until: Some(stream.tail().await?), ..Default::default() };
    let (mut reader, mut numbers) = (stream.reader(options).await?, Numbers::new());
    while let Some(batch) = reader.next_batch().await? {
        batch.iter().for_each(|event| add(&mut numbers, event));
    }
    Ok(numbers)
}

async fn set_the_scene(world: &World, rng: &mut Rng) -> (Scene, Stream) {
    let mut tuning = sized(rng.usize(1..=3), 3);
    let controller = &mut tuning.controller;
    controller.segment_memory = SegmentMemory { usual: Duration::ZERO, least: Duration::ZERO };
    (controller.retention_interval, controller.retention_patience) = (ms(200), AGES);
    (tuning.host.log.replay_bytes, controller.log.replay_bytes) = (16 << 10, 16 << 10);
    (tuning.host.tier_after, tuning.host.page_extents) = (ms(rng.pick(&[300, 10_000])), 2);
    let rig = Rig::start(world, tuning, 2).await;
    let sink = rig.client.create_stream("copy", 2, Default::default()).await.unwrap();
    rig.stream.worker("copier", WorkerOptions::default()).await.unwrap().leave().await.unwrap();
    let retention = Retention { age: Some(Duration::ZERO), bytes: None };
    rig.stream.configure(StreamSettings { retention, autoscale: None }).await.unwrap();
    let mut token = None;
    if world.env().is_secure() {
        let grants =
            [Right::Read, Right::Write].map(|right| Grant { right, prefix: "payments".into() }).into();
        token = Some(
            rig.client.create_token(Principal { client: "till".parse().unwrap(), grants }).await.unwrap(),
        );
    }
    (Scene { rig, token, is_over: Cell::new(false), written: RefCell::default() }, sink)
}

async fn run(world: &World) {
    let (env, mut rng) = (world.env(), world.rng());
    let (scene, sink) = set_the_scene(world, &mut rng).await;
    let work = async {
        let (stretches, ..) = futures::join!(
            scene.read(rng.fork()),
            scene.storms(rng.fork()),
            scene.scale(rng.fork()),
            scene.write_anonymously("terminal", rng.fork()),
            scene.write_anonymously("remote-terminal", rng.fork()),
            scene.cut_off("remote-terminal", rng.fork()),
            scene.write_by_name("outbox", rng.fork()),
            scene.write_by_name("remote-outbox", rng.fork()),
            scene.cut_off("remote-outbox", rng.fork()),
            scene.transact("transactor", rng.fork()),
            scene.cut_off("transactor", rng.fork()),
            scene.cut_off("reader", rng.fork()),
        );
        let end = scene.rig.stream.tail().await.unwrap();
        // The head passes an event only after a cut, and its removal waits for the stage.
        while scene.rig.stream.head().await.unwrap() != end
            || scene.rig.client.group("copier").await.unwrap().lag_bytes > 0
        {
            world.sleep(SECOND).await;
        }
        world.sleep(5 * SECOND).await;
        (stretches, read_all(&sink).await.unwrap())
    };
    let (stretches, copied) = tokio::select! {
        biased;
        done = env.timeout(TEN_MINUTES, work) => done.expect("no end in 10 minutes"),
        never = scene.copy(&sink) => never,
    };
    let written = scene.written.take();
    assert!(copied.keys().eq(written.keys()));
    for (key, numbers) in &written {
        assert_eq!(&copied[key], numbers, "of key {key}");
    }
    for (key, read) in stretches.iter().flatten() {
        assert!(written[key].windows(read.len()).any(|it| it == read), "{read:?} were read of key {key}");
    }
}

/// From seed 10 on, every other cluster is secure. For more: `SEEDS=100..2000 cargo test -p anabranch-sim --test sim in_storms`.
#[test]
fn no_event_is_lost_repeated_or_reordered_while_segments_are_forgotten_in_storms() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..13".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let mut counts = BTreeMap::<_, u64>::new();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        World::run(seed, async |world| {
            if seed >= 10 && seed % 2 == 0 {
                world.set_tls(Credential::node());
            }
            run(&world).await;
            world.counts().into_iter().for_each(|(event, count)| *counts.entry(event).or_default() += count);
        });
    }
    counts.retain(|event, _| event.contains("forgotten_segment"));
    println!("{counts:?}");
    assert!(counts.contains_key("client_wrote_to_forgotten_segment"));
}
