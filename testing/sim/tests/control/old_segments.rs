//! Every kind of client can come back to a segment after it has been forgotten, and none may lose or repeat an event.

use std::time::Duration;

use anabranch_client::{
    AbortReason, Client, Error, ReadOptions, Result, Retention, ScalePlan, Settings, Start, Stream,
    StreamSettings, WorkerOptions, WriteCounts,
};
use anabranch_model::{Position, Sequence};
use anabranch_world::World;
use futures::future::try_join_all;

use crate::control::trial::*;
use crate::rig::{AGES, Rig, SECOND};

const MEMORY: Duration = Duration::from_secs(120);

fn keeping_for(age: Option<Duration>) -> StreamSettings {
    StreamSettings { retention: Retention { age, bytes: None }, autoscale: None }
}

/// The stream keeps events for a second. None of its present segments is one of those that are never forgotten.
fn with_short_retention(scenario: impl AsyncFn(&Rig)) {
    with_short_retention_at(0, scenario);
}

fn with_short_retention_at(seed: u64, scenario: impl AsyncFn(&Rig)) {
    World::run(seed, async |world| {
        let mut tuning = sized(3, 3);
        tuning.controller.segment_memory.usual = MEMORY;
        // So that takeovers start from snapshots, and containers report about what theirs take.
        (tuning.host.log.replay_bytes, tuning.controller.log.replay_bytes) = (1024, 1024);
        let rig = start(&world, tuning).await;
        rig.stream.configure(keeping_for(Some(SECOND))).await.unwrap();
        rig.scale(1).await;
        rig.scale(8).await;
        scenario(&rig).await;
    });
}

async fn replace_every_segment(rig: &Rig) {
    for segments in [1, 6, 1, 4] {
        rig.scale(segments).await;
    }
}

/// Then lifts the limit, so that whatever is written afterwards can be counted.
async fn forget_every_segment(rig: &Rig) {
    replace_every_segment(rig).await;
    rig.world.sleep(2 * MEMORY).await;
    let described = rig.stream.describe().await.unwrap();
    assert_eq!((described.first_epoch, described.segments.len()), (described.summary.epoch, 4));
    rig.stream.configure(keeping_for(None)).await.unwrap();
}

/// A client on a machine of its own, which hears of no scale until it next writes.
async fn stream_on(rig: &Rig, node: &str) -> (Client, Stream) {
    let hosts = Vec::from_iter(rig.deployment.hosts().iter().map(|host| host.node.address(7400)));
    let settings = Settings { write_deadline: None, call_deadline: None, ..Settings::default() };
    let client = Client::connect_with(&rig.world.node(node).env(), &hosts, settings).await.unwrap();
    let stream = client.stream("payments").await.unwrap();
    (client, stream)
}

async fn count_from(rig: &Rig, from: Start) -> Result<usize> {
    let until = Some(rig.stream.tail().await?);
    let (mut reader, mut count) =
        (rig.stream.reader(ReadOptions { from, until, ..Default::default() }).await?, 0);
    while let Some(batch) = reader.next_batch().await? {
        count += batch.len();
    }
    Ok(count)
}

fn key(number: u64) -> String {
    format!("card-{number}")
}

#[test]
fn an_idle_writer_with_an_old_map_stores_each_event_once() {
    with_short_retention(async |rig| {
        let (_client, stream) = stream_on(rig, "terminal").await;
        let mut writer = stream.writer();
        writer.write("card", "12.50").await.unwrap().await.unwrap();
        forget_every_segment(rig).await;
        for number in 0..50 {
            writer.write(key(number), "12.50").await.unwrap();
        }
        writer.flush().await.unwrap();
        assert!(rig.world.count("client_wrote_to_forgotten_segment") > 0);
        assert_eq!(count_from(rig, Start::Head).await, Ok(50));
    });
}

#[test]
fn events_whose_answers_were_lost_are_not_stored_again_after_their_segments_are_forgotten() {
    with_short_retention(async |rig| {
        let (_client, stream) = stream_on(rig, "terminal").await;
        let (mut writer, terminal) = (stream.writer(), rig.world.node("terminal"));
        writer.write("card", "12.50").await.unwrap().await.unwrap();
        let before = rig.stream.tail().await.unwrap();
        rig.deployment.hosts().iter().for_each(|host| rig.world.cut_one_way(&host.node, &terminal));
        writer.write("card", "in doubt").await.unwrap();
        rig.world.sleep(SECOND / 2).await;
        assert_eq!(count_from(rig, Start::At(before)).await, Ok(1));
        rig.deployment.hosts().iter().for_each(|host| rig.world.cut(&host.node, &terminal));
        writer.write("card", "never arrived").await.unwrap();
        forget_every_segment(rig).await;
        rig.deployment.hosts().iter().for_each(|host| rig.world.reset(&host.node, &terminal));
        rig.world.heal();
        writer.flush().await.unwrap();
        assert!(rig.world.count("client_wrote_to_forgotten_segment") > 0);
        assert_eq!(count_from(rig, Start::Head).await, Ok(1));
    });
}

/// It never flushes, so only its marks say what is stored. One writer stays open with its old map, and one is opened again.
#[test]
fn a_named_writer_that_replays_its_outbox_skips_what_forgotten_segments_had() {
    with_short_retention(async |rig| {
        let (_client, stream) = stream_on(rig, "terminal").await;
        let mut stale = stream.named_writer("outbox").await.unwrap();
        let (mut first, mut acks) = (rig.stream.named_writer("outbox").await.unwrap(), Vec::new());
        for number in 1..=100 {
            acks.push(first.write(Sequence(2 * number), key(number), "12.50").await.unwrap());
            if number % 30 == 0 {
                try_join_all(acks.drain(..)).await.unwrap();
            }
        }
        try_join_all(acks).await.unwrap();
        forget_every_segment(rig).await;

        let mut again = rig.stream.named_writer("outbox").await.unwrap();
        assert_eq!(again.highest_stored(), Some(Sequence(200)));
        for (writer, last) in [(&mut stale, 100), (&mut again, 110)] {
            for number in 1..=last {
                writer.write(Sequence(2 * number), key(number), "12.50").await.unwrap();
            }
        }
        stale.flush().await.unwrap();
        again.flush().await.unwrap();
        assert_eq!(again.counts(), WriteCounts { stored: 10, skipped: 100 });
        assert_eq!(stale.counts(), WriteCounts { stored: 0, skipped: 100 });
        assert_eq!(count_from(rig, Start::Head).await, Ok(10));
    });
}

/// Gives a position that has missed some events, and one that has missed none. Then `KEYS` events follow.
async fn positions_in_forgotten_segments(rig: &Rig) -> (Position, Position) {
    let behind = rig.stream.tail().await.unwrap();
    rig.write(KEYS, 10).await.unwrap();
    let up_to_date = rig.stream.tail().await.unwrap();
    forget_every_segment(rig).await;
    rig.write(KEYS, 10).await.unwrap();
    (behind, up_to_date)
}

#[test]
fn an_old_position_goes_on_if_it_has_missed_nothing_and_is_otherwise_truncated() {
    with_short_retention(async |rig| {
        let (behind, up_to_date) = positions_in_forgotten_segments(rig).await;
        assert_eq!(count_from(rig, Start::At(up_to_date.clone())).await, Ok(KEYS as usize));
        assert!(rig.world.count("client_passed_forgotten_segment") > 0);
        assert!(matches!(count_from(rig, Start::At(behind)).await, Err(Error::Truncated { .. })));

        let mut until_then =
            rig.stream.reader(ReadOptions { until: Some(up_to_date), ..Default::default() }).await.unwrap();
        assert!(until_then.next_batch().await.unwrap().is_none());
    });
}

/// Has a worker read and commit `KEYS` events.
async fn work(rig: &Rig, group: &str, start: Start) -> Result<()> {
    let options = WorkerOptions { start, commit_every: AGES, ..Default::default() };
    let (mut worker, mut count) = (rig.stream.worker(group, options).await?, 0);
    while count < KEYS as usize {
        count += worker.next_batch().await?.into_iter().count();
    }
    assert_eq!(count, KEYS as usize);
    worker.commit().await?;
    worker.leave().await?;
    rig.world.sleep(SECOND).await;
    assert_eq!(rig.client.group(group).await?.lag_bytes, 0);
    Ok(())
}

#[test]
fn a_group_goes_on_if_it_has_missed_nothing_and_is_otherwise_truncated() {
    with_short_retention(async |rig| {
        let join = async |group| {
            let options = WorkerOptions { start: Start::Tail, ..Default::default() };
            rig.stream.worker(group, options).await.unwrap().leave().await.unwrap();
        };
        join("behind").await;
        rig.write(KEYS, 10).await.unwrap();
        join("idle").await;
        forget_every_segment(rig).await;
        rig.write(KEYS, 10).await.unwrap();
        rig.world.sleep(SECOND).await;
        assert!(rig.client.groups().await.unwrap().iter().all(|group| group.lag_bytes > 0));
        assert_eq!(work(rig, "idle", Start::Head).await, Ok(()));
        assert!(matches!(work(rig, "behind", Start::Head).await, Err(Error::Truncated { .. })));
    });
}

#[test]
fn a_group_can_be_made_at_an_old_position_that_has_missed_nothing() {
    with_short_retention(async |rig| {
        let (behind, up_to_date) = positions_in_forgotten_segments(rig).await;
        assert_eq!(work(rig, "up-to-date", Start::At(up_to_date)).await, Ok(()));
        assert!(matches!(work(rig, "behind", Start::At(behind)).await, Err(Error::Truncated { .. })));
    });
}

/// Half of the keys never leave their segment, so they have events for the worker while the others are still on their way
/// through forgotten ones.
#[test]
fn a_stage_that_commits_after_every_batch_gets_past_forgotten_segments() {
    for seed in 0..3 {
        with_short_retention_at(seed, async |rig| {
            let options = WorkerOptions { start: Start::Tail, commit_every: AGES, ..Default::default() };
            rig.stream.worker("scoring", options.clone()).await.unwrap().leave().await.unwrap();
            for _ in 0..8 {
                let half = rig.segments().await.into_iter().take(4);
                let (seal, ranges) = half.map(|segment| (segment.id, segment.range)).unzip();
                rig.stream.scale(ScalePlan::Replace { seal, ranges }).await.unwrap();
            }
            rig.world.sleep(2 * MEMORY).await;
            rig.stream.configure(keeping_for(None)).await.unwrap();
            rig.write(200, 10).await.unwrap();

            let sink = rig.client.create_stream("scored", 1, Default::default()).await.unwrap();
            let options = WorkerOptions { max_batch_events: 10, ..options };
            let (mut worker, mut done) = (rig.stream.worker("scoring", options).await.unwrap(), 0);
            while done < 200 {
                for event in worker.next_batch().await.unwrap() {
                    worker.write_event(&sink, &event).await.unwrap();
                    done += 1;
                }
                worker.commit().await.unwrap();
            }
            worker.leave().await.unwrap();
            rig.world.sleep(SECOND).await;
            assert_eq!((done, rig.client.group("scoring").await.unwrap().lag_bytes), (200, 0));
        });
    }
}

#[test]
fn an_open_transaction_keeps_its_segments_and_a_later_one_gets_a_new_map() {
    with_short_retention(async |rig| {
        let (client, stream) = stream_on(rig, "worker").await;
        let mut open = rig.begin_filled(AGES, KEYS).await;
        replace_every_segment(rig).await;
        rig.world.sleep(5 * MEMORY).await;
        rig.commit(&mut open).await.unwrap();
        assert_eq!(count_from(rig, Start::Head).await, Ok(KEYS as usize));

        forget_every_segment(rig).await;
        let mut later = client.begin(AGES).await.unwrap();
        later.write(&stream, "card", "12.50").await.unwrap();
        later.commit().await.unwrap();
        assert_eq!(count_from(rig, Start::Head).await, Ok(1));
    });
}

#[test]
fn a_transaction_that_cannot_replace_a_map_of_forgotten_segments_is_aborted_and_the_next_commits() {
    with_short_retention(async |rig| {
        let (client, stream) = stream_on(rig, "worker").await;
        forget_every_segment(rig).await;
        let (mut transaction, worker) = (client.begin(AGES).await.unwrap(), rig.world.node("worker"));
        rig.deployment.hosts().iter().for_each(|host| rig.world.cut(&host.node, &worker));
        transaction.write(&stream, "card", "12.50").await.unwrap();
        rig.world.heal();
        assert!(matches!(
            transaction.commit().await,
            Err(Error::Aborted { reason: AbortReason::SegmentGone, .. })
        ));

        let mut again = client.begin(AGES).await.unwrap();
        again.write(&stream, "card", "12.50").await.unwrap();
        again.commit().await.unwrap();
        assert_eq!(count_from(rig, Start::Head).await, Ok(1));
    });
}

#[test]
fn containers_do_not_grow_from_one_day_to_the_next_and_a_deletion_reaches_them_all() {
    with_short_retention(async |rig| {
        let mut sizes = Vec::new();
        for _ in 0..10 {
            for segments in [64, 256, 64, 16] {
                rig.scale(segments).await;
                rig.write(KEYS, 10).await.unwrap();
            }
            rig.world.sleep(2 * MEMORY).await;
            for host in rig.deployment.hosts() {
                host.crash();
                host.start();
            }
            rig.write(KEYS, 10).await.unwrap();
            rig.world.sleep(MEMORY).await;
            sizes.push(rig.containers().await.iter().map(|it| it.snapshot_bytes).sum::<u64>());
        }
        // A day's segments take about 18 KB, and a report may be three times too high.
        assert!(sizes.iter().all(|&bytes| bytes < 60_000), "{sizes:?}");
        rig.stream.delete().await.unwrap();
        assert!(matches!(rig.write(KEYS, 10).await, Err(Error::NotFound(_))));
    });
}

/// Gives the error of the first scale that is refused in forty days of growing and shrinking.
async fn scale_every_day(rig: &Rig) -> Result<()> {
    for segments in [32, 64, 128, 256, 128, 64, 32, 16].repeat(40) {
        rig.stream.scale(ScalePlan::To(segments)).await?;
        rig.write(KEYS, 10).await.unwrap();
        rig.world.sleep(5 * SECOND).await;
    }
    Ok(())
}

async fn start_with_little_room(world: &World) -> Rig {
    let mut tuning = sized(3, 3);
    tuning.controller.limits.metadata_bytes = 1 << 20;
    start(world, tuning).await
}

#[test]
#[should_panic(expected = "MetadataBytes")] // Known bug 65
fn a_stream_that_keeps_every_event_can_grow_and_shrink_every_day_for_ever() {
    World::run(0, async |world| scale_every_day(&start_with_little_room(&world).await).await.unwrap());
}

#[test]
fn a_stream_whose_scales_are_refused_goes_on_taking_events_and_scales_again_once_it_has_a_retention() {
    World::run(0, async |world| {
        let rig = start_with_little_room(&world).await;
        assert!(matches!(scale_every_day(&rig).await, Err(Error::ClusterFull { .. })));
        require_progress(&rig).await.unwrap();
        rig.stream.configure(keeping_for(Some(SECOND))).await.unwrap();
        world.sleep(2 * MEMORY).await;
        scale_every_day(&rig).await.unwrap();
    });
}
