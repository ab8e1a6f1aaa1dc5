//! What a node may ask of its machine.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::{Address, Timestamp};
use async_trait::async_trait;
use futures::future::{BoxFuture, Either, select};

use crate::{Listener, Socket, Task, Vitals};

/// As good as for ever. A span may come from a caller, and one that overflowed the clock would stop the node.
const LONGEST_SLEEP: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

/// A real or simulated machine. Its methods are described on [`Env`].
#[async_trait]
pub trait Platform: Send + Sync + 'static {
    fn now(&self) -> Instant;
    fn wall_clock(&self) -> Timestamp;
    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()>;
    fn spawn(&self, task: BoxFuture<'static, ()>);
    fn random(&self) -> u64;
    fn count(&self, event: &'static str);
    async fn connect(&self, address: &Address) -> io::Result<Socket>;
    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>>;
}

#[derive(Clone)]
pub struct Env(Arc<dyn Platform>, Arc<Vitals>);

impl Env {
    pub fn new(platform: impl Platform) -> Self {
        Self(Arc::new(platform), Arc::default())
    }

    /// Never goes back.
    pub fn now(&self) -> Instant {
        self.0.now()
    }

    /// May jump either way.
    pub fn wall_clock(&self) -> Timestamp {
        self.0.wall_clock()
    }

    pub fn sleep(&self, span: Duration) -> BoxFuture<'static, ()> {
        self.sleep_until(self.now() + span.min(LONGEST_SLEEP))
    }

    pub fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.0.sleep_until(deadline)
    }

    /// Gives `work` up, with `None`, if it takes longer than `limit`.
    pub async fn timeout<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        match select(pin!(work), self.sleep(limit)).await {
            Either::Left((output, _)) => Some(output),
            Either::Right(_) => None,
        }
    }

    pub fn spawn<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> Task<T> {
        let (task, run) = Task::wrap(work);
        self.0.spawn(run);
        task
    }

    /// Good for identities and jitter, but not for secrets.
    pub fn random(&self) -> u64 {
        self.0.random()
    }

    /// Counts an uncommon event, such as `"ledger_rolled"`. The simulator uses these to see which paths it reached,
    /// and each is a metric.
    pub fn count(&self, event: &'static str) {
        self.1.count(event);
        self.0.count(event);
    }

    pub fn vitals(&self) -> &Arc<Vitals> {
        &self.1
    }

    pub async fn connect(&self, address: &Address) -> io::Result<Socket> {
        self.0.connect(address).await
    }

    pub async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        self.0.listen(address).await
    }
}
