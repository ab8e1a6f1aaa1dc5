//! What a worker's first transaction, in which its window fills again and again, costs the log.

use std::time::Duration;

use anabranch_client::{CommitMode, Stream, WorkerOptions};

use crate::cluster::stages::options;
use crate::events::{number, payload, read};
use crate::rig::run_with;
use crate::{MILLISECOND, SECOND};

const EVENTS_PER_S: u64 = 600;
const EVENT_BYTES: usize = 1000;

/// A worker that gives up each wait for input after `patience` copies a steady stream for ten seconds.
fn require_little_output_to_be_logged(patience: Duration) {
    run_with(true, 3, 1, async move |cluster| {
        let (input, output) = (cluster.stream("in", 1).await, cluster.stream("out", 256).await);
        let options = WorkerOptions { commit_every: SECOND * 600, ..options("worker", CommitMode::Worker) };
        let (world, client) = (&cluster.world, cluster.client("worker").await);
        let mut worker = client.stream("in").await.unwrap().worker("copy", options).await.unwrap();
        let (env, to) = (world.env(), client.stream("out").await.unwrap());
        let logged_bytes = || world.node("log-0").received().bytes as f64;
        let feed = async |stream: &Stream| {
            let mut writer = stream.writer();
            for number in 0..EVENTS_PER_S * 10 {
                let mut event = payload(number).to_vec();
                event.resize(EVENT_BYTES, 0);
                writer.write(payload(number), event).await.unwrap();
                if number % (EVENTS_PER_S / 10) == 0 {
                    world.sleep(MILLISECOND * 100).await;
                }
            }
        };
        let copy = async {
            let mut copied = 0;
            while copied < EVENTS_PER_S * 10 {
                let Some(batch) = env.timeout(patience, worker.next_batch()).await else { continue };
                for event in batch.unwrap() {
                    worker.write(&to, event.key(), event.payload()).await.unwrap();
                    copied += 1;
                }
            }
        };
        let before = logged_bytes();
        feed(&cluster.stream("unread", 1).await).await;
        let between = logged_bytes();
        futures::join!(feed(&input), copy);
        let times = (logged_bytes() - between) / (between - before);
        assert!(world.count("worker_filled_window") > 1);
        // The first window is a sixth of the input, and too little for an object in each container. The second is a third.
        assert!(times < 1.25, "with the stage, {times} times as much was logged");
        worker.commit().await.unwrap();
        world.sleep(SECOND).await;
        let mut numbers = Vec::from_iter(read(&output).await.iter().map(number));
        numbers.sort_unstable();
        assert!(numbers.into_iter().eq(0..EVENTS_PER_S * 10));
    });
}

#[test]
fn a_worker_that_keeps_up_empties_its_window_into_objects() {
    require_little_output_to_be_logged(60 * SECOND);
}

#[test]
fn so_does_one_whose_steps_are_often_cancelled() {
    require_little_output_to_be_logged(50 * MILLISECOND);
}
