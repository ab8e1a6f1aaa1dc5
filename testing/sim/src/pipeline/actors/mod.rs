//! The programs on the clients' machines. Storms strike those too, and a program that is killed starts again.
//!
//! An actor does one *round* of its part after another. A round may fail, though only with an error that a fault
//! can explain. Once the storm is over, each actor must finish one whole round.

mod admin;
mod operator;
mod readers;
mod terminals;
mod transactions;
mod workers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use anabranch_client::{Client, Settings, Stream};
use anabranch_model::{AbortReason, Address, Error, ErrorKind, Result};
use anabranch_platform::Env;
use fastrand::Rng;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::administration::Administration;
use super::history::History;
use super::storage_faults::BAD_READ;
use super::tuning::millis;
use super::workload::{DOOMED, TRIMMED, Workload};
use crate::{Chance, Cluster};

type Part = (&'static str, for<'a> fn(&'a mut Actor) -> BoxFuture<'a, Result<()>>);

const PARTS: &[Part] = &[
    ("terminal", |actor| actor.write_anonymously().boxed()),
    ("other-terminal", |actor| actor.write_anonymously().boxed()),
    ("named-terminal", |actor| actor.write_by_name().boxed()),
    ("transactor", |actor| actor.transact().boxed()),
    ("chaser", |actor| actor.chase_a_commit().boxed()),
    ("follower", |actor| actor.follow().boxed()),
    ("cutter", |actor| actor.read_between_cuts().boxed()),
    ("scaler", |actor| actor.scale().boxed()),
];

/// Where there are administrators, one of them does this instead.
const DELETER: Part = ("deleter", |actor| actor.create_and_delete().boxed());

/// What all actors share, beyond the reach of faults.
pub struct Play {
    pub workload: Workload,
    pub history: History,
    pub administration: Arc<Administration>,
    hosts: Vec<Address>,
    cluster: Weak<Cluster>,
    is_calm: AtomicBool,
    /// Those that have yet to finish a round after the storm.
    unfinished: Mutex<BTreeSet<String>>,
    outboxes: Mutex<BTreeMap<String, terminals::Outbox>>,
    memos: Mutex<BTreeMap<String, admin::Memo>>,
}

struct Actor {
    name: String,
    client_number: usize,
    play: Arc<Play>,
    env: Env,
    client: Client,
    rng: Rng,
    /// In this round.
    opened: Vec<&'static str>,
}

impl Play {
    pub fn new(
        workload: Workload,
        history: History,
        hosts: Vec<Address>,
        cluster: &Arc<Cluster>,
    ) -> Arc<Self> {
        let (is_calm, unfinished, outboxes, memos) = Default::default();
        let administration = Administration::new(&history);
        Arc::new(Self {
            workload,
            history,
            administration,
            hosts,
            cluster: Arc::downgrade(cluster),
            is_calm,
            unfinished,
            outboxes,
            memos,
        })
    }

    fn cluster(&self) -> Arc<Cluster> {
        self.cluster.upgrade().expect("the cluster outlives its clients")
    }

    pub fn calm_down(&self) {
        self.is_calm.store(true, Relaxed);
    }

    fn is_calm(&self) -> bool {
        self.is_calm.load(Relaxed)
    }

    pub fn all_finished(&self) -> Result<(), String> {
        let unfinished = self.unfinished.lock();
        unfinished.is_empty().then_some(()).ok_or_else(|| format!("{unfinished:?} are not done"))
    }

    /// One life of the program on client number `number`.
    pub fn perform(self: &Arc<Self>, env: Env, number: usize) -> impl Future<Output = ()> + use<> {
        let parts =
            [PARTS, if self.workload.has_administrators { admin::PARTS } else { &[DELETER] }].concat();
        let cast = self.workload.cast >> (number * parts.len());
        let parts = parts.iter().enumerate().filter(|(at, _)| cast >> at & 1 == 1 || (number, *at) == (0, 0));
        let parts: Vec<_> = parts.map(|(_, (part, round))| (format!("{part}-{number}"), *round)).collect();
        self.unfinished.lock().extend(parts.iter().map(|(name, _)| name.clone()));
        let play = self.clone();
        async move {
            let mut rng = Rng::with_seed(env.random());
            // Connecting may take a controller.
            let client = tokio::select! {
                biased;
                client = play.connect(&env, &mut rng) => client,
                never = play.undrain_directly_after_a_loss(number), if play.workload.has_administrators => match never {},
            };
            let mut actor = |name| {
                let (play, env, client) = (play.clone(), env.clone(), client.clone());
                Actor { name, client_number: number, play, env, client, rng: rng.fork(), opened: Vec::new() }
            };
            for (name, round) in parts {
                env.spawn(actor(name).repeat(round)).detach();
            }
            for &stage in &play.workload.stages {
                for worker in 0..stage.workers_per_client {
                    env.spawn(actor(format!("{}-{number}-{worker}", stage.sink)).work_for_ever(stage))
                        .detach();
                }
            }
            std::future::pending().await
        }
    }

    async fn connect(&self, env: &Env, rng: &mut Rng) -> Client {
        loop {
            let deadline = |rng: &mut Rng| rng.bool().then(|| millis(rng, &[1500, 5000]));
            let settings = Settings {
                cluster: None,
                credentials: None,
                patience: millis(rng, &[500, 1000]),
                datagrams: rng.bool(),
                linger: millis(rng, &[0, 2, 50]),
                write_buffer_bytes: rng.pick(&[2 << 10, 32 << 20]),
                write_deadline: deadline(rng),
                call_deadline: deadline(rng),
                transaction_linger: millis(rng, &[1, 50, 2000]),
                transaction_window_bytes: rng.pick(&[100, 2 << 20]),
                transaction_leisure: millis(rng, &[0, 300, 2000]),
                leisurely_call_bytes: rng.pick(&[0, 500]),
            };
            if let Ok(client) = Client::connect_with(env, &self.hosts, settings).await {
                return client;
            }
        }
    }
}

impl Actor {
    async fn repeat(mut self, round: for<'a> fn(&'a mut Actor) -> BoxFuture<'a, Result<()>>) {
        loop {
            let is_last = self.play.is_calm();
            let result = round(&mut self).await;
            if self.judge(result) && is_last {
                self.play.unfinished.lock().remove(&self.name);
                return;
            }
            self.rest().await;
        }
    }

    /// Ends a round, and tells whether it went through.
    fn judge(&mut self, result: Result<()>) -> bool {
        let opened = std::mem::take(&mut self.opened);
        let Err(error) = result else { return true };
        tracing::debug!(actor = self.name, %error, "a round failed");
        let is_explained = match &error {
            Error::NotFound(_) | Error::UnknownStream(_) => opened.contains(&DOOMED),
            Error::Truncated { .. } => opened.contains(&TRIMMED),
            Error::Aborted { reason: AbortReason::StreamDeleted, .. } => opened.contains(&DOOMED),
            Error::Aborted { reason, .. } => *reason != AbortReason::FalseReceipt,
            Error::Replaced { .. } | Error::GivenUp { .. } => true,
            // This is only what one read found. A marker of loss gives another error, and nothing explains one.
            Error::Damaged(why) => {
                why.contains("is not intact") && self.play.history.world().count(BAD_READ) > 0
            }
            error => error.kind() != ErrorKind::Refused,
        };
        assert!(is_explained, "{} was refused for no reason: {error}", self.name);
        false
    }

    async fn open(&mut self, name: &'static str) -> Result<Stream> {
        self.opened.push(name);
        self.client.stream(name).await
    }

    async fn open_any(&mut self) -> Result<Stream> {
        self.open_one_of(self.play.workload.streams()).await
    }

    async fn open_one_of(&mut self, names: Vec<&'static str>) -> Result<Stream> {
        if self.rng.one_in(4) && !self.play.is_calm() {
            match self.open(DOOMED).await {
                Err(Error::UnknownStream(_)) => drop(self.opened.pop()),
                found => return found,
            }
        }
        let name = self.rng.pick(&names);
        self.open(name).await
    }

    /// A key, and an amount of filler.
    fn draw_event(&mut self) -> (u32, usize) {
        let Workload { keys, most_filler_bytes, .. } = self.play.workload;
        (self.rng.u32(..keys), self.rng.up_to(most_filler_bytes, 4) as usize)
    }

    async fn pause(&mut self) {
        if self.rng.bool() {
            self.env.sleep(self.rng.span(self.play.workload.longest_gap)).await;
        }
    }

    async fn rest(&mut self) {
        self.env.sleep(self.play.workload.longest_rest.mul_f64(self.rng.f64().powi(2))).await;
    }
}
