//! Clients on a link of 1 Mbit/s, which all their connections share.

use std::time::Duration;

use anabranch_client::{Client, CommitMode, ReadOptions, Settings, Stream};

use super::meter::Meter;
use super::stages::options;
use crate::SECOND;
use crate::events::{key, payload, read, require_exactly};
use crate::rig::{Cluster, run};

const BYTES_PER_SECOND: u32 = 125_000;

async fn far_client(cluster: &Cluster) -> Client {
    let (meter, env) = Meter::on(cluster.world.node("far").env());
    meter.limit_bytes(BYTES_PER_SECOND);
    cluster.client_on(&env, Settings::default()).await
}

async fn write_sized(stream: &Stream, events: u64, bytes: u64) {
    let mut writer = stream.writer();
    for number in 0..events {
        writer.write(key(number), payload(number).repeat(bytes as usize / 8)).await.unwrap();
    }
    writer.flush().await.unwrap();
}

/// Requires that `work` takes little longer than the link needs for so many bytes.
async fn at_the_links_pace<T>(cluster: &Cluster, bytes: u64, work: impl Future<Output = T>) -> T {
    let (began, least) = (cluster.world.elapsed(), Duration::from_secs(bytes) / BYTES_PER_SECOND);
    let outcome = cluster.world.env().timeout(least * 5 / 4 + 5 * SECOND, work).await;
    println!("{:.1?} for {least:.1?}", cluster.world.elapsed() - began);
    outcome.unwrap_or_else(|| panic!("it is too slow: {:?}", cluster.world.counts()))
}

#[test]
fn megabytes_cross_a_slow_link_once_each_way_as_one_event_or_many() {
    const BYTES: u64 = 4_000_000;
    for events in [1, 4000] {
        run(1, async |cluster| {
            cluster.stream("events", 6).await;
            let stream = far_client(&cluster).await.stream("events").await.unwrap();
            at_the_links_pace(&cluster, BYTES, write_sized(&stream, events, BYTES / events)).await;
            require_exactly(&at_the_links_pace(&cluster, BYTES, read(&stream)).await, 0..events);
            assert_eq!(cluster.world.count("crawling_connection_replaced"), 0);
        });
    }
}

/// Its input, or else its output, would hold up its calls for far longer than its group waits for it.
#[test]
fn a_worker_with_a_backlog_commits_at_the_pace_of_a_slow_link() {
    const EVENTS: u64 = 8000;
    for (input_bytes, output_bytes) in [(1000, 8), (8, 1000), (1000, 1000)] {
        run(1, async |cluster| {
            write_sized(&cluster.stream("payments", 6).await, EVENTS, input_bytes).await;
            let (alerts, client) = (cluster.stream("alerts", 6).await, far_client(&cluster).await);
            let (source, output) =
                (client.stream("payments").await.unwrap(), client.stream("alerts").await.unwrap());
            let mut worker = source.worker("watch", options("far", CommitMode::default())).await.unwrap();
            let _work = cluster.world.node("far").env().spawn(async move {
                loop {
                    for event in worker.next_batch().await.unwrap() {
                        let alert = event.payload()[..8].repeat(output_bytes as usize / 8);
                        worker.write(&output, event.key(), alert).await.unwrap();
                    }
                }
            });
            let all_committed = async {
                let mut reader = alerts.reader(ReadOptions::default()).await.unwrap();
                for _ in 0..EVENTS {
                    reader.next_event().await.unwrap();
                }
            };
            at_the_links_pace(&cluster, EVENTS * (input_bytes + output_bytes + 100), all_committed).await;
            require_exactly(&read(&alerts).await, 0..EVENTS);
            assert_eq!(cluster.world.count("member_rejoined"), 0);
        });
    }
}
