//! What it costs a program to collect its acknowledgements.

use std::cell::Cell;
use std::future::poll_fn;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, TryStreamExt};

use crate::rig::run_with;

#[test]
fn a_backlog_of_finished_acks_is_polled_once_each() {
    const ACKS: usize = 5000;
    run_with(false, 3, 1, async |cluster| {
        let mut writer = cluster.stream("events", 1).await.writer();
        let (polls, backlog) = (&Cell::new(0), FuturesUnordered::new());
        for _ in 0..ACKS {
            let mut ack = writer.write("key", "data").await.unwrap();
            backlog.push(poll_fn(move |context| {
                polls.set(polls.get() + 1);
                ack.poll_unpin(context)
            }));
        }
        writer.flush().await.unwrap();
        let saved: Vec<()> = backlog.try_collect().await.unwrap();
        assert_eq!((saved.len(), polls.get()), (ACKS, ACKS));
    });
}
