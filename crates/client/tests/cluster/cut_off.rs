//! What a worker's long, wide transactions cost the store.

use anabranch_client::{CommitMode, WorkerOptions};

use crate::cluster::stages::{options, start};
use crate::events::{number, payload, read};
use crate::rig::run_with;
use crate::{MILLISECOND, SECOND};

const EVENTS_PER_S: u64 = 300;
const EVENT_BYTES: u64 = 1000;

#[test]
fn a_steady_workers_output_takes_no_log_and_its_input_comes_in_few_deliveries() {
    run_with(true, 3, 2, async |cluster| {
        let (input, output) = (cluster.stream("in", 1).await, cluster.stream("out", 256).await);
        let options = WorkerOptions { commit_every: SECOND * 10, ..options("worker", CommitMode::Worker) };
        let (world, mut writer, mut seen) = (&cluster.world, input.writer(), Vec::new());
        for number in 0..EVENTS_PER_S * 51 {
            let mut event = payload(number).to_vec();
            event.resize(EVENT_BYTES as usize, 0);
            writer.write(payload(number), event).await.unwrap();
            if number % (EVENTS_PER_S / 10) == 0 {
                world.sleep(MILLISECOND * 100).await;
            }
            if [0, 5, 30, 50].map(|seconds| seconds * EVENTS_PER_S).contains(&number) {
                seen.push((world.node("log-0").received().bytes, world.node("worker").received().writes));
            }
            if number == 5 * EVENTS_PER_S {
                start(&cluster, "in", "out", options.clone()).await.detach();
            }
        }
        writer.flush().await.unwrap();
        let logged_per_byte = (seen[3].0 - seen[2].0) as f64 / (4 * (seen[1].0 - seen[0].0)) as f64;
        let messages_per_commit = (seen[3].1 - seen[2].1) / 2;
        println!("{logged_per_byte} {messages_per_commit}");
        assert!(logged_per_byte < 1.05, "with the stage, {logged_per_byte} times as much was logged");
        assert!(
            messages_per_commit < 50,
            "the worker was sent {messages_per_commit} messages for each commit"
        );
        world.sleep(SECOND * 15).await;
        let mut numbers = Vec::from_iter(read(&output).await.iter().map(number));
        numbers.sort_unstable();
        assert!(numbers.into_iter().eq(0..EVENTS_PER_S * 51));
    });
}
