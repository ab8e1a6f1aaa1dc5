//! Which host owns each container, and the short form in which a datagram tells what has changed.
//!
//! The routes also name each container's *stand-in*, the host that is to take it over if its own fails. So the loss of any
//! number of hosts can be told with one bit for each container.

use std::borrow::Cow;
use std::collections::BTreeMap;

use anabranch_model::{Address, BootId, Checksum, ContainerId, Level, Timestamp, codec};
use serde::{Deserialize, Serialize};

use crate::encryption::KeyNumber;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Routes {
    /// Later routes have higher versions.
    pub version: u64,
    /// The hosts that are up, each with its containers.
    pub hosts: Vec<(Address, Vec<ContainerId>)>,
    pub stamp: Timestamp,
    /// In a secure cluster, the boot of each of `hosts`, which an encrypted datagram must name.
    pub boots: Vec<BootId>,
    /// A ticket of an older one is of no more use.
    pub oldest_master_key: KeyNumber,
    /// It says which version of datagrams every host takes.
    pub level: Level,
    /// For each of `hosts`.
    pub hints: Vec<FailoverHints>,
}

/// What prepares a client for a failure. Nothing that is stored depends on it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailoverHints {
    /// Hosts of one zone have the same number.
    pub zone: Option<u16>,
    /// In order, and whether or not it owns them now.
    pub stands_in_for: Vec<ContainerId>,
}

/// All that the routes say of one host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostRoute {
    /// In order.
    pub containers: Vec<ContainerId>,
    pub boot: Option<BootId>,
    pub hints: FailoverHints,
}

/// The hosts whose entries have changed since some version of the routes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteChanges {
    /// `None` for one that has left the routes.
    pub hosts: Vec<(Address, Option<HostRoute>)>,
    pub oldest_master_key: KeyNumber,
    pub level: Level,
    /// Of the whole result. A host that has skipped a version may not know all that changed in it.
    pub digest: u32,
    /// The same for the hints, of which the last release's clients know nothing.
    pub hints_digest: u32,
    /// These are at their stand-ins, and a host that this leaves with no container has left the routes. That holds for all
    /// but the `hosts` that are named.
    pub at_stand_ins: ContainerSet,
}

/// One bit for each id, up to the highest in the set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContainerSet(Vec<u8>);

impl ContainerSet {
    fn contains(&self, ContainerId(id): ContainerId) -> bool {
        self.0.get(id as usize / 8).is_some_and(|byte| byte & 1 << (id % 8) != 0)
    }
}

impl FromIterator<ContainerId> for ContainerSet {
    fn from_iter<I: IntoIterator<Item = ContainerId>>(containers: I) -> Self {
        let mut bytes = Vec::new();
        for ContainerId(id) in containers {
            bytes.resize(bytes.len().max(id as usize / 8 + 1), 0);
            bytes[id as usize / 8] |= 1 << (id % 8);
        }
        Self(bytes)
    }
}

/// Routes that are kept up to date by changes. That costs little however many hosts there are, which matters where
/// thousands of clients share a machine and all hear of a move at once.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RouteMap {
    hosts: BTreeMap<Address, HostRoute>,
    /// The sums of the hosts' checksums: see [`RouteChanges::digest`] and [`RouteChanges::hints_digest`].
    digests: [u32; 2],
}

impl RouteMap {
    pub fn hosts(&self) -> &BTreeMap<Address, HostRoute> {
        &self.hosts
    }

    pub fn changes_to(&self, routes: &Routes) -> RouteChanges {
        let mut hosts = BTreeMap::from_iter(self.hosts.keys().map(|host| (host.clone(), None)));
        for (index, (host, containers)) in routes.hosts.iter().cloned().enumerate() {
            let (boot, hints) = (routes.boots.get(index).copied(), routes.hints.get(index).cloned());
            hosts.insert(host, Some(HostRoute { containers, boot, hints: hints.unwrap_or_default() }));
        }
        let hosts =
            Vec::from_iter(hosts.into_iter().filter(|(host, route)| self.hosts.get(host) != route.as_ref()));
        changes(self.digests_with(&hosts), hosts, routes)
    }

    /// The changes that lead to this map, which is that of `routes`, from one that differs only in these `hosts`.
    pub fn changes_of<'a>(&self, hosts: impl Iterator<Item = &'a Address>, routes: &Routes) -> RouteChanges {
        let hosts = hosts.map(|host| (host.clone(), self.hosts.get(host).cloned()));
        changes(self.digests, hosts.collect(), routes)
    }

    /// Leaves out of the changes from `earlier` to this map every host whose entry follows from the containers that are at
    /// their stand-ins, if that makes them shorter.
    pub fn abridge(&self, changes: RouteChanges, earlier: &Self) -> RouteChanges {
        let guests = self.hosts.values().flat_map(|route| {
            route.hints.stands_in_for.iter().copied().filter(|it| route.containers.contains(it))
        });
        let at_stand_ins = ContainerSet::from_iter(guests);
        let mut expected = BTreeMap::from_iter(earlier.failed_over(&at_stand_ins));
        for (host, _) in &changes.hosts {
            expected.entry(host.clone()).or_insert_with(|| earlier.hosts.get(host).cloned());
        }
        let actual = expected.into_iter().filter_map(|(host, expected)| {
            let actual = self.hosts.get(&host);
            (actual != expected.as_ref()).then(|| (host, actual.cloned()))
        });
        let abridged = RouteChanges { hosts: actual.collect(), at_stand_ins, ..changes };
        std::cmp::min_by_key(changes, abridged, codec::encoded_bytes)
    }

    /// The same changes, with every host named whose entry they change here. The other methods take only those.
    pub fn spell_out<'a>(&self, changes: &'a RouteChanges) -> Cow<'a, RouteChanges> {
        if changes.at_stand_ins.0.is_empty() {
            return Cow::Borrowed(changes);
        }
        let named = changes.hosts.iter().cloned();
        let hosts = BTreeMap::from_iter(self.failed_over(&changes.at_stand_ins).chain(named));
        Cow::Owned(RouteChanges {
            hosts: hosts.into_iter().collect(),
            at_stand_ins: ContainerSet::default(),
            ..*changes
        })
    }

    /// Whether these changes are all that lie between this map and their sender's.
    pub fn is_completed_by(&self, changes: &RouteChanges) -> bool {
        self.digests_with(&changes.hosts) == [changes.digest, changes.hints_digest]
    }

    pub fn apply(&mut self, changes: &RouteChanges) {
        for (host, route) in &changes.hosts {
            match route {
                Some(route) => self.hosts.insert(host.clone(), route.clone()),
                None => self.hosts.remove(host),
            };
        }
        self.digests = [changes.digest, changes.hints_digest];
    }

    /// Whether the loss of `host`'s zone would leave `other`. `None` unless the routes list several zones.
    pub fn are_in_different_zones(&self, host: &Address, other: &Address) -> Option<bool> {
        let zone = |host| self.hosts.get(host)?.hints.zone;
        let own = zone(host)?;
        let has_others = || self.hosts.values().any(|it| it.hints.zone.is_some_and(|zone| zone != own));
        Some(own != zone(other)?).filter(|&are_apart| are_apart || has_others())
    }

    /// The entries that change when these containers go to their stand-ins.
    fn failed_over(&self, moved: &ContainerSet) -> impl Iterator<Item = (Address, Option<HostRoute>)> {
        self.hosts.iter().filter_map(|(host, route)| {
            let kept = route.containers.iter().filter(|&&it| !moved.contains(it));
            let gained = route.hints.stands_in_for.iter().filter(|&&it| moved.contains(it));
            let mut containers = Vec::from_iter(kept.chain(gained).copied());
            containers.sort_unstable();
            (containers != route.containers).then(|| {
                (host.clone(), (!containers.is_empty()).then(|| HostRoute { containers, ..route.clone() }))
            })
        })
    }

    fn digests_with(&self, changed: &[(Address, Option<HostRoute>)]) -> [u32; 2] {
        changed.iter().fold(self.digests, |digests, (host, route)| {
            let [before, after] = [self.hosts.get(host), route.as_ref()].map(|it| checksums(host, it));
            [0, 1].map(|it| digests[it].wrapping_sub(before[it]).wrapping_add(after[it]))
        })
    }
}

fn changes(
    [digest, hints_digest]: [u32; 2],
    hosts: Vec<(Address, Option<HostRoute>)>,
    &Routes { oldest_master_key, level, .. }: &Routes,
) -> RouteChanges {
    RouteChanges {
        hosts,
        oldest_master_key,
        level,
        digest,
        hints_digest,
        at_stand_ins: ContainerSet::default(),
    }
}

fn checksums(host: &Address, route: Option<&HostRoute>) -> [u32; 2] {
    let Some(HostRoute { containers, boot, hints }) = route else { return [0; 2] };
    [codec::encode(&(host, containers, boot)), codec::encode(&(host, hints))].map(|it| Checksum::of(&it).0)
}
