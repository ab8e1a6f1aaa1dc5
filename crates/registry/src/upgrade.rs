//! Hands a stopped cluster to this release, in one write, from any release that this one's nodes cannot run beside.
//!
//! Every node of every release reads the cluster's record before it changes anything, and stops unless it can run at that
//! level. This build reads all else that a release stored as it finds it. So a crash leaves the cluster wholly the old
//! release's, or wholly this one's.

use anabranch_model::formats::STORED;
use anabranch_model::{Build, ClusterId, Error, Level, LogId, Result};

use crate::migration::ReleasedReceipt;
use crate::records::{Cluster, LogRecord};
use crate::{Registry, Swap, Versioned};

/// A cluster whose level is too low for this build's nodes.
pub struct ReleasedCluster {
    registry: Registry,
    record: Versioned<Cluster>,
}

pub enum FoundCluster {
    None,
    Released(Box<ReleasedCluster>),
    Current(ClusterId),
}

impl FoundCluster {
    /// Fails for a cluster of a later release.
    pub async fn in_registry(registry: &Registry) -> Result<Self> {
        match registry.get_patiently::<Cluster>(Cluster::KEY).await? {
            None => Ok(Self::None),
            Some(record) if record.value.level < registry.env.level().build.oldest_level => {
                Ok(Self::Released(ReleasedCluster { registry: registry.clone(), record }.into()))
            }
            Some(record) => require_runnable(&record.value, registry.env.level().build)
                .map(|()| Self::Current(record.value.id)),
        }
    }
}

impl ReleasedCluster {
    pub fn id(&self) -> ClusterId {
        self.record.value.id
    }

    pub fn level(&self) -> Level {
        self.record.value.level
    }

    /// Of the controller's log, and of a container's.
    pub fn log_versions(&self) -> (u8, u8) {
        let [_, controller, container, ..] = self.record.value.versions;
        (controller, container)
    }

    /// Release 0.1.0 raised this number after it had put objects, and only then wrote it to long-term storage.
    pub async fn last_receipt(&self) -> Result<u64> {
        let receipt = self.registry.get_patiently::<ReleasedReceipt>(ReleasedReceipt::KEY).await?;
        Ok(receipt.map_or(0, |it| it.value.number))
    }

    /// From now on, the release refuses the cluster.
    pub async fn upgrade(self) -> Result<()> {
        let Self { registry, record: Versioned { value: mut cluster, revision } } = self;
        // Release 0.1.0 wrote the id first. A backup from just after that must not pass for a cluster that has no events.
        let log = registry.get_patiently::<LogRecord>(&LogId::Controller).await?;
        if cluster.founding.is_none() && log.is_none_or(|it| it.value.ledgers.is_empty()) {
            return Err(Error::Invalid(format!(
                "the registry has the id of cluster {}, but no controller's log. If the cluster has ever served, this is \
                 an old backup of its registry. If it has not, start a new cluster with empty folders",
                cluster.id
            )));
        }
        registry.found_keepers_among_all(cluster.id).await?;
        cluster.level = registry.env.level().build.level;
        registry.env.level().raise(cluster.level);
        cluster.raising_to = None;
        cluster.versions = STORED.map(|format| format.version);
        match registry.swap(Cluster::KEY, Some(revision), &cluster).await? {
            Swap::Written(_) => Ok(()),
            Swap::Conflict(_) => Err(Error::Unavailable("the cluster's record has changed meanwhile".into())),
        }
    }
}

/// Fails unless `build` can be part of the cluster.
pub(crate) fn require_runnable(&Cluster { level, versions, .. }: &Cluster, build: Build) -> Result<()> {
    let release = build.release;
    match level {
        _ if level > build.level => Err(Error::Invalid(format!(
            "release {release} is too old for this cluster, whose upgrade to a later one has been finalised; run the \
             release that `anabranch status` shows"
        ))),
        _ if level < build.oldest_level => Err(Error::Invalid(format!(
            "this cluster has the formats of release {}, and nothing in it has been changed. Stop all its nodes, and run \
             `anabranch upgrade`, as CHANGELOG.md says",
            level.first_release()
        ))),
        _ if level < build.level => Ok(()),
        _ => STORED.iter().zip(versions).try_for_each(|(format, found)| format.require(found)),
    }
}
