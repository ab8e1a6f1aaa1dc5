//! A request that outlives the call which waits for it.
//!
//! A caller in a `select!` may be cancelled more often than the store can answer. If each of its calls asked afresh, it
//! would never get any further.

use anabranch_platform::{Env, Task};

pub struct Resumable<T>(Option<Task<T>>);

impl<T> Default for Resumable<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T: Send + 'static> Resumable<T> {
    /// Waits for the request that a cancelled call has left, or else for a new one. Safe to cancel.
    pub async fn run<F>(&mut self, env: &Env, request: impl FnOnce() -> F) -> T
    where
        F: Future<Output = T> + Send + 'static,
    {
        let answer = self.0.get_or_insert_with(|| env.spawn(request())).await;
        self.0 = None;
        answer
    }

    /// Whether there is a request whose answer has not been taken.
    pub fn is_pending(&self) -> bool {
        self.0.is_some()
    }

    /// The next call asks afresh.
    pub fn take(&mut self) -> Option<Task<T>> {
        self.0.take()
    }
}
