//! Troubles that no move can cure. No log may get a new owner, while they last or as they end.

use std::time::Duration;

use anabranch_storage::file_store::Conditions;
use anabranch_world::{Impairment, Node, World};
use futures::future::{join, join_all};

use super::trial::{MACHINES, Trial, at_seeds, at_seeds_with, at_these_seeds, ms, production};
use super::waits::WRITES;
use crate::rig::SECOND;

const LASTS: Duration = Duration::from_secs(15);

async fn require_no_takeover(trial: &Trial, trouble: impl AsyncFn(&Trial)) {
    let before = trial.takeovers().await;
    trouble(trial).await;
    trial.mend().await;
    trial.world.sleep(5 * SECOND).await;
    let takeovers = trial.takeovers().await - before;
    trial.require(takeovers == 0, || format!("{takeovers} takeovers"));
}

fn nothing_moves(seeds: u64, trouble: impl AsyncFn(&Trial)) {
    at_seeds(seeds, async |trial| require_no_takeover(trial, &trouble).await);
}

/// This also shows that the limits of the other tests can be met.
#[test]
fn nothing_moves_and_latency_is_normal_without_faults() {
    nothing_moves(4, async |trial| {
        trial.world.sleep(2 * LASTS).await;
        trial.require_normal(&trial.since(Duration::ZERO));
    });
}

#[test]
fn nothing_moves_when_all_hosts_lag() {
    nothing_moves(3, async |trial| {
        let delay = ms([100, 30, 10][trial.world.seed() as usize % 3]);
        let late = Impairment { delay, ..Impairment::default() };
        trial.all("host").iter().for_each(|host| trial.impair_sending(host, late));
        trial.world.sleep(LASTS).await;
    });
}

#[test]
fn nothing_moves_when_all_hosts_stutter_together() {
    nothing_moves(3, async |trial| {
        let (stop, period) = [(150, 250), (60, 100), (400, 1000)][trial.world.seed() as usize % 3];
        trial.stutter(&trial.all("host"), ms(stop), ms(period), LASTS).await;
    });
}

#[test]
fn nothing_moves_when_all_hosts_stutter_out_of_step() {
    nothing_moves(3, async |trial| {
        let (stop, period) = [(150, 250), (60, 100), (30, 60)][trial.world.seed() as usize % 3];
        let stutter = async |host: Node| {
            trial.world.sleep(ms(trial.world.rng().u64(..period))).await;
            trial.stutter(&[host], ms(stop), ms(period), LASTS).await;
        };
        join_all(trial.all("host").into_iter().map(stutter)).await;
    });
}

/// Every node runs for a moment, and then waits its turn for a time that is a matter of chance.
async fn starve(world: &World, nodes: impl Iterator<Item = Node>, span: Duration) {
    let end = world.env().now() + span;
    let starve = async |node: Node| {
        while world.env().now() < end {
            let longest_ms = if world.rng().u32(..20) == 0 { 400 } else { 40 };
            node.pause();
            world.sleep(ms(world.rng().u64(..longest_ms))).await;
            node.resume();
            world.sleep(ms(3)).await;
        }
    };
    join_all(nodes.map(starve)).await;
}

fn servers(trial: &Trial) -> impl Iterator<Item = Node> {
    ["host", "log", "controller"].into_iter().flat_map(|role| trial.all(role))
}

/// The seeds take turns at freezing a host, cutting its power, cutting it off from the log servers, and making it lag.
#[test]
fn a_host_that_fails_is_replaced_though_the_whole_cluster_is_short_of_cpu() {
    at_seeds(8, async |trial| {
        let (world, host) = (&trial.world, trial.host(trial.victim()));
        starve(world, servers(trial), 6 * SECOND).await;
        match world.seed() % 4 {
            0 => host.node.pause(),
            1 => host.lose_power(),
            2 => trial.all("log").iter().for_each(|server| world.cut(&host.node, server)),
            _ => trial.impair_sending(&host.node, Impairment { delay: 3 * SECOND, ..Impairment::default() }),
        }
        let (takeovers, others) =
            (world.count("container_moved"), || servers(trial).filter(|it| *it != host.node));
        starve(world, others(), 6 * SECOND).await;
        trial.require(world.count("container_moved") > takeovers, || "its container has not moved".into());
        starve(world, others(), 10 * SECOND).await;
        trial.require_waits_under(&WRITES, 4 * SECOND, &trial.since(14 * SECOND));
        host.start();
    });
}

/// A fault may show at one seed in sixty, so there are 120. They take minutes, and are shared among threads.
#[test]
fn nothing_moves_when_the_whole_cluster_is_short_of_cpu() {
    let run = |seeds| {
        let trouble = async |trial: &Trial| starve(&trial.world, servers(trial), 2 * LASTS).await;
        at_these_seeds(production(), seeds, async |trial| require_no_takeover(trial, &trouble).await);
    };
    if std::env::var("SEED").is_ok() {
        return run(0..1);
    }
    std::thread::scope(|scope| {
        for first in (0..120).step_by(30) {
            scope.spawn(move || run(first..first + 30));
        }
    });
}

/// The leader has the longest wait that `starve` can draw, before the hosts have been late for long.
#[test]
fn the_leader_stays_when_it_is_the_first_to_suffer_from_a_shortage_of_cpu() {
    nothing_moves(3, async |trial| {
        let (world, leader) = (&trial.world, trial.rig.leader().await.node.clone());
        let wait = async {
            world.sleep(ms(world.seed() % 3 * 300)).await;
            trial.stutter(std::slice::from_ref(&leader), ms(400), SECOND, SECOND).await;
        };
        let stutter = async |host: Node| {
            world.sleep(ms(world.rng().u64(..30))).await;
            trial.stutter(&[host], ms(30), ms(33), 2 * SECOND).await;
        };
        join(wait, join_all(trial.all("host").into_iter().map(stutter))).await;
    });
}

/// Each host is answered a little later than the last, so at some moment most have their answers and some do not.
#[test]
fn a_container_that_has_failed_over_stays_when_long_term_storage_is_slow_for_all() {
    at_seeds(2, async |trial| {
        let mut hosts = trial.all("host");
        let dead = trial.host(trial.victim());
        dead.lose_power();
        trial.world.sleep(2 * SECOND).await;
        let (moves, status) = (trial.world.count("container_moved"), trial.status().await);
        let is_new_owner = |host: &Node| {
            status.hosts.iter().any(|it| it.name.to_string() == host.name() && it.containers.len() > 1)
        };
        hosts.sort_by_key(is_new_owner);
        for (rank, host) in hosts.iter().enumerate() {
            let late = Impairment { delay: ms(700 + 60 * rank as u64), ..Impairment::default() };
            trial.all("files").iter().for_each(|files| trial.world.impair(files, host, late));
        }
        trial.world.sleep(LASTS).await;
        let moves = trial.world.count("container_moved") - moves;
        trial.require(moves == 0, || format!("{moves} moves"));
        dead.start();
    });
}

/// The logs are small enough to fill, so that writers are throttled too.
#[test]
fn nothing_moves_when_long_term_storage_is_slow_or_down_for_all() {
    let mut tuning = production();
    (tuning.shape.budget_bytes, tuning.shape.file_bytes, tuning.host.tier_after) =
        (2 << 20, 32 << 10, SECOND);
    let trouble = async |trial: &Trial| {
        let well = Conditions::default();
        let seed = trial.world.seed() % 4;
        match seed {
            0 => trial.rig.deployment.set_storage(Conditions { outage: true, ..well }).await,
            1 => trial.rig.deployment.set_storage(Conditions { write_bytes_per_s: Some(5000), ..well }).await,
            2 => trial.rig.deployment.set_storage(Conditions { latency: 3 * SECOND, ..well }).await,
            _ => trial.all("files").iter().for_each(Node::pause),
        }
        trial.world.sleep(2 * LASTS).await;
        let is_throttled = trial.rig.containers().await.iter().any(|it| it.throttled);
        trial.require(is_throttled || seed == 2, || "no container was throttled".into());
    };
    at_seeds_with(tuning, 4, async |trial| require_no_takeover(trial, &trouble).await);
}

#[test]
fn nothing_moves_when_all_log_servers_pause_together() {
    nothing_moves(4, async |trial| {
        let stop = ms([300, 700, 1500, 3000][trial.world.seed() as usize % 4]);
        trial.stutter(&trial.all("log"), stop, stop + SECOND, stop + SECOND).await;
    });
}

#[test]
fn nothing_moves_after_one_hiccup_of_200_ms() {
    nothing_moves(MACHINES as u64, async |trial| {
        let (host, log_server) = (trial.host(trial.victim()).node.clone(), trial.log_server(trial.victim()));
        let nodes = match trial.world.seed() % 3 {
            0 => vec![host],
            1 => vec![host, log_server],
            _ => vec![trial.rig.leader().await.node.clone()],
        };
        trial.stutter(&nodes, ms(200), SECOND, SECOND).await;
    });
}

/// The host's first report to the standbys says that the leader has long not answered, as no one had.
#[test]
fn the_leader_stays_when_a_host_that_was_cut_off_reaches_it_a_moment_after_the_others() {
    at_seeds(3, async |trial| {
        let (world, host) = (&trial.world, trial.host(trial.victim()).node.clone());
        let (leader, deposed) = (trial.rig.leader().await.node.clone(), world.count("controller_deposed"));
        for outage_ms in [2000, 2250, 2500, 2750] {
            world.nodes().iter().for_each(|other| world.cut(&host, other));
            world.sleep(ms(outage_ms)).await;
            world.nodes().iter().filter(|it| **it != leader).for_each(|other| world.mend(&host, other));
            world.sleep(ms(300)).await;
            trial.mend().await;
            world.sleep(4 * SECOND).await;
        }
        trial.require(world.count("controller_deposed") == deposed, || "a sound leader was deposed".into());
    });
}
