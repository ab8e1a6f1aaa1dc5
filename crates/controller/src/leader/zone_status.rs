//! Whether the cluster would go on if one zone were lost now.
//!
//! Outside that zone it needs a quorum of every log, most keepers, most of the registry's members, a controller and a host. A node that
//! is down already does not count, and nor does one that names no zone, since it may be in any.
//! A log server counts only if its disk has just taken a write. A controller or a host counts only if it is connected to a
//! member of the registry that would be left, since it could take nothing over without one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anabranch_ledger::KeeperCensus;
use anabranch_model::{Address, LogId, NodeName, Zone};
use anabranch_registry::records::{ControllerRecord, LogRecord};
use anabranch_registry::{MemberId, Membership};
use anabranch_wire::calls::control::{HostStatus, LogServerStatus, ZoneStatus};
use futures::future::join_all;

use super::ControllerContext;

/// The nodes that could take over, each with the members of the registry that it is connected to.
pub struct Successors {
    pub hosts: BTreeMap<NodeName, Vec<MemberId>>,
    pub standbys: BTreeMap<Arc<Address>, Vec<MemberId>>,
}

/// They are asked only in a cluster that has zones.
pub async fn ready_standbys(context: &ControllerContext) -> BTreeMap<Arc<Address>, Vec<MemberId>> {
    let has_zones = context.registry.follow::<ControllerRecord>().view().values().any(|it| it.zone.is_some());
    if has_zones { context.standbys.ready(&context.peers).await } else { BTreeMap::new() }
}

pub async fn zone_statuses(
    context: &ControllerContext,
    hosts: &[HostStatus],
    log_servers: &[LogServerStatus],
    logs: &[(LogId, LogRecord)],
    ready: &Successors,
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
    let working = Vec::from_iter(members.serving.values().map(|member| zone_at(member, &nodes)));
    let members_in = |zone: &Zone| working.iter().filter(|it| **it == Some(zone)).count();
    let needs = logs.iter().map(|(log, it)| context.logs.zones_needed_by(*log, it, &zones, &up));
    let needs = join_all(needs).await;

    let own = registry.connected_members();
    let status = |zone: &Zone| {
        let is_elsewhere = |other: &Option<Zone>| other.as_ref().is_some_and(|it| it != zone);
        let short = needs.iter().filter(|it| it.contains(zone)).count();
        let keepers_left =
            log_servers.iter().filter(|it| is_elsewhere(&it.zone) && keepers.counting.contains(&it.name));
        let members_left = working.len() - members_in(zone);
        let loses_registry = members.size > 0 && 2 * members_left <= members.size;
        let keeps_registry =
            |connected: &Vec<_>| loses_registry || has_member_outside(zone, connected, members, &nodes);
        let controllers = controllers.iter().filter(|it| is_elsewhere(&it.zone));
        let controllers =
            Vec::from_iter(controllers.filter_map(|it| {
                if it.name == *name { Some(&own) } else { ready.standbys.get(&it.address) }
            }));
        let hosts = Vec::from_iter(hosts.iter().filter(|it| it.up && is_elsewhere(&it.zone)));
        let hosts_lack_registry =
            !hosts.iter().filter_map(|it| ready.hosts.get(&it.name)).any(keeps_registry);
        let risks = [
            (short > 0, format!("{short} of {} logs would have too few copies", logs.len())),
            (loses_registry, "the registry would have no quorum".into()),
            (keepers_left.count() < keepers.set.majority(), "too few keepers would be left".into()),
            (controllers.is_empty(), "no controller would be left".into()),
            (hosts.is_empty(), "no host would be left".into()),
            (
                !controllers.is_empty() && !controllers.into_iter().any(keeps_registry),
                "the other controllers would not reach the registry".into(),
            ),
            (!hosts.is_empty() && hosts_lack_registry, "the other hosts would not reach the registry".into()),
        ];
        ZoneStatus {
            name: zone.clone(),
            risks: risks.into_iter().filter_map(|(applies, risk)| applies.then_some(risk)).collect(),
            is_registry_checked: members.size > 0 && !working.contains(&None),
        }
    };
    zones.iter().map(status).collect()
}

/// Whether one of the `connected` members serves, and is not known to be in `zone`.
fn has_member_outside(
    zone: &Zone,
    connected: &[MemberId],
    members: &Membership,
    nodes: &[(Address, Zone)],
) -> bool {
    let mut serving = connected.iter().filter_map(|it| members.serving.get(it));
    members.size == 0 || serving.any(|member| zone_at(member, nodes) != Some(zone))
}

/// That of the nodes which have the same host name or IP address, if they agree.
fn zone_at<'a>(member: &Address, nodes: &'a [(Address, Zone)]) -> Option<&'a Zone> {
    let mut beside =
        nodes.iter().filter(|(address, _)| address.host() == member.host()).map(|(_, zone)| zone);
    beside.next().filter(|first| beside.all(|zone| zone == *first))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_keeps_the_registry_only_by_a_member_that_serves_outside_the_lost_zone() {
        let address = |text: &str| text.parse::<Address>().unwrap();
        let nodes = ["a", "b", "c"].map(|it| (address(&format!("{it}:7400")), it.parse().unwrap()));
        let serving = [(1, address("a:2379")), (2, address("b:2379"))].into();
        let members = Membership { size: 3, serving, faults: Vec::new() };
        let keeps = |connected: &[MemberId]| has_member_outside(&nodes[0].1, connected, &members, &nodes);
        assert!(keeps(&[1, 2]) && !keeps(&[1]) && !keeps(&[1, 3]) && !keeps(&[]));
    }
}
