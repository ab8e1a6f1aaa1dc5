//! `anabranch-sim`: runs a scenario under one seed or many.

use std::num::NonZero;
use std::process::ExitCode;
use std::thread;

use anabranch_sim::{SCENARIOS, Scenario};
use clap::Parser;
use clap::builder::PossibleValuesParser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Fewer seeds than this may miss a rare path by chance.
const SEEDS_THAT_MUST_REACH_ALL: u64 = 300;

/// Runs simulated clusters under faults, and checks their promises. Set WORLD_LOG=debug to watch one.
#[derive(Parser)]
struct Arguments {
    #[arg(value_parser = PossibleValuesParser::new(SCENARIOS.iter().map(|scenario| scenario.name)))]
    scenario: String,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    /// [default: one for each core]
    #[arg(long, env = "SIM_THREADS")]
    threads: Option<NonZero<usize>>,
    /// Stop once this many seeds have failed.
    #[arg(long, default_value = "1")]
    max_failures: NonZero<usize>,
}

fn main() -> ExitCode {
    let Arguments { scenario, seed, seeds, threads, max_failures } = Arguments::parse();
    let scenario: &Scenario = SCENARIOS.iter().find(|known| known.name == scenario).expect("clap checked it");
    let threads = threads.or_else(|| thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let summary = scenario.run_seeds(seed..seed.saturating_add(seeds), threads, max_failures.get());
    println!("{summary}");
    for (&seed, why) in summary.failures.iter().rev() {
        println!("seed {seed} failed: {why}\n    {}", scenario.command_to_repeat(seed));
    }
    if !summary.failures.is_empty() {
        return ExitCode::FAILURE;
    }
    let unreached = scenario.unreached(&summary);
    if seeds >= SEEDS_THAT_MUST_REACH_ALL && !unreached.is_empty() {
        println!("no seed reached {}", unreached.join(", "));
        return ExitCode::from(3);
    }
    ExitCode::SUCCESS
}
