//! Faults that destroy nothing durable. Any number of them may strike at once, anywhere.

use std::time::Duration;

use anabranch_world::{Conditions, Impairment, Node};
use futures::future::join_all;

use super::Strike;
use crate::{Chance, Cluster};

pub async fn crash(mut strike: Strike) {
    let process = strike.process();
    process.crash();
    strike.last().await;
    process.start();
}

pub async fn power_loss(mut strike: Strike) {
    let process = strike.process();
    process.lose_power();
    strike.last().await;
    process.start();
}

/// Every machine at once. They come back one by one.
pub async fn power_cut(mut strike: Strike) {
    let outages = strike.cluster.processes().into_iter().map(|process| {
        process.lose_power();
        let outage = strike.cluster.world.sleep(strike.rng.span(strike.span));
        async move {
            outage.await;
            process.start();
        }
    });
    join_all(outages).await;
}

pub async fn pause(mut strike: Strike) {
    let process = strike.process();
    process.node.pause();
    strike.last().await;
    process.node.resume();
}

/// One process stops for part of every period, as on a machine that is starved of CPU.
pub async fn stutter(mut strike: Strike) {
    let (node, world) = (strike.process().node.clone(), strike.cluster.world.clone());
    let period = Duration::from_millis(strike.rng.up_to(2000, 6));
    let stop = period.mul_f64(strike.rng.pick(&[0.2, 0.6, 0.9]));
    for _ in 0..=strike.span.as_millis() / period.as_millis() {
        node.pause();
        world.sleep(stop).await;
        node.resume();
        world.sleep(period - stop).await;
    }
}

/// One process sleeps through a restart of all the others, and wakes among servers that have forgotten it.
pub async fn sleeping_through_a_restart(mut strike: Strike) {
    let (sleeper, mut others) = (strike.process(), strike.cluster.processes());
    others.retain(|other| other.node != sleeper.node);
    sleeper.node.pause();
    strike.last().await;
    for other in others {
        other.crash();
        other.start();
    }
    strike.cluster.world.sleep(strike.rng.span(Duration::from_secs(1))).await;
    sleeper.node.resume();
}

pub async fn clock_jump(mut strike: Strike) {
    let jump = strike.rng.pick(&[Node::jump_clock_back, Node::jump_clock_forward]);
    jump(&strike.process().node, strike.rng.span(Duration::from_secs(3600)));
}

pub async fn reset(mut strike: Strike) {
    let victim = strike.process();
    for other in strike.cluster.processes().iter().filter(|_| strike.rng.bool()) {
        strike.cluster.world.reset(&victim.node, &other.node);
    }
}

/// One node cannot send, or cannot hear, or can do neither.
pub async fn isolation(mut strike: Strike) {
    let victim = strike.process().node.clone();
    let (mute, deaf) = strike.rng.pick(&[(true, false), (false, true), (true, true)]);
    cut(strike, |from, to| (mute && *from == victim) || (deaf && *to == victim)).await;
}

/// As [`isolation`], but only from the nodes of one role: a leader from the hosts, say, or a host from storage.
pub async fn isolation_from_a_role(mut strike: Strike) {
    let role_of = |node: &Node| node.name().split('-').next().map(str::to_owned);
    let (victim, role) =
        (strike.process().node.clone(), role_of(&strike.rng.pick(&strike.cluster.processes()).node));
    let (mute, deaf) = strike.rng.pick(&[(true, false), (false, true), (true, true)]);
    let is_between = |a: &Node, b: &Node| *a == victim && role_of(b) == role;
    cut(strike, |from, to| (mute && is_between(from, to)) || (deaf && is_between(to, from))).await;
}

/// One node's packets are late, or some are lost, or all the large ones are.
pub async fn impairment(mut strike: Strike) {
    let (victim, world, sound) =
        (strike.process().node.clone(), strike.cluster.world.clone(), Impairment::default());
    let impairment = match strike.rng.u8(..3) {
        0 => Impairment { delay: strike.rng.span(Duration::from_secs(1)), ..sound },
        1 => Impairment { loss_chance: strike.rng.pick(&[0.05, 0.3]), ..sound },
        _ => Impairment { largest_packet_bytes: Some(strike.rng.pick(&[100, 1400])), ..sound },
    };
    let (others, is_both_ways) = (strike.cluster.processes(), strike.rng.bool());
    for other in &others {
        world.impair(&victim, &other.node, impairment);
        is_both_ways.then(|| world.impair(&other.node, &victim, impairment));
    }
    strike.last().await;
    others.iter().for_each(|other| world.mend(&victim, &other.node));
}

/// Random links fail, each in one direction, so that no two nodes see the same cluster.
pub async fn frayed_links(mut strike: Strike) {
    let (odds, mut rng) = (strike.rng.pick(&[4, 8, 16]), strike.rng.fork());
    cut(strike, |_, _| rng.one_in(odds)).await;
}

/// Two sides, and some nodes that reach both.
pub async fn partition(mut strike: Strike) {
    let mut sides = [Vec::new(), Vec::new(), Vec::new()];
    for process in strike.cluster.processes() {
        sides[strike.rng.usize(..3)].push(process.node.clone());
    }
    let [left, right, _] = sides;
    cut(strike, |a, b| (left.contains(a) && right.contains(b)) || (left.contains(b) && right.contains(a)))
        .await;
}

/// What the cuts have stalled either goes on or is lost.
pub async fn cut(mut strike: Strike, mut is_cut: impl FnMut(&Node, &Node) -> bool) {
    let (world, processes) = (strike.cluster.world.clone(), strike.cluster.processes());
    let links = processes.iter().flat_map(|from| processes.iter().map(|to| (&from.node, &to.node)));
    let links: Vec<_> = Vec::from_iter(links.filter(|(from, to)| from != to && is_cut(from, to)));
    links.iter().for_each(|(from, to)| world.cut_one_way(from, to));
    strike.last().await;
    for (from, to) in links {
        if strike.rng.one_in(4) {
            world.reset(from, to);
        }
        world.mend(from, to);
    }
}

pub async fn delays(mut strike: Strike) {
    let (spike_chance, longest_spike) =
        (strike.rng.pick(&[0.01, 0.2]), strike.rng.span(Duration::from_secs(3)));
    let Cluster { world, conditions, .. } = &*strike.cluster;
    world.set_conditions(Conditions { spike_chance, longest_spike, ..conditions.clone() });
    strike.last().await;
    world.set_conditions(conditions.clone());
}

pub async fn registry_outage(mut strike: Strike) {
    let registry = strike.cluster.processes()[0].clone();
    if strike.rng.bool() {
        registry.crash()
    } else {
        registry.node.pause()
    }
    strike.last().await;
    registry.node.resume();
    registry.start();
}

pub async fn registry_writes_astray(mut strike: Strike) {
    strike.cluster.registry.set_astray_percent(strike.rng.pick(&[20, 80]));
    strike.last().await;
    strike.cluster.registry.set_astray_percent(0);
}

pub async fn slow_disk(mut strike: Strike) {
    let disk = strike.log_server().node.disk();
    disk.slow_writes(strike.rng.span(Duration::from_secs(1)));
    strike.last().await;
    disk.slow_writes(Duration::ZERO);
}

pub async fn stalled_disk(mut strike: Strike) {
    let disk = strike.log_server().node.disk();
    disk.stall(true);
    strike.last().await;
    disk.stall(false);
}

/// Something else takes all the room that the server has not yet claimed.
pub async fn full_disk(mut strike: Strike) {
    let disk = strike.log_server().node.disk();
    disk.set_capacity(Some(disk.used_bytes()));
    strike.last().await;
    disk.set_capacity(None);
}

pub async fn failed_sync(mut strike: Strike) {
    strike.log_server().node.disk().fail_next_sync();
}

pub fn put_right(cluster: &Cluster) {
    cluster.world.heal();
    cluster.world.set_conditions(cluster.conditions.clone());
    cluster.registry.set_astray_percent(0);
    for process in cluster.processes() {
        let disk = process.node.disk();
        disk.slow_writes(Duration::ZERO);
        disk.stall(false);
        disk.set_capacity(None);
        process.node.resume();
        process.start();
    }
}
