//! The steps that scenarios are written in.

use std::fmt;
use std::thread;
use std::time::{Duration, Instant};

use anabranch_processes::wait_for;
use anyhow::Result;

use crate::chore::{Chore, Step};
use crate::cluster::{End, Role};
use crate::record::{Fact, Recorder};
use crate::schedule::Harm;
use crate::storm::Storm;

const WATCH_EVERY: Duration = Duration::from_millis(100);

/// Ends a scenario early. The record says why.
#[derive(Debug)]
pub struct Stalled;

impl fmt::Display for Stalled {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the load has stalled")
    }
}

impl std::error::Error for Stalled {}

pub struct Rig<'a> {
    pub storm: Storm<'a>,
    pub rng: fastrand::Rng,
    pub faults: usize,
}

impl<'a> Rig<'a> {
    pub fn new(storm: Storm<'a>, seed: u64) -> Self {
        Self { storm, rng: fastrand::Rng::with_seed(seed), faults: 0 }
    }

    pub fn recorder(&self) -> &'a Recorder {
        self.storm.load.recorder()
    }

    /// Records what has made no progress, and ends the scenario.
    pub fn stalled<T>(&self, what: String) -> Result<T> {
        self.recorder().add(Fact::Stalled { what });
        Err(Stalled.into())
    }

    pub fn all(&self, roles: &[Role]) -> Vec<usize> {
        let nodes = &self.storm.cluster.nodes;
        (0..nodes.len()).filter(|&node| roles.contains(&nodes[node].role)).collect()
    }

    /// Those that own logs.
    pub fn owners(&self) -> Vec<usize> {
        self.all(&[Role::Host, Role::Controller])
    }

    pub fn everything(&self) -> Vec<usize> {
        (0..self.storm.cluster.nodes.len()).collect()
    }

    /// A role's three nodes, in any order.
    pub fn three(&mut self, role: Role) -> [usize; 3] {
        let mut nodes = self.all(&[role]);
        self.rng.shuffle(&mut nodes);
        nodes.try_into().expect("the scenario's shape has three")
    }

    pub fn leader(&self) -> Result<usize> {
        wait_for("a leader", || Ok(self.storm.cluster.leaders()?.pop()))
    }

    /// Counts and records a fault that the scenario carries out by itself.
    pub fn note(&mut self, fault: &str) {
        self.faults += 1;
        self.storm.say(fault.into());
    }

    pub fn inflict(&mut self, harm: &Harm) -> Result<()> {
        self.note(&self.storm.describe(harm));
        self.storm.inflict(0, harm)
    }

    pub fn kill(&mut self, nodes: &[usize]) -> Result<()> {
        self.inflict(&Harm::Kill(nodes.into()))
    }

    pub fn freeze(&mut self, nodes: &[usize]) -> Result<()> {
        self.inflict(&Harm::Freeze(nodes.into()))
    }

    /// Starts those that are dead, and wakes those that are frozen.
    pub fn start(&mut self, nodes: &[usize]) -> Result<()> {
        self.storm.heal(0, &Harm::Kill(nodes.into()))
    }

    pub fn restart(&mut self, nodes: &[usize]) -> Result<()> {
        self.kill(nodes)?;
        self.start(nodes)
    }

    /// There is one cut at a time.
    pub fn cut(&mut self, from: &[usize], to: &[usize]) -> Result<()> {
        let [from, to] = [from, to].map(|nodes| nodes.iter().copied().map(End::Node).collect());
        self.inflict(&Harm::Cut { from, to, both_ways: true })
    }

    pub fn mend(&mut self) -> Result<()> {
        self.storm.heal(0, &Harm::Cut { from: Vec::new(), to: Vec::new(), both_ways: true })
    }

    pub fn fail_storage(&mut self) -> Result<()> {
        self.inflict(&Harm::Storage(vec!["--outage".into()]))
    }

    pub fn mend_storage(&mut self) -> Result<()> {
        wait_for("long-term storage to take its settings", || Ok(self.storm.cluster.set_storage(&[]).ok()))
    }

    /// Until the next progress, these nodes may refuse to run. They are started again, as by a supervisor.
    pub fn allow_to_stop(&mut self, nodes: &[usize]) {
        nodes.iter().for_each(|&node| self.storm.cluster.nodes[node].may_stop = true);
    }

    pub fn pass_ms(&mut self, span_ms: u64) -> Result<()> {
        let end = Instant::now() + Duration::from_millis(span_ms);
        while let Some(left) = end.checked_duration_since(Instant::now()) {
            self.storm.watch()?;
            thread::sleep(left.min(WATCH_EVERY));
        }
        Ok(())
    }

    /// Requires that every actor does something new, with whatever faults there still are.
    pub fn progress(&mut self) -> Result<()> {
        if self.storm.progresses()? { Ok(()) } else { Err(Stalled.into()) }
    }

    pub fn operate(&mut self, steps: &[Step]) -> Result<()> {
        self.storm.chore = Some(Chore::new(steps));
        if self.storm.finishes_chore()? { Ok(()) } else { Err(Stalled.into()) }
    }

    pub fn declare_lost(&mut self, server: usize) -> Result<()> {
        wait_for("the declaration to be taken", || Ok(self.storm.cluster.declare_lost(server).ok()))?;
        self.storm.say(format!("  done: declare {} lost", self.storm.cluster.nodes[server].name));
        Ok(())
    }

    /// Requires that the cluster becomes whole. Then it makes every owner forget what it has in memory, which
    /// could hide a loss.
    pub fn recover(&mut self) -> Result<()> {
        self.progress()?;
        self.operate(&[Step::Wait])?;
        self.restart(&self.owners())?;
        self.progress()
    }
}
