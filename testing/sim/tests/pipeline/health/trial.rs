//! One cluster under the load, with the faults that can befall it and the limits that it is held to.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{Status, Stream};
use anabranch_platform::Task;
use anabranch_sim::pipeline::Tuning;
use anabranch_sim::{Process, Shape};
use anabranch_world::{Conditions, Impairment, Node, World};
use parking_lot::Mutex;

use super::load::{COMMIT_EVERY, Load, SINK};
use super::waits::{Kind, WRITES};
use crate::rig::{Rig, SECOND};

/// Each has a log server of the same number.
pub const MACHINES: usize = 6;
const SEGMENTS: u32 = 12;
const WARM_UP: Duration = Duration::from_secs(6);

/// What is normal: the limits of `workloads/slow-host.toml`, with its rarer percentiles as maximums.
const NORMAL_WRITE_P99: Duration = ms(25);
const NORMAL_LONGEST: Duration = ms(100);

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// The settings of production.
pub fn production() -> Tuning {
    let tuning = Tuning::default();
    Tuning { hosts: MACHINES, shape: Shape { log_servers: MACHINES, ..tuning.shape }, ..tuning }
}

/// Runs a trial at each seed, and fails at the end with every limit that any of them missed.
pub fn at_seeds(seeds: u64, test: impl AsyncFn(&Trial)) {
    at_seeds_with(production(), seeds, test);
}

pub fn at_seeds_with(tuning: Tuning, seeds: u64, test: impl AsyncFn(&Trial)) {
    at_these_seeds(tuning, 0..seeds, test);
}

pub fn at_these_seeds(tuning: Tuning, seeds: Range<u64>, test: impl AsyncFn(&Trial)) {
    let only = std::env::var("SEED").ok().map(|seed| seed.parse().unwrap());
    let mut misses = Vec::new();
    for seed in only.map_or(seeds, |seed| seed..seed + 1) {
        let missed = World::run(seed, async |world| {
            let trial = Trial::start(&world, tuning.clone()).await;
            test(&trial).await;
            trial.finish().await
        });
        misses.extend(missed.iter().map(|miss| format!("seed {seed}: {miss}")));
    }
    assert!(misses.is_empty(), "\n{}", misses.join("\n"));
}

pub struct Trial {
    pub rig: Rig,
    pub world: World,
    pub load: Arc<Load>,
    /// When the warm-up ended, which is when a fault begins.
    pub began: Duration,
    sink: Stream,
    misses: Mutex<Vec<String>>,
    _clients: Vec<Task>,
}

impl Trial {
    async fn start(world: &World, tuning: Tuning) -> Self {
        let rig = Rig::start(world, tuning, SEGMENTS).await;
        world.set_conditions(Conditions::default());
        world.set_longest_poll(Duration::from_micros(10));
        let sink = rig.client.create_stream(SINK, SEGMENTS, Default::default()).await.unwrap();
        let (load, _clients) = Load::start(&rig);
        rig.deployment.finish("a whole cluster", rig.client.wait_until_whole(3, |_| {})).await;
        world.sleep(WARM_UP + SECOND.mul_f64(world.rng().f64())).await;
        Self {
            world: world.clone(),
            began: world.elapsed(),
            rig,
            load,
            sink,
            misses: Mutex::default(),
            _clients,
        }
    }

    /// Checks every promise, and returns the limits that were missed.
    async fn finish(self) -> Vec<String> {
        let Rig { deployment, history, client, stream, .. } = &self.rig;
        self.mend().await;
        self.load.stop_writing();
        let is_done = async || match self.load.waits.unfinished()[..] {
            [] => Ok(()),
            [kind, ..] => Err(format!("a {kind:?} is unfinished; {:?}", self.misses.lock())),
        };
        deployment.require("the end of the load", is_done).await;
        let streams = [stream.clone(), self.sink.clone()];
        let read = async { history.truth_at(&streams, history.cut(client, &streams).await?).await };
        let mut truth = deployment.finish("reading everything", read).await;
        truth.stages.push((stream.id(), self.sink.id()));
        history.check(&truth);
        self.misses.into_inner()
    }

    /// The number of the machine to strike, which differs from seed to seed.
    pub fn victim(&self) -> usize {
        self.world.seed() as usize % MACHINES
    }

    pub fn host(&self, number: usize) -> Arc<Process> {
        self.rig.deployment.hosts().swap_remove(number % MACHINES)
    }

    pub fn log_server(&self, number: usize) -> Node {
        self.rig.deployment.cluster.log_servers[number % MACHINES].node.clone()
    }

    /// All the nodes whose names start with `role`.
    pub fn all(&self, role: &str) -> Vec<Node> {
        self.world.nodes().into_iter().filter(|node| node.name().starts_with(role)).collect()
    }

    pub fn impair_sending(&self, node: &Node, impairment: Impairment) {
        self.world
            .nodes()
            .iter()
            .filter(|to| *to != node)
            .for_each(|to| self.world.impair(node, to, impairment));
    }

    /// Freezes the nodes for the first `stop` of each period, for about `span`.
    pub async fn stutter(&self, nodes: &[Node], stop: Duration, period: Duration, span: Duration) {
        for _ in 0..span.as_millis() / period.as_millis() {
            nodes.iter().for_each(Node::pause);
            self.world.sleep(stop).await;
            nodes.iter().for_each(Node::resume);
            self.world.sleep(period - stop).await;
        }
    }

    pub async fn mend(&self) {
        self.world.heal();
        self.world.nodes().iter().for_each(Node::resume);
        self.rig.deployment.set_storage(Default::default()).await;
    }

    pub async fn status(&self) -> Status {
        self.rig.deployment.finish("status", self.rig.client.status()).await
    }

    /// Grows by one whenever any log gets a new owner, the controller's included.
    pub async fn takeovers(&self) -> u64 {
        self.status().await.logs.iter().map(|log| log.epoch.0).sum()
    }

    /// Records a miss, and goes on, so that the promises are checked in any case.
    pub fn require(&self, holds: bool, miss: impl FnOnce() -> String) {
        self.misses.lock().extend((!holds).then(miss));
    }

    /// From so long after the fault began until now.
    pub fn since(&self, after: Duration) -> Range<Duration> {
        self.began + after..self.world.elapsed()
    }

    pub fn require_waits_under(&self, kinds: &[Kind], limit: Duration, span: &Range<Duration>) {
        let (waits, from) = (&self.load.waits, span.start - self.began);
        for &kind in kinds {
            let longest = waits.longest(kind, span);
            self.require(longest <= limit, || {
                let timeline = waits.over(kind, limit, self.began);
                format!(
                    "a {kind:?} took {} ms after {from:.1?}, over {limit:?} ({timeline})",
                    longest.as_millis()
                )
            });
        }
    }

    /// Nothing that a client waits for is slow in `span`, or still waiting from before it.
    pub fn require_no_stall(&self, span: &Range<Duration>) {
        self.require_waits_under(&[WRITES[0], WRITES[1], Kind::Read, Kind::Commit], NORMAL_LONGEST, span);
        self.require_waits_under(&[Kind::StageOutput], COMMIT_EVERY + 3 * NORMAL_LONGEST, span);
    }

    /// Also catches a node that is only a little slow.
    pub fn require_normal(&self, span: &Range<Duration>) {
        self.require_no_stall(span);
        for kind in WRITES {
            let waits = self.load.waits.within(kind, span);
            let p99 = waits[waits.len() * 99 / 100];
            self.require(p99 <= NORMAL_WRITE_P99, || format!("the p99 of {kind:?} is {p99:.0?}"));
        }
    }
}
