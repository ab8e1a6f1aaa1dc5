//! Kafka's listeners in a simulated cluster, and a small client for them.

mod connection;
mod producer;

use std::time::Duration;

use anabranch_kafka::Settings;
use anabranch_model::Address;
use anabranch_platform::Env;

pub use self::connection::{
    Connection, Fetched, Sequence, batch, fetch_request, produce_request, topic_name,
};
pub use self::producer::{Cluster, produce};

/// Where the listener of the host at this address is.
pub fn address_beside(host: &Address) -> Address {
    format!("{}:9092", host.host()).parse().expect("it is host:port")
}

pub fn settings(host: &Address, memory_bytes: usize) -> Settings {
    let defaults = Settings::new(host.clone(), address_beside(host));
    Settings { memory_bytes, upkeep_interval: Duration::from_secs(1), ..defaults }
}

pub async fn serve(env: Env, address: Address, settings: Settings) {
    let listener = env.listen(&address).await.expect("the port is free");
    let Err(error) = anabranch_kafka::run(env, listener, settings).await;
    panic!("a Kafka listener stopped: {error}");
}
