//! Which host owns each container, and the short form in which a datagram tells what has changed.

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
}

/// All that the routes say of one host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostRoute {
    pub containers: Vec<ContainerId>,
    pub boot: Option<BootId>,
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
}

/// Routes that are kept up to date by changes. That costs little however many hosts there are, which matters where
/// thousands of clients share a machine and all hear of a move at once.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RouteMap {
    hosts: BTreeMap<Address, HostRoute>,
    /// The sum of the hosts' checksums.
    digest: u32,
}

impl RouteMap {
    pub fn hosts(&self) -> &BTreeMap<Address, HostRoute> {
        &self.hosts
    }

    pub fn digest(&self) -> u32 {
        self.digest
    }

    pub fn changes_to(&self, routes: &Routes) -> RouteChanges {
        let mut hosts = BTreeMap::from_iter(self.hosts.keys().map(|host| (host.clone(), None)));
        for (index, (host, containers)) in routes.hosts.iter().cloned().enumerate() {
            hosts.insert(host, Some(HostRoute { containers, boot: routes.boots.get(index).copied() }));
        }
        let hosts =
            Vec::from_iter(hosts.into_iter().filter(|(host, route)| self.hosts.get(host) != route.as_ref()));
        RouteChanges {
            digest: self.digest_with(&hosts),
            hosts,
            oldest_master_key: routes.oldest_master_key,
            level: routes.level,
        }
    }

    /// Whether these changes are all that lie between this map and their sender's.
    pub fn is_completed_by(&self, changes: &RouteChanges) -> bool {
        self.digest_with(&changes.hosts) == changes.digest
    }

    pub fn apply(&mut self, changes: &RouteChanges) {
        for (host, route) in &changes.hosts {
            match route {
                Some(route) => self.hosts.insert(host.clone(), route.clone()),
                None => self.hosts.remove(host),
            };
        }
        self.digest = changes.digest;
    }

    fn digest_with(&self, changed: &[(Address, Option<HostRoute>)]) -> u32 {
        changed.iter().fold(self.digest, |digest, (host, route)| {
            let checksum =
                |route: Option<_>| route.map_or(0, |it| Checksum::of(&codec::encode(&(host, it))).0);
            digest.wrapping_sub(checksum(self.hosts.get(host))).wrapping_add(checksum(route.as_ref()))
        })
    }
}
