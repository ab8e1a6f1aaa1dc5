//! All that a world is, behind its one lock. No task runs and none is dropped while that is held.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anabranch_platform::Env;
use fastrand::Rng;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use crate::clock::{Clock, Micros};
use crate::disk::DiskState;
use crate::executor::{Executor, TaskId, Work};
use crate::machine::{MachineState, Traffic};
use crate::network::Network;

/// No honest work runs this long without every task waiting at once.
const MAX_POLLS_WITHOUT_REST: u64 = 5_000_000;
const EMFILE: i32 = 24;
const DEFAULT_TIME_LIMIT: Micros = 24 * 3600 * 1_000_000;

pub(crate) type AddTlsLayer = Box<dyn Fn(&Env) -> Env + Send>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct NodeId(pub usize);

/// One run of a node, from its start to its crash.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Process {
    pub node: NodeId,
    pub life: u32,
}

pub(crate) type Descriptor = Arc<()>;

pub(crate) struct NodeState {
    pub name: Arc<str>,
    pub life: u32,
    pub paused: bool,
    pub swamped: bool,
    /// It pauses after this many more polls, and says so.
    pub fuse: Option<(u64, oneshot::Sender<()>)>,
    pub powered: bool,
    pub wall_offset: i64,
    /// For how long its monotonic clock has stood still.
    pub suspended_for: Duration,
    pub disk: DiskState,
    pub machine: Option<usize>,
    /// Each of its process's sockets holds a clone.
    pub descriptor: Descriptor,
    pub sent: Traffic,
    pub received: Traffic,
}

impl NodeState {
    fn holds_back(&self, is_ahead: bool) -> bool {
        self.paused || (self.swamped && !is_ahead)
    }

    fn burn_fuse(&mut self) {
        let is_spent = |(polls, _): &mut (u64, _)| {
            *polls -= 1;
            *polls == 0
        };
        if let Some((_, paused)) = self.fuse.take_if(is_spent) {
            self.paused |= paused.send(()).is_ok();
        }
    }
}

pub(crate) struct State {
    pub rng: Rng,
    pub clock: Clock,
    pub executor: Executor,
    pub network: Network,
    pub tls_layer: Option<AddTlsLayer>,
    pub nodes: Vec<NodeState>,
    pub machines: Vec<MachineState>,
    pub counts: FxHashMap<&'static str, u64>,
    pub awaiting_count: Vec<oneshot::Sender<(NodeId, &'static str)>>,
    pub trace: u64,
    pub polls: u64,
    pub running: NodeId,
    pub time_limit: Micros,
    pub longest_poll: Micros,
    pub confines_panics: bool,
    pub threads: usize,
    pub panics_at: Option<&'static str>,
    /// When a pause or a fault of the network was last seen to be in force.
    pub disturbed_at: Option<Micros>,
    rested_at_poll: u64,
}

impl State {
    pub fn new(seed: u64) -> Self {
        Self {
            rng: Rng::with_seed(seed),
            clock: Clock::default(),
            executor: Executor::default(),
            network: Network::default(),
            tls_layer: None,
            nodes: Vec::new(),
            machines: Vec::new(),
            counts: FxHashMap::default(),
            awaiting_count: Vec::new(),
            trace: 0,
            polls: 0,
            running: NodeId(0),
            time_limit: DEFAULT_TIME_LIMIT,
            longest_poll: 0,
            confines_panics: false,
            threads: 1,
            panics_at: None,
            disturbed_at: None,
            rested_at_poll: 0,
        }
    }

    pub fn find(&self, name: &str) -> Option<NodeId> {
        self.nodes.iter().position(|node| &*node.name == name).map(NodeId)
    }

    pub fn is_alive(&self, process: Process) -> bool {
        self.nodes[process.node.0].life == process.life
    }

    pub fn descriptor_limit(&self, node: NodeId) -> Option<u64> {
        self.machines[self.nodes[node.0].machine?].descriptor_limit
    }

    pub fn take_descriptor(&self, node: NodeId) -> io::Result<Descriptor> {
        let descriptor = &self.nodes[node.0].descriptor;
        match self.descriptor_limit(node) {
            Some(limit) if Arc::strong_count(descriptor) as u64 > limit => {
                Err(io::Error::from_raw_os_error(EMFILE))
            }
            _ => Ok(descriptor.clone()),
        }
    }

    /// Whatever may end a disturbance calls this first.
    pub fn note_disturbance(&mut self) {
        let Network { cuts, impairments, conditions, .. } = &self.network;
        let is_network_sound = cuts.is_empty() && impairments.is_empty() && conditions.spike_chance == 0.0;
        if !is_network_sound || self.nodes.iter().any(|it| it.holds_back(false)) {
            self.disturbed_at = Some(self.clock.now);
        }
    }

    pub fn record(&mut self, value: u64) {
        self.trace = (self.trace.rotate_left(23) ^ value).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }

    /// The next task to run, letting time pass until there is one.
    pub fn next_task(&mut self) -> (TaskId, Work) {
        if self.longest_poll > 0 && self.rng.u8(..8) == 0 {
            self.clock.advance_to(self.clock.now + self.rng.u64(..=self.longest_poll));
        }
        loop {
            self.resume_flows();
            if let Some((id, node, work)) =
                self.executor.pick(&mut self.rng, |node, is_ahead| self.nodes[node.0].holds_back(is_ahead))
            {
                self.running = node;
                self.polls += 1;
                self.nodes[node.0].burn_fuse();
                self.record(id.serial ^ self.clock.now.rotate_left(24));
                let spinning = self.polls - self.rested_at_poll > MAX_POLLS_WITHOUT_REST;
                assert!(!spinning, "a task on {} spins without waiting", self.nodes[node.0].name);
                return (id, work);
            }
            let due =
                self.clock.next_due().expect("the scenario is stuck: every task waits, and no timer is set");
            assert!(due <= self.time_limit, "the scenario is stuck: it ran into the world's time limit");
            self.clock.advance_to(due);
            self.rested_at_poll = self.polls;
        }
    }
}
