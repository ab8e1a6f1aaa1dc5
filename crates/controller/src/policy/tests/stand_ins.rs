//! Whole zones and hosts fail in clusters of many shapes, whose other hosts do at once what they are assigned.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anabranch_model::{BootId, ContainerId, NodeName};
use anabranch_registry::records::HostRecord;
use anabranch_wire::calls::health::Component;
use anabranch_wire::calls::orders::{ContainerReport, Phase};
use anabranch_world::World;

use crate::Settings;
use crate::policy::{ContainerPlacer, SegmentPlacer};
use crate::state::{ContainerAssignment, Placement, PlacementChange, SeatChange, Uptime};

struct Cluster {
    placer: ContainerPlacer,
    placement: Placement,
    now: Instant,
    zones: usize,
    containers: u32,
}

fn name(host: usize) -> NodeName {
    format!("host-{host}").parse().unwrap()
}

impl Cluster {
    /// The hosts join one at a time, and zones take turns.
    fn new(hosts: usize, zones: usize, containers: u32) -> Self {
        let now = World::run(0, |world| async move { world.env().now() });
        let placer = ContainerPlacer::new(&Settings::default(), now);
        let mut cluster = Self { placer, placement: Placement::default(), now, zones, containers };
        (0..hosts).for_each(|host| drop(cluster.add(host)));
        cluster.now += Duration::from_secs(60);
        (0..hosts).for_each(|host| cluster.report(host));
        cluster
    }

    fn with_controllers_on(mut self, hosts: &[usize]) -> Self {
        self.placer.note_controllers(hosts.iter().map(|&it| name(it).as_str().parse().unwrap()).collect());
        self.place();
        self
    }

    /// How many containers of other hosts than these are on one of them.
    fn guests_of(&self, hosts: &[usize]) -> usize {
        let is_among = |host: &NodeName| hosts.iter().any(|&it| name(it) == *host);
        self.away().filter(|seat| is_among(&seat.host) && !is_among(&seat.preferred_host)).count()
    }

    fn add(&mut self, host: usize) -> Vec<Vec<(ContainerId, SeatChange)>> {
        self.placer.enrol(HostRecord {
            name: name(host),
            machine: name(host).as_str().parse().unwrap(),
            address: format!("{}:1", name(host)).parse().unwrap(),
            boot: BootId(1),
            containers: self.containers,
            draining: false,
            zone: (self.zones > 0).then(|| format!("zone-{}", host % self.zones).parse().unwrap()),
        });
        self.place()
    }

    fn report(&mut self, host: usize) {
        let (host, seats) = (name(host), &self.placement.seats);
        let own = seats.iter().filter(|(_, seat)| seat.host == host);
        let reports = own.map(|(&id, seat)| ContainerReport::new(id, seat.epoch, Phase::Serving));
        self.placer.note_report(&host, reports.collect(), self.now);
        let ready_for = seats.iter().filter(|(_, seat)| seat.successor.as_ref() == Some(&host));
        self.placer.record_readiness(&host, ready_for.map(|it| *it.0).collect(), Vec::new(), self.now);
    }

    /// Gives the records that change seats.
    fn place(&mut self) -> Vec<Vec<(ContainerId, SeatChange)>> {
        let mut records = Vec::new();
        while let Some(change) = self.placer.next_change(&self.placement, &SegmentPlacer::default(), self.now)
        {
            if let PlacementChange::Seats(changes) = &change {
                records.push(changes.clone());
            }
            self.placement.apply(change, Uptime::default());
        }
        records
    }

    fn crash(&mut self, hosts: impl IntoIterator<Item = usize>) -> Vec<Vec<(ContainerId, SeatChange)>> {
        for host in hosts.into_iter().map(name) {
            self.placer.note_break(&host, self.now);
            self.placement.apply(PlacementChange::HostDown(host), Uptime::default());
        }
        self.place()
    }

    fn most_on_one_host(&self) -> u32 {
        let mut counts = BTreeMap::<_, u32>::new();
        self.placement.seats.values().for_each(|seat| *counts.entry(&seat.host).or_default() += 1);
        counts.into_values().max().unwrap()
    }

    fn away(&self) -> impl Iterator<Item = &ContainerAssignment> {
        self.placement.seats.values().filter(|seat| seat.host != seat.preferred_host)
    }
}

#[test]
fn a_lost_zone_is_one_record_and_gives_no_survivor_over_half_as_much_again() {
    for (hosts, containers) in [(3, 2), (6, 2), (9, 4), (21, 6), (60, 2)] {
        for zone in 0..3 {
            let mut cluster = Cluster::new(hosts, 3, containers);
            let records = cluster.crash((zone..hosts).step_by(3));
            assert_eq!(Vec::from_iter(records.iter().map(Vec::len)), [hosts / 3 * containers as usize]);
            assert!(cluster.away().all(|seat| seat.stand_in.as_ref() == Some(&seat.host)));
            assert_eq!(cluster.most_on_one_host(), containers * 3 / 2, "{hosts} hosts");
        }
    }
}

#[test]
fn any_two_hosts_give_no_survivor_more_than_one_container() {
    for zones in [0, 1, 3] {
        for (first, second) in (0..9).flat_map(|first| (0..first).map(move |second| (first, second))) {
            let mut cluster = Cluster::new(9, zones, 2);
            cluster.crash([first, second]);
            assert_eq!(
                (cluster.away().count(), cluster.most_on_one_host()),
                (4, 3),
                "{zones}: {first}, {second}"
            );
        }
    }
}

#[test]
fn a_stand_in_that_has_room_but_a_guest_from_another_zone_gets_no_second_while_others_have_none() {
    for (first, second) in (0..18).step_by(3).flat_map(|first| (1..18).step_by(3).map(move |it| (first, it)))
    {
        let mut cluster = Cluster::new(18, 3, 3);
        cluster.crash([first]);
        cluster.crash([second]);
        let mut homes = BTreeMap::new();
        for seat in cluster.away() {
            let home = *homes.entry(&seat.host).or_insert(&seat.preferred_host);
            assert_eq!(*home, seat.preferred_host, "{} has guests from both", seat.host);
        }
    }
}

#[test]
fn the_one_host_that_nobody_doubts_gets_no_more_than_its_part_of_a_lost_zone() {
    let mut cluster = Cluster::new(18, 3, 2);
    cluster.placer.doubted = (2..18).map(|host| Component::Host(name(host))).collect();
    cluster.crash((0..18).step_by(3));
    assert_eq!((cluster.away().count(), cluster.most_on_one_host()), (12, 3));
}

#[test]
fn the_hosts_beside_controllers_get_no_container_with_segments_while_others_have_room() {
    let shapes = [(30, 3, 2), (30, 3, 4), (150, 3, 2), (40, 4, 2), (30, 0, 2)];
    for ((hosts, zones, containers), are_others_doubted) in
        shapes.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        for first in 0..4 {
            let mut cluster = Cluster::new(hosts, zones, containers).with_controllers_on(&[0, 1, 2]);
            let doubted = (3..hosts).filter(|_| are_others_doubted);
            cluster.placer.doubted = doubted.map(|host| Component::Host(name(host))).collect();
            let lost = Vec::from_iter(
                (0..hosts).filter(|host| host % [zones, hosts][usize::from(zones == 0)] == first),
            );
            cluster.crash(lost.clone());
            assert_eq!(cluster.away().count(), lost.len() * containers as usize);
            assert_eq!(cluster.guests_of(&[0, 1, 2]), 0, "{hosts} hosts, {zones} zones, without {lost:?}");
            assert!(cluster.most_on_one_host() <= containers * 3 / 2);
            assert!(
                cluster.away().all(|seat| are_others_doubted || seat.stand_in.as_ref() == Some(&seat.host))
            );
        }
    }
}

#[test]
fn the_hosts_beside_controllers_stand_in_if_the_cluster_is_small_or_the_others_lack_room() {
    for (hosts, controllers, guests) in [(27, [0, 1, 2], 2), (30, [1, 2, 4], 3)] {
        let mut cluster = Cluster::new(hosts, 3, 2).with_controllers_on(&controllers);
        cluster.crash((0..hosts).step_by(3));
        let reserved = Vec::from_iter(controllers.into_iter().filter(|it| it % 3 != 0));
        assert_eq!((cluster.guests_of(&reserved), cluster.most_on_one_host()), (guests, 3));
        assert!(cluster.away().all(|seat| seat.stand_in.as_ref() == Some(&seat.host)));
    }
}

#[test]
fn a_host_that_had_to_take_too_many_passes_them_on_once_others_can_take_them() {
    let mut cluster = Cluster::new(9, 3, 2);
    let others = [2, 4, 5, 7, 8].map(name);
    others.iter().for_each(|host| cluster.placer.note_break(host, cluster.now));
    cluster.crash((0..9).step_by(3));
    assert_eq!(cluster.most_on_one_host(), 8);
    let mut moves = 0;
    for _ in 0..100 {
        cluster.now += Duration::from_millis(100);
        (0..9).filter(|host| host % 3 != 0).for_each(|host| cluster.report(host));
        moves += cluster.place().concat().iter().filter(|it| matches!(it.1, SeatChange::Move { .. })).count();
    }
    assert_eq!((moves, cluster.most_on_one_host()), (5, 3));
}

#[test]
fn a_host_that_joins_changes_few_stand_ins() {
    for zones in [0, 3] {
        let mut cluster = Cluster::new(30, zones, 2);
        for host in 30..36 {
            assert!(cluster.add(host).concat().len() <= 6, "host {host}, among {zones} zones");
        }
    }
}

#[test]
fn a_zone_goes_home_in_waves_of_a_few_containers_and_one_for_each_host() {
    let (mut cluster, mut waves) = (Cluster::new(18, 3, 2), Vec::new());
    cluster.crash((0..18).step_by(3));
    while cluster.away().count() > 0 {
        cluster.now += Duration::from_millis(100);
        (0..18).for_each(|host| cluster.report(host));
        let changes = cluster.place().concat().into_iter();
        let mut homes = Vec::from_iter(changes.filter_map(|(_, change)| match change {
            SeatChange::Move { host, .. } => Some(host),
            _ => None,
        }));
        homes.dedup();
        waves.extend((!homes.is_empty()).then_some(homes.len()));
    }
    assert_eq!(waves, [3; 4]);
}
