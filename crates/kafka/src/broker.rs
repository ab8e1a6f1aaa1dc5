//! Starts a listener, and holds all that its connections share.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::task::Poll;
use std::time::Duration;

use anabranch_client::Client;
use anabranch_model::{Address, Error, Result, Timestamp};
use anabranch_platform::{Backoff, Env, Listener};
use anabranch_wire::calls::events::ListenerInbox;

use crate::access::Security;
use crate::brokers::Brokers;
use crate::cached::Cached;
use crate::coordinators::Coordinators;
use crate::late::{self, Aborts, Term};
use crate::memory::Memory;
use crate::metrics::{self, Traffic};
use crate::partition::Partitions;
use crate::places::Places;
use crate::topics::Topics;
use crate::tuning::{
    CALL_DEADLINE, CLIENT_PROBE_INTERVAL, LONGEST_WAIT, MEMORY_BYTES_PER_CONNECTION,
    MEMORY_BYTES_PER_TLS_CONNECTION, OFFSETS_KEPT_FOR, TRANSACTIONAL_IDS_KEPT_FOR,
};
use crate::{connection, retention, transactions};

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
    /// A group is forgotten once it has had neither members nor commits for so long.
    pub offsets_kept_for: Duration,
    /// The same, for a transactional id that no producer uses.
    pub transactional_ids_kept_for: Duration,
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
            offsets_kept_for: OFFSETS_KEPT_FOR,
            transactional_ids_kept_for: TRANSACTIONAL_IDS_KEPT_FOR,
            inbox: Default::default(),
        }
    }
}

pub(crate) struct Broker {
    pub env: Env,
    pub settings: Settings,
    pub client: Client,
    pub security: Option<Arc<Security>>,
    pub places: Arc<Places>,
    pub traffic: Traffic,
    pub memory: Memory,
    pub brokers: Cached<Brokers>,
    pub topics: Arc<Topics>,
    pub partitions: Partitions,
    pub coordinators: Coordinators,
    pub term: Term,
    pub aborts: Aborts,
    /// How many it has taken.
    pub connections: AtomicU64,
}

/// It fails only if a secure cluster gives it no `security`, since it would then let anyone in with a node's rights.
pub async fn run(
    env: Env,
    mut listener: Box<dyn Listener>,
    settings: Settings,
    security: Option<Arc<Security>>,
) -> Result<Infallible> {
    if env.is_secure() != security.is_some() {
        return Err(Error::Invalid(
            "a Kafka listener checks tokens if its cluster is secure, and only then".into(),
        ));
    }
    let broker = Broker::connect(&env, settings, security).await;
    metrics::report(&broker);
    let ticking = broker.clone();
    let _ticks = env.spawn_ahead(async move { ticking.term.tick().await });
    let _watch = env.spawn(late::watch_host(broker.clone()));
    let _takeovers = env.spawn(broker.clone().take_up_shards());
    let _calls = env.spawn(transactions::remote::serve(broker.clone()));
    let _tasks = (env.spawn(retention::run(broker.clone())), env.spawn(broker.clone().drop_what_is_idle()));
    let mut backoff = Backoff::default();
    loop {
        let Ok(socket) = listener.accept_and_probe(CLIENT_PROBE_INTERVAL).await else {
            backoff.wait(&env).await;
            continue;
        };
        backoff.reset();
        match broker.term.present().and_then(|term| Some((term, broker.places.admit()?))) {
            Some((term, (place, evicted))) => {
                env.spawn(connection::serve(broker.clone(), term, socket, place, evicted)).detach()
            }
            None => env.count("kafka_connection_refused"),
        }
        // It settles in its place, or sees that it has been evicted, before the next comes.
        tokio::task::yield_now().await;
    }
}

pub(crate) fn client_settings() -> anabranch_client::Settings {
    anabranch_client::Settings {
        datagrams: false,
        call_deadline: Some(CALL_DEADLINE),
        write_deadline: Some(LONGEST_WAIT),
        ..Default::default()
    }
}

impl Broker {
    async fn connect(env: &Env, settings: Settings, security: Option<Arc<Security>>) -> Arc<Self> {
        let mut backoff = Backoff::default();
        let client = loop {
            match Client::connect_with(env, std::slice::from_ref(&settings.host), client_settings()).await {
                Ok(client) => break client,
                Err(_) => backoff.wait(env).await,
            }
        };
        let mut connection_bytes = MEMORY_BYTES_PER_CONNECTION;
        if let Some(security) = &security {
            security.catch_up().await;
            connection_bytes += MEMORY_BYTES_PER_TLS_CONNECTION;
        }
        // The host's other nodes must still find descriptors, of which they have twice this share in reserve.
        let connections =
            (settings.memory_bytes / 2 / connection_bytes).min(env.descriptor_shares().handshakes);
        let topics = Arc::new(Topics::new(env, &client));
        Arc::new_cyclic(|broker| Self {
            security,
            places: Places::new(connections),
            traffic: Traffic::default(),
            term: Term::new(env),
            aborts: Aborts::default(),
            connections: AtomicU64::new(0),
            env: env.clone(),
            memory: Memory::new(settings.memory_bytes),
            brokers: Brokers::cached(env, &client, &settings),
            partitions: Partitions::new(env, &client, topics.clone(), settings.memory_bytes),
            topics,
            coordinators: Coordinators::new(env, &client, broker.clone()),
            client,
            settings,
        })
    }

    /// For a row that will expire. It is not too early, even if this machine's clock is behind.
    pub fn stamp(&self) -> Timestamp {
        self.client.time_bounds().latest
    }

    /// As [`Env::timeout`], for work that is usually done at once. It then makes no timer.
    pub async fn within<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        let mut work = std::pin::pin!(work);
        match futures::poll!(&mut work) {
            Poll::Ready(output) => Some(output),
            Poll::Pending => self.env.timeout(limit, work).await,
        }
    }

    async fn take_up_shards(self: Arc<Self>) {
        // So it can list one that departs before any client has asked.
        self.brokers.recent().await.ok();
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
