//! Runs a scenario under many seeds, on every core.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;
use std::{fmt, panic, thread};

use anabranch_world::World;
use futures::future::LocalBoxFuture;
use parking_lot::Mutex;

const SEEDS_IN_A_SOAK: u64 = 100_000;

/// A workload with its faults and its checks. It panics when a promise is broken.
pub struct Scenario {
    pub name: &'static str,
    pub run: fn(World) -> LocalBoxFuture<'static, ()>,
    /// Events of `Env::count` that a few hundred seeds must reach, or the scenario has gone soft.
    pub must_reach: &'static [&'static str],
    /// The same, for a whole soak. The rarest comes once in about 7,000 seeds.
    pub must_reach_in_a_soak: &'static [&'static str],
}

/// What one seed did.
#[derive(Debug, PartialEq, Eq)]
pub struct Run {
    pub trace: u64,
    pub simulated: Duration,
    pub polls: u64,
    pub counts: BTreeMap<&'static str, u64>,
}

#[derive(Default)]
pub struct Summary {
    pub passed: u64,
    /// Why each seed failed.
    pub failures: BTreeMap<u64, String>,
    /// The sum of every run's trace.
    pub trace: u64,
    simulated: Duration,
    polls: u64,
    reached: BTreeMap<&'static str, Reach>,
}

#[derive(Default)]
struct Reach {
    times: u64,
    seeds: u64,
}

impl Scenario {
    pub fn run_seed(&self, seed: u64) -> Result<Run, String> {
        let scenario = |world: World| async move {
            (self.run)(world.clone()).await;
            Run {
                trace: world.trace(),
                simulated: world.elapsed(),
                polls: world.polls(),
                counts: world.counts(),
            }
        };
        panic::catch_unwind(|| World::run(seed, scenario)).map_err(|panic| match panic.downcast::<String>() {
            Ok(message) => *message,
            Err(panic) => panic.downcast_ref::<&str>().unwrap_or(&"a panic").to_string(),
        })
    }

    /// Starts no more seeds once `max_failures` have failed.
    pub fn run_seeds(&self, seeds: Range<u64>, threads: usize, max_failures: usize) -> Summary {
        let (seeds, summary) = (Mutex::new(seeds), Mutex::new(Summary::default()));
        let next_seed = || seeds.lock().next().filter(|_| summary.lock().failures.len() < max_failures);
        thread::scope(|scope| {
            for _ in 0..threads {
                scope.spawn(|| {
                    while let Some(seed) = next_seed() {
                        let outcome = self.run_seed(seed);
                        summary.lock().add(seed, outcome);
                    }
                });
            }
        });
        summary.into_inner()
    }

    pub fn unreached(&self, summary: &Summary) -> Vec<&'static str> {
        let in_a_soak = self.must_reach_in_a_soak.iter().filter(|_| summary.passed >= SEEDS_IN_A_SOAK);
        self.must_reach
            .iter()
            .chain(in_a_soak)
            .copied()
            .filter(|event| !summary.reached.contains_key(event))
            .collect()
    }

    pub fn command_to_repeat(&self, seed: u64) -> String {
        format!("WORLD_LOG=debug cargo run --profile sim -p anabranch-sim -- {} --seed {seed}", self.name)
    }
}

impl Summary {
    fn add(&mut self, seed: u64, outcome: Result<Run, String>) {
        let run = match outcome {
            Ok(run) => run,
            Err(why) => return drop(self.failures.insert(seed, why)),
        };
        self.passed += 1;
        self.trace = self.trace.wrapping_add(run.trace);
        self.simulated += run.simulated;
        self.polls += run.polls;
        for (event, times) in run.counts {
            let reach = self.reached.entry(event).or_default();
            reach.times += times;
            reach.seeds += 1;
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:48} {:>12} {:>9}", "event", "times", "in seeds")?;
        for (event, Reach { times, seeds }) in &self.reached {
            writeln!(f, "{event:48} {times:12} {seeds:9}")?;
        }
        let (passed, failed, trace) = (self.passed, self.failures.len(), self.trace);
        let (simulated_s, polls) = (self.simulated.as_secs(), self.polls);
        write!(
            f,
            "{passed} seeds passed, {failed} failed; {simulated_s} s simulated, {polls} polls, trace {trace:016x}"
        )
    }
}
