//! A program on a node, with a supervisor that starts it again if it ends by itself.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anabranch_model::NodeName;
use anabranch_platform::{Env, HealthReport, Metrics};
use anabranch_world::{Node, World};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::Chance;

const LONGEST_RESTART: Duration = Duration::from_secs(2);

pub struct Process {
    pub node: Node,
    world: World,
    program: Box<dyn Fn(Env) -> BoxFuture<'static, ()> + Send + Sync>,
    state: Mutex<State>,
    starts: AtomicU64,
    metrics: Mutex<Weak<Metrics>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Running,
    Stopped,
    /// Its machine will never be back.
    Lost,
}

impl Process {
    pub(crate) fn new<F: Future<Output = ()> + Send + 'static>(
        world: &World,
        name: &str,
        program: impl Fn(Env) -> F + Send + Sync + 'static,
    ) -> Arc<Self> {
        let program = Box::new(move |env| program(env).boxed());
        Arc::new(Self {
            node: world.node(name),
            world: world.clone(),
            program,
            state: State::Stopped.into(),
            starts: 0.into(),
            metrics: Mutex::default(),
        })
    }

    pub fn name(&self) -> NodeName {
        self.node.name().parse().expect("a process has a valid name")
    }

    /// Does nothing if it is running, or lost.
    pub fn start(self: &Arc<Self>) {
        if self.change(State::Stopped, State::Running) {
            tracing::info!("{} started", self.node);
            self.starts.fetch_add(1, Relaxed);
            let process = self.clone();
            self.node.start(|env| {
                *self.metrics.lock() = Arc::downgrade(env.metrics());
                (self.program)(env).map(move |()| process.exit())
            });
        }
    }

    /// What its `/readyz` would go by.
    pub fn health(&self) -> HealthReport {
        self.metrics.lock().upgrade().expect("it is running").examine()
    }

    /// How often it has been started.
    pub fn starts(&self) -> u64 {
        self.starts.load(Relaxed)
    }

    pub fn crash(&self) {
        if self.change(State::Running, State::Stopped) {
            self.node.crash();
        }
    }

    pub fn lose_power(&self) {
        self.change(State::Running, State::Stopped);
        self.node.lose_power();
    }

    pub fn lose_for_good(&self) {
        *self.state.lock() = State::Lost;
        self.node.lose_power();
    }

    pub fn is_lost(&self) -> bool {
        *self.state.lock() == State::Lost
    }

    fn exit(self: Arc<Self>) {
        self.crash();
        let (supervisor, pause) =
            (self.world.env(), self.world.sleep(self.world.rng().span(LONGEST_RESTART)));
        supervisor.spawn(pause.map(move |()| self.start())).detach();
    }

    fn change(&self, from: State, to: State) -> bool {
        let mut state = self.state.lock();
        let changes = *state == from;
        if changes {
            *state = to;
        }
        changes
    }
}
