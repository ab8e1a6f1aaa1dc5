//! A machine whose network was too slow for a few seconds must not be kept under by its clients' reactions.

use std::time::Duration;

use crate::congestion::at_10_and_80_hosts;
use crate::congestion::terminals::Terminals;
use crate::rig::{Cluster, run_with};
use crate::{MILLISECOND, SECOND};

const TERMINALS: u32 = 600;
/// So ten hosts have all the load, in a cluster of any size.
const SEGMENTS: u32 = 10;

at_10_and_80_hosts!(latency_is_normal_within_five_seconds_of_a_choke_of_the_leaders_machine);

#[test]
fn latency_is_soon_normal_after_a_choke_of_an_owner_among_10_hosts() {
    run_with(true, 10, 1, latency_is_normal_within_five_seconds_of_a_choke_of_an_owners_machine);
}

#[test]
fn latency_is_soon_normal_after_a_choke_of_an_owner_among_80_hosts() {
    run_with(true, 80, 1, latency_is_normal_within_five_seconds_of_a_choke_of_an_owners_machine);
}

/// Packets a second, each way, which is about twice what the machine needs. A controller hears from every host.
fn cap(cluster: &Cluster, machine: usize) -> u32 {
    3000 + if machine < 3 { 60 * cluster.hosts.len() as u32 } else { 0 }
}

fn machine_of(name: &str) -> usize {
    name.rsplit('-').next().unwrap().parse().unwrap()
}

async fn require_recovery(cluster: &Cluster, terminals: Terminals, choked: usize) {
    let world = &cluster.world;
    let machine = |number: usize| world.machine(&number.to_string());
    for node in world
        .nodes()
        .iter()
        .filter(|it| ["host-", "log-", "controller-"].iter().any(|role| it.name().starts_with(role)))
    {
        let number = machine_of(node.name());
        machine(number).add(node).limit_packets(cap(cluster, number)).limit_descriptors(1024);
    }
    world.sleep(2 * SECOND).await;
    let began = world.elapsed();
    machine(choked).limit_packets(cap(cluster, choked) / 8);
    world.sleep(4 * SECOND).await;
    machine(choked).limit_packets(cap(cluster, choked));
    world.sleep(8 * SECOND).await;
    let waits = world.env().timeout(5 * SECOND, terminals.finish()).await.expect("it has collapsed");
    let p99 = |from: Duration, seconds| {
        let within = waits.iter().filter(|(at, _)| (from..from + SECOND * seconds).contains(at));
        let mut waits = Vec::from_iter(within.map(|(_, wait)| *wait));
        waits.sort_unstable();
        waits[waits.len() * 99 / 100]
    };
    let (before, during) = (p99(began - 2 * SECOND, 1), p99(began, 4));
    let after = Vec::from_iter((4..12).map(|second| p99(began + SECOND * second, 1)));
    let (sent, moves) = (world.node("terminals").sent(), world.count("container_moved"));
    println!("p99 {before:.0?}, {during:.0?} in the choke, and then {after:.0?}; {moves} moves; {sent:?}");
    assert!(world.node(&format!("host-{choked}")).received().dropped > 0, "it was not choked");
    assert!(
        after[5..].iter().chain([&before]).all(|p99| *p99 < 50 * MILLISECOND),
        "latency is not normal: {before:?}, {after:?}"
    );
}

async fn latency_is_normal_within_five_seconds_of_a_choke_of_an_owners_machine(cluster: Cluster) {
    let terminals = Terminals::start(&cluster, TERMINALS, SEGMENTS).await;
    let last_owner = terminals.owners(&cluster).await.iter().map(|it| machine_of(it.name())).max().unwrap();
    require_recovery(&cluster, terminals, last_owner).await;
}

async fn latency_is_normal_within_five_seconds_of_a_choke_of_the_leaders_machine(cluster: Cluster) {
    let terminals = Terminals::start(&cluster, TERMINALS, SEGMENTS).await;
    let leader = cluster.client("admin").await.status().await.unwrap().leader;
    require_recovery(&cluster, terminals, machine_of(leader.as_str())).await;
}
