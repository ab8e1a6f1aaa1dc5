//! The one model of health. The status page, `status`, `node wait`, `/readyz` and the alerts all tell of these problems,
//! so none of them can call a cluster well while another knows better.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use strum::{IntoStaticStr, VariantArray};

use super::{HostStatus, LogServerStatus, Status};
use crate::calls::orders::{ContainerReport, ObjectCheck, Phase};
use crate::calls::registry::RegistryHealth;

const MERGE_OVERDUE_AFTER: Duration = Duration::from_secs(5);
/// A log server is short of room when less than one part in this many is free.
const LOW_ROOM_SHARE: u64 = 4;

/// It reads as one sentence: "host-2: down".
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Problem {
    pub cause: Cause,
    pub detail: String,
    /// A node, a group, a service or the cluster.
    pub subject: String,
}

/// A cause comes before those that it may lead to.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, IntoStaticStr, VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Cause {
    ReadOnly,
    Registry,
    Storage,
    NodeDown,
    ObjectsMissing,
    ContainerNotServed,
    CannotTier,
    MergesOverdue,
    NodeSick,
    RegistryMember,
    ZoneNeeded,
    CannotRead,
    CannotDelete,
    ObjectsHeld,
    LogFilling,
    Throttled,
    GroupWithoutWorkers,
    GroupBehind,
    CannotCompact,
    OverLimit,
}

impl Cause {
    /// Each with its name in metrics.
    pub fn all() -> impl Iterator<Item = (Self, &'static str)> {
        Self::VARIANTS.iter().map(|&cause| (cause, cause.into()))
    }

    /// Whether something has stopped working. Otherwise the store is coping.
    pub fn is_failure(self) -> bool {
        self < Self::NodeSick
    }

    /// Whether no further node should be stopped until it has passed.
    pub fn keeps_from_being_whole(self) -> bool {
        self <= Self::NodeSick
    }

    pub fn of(self, subject: impl fmt::Display, detail: impl Into<String>) -> Problem {
        Problem { cause: self, subject: subject.to_string(), detail: detail.into() }
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.subject, self.detail)
    }
}

impl Problem {
    /// Makes one of those that differ only in their subjects, since 80 hosts may share a problem.
    pub fn summarize(problems: &[Self]) -> Vec<Self> {
        let alike = problems.chunk_by(|a, b| (a.cause, &a.detail) == (b.cause, &b.detail));
        let subjects = |alike: &[Self]| Vec::from_iter(alike.iter().map(|it| it.subject.as_str())).join(", ");
        alike.map(|alike| Self { subject: subjects(alike), ..alike[0].clone() }).collect()
    }
}

impl Status {
    /// Adds to `problems` all that the other fields show, and puts the likeliest causes first.
    #[must_use]
    pub fn diagnosed(mut self) -> Self {
        let read_only = self.read_only.iter().map(|evidence| format!("read-only for good ({evidence})"));
        self.problems.extend(read_only.map(|detail| Cause::ReadOnly.of("the cluster", detail)));
        if self.merge_delay > MERGE_OVERDUE_AFTER {
            let detail = format!("has waited {:.0?} to be merged", self.merge_delay);
            self.problems.push(Cause::MergesOverdue.of("a commit", detail));
        }
        self.problems.extend(self.hosts.iter().flat_map(HostStatus::problems));
        self.problems.extend(self.log_servers.iter().filter_map(LogServerStatus::problem));
        let needed = self.zones.iter().filter(|zone| !zone.risks.is_empty());
        self.problems.extend(needed.map(|zone| {
            let detail = format!("the cluster would not survive its loss: {}", zone.risks.join("; "));
            Cause::ZoneNeeded.of(format_args!("zone {}", zone.name), detail)
        }));
        self.problems.sort();
        self.problems.dedup();
        self
    }
}

impl RegistryHealth {
    /// For a process that has had no answer from it.
    pub fn why_silent(&self) -> String {
        self.fault
            .as_ref()
            .map_or("the registry does not answer".into(), |fault| format!("the registry {fault}"))
    }

    pub fn problems(&self) -> Vec<Problem> {
        let whole = self.fault.iter().map(|fault| Cause::Registry.of("the registry", format!("it {fault}")));
        let members = self.members.iter().map(|(address, fault)| {
            Cause::RegistryMember.of(format_args!("the registry's member {address}"), format!("it {fault}"))
        });
        whole.chain(members).collect()
    }
}

impl HostStatus {
    /// Nothing is expected of a host that has been drained.
    fn problems(&self) -> Vec<Problem> {
        let Self { name, up, draining, verdict, containers, .. } = self;
        if !up {
            return Vec::from_iter((!draining).then(|| Cause::NodeDown.of(name, "down")));
        }
        let sick = verdict.map(|verdict| Cause::NodeSick.of(name, format!("sick: {verdict}")));
        let own =
            sick.into_iter().chain(self.outages.clone()).filter(|_| !draining || !containers.is_empty());
        own.chain(containers.iter().flat_map(|report| report.problems(name))).collect()
    }
}

impl LogServerStatus {
    fn problem(&self) -> Option<Problem> {
        let (cause, detail) = match (self.room, self.verdict) {
            _ if self.draining => return None,
            (None, _) => (Cause::NodeDown, "no answer".into()),
            (_, Some(verdict)) => (Cause::NodeSick, format!("sick: {verdict}")),
            (Some(room), _) if room.free_bytes < room.total_bytes / LOW_ROOM_SHARE => {
                (Cause::LogFilling, "short of room".into())
            }
            _ => return None,
        };
        Some(cause.of(&self.name, detail))
    }
}

impl ContainerReport {
    pub fn problems(&self, host: impl fmt::Display) -> Vec<Problem> {
        let unserved =
            (self.phase != Phase::Serving).then(|| (Cause::ContainerNotServed, self.phase.to_string()));
        let objects = match &self.object_check {
            ObjectCheck::Missing(what) => {
                Some((Cause::ObjectsMissing, format!("long-term storage lacks objects: {what}")))
            }
            ObjectCheck::Failing(why) if why.starts_with(ObjectCheck::ALL_LISTED) => {
                Some((Cause::CannotRead, why.clone()))
            }
            ObjectCheck::Failing(why) => {
                Some((Cause::Storage, format!("cannot look for its objects: {why}")))
            }
            ObjectCheck::UnderWay | ObjectCheck::NoneKnownMissing => None,
        };
        let unreadable = self.unreadable.first().map(|piece| {
            (
                Cause::ObjectsMissing,
                format!("cannot read events of transaction {}: {}", piece.txn, piece.reason),
            )
        });
        let tiering = self
            .tiering_error
            .as_ref()
            .map(|why| (Cause::CannotTier, format!("cannot tier to long-term storage: {why}")));
        let deleting =
            self.collection_error.as_ref().map(|why| (Cause::CannotDelete, format!("cannot delete: {why}")));
        let held = (self.held_bytes > 0)
            .then(|| (Cause::ObjectsHeld, "keeps unneeded objects until the storage is claimed".into()));
        let reading = self.read_error.as_ref().map(|why| (Cause::CannotRead, format!("cannot read: {why}")));
        let throttled = self.throttled.then(|| (Cause::Throttled, "throttled".into()));
        let found = [unserved, objects, unreadable, tiering, reading, deleting, held, throttled]
            .into_iter()
            .flatten();
        found.map(|(cause, what)| cause.of(&host, format!("container {}: {what}", self.container))).collect()
    }
}
