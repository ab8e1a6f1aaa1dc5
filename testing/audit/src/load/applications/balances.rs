//! A stage that keeps a balance for each account in its keyed state, and an accountant who works every one out again.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use anabranch_client::{
    Batch, CommitMode, Position, ReadOptions, Result, ScalePlan, Start, Step, StoredEvent, Stream, Worker,
    WorkerOptions,
};

use super::open;
use crate::load::actor::{Actor, Life, Temper};
use crate::record::{Fact, Rule};

pub const ACCOUNTS: u32 = 200;
const MEMBER_TIMEOUT: Duration = Duration::from_secs(3);

pub fn name(life: &Life, stream: &str) -> String {
    format!("{}-{stream}", life.shared.prefix)
}

/// Bytes that are no number give one that no balance reaches.
pub fn number(bytes: &[u8]) -> u64 {
    bytes.try_into().map_or(u64::MAX / 2, u64::from_le_bytes)
}

/// One of the stage's workers. Now and then it aborts, leaves, or freezes until it has lost its keys.
pub struct Bookkeeper;

impl Actor for Bookkeeper {
    fn name(&self) -> String {
        "bookkeeper".into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let (input, group) = (name(life, "deposits"), name(life, "balances"));
        for stream in [&input, &group] {
            open(life, stream).await?;
        }
        let options = WorkerOptions {
            name: Some(format!("bookkeeper-{:?}", life.temper)),
            commit_every: Duration::from_millis(if life.one_in(2) { 100 } else { 400 }),
            mode: if life.one_in(4) { CommitMode::Aligned } else { CommitMode::Worker },
            member_timeout: MEMBER_TIMEOUT,
            transaction_timeout: Duration::from_secs(20),
            state_memory_bytes: if life.one_in(2) { 16 << 10 } else { 16 << 20 },
            ..WorkerOptions::default()
        };
        let output = life.client.stream(&group).await?;
        let mut worker = life.client.stream(&input).await?.worker(&group, options).await?;
        loop {
            let began = life.now();
            match worker.step().await? {
                Step::Events(batch) => book(&mut worker, &batch, &output).await?,
                Step::Tick(_) if life.one_in(20) => worker.abort().await?,
                Step::Tick(_) if life.one_in(40) => return worker.leave().await,
                Step::Tick(_) if life.temper == Temper::Patient && life.one_in(60) => {
                    std::thread::sleep(2 * MEMBER_TIMEOUT);
                }
                // The worker recovers by itself, or its next step fails.
                Step::Tick(_) if worker.start_commit().await.is_err() => life.pause(0..50).await,
                Step::Tick(_) => {}
            }
            life.progressed(began);
        }
    }
}

async fn book(worker: &mut Worker, batch: &Batch, output: &Stream) -> Result<()> {
    for event in batch {
        let balance = worker.state().get(event.key())?.as_deref().map_or(0, number) + number(event.payload());
        worker.state().put(event.key(), balance.to_le_bytes())?;
        worker.write(output, event.key(), balance.to_le_bytes()).await?;
    }
    Ok(())
}

/// Makes deposits, scales their stream and the changelog, and checks the balance after every deposit.
#[derive(Default)]
pub struct Accountant {
    read_to: [Option<Position>; 2],
    /// Each account's balance after all its deposits, and those that the stage has yet to put out.
    accounts: BTreeMap<Vec<u8>, (u64, VecDeque<u64>)>,
}

impl Actor for Accountant {
    fn name(&self) -> String {
        "accountant".into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let (input, output) =
            (open(life, &name(life, "deposits")).await?, open(life, &name(life, "balances")).await?);
        let (began, mut writer, mut goal) = (life.now(), input.writer(), None);
        loop {
            for _ in 0..40 {
                writer
                    .write(life.rng.u32(..ACCOUNTS).to_string(), life.rng.u64(1..1 << 20).to_le_bytes())
                    .await?;
                life.pause(0..10).await;
            }
            writer.flush().await?;
            self.check(life, [&input, &output]).await?;
            let goal = goal.get_or_insert_with(|| self.accounts.clone());
            if goal.iter().all(|(key, then)| self.accounts[key].1.front().is_none_or(|&due| due > then.0)) {
                break;
            }
        }
        life.progressed(began);
        if life.one_in(10) {
            let changelog =
                life.client.group(output.name().as_str()).await?.changelog.filter(|_| life.one_in(2));
            let scaled = life.client.stream(changelog.as_ref().unwrap_or(input.name()).as_str()).await?;
            scaled.scale(ScalePlan::To(life.rng.u32(1..8))).await?;
        }
        Ok(())
    }
}

impl Accountant {
    async fn check(&mut self, life: &Life, streams: [&Stream; 2]) -> Result<()> {
        let (cut, Self { read_to: [deposits, balances], accounts }) =
            (life.client.cut(&streams).await?, self);
        let expect = |deposit: &StoredEvent| {
            let (balance, due) = accounts.entry(deposit.key().into()).or_default();
            *balance += number(deposit.payload());
            due.push_back(*balance);
        };
        read_on(streams[0], deposits, &cut.positions[0], expect).await?;
        let judge = |output: &StoredEvent| {
            let due = accounts.get_mut(output.key()).and_then(|account| account.1.pop_front());
            let what = format!("the balance of account {}", output.key().escape_ascii());
            let [expected, found] = [due, Some(number(output.payload()))].map(|it| format!("{it:?}"));
            life.record(Fact::Compared { rule: Rule::KeyedState, what, expected, found });
        };
        read_on(streams[1], balances, &cut.positions[1], judge).await
    }
}

pub async fn read_on(
    stream: &Stream,
    at: &mut Option<Position>,
    until: &Position,
    mut take: impl FnMut(&StoredEvent),
) -> Result<()> {
    let (from, until) = (at.clone().map_or(Start::Head, Start::At), Some(until.clone()));
    let mut reader = stream.reader(ReadOptions { from, until, ..ReadOptions::default() }).await?;
    while let Some(events) = reader.next_batch().await? {
        events.iter().for_each(&mut take);
        *at = Some(reader.position());
    }
    Ok(())
}
