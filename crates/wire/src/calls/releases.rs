//! Which release each node and each client runs.

use anabranch_model::{Build, ClientName, Level, NodeName, ReleaseNumber};
use serde::{Deserialize, Serialize};

crate::service! {
    ReleasesCall = 12 {
        1: GetReleases -> Releases,
        2: CountClients -> Vec<ClientRelease>,
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetReleases;

/// Only for nodes. It counts the host's own connections.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountClients;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Releases {
    /// While it is below a node's own, the upgrade has not been finalised, and can be rolled back.
    pub level: Level,
    pub nodes: Vec<NodeBuild>,
    pub clients: Vec<ClientRelease>,
    /// The clients of these hosts are left out.
    pub unanswered: Vec<NodeName>,
}

/// The build that a node last started with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeBuild {
    pub role: ServerRole,
    pub name: NodeName,
    pub build: Build,
}

/// The roles that store the cluster's own formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub enum ServerRole {
    Controller,
    Host,
    LogServer,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientRelease {
    pub release: ReleaseNumber,
    /// `None` without security.
    pub client: Option<ClientName>,
    pub connections: u64,
}
