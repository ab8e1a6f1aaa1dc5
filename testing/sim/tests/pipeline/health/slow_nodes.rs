//! Nodes that freeze, stutter, lag or flap. Latency is soon normal again, and stays so while the fault lasts.

use std::time::Duration;

use anabranch_world::{Impairment, Node};
use futures::future::join;

use super::trial::{Trial, at_seeds, ms};
use super::waits::{Kind, WRITES};
use crate::rig::SECOND;

const NORMAL_WITHIN: Duration = Duration::from_secs(5);
const NETWORK_NORMAL_WITHIN: Duration = Duration::from_secs(3);
const LASTS: Duration = Duration::from_secs(25);
/// How long a node stops, and in what period, in ms. Each seed has one.
const STUTTERS: [(u64, u64); 6] = [(150, 250), (60, 100), (30, 60), (300, 500), (400, 1000), (300, 2000)];

fn machine(trial: &Trial, number: usize) -> [Node; 2] {
    [trial.host(number).node.clone(), trial.log_server(number)]
}

async fn stutter(trial: &Trial, nodes: &[Node]) {
    let (stop, period) = STUTTERS[trial.world.seed() as usize % STUTTERS.len()];
    trial.stutter(nodes, ms(stop), ms(period), LASTS).await;
}

fn with_each_stutter(fault: impl AsyncFn(&Trial)) {
    at_seeds(STUTTERS.len() as u64, async |trial| {
        fault(trial).await;
        trial.require_normal(&trial.since(NORMAL_WITHIN));
    });
}

#[test]
fn load_leaves_a_host_that_stutters() {
    with_each_stutter(async |trial| stutter(trial, &machine(trial, trial.victim())[..1]).await);
}

#[test]
fn load_leaves_a_host_and_a_log_server_that_stutter_together() {
    with_each_stutter(async |trial| stutter(trial, &machine(trial, trial.victim())).await);
}

#[test]
fn load_leaves_two_neighbouring_machines_that_stutter_together() {
    with_each_stutter(async |trial| {
        stutter(trial, &[0, 1].map(|next| machine(trial, trial.victim() + next)).concat()).await;
    });
}

#[test]
fn load_leaves_two_machines_that_stutter_out_of_step() {
    with_each_stutter(async |trial| {
        let second = async {
            trial.world.sleep(ms(trial.world.rng().u64(..100))).await;
            stutter(trial, &machine(trial, trial.victim() + 2 + trial.victim() % 2)).await;
        };
        join(stutter(trial, &machine(trial, trial.victim())), second).await;
    });
}

#[test]
fn commits_are_soon_prompt_again_when_the_leader_stutters() {
    with_each_stutter(async |trial| stutter(trial, &[trial.rig.leader().await.node.clone()]).await);
}

fn with_impaired_machine(impairment: Impairment) {
    at_seeds(4, async |trial| {
        // In half of the seeds its log server is spared.
        let nodes = machine(trial, trial.victim());
        nodes[..1 + trial.victim() % 2].iter().for_each(|node| trial.impair_sending(node, impairment));
        trial.world.sleep(LASTS).await;
        trial.require_normal(&trial.since(NETWORK_NORMAL_WITHIN));
    });
}

#[test]
fn load_leaves_a_host_whose_packets_are_100_ms_late() {
    with_impaired_machine(Impairment { delay: ms(100), ..Impairment::default() });
}

#[test]
fn load_leaves_a_host_that_loses_one_packet_in_twenty() {
    with_impaired_machine(Impairment { loss_chance: 0.05, ..Impairment::default() });
}

/// It is well for longer than a host has to be at first before it gets load again. The seeds take turns at freezing it,
/// cutting it off and cutting its power.
#[test]
fn a_host_that_flaps_stalls_writers_only_the_first_few_times() {
    const PERIOD: Duration = Duration::from_secs(9);
    at_seeds(3, async |trial| {
        let host = trial.host(trial.victim());
        for _ in 0..6 {
            match trial.world.seed() % 3 {
                0 => host.node.pause(),
                1 => trial.world.nodes().iter().for_each(|other| trial.world.cut(&host.node, other)),
                _ => host.lose_power(),
            }
            trial.world.sleep(2 * SECOND).await;
            trial.mend().await;
            host.start();
            trial.world.sleep(PERIOD - 2 * SECOND).await;
        }
        trial.require_normal(&trial.since(3 * PERIOD));
    });
}

fn with_frozen(nodes: impl Fn(&Trial) -> Vec<Node>) {
    at_seeds(6, async |trial| {
        nodes(trial).iter().for_each(Node::pause);
        trial.world.sleep(8 * SECOND).await;
        trial.require_no_stall(&trial.since(NETWORK_NORMAL_WITHIN));
        trial.mend().await;
        trial.world.sleep(10 * SECOND).await;
        trial.require_waits_under(&WRITES, ms(700), &trial.since(Duration::ZERO));
        trial.require_waits_under(&[Kind::Commit], SECOND, &trial.since(Duration::ZERO));
    });
}

#[test]
fn a_frozen_host_stalls_writes_for_under_700_ms() {
    with_frozen(|trial| machine(trial, trial.victim())[..1 + trial.victim() % 2].to_vec());
}

#[test]
fn two_frozen_hosts_stall_writes_for_under_700_ms() {
    with_frozen(|trial| {
        [0, 1 + trial.victim() % 3].map(|next| trial.host(trial.victim() + next).node.clone()).into()
    });
}

#[test]
fn a_frozen_leader_stalls_commits_for_under_a_second_and_writes_not_at_all() {
    at_seeds(6, async |trial| {
        trial.rig.leader().await.node.pause();
        trial.world.sleep(8 * SECOND).await;
        trial.mend().await;
        trial.world.sleep(3 * SECOND).await;
        trial.require_waits_under(&WRITES, ms(50), &trial.since(Duration::ZERO));
        trial.require_waits_under(&[Kind::Commit], SECOND, &trial.since(Duration::ZERO));
        trial.require_no_stall(&trial.since(2 * SECOND));
    });
}
