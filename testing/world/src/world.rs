//! Runs a scenario, and gives it the handles on time, chance and the network.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Context;
use std::time::{Duration, Instant};
use std::{fmt, thread};

use anabranch_platform::{Env, TlsLayer};
use fastrand::Rng;
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;
use tracing::subscriber::DefaultGuard;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::clock::{Sleep, micros};
use crate::state::{NodeId, NodeState, State};
use crate::{Conditions, Impairment, Node};

#[derive(Clone)]
pub struct World {
    state: Arc<Mutex<State>>,
    pub(crate) began: Instant,
    seed: u64,
}

impl World {
    /// The node on which the scenario itself runs.
    pub const SCENARIO_NODE: &str = "world";

    /// Runs `scenario` to its end, then drops every task. A panic in any task ends the run, and so does a
    /// scenario that is stuck or a task that spins.
    pub fn run<F: Future>(seed: u64, scenario: impl FnOnce(World) -> F) -> F::Output {
        let mut output = None;
        let slot = &mut output;
        Self::run_boxed(seed, Box::new(|world| scenario(world).map(|it| *slot = Some(it)).boxed_local()));
        output.expect("the scenario has ended")
    }

    /// Without type parameters, it is compiled once and not for each test.
    fn run_boxed<'a>(seed: u64, scenario: Box<dyn FnOnce(World) -> LocalBoxFuture<'a, ()> + 'a>) {
        #[expect(
            clippy::disallowed_methods,
            reason = "an Instant cannot be made up; only differences are used"
        )]
        let world = Self { state: Arc::new(Mutex::new(State::new(seed))), began: Instant::now(), seed };
        let node = world.node(Self::SCENARIO_NODE).id;
        let _logging = world.log_if_asked();
        let _ending = Ending(world.clone());
        let mut scenario = scenario(world.clone());
        // The scenario need not be `Send`, so an empty task takes its turns for it.
        let stand_in = world.state().executor.spawn(node, false, std::future::pending().boxed());
        loop {
            let (id, mut work) = world.state().next_task();
            let mut cx = Context::from_waker(&work.waker);
            if id == stand_in && scenario.as_mut().poll(&mut cx).is_ready() {
                return;
            }
            let finished = work.future.as_mut().poll(&mut cx).is_ready();
            let over = world.state().executor.put_back(id, work, finished);
            drop(over);
        }
    }

    /// The node of this name, which is also its host name. It is made when first named.
    pub fn node(&self, name: &str) -> Node {
        let mut state = self.state();
        let id = state.find(name).unwrap_or_else(|| {
            let node = NodeState {
                name: name.into(),
                life: 0,
                paused: false,
                swamped: false,
                fuse: None,
                powered: true,
                wall_offset: 0,
                suspended_for: Duration::ZERO,
                disk: Default::default(),
                machine: None,
                descriptor: Default::default(),
                sent: Default::default(),
                received: Default::default(),
            };
            state.nodes.push(node);
            NodeId(state.nodes.len() - 1)
        });
        Node { world: self.clone(), id, name: state.nodes[id.0].name.clone() }
    }

    /// Every node that has been named so far.
    pub fn nodes(&self) -> Vec<Node> {
        let node =
            |(id, it): (_, &NodeState)| Node { world: self.clone(), id: NodeId(id), name: it.name.clone() };
        self.state().nodes.iter().enumerate().map(node).collect()
    }

    /// The scenario's own machine.
    pub fn env(&self) -> Env {
        self.node(Self::SCENARIO_NODE).env()
    }

    pub fn seed(&self) -> u64 {
        self.seed
    }

    /// A generator that depends only on the seed and `name`. New scenarios draw their faults from one, so that a
    /// change to the product does not change which faults a seed has.
    pub fn rng_for(&self, name: &str) -> Rng {
        Rng::with_seed(xxh3_64_with_seed(name.as_bytes(), self.seed))
    }

    /// A new generator, which depends on the seed and on all that has been drawn so far.
    pub fn rng(&self) -> Rng {
        self.state().rng.fork()
    }

    pub fn elapsed(&self) -> Duration {
        Duration::from_micros(self.state().clock.now)
    }

    pub fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send + Unpin + use<> {
        let due = self.state().clock.now.saturating_add(micros(span));
        Sleep::until(self.clone(), due)
    }

    /// How much virtual time may pass before the scenario counts as stuck. A day, unless set.
    pub fn set_time_limit(&self, limit: Duration) {
        self.state().time_limit = micros(limit);
    }

    /// Lets some polls take up to this long, so that timers and packets land in the middle of a node's work.
    pub fn set_longest_poll(&self, span: Duration) {
        self.state().longest_poll = micros(span);
    }

    /// Has `Env::confine` catch panics, as it does in production. Otherwise every broken invariant ends the run.
    pub fn confine_panics(&self) {
        self.state().confines_panics = true;
    }

    /// Has each poll seem to be on any of so many threads, so that shards pass work to each other as a busy host's do.
    pub fn feign_threads(&self, count: usize) {
        self.state().threads = count;
    }

    /// Plants a bug: whoever counts this event panics.
    pub fn panic_at(&self, event: &'static str) {
        self.confine_panics();
        self.state().panics_at = Some(event);
    }

    /// Puts every `Env` that is given out from now on behind `tls_layer`, as in a secure cluster.
    pub fn set_tls(&self, tls_layer: impl TlsLayer + Clone) {
        self.state().tls_layer = Some(Box::new(move |env| env.with_tls(Some(tls_layer.clone()))));
    }

    pub fn set_conditions(&self, conditions: Conditions) {
        let mut state = self.state();
        state.note_disturbance();
        state.network.conditions = conditions;
    }

    /// For how long no node has been paused or swamped, and no link has been cut, impaired or given spikes of delay.
    pub fn calm_for(&self) -> Duration {
        let mut state = self.state();
        state.note_disturbance();
        state.disturbed_at.map_or(Duration::MAX, |then| Duration::from_micros(state.clock.now - then))
    }

    /// How many datagrams are lost, or have a copy that may be seconds late.
    pub fn set_mishap_chance(&self, chance: f64) {
        self.state().network.mishap_chance = chance;
    }

    /// Stalls all that `from` sends to `to`, until it is mended. Neither can connect to the other meanwhile.
    pub fn cut_one_way(&self, from: &Node, to: &Node) {
        tracing::info!("cut from {from} to {to}");
        self.state().network.cuts.insert((from.id, to.id));
    }

    pub fn cut(&self, a: &Node, b: &Node) {
        self.cut_one_way(a, b);
        self.cut_one_way(b, a);
    }

    /// Impairs all that `from` sends to `to`, until it is mended.
    pub fn impair(&self, from: &Node, to: &Node, impairment: Impairment) {
        tracing::info!(?impairment, "impaired from {from} to {to}");
        self.state().network.impairments.insert((from.id, to.id), impairment);
    }

    /// Ends the cuts and impairments between two nodes, both ways. What was stalled goes on.
    pub fn mend(&self, a: &Node, b: &Node) {
        tracing::info!("mended between {a} and {b}");
        self.state().mend(|from, to| (from, to) == (a.id, b.id) || (from, to) == (b.id, a.id));
    }

    /// Ends every cut and impairment.
    pub fn heal(&self) {
        tracing::info!("healed");
        self.state().mend(|_, _| true);
    }

    /// Resets the connections between two nodes. Some of what is in flight is lost.
    pub fn reset(&self, a: &Node, b: &Node) {
        tracing::info!("reset between {a} and {b}");
        self.state().reset_between(a.id, b.id);
    }

    /// How often `Env::count` was called with this event, on any node.
    pub fn count(&self, event: &str) -> u64 {
        self.state().counts.get(event).copied().unwrap_or(0)
    }

    /// Waits for the next call of `Env::count`, so that a fault can be aimed at a rare moment.
    pub async fn next_count(&self) -> (Node, &'static str) {
        let (waiter, counted) = oneshot::channel();
        self.state().awaiting_count.push(waiter);
        let (id, event) = counted.await.expect("the world keeps its waiters");
        (Node { world: self.clone(), id, name: self.state().nodes[id.0].name.clone() }, event)
    }

    pub fn counts(&self) -> BTreeMap<&'static str, u64> {
        self.state().counts.iter().map(|(&event, &count)| (event, count)).collect()
    }

    /// A hash of which task ran when, and of every byte sent. Two runs of one seed give the same.
    pub fn trace(&self) -> u64 {
        self.state().trace
    }

    pub fn polls(&self) -> u64 {
        self.state().polls
    }

    pub(crate) fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    fn log_if_asked(&self) -> Option<DefaultGuard> {
        let filter = std::env::var("WORLD_LOG").ok()?;
        let log = tracing_subscriber::fmt().with_env_filter(filter).with_timer(self.clone()).with_ansi(false);
        Some(tracing::subscriber::set_default(log.with_test_writer().finish()))
    }
}

impl FormatTime for World {
    fn format_time(&self, out: &mut Writer<'_>) -> fmt::Result {
        let state = self.state();
        write!(out, "{:11.6} {:12}", state.clock.now as f64 / 1e6, state.nodes[state.running.0].name)
    }
}

/// Tasks hold the world and the world holds them, so it must drop them for either to be freed.
struct Ending(World);

impl Drop for Ending {
    fn drop(&mut self) {
        let world = &self.0;
        if thread::panicking() {
            let state = world.state();
            let (time, node) = (Duration::from_micros(state.clock.now), &state.nodes[state.running.0].name);
            eprintln!("the world of seed {} stopped at {time:?}, on node {node}", world.seed);
        }
        let nodes = world.state().nodes.len();
        for id in (0..nodes).map(NodeId) {
            let tasks = world.state().end_process(id);
            drop(tasks);
        }
    }
}
