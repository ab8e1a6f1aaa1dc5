//! A controller that has claimed the log and cannot finish its takeover must give way to one that could.

use std::sync::Arc;

use anabranch_model::LogId;
use anabranch_registry::Location;
use anabranch_registry::records::LogRecord;
use anabranch_sim::Process;
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;

use crate::rig::{Rig, SECOND};

async fn record(world: &World) -> LogRecord {
    let registry = Location::Embedded(world.node("registry").address(7400)).connect(&world.env());
    registry.get_patiently::<LogRecord>(&LogId::Controller).await.unwrap().unwrap().value
}

/// Gives `None` if a transaction can begin within five minutes, and otherwise the controller that has the log.
async fn stuck_behind(rig: &Rig) -> Option<String> {
    match rig.world.env().timeout(300 * SECOND, rig.client.begin(60 * SECOND)).await {
        Some(begun) => begun.map(|_| None).unwrap(),
        None => Some(record(&rig.world).await.owner).map(|it| format!("{} at epoch {}", it.node, it.epoch)),
    }
}

/// One standby of two is cut off from so many servers of the controller's log, out of five. Then the leader dies.
fn elect_with_one_standby_cut_off(seed: u64, servers: usize) -> Option<String> {
    World::run(seed, async |world| {
        let mut tuning = Tuning::default();
        tuning.shape.log_servers = 5;
        let rig = Rig::start(&world, tuning, 1).await;
        world.sleep(5 * SECOND).await;
        let leader = rig.leader().await;
        let standby = rig.deployment.controllers.iter().find(|it| !Arc::ptr_eq(it, &leader)).unwrap();
        for member in &record(&world).await.ledgers.last().unwrap().members[..servers] {
            world.cut(&standby.node, &world.node(member.server.as_str()));
        }
        leader.crash();
        stuck_behind(&rig).await
    })
}

fn require_a_leader(elect: impl Fn(u64) -> Option<String>) {
    let stuck = Vec::from_iter((0..10).filter_map(|seed| Some((seed, elect(seed)?))));
    assert!(
        stuck.is_empty(),
        "no controller led for five minutes, with these seeds and claimants: {stuck:?}"
    );
}

#[test]
fn a_standby_that_reaches_too_few_of_the_logs_own_servers_does_not_keep_the_others_from_leading() {
    require_a_leader(|seed| elect_with_one_standby_cut_off(seed, 2));
}

#[test]
fn control_a_standby_that_reaches_a_quorum_of_the_logs_own_servers_may_lead() {
    require_a_leader(|seed| elect_with_one_standby_cut_off(seed, 1));
}

/// The leader dies, and the controller that claims the log is at once cut off from `others`.
fn elect_and_cut_off(seed: u64, others: &[&str]) -> Option<String> {
    World::run(seed, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 1).await;
        world.sleep(5 * SECOND).await;
        let (leader, disks) = (rig.leader().await, &rig.deployment.cluster.log_servers);
        // So that the takeover is still under way when the links fail. Its fences wait for the disks.
        let stall = |stalled| disks.iter().for_each(|it: &Arc<Process>| it.node.disk().stall(stalled));
        stall(true);
        world.env().timeout(SECOND / 5, rig.client.begin(SECOND)).await;
        leader.crash();
        while record(&world).await.owner.node == leader.name() {}
        let claimant = world.node(record(&world).await.owner.node.as_str());
        others.iter().for_each(|other| world.cut(&claimant, &world.node(other)));
        stall(false);
        stuck_behind(&rig).await
    })
}

#[test]
fn a_controller_that_loses_the_log_servers_during_its_takeover_is_replaced() {
    require_a_leader(|seed| elect_and_cut_off(seed, &["log-0", "log-1", "log-2"]));
}

#[test]
fn a_controller_that_loses_the_registry_during_its_takeover_is_replaced() {
    require_a_leader(|seed| elect_and_cut_off(seed, &["registry"]));
}

#[test]
fn control_a_controller_that_loses_nothing_during_its_takeover_leads() {
    require_a_leader(|seed| elect_and_cut_off(seed, &[]));
}
