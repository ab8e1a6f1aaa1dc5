//! Some controller can reach all that it needs, so one must come to lead.

use anabranch_model::LogId;

use crate::control::trial::*;
use crate::rig::{Rig, SECOND};

/// Of five log servers, it misses two that have the controller's log. Without the fault it misses only one.
#[test]
fn a_standby_that_cannot_reach_the_controllers_log_keeps_no_other_from_leading() {
    without_and_with_the_fault(10, async |world, has_fault| {
        let rig = start(world, sized(3, 5)).await;
        let (leader, standby) = (rig.leader().await, standbys(&rig).await.swap_remove(0));
        let members = record_of(&rig, LogId::Controller).await.ledgers.pop().unwrap().members;
        for member in &members[..1 + usize::from(has_fault)] {
            world.cut(&standby.node, &world.node(member.server.as_str()));
        }
        world.sleep(5 * SECOND).await;
        leader.crash();
        world.sleep(SECOND).await;
        leader.start();
        require_progress(&rig).await
    });
}

#[test]
fn a_controller_that_loses_the_registry_while_it_takes_over_is_replaced() {
    without_and_with_the_fault(10, async |world, has_fault| {
        let (rig, registry) = (start(world, sized(3, 3)).await, world.node("registry"));
        // The takeover then lasts long enough for the test to strike in the middle of it.
        delay_sending(world, &registry, ms(20));
        let leader = rig.leader().await;
        leader.crash();
        let claimant = loop {
            let owner = record_of(&rig, LogId::Controller).await.owner.node;
            if owner != leader.name() {
                break world.node(owner.as_str());
            }
        };
        if has_fault {
            world.cut(&claimant, &registry);
        }
        leader.start();
        require_progress(&rig).await
    });
}

/// Cuts the leader from `host-0`, and the other hosts from the registry. Only `host-0` can then take a container over.
async fn leave_the_leader_no_owner(rig: &Rig) {
    let (world, hosts) = (&rig.world, rig.deployment.hosts());
    hosts[1..].iter().for_each(|host| world.cut(&host.node, &world.node("registry")));
    hosts[1..].iter().for_each(|host| world.cut(&host.node, &hosts[0].node));
    world.cut(&rig.leader().await.node, &hosts[0].node);
    hosts[0].crash();
    hosts[0].start();
}

/// That host has no other link by which to show that it is well itself.
#[test]
fn a_leader_gives_way_to_one_that_reaches_the_only_host_that_can_take_a_container_over() {
    without_and_with_the_fault(3, async |world, has_fault| {
        let rig = start(world, sized(3, 3)).await;
        if has_fault {
            let standbys = standbys(&rig).await;
            leave_the_leader_no_owner(&rig).await;
            // So that the other hosts find the next leader silent, and it has one witness for it of three.
            standbys[1].crash();
            rig.deployment.hosts()[1..].iter().for_each(|host| world.cut(&host.node, &standbys[0].node));
            world.sleep(15 * SECOND).await;
        }
        require_progress(&rig).await
    });
}

/// Only the link between two controllers is broken. Each of them, and the third, reaches everything else.
#[test]
fn two_controllers_that_cannot_reach_each_other_do_not_break_off_each_others_takeover_for_ever() {
    without_and_with_the_fault(6, async |world, has_fault| {
        let rig = start(world, crate::control::trial::believing(sized(3, 3))).await;
        if has_fault {
            world.cut(&rig.deployment.controllers[0].node, &rig.deployment.controllers[1].node);
        }
        restart_all_but_one_log_server(&rig);
        require_progress(&rig).await
    });
}

/// One controller reaches only `host-0`. The other two reach each other and `host-1`, which lacks a quorum of log servers.
#[test]
fn two_controllers_do_not_take_turns_to_depose_the_only_one_that_reaches_an_able_host() {
    without_and_with_the_fault(3, async |world, has_fault| {
        let rig = start(world, sized(2, 3)).await;
        if has_fault {
            let (leader, standbys) = (rig.leader().await, standbys(&rig).await);
            let [able_host, other_host] = ["host-0", "host-1"].map(|name| world.node(name));
            for node in [&other_host, &leader.node, &standbys[1].node] {
                [&able_host, &standbys[0].node].iter().for_each(|able| world.cut(node, able));
            }
            // Each controller lacks a log server too.
            for (node, server) in
                [(&standbys[0].node, "log-2"), (&standbys[1].node, "log-1"), (&leader.node, "log-2")]
            {
                world.cut(node, &world.node(server));
            }
            // The first leader moves containers to `host-1` meanwhile.
            world.sleep((1 + 2 * world.seed() as u32) * SECOND).await;
            ["log-1", "log-2"].iter().for_each(|server| world.cut(&other_host, &world.node(server)));
            world.sleep(15 * SECOND).await;
        }
        require_progress(&rig).await
    });
}

/// The only host that reaches the leader has no link to the standby, so the standby can ask the leader nothing through a host.
#[test]
fn a_leader_without_the_registry_gives_way_to_a_standby_with_which_it_shares_no_host() {
    without_and_with_the_fault(3, async |world, has_fault| {
        let rig = start(world, sized(2, 3)).await;
        if has_fault {
            let (leader, standbys) = (rig.leader().await, standbys(&rig).await);
            let [able_host, other_host, registry] = ["host-0", "host-1", "registry"].map(|it| world.node(it));
            standbys[1].crash();
            world.cut(&leader.node, &registry);
            // Long enough for the leader to notice, and not for the standby to act.
            world.sleep(4 * SECOND).await;
            for node in [&registry, &able_host, &standbys[0].node, &world.node("log-1"), &world.node("log-2")]
            {
                world.cut(&other_host, node);
            }
            world.cut(&leader.node, &able_host);
            world.sleep(15 * SECOND).await;
        }
        require_progress(&rig).await
    });
}
