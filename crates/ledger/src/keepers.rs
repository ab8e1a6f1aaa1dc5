//! An owner's dealings with the *keepers*: the few log servers that keep each log's record by majority.
//!
//! The registry says who they are. It may name an old set, but most of that set is then sealed, or names a later one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anabranch_model::{ClusterId, Error, LogId, NodeName, Result};
use anabranch_platform::{Backoff, Env};
use anabranch_registry::records::LogServerRecord;
use anabranch_registry::{Fitness, Registry, Watched, choose_keepers};
use anabranch_wire::calls::control::KeeperStanding;
use anabranch_wire::calls::keepers::{KeepLog, KeeperSet, Kept, KeptLog};
use anabranch_wire::calls::log_server::GetAcknowledged;
use anabranch_wire::rpc::Peer;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::client::Roster;
use crate::{LogClient, Stopped, Wait};

/// A keeper usually fails to count only for the moment of a change. But a wait may last until an operator acts.
const RETRY_AFTER: (Duration, Duration) = (Duration::from_millis(5), Duration::from_secs(1));
/// Once `believe_after` has run out, each write still gives the keepers this long to show that they are back.
const LEAST_WAIT: Duration = Duration::from_millis(50);

/// Clones share it.
#[derive(Clone)]
pub(crate) struct Keepers {
    published: Watched<KeeperSet>,
    /// The latest set that a keeper has named.
    heard: watch::Sender<KeeperSet>,
    /// When the first call began that has been made since most keepers last answered one.
    awaited_since: Arc<Mutex<Option<Instant>>>,
    /// A call has lacked keepers that were silent.
    were_silent: Arc<Notify>,
    are_out_of_reach: Arc<AtomicBool>,
}

impl Keepers {
    pub fn follow(registry: &Registry, cluster: ClusterId) -> Self {
        Self {
            published: registry.follow_one(&cluster),
            heard: watch::Sender::default(),
            awaited_since: Arc::default(),
            were_silent: Arc::default(),
            are_out_of_reach: Arc::default(),
        }
    }

    fn set(&self) -> KeeperSet {
        self.later_of(self.published.view().only().map(|it| it.value.clone()))
    }

    fn later_of(&self, published: Option<KeeperSet>) -> KeeperSet {
        let heard = self.heard.borrow();
        published.filter(|it| it.number >= heard.number).unwrap_or_else(|| heard.clone())
    }

    pub fn names(&self) -> impl Iterator<Item = NodeName> + use<> {
        self.set().members.into_keys()
    }

    pub fn are_out_of_reach(&self) -> bool {
        self.are_out_of_reach.load(Relaxed)
    }

    /// Whether most of them answer. That some do not count, or have stuck disks, is the same for every caller, so it is left out.
    pub async fn answer(&self, peer: impl Fn(&NodeName) -> Result<Peer>) -> bool {
        let (set, request) =
            (self.set(), GetAcknowledged { log: LogId::Controller, ledger: Default::default() });
        let calls = FuturesUnordered::from_iter(
            set.members.keys().filter_map(|it| Some(peer(it).ok()?.call(&request))),
        );
        calls.filter(|it| std::future::ready(it.is_ok())).take(set.majority()).count().await == set.majority()
    }

    /// A call that waits may be given up, as when its log is taken away. So this goes on asking, and a process that has been
    /// relieved is not taken for sound until it is.
    pub async fn watch_reach(self, env: Env, peer: impl Fn(&NodeName) -> Result<Peer>) {
        loop {
            self.were_silent.notified().await;
            let mut retries = retries();
            while !self.answer(&peer).await {
                self.are_out_of_reach.store(true, Relaxed);
                retries.wait(&env).await;
            }
            self.are_out_of_reach.store(false, Relaxed);
        }
    }

    async fn other_than(&self, set: &KeeperSet) {
        let (mut published, mut heard) = (self.published.clone(), self.heard.subscribe());
        while self.set() == *set {
            tokio::select! {
                biased;
                _ = heard.changed() => {}
                () = async { drop(published.next().await) } => {}
            }
        }
    }
}

/// The keepers that the registry names, and those of them that would serve an owner now.
#[derive(Clone, Debug, Default)]
pub struct KeeperCensus {
    pub set: KeeperSet,
    pub counting: BTreeSet<NodeName>,
    /// Among the keepers, and the servers that would be better ones.
    fitness: BTreeMap<NodeName, Fitness>,
}

impl KeeperCensus {
    pub fn standing_of(&self, server: &NodeName) -> Option<KeeperStanding> {
        let counts = self.counting.contains(server);
        let standing = if counts { KeeperStanding::Counts } else { KeeperStanding::DoesNotCount };
        self.set.members.contains_key(server).then_some(standing)
    }

    /// The keepers, and servers that should be keepers, that answer and cannot store what a keeper must.
    pub fn stuck(&self) -> impl Iterator<Item = &NodeName> {
        self.fitness.iter().filter(|(_, it)| **it == Fitness::Stuck).map(|(server, _)| server)
    }

    /// Why each member that does not count does not.
    pub fn describe_absent(&self) -> String {
        let describe = |server: &NodeName| match self.fitness.get(server)? {
            Fitness::Counts => None,
            Fitness::Fit => Some(format!("{server} has restarted, or waits for the next set")),
            Fitness::Stuck => Some(format!("the disk of {server} is full or hangs")),
            Fitness::Silent => Some(format!("{server} does not answer")),
        };
        Vec::from_iter(self.set.members.keys().filter_map(describe)).join(", ")
    }

    /// What is still awaited before `leaving` may stop, or else before the cluster is whole.
    fn pending(&self, roster: &Roster, leaving: Option<&NodeName>) -> Option<String> {
        let stays = |it: &&NodeName| Some(*it) != leaving && roster.get(*it).is_some_and(|it| !it.draining);
        if let Some(server) = self.set.members.keys().filter(stays).find(|it| !self.counting.contains(*it)) {
            return Some(format!("the keepers to replace log server {server}, or to catch it up"));
        }
        // A server may leave while others are down. A cluster is whole only with the keepers that all its servers allow.
        let is_wanted = |it: &&LogServerRecord| {
            self.fitness.get(&it.name).is_some_and(|it| it.is_fit()) || (leaving.is_none() && !it.draining)
        };
        let best = choose_keepers(roster.values().filter(is_wanted), &self.set);
        if let Some(server) = self.stuck().find(|it| best.contains_key(*it)) {
            return Some(format!("the disk of log server {server} to take a keeper's writes"));
        }
        if !best.keys().eq(self.set.members.keys()) {
            return Some(format!(
                "the keepers to become {}",
                Vec::from_iter(best.keys().map(NodeName::as_str)).join(", ")
            ));
        }
        (self.counting.iter().filter(stays).count() < self.set.majority())
            .then(|| "a log server to take a keeper's place, since too few would be left".into())
    }
}

impl LogClient {
    /// Has most keepers merge `kept` with what they have of `log`, and gives the latest that those have. It takes as long as it must.
    ///
    /// With `believe_after` it goes on without them after two seconds at most, and the log then rests on the registry alone.
    /// The keepers are not told, since they go on protecting other owners' logs.
    pub(crate) async fn keep(
        &self,
        log: LogId,
        kept: KeptLog,
        waiting: &(dyn Fn(Wait) + Sync),
    ) -> Result<KeptLog, Stopped> {
        let since = *self.keepers.awaited_since.lock().get_or_insert(self.env.now());
        let gives_up = async {
            let Some(wait) = self.settings.believe_after else { return std::future::pending().await };
            // A fence may have to wait as long for the same servers, and the two must not add up.
            let wait = wait.min(2 * self.settings.rpc_timeout);
            self.env.sleep(wait.saturating_sub(self.env.now() - since).max(LEAST_WAIT)).await;
        };
        let in_latest_set = async {
            self.roster_known().await;
            loop {
                let set = self.keepers.set();
                let request = KeepLog { set: set.number, log, kept: kept.clone() };
                tokio::select! {
                    biased;
                    outcome = self.keep_in(&set, &request, waiting) => return outcome,
                    () = self.keepers.other_than(&set) => {}
                }
            }
        };
        tokio::select! {
            biased;
            outcome = in_latest_set => {
                *self.keepers.awaited_since.lock() = None;
                outcome
            }
            () = gives_up => {
                self.env.count("keepers_done_without");
                Ok(KeptLog::default())
            }
        }
    }

    /// Each keeper is asked again by itself, so a frozen one holds up no other.
    async fn keep_in(
        &self,
        set: &KeeperSet,
        request: &KeepLog,
        waiting: &(dyn Fn(Wait) + Sync),
    ) -> Result<KeptLog, Stopped> {
        let ask = async |server, mut retries: Backoff, is_repeat| {
            if is_repeat {
                retries.wait(&self.env).await;
            }
            let answer = async { self.prompt_peer(server)?.call(request).await };
            (server, answer.await.ok(), retries)
        };
        let mut calls = FuturesUnordered::from_iter(set.members.keys().map(|it| ask(it, retries(), false)));
        let (mut latest, mut awaited) = (KeptLog::default(), BTreeSet::from_iter(set.members.keys()));
        // Whether each that has failed did answer. One whose disk hangs keeps its call open, and is counted here once that is late.
        let (mut failed, mut late) = (BTreeMap::new(), self.env.sleep(self.settings.rpc_timeout).fuse());
        while !calls.is_empty() {
            tokio::select! {
                biased;
                Some((server, answer, retries)) = calls.next() => match answer {
                    Some(Kept::Superseded(epoch)) => return Err(Stopped::Superseded(epoch)),
                    Some(Kept::Stored(kept)) => {
                        latest.merge(kept);
                        awaited.remove(server);
                        failed.remove(server);
                    }
                    Some(Kept::Moved(later)) => {
                        self.keepers.heard.send_replace(self.keepers.later_of(Some(later)));
                        break;
                    }
                    Some(Kept::DoesNotCount) | None => {
                        failed.insert(server, answer.is_some());
                        calls.push(ask(server, retries, true));
                    }
                },
                () = &mut late => awaited.iter().for_each(|it| _ = failed.entry(*it).or_insert(false)),
            }
            let spare = set.members.len() - set.majority();
            if awaited.len() == spare {
                return Ok(latest);
            }
            if failed.len() > spare {
                let silent = Vec::from_iter(failed.iter().filter(|it| !it.1).map(|it| (*it.0).clone()));
                if silent.len() > spare && self.settings.believe_after.is_none() {
                    self.keepers.were_silent.notify_one();
                }
                waiting(Wait::Keepers { lacks_quorum: failed.len() - silent.len() > spare, silent });
            }
        }
        // This process has yet to read the set, or has heard of a later one.
        std::future::pending().await
    }

    pub async fn read_keepers(&self) -> Result<KeeperSet> {
        Ok(self.keepers.later_of(self.registry.get::<KeeperSet>(&self.cluster).await?.map(|it| it.value)))
    }

    async fn check_fitness(&self, server: &NodeName, set: &KeeperSet) -> Fitness {
        let Ok(peer) = self.prompt_peer(server) else { return Fitness::Silent };
        Fitness::check(server, &peer, set).await
    }

    /// A keeper counts here only if its disk has just taken a write.
    pub async fn keeper_census(&self, set: KeeperSet) -> KeeperCensus {
        let roster = self.roster();
        let ideal = choose_keepers(roster.values(), &set);
        let asked = BTreeSet::from_iter(set.members.keys().chain(ideal.keys()));
        let check = async |server: &NodeName| (server.clone(), self.check_fitness(server, &set).await);
        let fitness = BTreeMap::from_iter(join_all(asked.into_iter().map(check)).await);
        let counting = fitness.iter().filter(|(_, it)| **it == Fitness::Counts).map(|it| it.0.clone());
        KeeperCensus { counting: counting.collect(), fitness, set }
    }

    /// Fails unless most keepers count, as they must for a takeover. A change gets a moment to end.
    pub async fn require_fit_keepers(&self) -> Result<()> {
        if self.settings.believe_after.is_some() {
            return Ok(());
        }
        let most_count = async |set: KeeperSet| {
            let checks =
                FuturesUnordered::from_iter(set.members.keys().map(|it| self.check_fitness(it, &set)));
            let counting = checks.filter(|it| std::future::ready(*it == Fitness::Counts));
            counting.take(set.majority()).count().await == set.majority()
        };
        let (deadline, mut retries) = (self.env.now() + self.settings.rpc_timeout, retries());
        while !most_count(self.keepers.set()).await {
            if self.env.now() >= deadline {
                return Err(Error::Unavailable("too few keepers count".into()));
            }
            retries.wait(&self.env).await;
        }
        Ok(())
    }

    /// What the keepers lack before `leaving` may stop, or else before the cluster is whole. A change gets a moment to end.
    pub(crate) async fn pending_for_keepers(
        &self,
        roster: &Roster,
        leaving: Option<&NodeName>,
    ) -> Result<Option<String>> {
        let (deadline, mut retries) = (self.env.now() + self.settings.rpc_timeout, retries());
        loop {
            let pending = self.keeper_census(self.read_keepers().await?).await.pending(roster, leaving);
            if pending.is_none() || self.env.now() >= deadline {
                return Ok(pending);
            }
            retries.wait(&self.env).await;
        }
    }
}

fn retries() -> Backoff {
    Backoff::new(RETRY_AFTER.0, RETRY_AFTER.1)
}
