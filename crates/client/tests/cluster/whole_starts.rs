//! A group starts between transactions, in all its sources.

use std::collections::BTreeMap;

use anabranch_client::{Client, Event, ReadOptions, Result, Start, Stream, Timestamp, WorkerOptions};

use crate::SECOND;
use crate::cluster::{Cluster, run};

/// Each transfer is one transaction, with an event in each stream.
#[derive(Clone)]
struct Bank {
    client: Client,
    streams: [Stream; 2],
}

impl Bank {
    async fn open(cluster: &Cluster, segments: u32) -> Self {
        let streams = [cluster.stream("debits", segments).await, cluster.stream("credits", segments).await];
        Self { client: cluster.client("bank").await, streams }
    }

    async fn transfer(&self, number: u64, times: [u64; 2]) {
        let mut transaction = self.client.begin(SECOND * 60).await.unwrap();
        for (side, (stream, time)) in self.streams.iter().zip(times).enumerate() {
            let (key, data) = (format!("{side}-{number}"), number.to_string());
            let event =
                Event::encode(&mut Default::default(), key.as_bytes(), data.as_bytes(), Timestamp(time))
                    .unwrap();
            transaction.write_event(stream, &event).await.unwrap();
        }
        transaction.commit().await.unwrap();
    }

    async fn make_group(&self, group: &str, start: Start) -> Result<()> {
        let options = WorkerOptions { start, ..WorkerOptions::default() };
        self.client.worker(group, &self.streams.each_ref(), options).await?.leave().await
    }

    /// The transfers that the group has yet to read, which must all be whole.
    async fn unread(&self, group: &str) -> Vec<u64> {
        let mut sides = BTreeMap::<u64, usize>::new();
        for source in self.client.group(group).await.unwrap().sources() {
            let stream = self.client.stream(source.stream.as_str()).await.unwrap();
            let (from, until) = (Start::At(source.position), Some(stream.tail().await.unwrap()));
            let mut reader = stream.reader(ReadOptions { from, until, ..Default::default() }).await.unwrap();
            while let Some(events) = reader.next_batch().await.unwrap() {
                for event in events {
                    *sides.entry(str::from_utf8(event.payload()).unwrap().parse().unwrap()).or_default() += 1;
                }
            }
        }
        assert!(sides.values().all(|&count| count == 2), "{group} gets half of a transfer: {sides:?}");
        sides.into_keys().collect()
    }
}

#[test]
fn a_join_that_starts_at_the_tail_splits_no_transaction() {
    run(1, async |cluster| {
        let bank = Bank::open(&cluster, 2).await;
        let teller = async |first: u64| {
            for number in first..first + 30 {
                bank.transfer(number, [0, 0]).await;
            }
        };
        let groups = Vec::from_iter((0..8).map(|it| format!("group-{it}")));
        let make_groups = async {
            for group in &groups {
                bank.make_group(group, Start::Tail).await.unwrap();
            }
        };
        futures::join!(futures::future::join_all((0..8).map(|it| teller(100 * it))), make_groups);
        let mut counts = Vec::new();
        for group in &groups {
            counts.push(bank.unread(group).await.len());
        }
        assert!(counts[0] > counts[1] && counts[1] > 0, "no transfers were under way: {counts:?}");
    });
}
