//! Raises the cluster's level, and only when no node is left that cannot run at the new one.
//!
//! A node that starts registers its build, and *then* reads the cluster's record. Whoever finalises an upgrade marks that
//! record, *then* lists the builds, and then raises the level unless the record has changed. So one of the two sees the
//! other's write. An old node that sees the mark takes it off, and so never waits for a command that has crashed.

use std::sync::Arc;

use anabranch_model::formats::STORED;
use anabranch_model::{Address, Build, Error, Level, LogId, NodeName, Result};
use anabranch_wire::calls::health::Probe;
use anabranch_wire::calls::log_server::GetAcknowledged;
use anabranch_wire::calls::releases::{NodeBuild, ServerRole};
use anabranch_wire::rpc::{Peer, PeerSettings};
use serde::{Deserialize, Serialize};
use tokio::sync::{OnceCell, mpsc};

use crate::records::{Cluster, ControllerRecord, HostRecord, LogServerRecord};
use crate::registry::{decode_all, is_record};
use crate::tuning::GONE_AFTER;
use crate::upgrade::require_runnable;
use crate::watched::keep_following;
use crate::{Record, Registry, Security, Update, Versioned};

/// Written by a node each time that it starts, before anything else.
#[derive(Serialize, Deserialize)]
pub(crate) struct BuildRecord {
    node: NodeBuild,
    /// An operator has said that the node is gone for good.
    is_forgotten: bool,
}

impl Record for BuildRecord {
    const FOLDER: &str = "builds/";
    type Key = str;
}

fn key(node: &NodeBuild) -> String {
    format!("{}/{}", node.role as u8, node.name)
}

pub(crate) struct OwnBuild {
    node: NodeBuild,
    /// With how often security had changed by then.
    registered: OnceCell<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finalised {
    Now,
    Already,
}

impl Registry {
    /// For a node, which registers its build when it finds its cluster. It must also [follow](Self::follow_level) the level.
    #[must_use]
    pub fn for_node(mut self, role: ServerRole, name: &NodeName) -> Self {
        let node = NodeBuild { role, name: name.clone(), build: self.env.level().build };
        self.own_build = Some(Arc::new(OwnBuild { node, registered: OnceCell::new() }));
        self
    }

    /// For a registry that holds no cluster yet. A new cluster begins at this build's level.
    pub fn use_newest_formats(&self) {
        self.env.level().raise(self.env.level().build.level);
    }

    /// A build that cannot run in the cluster is refused before it has written anything.
    pub(crate) async fn adopt_level(&self, cluster: &Cluster) -> Result<()> {
        self.accept(cluster)?;
        let Some(own) = &self.own_build else { return Ok(()) };
        own.registered.get_or_try_init(|| self.register_build(&own.node)).await.map(drop)
    }

    /// For a node that has found its cluster. See [`Security`].
    pub fn security_changes(&self) -> u32 {
        self.own_build.as_ref().and_then(|it| it.registered.get()).copied().unwrap_or(0)
    }

    fn accept(&self, cluster: &Cluster) -> Result<()> {
        require_runnable(cluster, self.env.level().build).map(|()| self.env.level().raise(cluster.level))
    }

    #[anabranch_platform::boxed]
    async fn register_build(&self, node: &NodeBuild) -> Result<u32> {
        self.put(key(node).as_str(), &BuildRecord { node: node.clone(), is_forgotten: false }).await?;
        loop {
            let Versioned { value: cluster, revision } = self.cluster_record().await?;
            self.accept(&cluster)?;
            if cluster.raising_to <= Some(node.build.level) {
                return Security::admit_node(self).await;
            }
            self.swap(Cluster::KEY, Some(revision), &Cluster { raising_to: None, ..cluster }).await?;
        }
    }

    async fn cluster_record(&self) -> Result<Versioned<Cluster>> {
        self.get_patiently::<Cluster>(Cluster::KEY).await?.ok_or_else(no_cluster)
    }

    /// Keeps this process's level up to date. It returns if the cluster has gone on without it, and the node must then stop.
    pub async fn follow_level(&self) -> Error {
        self.env.spawn(self.clone().until_left_behind()).await
    }

    async fn until_left_behind(self) -> Error {
        let (refusals, mut refusal) = mpsc::channel(1);
        let apply = |Update { listing, .. }| {
            let records = decode_all::<Cluster>(listing).map(|it| it.entries);
            let accepted = records.and_then(|all| all.iter().try_for_each(|(_, it)| self.accept(&it.value)));
            std::future::ready(accepted.inspect_err(|error| _ = refusals.try_send(error.clone())))
        };
        tokio::select! {
            biased;
            Some(error) = refusal.recv() => error,
            never = keep_following(&self.env, &*self.backend, Cluster::FOLDER, apply, || ()) => match never {},
        }
    }

    /// The cluster's level, and the build that each node last started with, whether or not it is running.
    pub async fn builds(&self) -> Result<(Level, Vec<NodeBuild>)> {
        let level = self.get::<Cluster>(Cluster::KEY).await?.ok_or_else(no_cluster)?.value.level;
        let mut records = self.list::<BuildRecord>().await?.entries;
        // Only an operator removes these. A controller loses its record just by being away.
        for (role, folder) in
            [(ServerRole::Host, HostRecord::FOLDER), (ServerRole::LogServer, LogServerRecord::FOLDER)]
        {
            for (path, removal) in
                self.backend.list(folder).await?.entries.iter().filter(|(_, it)| !is_record(it))
            {
                records.retain(|(_, Versioned { value: BuildRecord { node, .. }, revision })| {
                    (node.role, node.name.as_str()) != (role, &path[folder.len()..])
                        || *revision > removal.revision
                });
            }
        }
        // One that last ran before an upgrade with a stop can start again only with a later build.
        let records = records.into_iter().map(|(_, it)| it.value).filter(|it| it.node.build.level >= level);
        Ok((level, records.filter(|it| !it.is_forgotten).map(|it| it.node).collect()))
    }

    /// These nodes no longer hold up an upgrade, unless they start again before it is finalised.
    pub async fn forget_builds(&self, nodes: impl IntoIterator<Item = NodeBuild>) -> Result<()> {
        for node in nodes {
            self.put(key(&node).as_str(), &BuildRecord { node, is_forgotten: true }).await?;
        }
        Ok(())
    }

    /// Forgets the nodes with these names, but only if no other would hold the upgrade up. A node that answers is
    /// not gone: a machine's host, log server and controller may share a name.
    pub async fn forget_for_finalising(&self, gone: &[NodeName]) -> Result<()> {
        let (build, (_, nodes)) = (self.env.level().build, self.builds().await?);
        let (mut named, mut rest) = (Vec::new(), Vec::new());
        for node in nodes {
            let is_gone = gone.contains(&node.name) && !self.is_running(&node).await?;
            if is_gone { named.push(node) } else { rest.push(node) }
        }
        require_upgraded(&rest, build)?;
        self.forget_builds(named).await
    }

    async fn is_running(&self, NodeBuild { role, name, .. }: &NodeBuild) -> Result<bool> {
        let listed = match role {
            ServerRole::Host => self
                .get_patiently::<HostRecord>(name)
                .await?
                .map(|it| (it.value.address, Some(it.value.boot))),
            ServerRole::LogServer => self
                .get_patiently::<LogServerRecord>(name)
                .await?
                .map(|it| (it.value.address, Some(it.value.identity.boot))),
            ServerRole::Controller => self.controller_address(name).await?.map(|it| (it, None)),
        };
        let Some((address, boot)) = listed else { return Ok(false) };
        let settings = PeerSettings { cluster: Some(self.cluster().await?), rpc_timeout: GONE_AFTER };
        let peer = Peer::new(&self.env, address, settings);
        let peer = boot.map_or(&peer, |boot| peer.expect_boot(boot)).call_as_any_node();
        Ok(match role {
            ServerRole::LogServer => peer
                .call(&GetAcknowledged { log: LogId::Controller, ledger: Default::default() })
                .await
                .is_ok(),
            ServerRole::Host | ServerRole::Controller => peer.call(&Probe).await.is_ok(),
        })
    }

    /// A controller's record names no boot, so its address counts only until another has registered there.
    async fn controller_address(&self, name: &NodeName) -> Result<Option<Address>> {
        let all = Vec::from_iter(
            self.list_patiently::<ControllerRecord>().await?.entries.into_iter().map(|(_, it)| it),
        );
        let own = all.iter().find(|it| it.value.name == *name);
        let own = own.filter(|own| {
            all.iter().all(|it| it.value.address != own.value.address || it.revision <= own.revision)
        });
        Ok(own.map(|it| it.value.address.clone()))
    }

    /// Raises the cluster to this build's level, for good. It is safe to repeat after a crash.
    pub async fn finalise(&self) -> Result<Finalised> {
        let (build, mut outcome) = (self.env.level().build, Finalised::Already);
        loop {
            let Versioned { value: cluster, revision } = self.cluster_record().await?;
            self.accept(&cluster)?;
            if cluster.level == build.level {
                return Ok(outcome);
            }
            require_upgraded(&self.builds().await?.1, build)?;
            let next = if cluster.raising_to == Some(build.level) {
                outcome = Finalised::Now;
                Cluster {
                    level: build.level,
                    raising_to: None,
                    versions: STORED.map(|it| it.version),
                    ..cluster
                }
            } else {
                Cluster { raising_to: Some(build.level), ..cluster }
            };
            self.swap(Cluster::KEY, Some(revision), &next).await?;
        }
    }
}

fn no_cluster() -> Error {
    Error::Invalid("the registry holds no cluster; check --registry".into())
}

fn require_upgraded(nodes: &[NodeBuild], to: Build) -> Result<()> {
    let behind = nodes.iter().filter(|node| node.build.level < to.level);
    let behind = Vec::from_iter(behind.map(|it| format!("{} {} ({})", it.role, it.name, it.build.release)));
    if behind.is_empty() {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "the upgrade has not been finalised, since these nodes have not been started with release {}: {}. Upgrade or \
         remove them, or name those that are gone for good with --forget",
        to.release,
        behind.join(", ")
    )))
}
