//! Finds every log server that may hold an acknowledged entry, and judges its disk.
//!
//! An acknowledged entry is on at least two machines. So nothing is missing if every server answers or is named as lost, and
//! those that are lost or doubted are all on one machine.
//!
//! | a disk is doubted if | which is shown by |
//! | --- | --- |
//! | it is damaged | its own recovery |
//! | it is an old copy | its server's mark in the latest roster |
//! | it may be one | its total of marks, which is far behind, while no roster is late enough to tell |

use std::collections::{BTreeMap, BTreeSet};

use anabranch_ledger::LogClient;
use anabranch_ledger::rebuild::Holdings;
use anabranch_model::{ClusterId, Error, NodeName, Result};
use anabranch_registry::Registry;
use anabranch_registry::rebuild::{Orphan, RebuildPlan, Roster};
use anabranch_registry::records::{JournalMark, LogServerRecord};
use futures::future::try_join_all;

use crate::tuning::{SKIPPED_MARKS, UNSEEN_MARKS_PER_SERVER};
use crate::{Rebuild, joined, refusal};

/// A server that answers.
#[derive(Clone)]
pub struct Disk {
    pub orphan: Orphan,
    /// It has no members if the disk has none.
    pub roster: Roster,
}

pub struct Census {
    pub disks: Vec<Disk>,
    /// Every server on the rosters, as it last ran. One that never finished joining has no record.
    pub members: BTreeMap<NodeName, Option<LogServerRecord>>,
    /// Why each of these may lack an entry that it has acknowledged.
    pub doubts: BTreeMap<NodeName, &'static str>,
}

/// Of the log servers that wait for a rebuild.
pub async fn find_cluster(registry: &Registry) -> Result<ClusterId> {
    if let Some(plan) = RebuildPlan::find(registry).await? {
        return Ok(plan.cluster);
    }
    let orphans = registry.list::<Orphan>().await?.entries;
    let by_cluster = BTreeMap::from_iter(orphans.iter().map(|(name, it)| (it.value.cluster, name)));
    match Vec::from_iter(by_cluster)[..] {
        [] => Err(Error::Unavailable(
            "no log server with a cluster's data has reached this registry. Restart them with this --registry".into(),
        )),
        [(cluster, _)] => Ok(cluster),
        ref all => Err(refusal(format!(
            "log servers of several clusters have reached this registry: {}. Stop the strangers, and empty it again",
            joined(all.iter().map(|(cluster, server)| format!("{server} belongs to {cluster}")), ", ")
        ))),
    }
}

impl Census {
    /// Also gives a client of the servers that count, and what they hold.
    pub async fn take(rebuild: &Rebuild<'_>, logs: &LogClient) -> Result<(Self, LogClient, Holdings)> {
        let registry = rebuild.registry;
        find_cluster(registry).await?;
        let orphans =
            Vec::from_iter(registry.list::<Orphan>().await?.entries.into_iter().map(|(_, it)| it.value));
        let mut holdings = logs.with_servers(orphans.iter().map(|it| it.record.clone())).list_ledgers().await;
        let with_roster = async |orphan: Orphan| {
            let roster = registry.get::<Roster>(&orphan.record.name).await?;
            Ok::<_, Error>(Disk { orphan, roster: roster.map(|it| it.value).unwrap_or_default() })
        };
        let answering = orphans.into_iter().filter(|it| holdings.contains_key(&it.record.name));
        let census = Self::of(try_join_all(answering.map(with_roster)).await?, &rebuild.lost)?;
        holdings.retain(|server, _| census.disks.iter().any(|it| it.name() == server));
        let logs = logs.with_servers(census.disks.iter().map(|it| it.orphan.record.clone()));
        Ok((census, logs, holdings))
    }

    fn of(mut disks: Vec<Disk>, lost: &BTreeSet<NodeName>) -> Result<Self> {
        disks.sort_by_key(|it| it.roster.age());
        let Some(latest) = disks.iter().rfind(|it| !it.roster.members.is_empty()).map(|it| it.roster.clone())
        else {
            return Err(Error::Unavailable("no log server answers that has the list of the others".into()));
        };
        let mark_of = |disk: &Disk| latest.members.get(disk.name()).and_then(|it| it.mark);
        // An earlier rebuild may have ended the logs without such a disk, so its entries could be taken for later ones.
        let is_given_up = |it: &mut Disk| {
            it.roster.generation.number < latest.generation.number
                && mark_of(it).is_none_or(|mark| !it.has_run_as(&mark))
        };
        let given_up = BTreeSet::from_iter(disks.extract_if(.., is_given_up).map(|it| it.name().clone()));

        let members = members_of(&disks);
        let absent = Vec::from_iter(members.keys().filter(|name| disks.iter().all(|it| it.name() != *name)));
        let awaited = Vec::from_iter(absent.iter().filter(|it| !lost.contains(it)));
        if !awaited.is_empty() {
            let describe = |it: &NodeName| match given_up.contains(it) {
                true => format!("{it} (which has a disk from before the last rebuild)"),
                false => it.to_string(),
            };
            return Err(Error::Unavailable(format!(
                "these log servers have not answered with their disks: {}. Restart them with this --registry, or name any \
                 that is gone for good with --lost",
                joined(awaited.iter().map(|it| describe(it)), ", ")
            )));
        }
        let mut doubts = BTreeMap::from_iter(absent.into_iter().map(|it| (it.clone(), "is lost")));
        let unseen = UNSEEN_MARKS_PER_SERVER * members.len() as u64;
        let is_behind = |total: u64| {
            // A rebuild skips marks, and one that was interrupted has told only some disks so.
            let mut leads = disks.iter().map(|it| it.total().saturating_sub(total));
            leads.any(|lead| (unseen + 1..SKIPPED_MARKS).contains(&lead))
        };
        for disk in &disks {
            let doubt = match mark_of(disk) {
                _ if disk.orphan.is_damaged => "has a damaged disk",
                Some(mark) if disk.is_older_than(&mark) => "has an old copy of its disk",
                _ if is_behind(disk.total()) && is_behind(latest.total) => {
                    "has been out of touch, or has an old copy of its disk"
                }
                _ => continue,
            };
            doubts.insert(disk.name().clone(), doubt);
        }
        Ok(Self { disks, members, doubts })
    }

    /// Servers that fail together held at most one copy of any entry. One whose machine is unknown counts by itself.
    pub fn machines_of<'a>(&self, servers: impl IntoIterator<Item = &'a NodeName>) -> usize {
        let machine =
            |server| self.members.get(server).and_then(Option::as_ref).map(|it| &it.machine).ok_or(server);
        BTreeSet::from_iter(servers.into_iter().map(machine)).len()
    }
}

/// `disks` are in the order of their rosters' ages. A server is left out only if no roster has it after one that has removed it.
fn members_of(disks: &[Disk]) -> BTreeMap<NodeName, Option<LogServerRecord>> {
    let mut members = BTreeMap::<NodeName, Option<LogServerRecord>>::new();
    for equals in disks.chunk_by(|a, b| a.roster.age() == b.roster.age()) {
        for (name, entry) in equals.iter().flat_map(|it| &it.roster.members) {
            let known = members.entry(name.clone()).or_default();
            *known = entry.record.clone().or(known.take());
        }
        members.retain(|name, _| equals.iter().all(|it| !it.roster.removed.contains(name)));
    }
    members
}

impl Disk {
    pub fn name(&self) -> &NodeName {
        &self.orphan.record.name
    }

    /// The highest sum of all marks' numbers that it has seen.
    pub fn total(&self) -> u64 {
        self.orphan.confirmed.total.max(self.roster.total)
    }

    fn has_run_as(&self, mark: &JournalMark) -> bool {
        self.orphan.boots.contains(&mark.identity.boot)
    }

    /// A disk that has begun another lineage since has lost something too.
    fn is_older_than(&self, mark: &JournalMark) -> bool {
        let is_unbroken =
            self.has_run_as(mark) && self.orphan.record.identity.lineage == mark.identity.lineage;
        !is_unbroken || self.orphan.position < mark.position
    }
}

#[cfg(test)]
mod tests;
