//! Whether the cluster would go on if one zone were lost now.
//!
//! Outside that zone it needs a quorum of every log, most keepers, most of the registry's members, a controller and a host. A node that
//! is down already does not count, and nor does one that names no zone, since it may be in any.
//! A log server counts only if its disk has just taken a write.

use std::collections::BTreeSet;
use std::sync::Arc;

use anabranch_ledger::KeeperCensus;
use anabranch_model::{Address, LogId, Zone};
use anabranch_registry::Membership;
use anabranch_registry::records::{ControllerRecord, LogRecord};
use anabranch_wire::calls::control::{HostStatus, LogServerStatus, ZoneStatus};
use futures::future::join_all;

use super::ControllerContext;

/// The standbys that could take over. They are asked only in a cluster that has zones.
pub async fn ready_standbys(context: &ControllerContext) -> BTreeSet<Arc<Address>> {
    let has_zones = context.registry.follow::<ControllerRecord>().view().values().any(|it| it.zone.is_some());
    if has_zones { context.standbys.ready(&context.peers).await } else { BTreeSet::new() }
}

pub async fn zone_statuses(
    context: &ControllerContext,
    hosts: &[HostStatus],
    log_servers: &[LogServerStatus],
    logs: &[(LogId, LogRecord)],
    ready: &BTreeSet<Arc<Address>>,
    members: &Membership,
    keepers: &KeeperCensus,
) -> Vec<ZoneStatus> {
    let ControllerContext { name, registry, .. } = context;
    let controllers = Vec::from_iter(registry.follow::<ControllerRecord>().view().values().cloned());
    let nodes = (hosts.iter().map(|it| (&it.address, &it.zone)))
        .chain(log_servers.iter().map(|it| (&it.address, &it.zone)))
        .chain(controllers.iter().map(|it| (&it.address, &it.zone)));
    let nodes = Vec::from_iter(nodes.filter_map(|(address, zone)| Some((address.clone(), zone.clone()?))));
    let zones = BTreeSet::from_iter(nodes.iter().map(|(_, zone)| zone.clone()));
    if zones.is_empty() {
        return Vec::new();
    }

    let up = log_servers.iter().filter(|it| it.room.is_some()).map(|it| it.name.clone()).collect();
    let working = Vec::from_iter(members.serving.iter().map(|member| zone_at(member, &nodes)));
    let members_in = |zone: &Zone| working.iter().filter(|it| **it == Some(zone)).count();
    let needs = logs.iter().map(|(log, it)| context.logs.zones_needed_by(*log, it, &zones, &up));
    let needs = join_all(needs).await;

    let status = |zone: &Zone| {
        let is_elsewhere = |other: &Option<Zone>| other.as_ref().is_some_and(|it| it != zone);
        let short = needs.iter().filter(|it| it.contains(zone)).count();
        let keepers_left =
            log_servers.iter().filter(|it| is_elsewhere(&it.zone) && keepers.counting.contains(&it.name));
        let members_left = working.len() - members_in(zone);
        let loses_registry = members.size > 0 && 2 * members_left <= members.size;
        let mut controllers = controllers.iter().filter(|it| it.name == *name || ready.contains(&it.address));
        let risks = [
            (short > 0, format!("{short} of {} logs would have too few copies", logs.len())),
            (loses_registry, "the registry would have no quorum".into()),
            (keepers_left.count() < keepers.set.majority(), "too few keepers would be left".into()),
            (!controllers.any(|it| is_elsewhere(&it.zone)), "no controller would be left".into()),
            (!hosts.iter().any(|it| it.up && is_elsewhere(&it.zone)), "no host would be left".into()),
        ];
        ZoneStatus {
            name: zone.clone(),
            risks: risks.into_iter().filter_map(|(applies, risk)| applies.then_some(risk)).collect(),
            is_registry_checked: members.size > 0 && !working.contains(&None),
        }
    };
    zones.iter().map(status).collect()
}

/// That of the nodes which have the same host name or IP address, if they agree.
fn zone_at<'a>(member: &Address, nodes: &'a [(Address, Zone)]) -> Option<&'a Zone> {
    let mut beside =
        nodes.iter().filter(|(address, _)| address.host() == member.host()).map(|(_, zone)| zone);
    beside.next().filter(|first| beside.all(|zone| zone == *first))
}
