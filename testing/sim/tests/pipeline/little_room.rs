//! A log or a cache that is small beside what is written may slow the writers, but must not stop them.

use std::time::Duration;

use anabranch_client::{CommitMode, ReadOptions, Step, WorkerOptions};
use anabranch_sim::pipeline::{Draft, Tuning};
use anabranch_storage::file_store::Conditions;
use anabranch_wire::calls::events::MAX_APPEND_BYTES;
use anabranch_world::World;
use futures::future::try_join_all;

use crate::rig::{AGES, Rig, SECOND};

const EVENTS: u32 = 200;
const FILLER_BYTES: usize = 4000;

async fn with_a_log_smaller_than_an_append(world: &World) -> Rig {
    let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
    (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (MAX_APPEND_BYTES as u64, 8 << 10);
    tuning.host.object_bytes = 16 << 10;
    Rig::start(world, tuning, 1).await
}

#[test]
fn a_writers_appends_are_cut_down_to_the_room_in_the_log() {
    World::run(0, async |world| {
        let rig = with_a_log_smaller_than_an_append(&world).await;
        rig.deployment.finish("writing", rig.write(EVENTS, FILLER_BYTES)).await;
        assert!(world.count("append_too_large_for_the_room") > 0);
        assert_eq!(world.count("log_server_full"), 0);
        assert_eq!(rig.audit().await, EVENTS as usize);
    });
}

#[test]
fn a_transactions_appends_are_cut_down_to_the_room_in_the_log() {
    World::run(0, async |world| {
        let rig = with_a_log_smaller_than_an_append(&world).await;
        let (mut transaction, author) = (rig.begin_filled(AGES, 0).await, rig.history.new_author());
        for key in 0..EVENTS {
            let Draft { id, key, payload } = rig.history.draft_hidden(author, &rig.stream, key, FILLER_BYTES);
            transaction.write(&rig.stream, key, payload).await.unwrap();
            rig.history.enlist(id, transaction.id(), None);
        }
        rig.deployment.finish("the commit", rig.commit(&mut transaction)).await;
        assert!(world.count("append_too_large_for_the_room") > 0);
        assert_eq!(world.count("log_server_full"), 0);
        assert_eq!(rig.audit().await, EVENTS as usize);
    });
}

/// Waiting for the store times no transaction out. So an operator aborts each one that has been open for that time.
#[test]
fn a_worker_whose_backlog_cannot_be_stored_within_one_transactions_time_takes_it_in_several() {
    copy_a_backlog_slowly(true, SECOND);
    // Its first window is then more than the store takes in that time.
    assert!(copy_a_backlog_slowly(true, 3 * SECOND).iter().all(|&aborts| aborts > 0));
}

#[test]
fn a_worker_whose_backlog_takes_longer_to_store_than_its_timeout_loses_no_transaction() {
    assert_eq!(copy_a_backlog_slowly(false, SECOND), [0, 0]);
}

/// Gives how many commits failed, in each mode.
fn copy_a_backlog_slowly(are_old_transactions_aborted: bool, commit_every: Duration) -> [u32; 2] {
    [CommitMode::Worker, CommitMode::Stage].map(|mode| {
        World::run(0, async |world| {
            let rig = with_a_log_smaller_than_an_append(&world).await;
            rig.deployment.finish("writing", rig.write(EVENTS, FILLER_BYTES)).await;
            let sink = rig.client.create_stream("scored", 1, Default::default()).await.unwrap();
            let write_bytes_per_s = Some(10 * FILLER_BYTES as u64);
            rig.deployment.set_storage(Conditions { write_bytes_per_s, ..Conditions::default() }).await;
            let transaction_timeout = 4 * SECOND;
            let options = WorkerOptions { mode, commit_every, transaction_timeout, ..Default::default() };
            let (client, env, mut failures) = (rig.client.clone(), world.env(), 0);
            let _operator = are_old_transactions_aborted.then(|| {
                world.env().spawn(async move {
                    loop {
                        env.sleep(SECOND / 10).await;
                        for open in client.transactions().await.unwrap_or_default() {
                            if env.wall_clock() >= open.began + transaction_timeout {
                                _ = client.abort(open.txn).await;
                            }
                        }
                    }
                })
            });
            let work = async {
                let (mut worker, mut done) = (rig.stream.worker("scoring", options).await?, 0);
                while done < u64::from(EVENTS) {
                    match worker.step().await? {
                        Step::Events(events) => {
                            for event in &events {
                                worker.write_event(&sink, event).await?;
                            }
                        }
                        Step::Tick(tick) if worker.commit().await.is_ok() => done += tick.events,
                        Step::Tick(_) => failures += 1,
                    }
                }
                Ok(done)
            };
            assert_eq!(rig.deployment.finish("the backlog", work).await, u64::from(EVENTS));
            failures
        })
    })
}

/// The store needs many lives for the whole backlog, which the worker could read in a moment.
#[test]
fn a_worker_that_is_replaced_every_few_seconds_gets_through_its_backlog_on_a_throttled_log() {
    const BACKLOG: u32 = 5000;
    const LIFE: Duration = Duration::from_secs(3);
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (4 << 20, 64 << 10);
        tuning.host.object_bytes = 256 << 10;
        let rig = Rig::start(&world, tuning, 4).await;
        rig.deployment.finish("writing", rig.write(BACKLOG, FILLER_BYTES)).await;
        let sink = rig.client.create_stream("scored", 4, Default::default()).await.unwrap();
        let write_bytes_per_s = Some(1 << 20);
        rig.deployment.set_storage(Conditions { write_bytes_per_s, ..Conditions::default() }).await;
        let options = WorkerOptions { name: Some("only".into()), commit_every: SECOND, ..Default::default() };
        let live = async || {
            let mut worker = rig.stream.worker("scoring", options.clone()).await.unwrap();
            loop {
                for event in worker.next_batch().await.unwrap() {
                    worker.write_event(&sink, &event).await.unwrap();
                }
            }
        };
        let has_copied_all = async || {
            world.env().timeout(LIFE, live()).await;
            let until = Some(sink.tail().await.unwrap());
            let mut reader = sink.reader(ReadOptions { until, ..ReadOptions::default() }).await.unwrap();
            let mut copies = 0;
            while let Some(batch) = reader.next_batch().await.unwrap() {
                copies += batch.len() as u32;
            }
            (copies == BACKLOG).then_some(()).ok_or(format!("{copies} copies"))
        };
        rig.deployment.require("the end of the backlog", has_copied_all).await;
        assert!(world.count("throttle_engaged") > 0);
    });
}

/// An outage leaves a worker far behind, and the logs full. It could read more in a moment than they take in a minute.
#[test]
fn a_worker_that_falls_behind_on_a_throttled_log_soon_commits_on_time_again() {
    const BACKLOG: u32 = 10_000;
    const COMMIT_EVERY: Duration = Duration::from_secs(4);
    for seed in 0..4 {
        World::run(seed, async |world| {
            let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
            (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (4 << 20, 64 << 10);
            tuning.host.object_bytes = 256 << 10;
            let rig = Rig::start(&world, tuning, 4).await;
            let sink = rig.client.create_stream("scored", 4, Default::default()).await.unwrap();
            let options = WorkerOptions {
                commit_every: COMMIT_EVERY,
                transaction_timeout: 20 * SECOND,
                ..Default::default()
            };
            let mut worker = rig.stream.worker("scoring", options).await.unwrap();
            let mut commit = async || loop {
                match worker.step().await? {
                    Step::Events(events) => {
                        for event in &events {
                            worker.write_event(&sink, event).await?;
                        }
                    }
                    Step::Tick(tick) => return Ok(worker.commit().await.map_or(0, |_| tick.events)),
                }
            };
            rig.deployment.finish("writing", rig.write(1, FILLER_BYTES)).await;
            assert_eq!(rig.deployment.finish("the first commit", commit()).await, 1);

            rig.deployment.finish("writing", rig.write(BACKLOG, FILLER_BYTES)).await;
            let write_bytes_per_s = Some(400_000);
            rig.deployment.set_storage(Conditions { write_bytes_per_s, ..Conditions::default() }).await;
            let (mut done, mut commits) = (0, vec![world.elapsed()]);
            while done < u64::from(BACKLOG) {
                let events = rig.deployment.finish("a commit", commit()).await;
                commits.extend((events > 0).then(|| world.elapsed()));
                done += events;
            }
            let gaps = Vec::from_iter(commits.windows(2).map(|pair| pair[1] - pair[0]));
            let timeouts = world.count("transaction_timed_out");
            println!("{timeouts} timeouts, and commits after {gaps:.1?}");
            // Its first transaction may have grown too large before the store has said that it is throttling.
            assert!(timeouts <= 1 && gaps[0] < 30 * SECOND);
            assert!(gaps[1..].iter().all(|gap| *gap < 2 * COMMIT_EVERY));
        });
    }
}

/// The network carries the backlog in seconds, and would take many minutes to carry what follows each entry too.
#[test]
fn a_backlog_that_is_larger_than_the_cache_is_not_read_again_for_every_entry() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        (tuning.host.memory_bytes, tuning.host.object_bytes, tuning.host.uploads) = (512 << 10, 2 << 10, 1);
        let rig = Rig::start(&world, tuning, 1).await;
        rig.deployment.set_storage(Conditions { write_bytes_per_s: Some(0), ..Conditions::default() }).await;
        for _ in 0..900 {
            rig.deployment.finish("writing", rig.write(1, FILLER_BYTES)).await;
        }
        let (latency, buffer_bytes) = (Duration::from_millis(5), 8 << 10);
        world.set_conditions(anabranch_world::Conditions { latency, buffer_bytes, ..Default::default() });
        rig.deployment.set_storage(Conditions::default()).await;
        let has_drained = async || match rig.containers().await[0].backlog_bytes {
            0 => Ok(()),
            bytes => Err(format!("{bytes} bytes are left")),
        };
        rig.deployment.require("an empty backlog", has_drained).await;
        assert!(world.count("entry_fetched") > 0);
    });
}

async fn with_a_budget_that_is_small_beside_the_hosts_memory(world: &World, segments: u32) -> Rig {
    let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
    (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (8 << 20, 256 << 10);
    (tuning.host.object_bytes, tuning.host.tier_after) = (256 << 10, SECOND);
    Rig::start(world, tuning, segments).await
}

/// Each request over HTTP is such a writer.
#[test]
fn short_lived_writers_do_not_grow_a_snapshot_that_the_log_cannot_hold() {
    World::run(0, async |world| {
        let rig = with_a_budget_that_is_small_beside_the_hosts_memory(&world, 1).await;
        let write = async || rig.stream.writer().write("key", "").await?.await;
        for round in 0..300 {
            let writes = try_join_all((0..1000).map(|_| write()));
            rig.deployment.finish(&format!("round {round}"), writes).await;
        }
    });
}

#[test]
fn open_transactions_do_not_grow_a_snapshot_that_the_log_cannot_hold() {
    World::run(0, async |world| {
        let rig = with_a_budget_that_is_small_beside_the_hosts_memory(&world, 1000).await;
        let mut open = Vec::new();
        let mut fill = async || {
            let mut transaction = rig.client.begin(AGES).await?;
            for key in 0..4000_u32 {
                transaction.write(&rig.stream, key.to_le_bytes(), "").await?;
            }
            let flushed = transaction.flush().await;
            open.push(transaction);
            Ok(flushed)
        };
        while rig.deployment.finish("a transaction, or its refusal", fill()).await.is_ok() {}
        rig.deployment.finish("writing", rig.write(2 * EVENTS, 10 * FILLER_BYTES)).await;
    });
}

/// Storage and the registry are healthy.
fn time_many_streams_on_a_small_log() -> Duration {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (8 << 20, 256 << 10);
        (tuning.host.containers, tuning.host.tier_after) = (1, 2 * SECOND);
        let (rig, mut streams) = (Rig::start(&world, tuning, 1).await, Vec::new());
        for index in 0..32 {
            let name = format!("s{index}");
            streams.push(rig.client.create_stream(&name, 1, Default::default()).await.unwrap());
        }
        let began = world.elapsed();
        let writes = streams.iter().map(async |stream| {
            let mut writer = stream.writer();
            for _ in 0..EVENTS {
                writer.write("key", vec![0; 4 * FILLER_BYTES]).await?.await?;
            }
            Ok(())
        });
        rig.deployment.finish("writing", try_join_all(writes)).await;
        let took = world.elapsed() - began;
        assert!(world.count("throttle_engaged") > 0);
        took
    })
}

/// It took 47 s while streams were tiered one after another.
#[test]
fn waiting_for_the_manifest_does_not_slow_a_small_log_that_many_streams_share() {
    let took = time_many_streams_on_a_small_log();
    assert!(took < 35 * SECOND, "the writers were held up, and took {took:.1?}");
}

/// It took 30 s while owners asked only once a second.
#[test]
fn a_small_log_is_truncated_as_fast_as_it_fills() {
    let took = time_many_streams_on_a_small_log();
    assert!(took < 15 * SECOND, "the writers were held up, and took {took:.1?}");
}
