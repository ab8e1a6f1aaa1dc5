//! What the tests here share.

use std::sync::Arc;
use std::time::Duration;

use anabranch_model::LogId;
use anabranch_registry::Location;
use anabranch_registry::records::LogRecord;
use anabranch_sim::pipeline::Tuning;
use anabranch_sim::{Process, Shape};
use anabranch_world::{Conditions, Impairment, Node, World};

use crate::rig::{AGES, Rig, SECOND};

pub const KEYS: u32 = 24;
/// No honest wait comes near it.
pub const TEN_MINUTES: Duration = Duration::from_secs(600);

pub type Outcome = Result<(), String>;

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// The settings of production.
pub fn sized(hosts: usize, log_servers: usize) -> Tuning {
    let tuning = Tuning::default();
    Tuning { hosts, shape: Shape { log_servers, ..tuning.shape }, ..tuning }
}

/// With `--believe-after 30s`, so that a takeover which waits for a lost log server ends without an operator.
pub fn believing(mut tuning: Tuning) -> Tuning {
    let wait = Some(Duration::from_secs(30));
    (tuning.shape.believe_after, tuning.host.log.believe_after, tuning.controller.log.believe_after) =
        (wait, wait, wait);
    tuning
}

pub fn with_budget(budget_bytes: u64, mut tuning: Tuning) -> Tuning {
    (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (budget_bytes, budget_bytes / 64);
    (tuning.host.object_bytes, tuning.host.memory_bytes) = (budget_bytes / 32, 4 << 20);
    tuning.host.bulk_window_bytes = 8 << 10;
    tuning
}

/// A whole cluster on an ordinary network, with some events in its stream.
pub async fn start(world: &World, tuning: Tuning) -> Rig {
    let rig = Rig::start(world, tuning, 12).await;
    world.set_conditions(Conditions::default());
    rig.write(KEYS, 10).await.unwrap();
    rig.deployment.finish("a whole cluster", rig.client.wait_until_whole(3, |_| {})).await;
    world.sleep(6 * SECOND).await;
    rig
}

/// Runs a scenario at each seed: first without its fault, and then with it.
pub fn without_and_with_the_fault(seeds: u64, scenario: impl AsyncFn(&World, bool) -> Outcome) {
    for has_fault in [false, true] {
        let run = |seed| World::run(seed, async |world| scenario(&world, has_fault).await.err());
        let misses =
            Vec::from_iter((0..seeds).filter_map(|seed| Some(format!("seed {seed}: {}", run(seed)?))));
        let which = if has_fault { "with the fault" } else { "WITHOUT the fault" };
        assert!(
            misses.is_empty(),
            "{which}, {} of {seeds} seeds failed:\n{}",
            misses.len(),
            misses.join("\n")
        );
    }
}

/// Writes to every container, and commits to every container.
pub async fn require_progress(rig: &Rig) -> Outcome {
    let claims = async || record_of(rig, LogId::Controller).await.owner.epoch.0;
    let (moves_before, claims_before) = (rig.world.count("container_moved"), claims().await);
    let work = async {
        rig.write(KEYS, 10).await.unwrap();
        let mut transaction = rig.client.begin(AGES).await.unwrap();
        rig.fill(&mut transaction, KEYS).await.unwrap();
        rig.commit(&mut transaction).await.unwrap();
    };
    if rig.world.env().timeout(TEN_MINUTES, work).await.is_some() {
        return Ok(());
    }
    let (moves, claims) = (rig.world.count("container_moved") - moves_before, claims().await - claims_before);
    Err(format!("no progress in 10 minutes, with {moves} moves and {claims} claims of the controller's log"))
}

pub async fn record_of(rig: &Rig, log: LogId) -> LogRecord {
    let registry = Location::Embedded(rig.world.node("registry").address(7400)).connect(&rig.world.env());
    registry.get_patiently::<LogRecord>(&log).await.unwrap().unwrap().value
}

pub async fn standbys(rig: &Rig) -> Vec<Arc<Process>> {
    let leader = rig.leader().await;
    rig.deployment.controllers.iter().filter(|it| it.name() != leader.name()).cloned().collect()
}

/// All that the node sends arrives, but so late.
pub fn delay_sending(world: &World, node: &Node, delay: Duration) {
    let late = Impairment { delay, ..Impairment::default() };
    world.nodes().iter().filter(|to| *to != node).for_each(|to| world.impair(node, to, late));
}

/// Every machine loses power, and one of the three log servers never comes back. Each takeover must then wait for it
/// for `believe_after`.
pub fn restart_all_but_one_log_server(rig: &Rig) {
    let processes = rig.deployment.cluster.processes();
    processes.iter().for_each(|process| process.lose_power());
    rig.deployment.cluster.log_servers[0].lose_for_good();
    processes.iter().for_each(|process| process.start());
}
