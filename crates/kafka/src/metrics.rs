//! What a listener adds to its host's metrics.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anabranch_platform::{Metric, Reading};
use kafka_protocol::messages::ApiKey;
use parking_lot::Mutex;

use crate::broker::Broker;
use crate::groups::Live;

const CONNECTIONS: Metric = Metric::new("kafka_connections", "Connections from Kafka's clients");
const REQUESTS: Metric = Metric::new("kafka_requests_total", "Requests from Kafka's clients");
const RECEIVED: Metric = Metric::new("kafka_received_bytes_total", "Bytes of requests from Kafka's clients");
const SENT: Metric = Metric::new("kafka_sent_bytes_total", "Bytes of replies to Kafka's clients");
const SHARDS: Metric =
    Metric::new("kafka_shards", "Shards of the coordinators' log that this host coordinates");
const SHARD_FULLNESS: Metric = Metric::new(
    "kafka_coordinator_full_percent",
    "How near the fullest of them, or all together, is to its limit",
);
const GROUPS: Metric = Metric::new("kafka_groups", "Consumer groups in them");
const MEMBERS: Metric = Metric::new("kafka_group_members", "Members of those groups");

#[derive(Default)]
pub struct Traffic {
    requests: Mutex<BTreeMap<i16, u64>>,
    received_bytes: AtomicU64,
    sent_bytes: AtomicU64,
}

impl Traffic {
    pub fn note_request(&self, key: ApiKey, bytes: usize) {
        *self.requests.lock().entry(key as i16).or_default() += 1;
        self.received_bytes.fetch_add(bytes as u64, Relaxed);
    }

    pub fn note_reply(&self, bytes: usize) {
        self.sent_bytes.fetch_add(bytes as u64, Relaxed);
    }
}

pub fn report(broker: &Arc<Broker>) {
    let weak = Arc::downgrade(broker);
    broker.env.metrics().read_also(move || weak.upgrade().map(|broker| read(&broker)).unwrap_or_default());
}

fn read(Broker { traffic, places, coordinators, .. }: &Broker) -> Vec<Reading> {
    let shards = coordinators.held();
    let groups = shards.iter().map(|shard| shard.tables().groups.len());
    let live = shards.iter().flat_map(|shard| Live::all(shard).into_values());
    let mut readings = vec![
        CONNECTIONS.is(places.count() as u64),
        RECEIVED.is(traffic.received_bytes.load(Relaxed)),
        SENT.is(traffic.sent_bytes.load(Relaxed)),
        SHARDS.is(shards.len() as u64),
        SHARD_FULLNESS.is(shards.iter().map(|shard| shard.percent_full(0)).max().unwrap_or(0) as u64),
        GROUPS.is(groups.sum::<usize>() as u64),
        MEMBERS.is(live.map(|live| live.inspect(|group| group.size())).sum::<usize>() as u64),
    ];
    for (key, count) in traffic.requests.lock().iter() {
        readings.extend(
            ApiKey::try_from(*key).map(|key| REQUESTS.is(*count).of("call", format_args!("{key:?}"))),
        );
    }
    readings
}
