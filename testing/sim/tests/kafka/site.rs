//! A cluster with one topic, and the ways to look at it.

use std::ops::Range;
use std::sync::Arc;

use anabranch_client::{Address, ScalePlan, Stream};
use anabranch_kafka::Settings;
use anabranch_sim::Process;
use anabranch_sim::kafka::{self, Cluster, Connection, batch, fetch_request};
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;
use bytes::Bytes;
use kafka_protocol::ResponseError;

use crate::rig::{Rig, SECOND};

pub const TOPIC: &str = "orders";
/// So little that most reads come from the store.
pub const LITTLE_MEMORY: usize = 4 << 20;

pub struct Site {
    pub rig: Rig,
    pub topic: Stream,
    pub cluster: Cluster,
}

/// A producer's batch whose values are its records' sequence numbers.
pub fn numbered(producer: i64, numbers: Range<i32>) -> Bytes {
    batch(Some((producer, 0, numbers.start)), numbers.map(|it| (1000, value(producer, it))))
}

pub fn value(producer: i64, number: i32) -> Bytes {
    format!("{producer}/{number}").into()
}

impl Site {
    pub async fn start(world: &World, partitions: u32) -> Self {
        Self::tuned(world, Tuning::default(), partitions).await
    }

    pub async fn tuned(world: &World, mut tuning: Tuning, partitions: u32) -> Self {
        tuning.kafka_memory_bytes.get_or_insert(64 << 20);
        let rig = Rig::start(world, tuning, 1).await;
        let topic = rig.client.create_topic(TOPIC, partitions, None, Default::default()).await.unwrap();
        let seeds = rig.deployment.host_addresses().iter().map(kafka::address_beside).collect();
        Self { rig, topic, cluster: Cluster { env: world.env(), seeds } }
    }

    pub async fn connect(&self, address: &Address) -> Connection {
        let connect =
            async || Connection::open(&self.cluster.env, address).await.map_err(|it| it.to_string());
        self.rig.deployment.require("a connection", connect).await
    }

    /// Asks after the listeners have had time to hear of any scale.
    pub async fn leader(&self, partition: i32) -> Address {
        self.rig.world.sleep(SECOND / 4).await;
        self.cluster.leader(TOPIC, partition).await
    }

    pub async fn connect_to_leader(&self, partition: i32) -> Connection {
        self.connect(&self.leader(partition).await).await
    }

    /// A listener on a machine of its own, which takes itself for the one that clients know at `advertised`.
    pub fn add_twin(&self, name: &str, advertised: &Address) -> (Arc<Process>, Address) {
        let host = self.rig.deployment.host_addresses()[0].clone();
        let address = self.rig.world.node(name).address(9092);
        let settings = Settings { advertised: advertised.clone(), ..kafka::settings(&host, LITTLE_MEMORY) };
        let own = address.clone();
        let serve = move |env, registry| kafka::serve(env, registry, own.clone(), settings.clone());
        (self.rig.deployment.cluster.add(name, serve), address)
    }

    pub async fn scale(&self, segments: u32) {
        self.rig.deployment.finish("a scale", self.topic.scale(ScalePlan::To(segments))).await;
    }

    pub async fn produce(&self, partition: i32, batches: &[Bytes]) -> Vec<i64> {
        let produce = kafka::produce(&self.cluster, (TOPIC, partition), batches, Default::default(), |it| it);
        self.rig.deployment.finish("producing", async { Ok(produce.await) }).await
    }

    /// Asks again for as long as a client would.
    pub async fn offset_at(&self, address: &Address, partition: i32, time_ms: i64) -> i64 {
        let ask = async || match self.connect(address).await.offset_at(TOPIC, partition, time_ms).await {
            Ok(Err(error)) if !error.is_retriable() => panic!("a search for an offset got {error}"),
            answer => answer.map_err(|it| it.to_string())?.map_err(|it| it.to_string()),
        };
        self.rig.deployment.require("an offset", ask).await
    }

    /// Each record's offset and value, from the start to the end, as one listener gives them.
    pub async fn read(&self, address: &Address, partition: i32) -> Vec<(i64, Bytes)> {
        let (mut next, end) =
            (self.offset_at(address, partition, -2).await, self.offset_at(address, partition, -1).await);
        let (mut connection, mut records) = (self.connect(address).await, Vec::new());
        while next < end {
            let fetched =
                match connection.fetch(&fetch_request(TOPIC, partition, next, 200_000)).await.unwrap() {
                    Err(ResponseError::NotLeaderOrFollower) => continue,
                    fetched => fetched.unwrap(),
                };
            records.extend(fetched.records.into_iter().map(|it| (it.offset, it.value.unwrap_or_default())));
            next = records.last().map_or(next, |(offset, _)| offset + 1);
        }
        records
    }

    /// The same, having checked that every listener gives just that.
    pub async fn agreed(&self, partition: i32) -> Vec<(i64, Bytes)> {
        let first = self.read(&self.cluster.seeds[0], partition).await;
        for other in &self.cluster.seeds[1..] {
            assert!(
                self.read(other, partition).await == first,
                "{other} disagrees about partition {partition}"
            );
        }
        first
    }
}

/// What a partition has if one producer has written so many records to it.
pub fn sole_producers(producer: i64, count: i32) -> Vec<(i64, Bytes)> {
    (0..count).map(|it| (it.into(), value(producer, it))).collect()
}
