//! Starts a listener, and holds all that its connections share.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anabranch_client::Client;
use anabranch_model::{Address, Error, Result};
use anabranch_platform::{Backoff, Env, Listener};
use anabranch_wire::calls::events::ListenerInbox;
use tokio::sync::Semaphore;

use crate::brokers::Brokers;
use crate::cached::Cached;
use crate::coordinators::Coordinators;
use crate::memory::Memory;
use crate::partition::Partitions;
use crate::topics::Topics;
use crate::tuning::{CALL_DEADLINE, LONGEST_WAIT, MEMORY_BYTES_PER_CONNECTION};
use crate::{connection, retention};

#[derive(Clone, Debug)]
pub struct Settings {
    /// Where its host listens for native clients.
    pub host: Address,
    /// Where Kafka's clients reach it. Its host must have the same, since the other listeners ask there.
    pub advertised: Address,
    /// About the most that it holds for its clients.
    pub memory_bytes: usize,
    /// How often it looks for expired records, and drops from memory what is idle.
    pub upkeep_interval: Duration,
    /// Its host must have the same, and puts the other listeners' calls there.
    pub inbox: ListenerInbox,
}

impl Settings {
    pub fn new(host: Address, advertised: Address) -> Self {
        Self {
            host,
            advertised,
            memory_bytes: 500_000_000,
            upkeep_interval: Duration::from_secs(10),
            inbox: Default::default(),
        }
    }
}

pub(crate) struct Broker {
    pub env: Env,
    pub settings: Settings,
    pub client: Client,
    pub memory: Memory,
    pub brokers: Cached<Brokers>,
    pub topics: Topics,
    pub partitions: Partitions,
    pub coordinators: Coordinators,
}

/// It fails only in a secure cluster, where a listener that knows no SASL would let anyone in with a node's rights.
pub async fn run(env: Env, mut listener: Box<dyn Listener>, settings: Settings) -> Result<Infallible> {
    if env.is_secure() {
        return Err(Error::Invalid(
            "the Kafka listener cannot check tokens, so a secure cluster has none".into(),
        ));
    }
    let broker = Broker::connect(&env, settings).await;
    let _takeovers = env.spawn(broker.clone().take_up_shards());
    let _tasks = (env.spawn(retention::run(broker.clone())), env.spawn(broker.clone().drop_what_is_idle()));
    // The host's other nodes must still find descriptors, of which they have twice this share in reserve.
    let most = (broker.settings.memory_bytes / 2 / MEMORY_BYTES_PER_CONNECTION)
        .min(env.descriptor_shares().handshakes);
    let (connections, mut backoff) = (Arc::new(Semaphore::new(most)), Backoff::default());
    loop {
        let Ok(socket) = listener.accept().await else {
            backoff.wait(&env).await;
            continue;
        };
        backoff.reset();
        let Ok(place) = connections.clone().try_acquire_owned() else {
            env.count("kafka_connection_refused");
            continue;
        };
        let serve = connection::serve(broker.clone(), socket);
        env.spawn(async move {
            serve.await;
            drop(place);
        })
        .detach();
    }
}

impl Broker {
    async fn connect(env: &Env, settings: Settings) -> Arc<Self> {
        let chosen = anabranch_client::Settings {
            datagrams: false,
            call_deadline: Some(CALL_DEADLINE),
            write_deadline: Some(LONGEST_WAIT),
            ..Default::default()
        };
        let mut backoff = Backoff::default();
        let client = loop {
            match Client::connect_with(env, std::slice::from_ref(&settings.host), chosen.clone()).await {
                Ok(client) => break client,
                Err(_) => backoff.wait(env).await,
            }
        };
        Arc::new_cyclic(|broker| Self {
            env: env.clone(),
            memory: Memory::new(settings.memory_bytes),
            brokers: Brokers::cached(env, &client, &settings),
            topics: Topics::new(env, &client),
            partitions: Partitions::new(env, &client, settings.memory_bytes),
            coordinators: Coordinators::new(env, &client, broker.clone()),
            client,
            settings,
        })
    }

    async fn take_up_shards(self: Arc<Self>) {
        loop {
            self.env.sleep_roughly(self.settings.upkeep_interval).await;
            self.coordinators.keep_up().await;
        }
    }

    async fn drop_what_is_idle(self: Arc<Self>) {
        loop {
            self.env.sleep_roughly(self.settings.upkeep_interval).await;
            self.topics.drop_idle();
            self.partitions.drop_idle();
        }
    }
}
