//! Replaces a set of keepers, by one round of Paxos among its members.
//!
//! The second phase seals each member that takes it, and collects its records. Those go to the successor. So a keeper that has
//! restarted catches up in the same way as a new one, and counts once a set names its boot.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::{BootId, NodeName};
use anabranch_wire::calls::keepers::{
    Ballot, ChangeKeepers, InstallKeepers, KeeperSet, KeptLogs, SetNumber, Vote,
};
use anabranch_wire::rpc::Peer;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

/// Whether one of those that have `answered`, in these boots, must remember all that most members have stored.
///
/// One that has restarted may have an old disk, and nothing tells that from its right one. So unless most have kept running,
/// every member must answer, or have been declared `lost`. Only a minority of the disks may fail.
pub fn remember_all<'a>(
    set: &KeeperSet,
    answered: impl IntoIterator<Item = (&'a NodeName, BootId)>,
    lost: &BTreeSet<NodeName>,
) -> bool {
    let answered = BTreeMap::from_iter(answered);
    let kept_running = answered.iter().filter(|(server, boot)| set.names(server, **boot)).count();
    let is_heard = |server: &NodeName| answered.contains_key(server) || lost.contains(server);
    kept_running >= set.majority() || (!answered.is_empty() && set.members.keys().all(is_heard))
}

pub struct Change<'a> {
    pub set: &'a KeeperSet,
    /// The members that have just answered.
    pub peers: Vec<(NodeName, Peer)>,
    pub lost: &'a BTreeSet<NodeName>,
    pub ballot: Ballot,
}

impl Change<'_> {
    /// Gives the successor that has been chosen, which has other `members` if an earlier try got far enough.
    pub async fn run(&self, members: BTreeMap<NodeName, BootId>) -> Option<InstallKeepers> {
        let promises = self.collect_votes(None).await?;
        let number = SetNumber { changes: self.set.number.changes + 1, ..self.set.number };
        let accepted = promises.into_values().filter_map(|it| it.accepted).max_by_key(|(ballot, _)| *ballot);
        let set = accepted.map_or(KeeperSet { number, members }, |(_, set)| set);
        let mut logs = KeptLogs::new();
        for (log, kept) in self.collect_votes(Some(set.clone())).await?.into_values().flat_map(|it| it.logs) {
            logs.entry(log).or_default().merge(kept);
        }
        Some(InstallKeepers { set, logs })
    }

    async fn collect_votes(&self, successor: Option<KeeperSet>) -> Option<BTreeMap<NodeName, Vote>> {
        let request = &ChangeKeepers { set: self.set.number, ballot: self.ballot, successor };
        let calls = self.peers.iter().map(|(server, peer)| async move { (server, peer.call(request).await) });
        let (mut calls, mut votes) = (FuturesUnordered::from_iter(calls), BTreeMap::<_, Vote>::new());
        while !remember_all(self.set, votes.iter().map(|(server, it)| (server, it.boot)), self.lost)
            && let Some((server, vote)) = calls.next().await
        {
            votes.extend(vote.ok().flatten().map(|vote| (server.clone(), vote)));
        }
        remember_all(self.set, votes.iter().map(|(server, it)| (server, it.boot)), self.lost).then_some(votes)
    }
}
