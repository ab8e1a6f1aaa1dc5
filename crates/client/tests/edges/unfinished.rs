//! Work that a stage has not finished, or has lost, must never pass for done.

use anabranch_client::{CommitMode, Error, KeyRange, Settings, Step, Stream, Verdict, Worker, WorkerOptions};
use futures::FutureExt;

use crate::edges::workers::{EVENTS, copy, every_second, join, require_all_copied};
use crate::events::{KEYS, key, read, write};
use crate::rig::{Cluster, run_with};
use crate::{MILLISECOND, SECOND};

#[test]
fn abandoning_a_batch_that_was_never_begun_moves_no_position() {
    run_with(false, 3, 1, async |cluster| {
        let (input, _) = (cluster.stream("in", 1).await, cluster.stream("out", 1).await);
        write(&input, 0..1).await;
        let (mut worker, _) = join(&cluster, Settings::default(), every_second()).await;
        drop(worker.next_batch().await.unwrap());
        let mut transaction = worker.abandon().await.unwrap().unwrap();
        assert!(matches!(transaction.commit().await, Err(Error::Aborted { .. })));
    });
}

/// A worker that has committed a value for each key, and a timer that is due in `seconds`.
async fn with_timers(cluster: &Cluster, seconds: u32) -> (Worker, Stream) {
    let (input, _) = (cluster.stream("in", 1).await, cluster.stream("out", 1).await);
    write(&input, 0..KEYS).await;
    let (mut worker, out) = join(cluster, Settings::default(), seldom()).await;
    let mut done = 0;
    while done < KEYS {
        for event in worker.next_batch().await.unwrap() {
            let time = worker.state().now() + SECOND * seconds;
            worker.state().set_timer(event.key(), time).unwrap();
            worker.state().put(event.key(), "1").unwrap();
            done += 1;
        }
    }
    worker.commit().await.unwrap();
    (worker, out)
}

fn seldom() -> WorkerOptions {
    WorkerOptions { commit_every: SECOND * 1_000_000, max_batch_events: 10, ..WorkerOptions::default() }
}

async fn fire(worker: &mut Worker, out: &Stream, at_least: u64) {
    let mut fired = 0;
    while fired < at_least {
        for timer in worker.next_batch().await.unwrap().timers() {
            worker.write(out, &timer.key, "").await.unwrap();
            fired += 1;
        }
    }
    worker.finish_batch();
}

#[test]
fn finishing_a_batch_does_not_pass_over_timers_that_had_no_loop() {
    run_with(false, 3, 1, async |cluster| {
        let (mut worker, out) = with_timers(&cluster, 1).await;
        assert!(worker.next_batch().await.unwrap().is_empty());
        worker.finish_batch();
        assert!(worker.next_batch().await.unwrap_err().to_string().contains("timers"));
        fire(&mut worker, &out, KEYS).await;
        worker.leave().await.unwrap();
        assert_eq!(read(&out).await.len() as u64, KEYS);
    });
}

#[test]
fn leaving_succeeds_only_if_lost_timers_have_all_fired_again() {
    for again in [1, KEYS] {
        run_with(false, 3, 1, async |cluster| {
            let (mut worker, out) = with_timers(&cluster, 1).await;
            fire(&mut worker, &out, KEYS).await;
            worker.write(&out, vec![0; 1 << 20], "").await.unwrap_err();
            fire(&mut worker, &out, again).await;
            assert_eq!(worker.leave().await.is_ok(), again == KEYS);
        });
    }
}

#[test]
fn leaving_succeeds_if_lost_timers_have_been_cancelled_since() {
    run_with(false, 3, 1, async |cluster| {
        let (mut worker, out) = with_timers(&cluster, 1).await;
        fire(&mut worker, &out, KEYS).await;
        worker.write(&out, vec![0; 1 << 20], "").await.unwrap_err();
        fire(&mut worker, &out, 1).await;
        let admin = cluster.client("admin").await;
        for key in (0..KEYS).map(key) {
            let time = admin.state_of("copy", key).await.unwrap().unwrap().timers[0];
            worker.state().cancel_timer(key, time).unwrap();
        }
        worker.leave().await.unwrap();
    });
}

#[test]
fn a_scan_during_a_hand_over_gives_every_key_that_the_worker_lists_or_fails() {
    run_with(false, 3, 1, async |cluster| {
        let (mut worker, _) = with_timers(&cluster, 3600).await;
        let mut visitor = Some(join(&cluster, Settings::default(), seldom()).await.0);
        let (mut refusals, mut last) = (0, None);
        for _ in 0..3000 {
            assert!(worker.step().now_or_never().is_none());
            if worker.keys() == [KeyRange::ALL] {
                last = worker.state().scan().collect::<Result<Vec<_>, _>>().ok().map(|all| all.len() as u64);
                assert!(last.is_none_or(|keys| keys == KEYS), "{last:?}");
                refusals += u32::from(last.is_none());
            } else if let Some(visitor) = visitor.take() {
                visitor.leave().await.unwrap();
            }
            cluster.world.sleep(5 * MILLISECOND).await;
        }
        assert!(visitor.is_none() && refusals > 0 && last.is_some());
    });
}

#[test]
fn a_worker_that_waits_longer_than_its_timeout_for_a_tick_loses_no_transaction() {
    for mode in [CommitMode::Worker, CommitMode::Stage] {
        run_with(false, 3, 1, async |cluster| {
            let (input, output) = (cluster.stream("in", 1).await, cluster.stream("out", 1).await);
            write(&input, 0..EVENTS).await;
            let origin = Some(cluster.world.env().wall_clock() - SECOND);
            let options =
                WorkerOptions { mode, origin, commit_every: 120 * SECOND, ..WorkerOptions::default() };
            let (mut worker, out) = join(&cluster, Settings::default(), options).await;
            cluster.world.env().timeout(125 * SECOND, copy(&mut worker, &out)).await;
            require_all_copied(&cluster, &input, &output).await;
        });
    }
}

/// The second silence begins at each moment of the rejoin in turn.
#[test]
fn a_worker_that_times_out_again_while_it_rejoins_tries_once_more() {
    run_with(false, 3, 1, async |cluster| {
        let (input, output) = (cluster.stream("in", 1).await, cluster.stream("out", 1).await);
        let options = WorkerOptions { member_timeout: 2 * SECOND, ..every_second() };
        let (mut worker, out) = join(&cluster, Settings::default(), options).await;
        let node = cluster.world.node("worker");
        let mut stage = node.env().spawn(async move { copy(&mut worker, &out).await });
        for moment in 0..40 {
            for awake in [MILLISECOND / 4 * moment, SECOND] {
                node.pause();
                cluster.world.sleep(5 * SECOND).await;
                node.resume();
                cluster.world.sleep(awake).await;
            }
            assert_eq!((&mut stage).now_or_never(), None);
        }
        write(&input, 0..EVENTS).await;
        cluster.world.sleep(5 * SECOND).await;
        require_all_copied(&cluster, &input, &output).await;
    });
}

/// The lost input's key goes to another worker, so the next tick comes before any batch.
#[test]
fn a_tick_without_input_does_not_let_output_for_lost_input_commit() {
    for (ttl, idle_commit_every) in [(10 * SECOND, 1000 * SECOND), (1000 * SECOND, 5 * SECOND)] {
        run_with(false, 3, 1, async |cluster| {
            let (input, output) = (cluster.stream("in", 1).await, cluster.stream("out", 1).await);
            let options = WorkerOptions { idle_commit_every, ..every_second() };
            let (mut worker, out) = join(&cluster, Settings::default(), options).await;
            write(&input, 0..KEYS).await;
            let mut done = 0;
            while done < KEYS {
                for event in worker.next_batch().await.unwrap() {
                    worker.state().put_with_ttl(event.key(), "", ttl).unwrap();
                    done += 1;
                }
            }
            worker.commit().await.unwrap();
            let last = (0..KEYS).max_by_key(|&number| anabranch_model::KeyHash::of(&key(number))).unwrap();
            write(&input, last..last + 1).await;
            let lost = Vec::from_iter(worker.next_batch().await.unwrap());
            let _heir = join(&cluster, Settings::default(), every_second()).await;
            cluster.world.sleep(3 * SECOND).await;
            worker.abort().await.unwrap();
            assert!(matches!(worker.step().await, Ok(Step::Tick(_))), "it has {:?}", worker.keys());
            worker.write_event(&out, &lost[0]).await.unwrap();
            assert!(matches!(worker.commit().await, Err(Error::Aborted { .. })));
            assert!(read(&output).await.is_empty());
        });
    }
}

#[test]
fn a_missing_stream_or_an_outage_makes_no_dead_letter_however_its_error_is_wrapped() {
    for name in ["missing", "out"] {
        run_with(false, 3, 1, async |cluster| {
            let (input, output) = (cluster.stream("in", 1).await, cluster.stream("out", 1).await);
            write(&input, 0..1).await;
            let (mut worker, out) = join(&cluster, Settings::default(), every_second()).await;
            let client = cluster.client("worker").await;
            if name == "out" {
                client.disconnect_for(20 * SECOND);
            }
            for event in worker.next_batch().await.unwrap() {
                let look_up = async |_: &mut Worker| {
                    let found = client.stream(name).await;
                    found.map(|_| Verdict::Accept(())).map_err(|_| Error::Invalid("no stream".into()))
                };
                let error = worker.or_dead_letter(&event, &out, look_up).await.unwrap_err();
                assert_eq!(error, Error::Invalid("no stream".into()));
            }
            assert!(matches!(worker.commit().await, Err(Error::Aborted { .. })));
            assert!(read(&output).await.is_empty());
        });
    }
}
