//! An idempotent producer, which behaves as Kafka's do: five batches in flight, and all sent again after any failure.

use std::io;
use std::time::Duration;

use anabranch_model::Address;
use anabranch_platform::Env;
use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::MetadataRequest;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;

use super::connection::{Connection, topic_name};

const IN_FLIGHT: usize = 5;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Where a client is, and the listeners that it begins with.
#[derive(Clone)]
pub struct Cluster {
    pub env: Env,
    pub seeds: Vec<Address>,
}

impl Cluster {
    /// It asks until some listener names one.
    pub async fn leader(&self, topic: &str, partition: i32) -> Address {
        loop {
            let seed = &self.seeds[self.env.random() as usize % self.seeds.len()];
            match self.ask_for_leader(seed, topic, partition).await {
                Ok(Some(leader)) => return leader,
                _ => self.env.sleep(RETRY_PAUSE).await,
            }
        }
    }

    async fn ask_for_leader(
        &self,
        seed: &Address,
        topic: &str,
        partition: i32,
    ) -> io::Result<Option<Address>> {
        let topics = vec![MetadataRequestTopic::default().with_name(Some(topic_name(topic)))];
        let request =
            MetadataRequest::default().with_topics(Some(topics)).with_allow_auto_topic_creation(false);
        let response = self.connect(seed).await?.call(&request, 9).await?;
        let Some(described) = response.topics[0].partitions.get(partition as usize) else { return Ok(None) };
        let leader =
            response.brokers.iter().find(|it| it.node_id == described.leader_id).expect("a leader is listed");
        Ok(format!("{}:{}", leader.host, leader.port).parse().ok())
    }

    pub async fn connect(&self, address: &Address) -> io::Result<Connection> {
        let mut connection = Connection::open(&self.env, address).await?;
        connection.timeout = REQUEST_TIMEOUT;
        Ok(connection)
    }
}

/// Sends the batches, with `pause` between new ones, and gives each one's offset, or -1 if that is no longer
/// known. `choose` may put another listener in the
/// leader's place. No error that a client would not retry may come.
pub async fn produce(
    cluster: &Cluster,
    (topic, partition): (&str, i32),
    batches: &[Bytes],
    pause: Duration,
    choose: impl Fn(Address) -> Address,
) -> Vec<i64> {
    let mut offsets = Vec::new();
    while offsets.len() < batches.len() {
        let send_the_rest = async {
            let mut connection = cluster.connect(&choose(cluster.leader(topic, partition).await)).await?;
            let mut sent = offsets.len();
            while offsets.len() < batches.len() {
                while sent < batches.len().min(offsets.len() + IN_FLIGHT) {
                    connection.send_batch(topic, partition, batches[sent].clone()).await?;
                    sent += 1;
                    cluster.env.sleep(pause).await;
                }
                match connection.receive_offset().await? {
                    Ok(offset) => offsets.push(offset),
                    Err(ResponseError::DuplicateSequenceNumber) => offsets.push(-1),
                    Err(error) if error.is_retriable() => return Err(io::Error::other(error)),
                    Err(error) => panic!("batch {} for partition {partition} got {error}", offsets.len()),
                }
            }
            Ok(())
        };
        if send_the_rest.await.is_err() {
            cluster.env.sleep(RETRY_PAUSE).await;
        }
    }
    offsets
}
