//! A host that replays a log which another owns, in case it is the next to take it over.
//!
//! Its rounds are cut short at any point, and may be so far apart that the log is truncated or changes hands between them.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anabranch_ledger::{LogClient, Preload, Stopped};
use anabranch_model::{Error, LogId};
use anabranch_platform::{Env, Task};
use fastrand::Rng;
use tokio::sync::Mutex;

use super::machine::Chain;
use crate::Chance;

const SHORTEST_GAP: Duration = Duration::from_millis(50);

pub struct Successor {
    preload: Arc<Mutex<Preload<Chain>>>,
    task: Task<Infallible>,
}

impl Successor {
    pub fn start(env: &Env, client: LogClient, log: LogId) -> Self {
        let preload = Arc::<Mutex<_>>::default();
        Self { task: env.spawn(follow(env.clone(), client, log, preload.clone())), preload }
    }

    pub async fn stop(self) -> Preload<Chain> {
        drop(self.task);
        std::mem::take(&mut *self.preload.lock().await)
    }
}

async fn follow(env: Env, client: LogClient, log: LogId, preload: Arc<Mutex<Preload<Chain>>>) -> Infallible {
    let (mut preload, mut rng) = (preload.lock().await, Rng::with_seed(env.random()));
    let longest_gap = Duration::from_millis(rng.pick(&[200, 2000, 20_000]));
    loop {
        let limit = Duration::from_micros(rng.up_to(10_000_000, 5));
        match env.timeout(limit, preload.catch_up(&client, log)).await {
            None => env.count("preload_cut_short"),
            Some(Err(stopped @ (Stopped::Halted(_) | Stopped::Failed(Error::Malformed(_))))) => {
                panic!("a successor cannot replay {log}: {stopped}")
            }
            Some(_) => {}
        }
        env.sleep(SHORTEST_GAP + rng.span(longest_gap)).await;
    }
}
