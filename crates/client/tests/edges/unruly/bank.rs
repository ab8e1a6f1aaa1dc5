//! Starts the unruly programs in the midst of transfers, and requires each from their start on to be booked whole and once.

use std::ops::RangeInclusive;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anabranch_client::{
    Client, ReadOptions, ResetOptions, ResetTo, SinkOptions, Start, Stream, Timestamp, WorkerOptions,
};
use futures::future::try_join_all;

use super::misdeeds::Misdeeds;
use super::programs::{ACCOUNTS, Programs, account, is_bad, leg};

const TRANSFERS: u64 = 300;
/// The groups are made once this one has been paid.
const STARTING_TRANSFER: u64 = 20;
/// Only a role that hangs takes so long.
const LONGEST_PLAY: Duration = Duration::from_secs(600);
/// The payer, the founder of the groups, and two workers of each.
pub const ROLES: usize = 6;

#[derive(Clone, Copy, Debug)]
pub enum Origin {
    Unspecified,
    Head,
    Tail,
    Time,
    Cut,
}

pub const ORIGINS: [Origin; 5] = [Origin::Unspecified, Origin::Head, Origin::Tail, Origin::Time, Origin::Cut];

pub struct Bank<'a> {
    programs: Programs<'a>,
    origin: Origin,
    options: WorkerOptions,
    /// The pause between two transfers.
    pace: Duration,
    /// How long the books may take to come right after the last misdeed.
    patience: Duration,
    paid: AtomicU64,
    /// It lies inside the starting transfer.
    time: OnceLock<Timestamp>,
    start: OnceLock<Start>,
    /// The transfers that may be a group's first.
    firsts: OnceLock<RangeInclusive<u64>>,
}

impl<'a> Bank<'a> {
    pub async fn open(
        misdeeds: &'a Misdeeds,
        client: Client,
        origin: Origin,
        options: WorkerOptions,
        pace: Duration,
        patience: Duration,
    ) -> Self {
        let names = ["cards", "wires", "debits", "credits", "receipts", "failed"]
            .map(|it| format!("{it}-{origin:?}"));
        let streams =
            try_join_all(names.iter().map(|it| client.create_stream(it, 2, Default::default()))).await;
        let programs = Programs { misdeeds, client, streams: streams.unwrap(), database: Default::default() };
        let (paid, time, start, firsts) = Default::default();
        Self { programs, origin, options, pace, patience, paid, time, start, firsts }
    }

    /// All the roles must be played at once, by tasks or by threads.
    pub async fn play(&self, role: usize) {
        // A role would otherwise wait for ever for one whose thread has panicked.
        self.programs
            .misdeeds
            .env
            .timeout(LONGEST_PLAY, self.play_to_the_end(role))
            .await
            .expect("a role hangs");
    }

    async fn play_to_the_end(&self, role: usize) {
        let (name, start) = (Some(format!("worker-{role}")), self.known(&self.start));
        match role {
            0 => Box::pin(self.pay_and_wait()).await,
            1 => Box::pin(self.choose_start()).await,
            2 | 3 => {
                Box::pin(self.programs.run_stage(WorkerOptions {
                    name,
                    start: start.await,
                    ..self.options.clone()
                }))
                .await
            }
            _ => {
                Box::pin(self.programs.run_sink(SinkOptions {
                    name,
                    start: start.await,
                    ..Default::default()
                }))
                .await
            }
        }
    }

    async fn known<T: Clone>(&self, value: &OnceLock<T>) -> T {
        while value.get().is_none() {
            self.programs.misdeeds.env.sleep(self.pace / 7).await;
        }
        value.get().unwrap().clone()
    }

    async fn pay_and_wait(&self) {
        let Misdeeds { env, is_calm, is_over, .. } = self.programs.misdeeds;
        for transfer in 0..TRANSFERS {
            let time = self.programs.pay(transfer).await;
            self.paid.store(transfer + 1, Relaxed);
            match transfer.checked_sub(STARTING_TRANSFER) {
                // Commits come thick and fast while the groups are made.
                Some(..30) => _ = self.time.set(time),
                _ => env.sleep(self.pace).await,
            }
        }
        is_calm.store(true, Relaxed);
        let settle = async {
            while self.audit().await.is_err() {
                env.sleep(20 * self.pace).await;
            }
            // The workers go on, since a repeat may be yet to come.
            env.sleep(300 * self.pace).await;
        };
        env.timeout(self.patience, settle).await;
        is_over.store(true, Relaxed);
    }

    async fn choose_start(&self) {
        let Programs { misdeeds, client, streams, .. } = &self.programs;
        let (time, paid) = (self.known(&self.time).await, self.paid.load(Relaxed));
        let (start, first) = match self.origin {
            Origin::Unspecified => (Start::Unspecified, Some(0)),
            Origin::Head => (Start::Head, Some(0)),
            Origin::Tail => (Start::Tail, None),
            Origin::Time => (Start::Time(time), Some(STARTING_TRANSFER)),
            Origin::Cut => {
                let cut = misdeeds.insist(async || client.cut(&[&streams[0], &streams[1]]).await).await;
                let sink = SinkOptions { start: Start::At(cut.positions[1].clone()), ..Default::default() };
                streams[1].sink(streams[1].name().as_str(), sink).await.unwrap().leave().await.unwrap();
                // A join gets to a cut only by a reset.
                self.programs
                    .join(&WorkerOptions { name: Some("founder".into()), ..Default::default() })
                    .await
                    .leave()
                    .await
                    .unwrap();
                let reset = ResetOptions { to: ResetTo::Cut(cut), ..Default::default() };
                misdeeds
                    .insist(async || client.reset_group(streams[2].name().as_str(), reset.clone()).await)
                    .await;
                (Start::Unspecified, None)
            }
        };
        self.start.set(start).unwrap();
        for group in &streams[1..3] {
            while client.group(group.name().as_str()).await.is_err() {
                misdeeds.env.sleep(self.pace / 7).await;
            }
        }
        self.firsts.set(first.map_or(paid..=self.paid.load(Relaxed) + 1, |it| it..=it)).unwrap();
    }

    pub async fn audit(&self) -> Result<(), String> {
        let (Programs { client, streams, database, .. }, firsts) =
            (&self.programs, self.known(&self.firsts).await);
        let legs_from = |lowest: Option<&u64>| {
            2 * lowest.map_or(TRANSFERS, |leg| leg / 2).clamp(*firsts.start(), *firsts.end())..2 * TRANSFERS
        };
        let stored = database.lock().unwrap().legs.clone();
        require_just(legs_from(stored.iter().min()).filter(|leg| leg % 2 == 1), stored, "the database")?;

        let outputs = futures::future::join_all(streams[2..].iter().map(read)).await;
        let legs = legs_from(outputs.iter().flatten().min());
        for ((stream, found), has_bad) in streams[2..].iter().zip(outputs).zip([false, false, false, true]) {
            require_just(legs.clone().filter(|&it| is_bad(it) == has_bad), found, stream.name().as_str())?;
        }
        for number in 0..ACCOUNTS {
            let due = legs.clone().filter(|&it| it % ACCOUNTS == number && !is_bad(it)).count();
            let state = client.state_of(streams[2].name().as_str(), account(number)).await.unwrap();
            let count = state.and_then(|it| it.value).map_or(0, |it| usize::from(it[0]));
            if count != due {
                return Err(format!("account {number} counts {count} legs, not {due}"));
            }
        }
        Ok(())
    }
}

fn require_just(due: impl Iterator<Item = u64>, mut found: Vec<u64>, place: &str) -> Result<(), String> {
    let mut take = |leg: &u64| found.iter().position(|it| it == leg).map(|at| found.remove(at));
    let missing = Vec::from_iter(due.filter(|leg| take(leg).is_none()));
    match missing.is_empty() && found.is_empty() {
        true => Ok(()),
        false => Err(format!("{place} lacks the legs {missing:?}, and has {found:?} too many")),
    }
}

async fn read(stream: &Stream) -> Vec<u64> {
    let (until, mut legs) = (Some(stream.tail().await.unwrap()), Vec::new());
    let mut reader = stream.reader(ReadOptions { until, ..ReadOptions::default() }).await.unwrap();
    while let Some(event) = reader.next_event().await.unwrap() {
        legs.push(leg(&event));
    }
    legs
}
