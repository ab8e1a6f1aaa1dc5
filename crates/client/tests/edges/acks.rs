//! What it costs a program to collect its acknowledgements.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, TryStreamExt};

use crate::rig::run_with;

/// They are collected on Tokio's own runtime, since the simulator gives its tasks no budget.
#[test]
fn a_backlog_of_finished_acks_is_polled_once_each() {
    const ACKS: usize = 5000;
    let (acks, polls) = (RefCell::new(Vec::new()), &Cell::new(0));
    run_with(false, 3, 1, async |cluster| {
        let (mut writer, mut accepted) = (cluster.stream("events", 1).await.writer(), Vec::new());
        for _ in 0..ACKS {
            accepted.push(writer.write("key", "data").await.unwrap());
        }
        writer.flush().await.unwrap();
        acks.replace(accepted);
    });
    let backlog = FuturesUnordered::from_iter(acks.take().into_iter().map(|mut ack| {
        poll_fn(move |context| {
            polls.set(polls.get() + 1);
            ack.poll_unpin(context)
        })
    }));
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let saved: Vec<()> = runtime.block_on(backlog.try_collect()).unwrap();
    assert_eq!((saved.len(), polls.get()), (ACKS, ACKS));
}
