//! Stages that also write without input, from another branch of a `select!`.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use anabranch_client::{CommitMode, Settings, Step, Worker, WorkerOptions};
use anabranch_platform::Task;

use crate::edges::workers::{EVENTS, every_second, join};
use crate::events::{KEYS, key, read, require_exactly, write};
use crate::rig::{Cluster, run_with};
use crate::{MILLISECOND, SECOND};

/// Shorter than any call to the store.
const OFTEN: Duration = Duration::from_micros(200);

/// A worker that copies its input. Whenever it has waited for `interval`, it writes a heartbeat and calls `also`.
async fn start(
    cluster: &Cluster,
    options: &WorkerOptions,
    interval: Duration,
    mut also: impl FnMut(&mut Worker) + Send + 'static,
) -> Task {
    let options = WorkerOptions { explicit_finish: true, ..options.clone() };
    let (mut worker, out) = join(cluster, Settings::default(), options).await;
    let env = cluster.world.node("worker").env();
    let beats = cluster.client("worker").await.stream("beats").await.unwrap();
    env.clone().spawn(async move {
        loop {
            if let Some(batch) = env.timeout(interval, worker.next_batch()).await {
                for event in batch.unwrap() {
                    worker.write_event(&out, &event).await.unwrap();
                }
                worker.finish_batch();
            } else {
                worker.write(&beats, "beat", "").await.unwrap();
                also(&mut worker);
            }
        }
    })
}

fn copies_all_after(
    options: WorkerOptions,
    also: fn(&mut Worker),
    trouble: impl AsyncFn(&Cluster, &WorkerOptions),
) {
    run_with(false, 3, 1, async |cluster| {
        let (input, output) = (cluster.stream("in", 1).await, cluster.stream("out", 1).await);
        cluster.stream("beats", 1).await;
        let _first = start(&cluster, &options, OFTEN, also).await;
        cluster.world.sleep(SECOND / 2).await;
        trouble(&cluster, &options).await;
        cluster.world.sleep(2 * SECOND).await;
        write(&input, 0..EVENTS).await;
        cluster.world.sleep(3 * SECOND).await;
        require_exactly(&read(&output).await, 0..EVENTS);
    });
}

fn each_way_to_commit() -> impl Iterator<Item = WorkerOptions> {
    [CommitMode::Worker, CommitMode::Stage].into_iter().flat_map(|mode| {
        [SECOND, MILLISECOND].map(|commit_every| WorkerOptions {
            mode,
            commit_every,
            member_timeout: 2 * SECOND,
            ..every_second()
        })
    })
}

async fn add_a_worker(cluster: &Cluster, options: &WorkerOptions) {
    start(cluster, options, SECOND, |_| {}).await.detach();
}

#[test]
fn heartbeats_do_not_stop_a_hand_over() {
    each_way_to_commit().for_each(|options| copies_all_after(options, |_| {}, add_a_worker));
}

#[test]
fn heartbeats_that_change_state_do_not_stop_a_hand_over() {
    let change = |worker: &mut Worker| {
        for key in (0..KEYS).map(key) {
            _ = worker.state().get(key).and_then(|_| worker.state().put(key, "seen"));
        }
    };
    copies_all_after(every_second(), change, add_a_worker);
}

#[test]
fn heartbeats_do_not_stop_a_worker_whose_commit_was_lost() {
    for options in each_way_to_commit() {
        copies_all_after(
            options,
            |_| {},
            async |cluster, _| {
                cluster.world.node("worker").pause();
                cluster.world.sleep(5 * SECOND).await;
                cluster.world.node("worker").resume();
            },
        );
    }
}

#[test]
fn a_heartbeat_before_the_first_input_of_a_round_does_not_split_its_transaction() {
    run_with(false, 3, 1, async |cluster| {
        let (input, output) = (cluster.stream("in", 1).await, cluster.stream("out", 1).await);
        cluster.stream("beats", 1).await;
        let origin = Some(cluster.world.node("worker").env().wall_clock());
        let options = WorkerOptions { mode: CommitMode::Stage, origin, ..WorkerOptions::default() };
        for _ in 0..2 {
            add_a_worker(&cluster, &options).await;
        }
        cluster.world.sleep(25 * SECOND).await;
        write(&input, 0..EVENTS).await;
        cluster.world.sleep(10 * SECOND).await;
        let copies = read(&output).await;
        require_exactly(&copies, 0..EVENTS);
        assert_eq!(BTreeSet::from_iter(copies.iter().map(|event| event.commit)).len(), 1);
    });
}

/// Has a worker write from its state until another worker has joined, and requires that all of that is committed by the
/// time that it has given up any keys.
fn commits_before_its_hand_over(
    options: WorkerOptions,
    read_state: impl AsyncFn(&Cluster, &mut Worker) -> bool,
) {
    run_with(false, 3, 1, async |cluster| {
        let (_, output) = (cluster.stream("in", 1).await, cluster.stream("out", 1).await);
        cluster.stream("beats", 1).await;
        let options = WorkerOptions { explicit_finish: true, ..options.clone() };
        let (mut worker, out) = join(&cluster, Settings::default(), options.clone()).await;
        cluster.world.node("worker").env().timeout(SECOND, worker.next_batch()).await;
        let (all, mut written) = (worker.keys(), 1);
        worker.write(&out, "first", "").await.unwrap();
        let join = async {
            cluster.world.sleep(SECOND / 10).await;
            add_a_worker(&cluster, &options).await;
        };
        let beat = async {
            while worker.keys() == all {
                if read_state(&cluster, &mut worker).await && worker.keys() == all {
                    worker.write(&out, "total", "").await.unwrap();
                    written += 1;
                }
                assert!(written < 50_000, "the keys are never handed over");
            }
        };
        futures::join!(join, beat);
        assert!(written > 1);
        assert_eq!(read(&output).await.len(), written);
    });
}

fn gets_every_key(worker: &mut Worker) -> bool {
    (0..KEYS).all(|number| worker.state().get(key(number)).is_ok())
}

#[test]
fn a_heartbeat_made_from_state_commits_before_its_key_is_handed_over() {
    for read_state in [gets_every_key, |worker: &mut Worker| worker.state().scan().all(|it| it.is_ok())] {
        for options in each_way_to_commit() {
            commits_before_its_hand_over(options, async |cluster, worker| {
                cluster.world.node("worker").env().timeout(OFTEN, worker.next_batch()).await;
                read_state(worker)
            });
        }
    }
}

#[test]
fn state_that_is_read_before_a_commit_and_written_after_it_keeps_its_key() {
    let ticks = Cell::new(0);
    commits_before_its_hand_over(every_second(), async |cluster, worker| {
        if cluster.world.node("worker").env().timeout(OFTEN, worker.step()).await.is_none() {
            return false;
        }
        let has_read = ticks.replace(ticks.get() + 1) < 5 && gets_every_key(worker);
        worker.commit().await.unwrap();
        has_read
    });
}

fn hands_over_despite_a_write_after_every_commit(options: WorkerOptions, flushes: bool) {
    type Use = fn(&mut Worker) -> bool;
    let scans: Use = |worker| worker.state().scan().all(|it| it.is_ok());
    let puts: Use = |worker| {
        gets_every_key(worker) && (0..KEYS).all(|number| worker.state().put(key(number), "").is_ok())
    };
    let uses: [(Use, Use); 3] = [(gets_every_key, |_| true), (|_| true, scans), (gets_every_key, puts)];
    for (before, after) in uses {
        run_with(false, 3, 1, async |cluster| {
            let (input, output) = (cluster.stream("in", 1).await, cluster.stream("out", 1).await);
            cluster.stream("beats", 1).await;
            let (mut worker, out) = join(&cluster, Settings::default(), options.clone()).await;
            let beats = cluster.client("worker").await.stream("beats").await.unwrap();
            cluster.world.node("worker").env().timeout(SECOND, worker.step()).await;
            let (all, has_handed_over) = (worker.keys(), Cell::new(false));
            let stage = async {
                loop {
                    if let Step::Events(batch) = worker.step().await.unwrap() {
                        for event in batch {
                            worker.state().get(event.key()).unwrap();
                            worker.write_event(&out, &event).await.unwrap();
                        }
                    } else {
                        before(&mut worker);
                        worker.start_commit().await.unwrap();
                        after(&mut worker);
                        worker.write(&beats, "total", "").await.unwrap();
                        if flushes {
                            worker.flush().await.unwrap();
                        }
                    }
                    has_handed_over.set(worker.keys() != all);
                }
            };
            let load = async {
                for number in 0..60 {
                    write(&input, number..number + 1).await;
                    cluster.world.sleep(SECOND / 10).await;
                    if number == 5 {
                        add_a_worker(&cluster, &options).await;
                    }
                }
                assert!(has_handed_over.get(), "the keys are never handed over");
                cluster.world.sleep(3 * SECOND).await;
            };
            futures::future::select(Box::pin(stage), Box::pin(load)).await;
            require_exactly(&read(&output).await, 0..60);
        });
    }
}

#[test]
fn a_stage_that_uses_state_at_every_tick_and_writes_after_every_commit_hands_keys_over() {
    each_way_to_commit().take(3).for_each(|it| hands_over_despite_a_write_after_every_commit(it, false));
}

#[test]
fn a_write_after_every_commit_does_not_stop_a_stage_whose_rounds_are_shorter_than_a_call() {
    each_way_to_commit().skip(3).for_each(|it| hands_over_despite_a_write_after_every_commit(it, false));
}

#[test]
fn a_stage_that_writes_and_flushes_after_every_commit_reads_on_and_hands_keys_over() {
    each_way_to_commit().for_each(|it| hands_over_despite_a_write_after_every_commit(it, true));
}
