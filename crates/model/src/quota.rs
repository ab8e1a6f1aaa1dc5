//! How much one client may make the cluster hold, so that no client can use up what all share.
//!
//! A quota bounds what is taken from now on. Lowering one takes nothing away from a client that is over it.

use std::collections::BTreeMap;

use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};
use strum::{Display, EnumIter, EnumString};

use crate::{ClientId, ClientName, Error, Result};

/// Something that the cluster holds for a client.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Display, EnumIter, EnumString,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Resource {
    Connections,
    /// Those under way, followers included.
    HttpRequests,
    /// Reads and followers.
    HttpReaders,
    /// Of requests that have not been answered.
    HttpBodyBytes,

    Streams,
    /// In its streams' latest epochs, or planned for their next.
    Segments,
    Groups,
    /// Of its groups.
    Members,
    /// Its streams with the segments that have not been forgotten and their retention cuts, and its groups with their positions.
    MetadataBytes,
    OpenTransactions,
    /// Participants, receipts, remembered outcomes, and cuts under way.
    TransactionBytes,
    /// How long one transaction may stay open, renewals included.
    TransactionSeconds,
    /// The longest timeout that a member of a group may have.
    MemberTimeoutSeconds,
    /// Calls that the controller has not yet answered, and their replies.
    WaitingCallBytes,

    NamedWriters,
    /// Beyond its quota a client loses the marks of its idlest ones, and nothing is refused.
    AnonymousWriters,
    Shadows,
}

/// Where a resource is counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Display)]
#[strum(serialize_all = "lowercase")]
pub enum Scope {
    Cluster,
    Host,
    Container,
}

/// What a request meets when its client is at its quota.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AtQuota {
    /// What the client holds goes away by itself, so the request can be tried again.
    Retry,
    /// Somebody must free something first.
    Refuse,
}

pub struct ResourceInfo {
    pub scope: Scope,
    pub default: u64,
    pub at_quota: AtQuota,
}

impl Resource {
    pub fn info(self) -> ResourceInfo {
        use {AtQuota::*, Scope::*};
        let (scope, default, at_quota) = match self {
            Self::Connections => (Host, 100_000, Retry),
            Self::HttpRequests => (Host, 256, Retry),
            Self::HttpReaders => (Host, 16, Retry),
            Self::HttpBodyBytes => (Host, 16 << 20, Retry),

            Self::Streams => (Cluster, 1_000, Refuse),
            Self::Segments => (Cluster, 50_000, Refuse),
            Self::Groups => (Cluster, 1_000, Refuse),
            Self::Members => (Cluster, 10_000, Retry),
            Self::MetadataBytes => (Cluster, 64 << 20, Refuse),
            Self::OpenTransactions => (Cluster, 20_000, Retry),
            Self::TransactionBytes => (Cluster, 64 << 20, Retry),
            Self::TransactionSeconds => (Cluster, 24 * 3600, Refuse),
            Self::MemberTimeoutSeconds => (Cluster, 3600, Refuse),
            Self::WaitingCallBytes => (Cluster, 32 << 20, Retry),

            Self::NamedWriters => (Container, 100_000, Refuse),
            Self::AnonymousWriters => (Container, 200_000, Retry),
            Self::Shadows => (Container, 1_000_000, Refuse),
        };
        ResourceInfo { scope, default, at_quota }
    }

    /// Whether it adds up to a [`Usage`]. The others are lengths of time, or come and go with each call.
    pub fn is_held(self) -> bool {
        !matches!(
            self,
            Self::TransactionSeconds
                | Self::MemberTimeoutSeconds
                | Self::WaitingCallBytes
                | Self::HttpRequests
                | Self::HttpReaders
                | Self::HttpBodyBytes
        )
    }
}

impl ClientId {
    pub fn of(client: &ClientName) -> Self {
        let hash = digest(&SHA256, client.as_str().as_bytes());
        Self(u64::from_be_bytes(*hash.as_ref().first_chunk().expect("a hash is longer than an id")))
    }
}

/// The limits that an operator has set. Any other resource has its default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quotas(pub BTreeMap<Resource, u64>);

impl Quotas {
    pub fn limit(&self, resource: Resource) -> u64 {
        self.0.get(&resource).copied().unwrap_or_else(|| resource.info().default)
    }

    /// Fails unless a client may hold `total` of the resource.
    pub fn require(&self, resource: Resource, total: u64) -> Result<()> {
        let limit = self.limit(resource);
        (total <= limit).then_some(()).ok_or(Error::OverQuota { resource, limit })
    }
}

/// All the quotas of a cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaTable {
    /// For each client, where it has none of its own.
    pub defaults: Quotas,
    pub clients: BTreeMap<ClientId, Quotas>,
}

impl QuotaTable {
    /// Those in force for one client.
    pub fn of(&self, client: ClientId) -> Quotas {
        let own = self.clients.get(&client).into_iter().flat_map(|own| &own.0);
        Quotas(self.defaults.0.iter().chain(own).map(|(resource, limit)| (*resource, *limit)).collect())
    }

    /// The same as the limit in [`QuotaTable::of`], without allocating.
    pub fn limit(&self, client: ClientId, resource: Resource) -> u64 {
        let own = self.clients.get(&client).and_then(|own| own.0.get(&resource));
        own.copied().unwrap_or_else(|| self.defaults.limit(resource))
    }

    /// Without a `client` it sets the default. Without a `limit` it removes what was set.
    pub fn set(&mut self, client: Option<ClientId>, resource: Resource, limit: Option<u64>) {
        let quotas = client.map_or(&mut self.defaults, |client| self.clients.entry(client).or_default());
        match limit {
            Some(limit) => quotas.0.insert(resource, limit),
            None => quotas.0.remove(&resource),
        };
        self.clients.retain(|_, quotas| !quotas.0.is_empty());
    }
}

/// What one client holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage(pub BTreeMap<Resource, u64>);

impl Usage {
    pub fn get(&self, resource: Resource) -> u64 {
        self.0.get(&resource).copied().unwrap_or(0)
    }

    /// Takes in what another host or container holds. A quota binds where the most is held, so that is kept.
    pub fn keep_highest(&mut self, other: &Self) {
        for (&resource, &held) in &other.0 {
            self.0.insert(resource, held.max(self.get(resource)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clients_own_quota_wins_over_the_operators_default_and_that_over_the_built_in_one() {
        let (mut table, resource) = (QuotaTable::default(), Resource::Streams);
        let (own, other) = (ClientId(1), ClientId(2));
        let limits = |table: &QuotaTable| {
            assert_eq!(table.of(own).limit(resource), table.limit(own, resource));
            [own, other].map(|client| table.limit(client, resource))
        };
        assert_eq!(limits(&table), [resource.info().default; 2]);
        table.set(None, resource, Some(5));
        table.set(Some(own), resource, Some(7));
        assert_eq!(limits(&table), [7, 5]);
        assert_eq!(table.of(own).require(resource, 7), Ok(()));
        assert_eq!(table.of(own).require(resource, 8), Err(Error::OverQuota { resource, limit: 7 }));
        table.set(Some(own), resource, None);
        assert_eq!((limits(&table), table.clients.len()), ([5, 5], 0));
    }
}
