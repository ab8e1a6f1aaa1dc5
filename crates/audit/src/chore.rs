//! An operator's procedure from the runbook. It goes on beside a round's other faults, at the pace that the store allows.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anabranch_processes::Process;
use anyhow::Result;

use crate::cluster::Cluster;

/// Nodes are named by their places in [`crate::cluster::Shape::places`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// `anabranch node VERB` for one node, again and again until it succeeds.
    Tell(&'static str, usize),
    /// Likewise `anabranch node wait`.
    Wait,
    Pause(Duration),
    /// Asks it to stop, as a service manager would.
    Stop(usize),
    /// Kills it, and empties its disk if it has one.
    Wipe(usize),
    Start(usize),
}

pub struct Chore {
    steps: VecDeque<Step>,
    command: Option<Process>,
    /// When the present step began.
    pub since: Instant,
}

impl Chore {
    pub fn new(steps: &[Step]) -> Self {
        Self { steps: steps.iter().copied().collect(), command: None, since: Instant::now() }
    }

    /// `None` once all is done.
    pub fn step(&self) -> Option<Step> {
        self.steps.front().copied()
    }

    /// Gives the present step if it has now been completed.
    pub fn advance(&mut self, cluster: &mut Cluster) -> Result<Option<Step>> {
        let Some(step) = self.step() else { return Ok(None) };
        let is_done = match step {
            Step::Tell(verb, node) => {
                let (role, name) = (cluster.nodes[node].role.word(), &cluster.nodes[node].name);
                self.succeeded(cluster, &["node", verb, role, name])?
            }
            Step::Wait => self.succeeded(cluster, &["node", "wait", "--controllers", "3"])?,
            Step::Pause(span) => self.since.elapsed() >= span,
            Step::Stop(node) => cluster.nodes[node].stop().map(|()| true)?,
            Step::Wipe(node) => cluster.nodes[node].wipe().map(|()| true)?,
            Step::Start(node) => cluster.nodes[node].revive().map(|()| true)?,
        };
        if !is_done {
            return Ok(None);
        }
        self.since = Instant::now();
        Ok(self.steps.pop_front())
    }

    fn succeeded(&mut self, cluster: &Cluster, words: &[&str]) -> Result<bool> {
        let mut command = self.command.take().map_or_else(|| cluster.operate(words), Ok)?;
        let ended = command.ended()?;
        self.command = ended.is_none().then_some(command);
        Ok(ended.is_some_and(|status| status.success()))
    }
}
