//! Decides whether the registry can be rebuilt, and writes down how.

use anabranch_ledger::LogClient;
use anabranch_model::{BootId, Error, Lineage, Result};
use anabranch_registry::rebuild::{Generation, PlannedServer, RebuildPlan};
use anabranch_registry::records::{JournalMark, LogServerRecord, Salvage, StorageClaim};
use anabranch_registry::{AccessCopy, Swap};
use anabranch_wire::calls::log_server::{Identity, ListAccessRecords, MarkNumber};

use crate::census::{Census, Disk};
use crate::examination::Examination;
use crate::tuning::SKIPPED_MARKS;
use crate::{Rebuild, joined, refusal};

/// Boots and lineages are drawn at random, so no disk has these.
const NO_DISK: Identity = Identity { boot: BootId(0), lineage: Lineage(0) };

/// Gives the plan that the registry then has, which is another run's if that was first.
pub async fn make(rebuild: &Rebuild<'_>, logs: &LogClient) -> Result<RebuildPlan> {
    let plan = rebuild.keep_trying(async || decide(rebuild, logs).await).await?;
    rebuild.env.count("rebuild_decided");
    Ok(match rebuild.registry.swap(RebuildPlan::KEY, None, &plan).await? {
        Swap::Conflict(Some(first)) => first.value,
        Swap::Written(_) | Swap::Conflict(None) => plan,
    })
}

async fn decide(rebuild: &Rebuild<'_>, logs: &LogClient) -> Result<RebuildPlan> {
    let (census, logs, holdings) = Census::take(rebuild, logs).await?;
    let (machines, needed) =
        (census.machines_of(census.disks.iter().map(Disk::name)), rebuild.copies / 2 + 1);
    if machines < needed {
        return Err(Error::Unavailable(format!(
            "a quorum needs log servers with their disks on {needed} machines, and they answer on {machines}"
        )));
    }
    if let Some(unknown) = rebuild.lost.iter().find(|it| !census.members.contains_key(it)) {
        let members = joined(census.members.keys(), ", ");
        return Err(refusal(format!("--lost names {unknown}, and the cluster's log servers are {members}")));
    }
    let cluster = census.disks[0].orphan.cluster;
    let Examination { logs: planned, badge, doubts, conflicts } =
        Examination::make(rebuild, cluster, &census, &logs, &holdings).await?;
    let mut warnings = [&doubts[..], &conflicts].concat();
    if !warnings.is_empty() && !rebuild.accepts_loss {
        let outcome = if conflicts.is_empty() {
            "goes on without such events"
        } else {
            "can only be read and salvaged"
        };
        return Err(refusal(format!(
            "acknowledged events may be missing:\n- {}\nBring back the right disks and storage, and run this again. With \
             --accept-loss, the cluster is rebuilt from what is left, and then {outcome}",
            joined(&warnings, "\n- ")
        )));
    }
    if rebuild.env.is_secure() {
        warnings.push(restore_tokens(rebuild, &census, &logs).await?.into());
    }
    let servers = plan_servers(&census);
    warnings.extend(servers.iter().filter(|it| it.is_lost).map(|it| {
        format!("log server {} has been given up: start it on an empty folder, or remove it", it.record.name)
    }));
    // A copy of the disks that is rebuilt elsewhere must find the storage unclaimed, as any copy does.
    let mut claim = StorageClaim::default();
    claim.homes = census.members.values().flatten().map(|it| claim.home_of(it)).collect();
    let rosters = || census.disks.iter().map(|it| &it.roster);
    let number = rosters().map(|it| it.generation.number).max().unwrap_or(0) + 1;
    Ok(RebuildPlan {
        cluster,
        generation: Generation { number, nonce: rebuild.env.secret() },
        level: rosters().map(|it| it.level).fold(rebuild.env.level().get(), Ord::max),
        servers,
        logs: planned,
        badge,
        claim,
        salvage: conflicts.into_iter().next().map(|evidence| Salvage { evidence, may_deliver_orders: false }),
        warnings,
    })
}

fn plan_servers(census: &Census) -> Vec<PlannedServer> {
    let found = census.disks.iter().map(|Disk { orphan, .. }| {
        let identity =
            Identity { boot: orphan.boots.first().copied().unwrap_or_default(), ..orphan.record.identity };
        let number = MarkNumber(orphan.confirmed.own.0 + SKIPPED_MARKS);
        let draining = matches!(census.members.get(&orphan.record.name), Some(Some(last)) if last.draining);
        let record = LogServerRecord { identity, draining, ..orphan.record.clone() };
        PlannedServer {
            record,
            mark: JournalMark { identity, position: orphan.position, number },
            is_lost: false,
        }
    });
    let lost = census
        .members
        .values()
        .flatten()
        .filter(|record| census.disks.iter().all(|it| *it.name() != record.name));
    let mark = JournalMark { identity: NO_DISK, position: 0, number: MarkNumber(SKIPPED_MARKS) };
    let mut servers =
        Vec::from_iter(found.chain(lost.map(|it| PlannedServer { record: it.clone(), mark, is_lost: true })));
    servers.sort_by(|a, b| a.record.name.cmp(&b.record.name));
    // The total that the disks have seen also counts the marks of servers that are lost or removed.
    let seen = census.disks.iter().map(Disk::total).max().unwrap_or(0);
    servers[0].mark.number.0 +=
        seen.saturating_sub(census.disks.iter().map(|it| it.orphan.confirmed.own.0).sum());
    servers
}

/// This comes before any log server starts, since each then replaces its copy by the new registry's. Gives what an operator
/// must know.
async fn restore_tokens(rebuild: &Rebuild<'_>, census: &Census, logs: &LogClient) -> Result<&'static str> {
    let newest = census.disks.iter().max_by_key(|it| it.orphan.access_age).expect("a quorum has answered");
    let mut skipped = 0;
    while let Some(records) = logs.call_server(newest.name(), &ListAccessRecords { skipped }).await? {
        if records.is_empty() {
            return Ok(
                "tokens and quotas are as the log servers last had them: repeat any change that was made just before the registry was lost",
            );
        }
        skipped += records.len() as u64;
        AccessCopy::restore(rebuild.registry, records).await?;
        (rebuild.progress)(format!("restored {skipped} records of tokens and quotas"));
    }
    Ok("no log server has a copy of the tokens and quotas: create them again, with a node's --certs")
}
