//! Stages whose calls share a `select!`, and so are dropped at any await, or before the first.

use std::time::Duration;

use anabranch_client::{CommitMode, Error, Result, Settings, Stream, Verdict, Worker, WorkerOptions};
use futures::FutureExt;

use crate::edges::batches::copy_all_after;
use crate::edges::workers::{EVENTS, copy, every_second, join, require_all_copied};
use crate::events::{read, write};
use crate::rig::{Cluster, run_with};
use crate::{MILLISECOND, SECOND};

#[test]
fn a_write_or_a_block_that_is_dropped_before_its_first_poll_brings_its_input_again() {
    for call in 0..3 {
        copy_all_after(async |_, worker, out| {
            for event in worker.next_batch().await.unwrap() {
                match call {
                    0 => drop(worker.write(out, event.key(), event.payload())),
                    1 => drop(worker.write_event(out, &event)),
                    _ => drop(worker.or_dead_letter(&event, out, async |it| {
                        it.write_event(out, &event).await.map(Verdict::Accept)
                    })),
                }
            }
        });
    }
}

/// Each call of `next_batch` is polled just once. The stage keeps a large value for each key, and may write heartbeats.
async fn poll_for(
    cluster: &Cluster,
    worker: &mut Worker,
    span: Duration,
    beats: Option<&Stream>,
) -> Result<usize> {
    let (end, mut written) = (cluster.world.elapsed() + span, 0);
    while cluster.world.elapsed() < end {
        if let Some(batch) = worker.next_batch().now_or_never() {
            batch?.into_iter().try_for_each(|event| worker.state().put(event.key(), vec![7; 200_000]))?;
            worker.finish_batch();
        } else if let Some(beats) = beats {
            worker.write(beats, "beat", "").await?;
            written += 1;
        }
        cluster.world.sleep(10 * MILLISECOND).await;
    }
    Ok(written)
}

#[test]
fn a_stage_that_is_cancelled_at_every_wait_commits_its_state_once_and_rejoins() {
    for is_cut_off in [false, true] {
        run_with(false, 3, 1, async |cluster| {
            let client = cluster.client("worker").await;
            let input = client.create_stream("in", 1, Default::default()).await.unwrap();
            let options =
                WorkerOptions { origin: Some(cluster.world.env().wall_clock()), ..Default::default() };
            let mut worker = input.worker("copy", options).await.unwrap();
            write(&input, 0..EVENTS).await;
            if is_cut_off {
                client.disconnect_for(15 * SECOND);
            }
            poll_for(&cluster, &mut worker, 45 * SECOND, None).await.unwrap();
            assert_eq!(client.group("copy").await.unwrap().position, input.tail().await.unwrap());
            let changelog = client.stream("state~copy~in").await.unwrap();
            assert_eq!(read(&changelog).await.len() as u64, crate::events::KEYS);
        });
    }
}

#[test]
fn a_write_after_a_cancelled_call_is_always_taken_with_explicit_finish_and_never_without() {
    for explicit_finish in [true, false] {
        run_with(false, 3, 1, async |cluster| {
            let (input, output) = (cluster.stream("in", 1).await, cluster.stream("out", 1).await);
            let options = WorkerOptions { explicit_finish, ..every_second() };
            let (mut worker, out) = join(&cluster, Settings::default(), options).await;
            write(&input, 0..3).await;
            let written = poll_for(&cluster, &mut worker, 5 * SECOND, Some(&out)).await;
            if explicit_finish {
                worker.leave().await.unwrap();
                assert_eq!(written, Ok(read(&output).await.len()));
            } else {
                assert!(matches!(written, Err(Error::Invalid(_))), "{written:?}");
            }
        });
    }
}

#[test]
fn a_late_write_is_refused_though_a_cancelled_call_came_between() {
    copy_all_after(async |cluster, worker, out| {
        let mut events = Vec::new();
        while let Some(batch) = cluster.world.env().timeout(MILLISECOND * 300, worker.step()).await {
            let anabranch_client::Step::Events(batch) = batch.unwrap() else { break };
            events.extend(batch);
        }
        assert!(worker.next_batch().now_or_never().is_none());
        assert!(matches!(worker.write_event(out, &events[0]).await, Err(Error::Invalid(_))));
    });
}

#[test]
fn a_cancelled_step_does_not_let_aborted_input_be_written_for() {
    copy_all_after(async |_, worker, out| {
        let events = Vec::from_iter(worker.next_batch().await.unwrap());
        worker.abort().await.unwrap();
        assert!(worker.step().now_or_never().is_none());
        worker.write_event(out, &events[0]).await.unwrap();
        assert!(matches!(worker.commit().await, Err(Error::Aborted { .. })));
    });
}

#[test]
fn an_abort_after_a_cancelled_write_ends_the_transaction_that_the_stage_shares() {
    run_with(false, 3, 1, async |cluster| {
        let (input, output) = (cluster.stream("in", 1).await, cluster.stream("out", 1).await);
        write(&input, 0..EVENTS).await;
        let origin = Some(cluster.world.env().wall_clock() - SECOND);
        let options = WorkerOptions { mode: CommitMode::Stage, origin, ..WorkerOptions::default() };
        let (mut worker, out) = join(&cluster, Settings::default(), options).await;
        for event in worker.next_batch().await.unwrap() {
            assert!(worker.write_event(&out, &event).now_or_never().is_none());
        }
        cluster.world.sleep(SECOND).await;
        worker.abort().await.unwrap();
        cluster.world.env().timeout(30 * SECOND, copy(&mut worker, &out)).await;
        require_all_copied(&cluster, &input, &output).await;
    });
}

#[test]
fn a_cancelled_abort_does_not_hold_up_a_shared_transaction() {
    run_with(false, 3, 1, async |cluster| {
        let (input, output) = (cluster.stream("in", 1).await, cluster.stream("out", 1).await);
        let origin = Some(cluster.world.env().wall_clock() - SECOND);
        let options = WorkerOptions { mode: CommitMode::Stage, origin, ..WorkerOptions::default() };
        let (mut worker, out) = join(&cluster, Settings::default(), options.clone()).await;
        let (mut other, others_out) = join(&cluster, Settings::default(), options).await;
        let aborts = async {
            cluster.world.env().timeout(3 * SECOND, worker.next_batch()).await;
            write(&input, 0..EVENTS).await;
            for event in worker.next_batch().await.unwrap() {
                worker.write_event(&out, &event).await.unwrap();
            }
            drop(worker.abort());
            copy(&mut worker, &out).await
        };
        cluster
            .world
            .env()
            .timeout(30 * SECOND, futures::future::join(aborts, copy(&mut other, &others_out)))
            .await;
        require_all_copied(&cluster, &input, &output).await;
    });
}

#[test]
fn others_aborts_of_a_shared_transaction_do_not_slow_a_worker() {
    run_with(false, 3, 1, async |cluster| {
        let (input, output) = (cluster.stream("in", 1).await, cluster.stream("out", 1).await);
        write(&input, 0..EVENTS).await;
        let origin = Some(cluster.world.env().wall_clock() - SECOND);
        let options = WorkerOptions { mode: CommitMode::Stage, origin, ..WorkerOptions::default() };
        let (mut worker, out) = join(&cluster, Settings::default(), options).await;
        for _ in 0..2 {
            for event in worker.next_batch().await.unwrap() {
                worker.write_event(&out, &event).await.unwrap();
            }
            worker.transaction().unwrap().handle().abort().await.unwrap();
            worker.commit().await.unwrap_err();
        }
        cluster.world.env().timeout(15 * SECOND, copy(&mut worker, &out)).await;
        require_all_copied(&cluster, &input, &output).await;
    });
}
