//! Pauses between tries, which grow, and are jittered so that many callers do not return at once.

use std::time::Duration;

use futures::future::BoxFuture;

use crate::Env;

#[derive(Clone, Debug)]
pub struct Backoff {
    shortest: Duration,
    longest: Duration,
    next: Duration,
}

impl Backoff {
    pub fn new(shortest: Duration, longest: Duration) -> Self {
        Self { shortest, longest, next: shortest }
    }

    pub fn next_pause(&mut self, env: &Env) -> Duration {
        let pause = self.next;
        self.next = (pause * 2).min(self.longest);
        pause / 2 + pause / 2 * (env.random() % 1024) as u32 / 1024
    }

    pub fn wait(&mut self, env: &Env) -> BoxFuture<'static, ()> {
        env.sleep(self.next_pause(env))
    }

    pub fn reset(&mut self) {
        self.next = self.shortest;
    }
}

impl Default for Backoff {
    /// Short enough to add little to a failover.
    fn default() -> Self {
        Self::new(Duration::from_millis(10), Duration::from_millis(200))
    }
}
