//! Chooses, in advance, the host that each container goes to if its home fails.
//!
//! The containers of each failure domain are dealt out evenly over the hosts outside it. So if each host has two or more,
//! the loss of one zone of three, or of one machine, adds at most half to any survivor's containers.
//!
//! The hosts on machines that are [reserved](anabranch_model::topology::reserved) for controllers have no segments. They stand
//! in only for each other, unless the other hosts lack the room.
//!
//! Stand-ins follow only which hosts belong to the cluster, and as few change as may. Every client is told of each change.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::{ContainerId, Machine, NodeName, Zone};
use anabranch_registry::records::HostRecord;

use crate::state::{ContainerAssignment, Placement, SeatChange};

/// What may fail as a whole.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Domain<'a> {
    Zone(&'a Zone),
    Machine(&'a Machine),
    Host(&'a NodeName),
}

/// Gives each host the number of its failure domain. Those are of the largest kind of which the cluster has several.
pub fn failure_domains<'a>(hosts: &[&'a HostRecord]) -> BTreeMap<NodeName, usize> {
    let kinds: [fn(&'a HostRecord) -> Domain<'a>; 3] = [
        |host| host.zone.as_ref().map_or(Domain::Machine(&host.machine), Domain::Zone),
        |host| Domain::Machine(&host.machine),
        |host| Domain::Host(&host.name),
    ];
    let of_kind = |domain: fn(&'a HostRecord) -> Domain<'a>| {
        let all = Vec::from_iter(BTreeSet::from_iter(hosts.iter().copied().map(domain)));
        let number =
            |&host: &&'a HostRecord| (host.name.clone(), all.partition_point(|it| *it < domain(host)));
        (all.len() > 1).then(|| hosts.iter().map(number).collect())
    };
    kinds.into_iter().find_map(of_kind).unwrap_or_default()
}

/// How many of others' containers a host has room for.
pub fn room_for_guests(own: usize) -> usize {
    own.div_ceil(2)
}

struct Candidate<'a> {
    name: &'a NodeName,
    domain: usize,
    is_reserved: bool,
    /// How many containers it is home to, by which it is given more or fewer of others'.
    size: usize,
    /// How many it stands in for.
    total: usize,
}

/// The changes that give every container a stand-in outside its home's failure domain, and no host more than its part.
pub fn choose(
    placement: &Placement,
    hosts: &[&HostRecord],
    domains: &BTreeMap<NodeName, usize>,
    reserved: &BTreeSet<NodeName>,
) -> Vec<(ContainerId, SeatChange)> {
    let (mut by_domain, mut totals) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, usize>::new());
    for (&container, seat) in &placement.seats {
        by_domain.entry(domains.get(&seat.preferred_host).copied()).or_default().push((container, seat));
        *totals.entry(seat.stand_in.as_ref()).or_default() += 1;
    }
    let mut candidates =
        Vec::from_iter(hosts.iter().filter_map(|HostRecord { name, containers, .. }| {
            let total = totals.get(&Some(name)).copied().unwrap_or(0);
            let (is_reserved, size) = (reserved.contains(name), (*containers).max(1) as usize);
            Some(Candidate { name, domain: *domains.get(name)?, is_reserved, size, total })
        }));
    candidates.sort_unstable_by_key(|it| it.name);
    let mut changes = Vec::new();
    for (domain, seats) in by_domain {
        match domain {
            Some(domain) => changes.extend(deal_out_domain(domain, seats, &mut candidates, reserved)),
            None => changes.extend(
                seats.iter().filter(|it| it.1.stand_in.is_some()).map(|it| (it.0, SeatChange::StandIn(None))),
            ),
        }
    }
    changes
}

fn deal_out_domain(
    domain: usize,
    seats: Vec<(ContainerId, &ContainerAssignment)>,
    candidates: &mut [Candidate],
    reserved: &BTreeSet<NodeName>,
) -> Vec<(ContainerId, SeatChange)> {
    let outside = |is_reserved| move |it: &Candidate| it.domain != domain && it.is_reserved == is_reserved;
    let [ordinary_room, reserved_room] = [false, true].map(outside).map(|is_among| {
        candidates.iter().filter(|it| is_among(it)).map(|it| room_for_guests(it.size)).sum::<usize>()
    });
    let is_empty = |(_, seat): &(_, &ContainerAssignment)| reserved.contains(&seat.preferred_host);
    let are_apart = seats.iter().filter(|it| is_empty(it)).count() <= reserved_room;
    let (empty, others): (Vec<_>, Vec<_>) = seats.iter().partition(|it| are_apart && is_empty(it));
    if others.len() > ordinary_room {
        return deal_out(seats, candidates, |it| it.domain != domain);
    }
    [deal_out(others, candidates, outside(false)), deal_out(empty, candidates, outside(true))].concat()
}

/// `candidates` are in the order of their names.
fn deal_out(
    mut seats: Vec<(ContainerId, &ContainerAssignment)>,
    candidates: &mut [Candidate],
    is_eligible: impl Fn(&Candidate) -> bool,
) -> Vec<(ContainerId, SeatChange)> {
    let sizes: usize = candidates.iter().filter(|it| is_eligible(it)).map(|it| it.size).sum();
    let containers = seats.len();
    let part =
        |host: &Candidate| if is_eligible(host) { (containers * host.size).div_ceil(sizes) } else { 0 };
    // The homes of the containers that each candidate has been dealt.
    let mut dealt = vec![Vec::new(); candidates.len()];
    // One that is at its stand-in keeps that, if any does.
    seats.sort_by_key(|(_, seat)| Some(&seat.host) != seat.stand_in.as_ref());
    seats.retain(|(_, seat)| {
        let found = candidates.binary_search_by_key(&seat.stand_in.as_ref(), |it| Some(it.name));
        let Ok(index) = found else { return true };
        let is_kept = dealt[index].len() < part(&candidates[index]);
        dealt[index].extend(is_kept.then_some(&seat.preferred_host));
        candidates[index].total -= usize::from(!is_kept);
        !is_kept
    });
    let mut changes = Vec::new();
    for (container, ContainerAssignment { preferred_host: home, .. }) in seats {
        let with_room =
            candidates.iter_mut().zip(&mut dealt).filter(|(host, homes)| homes.len() < part(host));
        let best = with_room.min_by_key(|(host, homes)| {
            (homes.iter().filter(|it| **it == home).count(), homes.len(), host.total, host.name < home)
        });
        let (host, homes) = best.expect("the parts add up to all the containers");
        homes.push(home);
        host.total += 1;
        changes.push((container, SeatChange::StandIn(Some(host.name.clone()))));
    }
    changes
}
