//! What the hosts are told of the placement.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::topology::interleave_zones;
use anabranch_model::{Address, ContainerId, NodeName};
use anabranch_wire::calls::orders::{Assign, Assignment, StrandedOwner};
use anabranch_wire::routes::FailoverHints;

use super::Placement;

impl Placement {
    pub(in crate::state) fn assign(&self, new_containers: BTreeSet<ContainerId>) -> Assign {
        let zones = Vec::from_iter(BTreeSet::from_iter(self.zones.values()));
        let empty = |host: &NodeName, address: &Address| Assignment {
            host: host.clone(),
            address: address.clone(),
            boot: self.boots.get(host).copied(),
            containers: Vec::new(),
            successor_for: Vec::new(),
            is_sick: self.verdict_on(host).is_some(),
            hints: FailoverHints {
                zone: self.zones.get(host).map(|zone| zones.partition_point(|it| *it < zone) as u16),
                stands_in_for: Vec::new(),
            },
        };
        let mut hosts = BTreeMap::from_iter(self.hosts.iter().map(|(host, at)| (host, empty(host, at))));
        let mut stranded = BTreeMap::<_, Vec<_>>::new();
        for (&container, seat) in &self.seats {
            if let Some(assignment) = hosts.get_mut(&seat.host) {
                assignment.containers.push((container, seat.epoch));
            }
            if let Some(assignment) = seat.successor.as_ref().and_then(|host| hosts.get_mut(host)) {
                assignment.successor_for.push(container);
            }
            if let Some(assignment) = seat.stand_in.as_ref().and_then(|host| hosts.get_mut(host)) {
                assignment.hints.stands_in_for.push(container);
            }
            // Its address may have passed to a host that is up.
            let is_out_of_use =
                |(_, address): &&(NodeName, Address)| self.hosts.values().all(|it| it != address);
            if let Some(owner) = seat.stranded_owner.as_ref().filter(is_out_of_use) {
                stranded
                    .entry(owner)
                    .or_default()
                    .extend((!new_containers.contains(&container)).then_some(container));
            }
        }
        let stranded = stranded.into_iter().map(|((host, address), containers)| StrandedOwner {
            address: address.clone(),
            boot: self.boots.get(host).copied(),
            containers,
        });
        hosts.retain(|&host, it| !(self.draining.contains(host) && it.containers.is_empty()));
        Assign {
            leader: Default::default(),
            version: self.version,
            routes_version: self.version,
            new_containers,
            drained: self.draining.iter().filter(|it| self.served_by(it).is_empty()).cloned().collect(),
            hosts: interleave_zones(hosts.into_values(), |it| self.zones.get(&it.host).cloned()),
            stranded: stranded.filter(|it| !it.containers.is_empty()).collect(),
            sick_log_servers: self.sick_log_servers(),
            voucher_key: self.voucher_key.unwrap_or_default(),
            master_keys: self.master_keys.clone(),
        }
    }
}
