//! The stateful load, with tellers whose outboxes outlive the cluster. It moves to a restored cluster as the runbook says.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anabranch_client::{
    Client, Error, GenerationInStream, NamedWriter, ReadOptions, Secret, Sequence, Start, Stream, Timestamp,
};
use anyhow::Result;
use parking_lot::Mutex;

use super::actor::{Actor, Life, Shared, Temper};
use super::applications::{ACCOUNTS, Accountant, Bookkeeper, open};
use super::{Access, Crew, Load, Mix, finish_in_time};
use crate::record::{Fact, Recorder, Rule};

/// A teller's amounts are all different, and above this. The accountant's own are below it.
const TELLERS_AMOUNTS: u64 = 1 << 32;

pub struct Bank {
    prefix: String,
    tokens: Vec<Secret>,
    outboxes: [Arc<Mutex<Outbox>>; Temper::ALL.len()],
}

#[derive(Default)]
struct Outbox {
    /// Each deposit's number and account.
    deposits: Vec<(Sequence, u32)>,
    /// When each of the first so many was acknowledged.
    acknowledged: Vec<Timestamp>,
    is_closed: bool,
    /// That of its name, which it keeps before it writes.
    generation: Option<GenerationInStream>,
}

struct Teller(u64, Arc<Mutex<Outbox>>);

pub fn wall_clock() -> Timestamp {
    Timestamp(0) + UNIX_EPOCH.elapsed().expect("it is after 1970")
}

fn amount(teller: u64, number: Sequence) -> u64 {
    (teller + 1) * TELLERS_AMOUNTS + number.0
}

impl Actor for Teller {
    fn name(&self) -> String {
        "teller".into()
    }

    async fn live(&mut self, life: &mut Life) -> anabranch_client::Result<()> {
        let (Self(teller, outbox), name) = (&*self, format!("{}-deposits", life.shared.prefix));
        open(life, &name).await?;
        let mut writer = open_writer(&life.client.stream(&name).await?, *teller, outbox).await?;
        loop {
            let began = life.now();
            let unsent = outbox.lock().top_up(life);
            for &(number, account) in &unsent {
                writer.write(number, account.to_string(), amount(*teller, number).to_le_bytes()).await?;
                life.pause(0..3).await;
            }
            writer.flush().await?;
            outbox.lock().acknowledged.extend(vec![wall_clock(); unsent.len()]);
            life.progressed(began);
            life.pause(0..100).await;
        }
    }
}

async fn open_writer(
    stream: &Stream,
    teller: u64,
    outbox: &Mutex<Outbox>,
) -> anabranch_client::Result<NamedWriter> {
    let (name, kept) = (format!("teller-{teller}"), outbox.lock().generation);
    if let Some(generation) = kept {
        match stream.resume_writer(&name, generation).await {
            Err(Error::WriterLost) => outbox.lock().generation = None,
            resumed => return resumed,
        }
    }
    let writer = stream.named_writer(&name).await?;
    outbox.lock().generation = Some(writer.generation());
    Ok(writer)
}

impl Outbox {
    /// Gives all that is not acknowledged.
    fn top_up(&mut self, life: &mut Life) -> Vec<(Sequence, u32)> {
        while !self.is_closed && self.deposits.len() < self.acknowledged.len() + 20 {
            let last = self.deposits.last().map_or(0, |(number, _)| number.0);
            self.deposits.push((Sequence(last + life.rng.u64(1..4)), life.rng.u32(..ACCOUNTS)));
        }
        self.deposits[self.acknowledged.len()..].to_vec()
    }
}

impl Bank {
    pub fn open(load: &mut Load) -> Self {
        let Shared { prefix, tokens, .. } = &*load.shared;
        let bank = Self { prefix: prefix.clone(), tokens: tokens.clone(), outboxes: Default::default() };
        bank.staff(load);
        bank
    }

    fn staff(&self, load: &mut Load) {
        load.producers.add(Temper::Patient, Accountant::default());
        for ((temper, outbox), number) in Temper::ALL.into_iter().zip(&self.outboxes).zip(0..) {
            load.producers.add(temper, Teller(number, outbox.clone()));
            load.consumers.add(temper, Bookkeeper);
        }
    }

    /// Its tellers then open their names as programs do that keep no generations.
    pub fn drop_generations(&self) {
        self.outboxes.iter().for_each(|it| it.lock().generation = None);
    }

    /// A teller whose first opening was never answered has none, though the backup may have its name.
    pub fn has_all_generations(&self) -> bool {
        self.outboxes.iter().all(|it| it.lock().generation.is_some())
    }

    /// With its old tokens. One teller replays everything, and the others all that was acknowledged since `backup_time`.
    pub fn reopen(&self, access: Access, record: &Path, seed: u64, backup_time: Timestamp) -> Result<Load> {
        for (outbox, since) in self.outboxes.iter().zip([Timestamp(0), backup_time, backup_time]) {
            outbox.lock().acknowledged.retain(|at| *at < since);
        }
        let mut shared = Shared::new(access, self.prefix.clone(), Recorder::create(record)?, seed)?;
        shared.tokens.clone_from(&self.tokens);
        let shared = Arc::new(shared);
        let mut load =
            Load { mix: Mix::Idle, producers: Crew::new(&shared), consumers: Crew::new(&shared), shared };
        self.staff(&mut load);
        Ok(load)
    }

    /// Requires that each deposit is there once, and that each balance is the sum of them. Gives how many there are.
    pub fn close(self, mut load: Load) -> Result<usize> {
        self.outboxes.iter().for_each(|it| it.lock().is_closed = true);
        load.require_progress(|_| Ok(()))?;
        load.shared.redelivery.stop();
        load.producers.stop()?;
        let (deposits, balances) = finish_in_time("settle the balances", self.settle(&load.shared))?;
        load.consumers.stop()?;

        let mut due = BTreeMap::<_, Vec<_>>::new();
        for (outbox, teller) in self.outboxes.iter().zip(0..) {
            outbox
                .lock()
                .deposits
                .iter()
                .for_each(|&(number, account)| due.entry(account).or_default().push(amount(teller, number)));
        }
        let compare = |what, expected, found| {
            load.recorder().add(Fact::Compared { rule: Rule::Restores, what, expected, found })
        };
        for account in 0..ACCOUNTS {
            let mut found = deposits.get(account.to_string().as_bytes()).cloned().unwrap_or_default();
            compare(
                format!("the balance of {account}"),
                found.iter().sum::<u64>().to_string(),
                balances[account as usize].to_string(),
            );
            found.retain(|it| *it >= TELLERS_AMOUNTS);
            found.sort_by_key(|it| it / TELLERS_AMOUNTS);
            compare(
                format!("the deposits of {account}"),
                format!("{:?}", due.remove(&account).unwrap_or_default()),
                format!("{found:?}"),
            );
        }
        load.recorder().flush()?;
        Ok(deposits.values().map(Vec::len).sum())
    }

    /// Waits until the stage has put out a balance for every deposit. Gives the deposits, and the stage's state.
    async fn settle(
        &self,
        shared: &Shared,
    ) -> anabranch_client::Result<(BTreeMap<Vec<u8>, Vec<u64>>, Vec<u64>)> {
        let (client, group) = (shared.connect(Temper::Patient).await?, format!("{}-balances", self.prefix));
        let count = |events: &BTreeMap<_, Vec<_>>| events.values().map(Vec::len).sum::<usize>();
        let deposits = read(&client, &format!("{}-deposits", self.prefix)).await?;
        while count(&read(&client, &group).await?) < count(&deposits) {
            tokio::time::sleep(Duration::from_millis(300)).await;
        }
        let mut balances = Vec::new();
        for account in 0..ACCOUNTS {
            let state = client.state_of(&group, account.to_string()).await?.and_then(|it| it.value);
            balances.push(state.map_or(0, |it| super::applications::number(&it)));
        }
        Ok((deposits, balances))
    }
}

async fn read(client: &Client, name: &str) -> anabranch_client::Result<BTreeMap<Vec<u8>, Vec<u64>>> {
    let stream = client.stream(name).await?;
    let options =
        ReadOptions { from: Start::Head, until: Some(stream.tail().await?), ..ReadOptions::default() };
    let (mut reader, mut all) = (stream.reader(options).await?, BTreeMap::<_, Vec<_>>::new());
    while let Some(events) = reader.next_batch().await? {
        events.iter().for_each(|it| {
            all.entry(it.key().into()).or_default().push(super::applications::number(it.payload()))
        });
    }
    Ok(all)
}
