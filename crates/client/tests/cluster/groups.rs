//! Groups with several sources, members that come back, resets, and lag.

use anabranch_client::{
    Error, ResetOptions, ResetTo, Retention, ScalePlan, StateReset, Step, StreamSettings, WorkerOptions,
};
use futures::FutureExt;

use crate::cluster::keyed_state::{Counter, named, require_counts, streams};
use crate::events::{KEYS, key, read, write};
use crate::rig::{run, run_with};
use crate::{MILLISECOND, SECOND};

#[test]
fn each_keys_events_from_two_sources_meet_in_one_state_through_scales_and_changes_of_workers() {
    run(2, async |cluster| {
        let ((first, output), second) = (streams(&cluster).await, cluster.stream("second", 3).await);
        let mut ann = Counter::join_all(&cluster, &["in", "second"], named("ann")).await;
        for round in 1..4 {
            let mut bob = Counter::join_all(&cluster, &["second", "in"], named("bob")).await;
            tokio::join!(ann.run_for(&cluster, 3), bob.run_for(&cluster, 3));
            for source in [&first, &second] {
                write(source, 0..KEYS).await;
                source.scale(ScalePlan::To(round + source.id().0 as u32)).await.unwrap();
            }
            bob.commit_round().await;
            write(&second, 0..KEYS).await;
            bob.until_tick().await;
            drop(bob);
            ann.run_for(&cluster, 20).await;
        }
        require_counts(&output, 10).await;

        write(&second, 0..1).await;
        let Step::Events(batch) = ann.worker.step().await.unwrap() else { panic!("nothing was uncommitted") };
        assert_eq!(batch.source(), Some(second.name()));
        for sources in [&[&first][..], &[&first, &output], &[&first, &second, &first], &[]] {
            let refused = ann.client.worker("counts", sources, named("eve")).await.map(drop);
            assert!(matches!(refused, Err(Error::Invalid(_))), "{refused:?}");
        }
    });
}

#[test]
fn a_worker_that_was_away_past_its_timeout_rejoins_and_goes_on_from_the_others_state() {
    run(2, async |cluster| {
        let (input, output) = streams(&cluster).await;
        let mut ann = Counter::join(&cluster, named("ann")).await;
        // It is cut off while it is idle, with a transaction open, and with a batch that it has written nothing for.
        for moment in 0..3 {
            ann.run_for(&cluster, 5).await;
            write(&input, 0..KEYS).await;
            let batch = match moment {
                0 => None,
                1 => ann.step().await.map(|_| None).unwrap(),
                _ => Some(ann.worker.next_batch().await.unwrap()),
            };
            ann.client.disconnect_for(SECOND * 25);
            let mut bob = Counter::join(&cluster, named("bob")).await;
            bob.run_for(&cluster, 20).await;
            bob.worker.leave().await.unwrap();
            write(&input, 0..KEYS).await;
            if let Some(batch) = batch {
                ann.process(&batch).await.unwrap();
            }
            ann.run_for(&cluster, 20).await;
            assert_eq!(cluster.world.count("member_rejoined"), moment + 1);
        }
        require_counts(&output, 7).await;
    });
}

/// It is paused at each step in turn, from restoring its state to committing more.
#[test]
fn a_worker_that_was_paused_while_its_groups_state_was_cleared_rejoins() {
    run_with(false, 3, 1, async |cluster| {
        let ((input, _), admin) = (streams(&cluster).await, cluster.client("admin").await);
        cluster.world.set_time_limit(36_000 * SECOND);
        let node = cluster.world.node("ann");
        let options =
            WorkerOptions { member_timeout: SECOND, commit_every: 50 * MILLISECOND, ..named("ann") };
        for steps in 1.. {
            let mut ann = Counter::join(&cluster, options.clone()).await;
            let client = ann.client.clone();
            write(&input, 0..KEYS).await;
            let paused = node.pause_after(steps);
            let mut stage = node.env().spawn(async move {
                loop {
                    let batch = ann.worker.next_batch().await?;
                    ann.process(&batch).await?;
                }
            });
            paused.await;
            cluster.world.sleep(2 * SECOND).await;
            let has_committed = admin.group("counts").await.unwrap().lag_bytes == 0;
            let reset = ResetOptions { to: ResetTo::Tail, state: Some(StateReset::Clear), dry_run: false };
            admin.reset_group("counts", reset).await.unwrap();
            write(&input, 0..KEYS).await;
            cluster.world.sleep(SECOND).await;
            node.resume();
            cluster.world.sleep(2 * SECOND).await;
            assert_eq!((&mut stage).now_or_never(), None::<Result<(), Error>>, "at step {steps}");
            let state = client.state_of("counts", key(7)).await.unwrap().unwrap();
            assert_eq!(state.value.unwrap(), 1_u64.to_le_bytes(), "at step {steps}");
            if has_committed {
                return assert!(steps > 10);
            }
        }
    });
}

#[test]
fn a_worker_rejoins_though_retention_has_passed_where_it_was_paused() {
    run(4, async |cluster| {
        let ((input, _), node) = (streams(&cluster).await, cluster.world.node("ann"));
        let options = WorkerOptions { member_timeout: SECOND, buffer_bytes: 1, ..named("ann") };
        let mut ann = Counter::join(&cluster, options).await;
        ann.run_for(&cluster, 5).await;
        ann.client.disconnect_for(SECOND * 60);
        let mut stage = node.env().spawn(async move {
            loop {
                let batch = ann.worker.next_batch().await?;
                ann.process(&batch).await?;
            }
        });
        cluster.world.sleep(5 * SECOND).await;
        node.pause();
        write(&input, 0..KEYS).await;
        let mut bob = Counter::join(&cluster, named("bob")).await;
        bob.run_for(&cluster, 5).await;
        bob.worker.leave().await.unwrap();
        let retention = Retention { age: Some(SECOND), bytes: None };
        input.configure(StreamSettings { retention, ..StreamSettings::default() }).await.unwrap();
        cluster.world.sleep(SECOND * 60).await;
        assert!(read(&input).await.is_empty());
        node.resume();
        cluster.world.sleep(20 * SECOND).await;
        assert_eq!((&mut stage).now_or_never(), None::<Result<(), Error>>);
        assert_eq!(cluster.world.count("member_rejoined"), 1);
    });
}

#[test]
fn a_change_of_state_from_before_a_rejoin_is_never_committed() {
    run(1, async |cluster| {
        streams(&cluster).await;
        let mut ann = Counter::join(&cluster, named("ann")).await;
        ann.run_for(&cluster, 5).await;
        ann.worker.state().put("stale", "1").unwrap();
        ann.client.disconnect_for(SECOND * 25);
        assert!(matches!(ann.worker.commit().await, Err(Error::Aborted { .. })));
        assert_eq!(ann.client.state_of("counts", "stale").await, Ok(None));
    });
}

#[test]
fn a_worker_stays_out_once_another_has_had_its_name_or_its_group_has_been_made_anew() {
    for is_deleted in [false, true] {
        run(1, async |cluster| {
            streams(&cluster).await;
            let mut ann = Counter::join(&cluster, named("ann")).await;
            ann.client.disconnect_for(SECOND * 25);
            cluster.world.sleep(SECOND * 15).await;
            if is_deleted {
                cluster.client("admin").await.delete_group("counts").await.unwrap();
            }
            Counter::join(&cluster, named(if is_deleted { "bob" } else { "ann" }))
                .await
                .worker
                .leave()
                .await
                .unwrap();
            assert!(matches!(ann.run().await, Err(Error::Replaced { .. })));
        });
    }
}

#[test]
fn a_reset_needs_a_stopped_group_and_a_word_on_its_state_and_a_dry_run_changes_nothing() {
    run(1, async |cluster| {
        let (input, output) = streams(&cluster).await;
        let mut ann = Counter::join(&cluster, named("ann")).await;
        let client = ann.client.clone();
        let after_one = client.cut(&[&input]).await.unwrap();
        cluster.world.sleep(SECOND * 5).await;
        let between = cluster.world.env().wall_clock() - SECOND;
        write(&input, 0..KEYS).await;
        ann.run_for(&cluster, 3).await;
        let reset = async |to, state, dry_run| {
            client.reset_group("counts", ResetOptions { to, state, dry_run }).await
        };
        let (keep, clear) = (Some(StateReset::Keep), Some(StateReset::Clear));
        assert!(
            reset(ResetTo::Head, clear, false).await.unwrap_err().to_string().contains("stop them first")
        );
        ann.worker.leave().await.unwrap();
        assert!(reset(ResetTo::Head, None, false).await.unwrap_err().to_string().contains("keyed state"));

        let count = async || {
            let mut ann = Counter::join(&cluster, named("ann")).await;
            ann.run_for(&cluster, 3).await;
            (ann.count(0), ann.worker.leave().await.unwrap()).0
        };
        let planned = reset(ResetTo::Head, clear, true).await.unwrap();
        assert_eq!((planned.lag_events, planned.changelog, count().await), (Some(2 * KEYS), None, 2));
        assert_eq!(read(&output).await.len() as u64, 2 * KEYS);
        let resets = [
            (ResetTo::Cut(after_one), keep, 3),
            (ResetTo::Time(between), clear, 1),
            (ResetTo::Head, clear, 2),
        ];
        for (to, state, due) in resets {
            reset(to, state, false).await.unwrap();
            assert_eq!(count().await, due);
        }
        write(&input, 0..KEYS).await;
        assert_eq!((reset(ResetTo::Tail, keep, false).await.unwrap().lag_bytes, count().await), (0, 2));
    });
}

#[test]
fn lag_is_told_in_events_and_in_the_seconds_that_the_oldest_has_waited() {
    run(1, async |cluster| {
        let (input, _) = streams(&cluster).await;
        let mut ann = Counter::join(&cluster, named("ann")).await;
        ann.run_for(&cluster, 30).await;
        let lag =
            async || ann.client.group("counts").await.map(|it| (it.lag_events, it.lag_seconds)).unwrap();
        assert_eq!(lag().await, (Some(0), 0));
        for segments in [3, 1] {
            input.scale(ScalePlan::To(segments)).await.unwrap();
            write(&input, 0..100).await;
            cluster.world.sleep(SECOND * 20).await;
        }
        assert!(matches!(lag().await, (Some(200), 38..=40)), "{:?}", lag().await);
    });
}
