//! Clusters with more hosts than a standby has witnesses. Those are the first by name, and so may well share a rack.

use anabranch_world::{Node, World};

use crate::control::trial::*;
use crate::rig::{Rig, SECOND};

const HOSTS: usize = 10;
const WITNESSES: usize = 7;

/// Gives the hosts that are left.
async fn lose_the_witnesses(rig: &Rig, are_lost: bool) -> Vec<Node> {
    let hosts = rig.deployment.hosts();
    let (lost, left) = hosts.split_at(if are_lost { WITNESSES } else { 0 });
    lost.iter().for_each(|host| host.lose_power());
    rig.world.sleep(30 * SECOND).await;
    require_progress(rig).await.unwrap();
    left.iter().map(|host| host.node.clone()).collect()
}

async fn require_another_leader(world: &World, has_fault: bool, cut: impl Fn(&Node, &[Node])) -> Outcome {
    let rig = start(world, sized(HOSTS, 3)).await;
    let hosts = lose_the_witnesses(&rig, has_fault).await;
    let leader = rig.leader().await;
    cut(&leader.node, &hosts);
    world.sleep(60 * SECOND).await;
    require_progress(&rig).await?;
    (rig.leader().await.name() != leader.name()).then_some(()).ok_or("the leader stayed".into())
}

#[test]
fn a_leader_that_reaches_no_host_is_replaced_though_the_first_seven_are_down() {
    without_and_with_the_fault(2, async |world, has_fault| {
        let cut = |leader: &Node, hosts: &[Node]| hosts.iter().for_each(|host| world.cut(leader, host));
        require_another_leader(world, has_fault, cut).await
    });
}

#[test]
fn a_leader_without_the_registry_is_replaced_though_the_first_seven_hosts_are_down() {
    without_and_with_the_fault(2, async |world, has_fault| {
        require_another_leader(world, has_fault, |leader, _| world.cut(leader, &world.node("registry"))).await
    });
}

#[test]
fn a_leader_is_replaced_if_it_reaches_all_but_the_one_host_that_can_serve() {
    without_and_with_the_fault(2, async |world, has_fault| {
        let rig = start(world, sized(HOSTS, 3)).await;
        let (leader, mut hosts) = (rig.leader().await, rig.deployment.hosts());
        let sound = hosts.remove(if has_fault { WITNESSES } else { 0 });
        world.cut(&leader.node, &sound.node);
        for server in &rig.deployment.cluster.log_servers {
            hosts.iter().for_each(|host| world.cut(&host.node, &server.node));
        }
        require_progress(&rig).await
    });
}

#[test]
fn controllers_that_cannot_reach_each_other_keep_one_leader_though_the_first_seven_hosts_are_down() {
    without_and_with_the_fault(2, async |world, has_fault| {
        let rig = start(world, sized(HOSTS, 3)).await;
        lose_the_witnesses(&rig, has_fault).await;
        let (leader, before) = (rig.leader().await, world.count("controller_took_over"));
        standbys(&rig).await.iter().for_each(|standby| world.cut(&leader.node, &standby.node));
        world.sleep(120 * SECOND).await;
        let changes = world.count("controller_took_over") - before;
        (changes == 0).then_some(()).ok_or(format!("the leader changed {changes} times"))
    });
}
