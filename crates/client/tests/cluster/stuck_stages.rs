//! Stages that one worker or one event holds up.

use std::time::Duration;

use anabranch_client::{
    Cause, CommitMode, Compaction, Error, EventId, ScalePlan, SinkOptions, Step, Stream, Worker,
    WorkerOptions,
};

use crate::cluster::keyed_state::{Counter, named, require_counts, streams};
use crate::cluster::log::Log;
use crate::cluster::stages::options;
use crate::events::{KEYS, number, read, require_exactly, write};
use crate::rig::{Cluster, run};
use crate::{MILLISECOND, SECOND};

/// Two workers that have shared out the keys, and counted one event of each.
async fn pair(cluster: &Cluster, sick: WorkerOptions) -> (Counter, Counter) {
    let well = WorkerOptions { name: Some("well".into()), ..sick.clone() };
    let (mut sick, mut well) = (Counter::join(cluster, sick).await, Counter::join(cluster, well).await);
    tokio::join!(sick.run_for(cluster, 5), well.run_for(cluster, 5));
    (sick, well)
}

async fn next_events(counter: &mut Counter) -> anabranch_client::Batch {
    loop {
        match counter.worker.step().await.unwrap() {
            Step::Events(batch) => return batch,
            Step::Tick(_) => _ = counter.worker.commit().await,
        }
    }
}

#[test]
fn a_hung_worker_is_named_in_the_status_and_loses_its_keys_by_default() {
    run(1, async |cluster| {
        cluster.start_compactors();
        let ((input, output), log) = (streams(&cluster).await, Log::capture());
        let (mut sick, mut well) = pair(&cluster, named("sick")).await;
        write(&input, 0..KEYS).await;
        let batch = next_events(&mut sick).await;
        well.run_for(&cluster, 20).await;
        assert_eq!(well.client.status().await.unwrap().problems, []);

        well.run_for(&cluster, 40).await;
        let [problem] = &well.client.status().await.unwrap().problems[..] else { panic!("one problem") };
        assert!(
            problem.cause == Cause::GroupBehind && problem.detail.contains("is sick, which"),
            "{problem}"
        );
        let group = well.client.group("counts").await.unwrap();
        let [hung, sound] = &group.members[..] else { panic!("two members") };
        assert!(hung.lag_bytes > 0 && (55..=61).contains(&hung.lag_seconds), "{hung:?}");
        assert_eq!((sound.lag_bytes, sound.lag_seconds, group.members_behind()), (0, 0, 1));
        assert!(hung.last_commit.is_some() && hung.last_commit < sound.last_commit);

        well.run_for(&cluster, 80).await;
        require_counts(&output, 2).await;
        assert_eq!(well.client.status().await.unwrap().problems, []);
        assert!(log.take().iter().any(|line| line.contains(&batch[0].id().to_string())));
    });
}

#[test]
fn each_event_counts_once_whenever_a_hung_or_evicted_worker_wakes() {
    for (mode, is_evicted) in
        [(CommitMode::Worker, false), (CommitMode::Stage, false), (CommitMode::Worker, true)]
    {
        run(3, async |cluster| {
            let ((input, output), mut rng) = (streams(&cluster).await, cluster.world.rng());
            let batch_timeout = (!is_evicted).then_some(2 * SECOND);
            let (mut sick, mut well) =
                pair(&cluster, WorkerOptions { batch_timeout, ..options("sick", mode) }).await;
            let operator = cluster.client("operator").await;
            for _ in 0..12 {
                write(&input, 0..KEYS).await;
                let (hang, is_mid_batch) = (MILLISECOND * rng.u32(1900..3500), rng.bool());
                let hang_and_wake = async {
                    let batch = next_events(&mut sick).await;
                    if !is_mid_batch {
                        sick.process(&batch).await.unwrap();
                    }
                    cluster.world.sleep(hang).await;
                    if is_mid_batch {
                        sick.process(&batch).await.unwrap();
                    }
                    sick.run().await.unwrap();
                };
                let evict = async {
                    if is_evicted {
                        cluster.world.sleep(2 * SECOND).await;
                        operator.evict_member("counts", "sick").await.unwrap();
                    }
                };
                // It works on to the end of the round. If it idled, it could begin the next without keys.
                let env = cluster.world.env();
                tokio::join!(env.timeout(10 * SECOND, hang_and_wake), evict, well.run_for(&cluster, 10));
                sick.worker.finish_batch();
            }
            let members = operator.group("counts").await.unwrap().members;
            assert!(members.len() == 2 && members[0].generation.0 > 8, "{members:?}");
            require_counts(&output, 13).await;
        });
    }
}

#[test]
fn a_worker_that_waits_for_input_or_for_the_store_or_goes_on_writing_has_not_hung() {
    run(1, async |cluster| {
        let (input, output) = streams(&cluster).await;
        let (batch_timeout, member_timeout) = (Some(SECOND), 100 * SECOND);
        let mut ann =
            Counter::join(&cluster, WorkerOptions { batch_timeout, member_timeout, ..named("ann") }).await;
        ann.run_for(&cluster, 20).await;
        write(&input, 0..KEYS).await;
        ann.until_tick().await;
        cluster.hosts.iter().for_each(|host| host.pause());
        let resume = async {
            cluster.world.sleep(5 * SECOND).await;
            cluster.hosts.iter().for_each(|host| host.resume());
        };
        tokio::join!(ann.worker.commit(), resume).0.unwrap();
        require_counts(&output, 2).await;
        for _ in 0..10 {
            cluster.world.sleep(SECOND / 2).await;
            ann.worker.write(&output, "heart", "beat").await.unwrap();
        }
        ann.worker.commit().await.unwrap();
        assert_eq!(ann.client.group("counts").await.unwrap().members[0].generation.0, 1);
    });
}

/// Before its tick a write waits for nothing, and so takes another path.
#[test]
fn a_worker_that_goes_on_writing_long_before_its_commit_has_not_hung() {
    run(1, async |cluster| {
        let (input, output) = streams(&cluster).await;
        let options =
            WorkerOptions { batch_timeout: Some(SECOND), commit_every: 1_000_000 * SECOND, ..named("ann") };
        let mut worker = input.worker("counts", options).await.unwrap();
        for _ in 0..10 {
            worker.write(&output, "heart", "beat").await.unwrap();
            cluster.world.sleep(SECOND / 2).await;
        }
        worker.commit().await.unwrap();
    });
}

async fn copy(cluster: &Cluster, mut worker: Worker, output: &Stream, cost: impl Fn(u64) -> Duration) {
    loop {
        for event in worker.next_batch().await.unwrap() {
            cluster.world.sleep(cost(number(&event))).await;
            worker.write_event(output, &event).await.unwrap();
        }
    }
}

async fn copier(cluster: &Cluster, name: &str, cost: impl Fn(u64) -> Duration) {
    let client = cluster.client(name).await;
    let worker = client.stream("in").await.unwrap().worker("copy", named(name)).await.unwrap();
    copy(cluster, worker, &client.stream("out").await.unwrap(), cost).await;
}

#[test]
fn an_event_that_outlasts_every_workers_default_timeout_is_still_committed() {
    run(1, async |cluster| {
        let (_, output) = streams(&cluster).await;
        let cost = |number| if number == 30 { 150 * SECOND } else { Duration::ZERO };
        let both = async { tokio::join!(copier(&cluster, "ann", cost), copier(&cluster, "bob", cost)) };
        cluster.world.set_time_limit(1000 * SECOND);
        cluster.world.env().timeout(800 * SECOND, both).await;
        require_exactly(&read(&output).await, 0..KEYS);
    });
}

async fn id_of(stream: &Stream, wanted: u64) -> EventId {
    read(stream).await.iter().find(|event| number(event) == wanted).unwrap().id()
}

async fn require_all_but(output: &Stream, count: u64, skipped: u64) {
    let mut numbers = Vec::from_iter(read(output).await.iter().map(number));
    numbers.sort_unstable();
    assert_eq!(numbers, Vec::from_iter((0..count).filter(|&it| it != skipped)));
}

#[test]
fn a_skip_leaves_out_one_event_though_a_running_worker_has_made_its_output() {
    run(3, async |cluster| {
        let (input, output) = (cluster.stream("in", 2).await, cluster.stream("out", 2).await);
        write(&input, 0..200).await;
        input.scale(ScalePlan::To(3)).await.unwrap();
        write(&input, 200..400).await;
        let (poison, operator) = (id_of(&input, 300).await, cluster.client("operator").await);
        let options = WorkerOptions { commit_every: 1000 * SECOND, ..named("ann") };
        let (mut worker, mut taken) = (input.worker("copy", options).await.unwrap(), 0);
        while taken < 400 {
            for event in worker.next_batch().await.unwrap() {
                worker.write_event(&output, &event).await.unwrap();
                taken += 1;
            }
        }
        let skip = operator.skip_event("copy", poison).await.unwrap();
        assert_eq!((number(&skip.event), skip.may_be_stored), (300, false));
        assert!(matches!(worker.commit().await, Err(Error::Aborted { .. })));
        operator.skip_event("copy", poison).await.unwrap();
        assert_eq!(operator.group("copy").await.unwrap().skipped, [poison]);
        let inside = operator.skip_event("copy", poison.successor()).await;
        assert!(matches!(inside, Err(Error::Invalid(_))), "{inside:?}");

        let free = |_| Duration::ZERO;
        let both = async { tokio::join!(copier(&cluster, "ann", free), copier(&cluster, "bob", free)) };
        cluster.world.env().timeout(20 * SECOND, both).await;
        require_all_but(&output, 400, 300).await;
        assert_eq!(operator.group("copy").await.unwrap().skipped, []);
        assert!(matches!(operator.skip_event("copy", poison).await, Err(Error::Invalid(_))));
    });
}

#[test]
fn a_compacted_event_can_be_skipped() {
    run(1, async |cluster| {
        let (input, output) = streams(&cluster).await;
        cluster.start_compactors();
        input.set_compaction(Some(Compaction { keep_tombstones: SECOND })).await.unwrap();
        cluster.until(async || input.compacted_until().await.unwrap().is_some()).await;
        input.worker("copy", named("ann")).await.unwrap().leave().await.unwrap();
        cluster.client("operator").await.skip_event("copy", id_of(&input, 30).await).await.unwrap();
        cluster.world.env().timeout(10 * SECOND, copier(&cluster, "ann", |_| Duration::ZERO)).await;
        require_all_but(&output, KEYS, 30).await;
    });
}

#[test]
fn a_reset_takes_back_a_skip_that_is_still_waiting() {
    run(1, async |cluster| {
        let ((input, _), operator) = (streams(&cluster).await, cluster.client("operator").await);
        input.worker("copy", named("ann")).await.unwrap().leave().await.unwrap();
        operator.skip_event("copy", id_of(&input, 30).await).await.unwrap();
        assert_eq!(operator.group("copy").await.unwrap().skipped.len(), 1);
        assert_eq!(operator.reset_group("copy", Default::default()).await.unwrap().skipped, []);
    });
}

#[test]
fn a_hung_sink_loses_its_keys_and_the_next_passes_over_a_skipped_event() {
    run(1, async |cluster| {
        let ((input, _), operator) = (streams(&cluster).await, cluster.client("operator").await);
        let options = SinkOptions { slots: 1, batch_timeout: Some(2 * SECOND), ..SinkOptions::default() };
        let mut hung = input.sink("ledger", options.clone()).await.unwrap();
        hung.ready().await.unwrap();
        cluster.until(async || operator.group("ledger").await.unwrap().members.is_empty()).await;
        operator.skip_event("ledger", id_of(&input, 30).await).await.unwrap();
        let (mut sink, mut rows, mut numbers) =
            (input.sink("ledger", options).await.unwrap(), vec![String::new()], Vec::new());
        while operator.group("ledger").await.unwrap().lag_bytes > 0 {
            sink.ready().await.unwrap();
            let batch = sink.advance(&rows).unwrap();
            numbers.extend(batch.events.iter().map(number));
            rows = batch.positions;
        }
        assert!(numbers.len() as u64 == KEYS - 1 && !numbers.contains(&30), "{numbers:?}");
    });
}

#[test]
fn a_sink_passes_over_an_event_that_was_skipped_after_it_had_been_read() {
    run(1, async |cluster| {
        let (input, operator) = (cluster.stream("in", 1).await, cluster.client("operator").await);
        write(&input, 0..10).await;
        let mut sink =
            input.sink("ledger", SinkOptions { slots: 1, ..SinkOptions::default() }).await.unwrap();
        sink.ready().await.unwrap();
        let (mut rows, mut numbers) = (sink.advance(&[""]).unwrap().positions, Vec::new());
        sink.ready().await.unwrap();
        operator.skip_event("ledger", id_of(&input, 0).await).await.unwrap();
        cluster.world.sleep(SECOND).await;
        while numbers.last() != Some(&9) {
            let batch = sink.advance(&rows).unwrap();
            numbers.extend(batch.events.iter().map(number));
            rows = batch.positions;
            sink.ready().await.unwrap();
        }
        assert_eq!(numbers, Vec::from_iter(1..10));
    });
}

#[test]
fn a_skip_says_that_a_sink_may_have_stored_its_event() {
    run(1, async |cluster| {
        let (input, operator) = (cluster.stream("in", 1).await, cluster.client("operator").await);
        write(&input, 0..1).await;
        let mut sink =
            input.sink("ledger", SinkOptions { slots: 1, ..SinkOptions::default() }).await.unwrap();
        sink.ready().await.unwrap();
        let rows = sink.advance(&[""]).unwrap().positions;
        sink.ready().await.unwrap();
        let stored = sink.advance(&rows).unwrap().events[0].id();
        sink.leave().await.unwrap();
        assert!(operator.skip_event("ledger", stored).await.unwrap().may_be_stored);
        assert!(matches!(input.worker("ledger", named("ann")).await, Err(Error::Invalid(_))));
        assert!(operator.skip_event("ledger", stored).await.unwrap().may_be_stored);
    });
}

#[test]
fn a_groups_only_worker_keeps_its_keys_past_the_default_timeout_until_another_joins() {
    run(1, async |cluster| {
        let (input, output) = streams(&cluster).await;
        let mut slow = Counter::join(&cluster, named("slow")).await;
        let batch = next_events(&mut slow).await;
        cluster.world.sleep(150 * SECOND).await;
        slow.process(&batch).await.unwrap();
        slow.worker.commit().await.unwrap();

        write(&input, 0..KEYS).await;
        let _hung_in = next_events(&mut slow).await;
        cluster.world.sleep(150 * SECOND).await;
        Counter::join(&cluster, named("well")).await.run_for(&cluster, 20).await;
        require_counts(&output, 2).await;
    });
}
