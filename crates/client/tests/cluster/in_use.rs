//! No request without force takes a group's state, position or unread events.

use std::time::Duration;

use anabranch_client::{
    Compaction, Error, Force, ResetOptions, ResetTo, Result, Retention, ScalePlan, SinkOptions, Start,
    StateReset, Stream, StreamSettings, Timestamp, WorkerOptions,
};

use crate::SECOND;
use crate::cluster::keyed_state::{Counter, named, streams};
use crate::cluster::whole_starts::truncate;
use crate::events::{KEYS, write};
use crate::rig::{Cluster, run};

const CHANGELOG: &str = "state~counts~in";

fn keeping_for(age: Duration) -> StreamSettings {
    StreamSettings { retention: Retention { age: Some(age), bytes: None }, autoscale: None }
}

fn clearing(to: ResetTo, dry_run: bool) -> ResetOptions {
    ResetOptions { to, state: Some(StateReset::Clear), dry_run }
}

#[track_caller]
fn assert_refused<T>(result: Result<T>, words: &str) {
    let error = result.err().expect("it was accepted");
    assert!(error.is_refusal() && error.to_string().contains(words), "{error}");
}

async fn count_and_stop(cluster: &Cluster, sources: &[&str]) {
    let mut ann = Counter::join_all(cluster, sources, named("ann")).await;
    ann.run_for(cluster, 3).await;
    ann.worker.leave().await.unwrap();
}

async fn stop_at_the_tail(stream: &Stream) {
    let options = WorkerOptions { start: Start::Tail, ..named("ann") };
    stream.worker("ledger", options).await.unwrap().leave().await.unwrap();
}

#[test]
fn a_joins_source_is_deleted_only_by_force() {
    run(1, async |cluster| {
        let (_, limits) = (streams(&cluster).await, cluster.stream("limits", 1).await);
        count_and_stop(&cluster, &["in", "limits"]).await;
        assert_refused(
            limits.delete().await,
            "group counts would be deleted, with its keyed state and its position in another stream",
        );
        limits.delete_with(Force::Yes).await.unwrap();
    });
}

#[test]
fn the_only_source_of_a_group_with_state_is_deleted_only_by_force() {
    run(1, async |cluster| {
        let (input, _) = streams(&cluster).await;
        count_and_stop(&cluster, &["in"]).await;
        assert_refused(input.delete().await, "group counts would be deleted, with its keyed state");
        input.delete_with(Force::Yes).await.unwrap();
    });
}

#[test]
fn a_changelogs_reader_goes_only_by_force_and_then_once() {
    run(1, async |cluster| {
        let ((input, _), client) = (streams(&cluster).await, cluster.client("admin").await);
        count_and_stop(&cluster, &["in"]).await;
        let sources = [&client.stream("in").await.unwrap(), &client.stream(CHANGELOG).await.unwrap()];
        let options = WorkerOptions { start: Start::Tail, ..named("bob") };
        client.worker("review", &sources, options).await.unwrap().leave().await.unwrap();

        let loss = "group review would be deleted";
        assert_refused(client.delete_group("counts").await, loss);
        assert_refused(input.delete().await, loss);
        for dry_run in [true, false] {
            assert_refused(client.reset_group("counts", clearing(ResetTo::Head, dry_run)).await, loss);
        }
        assert_eq!(client.groups().await.unwrap().len(), 2);
        input.delete_with(Force::Yes).await.unwrap();
        assert_eq!(client.groups().await.unwrap(), []);
    });
}

#[test]
fn state_is_not_cleared_for_a_position_that_retention_has_passed() {
    run(1, async |cluster| {
        let ((input, _), client) = (streams(&cluster).await, cluster.client("admin").await);
        let cut = client.cut(&[&input]).await.unwrap();
        write(&input, KEYS..2 * KEYS).await;
        count_and_stop(&cluster, &["in"]).await;
        input.configure(keeping_for(SECOND)).await.unwrap();
        cluster.world.sleep(20 * SECOND).await;
        for dry_run in [true, false] {
            let reset = client.reset_group("counts", clearing(ResetTo::Cut(cut.clone()), dry_run)).await;
            assert!(matches!(reset, Err(Error::Truncated { .. })), "{reset:?}");
        }
        assert!(client.group("counts").await.unwrap().changelog.is_some());
        client.reset_group("counts", clearing(ResetTo::Tail, false)).await.unwrap();
    });
}

#[test]
fn events_that_were_just_written_count_as_a_stopped_groups_unread_ones() {
    run(1, async |cluster| {
        let stream = cluster.stream("in", 2).await;
        stop_at_the_tail(&stream).await;
        write(&stream, 0..1).await;
        assert_refused(stream.configure(keeping_for(3600 * SECOND)).await, "group ledger has yet to read");
        assert_refused(
            stream.set_compaction(Some(Compaction::default())).await,
            "group ledger has yet to read",
        );
        assert_refused(stream.delete().await, "its unread events in in");
        stream.set_compaction_with(Some(Compaction::default()), Force::Yes).await.unwrap();
    });
}

#[test]
fn a_limit_of_age_that_leaves_a_stopped_group_a_month_needs_no_force() {
    run(1, async |cluster| {
        let (stream, day) = (cluster.stream("in", 2).await, 24 * 3600 * SECOND);
        stop_at_the_tail(&stream).await;
        write(&stream, 0..1).await;
        cluster.world.sleep(10 * SECOND).await;
        assert_refused(
            stream.configure(keeping_for(30 * day + 5 * SECOND)).await,
            "group ledger has yet to read",
        );
        stream.configure(keeping_for(7 * 365 * day)).await.unwrap();
        stream.configure(keeping_for(31 * day)).await.unwrap();
        assert_refused(stream.configure(keeping_for(29 * day)).await, "group ledger has yet to read");
        stream.configure_with(keeping_for(day), Force::Yes).await.unwrap();
        stream.configure(keeping_for(2 * day)).await.unwrap();
    });
}

#[test]
fn a_group_that_has_read_everything_needs_no_force_after_scales() {
    run(1, async |cluster| {
        let (stream, _) = streams(&cluster).await;
        stop_at_the_tail(&stream).await;
        for segments in [5, 1] {
            stream.scale(ScalePlan::To(segments)).await.unwrap();
        }
        stream.configure(keeping_for(SECOND)).await.unwrap();
        stream.delete().await.unwrap();
    });
}

#[test]
fn a_first_limit_of_age_waits_for_running_workers_and_is_refused_if_they_stay_behind() {
    run(1, async |cluster| {
        let (input, _) = streams(&cluster).await;
        let mut ann = Counter::join(&cluster, named("ann")).await;
        cluster.world.sleep(5 * SECOND).await;
        assert_refused(input.configure(keeping_for(2 * SECOND)).await, "group counts has yet to read");
        let (configured, ()) =
            futures::join!(input.configure(keeping_for(2 * SECOND)), ann.run_for(&cluster, 5));
        configured.unwrap();
    });
}

#[test]
fn a_group_that_is_behind_in_only_some_keys_keeps_their_events() {
    run(1, async |cluster| {
        let (input, _) = streams(&cluster).await;
        input.configure(keeping_for(3600 * SECOND)).await.unwrap();
        let mut ann = Counter::join(&cluster, named("ann")).await;
        let _hung = Counter::join(&cluster, named("bob")).await;
        for round in 1..=8 {
            write(&input, round * KEYS..(round + 1) * KEYS).await;
            ann.run_for(&cluster, 6).await;
        }
        let bytes = Some(ann.client.group("counts").await.unwrap().lag_bytes + 1);
        let by_bytes = StreamSettings { retention: Retention { age: None, bytes }, autoscale: None };
        for settings in [by_bytes, keeping_for(40 * SECOND)] {
            assert_refused(input.configure(settings).await, "group counts has yet to read");
        }
    });
}

#[test]
fn a_change_of_compaction_does_not_undo_one_that_races_it() {
    run(4, async |cluster| {
        let stream = cluster.stream("in", 1).await;
        stream.set_compaction(Some(Compaction::default())).await.unwrap();
        let shorten =
            |present: Option<Compaction>| Result::Ok(present.map(|_| Compaction { keep_tombstones: SECOND }));
        futures::try_join!(stream.change_compaction(shorten, Force::No), stream.set_compaction(None))
            .unwrap();
        assert_eq!(stream.describe().await.unwrap().summary.compaction, None);
    });
}

#[test]
fn a_sinks_group_goes_back_with_its_database_and_guards_what_that_lacks() {
    run(1, async |cluster| {
        let ((input, _), client) = (streams(&cluster).await, cluster.client("admin").await);
        let mut sink = input.sink("ledger", SinkOptions { slots: 1, ..Default::default() }).await.unwrap();
        for is_restored in [false, true] {
            let (mut row, until) = (String::new(), cluster.world.env().now() + 12 * SECOND);
            while cluster.world.env().now() < until {
                sink.ready().await.unwrap();
                let position = sink.advance(&[&row]).unwrap().positions.remove(0);
                row = if is_restored { row } else { position };
                cluster.world.sleep(SECOND).await;
            }
            assert_eq!(client.group("ledger").await.unwrap().lag_bytes > 0, is_restored);
        }
        assert_refused(input.configure(keeping_for(SECOND)).await, "group ledger has yet to read");
    });
}

#[test]
fn state_is_not_cleared_for_a_time_that_retention_has_passed() {
    run(1, async |cluster| {
        let ((input, _), client) = (streams(&cluster).await, cluster.client("admin").await);
        let long_ago = || ResetTo::Time(Timestamp(1));
        count_and_stop(&cluster, &["in"]).await;
        client.reset_group("counts", clearing(long_ago(), true)).await.unwrap();
        truncate(&cluster, &input).await;
        write(&input, KEYS..2 * KEYS).await;
        for dry_run in [true, false] {
            assert_refused(
                client.reset_group("counts", clearing(long_ago(), dry_run)).await,
                "retention may have removed",
            );
        }
        assert!(client.group("counts").await.unwrap().changelog.is_some());
        client.reset_group("counts", clearing(ResetTo::Time(Timestamp(u64::MAX / 2)), false)).await.unwrap();
    });
}

#[test]
fn a_slow_transaction_does_not_hide_that_retention_has_passed_a_time() {
    run(1, async |cluster| {
        let ((input, _), client) = (streams(&cluster).await, cluster.client("admin").await);
        count_and_stop(&cluster, &["in"]).await;
        let mut txn = client.begin(600 * SECOND).await.unwrap();
        txn.write(&client.stream("in").await.unwrap(), "early", "").await.unwrap();
        cluster.world.sleep(SECOND).await;
        let time = cluster.world.node("admin").env().wall_clock();
        cluster.world.sleep(SECOND).await;
        write(&input, KEYS..2 * KEYS).await;
        truncate(&cluster, &input).await;
        txn.commit().await.unwrap();
        txn.wait_until_readable().await.unwrap();
        assert_refused(
            client.reset_group("counts", clearing(ResetTo::Time(time), false)).await,
            "retention may have removed",
        );
        let options = WorkerOptions { start: Start::Time(time), ..named("ann") };
        assert_refused(input.worker("new", options).await, "retention may have removed");
    });
}

#[test]
fn a_group_is_reset_to_a_time_between_the_expired_events_and_the_kept_ones() {
    run(1, async |cluster| {
        let ((input, _), client) = (streams(&cluster).await, cluster.client("admin").await);
        count_and_stop(&cluster, &["in"]).await;
        truncate(&cluster, &input).await;
        let time = cluster.world.node("admin").env().wall_clock();
        cluster.world.sleep(SECOND).await;
        write(&input, 0..1).await;
        let group = client.reset_group("counts", clearing(ResetTo::Time(time), false)).await.unwrap();
        assert_eq!(group.lag_events, Some(1));
    });
}

#[test]
fn a_join_is_reset_to_a_time_after_a_source_that_has_wholly_expired() {
    run(1, async |cluster| {
        let ((input, _), client) = (streams(&cluster).await, cluster.client("admin").await);
        cluster.stream("limits", 1).await;
        count_and_stop(&cluster, &["in", "limits"]).await;
        truncate(&cluster, &input).await;
        let reset = async |time| client.reset_group("counts", clearing(ResetTo::Time(time), false)).await;
        assert_refused(reset(Timestamp(1)).await, "retention may have removed");
        reset(cluster.world.node("admin").env().wall_clock() - 3 * SECOND).await.unwrap();
    });
}

#[test]
fn state_is_not_cleared_under_a_stopped_reader_of_the_changelog_that_has_caught_up() {
    run(1, async |cluster| {
        let (_, client) = (streams(&cluster).await, cluster.client("admin").await);
        count_and_stop(&cluster, &["in"]).await;
        stop_at_the_tail(&client.stream(CHANGELOG).await.unwrap()).await;
        for dry_run in [true, false] {
            let reset = client.reset_group("counts", clearing(ResetTo::Tail, dry_run)).await;
            assert_refused(reset, "group ledger would be deleted");
        }
    });
}
