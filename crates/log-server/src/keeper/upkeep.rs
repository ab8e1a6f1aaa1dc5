//! Keeps the set of keepers fit, with no operator.
//!
//! While all is well each member watches only the next. In any trouble they all ask each other, in rounds. The set is changed when one has restarted, when none of the others hears from one,
//! and when drains or new servers make a better one. The first member that answers does that, and the rest step in one after
//! another if it does not. Safety rests on none of this, only on `change`.
//!
//! A server that is no member asks nothing. It stores the set that the registry publishes, so that no old one can begin again.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anabranch_model::{BootId, ClusterId, Level, NodeName};
use anabranch_platform::{Backoff, Env};
use anabranch_registry::records::{LEAST_QUORUM, LogServerRecord, LostDisk};
use anabranch_registry::{
    Fitness, MOST_KEEPERS, MarkHistory, Registry, Revision, WatchState, Watched, choose_keepers,
};
use anabranch_wire::calls::keepers::{
    Ballot, GetKeeperStatus, InstallKeepers, KeeperSet, KeeperStatus, KeptLogs, SetNumber, WatchKeeper,
};
use anabranch_wire::calls::log_server::MakeMark;
use anabranch_wire::rpc::{OwnRegistration, Peer, PeerSettings, Peers};
use futures::future::{try_join, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt};

use super::change::{Change, is_quorum};
use super::{Keeper, Waiter};
use crate::tuning::{
    KEEPER_CANDIDATES, KEEPER_CHANGE_TIMEOUT, KEEPER_FIRST_ROUNDS, KEEPER_HURRY, KEEPER_INTERVAL,
    KEEPER_REGISTRY_TIMEOUT, KEEPER_RETRY, KEEPER_TIMEOUT, KEEPER_TURN,
};

type Statuses = BTreeMap<NodeName, KeeperStatus>;

pub struct Upkeep<'a> {
    env: &'a Env,
    keeper: &'a Keeper,
    registry: &'a Registry,
    cluster: ClusterId,
    name: &'a NodeName,
    peers: Peers,
    published: Watched<KeeperSet>,
    servers: Watched<LogServerRecord>,
    declarations: Watched<LostDisk>,
    /// How many rounds in a row each member has missed.
    missed: BTreeMap<NodeName, u32>,
    /// Those of them that did answer, but only to say that their disks are stuck.
    stuck: BTreeSet<NodeName>,
    /// The last declaration of this server that it has dealt with.
    refuted: Option<Revision>,
    /// The set that this server has found unfit, and since when.
    unfit_since: Option<(SetNumber, Instant)>,
}

/// What a round leaves to be done.
#[derive(PartialEq, Eq)]
enum Next {
    /// Nothing, until the registry changes.
    Idle,
    /// The set is as good as can be.
    Watch(KeeperSet),
    /// All its members count, but there may be better ones.
    Look,
    Retry,
}

impl<'a> Upkeep<'a> {
    pub fn new(
        env: &'a Env,
        keeper: &'a Keeper,
        registry: &'a Registry,
        cluster: ClusterId,
        name: &'a NodeName,
        own: &OwnRegistration,
    ) -> Self {
        let peers =
            Peers::of_node(env, PeerSettings { cluster: Some(cluster), rpc_timeout: KEEPER_TIMEOUT }, own);
        let (published, servers, declarations) =
            (registry.follow_one(&cluster), registry.follow(), registry.follow());
        let (missed, stuck, refuted, unfit_since) = Default::default();
        Self {
            env,
            keeper,
            registry,
            cluster,
            name,
            peers,
            published,
            servers,
            declarations,
            missed,
            stuck,
            refuted,
            unfit_since,
        }
    }

    pub async fn run(mut self) -> Infallible {
        let mut retries = Backoff::new(KEEPER_RETRY, KEEPER_INTERVAL);
        let (mut published, mut servers, mut declarations) =
            (self.published.clone(), self.servers.clone(), self.declarations.clone());
        drop(servers.next().await);
        loop {
            let next = self.round().await;
            if next != Next::Retry {
                retries.reset();
                self.keeper.note_wait(Waiter::Change, None);
            }
            let pause = retries.next_pause(self.env);
            let due = async {
                match &next {
                    Next::Idle => std::future::pending().await,
                    Next::Watch(set) => return Some(self.watch_next(set).await),
                    Next::Look => self.env.sleep_roughly(KEEPER_INTERVAL).await,
                    Next::Retry => self.env.sleep(pause).await,
                }
                None
            };
            let suspect = tokio::select! {
                biased;
                () = self.keeper.installed.notified() => None,
                () = self.keeper.alerted.notified(), if next != Next::Retry => None,
                () = async { drop(published.next().await) } => None,
                () = async { drop(servers.next().await); retries.reset() } => None,
                () = async { drop(declarations.next().await) } => None,
                suspect = due => suspect,
            };
            self.missed.extend(suspect.map(|it| (it, 1)));
        }
    }

    /// A server that was only cut off may be in no ledger, and so make no mark by itself. Its declaration must lapse all the same.
    async fn refute_own_declaration(&mut self) {
        let declared = self.declarations.view().get(self.name).map(|it| it.revision);
        if declared > self.refuted
            && let Some(Ok(lost)) = self.env.timeout(KEEPER_TIMEOUT, LostDisk::servers(self.registry)).await
        {
            self.refuted = declared;
            for (_, peer) in self.peers_of(lost.get(self.name)) {
                peer.call(&MakeMark).await.ok();
            }
        }
    }

    async fn round(&mut self) -> Next {
        self.refute_own_declaration().await;
        let own = self.keeper.state.lock().contents().set.clone();
        let published = self.published.view().only().map(|it| it.value.clone());
        let latest = [published.clone(), own.clone()].into_iter().flatten().max_by_key(|it| it.number);
        let Some(set) = latest else { return Next::Idle };
        let is_member = set.members.contains_key(self.name);
        if !is_member || set.is_first() {
            self.take_up(&set).await;
        }
        if !is_member {
            return self.found_anew_if_all_are_lost(&set).await;
        }
        // After an upgrade every log server is a member, and they must not all keep asking each other.
        let before = set.members.keys().take_while(|it| *it != self.name);
        if before.filter(|it| self.declarations.view().get(it).is_none()).count() >= MOST_KEEPERS {
            return Next::Idle;
        }

        let statuses = self.ask_members(&set).await;
        let is_behind = |it: &KeeperStatus| it.set.as_ref().is_none_or(|it| it.number < set.number);
        if !self.keeper.state.lock().status().is_in(&set) {
            // Another member brings it the records, unless all have lost them. The registry's copies are then all that is left.
            let lost = self.declared_lost(&set, &statuses).await;
            let is_blank = |server| statuses.get(server).map_or(lost.contains(server), is_behind);
            if set.members.keys().all(is_blank) {
                self.take_up(&set).await;
            }
            return Next::Retry;
        }
        let behind =
            Vec::from_iter(statuses.iter().filter(|(_, it)| is_behind(it)).map(|(server, _)| server));
        if !behind.is_empty() {
            self.hand_over(&set, behind).await;
        }
        let holders = statuses.values().filter(|it| it.is_in(&set)).count();
        let is_published = published.is_some_and(|it| it.number == set.number);
        if holders >= set.majority() && !is_published {
            self.publish(&set).await;
        }
        match self.change_if_unfit(&set, &statuses).await {
            Next::Watch(_) if !is_published => Next::Look,
            next => next,
        }
    }

    /// Without the records.
    async fn take_up(&self, set: &KeeperSet) {
        self.keeper.step(|it| it.install(InstallKeepers { set: set.clone(), logs: KeptLogs::new() })).await;
    }

    async fn hand_over(&self, set: &KeeperSet, servers: Vec<&NodeName>) {
        let contents = self.keeper.step(|it| it.contents().clone()).await;
        if contents.set.as_ref() == Some(set) {
            self.install(&InstallKeepers { set: set.clone(), logs: contents.logs }, servers).await;
        }
    }

    /// Returns once most members have the set, or no more of these `servers` will.
    async fn install(&self, handover: &InstallKeepers, servers: Vec<&NodeName>) -> bool {
        let calls = self.peers_of(servers).into_iter().map(|(_, peer)| peer.call(handover));
        let installs = FuturesUnordered::from_iter(calls);
        let majority = handover.set.majority();
        let done = installs
            .filter(|it| std::future::ready(it.is_ok()))
            .take(majority)
            .take_until(self.env.sleep(KEEPER_CHANGE_TIMEOUT));
        done.count().await == majority
    }

    /// Owners find the keepers by this. It is tried again in the next round, so no round waits long for the registry.
    async fn publish(&self, set: &KeeperSet) {
        if let Some(Err(error)) =
            self.env.timeout(KEEPER_REGISTRY_TIMEOUT, self.registry.publish_keepers(self.cluster, set)).await
        {
            tracing::warn!(%error, "cannot publish the keepers");
        }
    }

    /// Notes those that do not answer. The others have then been looking for them too, so they are asked again.
    async fn ask_members(&mut self, set: &KeeperSet) -> Statuses {
        let request = if self.missed.is_empty() { GetKeeperStatus::Plain } else { GetKeeperStatus::Alerting };
        let answers: Vec<_> = self.calls(set.members.keys(), request).collect().await;
        self.stuck =
            answers.iter().filter(|(_, it)| it.is_none()).map(|(server, _)| server.clone()).collect();
        let statuses = sound(answers);
        let absent = set.members.keys().filter(|it| !statuses.contains_key(*it));
        self.missed = absent.map(|it| (it.clone(), self.missed.get(it).map_or(1, |it| it + 1))).collect();
        self.keeper.state.lock().silent = self.missed.keys().cloned().collect();
        if self.missed.is_empty() {
            return statuses;
        }
        self.env.sleep(KEEPER_RETRY).await;
        self.ask(statuses.keys(), GetKeeperStatus::Plain).await
    }

    /// Gives the next member, once that has stopped or does not count.
    async fn watch_next(&self, set: &KeeperSet) -> NodeName {
        let later = set.members.keys().skip_while(|it| *it != self.name).skip(1);
        let next = later.chain(set.members.keys()).next().expect("this server is a member");
        let Some((_, peer)) = self.peers_of([next]).pop() else { return next.clone() };
        let (mut watch, counts) = (peer.subscribe_deferrable(&WatchKeeper, 1), |it: Option<KeeperStatus>| {
            it.is_some_and(|it| it.counts(next, set))
        });
        while self.env.timeout_roughly(KEEPER_INTERVAL, watch.next()).await.is_none()
            && peer.call(&GetKeeperStatus::Plain).await.is_ok_and(counts)
        {}
        next.clone()
    }

    async fn change_if_unfit(&mut self, set: &KeeperSet, statuses: &Statuses) -> Next {
        let voters = BTreeMap::from_iter(statuses.iter().filter(|(_, it)| it.is_in(set)));
        let all_count = set.members.keys().all(|it| statuses.get(it).is_some_and(|now| now.counts(it, set)));
        let roster = Vec::from_iter(self.servers.view().values().cloned());
        let is_starting = |server: &NodeName| {
            roster.iter().all(|it| it.name != *server) && self.missed.get(server) < Some(&KEEPER_FIRST_ROUNDS)
        };
        if set.is_first() && set.members.keys().any(is_starting) {
            return Next::Retry;
        }
        let is_ideal = all_count && choose_keepers(&roster, set).keys().eq(set.members.keys());
        if is_ideal {
            self.unfit_since = None;
            return Next::Watch(set.clone());
        }
        let next = if all_count { Next::Look } else { Next::Retry };
        let now = self.env.now();
        self.unfit_since.take_if(|(number, _)| *number != set.number);
        let (_, since) = *self.unfit_since.get_or_insert((set.number, now));
        let turn = voters.keys().take_while(|it| **it != self.name).count();
        if now < since + KEEPER_TURN * turn as u32 {
            return next;
        }

        let stored = BTreeMap::from_iter(voters.iter().map(|(server, it)| (*server, it.boot)));
        let (mut lost, mut remembering) = (BTreeSet::new(), BTreeMap::new());
        if !is_quorum(set, &stored, &remembering, &lost) {
            (lost, remembering) =
                (self.declared_lost(set, statuses).await, self.able_to_vote_from_memory(set));
            if !is_quorum(set, &stored, &remembering, &lost) {
                self.keeper.note_wait(Waiter::Change, Some(self.describe_wait(set, statuses, &lost)));
                return next;
            }
        }
        self.keeper.note_wait(Waiter::Change, None);
        let is_gone = |server: &NodeName| {
            !statuses.contains_key(server)
                && (lost.contains(server) || voters.values().all(|it| it.silent.contains(server)))
        };
        // With an old roster it would only undo what the others do, so it then steps in for nothing but a fault.
        let is_sealed = voters.values().any(|it| it.is_sealed);
        let is_faulty =
            |it: &NodeName| is_gone(it) || statuses.get(it).is_some_and(|now| !now.counts(it, set));
        let is_unknown = |server: &NodeName| !is_gone(server) && roster.iter().all(|it| it.name != *server);
        let lacks_registry = self.servers.view().state != WatchState::Watching;
        if lacks_registry && (set.members.keys().any(is_unknown) || !set.members.keys().any(is_faulty)) {
            return next;
        }
        let (members, others): (Vec<_>, Vec<_>) =
            roster.iter().partition(|it| set.members.contains_key(&it.name));
        // One whose disk is stuck stays for want of three, as if it were draining, since it would count as soon as that works.
        let stuck =
            members.iter().filter(|it| is_gone(&it.name) && self.stuck.contains(&it.name) && !it.draining);
        let stuck = Vec::from_iter(stuck.map(|it| LogServerRecord { draining: true, ..(*it).clone() }));
        let mut fit = Vec::from_iter(members.into_iter().filter(|it| !is_gone(&it.name)).chain(&stuck));
        let could_be = choose_keepers(fit.iter().chain(&others).copied(), set);
        if !could_be.keys().all(|it| set.members.contains_key(it)) {
            fit.extend(
                self.find_fit(others, set, if all_count { KEEPER_TIMEOUT } else { KEEPER_HURRY }).await,
            );
        }
        let mut members = choose_keepers(fit, set);
        // A member's boot changes only on its own word, since the roster may be old.
        for (server, boot) in members.iter_mut().filter(|(server, _)| !statuses.contains_key(*server)) {
            *boot = set.members.get(server).copied().unwrap_or(*boot);
        }
        // The new set could not be changed again without most of its own members.
        let absent = members.keys().filter(|it| set.members.contains_key(*it) && !statuses.contains_key(*it));
        // Nor may one server ever be the set, since its disk alone could then take the logs back.
        if 2 * absent.count() < members.len()
            && members.len() >= LEAST_QUORUM
            && (members != set.members || is_sealed)
        {
            tracing::debug!(?members, ?lost, "trying to change the keepers");
            let round = voters.values().map(|it| it.promised.round).max().unwrap_or_default() + 1;
            let ballot = Ballot { round, nonce: self.env.random() };
            let (peers, stuck) = (self.peers_of(statuses.keys()), self.peers_of(remembering.into_keys()));
            let change = Change { set, peers, stuck, lost: &lost, ballot };
            if let Some(handover) =
                self.env.timeout(KEEPER_CHANGE_TIMEOUT, change.run(members)).await.flatten()
            {
                self.announce(&handover).await;
            }
            self.unfit_since = None;
        }
        next
    }

    /// The members whose disks are stuck, each with the boot that it has if it has kept running.
    fn able_to_vote_from_memory<'s>(&self, set: &'s KeeperSet) -> BTreeMap<&'s NodeName, BootId> {
        let is_able = |server| self.stuck.contains(server) && self.env.level().is_at_least(Level(4));
        set.members
            .iter()
            .filter(|(server, _)| is_able(*server))
            .map(|(server, boot)| (server, *boot))
            .collect()
    }

    fn describe_wait(&self, set: &KeeperSet, statuses: &Statuses, lost: &BTreeSet<NodeName>) -> String {
        let describe = |server: &NodeName| match statuses.get(server) {
            Some(status) if status.is_in(set) => None,
            Some(_) => Some(format!("{server} has yet to be given the set")),
            None if lost.contains(server) => None,
            None if self.stuck.contains(server) => Some(format!("the disk of {server} is full or hangs")),
            None => Some(format!("{server} does not answer")),
        };
        let awaited = Vec::from_iter(set.members.keys().filter_map(describe)).join(", ");
        format!("every other keeper, since too few are known to have kept running: {awaited}")
    }

    async fn announce(&self, handover: &InstallKeepers) {
        let set = &handover.set;
        tracing::info!(number = %set.number, keepers = ?Vec::from_iter(set.members.keys()), "the keepers have changed");
        self.env.count("keepers_changed");
        // A successor that has been chosen cannot be taken back. If it is lost, others are founded once it is published.
        if self.install(handover, set.members.keys().collect()).await || self.are_all_lost(set).await {
            self.publish(set).await;
        }
    }

    fn are_all_declared(&self, set: &KeeperSet) -> bool {
        set.members.keys().all(|it| self.declarations.view().get(it).is_some())
    }

    async fn are_all_lost(&self, set: &KeeperSet) -> bool {
        self.are_all_declared(set) && {
            let statuses = self.ask(set.members.keys(), GetKeeperStatus::Plain).await;
            self.declared_lost(set, &statuses).await.len() == set.members.len()
        }
    }

    /// Those of a few `servers` from each zone that are fit. Drained ones are tried last.
    async fn find_fit<'s>(
        &self,
        mut servers: Vec<&'s LogServerRecord>,
        set: &KeeperSet,
        within: Duration,
    ) -> Vec<&'s LogServerRecord> {
        servers.sort_by_cached_key(|it| (it.zone.clone(), it.draining, self.env.random()));
        let zones = servers.chunk_by(|a, b| a.zone == b.zone);
        let sample = zones.flat_map(|zone| zone.iter().take(KEEPER_CANDIDATES)).copied();
        let check = async |server: &'s LogServerRecord| {
            Fitness::check(&server.name, &self.peer_of(server), set).await.is_fit().then_some(server)
        };
        let checks = FuturesUnordered::from_iter(sample.map(check));
        checks.filter_map(std::future::ready).take_until(self.env.sleep(within)).collect().await
    }

    /// No member is left to choose a successor, so the registry does. Its copies of the records are all that is left.
    async fn found_anew_if_all_are_lost(&self, set: &KeeperSet) -> Next {
        if !self.are_all_declared(set) {
            return Next::Idle;
        }
        let statuses = self.ask(set.members.keys(), GetKeeperStatus::Plain).await;
        if self.declared_lost(set, &statuses).await.len() == set.members.len() {
            let roster = Vec::from_iter(self.servers.view().values().cloned());
            let others = roster.iter().filter(|it| !set.members.contains_key(&it.name)).collect();
            let members = choose_keepers(self.find_fit(others, set, KEEPER_TIMEOUT).await, set);
            if members.len() >= LEAST_QUORUM {
                let number = SetNumber { founding: set.number.founding + 1, changes: 0 };
                self.env.count("keepers_founded_anew");
                self.publish(&KeeperSet { number, members }).await;
            }
        }
        if statuses.is_empty() { Next::Look } else { Next::Idle }
    }

    /// The members that have not answered, and that an operator has given up.
    ///
    /// A declaration must be later than the start of each member that has restarted. That one's disk and the registry may have
    /// gone back together, to before the declared server returned.
    async fn declared_lost(&self, set: &KeeperSet, statuses: &Statuses) -> BTreeSet<NodeName> {
        let mut absent =
            BTreeSet::from_iter(set.members.keys().filter(|it| !statuses.contains_key(*it)).cloned());
        absent.retain(|it| self.declarations.view().get(it).is_some());
        if absent.is_empty() {
            return absent;
        }
        // Each start writes its history. A server's own record would not do, since a drain writes that too.
        let restarted = statuses.iter().filter(|(server, it)| !set.names(server, it.boot));
        let starts = try_join_all(restarted.map(|(server, _)| self.registry.get::<MarkHistory>(server)));
        let read = try_join(LostDisk::servers(self.registry), starts);
        let Some(Ok((standing, starts))) = self.env.timeout(KEEPER_REGISTRY_TIMEOUT, read).await else {
            return BTreeSet::new();
        };
        let last_start = starts.into_iter().flatten().map(|it| it.revision).max();
        absent.retain(|it| self.declarations.view().get(it).is_some_and(|it| Some(it.revision) > last_start));
        &absent & &standing
    }

    async fn ask(&self, servers: impl IntoIterator<Item = &NodeName>, request: GetKeeperStatus) -> Statuses {
        sound(self.calls(servers, request).collect().await)
    }

    fn calls<'n, S: IntoIterator<Item = &'n NodeName>>(
        &self,
        servers: S,
        request: GetKeeperStatus,
    ) -> impl Stream<Item = (NodeName, Option<KeeperStatus>)> + use<S> {
        let calls = self
            .peers_of(servers)
            .into_iter()
            .map(|(server, peer)| peer.call(&request).map(|it| Some((server, it.ok()?))));
        FuturesUnordered::from_iter(calls).filter_map(std::future::ready)
    }

    fn peers_of<'n>(&self, servers: impl IntoIterator<Item = &'n NodeName>) -> Vec<(NodeName, Peer)> {
        let roster = self.servers.view();
        let records = servers.into_iter().filter_map(|it| roster.get(it));
        records.map(|it| (it.value.name.clone(), self.peer_of(&it.value))).collect()
    }

    /// Only the boot in the registry takes its calls, since any other might be a copy's.
    fn peer_of(&self, LogServerRecord { name, address, identity, .. }: &LogServerRecord) -> Peer {
        self.peers.node(name, address).expect_boot(identity.boot).clone()
    }
}

fn sound(answers: Vec<(NodeName, Option<KeeperStatus>)>) -> Statuses {
    answers.into_iter().filter_map(|(server, status)| Some((server, status?))).collect()
}
