//! An operator's procedure from the runbook. It goes on beside a round's other faults, at the pace that the store allows.

use std::collections::VecDeque;
use std::thread;
use std::time::{Duration, Instant};

use anabranch_processes::Process;
use anyhow::Result;

use crate::cluster::Cluster;

/// Other faults may keep the leader from hearing a command at all.
const HEARD_WITHIN: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(1);

/// Nodes are named by their places in [`crate::cluster::Shape::places`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// `anabranch node VERB` for one node, again and again until it succeeds.
    Tell(&'static str, usize),
    /// Starts that command, and ends this long after the leader has taken it. The next `Tell` waits for the rest.
    Begin(&'static str, usize, Duration),
    /// `anabranch node wait`, until it succeeds.
    Wait,
    Pause(Duration),
    /// Asks it to stop, as a service manager would.
    Stop(usize),
    /// Kills it, and empties its disk if it has one.
    Wipe(usize),
    Freeze(usize),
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
            Step::Begin(verb, node, span) => self.begin(cluster, verb, node, span).map(|()| true)?,
            Step::Wait => self.succeeded(cluster, &["node", "wait", "--controllers", "3"])?,
            Step::Pause(span) => self.since.elapsed() >= span,
            Step::Stop(node) => cluster.nodes[node].stop().map(|()| true)?,
            Step::Wipe(node) => cluster.nodes[node].wipe().map(|()| true)?,
            Step::Freeze(node) => cluster.nodes[node].freeze().map(|()| true)?,
            Step::Start(node) => cluster.nodes[node].revive().map(|()| true)?,
        };
        if !is_done {
            return Ok(None);
        }
        self.since = Instant::now();
        Ok(self.steps.pop_front())
    }

    /// This blocks, since a move can be over in tens of milliseconds.
    fn begin(&mut self, cluster: &Cluster, verb: &str, node: usize, span: Duration) -> Result<()> {
        let (node, changes, start) = (&cluster.nodes[node], cluster.node_changes()?, Instant::now());
        self.command = Some(cluster.operate(&["node", verb, node.role.word(), &node.name])?);
        while cluster.node_changes()? == changes && start.elapsed() < HEARD_WITHIN {
            thread::sleep(LOOK_EVERY);
        }
        thread::sleep(span);
        Ok(())
    }

    fn succeeded(&mut self, cluster: &Cluster, words: &[&str]) -> Result<bool> {
        let mut command = self.command.take().map_or_else(|| cluster.operate(words), Ok)?;
        let ended = command.ended()?;
        self.command = ended.is_none().then_some(command);
        Ok(ended.is_some_and(|status| status.success()))
    }
}
