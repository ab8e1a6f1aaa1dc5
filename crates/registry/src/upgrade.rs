//! Hands a stopped cluster from release 0.1.0 to this one, in one write.
//!
//! Every node of either release reads the cluster's record before it changes anything, and stops unless that names its
//! own versions. This build reads all else that the release stored as it finds it. So a crash leaves the cluster wholly
//! the old release's, or wholly this one's.

use anabranch_model::formats::STORED;
use anabranch_model::{Build, ClusterId, Error, LogId, Result};

use crate::migration::ReleasedReceipt;
use crate::records::{Cluster, LogRecord};
use crate::{Registry, Swap, Versioned};

/// Of [`STORED`], in release 0.1.0.
const RELEASED_VERSIONS: [u8; 5] = [1, 11, 6, 4, 2];

/// A cluster that release 0.1.0 was the last to run.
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
    /// Fails for a cluster of any other release.
    pub async fn in_registry(registry: &Registry) -> Result<Self> {
        match registry.get_patiently::<Cluster>(Cluster::KEY).await? {
            None => Ok(Self::None),
            Some(record) if record.value.versions == RELEASED_VERSIONS => {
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

    /// Of the controller's log, and of a container's.
    pub fn log_versions(&self) -> (u8, u8) {
        let [_, controller, container, ..] = self.record.value.versions;
        (controller, container)
    }

    /// The release raised this number after it had put objects, and only then wrote it to long-term storage.
    pub async fn last_receipt(&self) -> Result<u64> {
        let receipt = self.registry.get_patiently::<ReleasedReceipt>(ReleasedReceipt::KEY).await?;
        Ok(receipt.map_or(0, |it| it.value.number))
    }

    /// From now on, the release refuses the cluster.
    pub async fn upgrade(self) -> Result<()> {
        let Self { registry, record: Versioned { value: mut cluster, revision } } = self;
        // The release wrote the id first. A backup from just after that must not pass for a cluster that has no events.
        let log = registry.get_patiently::<LogRecord>(&LogId::Controller).await?;
        if log.is_none_or(|it| it.value.ledgers.is_empty()) {
            return Err(Error::Invalid(format!(
                "the registry has the id of cluster {}, but no controller's log. If the cluster has ever served, this is \
                 an old backup of its registry. If it has not, start a new cluster with empty folders",
                cluster.id
            )));
        }
        cluster.level = registry.env.level().build.level;
        registry.env.level().raise(cluster.level);
        cluster.versions = STORED.map(|format| format.version);
        match registry.swap(Cluster::KEY, Some(revision), &cluster).await? {
            Swap::Written(_) => Ok(()),
            Swap::Conflict(_) => Err(Error::Unavailable("the cluster's record has changed meanwhile".into())),
        }
    }
}

/// Fails unless `build` can be part of the cluster.
pub(crate) fn require_runnable(&Cluster { level, versions, .. }: &Cluster, build: Build) -> Result<()> {
    if versions == RELEASED_VERSIONS {
        return Err(Error::Invalid(
            "this cluster belongs to release 0.1.0, and nothing in it has been changed. Stop all its nodes, and run \
             `anabranch upgrade`, as CHANGELOG.md says"
                .into(),
        ));
    }
    let release = build.release;
    match level {
        _ if level > build.level => Err(Error::Invalid(format!(
            "release {release} is too old for this cluster, whose upgrade to a later one has been finalised; run the \
             release that `anabranch status` shows"
        ))),
        _ if level < build.oldest_level => Err(Error::Invalid(format!(
            "release {release} is too new for this cluster, and nothing in it has been changed; upgrade one release at \
             a time, and end each with `anabranch upgrade --finalise`"
        ))),
        _ if level < build.level => Ok(()),
        _ => STORED.iter().zip(versions).try_for_each(|(format, found)| format.require(found)),
    }
}
