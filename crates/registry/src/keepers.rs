//! Where the keepers are found, and which log servers should be keepers.
//!
//! The registry only publishes the set. The keepers choose it themselves, and an old one takes nothing from owners.
//! The exception is a first set, which is written here before anyone can use it.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::topology::interleave_zones;
use anabranch_model::{BootId, ClusterId, NodeName, Result};
use anabranch_wire::calls::keepers::{GetKeeperStatus, KeeperSet, KeptLog, SetNumber};
use anabranch_wire::rpc::Peer;

use crate::records::{LogRecord, LogServerRecord};
use crate::{Record, Registry, Swap, migration};

/// Five outlast a zone, or two machines. An even number outlasts no more than the next lower, so there are never four.
pub const MOST_KEEPERS: usize = 5;
const FEW_KEEPERS: usize = 3;

impl Record for KeeperSet {
    const FOLDER: &str = "keepers/";
    /// `init` writes the first set before it knows whether its cluster will be the one.
    type Key = ClusterId;
}

impl Registry {
    /// Writes `set`, unless the registry has it or a later one. Waits for the registry for as long as it takes.
    pub async fn publish_keepers(&self, cluster: ClusterId, set: &KeeperSet) -> Result<()> {
        let mut found = self.get_patiently::<KeeperSet>(&cluster).await?;
        while found.as_ref().is_none_or(|it| it.value.number < set.number) {
            match self.swap(&cluster, found.map(|it| it.revision), set).await? {
                Swap::Written(_) => break,
                Swap::Conflict(other) => found = other,
            }
        }
        Ok(())
    }

    /// Gives a stopped cluster of an earlier release its first set. That has every log server, and counts none. So each must
    /// accept this registry, or be declared lost, before any keepers serve: an old copy of it could start a second history.
    pub async fn found_keepers_among_all(&self, cluster: ClusterId) -> Result<()> {
        let servers = self.list_patiently::<LogServerRecord>().await?.entries;
        let members = servers.into_iter().map(|(_, it)| (it.value.name, BootId(0))).collect();
        let (first, found) = (
            KeeperSet { number: SetNumber::default(), members },
            self.get_patiently::<KeeperSet>(&cluster).await?,
        );
        // An earlier try may have been followed by more time on the old release, with other servers.
        if found.as_ref().is_none_or(|it| it.value.number == first.number) {
            self.swap(&cluster, found.map(|it| it.revision), &first).await?;
        }
        Ok(())
    }

    /// As keepers hold it.
    pub fn to_kept(&self, record: &LogRecord) -> Result<KeptLog> {
        let (version, record) = (record.version, migration::encode(self.env.level(), record)?);
        Ok(KeptLog { claim: version.claim, version, record })
    }
}

impl LogRecord {
    pub fn from_kept(kept: &KeptLog) -> Result<Option<Self>> {
        (!kept.record.is_empty()).then(|| migration::decode(&kept.record)).transpose()
    }
}

/// What a log server is worth as a keeper. Those who choose keepers, wait for them or count on them all go by this.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fitness {
    /// It is fit, and would serve owners as a member of the set.
    Counts,
    /// It has just synced a keeper's write. It is no member, has restarted, or is in the middle of a change.
    Fit,
    /// It runs, but its disk is full, hangs or has lost files.
    Stuck,
    Silent,
}

impl Fitness {
    /// Has the server's keeper write to its disk. Checks that come together share that write.
    pub async fn check(server: &NodeName, peer: &Peer, set: &KeeperSet) -> Self {
        match peer.call(&GetKeeperStatus::CheckingDisk).await {
            Ok(Some(status)) if status.counts(server, set) => Self::Counts,
            Ok(Some(_)) => Self::Fit,
            Ok(None) => Self::Stuck,
            Err(_) => Self::Silent,
        }
    }

    pub fn is_fit(self) -> bool {
        matches!(self, Self::Counts | Self::Fit)
    }
}

/// The best keepers among `servers`. They are on different machines, and no zone has most of them if that can be helped.
/// The `present` ones stay where they can, and one that is draining is taken only for want of three.
/// Of just two zones, the first by name has most.
///
/// New ones lie far apart in the ring from which a ledger takes neighbours, so that losing a ledger loses few of them.
pub fn choose_keepers<'a>(
    servers: impl IntoIterator<Item = &'a LogServerRecord>,
    present: &KeeperSet,
) -> BTreeMap<NodeName, BootId> {
    let mut servers = Vec::from_iter(servers);
    let staying = BTreeSet::from_iter(servers.iter().filter(|it| !it.draining).map(|it| &it.machine)).len();
    servers.retain(|it| !it.draining || staying < FEW_KEEPERS);
    servers.sort_by_key(|it| (&it.machine, &it.name));
    let ring = interleave_zones(servers, |it| it.zone.clone());
    let [most, few] = [MOST_KEEPERS, FEW_KEEPERS].map(|size| spread(&ring, size, present));
    let is_better = most.len() == MOST_KEEPERS && (outlasts_any_zone(&most) || !outlasts_any_zone(&few));
    (if is_better { most } else { few }).into_iter().map(|it| (it.name.clone(), it.identity.boot)).collect()
}

fn spread<'a>(ring: &[&'a LogServerRecord], size: usize, present: &KeeperSet) -> Vec<&'a LogServerRecord> {
    let mut taken = Vec::<&LogServerRecord>::new();
    let has_two_zones = BTreeSet::from_iter(ring.iter().map(|it| &it.zone)).len() == 2;
    for place in (0..size).map(|it| (it * ring.len()).div_ceil(size)) {
        let onward = ring[place..].iter().chain(&ring[..place]);
        let free = onward.filter(|it| taken.iter().all(|other| other.machine != it.machine));
        let best = free.min_by_key(|it| {
            let zone = it.zone.as_ref().filter(|_| has_two_zones);
            (it.draining, in_zone_of(it, &taken), zone, !present.members.contains_key(&it.name))
        });
        taken.extend(best.copied());
    }
    taken
}

/// A machine that names no zone is as good as one in a zone of its own.
fn in_zone_of(server: &LogServerRecord, others: &[&LogServerRecord]) -> usize {
    others.iter().filter(|other| server.zone.is_some() && other.zone == server.zone).count()
}

fn outlasts_any_zone(keepers: &[&LogServerRecord]) -> bool {
    keepers.iter().all(|it| 2 * in_zone_of(it, keepers) < keepers.len())
}

#[cfg(test)]
mod tests {
    use anabranch_model::Lineage;
    use anabranch_wire::calls::log_server::Identity;

    use super::*;

    /// A word is a zone's letter or `x` for none, and a machine's digit. `*` marks a keeper, and `-` a server that drains.
    fn chosen(words: &str) -> String {
        let name = |word: &str| word.trim_end_matches(['*', '-']).parse::<NodeName>().unwrap();
        let server = |word: &str| LogServerRecord {
            name: name(word),
            machine: word[..2].parse().unwrap(),
            zone: Some(&word[..1]).filter(|it| *it != "x").map(|it| it.parse().unwrap()),
            address: "a:1".parse().unwrap(),
            identity: Identity { boot: BootId(1), lineage: Lineage(1) },
            folder: 1,
            draining: word.contains('-'),
        };
        let members =
            words.split(' ').filter(|it| it.contains('*')).map(|it| (name(it), BootId(1))).collect();
        let servers = Vec::from_iter(words.split(' ').map(server));
        let chosen = choose_keepers(&servers, &KeeperSet { members, ..KeeperSet::default() });
        Vec::from_iter(chosen.keys().map(NodeName::as_str)).join(" ")
    }

    #[test]
    fn keepers_are_spread_over_machines_zones_and_the_ring_and_stay_where_they_can() {
        for (servers, expected) in [
            ("x1", "x1"),
            ("x1 x1b x2", "x1 x2"),
            ("x1 x2 x3 x4", "x1 x3 x4"),
            ("x0 x1 x2 x3 x4 x5 x6 x7 x8 x9", "x0 x2 x4 x6 x8"),
            ("x1* x2* x3* x4* x5* x6 x7", "x1 x2 x3 x4 x5"),
            ("a1 a2 a3 b1 c1", "a1 b1 c1"),
            ("a1* a2* a3* b1* b2* c1 c2", "a1 a3 b1 b2 c2"),
            ("a1* a2* a3 b1* b2* b3*", "a1 a2 a3 b2 b3"),
            ("x1*- x2* x3* x4", "x2 x3 x4"),
            ("x1*- x2*- x3* x4-", "x1 x2 x3"),
            ("x1* x2* x3-", "x1 x2 x3"),
        ] {
            assert_eq!(chosen(servers), expected, "{servers}");
        }
    }
}
