//! An application that misuses its workers at random, and must still book each transfer whole and once.
//!
//! It joins two sources, keeps balances, sets timers and has dead letters. It drops any call at any await or before the
//! first, swallows every error, leaves loops early, and aborts, leaves and abandons when it likes.

use std::pin::pin;
use std::task::Poll;

use anabranch_client::{Client, CommitMode, Error, Result, StoredEvent, Stream, Worker, WorkerOptions};
use fastrand::Rng;
use futures::future::{join_all, poll_fn};

use crate::cluster::{Cluster, run_with};
use crate::events::{KEYS, key, number, read, write};
use crate::{MILLISECOND, SECOND};

const TRANSFERS: u64 = 600;
const UNRULY_SECONDS: u32 = 150;

struct Application<'a> {
    cluster: &'a Cluster,
    client: Client,
    /// Two sources, and then debits, credits, receipts and dead letters.
    streams: &'a [Stream],
    options: WorkerOptions,
    rng: Rng,
}

fn is_bad(transfer: u64) -> bool {
    transfer.is_multiple_of(17)
}

impl Application<'_> {
    fn misbehaves(&mut self, one_in: u32) -> bool {
        self.cluster.world.elapsed() < SECOND * UNRULY_SECONDS && self.rng.u32(..one_in) == 0
    }

    /// Now and then it drops the call after a few polls, or none. It swallows any error.
    async fn call<T>(&mut self, one_in: u32, call: impl Future<Output = Result<T>>) -> Option<T> {
        let (mut polls, mut call) =
            (if self.misbehaves(one_in) { self.rng.u32(..4) } else { u32::MAX }, pin!(call));
        let limited = poll_fn(|context| {
            let Some(left) = polls.checked_sub(1) else { return Poll::Ready(None) };
            polls = left;
            match call.as_mut().poll(context) {
                Poll::Pending if left == 0 => Poll::Ready(None),
                poll => poll.map(Result::ok),
            }
        });
        self.cluster.world.env().timeout(3 * SECOND, limited).await.flatten()
    }

    async fn book(&mut self, worker: &mut Worker, event: &StoredEvent) -> Result<()> {
        let count = worker.state().get(event.key())?.map_or(0, |it| it[0]);
        worker.state().put(event.key(), [count + 1])?;
        let time = worker.state().now() + SECOND;
        // Its last digits tell the timer which transfer it is for.
        worker
            .state()
            .set_timer(event.key(), anabranch_client::Timestamp(time.0 / 1000 * 1000 + number(event)))?;
        self.call(300, worker.write_event(&self.streams[2], event)).await;
        if is_bad(number(event)) {
            return Err(Error::Invalid("no such account".into()));
        }
        self.call(300, worker.write_event(&self.streams[3], event)).await;
        Ok(())
    }

    async fn take_a_batch(&mut self, worker: &mut Worker) -> Option<()> {
        let (batch, streams) = (self.call(2, worker.next_batch()).await?, self.streams);
        (!self.misbehaves(200)).then_some(())?;
        for event in &batch {
            (!self.misbehaves(300)).then_some(())?;
            let is_dropped = self.misbehaves(300);
            let block =
                worker.or_dead_letter(event, &streams[5], async |worker| self.book(worker, event).await);
            if !is_dropped {
                _ = block.await;
            }
        }
        if !self.misbehaves(100) {
            for timer in batch.timers() {
                self.call(300, worker.write(&streams[4], &timer.key, (timer.time.0 % 1000).to_le_bytes()))
                    .await;
            }
        }
        worker.finish_batch();
        Some(())
    }

    async fn run(mut self) {
        let (world, sources) = (&self.cluster.world, [&self.streams[0], &self.streams[1]]);
        let is_over = || world.elapsed() > SECOND * (UNRULY_SECONDS + 60);
        while !is_over() {
            let mut worker = self.client.worker("book", &sources, self.options.clone()).await.unwrap();
            while !is_over() && !self.misbehaves(200) {
                self.take_a_batch(&mut worker).await;
                if self.misbehaves(20) {
                    self.call(2, worker.commit()).await;
                }
                if self.misbehaves(100) {
                    self.call(2, worker.abort()).await;
                }
                world.sleep(MILLISECOND).await;
            }
            if !self.misbehaves(2) {
                self.call(2, worker.leave()).await;
            } else if let Some(Some(mut transaction)) = self.call(2, worker.abandon()).await {
                self.call(2, transaction.commit()).await;
            }
        }
    }
}

#[test]
fn an_unruly_application_books_each_transfer_whole_and_once() {
    let usual = WorkerOptions::default;
    let shared = WorkerOptions { mode: CommitMode::Stage, ..usual() };
    for options in [usual(), shared, WorkerOptions { commit_every: 100 * MILLISECOND, ..usual() }] {
        run_with(false, 3, 3, async |cluster| {
            let names = ["cards", "wires", "debits", "credits", "receipts", "failed"];
            let streams = join_all(names.map(|name| cluster.stream(name, 2))).await;
            let client = cluster.client("application").await;
            let workers = ["ann", "bob"].map(|name| {
                let options = WorkerOptions { name: Some(name.into()), ..options.clone() };
                let (client, rng) = (client.clone(), cluster.world.rng_for(name));
                Application { cluster: &cluster, client, streams: &streams, options, rng }.run()
            });
            let pay = async {
                for round in 0..TRANSFERS / 6 {
                    write(&streams[round as usize % 2], round * 6..round * 6 + 6).await;
                    cluster.world.sleep(SECOND).await;
                }
            };
            futures::join!(join_all(workers), pay);

            for (stream, has_bad) in streams[2..].iter().zip([false, false, false, true]) {
                let mut found = Vec::from_iter(read(stream).await.iter().map(number));
                found.sort_unstable();
                let due = Vec::from_iter((0..TRANSFERS).filter(|&it| is_bad(it) == has_bad));
                assert_eq!(found, due, "in {}", stream.name());
            }
            for account in 0..KEYS {
                let due = (0..TRANSFERS).filter(|&it| it % KEYS == account && !is_bad(it)).count();
                let state = client.state_of("book", key(account)).await.unwrap().unwrap();
                assert_eq!(state.value, Some(vec![due as u8]));
            }
        });
    }
}
