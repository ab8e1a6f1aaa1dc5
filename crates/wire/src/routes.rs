//! Which host owns each container, and the short form in which a datagram tells what has changed.

use std::collections::BTreeMap;

use anabranch_model::{Address, BootId, Checksum, ContainerId, Timestamp, codec};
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
    /// [`Routes::digest`] of the result. A host that has skipped a version may not know all that changed in it.
    pub digest: u32,
}

impl Routes {
    pub fn by_host(&self) -> BTreeMap<Address, HostRoute> {
        let entries = self.hosts.iter().cloned().enumerate().map(|(index, (host, containers))| {
            (host, HostRoute { containers, boot: self.boots.get(index).copied() })
        });
        entries.collect()
    }

    /// It does not depend on the order of the hosts.
    pub fn digest(&self) -> u32 {
        Checksum::of(&codec::encode(&self.by_host())).0
    }

    /// Returns the routes of `version`, unless the changes are not enough to get there from these.
    pub fn with_changes(&self, version: u64, changes: RouteChanges) -> Option<Self> {
        let RouteChanges { hosts: changed, oldest_master_key, digest } = changes;
        let mut hosts = self.by_host();
        for (host, route) in changed {
            match route {
                Some(route) => hosts.insert(host, route),
                None => hosts.remove(&host),
            };
        }
        let boots = hosts.values().filter_map(|route| route.boot).collect();
        let hosts = hosts.into_iter().map(|(host, route)| (host, route.containers)).collect();
        Some(Self { version, hosts, stamp: self.stamp, boots, oldest_master_key })
            .filter(|it| it.digest() == digest)
    }
}
