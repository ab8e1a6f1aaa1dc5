//! Stages that take long over their events, behind a backlog, with the default settings.

use std::time::Duration;

use anabranch_client::{CommitMode, Step, Stream, Worker, WorkerOptions};

use crate::cluster::log::Log;
use crate::events::{number, read, require_exactly, write};
use crate::rig::{Cluster, run_with};
use crate::{MILLISECOND, SECOND};

const COMMIT_EVERY: Duration = Duration::from_secs(10);

struct Stage {
    cluster: Cluster,
    worker: Worker,
    output: Stream,
    /// Whether the client's own tasks stand still while it works, as they do if they share its thread.
    blocks: bool,
    /// What a batch costs, whatever its size.
    overhead: Duration,
    /// Whether it writes an event's result before the event has taken its time.
    writes_first: bool,
    batches: Vec<usize>,
    committed: u64,
    failures: u32,
    longest_between_commits: Duration,
}

impl Stage {
    async fn behind(cluster: &Cluster, backlog: u64, options: WorkerOptions) -> Self {
        write(&cluster.stream("in", 1).await, 0..backlog).await;
        cluster.stream("out", 2).await;
        let client = cluster.client("worker").await;
        Self {
            cluster: cluster.clone(),
            worker: client.stream("in").await.unwrap().worker("stage", options).await.unwrap(),
            output: client.stream("out").await.unwrap(),
            blocks: false,
            overhead: Duration::ZERO,
            writes_first: false,
            batches: Vec::new(),
            committed: 0,
            failures: 0,
            longest_between_commits: Duration::ZERO,
        }
    }

    async fn run_until(&mut self, is_done: impl Fn(&Self) -> bool, cost: impl Fn(u64) -> Duration) {
        let world = self.cluster.world.clone();
        let mut committed_at = world.elapsed();
        while !is_done(self) {
            match self.worker.step().await.unwrap() {
                Step::Events(events) => {
                    self.batches.push(events.len());
                    self.spend(self.overhead).await;
                    for event in &events {
                        let (cost, none) = (cost(number(event)), Duration::ZERO);
                        self.spend(if self.writes_first { none } else { cost }).await;
                        self.worker.write_event(&self.output, event).await.unwrap();
                        self.spend(if self.writes_first { cost } else { none }).await;
                    }
                }
                Step::Tick(tick) if self.worker.commit().await.is_ok() => {
                    self.committed += tick.events;
                    let between = world.elapsed() - std::mem::replace(&mut committed_at, world.elapsed());
                    self.longest_between_commits = self.longest_between_commits.max(between);
                }
                Step::Tick(_) => self.failures += 1,
            }
        }
    }

    async fn spend(&self, span: Duration) {
        if span.is_zero() {
            return;
        }
        let node = self.cluster.world.node("worker");
        if self.blocks {
            node.pause();
        }
        self.cluster.world.sleep(span).await;
        node.resume();
    }

    async fn require_exact_output(&self) {
        require_exactly(&read(&self.output).await, 0..self.committed);
    }

    fn events_worked_on(&self) -> u64 {
        self.batches.iter().sum::<usize>() as u64
    }
}

fn run(scenario: impl AsyncFn(Cluster)) {
    run_with(false, 3, 1, scenario);
}

#[test]
fn a_slow_stage_commits_on_time_and_wastes_nothing_even_if_it_blocks_the_clients_thread() {
    for (mode, blocks) in
        [(CommitMode::Worker, false), (CommitMode::Stage, false), (CommitMode::Worker, true)]
    {
        run(async |cluster| {
            let options = WorkerOptions { mode, ..WorkerOptions::default() };
            let mut stage = Stage { blocks, ..Stage::behind(&cluster, 20_000, options).await };
            let began = cluster.world.elapsed();
            stage.run_until(|stage| stage.committed >= 5000, |_| 20 * MILLISECOND).await;
            assert_eq!(stage.events_worked_on(), stage.committed);
            assert!(stage.longest_between_commits < COMMIT_EVERY + SECOND / 4);
            assert!(cluster.world.elapsed() - began < 21 * MILLISECOND * stage.committed as u32);
            stage.require_exact_output().await;
        });
    }
}

/// The batch in which that happens takes longer than the transaction's timeout.
#[test]
fn a_stage_whose_events_suddenly_cost_far_more_wastes_nothing() {
    run(async |cluster| {
        let mut stage = Stage::behind(&cluster, 20_000, WorkerOptions::default()).await;
        let cost = |number| if number < 1100 { Duration::ZERO } else { 300 * MILLISECOND };
        stage.run_until(|stage| stage.committed > 1100, cost).await;
        assert!(stage.longest_between_commits > WorkerOptions::default().transaction_timeout);

        stage.longest_between_commits = Duration::ZERO;
        let target = stage.committed + 100;
        stage.run_until(|stage| stage.committed >= target, cost).await;
        assert!(stage.longest_between_commits < COMMIT_EVERY + SECOND);
        assert_eq!(stage.events_worked_on(), stage.committed);
        stage.require_exact_output().await;
    });
}

#[test]
fn an_event_that_outlasts_the_timeout_is_reported_and_gets_a_transaction_to_itself() {
    run(async |cluster| {
        let (log, mut stage) =
            (Log::capture(), Stage::behind(&cluster, 2000, WorkerOptions::default()).await);
        let cost = |number| if number == 700 { 70 * SECOND } else { Duration::ZERO };
        stage.run_until(|stage| stage.committed == 2000, cost).await;
        assert_eq!(stage.failures, 2);
        assert!(log.take().iter().any(|line| line.contains("ERROR") && line.contains("1 event took 70")));
        stage.require_exact_output().await;
    });
}

#[test]
fn an_event_that_no_transaction_can_outlast_is_reported_at_every_try_and_all_before_it_is_committed() {
    run(async |cluster| {
        let (log, stage) = (Log::capture(), Stage::behind(&cluster, 2000, WorkerOptions::default()).await);
        let mut stage = Stage { writes_first: true, ..stage };
        let cost = |number| if number == 700 { 70 * SECOND } else { Duration::ZERO };
        stage.run_until(|stage| stage.failures == 5, cost).await;
        let errors = log.take().into_iter().filter(|line| line.contains("raise transaction_timeout"));
        assert_eq!((errors.count(), stage.committed), (5, 700));
        stage.require_exact_output().await;
    });
}

#[test]
fn batches_soon_grow_to_the_largest_that_is_allowed_unless_they_take_longer_for_it() {
    for overhead in [Duration::ZERO, 3 * SECOND] {
        run(async |cluster| {
            let options = WorkerOptions { max_batch_events: 100, ..WorkerOptions::default() };
            let mut stage = Stage { overhead, ..Stage::behind(&cluster, 5000, options).await };
            stage.run_until(|stage| stage.batches.len() == 20, |_| Duration::ZERO).await;
            assert_eq!(stage.batches[0], 1);
            assert_eq!(stage.batches[10..], [100; 10], "{:?}", stage.batches);
        });
    }
}
