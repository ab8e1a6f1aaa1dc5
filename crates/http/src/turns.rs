//! Keeps HTTP from taking a node's thread away from its own work.
//!
//! One request costs little, but a thousand that are ready at once would all run before the node next looked at its
//! sockets, and it would be found silent. So connections share a slice of time, and then wait in line for the next.

use std::pin::pin;
use std::time::Duration;

use anabranch_platform::Env;
use parking_lot::Mutex;

const SLICE: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Turns {
    line: tokio::sync::Mutex<()>,
    /// Of the present slice.
    spent: Mutex<Duration>,
}

impl Turns {
    /// Polls `work` only in its turn.
    pub async fn share<T>(&self, env: &Env, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            let first_in_line = self.line.lock().await;
            if *self.spent.lock() >= SLICE {
                tokio::task::yield_now().await;
                *self.spent.lock() = Duration::ZERO;
            }
            drop(first_in_line);
            let began = env.now();
            let polled = futures::poll!(&mut work);
            *self.spent.lock() += env.now() - began;
            match polled {
                std::task::Poll::Ready(output) => return output,
                std::task::Poll::Pending => futures::pending!(),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[tokio::test]
    async fn the_node_runs_between_any_two_requests_that_each_use_up_a_slice() {
        let (env, turns, done) = (Env::real(), Arc::new(Turns::default()), Arc::new(AtomicUsize::new(0)));
        for _ in 0..100 {
            let (clock, turns, done) = (env.clone(), turns.clone(), done.clone());
            let request = async move {
                let work = async {
                    let end = clock.now() + SLICE;
                    while clock.now() < end {}
                    done.fetch_add(1, Relaxed);
                };
                turns.share(&clock, work).await;
            };
            env.spawn(request).detach();
        }
        while done.load(Relaxed) < 100 {
            let before = done.load(Relaxed);
            tokio::task::yield_now().await;
            assert!(done.load(Relaxed) <= before + 2, "{} ran in a row", done.load(Relaxed) - before);
        }
    }
}
