//! Spreads what must no longer be honoured, revoked tokens and retired master keys, by any path that works.
//!
//! A node cannot tell its own isolation from the failure of the registry or the controller, and appends must go on without
//! those. So each node keeps exchanging what it has heard with each host in turn. Nothing is ever reinstated, so
//! exchanges can come in any order, and any number of times.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anabranch_model::{Error, NodeName, Result, TokenId};
use anabranch_platform::Env;
use anabranch_wire::calls::tokens::{ExchangeRevocations, Revocations, TellHosts};
use anabranch_wire::encryption::KeyNumber;
use anabranch_wire::rpc::{Peer, PeerSettings};
use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::records::HostRecord;
use crate::{Registry, Revision};

const EXCHANGE_INTERVAL: Duration = Duration::from_secs(1);
/// Each exchange costs a TLS handshake, so a node that has the registry and nothing to tell takes one turn in this many.
const TURNS_PER_IDLE_EXCHANGE: u64 = 20;
const RPC_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TOKENS_PER_CALL: usize = 65_536;
/// How many hosts are asked to try those that this node cannot reach.
const GO_BETWEENS: usize = 3;

pub struct Gossip {
    env: Env,
    registry: Registry,
    revoked: watch::Sender<Revoked>,
    oldest_master_key: AtomicU32,
    /// As the registry last had them, whether they are up or not.
    hosts: Mutex<BTreeMap<NodeName, Arc<Link>>>,
    /// When they were last listed. It keeps older news of them from replacing that.
    listed: tokio::sync::Mutex<Revision>,
    takes_every_turn: AtomicBool,
}

#[derive(Default)]
struct Revoked {
    set: BTreeSet<TokenId>,
    /// In the order in which this node heard of them, so that one number says how much of it another node has.
    log: Vec<TokenId>,
}

/// To one boot of a host.
struct Link {
    host: HostRecord,
    /// How much of this node's log the host has, and how much of the host's this node has.
    sent: AtomicUsize,
    received: AtomicUsize,
    /// The oldest master key, as the host has last been told it.
    told_master_key: AtomicU32,
    /// Exchanges that overlap share a connection. None is kept in between, or each node would hold one to every host.
    peer: Mutex<Weak<Peer>>,
}

impl Gossip {
    pub(super) fn new(env: &Env, registry: Registry) -> Self {
        let (revoked, oldest_master_key, hosts, listed, takes_every_turn) = Default::default();
        Self { env: env.clone(), registry, revoked, oldest_master_key, hosts, listed, takes_every_turn }
    }

    /// For a node that nobody tells: it must keep asking, since it takes seconds to notice that it has lost the registry.
    pub fn take_every_turn(&self) {
        self.takes_every_turn.store(true, Relaxed);
    }

    pub fn is_revoked(&self, id: TokenId) -> bool {
        self.revoked.borrow().set.contains(&id)
    }

    pub(super) async fn revoked(&self, id: TokenId) {
        self.revoked.subscribe().wait_for(|revoked| revoked.set.contains(&id)).await.ok();
    }

    pub(super) fn note_revoked(&self, tokens: impl IntoIterator<Item = TokenId>) {
        self.revoked.send_if_modified(|Revoked { set, log }| {
            let before = log.len();
            log.extend(tokens.into_iter().filter(|id| set.insert(*id)));
            log.len() > before
        });
    }

    /// Every master key with a lower number has been retired.
    pub fn oldest_master_key(&self) -> KeyNumber {
        KeyNumber(self.oldest_master_key.load(Relaxed))
    }

    /// The retirement must be durable in the controller's log.
    pub fn retire_master_keys(&self, oldest: KeyNumber) {
        self.oldest_master_key.fetch_max(oldest.0, Relaxed);
    }

    /// A host's side of an exchange.
    pub fn answer(&self, ExchangeRevocations { told, received }: ExchangeRevocations) -> Revocations {
        self.note(told);
        self.revocations_from(received as usize)
    }

    /// Tells every host all that this node has heard, and returns those that have not confirmed it.
    pub async fn tell_all(&self) -> Vec<NodeName> {
        let hosts = Vec::from_iter(self.hosts.lock().values().cloned());
        let (mut told, mut untold) = self.tell(hosts).await;
        if !untold.is_empty() {
            told.sort_by_cached_key(|_| self.env.random());
            let request =
                &TellHosts { hosts: untold.iter().map(|it| (it.host.name.clone(), it.host.boot)).collect() };
            let asks =
                told.iter().take(GO_BETWEENS).map(|link| async move { self.peer(link)?.call(request).await });
            let reached = Vec::from_iter(join_all(asks).await.into_iter().flatten().flatten());
            untold.retain(|link| !reached.contains(&link.host.name));
        }
        untold.iter().map(|link| link.host.name.clone()).collect()
    }

    /// A go-between's side of [`Gossip::tell_all`]. Returns the hosts that have confirmed.
    pub async fn pass_on(&self, TellHosts { hosts }: TellHosts) -> Vec<NodeName> {
        let link = |(name, boot)| self.hosts.lock().get(&name).filter(|it| it.host.boot == boot).cloned();
        let (told, _) = self.tell(hosts.into_iter().filter_map(link).collect()).await;
        told.iter().map(|link| link.host.name.clone()).collect()
    }

    /// Returns those that have confirmed, and the rest.
    async fn tell(&self, hosts: Vec<Arc<Link>>) -> (Vec<Arc<Link>>, Vec<Arc<Link>>) {
        let mut outcomes = join_all(hosts.iter().map(|link| self.exchange(link))).await.into_iter();
        hosts.into_iter().partition(|_| matches!(outcomes.next(), Some(Ok(()))))
    }

    pub(super) async fn run(&self) -> Infallible {
        // A host that does not answer must not hold up the exchanges with the others.
        let turns = stream::unfold(self.env.random() as u32 as usize, async |turn| {
            self.env.sleep_roughly(EXCHANGE_INTERVAL).await;
            Some((turn, turn + 1))
        });
        tokio::select! {
            biased;
            never = self.follow_hosts() => never,
            () = turns.for_each_concurrent(None, |turn| self.take_turn(turn)) => unreachable!("turns do not end"),
        }
    }

    async fn take_turn(&self, turn: usize) {
        let link = {
            let hosts = self.hosts.lock();
            hosts.values().nth(turn % hosts.len().max(1)).cloned()
        };
        let is_spot_check = || self.env.random().is_multiple_of(TURNS_PER_IDLE_EXCHANGE);
        if let Some(link) = link.filter(|link| self.may_have_news(link) || is_spot_check()) {
            self.exchange(&link).await.ok();
        }
    }

    /// Whether this node has something to tell the host, or may have missed something.
    fn may_have_news(&self, link: &Link) -> bool {
        self.takes_every_turn.load(Relaxed)
            || link.sent.load(Relaxed) < self.revoked.borrow().log.len()
            || link.told_master_key.load(Relaxed) < self.oldest_master_key().0
            || !self.registry.follow::<HostRecord>().view().is_current()
    }

    async fn follow_hosts(&self) -> Infallible {
        let mut hosts = self.registry.follow::<HostRecord>();
        loop {
            drop(hosts.next().await);
            let mut listed = self.listed.lock().await;
            {
                let view = hosts.view();
                if view.revision >= *listed {
                    self.set_hosts(view.values().cloned());
                    continue;
                }
            }
            // Either the watch is behind the last listing, or the registry has been restored.
            *listed = self.list_hosts().await.unwrap_or(*listed);
        }
    }

    /// Learns of every host that had registered when this was called.
    pub async fn find_hosts(&self) -> Result<()> {
        let mut listed = self.listed.lock().await;
        *listed = self.list_hosts().await?;
        Ok(())
    }

    async fn list_hosts(&self) -> Result<Revision> {
        let listing = self.registry.list::<HostRecord>().await?;
        self.set_hosts(listing.entries.into_iter().map(|(_, record)| record.value));
        Ok(listing.revision)
    }

    fn set_hosts(&self, records: impl Iterator<Item = HostRecord>) {
        let hosts = &mut *self.hosts.lock();
        let mut former = std::mem::take(hosts);
        for host in records {
            let same = former.remove(&host.name).filter(|link| link.host.boot == host.boot);
            let (name, (sent, received, told_master_key, peer)) = (host.name.clone(), Default::default());
            hosts.insert(
                name,
                same.unwrap_or_else(|| Arc::new(Link { host, sent, received, told_master_key, peer })),
            );
        }
    }

    /// On success, the host has all that this node had heard when the exchange began.
    async fn exchange(&self, link: &Link) -> Result<()> {
        let peer = self.peer(link)?;
        loop {
            let (sent, received) = (link.sent.load(Relaxed), link.received.load(Relaxed));
            let request =
                ExchangeRevocations { told: self.revocations_from(sent), received: received as u64 };
            let answer = peer.call(&request).await?;
            let counts = [request.told.tokens.len(), answer.tokens.len()];
            self.note(answer);
            link.sent.fetch_max(sent + counts[0], Relaxed);
            link.told_master_key.fetch_max(request.told.oldest_master_key.0, Relaxed);
            link.received.fetch_max(received + counts[1], Relaxed);
            if !counts.contains(&MAX_TOKENS_PER_CALL) {
                return Ok(());
            }
        }
    }

    /// A process that has yet to register calls no one, or a copy of the cluster could revoke the original's tokens.
    fn peer(&self, link: &Link) -> Result<Arc<Peer>> {
        let unregistered = || Error::Unavailable("this process has not registered yet".into());
        let own = *self.registry.own.get().ok_or_else(unregistered)?;
        let mut shared = link.peer.lock();
        let peer = shared.upgrade().unwrap_or_else(|| {
            // The boot implies the cluster.
            let settings = PeerSettings { cluster: None, rpc_timeout: RPC_TIMEOUT };
            let peer = Peer::new(&self.env, link.host.address.clone(), settings);
            Arc::new(peer.expect_boot(link.host.boot).call_as(own).clone())
        });
        *shared = Arc::downgrade(&peer);
        Ok(peer)
    }

    fn revocations_from(&self, index: usize) -> Revocations {
        let tokens =
            self.revoked.borrow().log.iter().skip(index).take(MAX_TOKENS_PER_CALL).copied().collect();
        Revocations { tokens, oldest_master_key: self.oldest_master_key() }
    }

    fn note(&self, Revocations { tokens, oldest_master_key }: Revocations) {
        self.note_revoked(tokens);
        self.retire_master_keys(oldest_master_key);
    }
}
