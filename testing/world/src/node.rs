//! One machine with one process on it, and the ways in which they fail.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, io};

use anabranch_model::{Address, Timestamp};
use anabranch_platform::{DatagramRole, DatagramSocket, Env, Listener, Platform, Socket};
use async_trait::async_trait;
use futures::FutureExt;
use futures::future::BoxFuture;

use crate::clock::{Sleep, micros};
use crate::executor::Work;
use crate::state::{NodeId, Process, State};
use crate::{SimulatedDisk, Traffic, World, socket, udp};

/// What every wall clock shows when the world begins: a day in 2027.
const WALL_CLOCK_START: u64 = 1_800_000_000_000_000;

#[derive(Clone)]
pub struct Node {
    pub(crate) world: World,
    pub(crate) id: NodeId,
    pub(crate) name: Arc<str>,
}

impl Node {
    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn address(&self, port: u16) -> Address {
        format!("{}:{port}", self.name).parse().expect("a node's name is a host name")
    }

    /// The machine as its present process sees it. After a crash that `Env` is dead, and this gives the next
    /// process's. It switches the machine on if it was off.
    pub fn env(&self) -> Env {
        let State { nodes, tls_layer, .. } = &mut *self.world.state();
        nodes[self.id.0].powered = true;
        let process = Process { node: self.id, life: nodes[self.id.0].life };
        let env = Env::new(Simulated { world: self.world.clone(), process });
        tls_layer.as_ref().map(|add| add(&env)).unwrap_or(env)
    }

    /// Rises with each crash and each loss of power.
    pub fn life(&self) -> u32 {
        self.world.state().nodes[self.id.0].life
    }

    pub fn disk(&self) -> SimulatedDisk {
        SimulatedDisk(self.clone())
    }

    /// All that it has sent, in all its lives.
    pub fn sent(&self) -> Traffic {
        self.world.state().nodes[self.id.0].sent
    }

    /// All that has been sent to it.
    pub fn received(&self) -> Traffic {
        self.world.state().nodes[self.id.0].received
    }

    /// Runs `program` on this node until it ends or the node crashes.
    pub fn start<F: Future<Output = ()> + Send + 'static>(&self, program: impl FnOnce(Env) -> F) {
        let env = self.env();
        env.spawn(program(env.clone())).detach();
    }

    /// Freezes the process. Its machine still takes connections and fills its sockets' buffers.
    pub fn pause(&self) {
        tracing::info!("{self} paused");
        self.world.state().nodes[self.id.0].paused = true;
    }

    /// Freezes the process once its tasks have taken this many more steps, unless the result has been dropped. So
    /// a test can strike at each point of a protocol in turn.
    pub fn pause_after(&self, polls: u64) -> impl Future<Output = ()> + use<> {
        assert!(polls > 0, "use `pause` to freeze a node at once");
        let (fuse, paused) = tokio::sync::oneshot::channel();
        self.world.state().nodes[self.id.0].fuse = Some((polls, fuse));
        paused.map(|paused| paused.expect("a node has one fuse at a time"))
    }

    /// Until it is resumed, the process has such a backlog that only tasks that were spawned ahead get a turn.
    pub fn swamp(&self) {
        tracing::info!("{self} swamped");
        self.world.state().nodes[self.id.0].swamped = true;
    }

    pub fn resume(&self) {
        tracing::info!("{self} resumed");
        let mut state = self.world.state();
        state.note_disturbance();
        state.nodes[self.id.0].paused = false;
        state.nodes[self.id.0].swamped = false;
        state.executor.release_held();
    }

    /// Ends a pause of this length as if the machine had been suspended, so that its monotonic clock has stood still.
    /// Timers that were set before it may fire early.
    pub fn resume_from_suspension(&self, span: Duration) {
        self.world.state().nodes[self.id.0].suspended_for += span;
        self.resume();
    }

    /// Kills the process. Its connections are reset, and new ones refused.
    pub fn crash(&self) {
        tracing::info!("{self} crashed");
        let tasks = self.world.state().end_process(self.id);
        drop(tasks);
    }

    /// Kills the machine without a word. Its peers hear nothing until it is on again and they send to it.
    /// Its disk loses or tears what was not synced.
    pub fn lose_power(&self) {
        tracing::info!("{self} lost power");
        let tasks = {
            let state = &mut *self.world.state();
            state.nodes[self.id.0].powered = false;
            state.nodes[self.id.0].disk.lose_power(&mut state.rng);
            state.end_process(self.id)
        };
        drop(tasks);
    }

    pub fn jump_clock_forward(&self, span: Duration) {
        self.world.state().nodes[self.id.0].wall_offset += micros(span) as i64;
    }

    pub fn jump_clock_back(&self, span: Duration) {
        self.world.state().nodes[self.id.0].wall_offset -= micros(span) as i64;
    }
}

impl PartialEq for Node {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.name)
    }
}

impl State {
    /// The sockets go first, so that nothing that the tasks' destructors do reaches the network.
    pub(crate) fn end_process(&mut self, id: NodeId) -> Vec<Work> {
        self.note_disturbance();
        self.nodes[id.0].life += 1;
        self.nodes[id.0].paused = false;
        self.nodes[id.0].swamped = false;
        self.nodes[id.0].descriptor = Arc::default();
        self.disconnect(id);
        self.executor.evict(id)
    }
}

struct Simulated {
    world: World,
    process: Process,
}

impl Simulated {
    fn start(&self, is_ahead: bool, task: BoxFuture<'static, ()>) {
        let mut state = self.world.state();
        if state.is_alive(self.process) {
            state.executor.spawn(self.process.node, is_ahead, task);
        }
    }
}

#[async_trait]
impl Platform for Simulated {
    fn now(&self) -> Instant {
        let suspended_for = self.world.state().nodes[self.process.node.0].suspended_for;
        self.world.began + self.world.elapsed() - suspended_for
    }

    fn wall_clock(&self) -> Timestamp {
        let state = self.world.state();
        let offset = state.nodes[self.process.node.0].wall_offset;
        Timestamp((WALL_CLOCK_START + state.clock.now).saturating_add_signed(offset))
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        let deadline = deadline + self.world.state().nodes[self.process.node.0].suspended_for;
        Sleep::until(self.world.clone(), micros(deadline.saturating_duration_since(self.world.began))).boxed()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.start(false, task);
    }

    fn spawn_ahead(&self, task: BoxFuture<'static, ()>) {
        self.start(true, task);
    }

    fn random(&self) -> u64 {
        self.world.state().rng.u64(..)
    }

    fn secret(&self) -> u64 {
        self.random()
    }

    fn count(&self, event: &'static str) {
        tracing::debug!(event);
        let mut state = self.world.state();
        *state.counts.entry(event).or_default() += 1;
        assert!(state.panics_at != Some(event), "a bug was planted at {event}");
        for waiter in state.awaiting_count.drain(..) {
            let _ = waiter.send((self.process.node, event));
        }
    }

    fn descriptor_limit(&self) -> Option<u64> {
        self.world.state().descriptor_limit(self.process.node)
    }

    fn thread(&self) -> usize {
        let state = self.world.state();
        xxhash_rust::xxh3::xxh3_64(&state.polls.to_le_bytes()) as usize % state.threads
    }

    fn confines_panics(&self) -> bool {
        self.world.state().confines_panics
    }

    async fn connect(&self, address: &Address) -> io::Result<Socket> {
        socket::connect(&self.world, self.process, address).await
    }

    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        socket::listen(&self.world, self.process, address)
    }

    async fn resolve(&self, address: &Address) -> io::Result<SocketAddr> {
        udp::resolve(&self.world, address)
    }

    fn open_datagram_socket(&self, purpose: DatagramRole<'_>) -> io::Result<Box<dyn DatagramSocket>> {
        udp::open(&self.world, self.process, purpose)
    }
}
