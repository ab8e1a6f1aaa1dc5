//! Workers that are far behind leave some of a throttled log's room for the small transactions of other streams.

use std::time::Duration;

use anabranch_client::{Stream, WorkerOptions};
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

async fn time_a_small_transaction(rig: &Rig, stream: &Stream) -> Duration {
    let began = rig.world.elapsed();
    let mut transaction = rig.client.begin(AGES).await.unwrap();
    for key in 0..20 {
        transaction.write(stream, key.to_string(), "small").await.unwrap();
    }
    transaction.commit().await.unwrap();
    rig.world.elapsed() - began
}

/// A writer keeps the log throttled, and each stage copies the backlog of `payments` to `scored`.
fn require_prompt_commits_beside(stages: usize) {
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
        let measure = async {
            world.sleep(30 * SECOND).await;
            let mut took = Vec::new();
            for _ in 0..6 {
                took.push(time_a_small_transaction(&rig, &transfers).await);
            }
            took
        };
        let took = tokio::select! {
            biased;
            took = measure => took,
            () = work => panic!("the transactions never ended"),
        };
        assert!(world.count("throttle_engaged") > 0);
        assert!(took.iter().all(|it| *it < SECOND), "transactions of 100 bytes took {took:.1?}");
    });
}

#[test]
fn control_a_small_transaction_commits_within_a_second_on_a_throttled_log() {
    require_prompt_commits_beside(0);
}

#[test]
#[should_panic(expected = "transactions of 100 bytes took")] // Known bug 80
fn a_small_transaction_commits_within_a_second_on_a_throttled_log_beside_workers_that_are_behind() {
    require_prompt_commits_beside(3);
}
