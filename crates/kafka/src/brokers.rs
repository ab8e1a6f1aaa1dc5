//! Which listeners are up, and which of them leads each partition.
//!
//! A leader is the listener of the host that has the partition's segment, so its bytes cross the network once. Listeners
//! may disagree about that for a moment, and nothing but speed depends on it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_client::Client;
use anabranch_model::{Address, Checksum, ContainerId, Result, StreamMap};
use anabranch_platform::Env;
use anabranch_records::Partition;
use futures::FutureExt;
use futures::future::join_all;
use kafka_protocol::messages::BrokerId;
use kafka_protocol::protocol::StrBytes;

use crate::Settings;
use crate::cached::Cached;
use crate::tuning::{ADDRESSES_USABLE_FOR, DEPARTED_LISTED_FOR, REFRESH_PATIENCE};

/// A listener, as Kafka's clients know it.
#[derive(Clone, Debug)]
pub struct Node {
    pub id: BrokerId,
    pub host: StrBytes,
    pub port: i32,
}

impl Node {
    /// Its id follows from its address, so every listener gives it the same.
    pub fn at(address: &Address) -> Self {
        let port = address.as_str().rsplit(':').next().and_then(|port| port.parse().ok());
        Self {
            // Java's client takes ids from the top of the range for its own use.
            id: BrokerId((Checksum::of(address.as_str().as_bytes()).0 >> 2) as i32),
            host: address.host().to_owned().into(),
            port: port.expect("an address is host:port"),
        }
    }
}

pub struct Brokers {
    /// In the order of their ids. There is at least one.
    pub nodes: Vec<Node>,
    pub own: BrokerId,
    owners: BTreeMap<ContainerId, BrokerId>,
    /// With when each was first missed.
    departed: BTreeMap<BrokerId, (Instant, Node)>,
    routes_version: u64,
    /// What each host has said of its listener, and when.
    answers: BTreeMap<Address, (Instant, Option<Address>)>,
}

impl Brokers {
    pub fn cached(env: &Env, client: &Client, settings: &Settings) -> Cached<Self> {
        let (own_env, client, own) = (env.clone(), client.clone(), Node::at(&settings.advertised));
        Cached::new(env, move |last| Self::find(own_env.clone(), client.clone(), own.clone(), last).boxed())
    }

    async fn find(env: Env, client: Client, own: Node, last: Option<Arc<Self>>) -> Result<Self> {
        let (routes, now) = (client.routes().await?, env.now());
        let are_routes_same = last.as_ref().is_some_and(|last| last.routes_version == routes.version);
        let ask = async |host: &Address| {
            let earlier = last.as_ref().and_then(|last| last.answers.get(host)).cloned();
            if earlier.as_ref().is_some_and(|(at, _)| are_routes_same && now < *at + ADDRESSES_USABLE_FOR) {
                return earlier;
            }
            let answer = env.timeout(REFRESH_PATIENCE / 2, client.kafka_address_of(host)).await;
            answer.and_then(Result::ok).map(|address| (now, address)).or(earlier)
        };
        let found = join_all(routes.hosts.iter().map(|(host, _)| ask(host))).await;
        let (mut nodes, mut owners, mut answers) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
        for ((host, containers), answer) in routes.hosts.into_iter().zip(found) {
            if let Some(node) = answer.as_ref().and_then(|(_, address)| address.as_ref()).map(Node::at) {
                owners.extend(containers.into_iter().map(|container| (container, node.id)));
                nodes.push(node);
            }
            answers.extend(answer.map(|answer| (host, answer)));
        }
        nodes.sort_by_key(|node| node.id);
        nodes.extend(nodes.is_empty().then(|| own.clone()));
        let mut departed = last.as_ref().map(|last| last.departed.clone()).unwrap_or_default();
        departed.retain(|_, (since, _)| now < *since + DEPARTED_LISTED_FOR);
        let listed = last.iter().flat_map(|last| &last.nodes).chain([&own]);
        departed.extend(listed.map(|node| (node.id, (now, node.clone()))));
        departed.retain(|id, _| nodes.iter().all(|node| node.id != *id));
        Ok(Self { nodes, own: own.id, owners, departed, routes_version: routes.version, answers })
    }

    /// Those that were up `within` so long, and lead nothing now. This listener is among them for as long as it is out.
    ///
    /// librdkafka discards a broker that is no longer listed. If that was a group's coordinator, its producer then waits for
    /// it without end. While it is listed, the producer fails to reach it, and asks for the next coordinator.
    pub fn departed(&self, within: Duration, now: Instant) -> impl Iterator<Item = &Node> {
        let is_listed = move |(since, node): &&(Instant, Node)| now < *since + within || node.id == self.own;
        self.departed.values().filter(is_listed).map(|(_, node)| node)
    }

    /// Whether this listener's host is out of the routes, as when it has been drained.
    pub fn has_departed(&self) -> bool {
        self.departed.contains_key(&self.own)
    }

    pub fn leader(&self, map: &StreamMap, partition: Partition) -> BrokerId {
        let container = map.segment_for(partition.hash()).container;
        self.owners.get(&container).copied().unwrap_or_else(|| self.chosen_for(&container.0.to_le_bytes()).id)
    }

    /// One that [`Brokers::leader`] has named.
    pub fn node(&self, id: BrokerId) -> &Node {
        self.nodes.iter().find(|node| node.id == id).expect("every leader is listed")
    }

    /// Where the other listeners call it.
    pub fn host_of(&self, id: BrokerId) -> Option<&Address> {
        let has_it = |listener: &Option<Address>| listener.as_ref().is_some_and(|it| Node::at(it).id == id);
        self.answers.iter().find(|(_, (_, listener))| has_it(listener)).map(|(host, _)| host)
    }

    /// For work that any one listener can do.
    pub fn chosen_for(&self, name: &[u8]) -> &Node {
        &self.nodes[Checksum::of(name).0 as usize % self.nodes.len()]
    }
}
