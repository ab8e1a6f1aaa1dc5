//! Stages that go through a batch in other ways than one plain loop, and are stopped on the way.

use anabranch_client::{Error, ErrorKind, MAX_PAYLOAD_BYTES, Settings, Step, Stream, Worker, WorkerOptions};

use crate::SECOND;
use crate::edges::workers::{EVENTS, copy, every_second, join, require_all_copied};
use crate::events::write;
use crate::rig::{Cluster, run_with};

/// After `mishap`, the loop of docs/guides/rust.md must copy each event once, even if it is begun again after an error.
pub fn copy_all_after(mishap: impl AsyncFn(&Cluster, &mut Worker, &Stream) + Sync) {
    run_with(false, 3, 1, async |cluster| {
        let (input, output) = (cluster.stream("in", 1).await, cluster.stream("out", 1).await);
        let (mut worker, out) = join(&cluster, Settings::default(), every_second()).await;
        write(&input, 0..EVENTS).await;
        mishap(&cluster, &mut worker, &out).await;
        for _ in 0..2 {
            cluster.world.env().timeout(30 * SECOND, copy(&mut worker, &out)).await;
        }
        require_all_copied(&cluster, &input, &output).await;
    });
}

#[test]
fn a_stage_that_is_stopped_before_its_loop_over_a_batch_loses_no_output() {
    for commits in [false, true] {
        copy_all_after(async |cluster, worker, out| {
            let stage = async {
                let batch = worker.next_batch().await.unwrap();
                let _keys = Vec::from_iter(batch.iter().map(|event| event.key()));
                // It looks the keys up somewhere that does not answer.
                std::future::pending::<()>().await;
                for event in batch {
                    worker.write_event(out, &event).await.unwrap();
                }
            };
            cluster.world.env().timeout(SECOND, stage).await;
            if commits {
                _ = worker.commit().await;
            }
        });
    }
}

#[test]
fn a_stage_that_stops_half_way_through_a_batch_as_a_slice_loses_no_output() {
    copy_all_after(async |_, worker, out| {
        loop {
            let batch = worker.next_batch().await.unwrap();
            for event in batch.iter().take(3) {
                worker.write_event(out, event).await.unwrap();
            }
            if batch.len() > 3 {
                return;
            }
            worker.finish_batch();
        }
    });
}

#[test]
fn a_stage_that_uses_slices_commits_if_it_says_that_each_is_finished() {
    copy_all_after(async |_, worker, out| {
        let mut done = 0;
        while done < EVENTS {
            let batch = worker.next_batch().await.unwrap();
            for event in batch.iter() {
                worker.write_event(out, event).await.unwrap();
            }
            done += batch.len() as u64;
            worker.finish_batch();
        }
        worker.commit().await.unwrap();
    });
}

#[test]
fn a_later_loop_over_a_batch_does_not_make_good_one_that_ended_early() {
    copy_all_after(async |_, worker, _| {
        let batch = worker.next_batch().await.unwrap();
        (&batch).into_iter().next();
        for event in &batch {
            println!("{:?}", event.offset);
        }
    });
}

/// The stage's process dies just after it has asked to commit, before it has written for the event in hand.
#[test]
fn a_commit_at_the_last_event_of_a_batch_does_not_move_past_it() {
    copy_all_after(async |_, worker, _| {
        let mut events = worker.next_batch().await.unwrap().into_iter();
        events.next();
        _ = worker.commit().await;
    });
}

#[test]
fn a_stage_cannot_take_a_second_batch_before_it_has_been_through_the_first() {
    copy_all_after(async |_, worker, out| {
        let first = worker.next_batch().await.unwrap();
        assert!(matches!(worker.next_batch().await, Err(Error::Invalid(_))));
        for event in first {
            worker.write_event(out, &event).await.unwrap();
        }
    });
}

/// It answers an abort as one would for a plain transaction, by writing the same again.
#[test]
fn a_stage_that_writes_again_after_its_input_was_given_up_repeats_no_output() {
    for aborts_itself in [false, true] {
        copy_all_after(async |cluster, worker, out| {
            let mut events = Vec::new();
            while let Step::Events(batch) = worker.step().await.unwrap() {
                events.extend(batch);
            }
            for is_first_try in [true, false] {
                for event in &events {
                    worker.write_event(out, event).await.unwrap();
                }
                if is_first_try && aborts_itself {
                    worker.abort().await.unwrap();
                    continue;
                }
                if is_first_try {
                    cluster.client("admin").await.abort(worker.transaction().unwrap().id()).await.unwrap();
                }
                _ = worker.commit().await;
            }
        });
    }
}

#[test]
fn a_stage_that_can_never_finish_a_batch_is_told_so() {
    for is_too_large in [false, true] {
        copy_all_after(async |cluster, worker, out| {
            let stage = async {
                loop {
                    let batch = match worker.next_batch().await {
                        Ok(batch) => batch,
                        Err(error) => return error,
                    };
                    if is_too_large {
                        for event in batch {
                            _ = worker.write(out, event.key(), vec![0; MAX_PAYLOAD_BYTES + 1]).await;
                        }
                    } else {
                        // This never asks the batch for an event after its last.
                        for (_, event) in (0..batch.len()).zip(batch) {
                            worker.write_event(out, &event).await.unwrap();
                        }
                    }
                }
            };
            let error =
                cluster.world.env().timeout(2 * SECOND, stage).await.expect("it goes round in silence");
            assert_eq!(error.kind(), ErrorKind::NotApplied);
        });
    }
}

/// It looks something up for the whole batch, between a first loop and its writes. Gives the first error.
async fn copy_in_two_passes(
    worker: &mut Worker,
    out: &Stream,
    loops_again: bool,
    look_up: impl AsyncFn(),
) -> Result<(), Error> {
    let batch = worker.next_batch().await?;
    let events: Vec<_> = (&batch).into_iter().collect();
    look_up().await;
    if loops_again {
        for event in &batch {
            worker.write_event(out, event).await?;
        }
    } else {
        for event in events {
            worker.write_event(out, event).await?;
        }
    }
    Ok(())
}

/// Otherwise it would work until the day on which it is stopped in its lookup, and then lose a batch's output.
#[test]
fn a_stage_that_writes_after_a_loop_over_its_batch_is_refused_the_first_time() {
    for loops_again in [false, true] {
        copy_all_after(async |_, worker, out| {
            let error = copy_in_two_passes(worker, out, loops_again, async || ()).await.unwrap_err();
            assert!(error.is_refusal() && error.to_string().contains("explicit_finish"), "{error}");
        });
    }
}

#[test]
fn a_stage_that_finishes_explicitly_loses_no_output_when_it_is_stopped_after_a_loop() {
    for loops_again in [false, true] {
        run_with(false, 3, 1, async |cluster| {
            let (input, output) = (cluster.stream("in", 1).await, cluster.stream("out", 1).await);
            let options = WorkerOptions { explicit_finish: true, ..every_second() };
            let (mut worker, out) = join(&cluster, Settings::default(), options).await;
            write(&input, 0..EVENTS).await;
            let stuck = copy_in_two_passes(&mut worker, &out, loops_again, std::future::pending);
            assert!(cluster.world.env().timeout(SECOND, stuck).await.is_none());
            let stage = async {
                loop {
                    if copy_in_two_passes(&mut worker, &out, loops_again, async || ()).await.is_ok() {
                        worker.finish_batch();
                    }
                }
            };
            cluster.world.env().timeout(30 * SECOND, stage).await;
            require_all_copied(&cluster, &input, &output).await;
        });
    }
}
