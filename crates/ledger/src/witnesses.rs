//! Keeps owners from acting on a registry that has gone back in time.
//!
//! The first defence is to [compare it with the servers' marks](crate::mark_check). This one is for when no server that
//! answers has seen the time that is lost.
//!
//! A ledger's members may have been down or cut off for all the time that the registry lacks, while the log went on with
//! others. So a takeover that finds no witness of that time must hear from enough other servers to meet one of those.
//! A server that has restarted may have forgotten that time together with the registry, and nothing tells its old disk from
//! its right one. So once any has restarted, the takeover must hear from them all.
//!
//! A witness shows that the registry is still in an incarnation in which the ledger was known to be open. That needs no
//! clock, so it holds through an election or an outage of any length.
//!
//! A restore also undoes the claim that deposed an owner. So an owner that opens a ledger needs a witness as well.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{LedgerNumber, LogId, Lsn, NodeName, OwnerEpoch, Result};
use anabranch_platform::Backoff;
use anabranch_registry::records::{Ledger, LogServerRecord, Member};
use anabranch_registry::{Incarnation, Marks};
use anabranch_wire::calls::log_server::{
    BootsDigest, CheckIncarnations, GetReplicaStatus, ReplicaStatus, StillOpen,
};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;

use crate::client::Roster;
use crate::lost_disk::{declared_before_a_start, not_declared_lost};
use crate::mark_check::MarkCheck;
use crate::settings::{LEAST_QUORUM, quorum};
use crate::survey::Answers;
use crate::wait::may_have_gone_on;
use crate::{LogClient, Stopped, Wait};

/// Each try asks the registry and every log server, and a wait may last until an operator acts.
const RETRY_AFTER: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(1));
/// A witness is usually confirmed within this, and then no more servers need be asked.
const WITNESS_HEAD_START: Duration = Duration::from_millis(50);

/// What each log server last said. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Witnesses {
    pub marks: MarkCheck,
    /// With etcd, only that server can check them.
    incarnations: Arc<Mutex<BTreeMap<NodeName, Vec<Incarnation>>>>,
}

impl Witnesses {
    pub fn note_holdings(&self, server: &NodeName, holdings: &ReplicaStatus) {
        self.marks.record(server, holdings.confirmed);
        self.incarnations.lock().insert(server.clone(), holdings.recency.incarnations.clone());
    }
}

fn retries() -> Backoff {
    Backoff::new(RETRY_AFTER.0, RETRY_AFTER.1)
}

fn boots_of(roster: &Roster) -> BootsDigest {
    roster.values().map(|server| server.identity.boot).collect()
}

fn distinct<'a>(incarnations: impl Iterator<Item = &'a Incarnation>) -> Vec<Incarnation> {
    BTreeSet::from_iter(incarnations.copied()).into_iter().collect()
}

/// Incarnations of the registry. If any of them still lasts, the registry has lost nothing of the log.
#[derive(Clone, Default)]
pub(crate) struct Testimony {
    incarnations: Vec<Incarnation>,
    /// An incarnation of etcd is a connection, which only its own server can check.
    servers: Vec<NodeName>,
    /// For an owner: the servers that had joined by then.
    roster: Roster,
}

impl Testimony {
    /// Those that this process and `members` have found. They count once the log then proves to be still its own.
    pub fn known_to(client: &LogClient, members: &[Member]) -> Self {
        let incarnations = client.registry.known_incarnations();
        let mut known = Self { incarnations, servers: Vec::new(), roster: client.roster() };
        let theirs = client.witnesses.incarnations.lock();
        for (server, incarnations) in members.iter().filter_map(|it| theirs.get_key_value(&it.server)) {
            known.add(server, incarnations);
        }
        known
    }

    /// An owner's word, given these of its tenure.
    pub fn still_open(&self, ledger: &Ledger) -> StillOpen {
        let (incarnations, boots) = (distinct(self.incarnations.iter()), Some(boots_of(&self.roster)));
        StillOpen { ledger: ledger.number, incarnations, boots }
    }

    /// Those that had begun when `ledger` was last known to be open, if a member that has not restarted has answered.
    fn for_ledger(ledger: &Ledger, answers: &Answers) -> Option<Self> {
        let mut testimony = Self::default();
        for Member { server, identity } in &ledger.members {
            let Some(now) = answers.get(server).filter(|now| now.identity == *identity) else { continue };
            // The ledger is bound to this boot, so it was open at some time since.
            testimony.add(server, &now.recency.incarnations_at_boot);
            let word = now.recency.still_open.iter().filter(|word| word.ledger == ledger.number);
            testimony.incarnations.extend(word.flat_map(|word| &word.incarnations));
        }
        (!testimony.servers.is_empty()).then_some(testimony)
    }

    fn add(&mut self, server: &NodeName, incarnations: &[Incarnation]) {
        self.servers.push(server.clone());
        self.incarnations.extend(incarnations);
    }

    pub fn with_answers(mut self, answers: &Answers) -> Self {
        for (server, ReplicaStatus { recency, .. }) in answers {
            self.add(server, &recency.incarnations);
            self.incarnations.extend(recency.still_open.iter().flat_map(|word| &word.incarnations));
        }
        self
    }

    pub fn extend(&mut self, other: Self) {
        self.servers.extend(other.servers);
        self.incarnations.extend(other.incarnations);
    }

    async fn holds(&self, client: &LogClient) -> bool {
        let check = CheckIncarnations(distinct(self.incarnations.iter()));
        let peers = self.servers.iter().filter_map(|server| client.prompt_peer(server).ok());
        let theirs = peers.map(|peer| peer.call(&check).map(|answer| answer == Ok(true)).boxed());
        let checks = FuturesUnordered::from_iter(theirs);
        checks.push(client.registry.is_still_in_any(&check.0).boxed());
        checks.any(ready).await
    }
}

/// What a takeover has heard before it fences.
#[derive(Default)]
pub(crate) struct Heard {
    pub answers: Answers,
    has_witness: bool,
}

/// Returns once a [`Testimony`] holds, or the log [cannot have gone on unheard](await_enough_servers). Until then it tells
/// `waiting` which servers are awaited.
pub(crate) async fn await_witness(
    client: &LogClient,
    log: LogId,
    ledger: &Ledger,
    waiting: impl Fn(Wait),
) -> Result<Heard> {
    let (env, needed) = (&client.env, quorum(ledger.copies));
    let testimony = |answers: &Answers| Testimony::for_ledger(ledger, answers);
    let survey = |enough| {
        let servers = client.roster().keys().cloned().collect();
        client.survey_until(GetReplicaStatus::of(log), servers, enough, |it| testimony(it).is_some())
    };
    let first = survey(needed).await;
    let with_witness = async {
        let (mut answers, mut retries) = (first.clone(), retries());
        loop {
            if let Some(testimony) = testimony(&answers)
                && testimony.holds(client).await
            {
                return Heard { answers, has_witness: true };
            }
            retries.wait(env).await;
            answers = survey(usize::MAX).await;
        }
    };
    let without = async {
        if testimony(&first).is_some() {
            env.sleep(WITNESS_HEAD_START).await;
        }
        await_enough_servers(client, log, Some(ledger), &Roster::default(), first.clone(), waiting).await
    };
    tokio::select! {
        biased;
        heard = with_witness => Ok(heard),
        answers = without => Ok(Heard { answers: answers?, has_witness: false }),
    }
}

/// Returns once the registry cannot have lost a later owner's takeover. That is so if it has not been restarted since some
/// time in this owner's `tenure`, or else if enough servers answer, and none has heard of a later owner.
///
/// It comes both before the write that follows `open` with a new ledger, and after it, since that may wait through a restore.
pub(crate) async fn confirm_ownership(
    client: &LogClient,
    log: LogId,
    epoch: OwnerEpoch,
    open: Option<&Ledger>,
    tenure: impl Fn() -> Testimony,
    waiting: impl Fn(Wait),
) -> Result<(), Stopped> {
    let Testimony { incarnations, roster, .. } = tenure();
    // While etcd's leader is frozen, no member answers this for seconds, though a later call would succeed.
    let lasts =
        || client.env.timeout(client.settings.rpc_timeout, client.registry.is_still_in_any(&incarnations));
    if client.settings.believe_after.is_some() || lasts().await == Some(true) {
        return Ok(());
    }
    let with_witness = async {
        let mut retries = retries();
        while !tenure().holds(client).await {
            retries.wait(&client.env).await;
        }
    };
    let answers = tokio::select! {
        biased;
        () = with_witness => return Ok(()),
        answers = await_enough_servers(client, log, open, &roster, Answers::new(), waiting) => answers?,
    };
    match answers.values().map(|holdings| holdings.fence).max().filter(|fence| *fence > epoch) {
        Some(later) => Err(Stopped::Superseded(later)),
        None => Ok(client.witnesses.marks.require_current(&client.registry).await?),
    }
}

/// Whether every server that has been `heard` has kept running since the log was known not to have gone on: since the
/// `open` ledger's owner last said so, or since this owner had the `earlier` roster.
fn all_remember(heard: &Answers, roster: &Roster, earlier: &Roster, open: Option<&Ledger>) -> bool {
    let members = open.map_or(&[][..], |open| &open.members);
    let has_kept_running = |(server, now): (&NodeName, &ReplicaStatus)| {
        members.iter().any(|it| it.identity == now.identity)
            || earlier.get(server).is_some_and(|it| it.identity == now.identity)
    };
    // Boots that both this registry and a lost ledger's word name are from before the two parted.
    let names_roster = |word: &StillOpen| {
        open.is_some_and(|open| open.number <= word.ledger) && word.boots == Some(boots_of(roster))
    };
    heard.iter().all(has_kept_running)
        || heard.values().flat_map(|it| &it.recency.still_open).any(names_roster)
}

/// Returns once one of any quorum has been heard that would remember a later ledger, or all the silent servers are declared
/// lost since the others last started. A server that knows the registry to be stale does not start, and so stays among them.
/// Gives all that it has `heard`.
///
/// The log may also have gone on with servers that came after the registry's time. Then a quorum of the named ones is
/// silent, or less than a quorum of the ledger's members answers: see the log server's `join`. Servers that are
/// known to have joined `earlier` than any time that can be lost count as members do.
async fn await_enough_servers(
    client: &LogClient,
    log: LogId,
    ledger: Option<&Ledger>,
    earlier: &Roster,
    mut heard: Answers,
    waiting: impl Fn(Wait),
) -> Result<Answers> {
    let registry = &client.registry;
    let has_enough_members = |silent: &[NodeName], heard: &Answers| {
        ledger.is_none_or(|open| {
            let members = open.members.iter().map(|it| &it.server).filter(|it| !silent.contains(it));
            let others = earlier.keys().filter(|it| heard.contains_key(*it));
            BTreeSet::from_iter(members.chain(others)).len() >= quorum(open.copies)
        })
    };
    let (marks, registered) =
        futures::try_join!(Marks::read(registry), registry.ever_registered::<LogServerRecord>())?;
    // A server that was in its first start may have joined in a time that the registry lacks.
    let mut joining = Vec::from_iter(marks.servers().filter(|it| !registered.contains(it)));
    let (mut has_asked_all, mut retries) = (false, retries());
    loop {
        let roster = client.roster();
        let named = BTreeSet::from_iter(roster.keys().chain(&joining));
        let silent = Vec::from_iter(named.into_iter().filter(|it| !heard.contains_key(*it)).cloned());
        // Only a minority of a ledger's disks may fail, but that may be any server's that has restarted.
        let forgetful = usize::from(!all_remember(&heard, &roster, earlier, ledger));
        // A process that has yet to read the list of servers has heard none.
        if silent.len() + forgetful < LEAST_QUORUM
            && has_enough_members(&silent, &heard)
            && !roster.is_empty()
        {
            return Ok(heard);
        }
        if std::mem::replace(&mut has_asked_all, true) {
            let lacks_only_one = silent.len() == 1 && has_enough_members(&silent, &heard);
            let mut awaited = not_declared_lost(registry, silent.clone()).await?;
            // A server that is declared lost may have made a quorum with any that is not. One that has not joined did not.
            joining.retain(|it| awaited.contains(it));
            if forgetful > 0 && awaited.len() < silent.len() {
                let doubted = declared_before_a_start(registry, |it| heard.contains_key(it)).await?;
                let is_doubted = |it: &NodeName| doubted.contains(it) && roster.contains_key(it);
                awaited = silent.into_iter().filter(|it| awaited.contains(it) || is_doubted(it)).collect();
            }
            if awaited.is_empty() && !heard.is_empty() {
                return Ok(heard);
            }
            // Every other server has been asked for a witness, so only a node that reaches that one could do better.
            waiting(if lacks_only_one {
                Wait::Proof(may_have_gone_on(&awaited))
            } else {
                Wait::Witness(awaited)
            });
            retries.wait(&client.env).await;
        }
        heard.extend(client.survey_all(GetReplicaStatus::of(log), usize::MAX).await);
    }
}

/// Entries that servers have in a ledger which the registry lacks.
pub(crate) struct Stray {
    /// The first has them all, and the others some.
    pub servers: Vec<NodeName>,
    pub ledger: LedgerNumber,
    pub entries: Range<Lsn>,
}

/// The entries that follow the `end` of `open` in its owner's later ledgers, in order, if no witness vouches for it.
///
/// Either the registry never took the roll, or it has lost it and they may have been acknowledged. Keeping them is right
/// in both cases, since an owner gives every ledger the same entries. If the log is known to have gone back, none is kept.
pub(crate) fn find_strays(open: &Ledger, mut end: Lsn, Heard { answers, has_witness }: &Heard) -> Vec<Stray> {
    let mut latest = answers.values().filter_map(|holdings| holdings.latest);
    if *has_witness || latest.any(|latest| shows_loss(open, end, latest)) {
        return Vec::new();
    }
    let runs = answers.iter().flat_map(|(server, it)| it.held.iter().map(move |run| (server, run)));
    let later = runs.filter(|(_, (ledger, _))| *ledger > open.number);
    let next = || {
        let mut holders = Vec::from_iter(later.clone().filter(|(_, (_, run))| run.contains(&end)));
        holders.sort_by_key(|(_, (_, run))| std::cmp::Reverse(run.end));
        let (_, (ledger, run)) = *holders.first()?;
        let servers = holders.iter().filter(|(_, (of, _))| of == ledger).map(|(server, _)| (*server).clone());
        let entries = std::mem::replace(&mut end, run.end)..run.end;
        Some(Stray { servers: servers.collect(), ledger: *ledger, entries })
    };
    std::iter::from_fn(next).collect()
}

/// An owner's first ledger is in the registry before it has any entry. A roll that the registry never took leaves a later
/// ledger, but all that it acknowledged is also in `open`.
fn shows_loss(open: &Ledger, end: Lsn, (ledger, acknowledged): (LedgerNumber, Lsn)) -> bool {
    ledger.owner() > open.number.owner() || (ledger > open.number && acknowledged > end)
}

/// Says so if a server has a ledger which [shows](shows_loss) that the log went on after `open`, or any if none is open.
///
/// The ledger of an owner after `epoch` shows only that this one has been superseded.
pub(crate) fn find_lost_ledger<'a>(
    open: Option<&Ledger>,
    end: Lsn,
    epoch: OwnerEpoch,
    answers: impl IntoIterator<Item = (&'a NodeName, &'a ReplicaStatus)>,
) -> Option<String> {
    answers.into_iter().find_map(|(server, holdings)| {
        let (ledger, acknowledged) = holdings.latest?;
        (ledger.owner() <= epoch && open.is_none_or(|open| shows_loss(open, end, (ledger, acknowledged))))
            .then(|| format!("log server {server} has entries in ledger {ledger}, which the registry lacks"))
    })
}
