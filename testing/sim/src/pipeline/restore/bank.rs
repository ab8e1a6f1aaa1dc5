//! The load: tellers with outboxes, a stage that keeps the balances, transfers across two streams, and an operator.

use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{Client, CommitMode, Force, NamedWriter, ScalePlan, WorkerOptions};
use anabranch_model::{Error, Result, Retention, Sequence, StreamSettings};
use anabranch_platform::Env;
use fastrand::Rng;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};

use super::books::{Books, Deposit, Entry, balance_in};
use crate::pipeline::Deployment;
use crate::pipeline::tuning::millis;
use crate::{Chance, Process};

pub const DEPOSITS: &str = "deposits";
/// The stage's group, and its output.
pub const BALANCES: &str = "balances";
/// It has a retention limit, and the tellers with odd numbers.
pub const RECEIPTS: &str = "receipts";
pub const SIDES: [&str; 2] = ["debits", "credits"];
pub const STREAMS: [&str; 5] = [DEPOSITS, BALANCES, RECEIPTS, SIDES[0], SIDES[1]];
/// It comes and goes, and so do its writers' names.
pub const SCRATCH: &str = "scratch";
const MOST_SEGMENTS: u32 = 4;

type Round = for<'a> fn(&'a mut Clerk) -> BoxFuture<'a, Result<()>>;

struct Clerk {
    branch: u8,
    books: Arc<Books>,
    env: Env,
    client: Client,
    rng: Rng,
}

pub fn stream_of(teller: u8) -> &'static str {
    [DEPOSITS, RECEIPTS][usize::from(teller % 2)]
}

pub async fn create_streams(site: &Deployment, rng: &mut Rng) {
    let client = site.client().await;
    for name in STREAMS {
        site.finish("a creation", client.create_stream(name, rng.u32(1..=MOST_SEGMENTS), Default::default()))
            .await;
    }
}

pub async fn open(site: &Deployment, books: &Arc<Books>, rng: &mut Rng) -> Vec<Arc<Process>> {
    let age = (!books.is_closed()).then(|| millis(rng, &[300, 3000]));
    let settings = StreamSettings { retention: Retention { age, bytes: None }, autoscale: None };
    site.finish("configuring", async {
        site.client().await.stream(RECEIPTS).await?.configure(settings).await
    })
    .await;
    let mut rounds: Vec<Round> =
        vec![|it| it.tell(0).boxed(), |it| it.tell(1).boxed(), |it| it.keep_balances().boxed()];
    if !books.is_closed() {
        let others: [Round; 3] =
            [|it| it.transfer().boxed(), |it| it.scale().boxed(), |it| it.scribble().boxed()];
        rounds.extend(others.into_iter().filter(|_| !rng.one_in(4)));
    }
    let add = |branch| {
        let (books, hosts, rounds) = (books.clone(), site.host_addresses(), rounds.clone());
        site.cluster.add(&format!("client-{branch}"), move |env, _| {
            let (books, hosts, rounds) = (books.clone(), hosts.clone(), rounds.clone());
            async move {
                let mut rng = Rng::with_seed(env.random());
                let client = books.connect(&env, &hosts, &mut rng).await;
                let start = |round| {
                    let (books, client, rng) = (books.clone(), client.clone(), rng.fork());
                    env.spawn(Clerk { branch, books, env: env.clone(), client, rng }.repeat(round))
                };
                join_all(Vec::from_iter(rounds.into_iter().map(start))).await;
            }
        })
    };
    (0..2).map(add).collect()
}

impl Clerk {
    async fn repeat(mut self, round: Round) {
        loop {
            match round(&mut self).await {
                Ok(()) | Err(Error::Aborted { .. } | Error::GivenUp { .. } | Error::Replaced { .. }) => {}
                Err(error) => assert!(
                    error.kind() != anabranch_model::ErrorKind::Refused,
                    "a clerk was refused: {error}"
                ),
            }
            self.env.sleep(self.rng.span(self.books.longest_rest)).await;
        }
    }

    /// As the runbook says for a name that is never reused: with a generation that it has kept, or else by unlocking it.
    async fn open_writer(&self, teller: u8) -> Result<NamedWriter> {
        let (stream, name) = (self.client.stream(stream_of(teller)).await?, format!("teller-{teller}"));
        let kept = self.books.generations.lock().get(&teller).cloned().unwrap_or_default();
        for &generation in kept.iter().rev() {
            match stream.resume_writer(&name, generation).await {
                Err(Error::WriterLost) => {}
                // It died between opening its name here and keeping the new generation.
                Err(Error::Invalid(why)) if why.contains("the name is in use") => {}
                resumed => return resumed,
            }
        }
        let writer = match stream.named_writer(&name).await {
            Err(Error::WriterLocked) => {
                stream.unlock_writer(&name).await?;
                self.env.count("teller_unlocked");
                stream.named_writer(&name).await?
            }
            opened => opened?,
        };
        if self.branch == 0 {
            self.books.generations.lock().entry(teller).or_default().insert(writer.generation());
        }
        Ok(writer)
    }

    /// Sends all of its outbox that is not acknowledged, and some new deposits.
    async fn tell(&mut self, desk: u8) -> Result<()> {
        let teller = 2 * self.branch + desk;
        let mut writer = self.open_writer(teller).await?;
        let Self { books, env, rng, .. } = self;
        let mut outbox = books.outboxes.lock().entry(teller).or_default().clone();
        let mut number = outbox.last().map_or(Sequence(0), |it| it.deposit.number);
        outbox.retain(|it| it.acknowledged_at.is_none());
        for Entry { deposit, account, .. } in outbox {
            drop(writer.write(deposit.number, account.to_le_bytes(), deposit.encode()).await?);
        }
        let longest_gap = millis(rng, &[0, 3, 30]);
        for _ in 0..if books.is_closed() { 0 } else { rng.up_to(60, 2) } {
            number.0 += rng.u64(1..=books.longest_step);
            let (deposit, account) = (Deposit { teller, number }, rng.u32(..books.accounts));
            books.outboxes.lock().entry(teller).or_default().push(Entry {
                deposit,
                account,
                acknowledged_at: None,
            });
            drop(writer.write(number, account.to_le_bytes(), deposit.encode()).await?);
            env.sleep(rng.span(longest_gap)).await;
        }
        writer.flush().await?;
        let now = books.world.elapsed();
        books
            .outboxes
            .lock()
            .entry(teller)
            .or_default()
            .iter_mut()
            .for_each(|it| _ = it.acknowledged_at.get_or_insert(now));
        Ok(())
    }

    async fn keep_balances(&mut self) -> Result<()> {
        let options = WorkerOptions {
            name: Some(format!("bookkeeper-{}", self.branch)),
            commit_every: millis(&mut self.rng, &[100, 700]),
            mode: self.rng.pick(&[CommitMode::Worker, CommitMode::Aligned]),
            transaction_timeout: Duration::from_secs(6),
            member_timeout: millis(&mut self.rng, &[1500, 4000]),
            idle_commit_every: Duration::from_secs(2),
            ..WorkerOptions::default()
        };
        let output = self.client.stream(BALANCES).await?;
        let mut worker = self.client.stream(DEPOSITS).await?.worker(BALANCES, options).await?;
        loop {
            for event in worker.next_batch().await? {
                let (deposit, _) = Deposit::decode(event.payload());
                let before = worker.state().get(event.key())?.map_or(0, |it| balance_in(&it));
                let balance = deposit.added_to(before).to_le_bytes();
                worker.state().put(event.key(), balance)?;
                worker.write(&output, event.key(), [event.payload(), &balance].concat()).await?;
            }
        }
    }

    /// Each side gets one event for each of the transfer's three keys.
    async fn transfer(&mut self) -> Result<()> {
        let mut transaction = self.client.begin(Duration::from_secs(5)).await?;
        let number = self.books.transfers.lock().len();
        self.books.transfers.lock().push(None);
        for side in SIDES {
            let stream = self.client.stream(side).await?;
            for key in number..number + 3 {
                transaction.write(&stream, key.to_le_bytes(), number.to_le_bytes()).await?;
            }
        }
        transaction.flush().await?;
        self.env.sleep(millis(&mut self.rng, &[0, 0, 500])).await;
        transaction.commit().await?;
        self.books.transfers.lock()[number] = Some(self.books.world.elapsed());
        Ok(())
    }

    async fn scale(&mut self) -> Result<()> {
        self.env.sleep(self.rng.span(Duration::from_secs(2))).await;
        let streams =
            Vec::from_iter(self.client.streams().await?.into_iter().filter(|it| it.name.as_str() != SCRATCH));
        let any = self.rng.pick(&streams).name;
        let stream = self.client.stream(self.rng.pick(&[any.as_str(), DEPOSITS, RECEIPTS])).await?;
        stream.scale(ScalePlan::To(self.rng.u32(1..=MOST_SEGMENTS))).await.map(drop).or_else(unless_raced)
    }

    async fn scribble(&mut self) -> Result<()> {
        let Self { books, client, env, rng, .. } = self;
        let scribble = async {
            client.create_stream(SCRATCH, 2, Default::default()).await.map(drop).or_else(unless_raced)?;
            let stream = client.stream(SCRATCH).await?;
            for _ in 0..rng.u8(..3) {
                // Each note is new, so a use of the name that a restore brought back must be forgotten first.
                let mut writer = match stream.named_writer("temp").await {
                    Err(Error::WriterLocked) => {
                        env.count("earlier_use_refused");
                        stream.forget_writer_with("temp", None, Force::Yes).await?;
                        stream.named_writer("temp").await?
                    }
                    opened => opened?,
                };
                let (key, note) = (rng.u8(..), format!("{:?}", writer.generation()));
                let is_restored = books.restored_notes.lock().contains(&(stream.id(), note.clone().into()));
                assert!(!is_restored, "a new note of {note} would be taken for the backup's");
                writer.write(Sequence(1), [key], &note).await?.await?;
                env.sleep(rng.span(Duration::from_millis(500))).await;
                stream.forget_writer("temp").await?;
            }
            stream.delete_with(Force::Yes).await
        };
        scribble.await.or_else(unless_raced)
    }
}

/// The other branch does the same things.
fn unless_raced(error: Error) -> Result<()> {
    use Error::{NotFound, StreamExists, Superseded, UnknownStream, WriterForgotten};
    matches!(error, NotFound(_) | StreamExists(_) | Superseded | UnknownStream(_) | WriterForgotten)
        .then_some(())
        .ok_or(error)
}
