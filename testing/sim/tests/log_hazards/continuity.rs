//! What is a break in a cluster's running, and what is not. Hosts delete nothing from before the last one.

use std::sync::Arc;

use anabranch_model::{BootId, LogId, OwnerEpoch};
use anabranch_registry::records::{DeletionClaim, LogRecord};
use anabranch_registry::{Location, Registry};
use anabranch_sim::Process;
use anabranch_sim::pipeline::Tuning;
use anabranch_wire::calls::orders::Report;
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::{Node, World};
use futures::StreamExt;

use crate::log_hazards::scene::restart;
use crate::rig::{Rig, SECOND};

const PORT: u16 = 7400;

pub fn registry_on(world: &World, node: &str) -> Registry {
    Location::Embedded(world.node(node).address(PORT)).connect(&world.env())
}

/// What the host has been told.
pub async fn unbroken_since(world: &World, host: &Node) -> Option<u64> {
    let peer =
        Peer::new(&world.env(), host.address(PORT), PeerSettings { cluster: None, rpc_timeout: 5 * SECOND });
    let leader = (OwnerEpoch(0), world.node("observer").address(PORT), BootId(0));
    let (report, _) = peer
        .subscribe(&Report { interval_ms: 1000, leader, recent_leaders: Default::default() }, 1 << 20)
        .next()
        .await
        .unwrap()
        .unwrap();
    report.continuity.unbroken_since.map(|it| it.0)
}

async fn require_unbroken_since(rig: &Rig, expected: u64) {
    rig.world.sleep(30 * SECOND).await;
    for host in rig.deployment.hosts() {
        assert_eq!(unbroken_since(&rig.world, &host.node).await, Some(expected), "at {}", host.node);
    }
}

pub async fn leaders_epoch(rig: &Rig) -> u64 {
    rig.deployment.finish("a leader", rig.client.status()).await;
    let record = registry_on(&rig.world, "registry").get_patiently::<LogRecord>(&LogId::Controller).await;
    record.unwrap().unwrap().value.owner.epoch.0
}

/// Restarts, all at once, the processes whose names begin with any of these.
fn restart_all(rig: &Rig, prefixes: &[&str]) {
    let is_meant = |it: &&Arc<Process>| prefixes.iter().any(|prefix| it.node.name().starts_with(prefix));
    rig.deployment.cluster.processes().iter().filter(is_meant).for_each(restart);
}

/// Gives the epoch of the first leader after it.
async fn power_cut(rig: &Rig) -> u64 {
    let before = leaders_epoch(rig).await;
    restart_all(rig, &[""]);
    rig.world.sleep(30 * SECOND).await;
    let since =
        unbroken_since(&rig.world, &rig.deployment.hosts()[0].node).await.expect("the host has been told");
    assert!(since > before && since <= leaders_epoch(rig).await, "{since}, after a leader of epoch {before}");
    since
}

async fn restart_one_by_one(rig: &Rig) {
    let mut processes = rig.deployment.cluster.processes();
    rig.world.rng().shuffle(&mut processes);
    for process in &processes {
        restart(process);
        rig.world.sleep(SECOND).await;
        rig.deployment.finish("a whole cluster", rig.client.wait_until_whole(3, |_| {})).await;
    }
}

fn on_seeds(seeds: u64, scenario: impl AsyncFn(&Rig)) {
    for seed in 0..seeds {
        World::run(seed, async |world| {
            let rig = Rig::start(&world, Default::default(), 3).await;
            require_unbroken_since(&rig, 0).await;
            scenario(&rig).await
        });
    }
}

#[test]
fn rolling_restarts_are_no_break() {
    on_seeds(6, async |rig| {
        restart_one_by_one(rig).await;
        restart_one_by_one(rig).await;
        require_unbroken_since(rig, 0).await;
    });
}

#[test]
fn it_is_no_break_while_most_log_servers_keep_running_or_one_controller_keeps_the_registry() {
    on_seeds(4, async |rig| {
        let leader = rig.leader().await;
        let steps: [&[&str]; 5] = [
            &["log", "host", leader.node.name()],
            &["registry"],
            &["log"],
            &["controller", "host"],
            &["registry", "controller", "host", "log-1"],
        ];
        for step in steps {
            restart_all(rig, step);
            require_unbroken_since(rig, 0).await;
        }
    });
}

#[test]
fn a_restart_of_every_controller_and_of_most_log_servers_is_a_break() {
    on_seeds(4, async |rig| {
        let before = leaders_epoch(rig).await;
        restart_all(rig, &["controller", "log-0", "log-1"]);
        rig.world.sleep(30 * SECOND).await;
        assert!(unbroken_since(&rig.world, &rig.deployment.hosts()[0].node).await > Some(before));
    });
}

#[test]
fn a_break_lasts_through_rolling_restarts_until_a_claim_and_the_claim_then_does() {
    on_seeds(4, async |rig| {
        let since = power_cut(rig).await;
        restart_one_by_one(rig).await;
        require_unbroken_since(rig, since).await;
        DeletionClaim::make(&registry_on(&rig.world, "registry"), false).await.unwrap();
        require_unbroken_since(rig, 0).await;
        restart_one_by_one(rig).await;
        require_unbroken_since(rig, 0).await;
    });
}

#[test]
fn a_claim_counts_though_half_of_the_log_servers_are_gone() {
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        tuning.shape.log_servers = 4;
        let rig = Rig::start(&world, tuning, 3).await;
        for server in &rig.deployment.cluster.log_servers[2..] {
            server.lose_for_good();
            world.sleep(30 * SECOND).await;
            rig.deployment.cluster.declare_lost(server).await.unwrap();
        }
        let declare_again = async {
            world.sleep(5 * SECOND).await;
            for server in &rig.deployment.cluster.log_servers[2..] {
                rig.deployment.cluster.declare_lost(server).await.unwrap();
            }
        };
        futures::join!(power_cut(&rig), declare_again);
        DeletionClaim::make(&registry_on(&world, "registry"), false).await.unwrap();
        require_unbroken_since(&rig, 0).await;
    });
}

/// The leader then has no value, and too few log servers are left to tell it whether there was a break.
#[test]
fn a_claim_counts_though_half_of_the_log_servers_are_gone_and_the_leader_has_outlasted_the_registry() {
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        tuning.shape.log_servers = 4;
        let rig = Rig::start(&world, tuning, 3).await;
        for server in &rig.deployment.cluster.log_servers[2..] {
            server.lose_for_good();
            world.sleep(30 * SECOND).await;
        }
        restart_all(&rig, &["registry"]);
        world.sleep(30 * SECOND).await;
        assert_eq!(unbroken_since(&world, &rig.deployment.hosts()[0].node).await, None);
        DeletionClaim::make(&registry_on(&world, "registry"), false).await.unwrap();
        require_unbroken_since(&rig, 0).await;
    });
}

#[test]
fn a_claim_counts_though_the_registry_restarts_during_its_challenge() {
    on_seeds(2, async |rig| {
        power_cut(rig).await;
        DeletionClaim::make(&registry_on(&rig.world, "registry"), false).await.unwrap();
        rig.world.sleep(2 * SECOND).await;
        restart_all(rig, &["registry"]);
        require_unbroken_since(rig, 0).await;
    });
}

#[test]
fn a_claim_from_before_a_break_does_not_count() {
    on_seeds(2, async |rig| {
        DeletionClaim::make(&registry_on(&rig.world, "registry"), true).await.unwrap();
        let since = power_cut(rig).await;
        require_unbroken_since(rig, since).await;
    });
}

/// A copy may know the objects of the leader's own epoch, so only a later one lets new objects be deleted.
#[test]
fn a_leader_that_runs_through_a_break_leads_again_under_a_later_epoch() {
    on_seeds(6, async |rig| {
        let (before, leader) = (leaders_epoch(rig).await, rig.leader().await);
        rig.deployment.controllers.iter().filter(|it| it.node != leader.node).for_each(|it| it.crash());
        restart_all(rig, &["registry", "log"]);
        require_unbroken_since(rig, before + 1).await;
        assert_eq!(leaders_epoch(rig).await, before + 1);
    });
}

#[test]
#[should_panic(expected = "there was a break")] // Known bug 313
fn it_is_no_break_if_the_one_controller_that_keeps_running_has_never_heard_from_most_log_servers() {
    World::run(0, async |world| {
        let deployment = anabranch_sim::pipeline::Deployment::start(&world, Tuning::default()).await;
        let (servers, controllers) = (&deployment.cluster.log_servers, &deployment.controllers);
        servers.iter().for_each(|it| world.cut(&controllers[0].node, &it.node));
        world.sleep(30 * SECOND).await;
        let host = &deployment.hosts()[0].node;
        assert_eq!(unbroken_since(&world, host).await, Some(0));
        servers.iter().chain(&controllers[1..]).for_each(restart);
        world.heal();
        world.sleep(30 * SECOND).await;
        assert_eq!(unbroken_since(&world, host).await.unwrap(), 0, "there was a break");
    });
}
