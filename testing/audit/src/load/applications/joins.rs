//! A stage that joins two streams in its keyed state, and puts each pair out when a timer fires. Its commits are so short
//! that they overlap. A clerk writes each key once to each stream, and must get each pair once.

use std::collections::BTreeSet;
use std::time::Duration;

use anabranch_client::{
    Batch, Position, Result, ScalePlan, Sequence, Step, StoredEvent, Stream, Timestamp, Worker, WorkerOptions,
};

use super::balances::{name, read_on};
use super::open;
use crate::load::actor::{Actor, Life};
use crate::record::Rule;

const GROUP: &str = "pairs";
const KEYS_IN_A_ROUND: u64 = 20;

/// The two sources, and the output.
async fn streams(life: &Life) -> Result<[Stream; 3]> {
    let own = async |stream| life.client.stream(open(life, &name(life, stream)).await?.name().as_str()).await;
    Ok([own("left").await?, own("right").await?, own(GROUP).await?])
}

pub struct Joiner;

impl Actor for Joiner {
    fn name(&self) -> String {
        "joiner".into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let [left, right, output] = streams(life).await?;
        let options = WorkerOptions {
            name: Some(format!("joiner-{:?}", life.temper)),
            commit_every: Duration::from_millis(life.rng.u64(5..40)),
            member_timeout: Duration::from_secs(3),
            transaction_timeout: Duration::from_secs(20),
            ..WorkerOptions::default()
        };
        let mut worker = life.client.worker(&name(life, GROUP), &[&left, &right], options).await?;
        loop {
            let began = life.now();
            match worker.step().await? {
                Step::Events(batch) => join(life, &mut worker, &batch, &output).await?,
                Step::Tick(_) if life.one_in(60) => worker.abort().await?,
                Step::Tick(_) if life.one_in(400) => return worker.leave().await,
                // The worker recovers by itself, or its next step fails.
                Step::Tick(_) if worker.start_commit().await.is_err() => life.pause(0..50).await,
                Step::Tick(_) => {}
            }
            life.progressed(began);
        }
    }
}

async fn join(life: &mut Life, worker: &mut Worker, batch: &Batch, output: &Stream) -> Result<()> {
    for event in batch {
        let mut sides = worker.state().get(event.key())?.map_or_else(Vec::new, |it| it.to_vec());
        sides.extend(event.payload());
        sides.sort_unstable();
        worker.state().put(event.key(), &sides)?;
        if sides.len() > 1 {
            let time = Timestamp(worker.state().now().0 + life.rng.u64(..300_000));
            worker.state().set_timer(event.key(), time)?;
        }
    }
    for timer in batch.timers() {
        let sides = worker.state().get(&timer.key)?.unwrap_or_default();
        worker.state().delete(&timer.key)?;
        worker.write(output, &timer.key, sides).await?;
    }
    Ok(())
}

#[derive(Default)]
pub struct Clerk {
    /// The keys up to this one have come out.
    done: u64,
    /// Those of the present round that have.
    joined: BTreeSet<Vec<u8>>,
    read_to: Option<Position>,
}

impl Actor for Clerk {
    fn name(&self) -> String {
        "clerk, who awaits a timer for each pair".into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let [left, right, output] = streams(life).await?;
        let mut writers =
            [("l", left.named_writer("clerk").await?), ("r", right.named_writer("clerk").await?)];
        loop {
            let (began, keys) = (life.now(), self.done + 1..=self.done + KEYS_IN_A_ROUND);
            life.rng.shuffle(&mut writers);
            for (side, writer) in &mut writers {
                for key in keys.clone() {
                    writer.write(Sequence(key), key.to_string(), *side).await?;
                    life.pause(0..10).await;
                }
                writer.flush().await?;
            }
            let due = BTreeSet::from_iter(keys.clone().map(|key| key.to_string().into_bytes()));
            while !due.is_subset(&self.joined) {
                life.pause(50..200).await;
                let judge = |pair: &StoredEvent| {
                    let is_due = due.contains(pair.key()) && self.joined.insert(pair.key().into());
                    let what = format!("whether pair {} was due, and its sides,", pair.key().escape_ascii());
                    let found = (is_due, &*String::from_utf8_lossy(pair.payload()));
                    life.shared.recorder.compare(Rule::Timers, &what, (true, "lr"), found);
                };
                read_on(&output, &mut self.read_to, &output.tail().await?, judge).await?;
            }
            (self.done, self.joined) = (*keys.end(), BTreeSet::new());
            let key = life.rng.u64(1..=self.done).to_string();
            let left_over = life.client.state_of(&name(life, GROUP), &key).await?;
            life.shared.recorder.compare(Rule::Timers, &format!("the state of pair {key}"), None, left_over);
            life.progressed(began);
            if life.one_in(6) {
                [&left, &right][life.rng.usize(..2)].scale(ScalePlan::To(life.rng.u32(1..6))).await?;
            }
        }
    }
}
