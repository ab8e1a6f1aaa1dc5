//! Workers that are far behind leave some of a throttled log's room for small transactions, pulls, cuts and scales.

use std::time::Duration;

use anabranch_client::{ScalePlan, Stream, Transaction, WorkerOptions};
use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store::Conditions;
use anabranch_world::World;
use futures::future::join_all;

use crate::rig::{AGES, Rig, SECOND};

const BACKLOG: u32 = 5000;
const EVENT_BYTES: usize = 4000;

async fn copy(rig: &Rig, group: String, sink: &Stream) {
    let options = WorkerOptions { commit_every: SECOND, ..Default::default() };
    let mut worker = rig.stream.worker(&group, options).await.unwrap();
    loop {
        for event in worker.next_batch().await.unwrap() {
            worker.write_event(sink, &event).await.unwrap();
        }
    }
}

async fn write_flat_out(stream: Stream) {
    let mut writer = stream.writer();
    for key in 0_u64.. {
        writer.write(key.to_le_bytes(), vec![0; 50_000]).await.unwrap().await.unwrap();
    }
}

async fn time<T>(rig: &Rig, work: impl Future<Output = anabranch_model::Result<T>>) -> Duration {
    let began = rig.world.elapsed();
    work.await.unwrap();
    rig.world.elapsed() - began
}

/// Leaves a small commit whose pieces must all be pulled.
async fn commit_across_a_scale(rig: &Rig, stream: &Stream) {
    let mut transaction = rig.client.begin(AGES).await.unwrap();
    write_little(&mut transaction, stream).await;
    transaction.flush().await.unwrap();
    rescale(stream).await.unwrap();
    transaction.commit().await.unwrap();
}

async fn rescale(stream: &Stream) -> anabranch_model::Result<()> {
    let segments = if stream.map().await?.segments.len() == 6 { 5 } else { 6 };
    stream.scale(ScalePlan::To(segments)).await.map(drop)
}

async fn write_little(transaction: &mut Transaction, stream: &Stream) {
    for key in 0..20 {
        transaction.write(stream, key.to_string(), "small").await.unwrap();
    }
}

async fn time_a_small_transaction(rig: &Rig, stream: &Stream) -> Duration {
    let began = rig.world.elapsed();
    let mut transaction = rig.client.begin(AGES).await.unwrap();
    write_little(&mut transaction, stream).await;
    transaction.commit().await.unwrap();
    rig.world.elapsed() - began
}

/// A writer keeps the log throttled, and each stage copies the backlog of `payments` to `scored`. Gives what
/// `measure` says of the stream called `name`, six times over.
fn times_beside(
    stages: usize,
    name: &str,
    measure: impl AsyncFn(&Rig, &Stream) -> Duration,
) -> Vec<Duration> {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 3, ..Tuning::default() };
        (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (24 << 20, 256 << 10);
        tuning.host.object_bytes = 512 << 10;
        let rig = Rig::start(&world, tuning, 6).await;
        rig.deployment.finish("writing", rig.write(BACKLOG, EVENT_BYTES)).await;
        let create = async |name| rig.client.create_stream(name, 6, Default::default()).await.unwrap();
        let (scored, transfers) = (create("scored").await, create("transfers").await);
        let _writer = world.env().spawn(write_flat_out(create("backfill").await));
        let write_bytes_per_s = Some(1 << 20);
        rig.deployment.set_storage(Conditions { write_bytes_per_s, ..Conditions::default() }).await;

        let work = async {
            join_all((0..stages).map(|it| copy(&rig, format!("stage-{it}"), &scored))).await;
            world.sleep(AGES).await;
        };
        let stream = [&scored, &transfers].into_iter().find(|it| it.name().to_string() == name).unwrap();
        let measure = async {
            world.sleep(30 * SECOND).await;
            let mut took = Vec::new();
            for _ in 0..6 {
                took.push(measure(&rig, stream).await);
            }
            took
        };
        let took = tokio::select! {
            biased;
            took = measure => took,
            () = work => panic!("the transactions never ended"),
        };
        assert!(world.count("throttle_engaged") > 0);
        println!("{took:.1?}");
        took
    })
}

fn require_prompt_commits_beside(stages: usize) {
    let took = times_beside(stages, "transfers", time_a_small_transaction);
    assert!(took.iter().all(|it| *it < SECOND), "transactions of 100 bytes took {took:.1?}");
}

#[test]
fn control_a_small_transaction_commits_within_a_second_on_a_throttled_log() {
    require_prompt_commits_beside(0);
}

#[test]
fn a_small_transaction_commits_within_a_second_on_a_throttled_log_beside_workers_that_are_behind() {
    require_prompt_commits_beside(3);
}

#[test]
fn a_small_transaction_commits_within_a_second_in_the_stream_that_those_workers_write_to() {
    let took = times_beside(3, "scored", time_a_small_transaction);
    assert!(took.iter().all(|it| *it < SECOND), "transactions of 100 bytes took {took:.1?}");
}

#[test]
fn a_cut_waits_under_a_second_for_small_pulls_beside_workers_that_are_behind() {
    let took = times_beside(3, "transfers", async |rig, stream| {
        commit_across_a_scale(rig, stream).await;
        time(rig, rig.client.cut(&[stream])).await
    });
    assert!(took.iter().all(|it| *it < SECOND), "cuts took {took:.1?}");
}

#[test]
fn a_scale_waits_under_a_second_for_small_pulls_beside_workers_that_are_behind() {
    let took = times_beside(3, "transfers", async |rig, stream| {
        commit_across_a_scale(rig, stream).await;
        time(rig, rescale(stream)).await
    });
    assert!(took.iter().all(|it| *it < SECOND), "scales took {took:.1?}");
}

/// These must wait for the workers' own commits to be pulled.
#[test]
fn cuts_and_scales_of_the_stream_that_those_workers_write_to_do_not_fall_further_and_further_behind() {
    let took = times_beside(3, "scored", async |rig, stream| {
        let mut longest = time(rig, rescale(stream)).await;
        for _ in 0..4 {
            rig.world.sleep(SECOND).await;
            longest = longest.max(time(rig, rig.client.cut(&[stream])).await);
        }
        longest
    });
    assert!(took.iter().all(|it| *it < 20 * SECOND), "scales and cuts took up to {took:.1?}");
}

#[test]
fn a_small_write_takes_under_a_tenth_of_a_second_beside_a_writer_of_large_events_in_another_stream() {
    let took = times_beside(0, "transfers", async |rig, stream| {
        let mut writers = [rig.stream.writer(), stream.writer()];
        writers[1].write("key", "opens the stream").await.unwrap().await.unwrap();
        for key in 0..30 {
            drop(writers[0].write(key.to_string(), vec![0; 200_000]).await.unwrap());
        }
        rig.world.sleep(2 * SECOND).await;
        time(rig, writers[1].write("key", "small").await.unwrap()).await
    });
    assert!(took.iter().all(|it| *it < SECOND / 10), "writes of 5 bytes took {took:.1?}");
}

async fn transact_flat_out(rig: &Rig, stream: &Stream) {
    loop {
        let mut transaction = rig.client.begin(AGES).await.unwrap();
        for key in 0..10_u8 {
            transaction.write(stream, [key], vec![0; 20_000]).await.unwrap();
        }
        transaction.commit().await.unwrap();
    }
}

/// Transactions to six other streams, and perhaps a writer, want all that storage takes. Gives how long a commit of these events takes to be
/// pulled meanwhile.
fn time_a_pull(
    write_bytes_per_s: u64,
    has_writer: bool,
    events: u32,
    event_bytes: usize,
) -> Option<Duration> {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (24 << 20, 256 << 10);
        tuning.host.object_bytes = 512 << 10;
        let rig = Rig::start(&world, tuning, 2).await;
        let mut transaction = rig.begin_filled(AGES, 0).await;
        rig.fill_with(&mut transaction, events, event_bytes).await.unwrap();
        rig.scale(1).await;
        let write_bytes_per_s = Some(write_bytes_per_s);
        rig.deployment.set_storage(Conditions { write_bytes_per_s, ..Conditions::default() }).await;

        let backfill = rig.client.create_stream("backfill", 1, Default::default()).await.unwrap();
        let _writer = has_writer.then(|| world.env().spawn(write_flat_out(backfill)));
        let load = join_all((0..6).map(async |number| {
            let stream = rig.client.create_stream(&format!("other-{number}"), 1, Default::default()).await;
            transact_flat_out(&rig, &stream.unwrap()).await;
        }));
        let measure = async {
            world.sleep(30 * SECOND).await;
            rig.commit(&mut transaction).await.unwrap();
            world.env().timeout(120 * SECOND, time(&rig, rig.await_merges(transaction.id()))).await
        };
        let took = tokio::select! {
            biased;
            took = measure => took,
            _ = load => unreachable!(),
        };
        assert!(world.count("throttle_engaged") > 0);
        rig.deployment.set_storage(Conditions::default()).await;
        assert_eq!(rig.audit().await, events as usize);
        println!("{took:.1?}");
        took
    })
}

/// Storage could take it in 7 s, and an even share among the seven streams would need 49 s.
#[test]
fn a_large_commit_is_pulled_ahead_of_transactions_that_are_not_committed() {
    let took = time_a_pull(1 << 20, false, 1800, 4000);
    assert!(took.is_some_and(|it| it < 20 * SECOND), "it took {took:.1?}");
}

#[test]
fn a_large_event_is_pulled_though_a_throttled_log_never_has_room_for_it() {
    assert!(time_a_pull(400 << 10, false, 2, 4_000_000).is_some(), "the events were never merged");
}

/// Storage could take it in 40 s. Cuts and scales of its stream wait for as long as this does.
#[test]
fn a_large_commit_is_pulled_within_two_minutes_beside_a_writer_that_wants_all_of_a_slow_log() {
    assert!(time_a_pull(200_000, true, 2000, 4000).is_some(), "it was not merged in two minutes");
}

#[test]
fn a_pull_gets_a_good_part_of_a_slow_log_however_many_streams_have_transactions_and_so_does_a_writer() {
    const STORAGE_BYTES_PER_S: u64 = 200_000;
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (24 << 20, 256 << 10);
        tuning.host.object_bytes = 512 << 10;
        let rig = Rig::start(&world, tuning, 2).await;
        let mut transaction = rig.begin_filled(AGES, 0).await;
        rig.fill_with(&mut transaction, 2000, 4000).await.unwrap();
        rig.scale(1).await;
        let write_bytes_per_s = Some(STORAGE_BYTES_PER_S);
        rig.deployment.set_storage(Conditions { write_bytes_per_s, ..Conditions::default() }).await;

        let create = async |name: &str| rig.client.create_stream(name, 1, Default::default()).await.unwrap();
        let backfill = create("backfill").await;
        let _writer = world.env().spawn(write_flat_out(backfill.clone()));
        let load = join_all(
            (0..60).map(async |it| transact_flat_out(&rig, &create(&format!("other-{it}")).await).await),
        );
        let written_bytes = async || backfill.describe().await.unwrap().segments[0].length.0;
        let measure = async {
            world.sleep(60 * SECOND).await;
            let before_bytes = written_bytes().await;
            rig.commit(&mut transaction).await.unwrap();
            let took = time(&rig, rig.await_merges(transaction.id())).await;
            (took, (written_bytes().await - before_bytes) / took.as_secs())
        };
        let (took, writers_bytes_per_s) = tokio::select! {
            biased;
            measured = measure => measured,
            _ = load => unreachable!(),
        };
        println!("{took:.1?}, and the writer had {writers_bytes_per_s} bytes a second");
        assert!(took < 120 * SECOND && writers_bytes_per_s > STORAGE_BYTES_PER_S / 4);
    });
}
