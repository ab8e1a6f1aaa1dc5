//! Kafka's listeners in a simulated cluster, and a small client for them.

mod connection;
mod member;
mod producer;
mod transactor;

use std::time::Duration;

use anabranch_kafka::{Security, Settings, Tls};
use anabranch_model::{Address, Secret};
use anabranch_platform::{Env, Socket};
use anabranch_registry::Registry;
use futures::future::BoxFuture;

pub use self::connection::{
    Connection, Fetched, Sequence, batch, fetch_request, keyed_batch, produce_request, topic_name,
};
pub use self::member::{Answer, Member, answer};
pub use self::producer::{Cluster, produce};
pub use self::transactor::{Protocol, Transactor, is_fenced};
use crate::Credential;

/// Where the listener of the host at this address is.
pub fn address_beside(host: &Address) -> Address {
    format!("{}:9092", host.host()).parse().expect("it is host:port")
}

pub fn settings(host: &Address, memory_bytes: usize) -> Settings {
    let defaults = Settings::new(host.clone(), address_beside(host));
    Settings { memory_bytes, upkeep_interval: Duration::from_secs(1), ..defaults }
}

/// See [`Credential`]. Kafka's clients send nothing in place of a handshake.
struct NoTls;

impl Tls for NoTls {
    fn accept(&self, socket: Socket) -> BoxFuture<'_, std::io::Result<Socket>> {
        Box::pin(std::future::ready(Ok(socket)))
    }

    fn as_bearer(&self, env: &Env, token: Secret) -> Env {
        env.with_tls(Some(Credential::bearer(&token)))
    }
}

pub async fn serve(env: Env, registry: Registry, address: Address, settings: Settings) {
    let security = env.is_secure().then(|| Security::new(&env, &registry, NoTls));
    let listener = env.listen(&address).await.expect("the port is free");
    let Err(error) = anabranch_kafka::run(env, listener, settings, security).await;
    panic!("a Kafka listener stopped: {error}");
}
