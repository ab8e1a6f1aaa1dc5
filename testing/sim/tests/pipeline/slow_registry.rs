//! A slow registry delays each truncation, so a small log takes only a few megabytes a second. Stages must still catch up.

use std::cell::Cell;
use std::time::Duration;

use anabranch_client::{Client, ReadOptions, Result, Settings, Step, WorkerOptions};
use anabranch_sim::pipeline::Tuning;
use anabranch_world::{Impairment, World};
use fastrand::Rng;
use futures::future::join_all;

use crate::rig::{AGES, Rig, SECOND};

const STAGES: usize = 6;
const BACKLOG: u32 = 600;
const EVENT_BYTES: usize = 50_000;
/// The audit allows as long.
const CATCH_UP_WITHIN: Duration = Duration::from_secs(120);

/// As in the audit.
#[derive(Clone, Copy, PartialEq)]
enum Temper {
    Patient,
    /// Has a deadline for writes, and starts again after every other failed commit.
    Hasty,
    /// Is killed every few seconds.
    Mortal,
}

struct Copier<'a> {
    stage: usize,
    index: usize,
    temper: Temper,
    written: &'a Cell<u32>,
}

impl Copier<'_> {
    async fn run(self, rig: &Rig) {
        let (env, mut rng) = (rig.world.env(), Rng::with_seed((self.stage * 3 + self.index) as u64));
        loop {
            let deadline = Duration::from_millis(rng.u64(50..1500));
            let life = Duration::from_millis(rng.u64(200..4000) * if rng.u8(..8) == 0 { 4 } else { 1 });
            let write_deadline = (self.temper == Temper::Hasty).then_some(deadline);
            let client = rig.deployment.client_with(Settings { write_deadline, ..Settings::default() }).await;
            let life = if self.temper == Temper::Mortal { life } else { AGES };
            env.timeout(life, self.live(&client, &mut rng)).await;
            env.sleep(SECOND / 10).await;
        }
    }

    async fn live(&self, client: &Client, rng: &mut Rng) -> Result<()> {
        let name = format!("copy{}", self.stage);
        let (source, sink) = (client.stream("payments").await?, client.stream(&name).await?);
        let options = WorkerOptions {
            name: Some(format!("worker{}", self.index)),
            commit_every: Duration::from_millis(400),
            member_timeout: 4 * SECOND,
            transaction_timeout: 20 * SECOND,
            ..WorkerOptions::default()
        };
        let mut worker = source.worker(&name, options).await?;
        loop {
            match worker.step().await? {
                Step::Events(events) => {
                    for event in &events {
                        worker.write_event(&sink, event).await?;
                        self.written.set(self.written.get() + 1);
                    }
                }
                Step::Tick(_) => match worker.commit().await {
                    Err(error) if self.temper == Temper::Hasty && rng.bool() => return Err(error),
                    _ => {}
                },
            }
        }
    }
}

/// Each stage has one worker of each of these tempers, and copies the whole backlog.
fn require_stages_to_catch_up(tempers: [Temper; 3], registry_delay: Duration) {
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (24 << 20, 256 << 10);
        (tuning.host.containers, tuning.host.tier_after) = (1, 2 * SECOND);
        let (rig, mut sinks) = (Rig::start(&world, tuning, 4).await, Vec::new());
        rig.deployment.finish("writing", rig.write(BACKLOG, EVENT_BYTES)).await;
        for stage in 0..STAGES {
            let name = format!("copy{stage}");
            sinks.push(rig.client.create_stream(&name, 4, Default::default()).await.unwrap());
        }
        let late = Impairment { delay: registry_delay, ..Impairment::default() };
        let registry = world.node("registry");
        world.nodes().iter().filter(|to| **to != registry).for_each(|to| world.impair(&registry, to, late));

        let (written, read, began) = (&Cell::new(0), Cell::new(0), world.elapsed());
        let copiers = (0..STAGES).flat_map(|stage| {
            (0..3).map(move |index| Copier { stage, index, temper: tempers[index], written })
        });
        let readers = sinks.iter().map(async |sink| {
            let (mut reader, mut copies) = (sink.reader(ReadOptions::default()).await.unwrap(), 0);
            while copies < BACKLOG {
                let events = reader.next_batch().await.unwrap().unwrap().len() as u32;
                copies += events;
                read.set(read.get() + events);
            }
        });
        tokio::select! {
            biased;
            _ = join_all(readers) => {}
            _ = join_all(copiers.map(|copier| copier.run(&rig))) => {}
            () = world.sleep(CATCH_UP_WITHIN) => {}
        }
        let (written, read, wanted) = (written.get(), read.get(), BACKLOG * STAGES as u32);
        println!("in {:.1?}, {written} were written and {read} read", world.elapsed() - began);
        assert!(
            read >= wanted,
            "the stages did not catch up: they wrote {written}, and committed {read} of {wanted}"
        );
        assert_eq!(read, wanted);
        assert!(written < wanted * 5 / 2, "the stages wrote {written} to commit {wanted}");
    });
}

const LATE: Duration = Duration::from_millis(400);
const EVERY_TEMPER: [Temper; 3] = [Temper::Patient, Temper::Hasty, Temper::Mortal];

#[test]
fn patient_stages_catch_up_on_a_small_log_though_the_registry_is_slow() {
    require_stages_to_catch_up([Temper::Patient; 3], LATE);
}

#[test]
fn stages_with_short_deadlines_and_lives_catch_up_on_a_small_log() {
    require_stages_to_catch_up(EVERY_TEMPER, Duration::ZERO);
}

/// Half a megabyte then takes longer to store than many a worker's deadline or life.
#[test]
fn stages_with_short_deadlines_and_lives_catch_up_on_a_small_log_though_the_registry_is_slow() {
    require_stages_to_catch_up(EVERY_TEMPER, LATE);
}
