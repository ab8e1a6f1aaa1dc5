//! Replays every log, and looks for any sign that an acknowledged entry is missing. It changes nothing.

use std::cell::Cell;
use std::collections::BTreeSet;

use anabranch_controller::rebuild::{ExpectedOrders, examine_log};
use anabranch_host::{ContainerFindings, FoundStorage};
use anabranch_ledger::LogClient;
use anabranch_ledger::rebuild::{Holdings, Rediscovered};
use anabranch_model::{ClusterId, ContainerId, LogId, Lsn, OrderNumber, Result};
use anabranch_registry::rebuild::PlannedLog;
use anabranch_registry::records::{Badge, LEAST_QUORUM};
use futures::{StreamExt, TryStreamExt, stream};

use crate::census::Census;
use crate::tuning::LOGS_AT_ONCE;
use crate::{Rebuild, joined, refusal};

pub struct Examination {
    pub logs: Vec<PlannedLog>,
    pub badge: Badge,
    /// Why acknowledged events may be missing. The cluster could go on all the same.
    pub doubts: Vec<String>,
    /// How the logs contradict each other. The cluster could then only be read.
    pub conflicts: Vec<String>,
}

impl Examination {
    pub async fn make(
        rebuild: &Rebuild<'_>,
        cluster: ClusterId,
        census: &Census,
        logs: &LogClient,
        holdings: &Holdings,
    ) -> Result<Self> {
        let storage = FoundStorage::find(rebuild.env, rebuild.storage.clone(), cluster).await?.ok_or_else(|| {
            refusal(format!("this is not the long-term storage of cluster {cluster}. Give --long-term as its hosts have it"))
        })?;
        let mut found =
            Self { logs: Vec::new(), badge: storage.badge, doubts: Vec::new(), conflicts: Vec::new() };
        if census.machines_of(census.doubts.keys()) >= LEAST_QUORUM {
            let each = census.doubts.iter().map(|(server, doubt)| format!("{server} {doubt}"));
            found.doubts.push(format!(
                "two log servers are enough to acknowledge an event, and {}",
                joined(each, ", ")
            ));
        }

        (rebuild.progress)(format!("reading the controller's log from {} log servers", census.disks.len()));
        let expected = found.add(census, examine_log(logs, holdings).await?);
        let on_disks = holdings.values().flatten().filter_map(|it| match it.log {
            LogId::Container(id) => Some(id),
            LogId::Controller => None,
        });
        let (containers, examined) =
            (BTreeSet::from_iter(expected.keys().copied().chain(on_disks)), Cell::new(0));
        let examine = async |&id: &ContainerId| {
            let container = storage.examine_log(logs, id, holdings).await?;
            examined.update(|it| it + 1);
            (rebuild.progress)(format!(
                "compared {} of {} containers with the storage",
                examined.get(),
                containers.len()
            ));
            Result::Ok((id, container))
        };
        let all: Vec<_> = stream::iter(&containers).map(examine).buffered(LOGS_AT_ONCE).try_collect().await?;
        for (id, container) in all {
            let findings = found.add(census, container);
            found.judge_container(id, findings, &expected);
        }
        if found.logs.iter().any(|it| it.end == Lsn(0)) && storage.has_seeds().await? {
            found
                .doubts
                .push("`anabranch restore` had not finished, so restore the backup again instead".into());
        }
        Ok(found)
    }

    fn add<T>(&mut self, census: &Census, found: Rediscovered<T>) -> T {
        let (PlannedLog { id, end, .. }, with_more) = (&found.log, &found.servers_with_more);
        if let Some(acknowledged) = found.lost_until {
            self.doubts.push(format!(
                "log {id} was acknowledged up to entry {acknowledged}, but can be put together only up to entry {end}"
            ));
        } else if !with_more.is_empty()
            && census.machines_of(with_more.iter().chain(census.doubts.keys())) >= LEAST_QUORUM
        {
            self.doubts.push(format!(
                "entry {end} of log {id} is damaged on {}, and may have been acknowledged",
                joined(with_more, ", ")
            ));
        }
        if found.has_been_salvaged {
            self.conflicts.push(format!("log {id} has been taken over while the cluster was read-only"));
        }
        self.logs.push(found.log);
        found.state
    }

    fn judge_container(&mut self, id: ContainerId, found: ContainerFindings, expected: &ExpectedOrders) {
        let expected = expected.get(&id).cloned().unwrap_or(OrderNumber(0)..=OrderNumber(0));
        if !expected.contains(&found.orders) {
            self.conflicts.push(format!(
                "container {id} has had {} orders, but by the controller's log it has had {} to {}",
                found.orders,
                expected.start(),
                expected.end()
            ));
        }
        let later = found.later_object.map(|name| {
            format!("long-term storage has {name}, which is newer than the log servers' disks or is a copy's")
        });
        let missing = found
            .missing_object
            .map(|name| format!("long-term storage lacks {name}*, so it may be an old copy"));
        self.doubts.extend(later.into_iter().chain(missing));
    }
}
