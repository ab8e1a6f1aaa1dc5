//! The state of the cluster.

use std::time::Duration;

use anabranch_model::{Address, Latencies, LogId, Machine, NodeName, OwnerEpoch, Zone};
use serde::{Deserialize, Serialize};

use super::Problem;
use crate::calls::health::Verdict;
use crate::calls::log_server::{LogSpace, ScrubReport};
use crate::calls::orders::ContainerReport;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetStatus;

/// As [`GetStatus`], but if that would show no trouble, every host first looks at long-term storage.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetCheckedStatus;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub leader: NodeName,
    /// All that is wrong, with the likeliest causes first.
    pub problems: Vec<Problem>,
    /// Why it took over, if that was because hosts found the last leader sick.
    pub verdict_on_predecessor: Option<Verdict>,
    /// The registry answers its reads, or there would be no status, but not its writes.
    pub leader_lacks_registry: bool,
    /// Why the cluster can only be read, if that is so.
    pub read_only: Option<String>,
    pub hosts: Vec<HostStatus>,
    pub log_servers: Vec<LogServerStatus>,
    pub logs: Vec<LogStatus>,
    /// Empty unless some node names a zone.
    pub zones: Vec<ZoneStatus>,
    pub open_transactions: u64,
    /// Of all the commits that this controller has answered since it started.
    pub commits: Latencies,
    /// From their decisions to their last merges.
    pub merges: Latencies,
    /// How long ago the oldest commit that is not merged everywhere was decided.
    pub merge_delay: Duration,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostStatus {
    pub name: NodeName,
    pub machine: Machine,
    pub zone: Option<Zone>,
    pub address: Address,
    pub up: bool,
    pub draining: bool,
    /// Why it is given no load, if it is sick.
    pub verdict: Option<Verdict>,
    /// What it finds wrong with long-term storage and the registry.
    pub outages: Vec<Problem>,
    pub containers: Vec<ContainerReport>,
    pub acknowledgements: Latencies,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogServerStatus {
    pub name: NodeName,
    pub machine: Machine,
    pub zone: Option<Zone>,
    pub address: Address,
    pub draining: bool,
    /// Why logs avoid it, if it is sick.
    pub verdict: Option<Verdict>,
    /// `None` if it did not answer.
    pub room: Option<LogSpace>,
    pub scrub: ScrubReport,
    /// `None` unless it is one of those that keep the logs' records.
    pub keeper: Option<KeeperStanding>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeeperStanding {
    Counts,
    /// It does not answer, its disk takes no writes, or it has restarted and has yet to catch up.
    DoesNotCount,
}

/// A log, as the registry has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogStatus {
    pub log: LogId,
    pub owner: NodeName,
    pub epoch: OwnerEpoch,
    /// The members of its open ledger.
    pub servers: Vec<NodeName>,
}

/// What would happen if a zone were lost now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ZoneStatus {
    pub name: Zone,
    /// Why the cluster would not go on without it. There are none if it would.
    pub risks: Vec<String>,
    /// The registry's members are placed by the nodes that share their addresses. If some cannot be, `risks` may lack one.
    pub is_registry_checked: bool,
}
