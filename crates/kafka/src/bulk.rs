//! Keeps large reads and writes from holding up small ones, with which they share a thread.
//!
//! A commit makes every partition ready at once, and a small batch passes through several tasks. It would wait for all of the
//! commit in each. So one large step runs at a time, and all small work that is ready comes between two of them.
//!
//! A turn is given up before its step begins. So a step may wait for anything, such as a client, and holds up no other.

use anabranch_platform::Env;

use crate::tuning::{BULK_BYTES, LONGEST_WAIT_FOR_TURN};

pub struct BulkTurns {
    env: Env,
    line: tokio::sync::Mutex<()>,
}

impl BulkTurns {
    pub fn new(env: &Env) -> Self {
        Self { env: env.clone(), line: Default::default() }
    }

    /// Comes between any two steps of a task that each copy so many bytes.
    pub async fn wait(&self, bytes: usize) {
        if bytes >= BULK_BYTES {
            let _first_in_line = self.env.timeout(LONGEST_WAIT_FOR_TURN, self.line.lock()).await;
            tokio::task::yield_now().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::Arc;
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use anabranch_world::World;
    use futures::future::join_all;
    use parking_lot::Mutex;

    use super::*;

    #[test]
    fn small_work_waits_for_one_large_step_at_a_time_and_large_ones_go_in_turn() {
        World::run(0, async |world| {
            let (turns, steps) = (Arc::new(BulkTurns::new(&world.env())), Arc::new(Mutex::new(Vec::new())));
            let large = |number| {
                let (turns, steps) = (turns.clone(), steps.clone());
                world.env().spawn(async move {
                    for _ in 0..3 {
                        turns.wait(BULK_BYTES).await;
                        steps.lock().push(number);
                    }
                })
            };
            let tasks = Vec::from_iter((0..50).map(large));
            for _ in 0..7 {
                turns.wait(BULK_BYTES - 1).await;
                tokio::task::yield_now().await;
            }
            assert!(steps.lock().len() <= 7, "{:?}", steps.lock());
            join_all(tasks).await;
            // While one waits, no other has two turns.
            let steps = steps.lock();
            for waiter in 0..50 {
                for others in steps.split(|it| *it == waiter).skip(1).take(2) {
                    assert_eq!(BTreeSet::from_iter(others).len(), others.len(), "{steps:?}");
                }
            }
        });
    }

    #[test]
    fn no_turn_is_kept_by_a_request_that_is_given_up_nor_lost_to_endless_small_work() {
        World::run(0, async |world| {
            let (turns, small_steps) = (BulkTurns::new(&world.env()), Arc::new(AtomicUsize::new(0)));
            let own = small_steps.clone();
            let _small = world.env().spawn(async move {
                while own.fetch_add(1, Relaxed) < 10_000 {
                    tokio::task::yield_now().await;
                }
            });
            let mut given_up = [(); 2].map(|()| Box::pin(turns.wait(BULK_BYTES)));
            assert!(futures::poll!(join_all(&mut given_up)).is_pending());
            tokio::join!(turns.wait(BULK_BYTES), async { drop(given_up) });
            assert!(small_steps.load(Relaxed) < 10);
        });
    }

    #[test]
    fn a_step_goes_ahead_if_the_line_moves_too_slowly() {
        World::run(0, async |world| {
            let turns = BulkTurns::new(&world.env());
            let _ahead = turns.line.lock().await;
            assert!(world.env().timeout(2 * LONGEST_WAIT_FOR_TURN, turns.wait(BULK_BYTES)).await.is_some());
        });
    }
}
