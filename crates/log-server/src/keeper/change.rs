//! Replaces a set of keepers, by one round of Paxos among its members.
//!
//! The second phase seals each member that takes it, and collects its records. Those go to the successor. So a keeper that has
//! restarted catches up in the same way as a new one, and counts once a set names its boot.
//!
//! A member whose disk is stuck has forgotten nothing, so it can vote from memory. That shows what has been, as any vote does. But it
//! may forget that vote, so most members must store theirs.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::{BootId, NodeName};
use anabranch_wire::calls::keepers::{
    Ballot, ChangeKeepers, InstallKeepers, KeeperSet, KeptLogs, SetNumber, Vote, VoteFromMemory,
};
use anabranch_wire::rpc::Peer;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

/// Whether one of those that have `answered`, in these boots, must remember all that most members have stored.
///
/// One that has restarted may have an old disk, and nothing tells that from its right one. So unless most have kept running,
/// every member must answer, or have been declared `lost`. Only a minority of the disks may fail.
fn remember_all<'a>(
    set: &KeeperSet,
    answered: impl IntoIterator<Item = (&'a NodeName, BootId)>,
    lost: &BTreeSet<NodeName>,
) -> bool {
    let answered = BTreeMap::from_iter(answered);
    let kept_running = answered.iter().filter(|(server, boot)| set.names(server, **boot)).count();
    let is_heard = |server: &NodeName| answered.contains_key(server) || lost.contains(server);
    kept_running >= set.majority() || (!answered.is_empty() && set.members.keys().all(is_heard))
}

/// Whether a phase may end with these votes, of which some are `stored` and the others only `remembered`.
pub fn is_quorum(
    set: &KeeperSet,
    stored: &BTreeMap<&NodeName, BootId>,
    remembered: &BTreeMap<&NodeName, BootId>,
    lost: &BTreeSet<NodeName>,
) -> bool {
    let remembered = remembered.iter().filter(|_| stored.len() >= set.majority());
    remember_all(set, stored.iter().chain(remembered).map(|(server, boot)| (*server, *boot)), lost)
}

pub struct Change<'a> {
    pub set: &'a KeeperSet,
    /// The members that have just answered.
    pub peers: Vec<(NodeName, Peer)>,
    /// Those that are to vote from memory.
    pub stuck: Vec<(NodeName, Peer)>,
    pub lost: &'a BTreeSet<NodeName>,
    pub ballot: Ballot,
}

impl Change<'_> {
    /// Gives the successor that has been chosen, which has other `members` if an earlier try got far enough.
    pub async fn run(&self, members: BTreeMap<NodeName, BootId>) -> Option<InstallKeepers> {
        let promises = self.collect_votes(None).await?;
        let number = SetNumber { changes: self.set.number.changes + 1, ..self.set.number };
        let accepted = promises.into_iter().filter_map(|it| it.accepted).max_by_key(|(ballot, _)| *ballot);
        let set = accepted.map_or(KeeperSet { number, members }, |(_, set)| set);
        let mut logs = KeptLogs::new();
        for (log, kept) in self.collect_votes(Some(set.clone())).await?.into_iter().flat_map(|it| it.logs) {
            logs.entry(log).or_default().merge(kept);
        }
        Some(InstallKeepers { set, logs })
    }

    async fn collect_votes(&self, successor: Option<KeeperSet>) -> Option<Vec<Vote>> {
        let request = &ChangeKeepers { set: self.set.number, ballot: self.ballot, successor };
        let peers = self.peers.iter().map(|it| (it, true)).chain(self.stuck.iter().map(|it| (it, false)));
        let mut calls = FuturesUnordered::from_iter(peers.map(|((server, peer), is_stored)| async move {
            let vote = match is_stored {
                true => peer.call(request).await,
                false => peer.call(&VoteFromMemory(request.clone())).await,
            };
            (server, is_stored, vote.ok().flatten())
        }));
        let (mut votes, mut stored, mut remembered) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
        while !is_quorum(self.set, &stored, &remembered, self.lost) {
            let (server, is_stored, Some(vote)) = calls.next().await? else { continue };
            if is_stored { &mut stored } else { &mut remembered }.insert(server, vote.boot);
            votes.push(vote);
        }
        Some(votes)
    }
}

#[test]
fn votes_from_memory_count_only_beside_a_majority_that_is_stored() {
    let [a, b, c] = ["a", "b", "c"].map(|it| it.parse::<NodeName>().unwrap());
    let set =
        KeeperSet { members: [&a, &b, &c].map(|it| (it.clone(), BootId(1))).into(), ..KeeperSet::default() };
    let suffice = |stored: &[(&NodeName, BootId)], remembered: &[(&NodeName, BootId)]| {
        is_quorum(
            &set,
            &stored.iter().copied().collect(),
            &remembered.iter().copied().collect(),
            &BTreeSet::new(),
        )
    };
    let (running, restarted, stuck) = ((&a, BootId(1)), (&b, BootId(2)), (&c, BootId(1)));
    assert!(suffice(&[running, restarted], &[stuck]));
    assert!(!suffice(&[running, restarted], &[]) && !suffice(&[running], &[stuck]));
}
