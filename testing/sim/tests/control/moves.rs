//! A takeover that would end if it were left alone must not be begun again for ever.

use std::sync::Arc;

use anabranch_client::NodeRole;
use anabranch_model::{ContainerId, LogId};
use futures::FutureExt;

use crate::control::trial::*;
use crate::rig::SECOND;

/// The registry answers everyone, and every answer is late: by 200 ms without the fault.
fn crash_a_host_while_the_registry_is_slow(hosts: usize, delay_ms: u64) {
    without_and_with_the_fault(3, async |world, has_fault| {
        let rig = start(world, sized(hosts, 3)).await;
        delay_sending(world, &world.node("registry"), ms(if has_fault { delay_ms } else { 200 }));
        world.sleep(5 * SECOND).await;
        rig.deployment.hosts()[0].crash();
        require_progress(&rig).await
    });
}

#[test]
fn a_crashed_hosts_container_gets_an_owner_though_the_registry_takes_400_ms() {
    crash_a_host_while_the_registry_is_slow(3, 400);
}

#[test]
fn a_crashed_hosts_container_gets_one_of_five_owners_though_the_registry_takes_700_ms() {
    crash_a_host_while_the_registry_is_slow(6, 700);
}

/// No node fails at all.
#[test]
fn a_planned_move_ends_though_the_registry_takes_700_ms() {
    without_and_with_the_fault(3, async |world, has_fault| {
        let rig = start(world, sized(6, 3)).await;
        delay_sending(world, &world.node("registry"), ms(if has_fault { 700 } else { 200 }));
        world.sleep(5 * SECOND).await;
        world.env().timeout(30 * SECOND, rig.client.drain_node(NodeRole::Host, "host-0", |_| {})).await;
        assert!(world.count("container_moved") > 0);
        require_progress(&rig).await
    });
}

/// Without the fault it is a minute.
#[test]
fn a_takeover_is_given_as_long_as_believe_after_makes_it_wait() {
    without_and_with_the_fault(3, async |world, has_fault| {
        let (mut tuning, wait) = (sized(3, 3), Some(if has_fault { 90 } else { 60 } * SECOND));
        (tuning.host.log.believe_after, tuning.controller.log.believe_after) = (wait, wait);
        let rig = start(world, tuning).await;
        restart_all_but_one_log_server(&rig);
        require_progress(&rig).await
    });
}

/// Each change takes a fraction of a second, so a controller leads nearly all the time.
#[test]
fn a_takeover_that_waits_for_a_lost_log_server_ends_though_the_leader_changes_every_30_s() {
    without_and_with_the_fault(3, async |world, has_fault| {
        let rig = Arc::new(start(world, crate::control::trial::believing(sized(3, 3))).await);
        restart_all_but_one_log_server(&rig);
        rig.deployment.finish("a leader", rig.client.streams()).await;
        let restarts = rig.clone();
        let restart_leaders = async move {
            loop {
                restarts.world.sleep(30 * SECOND).await;
                let owner = record_of(&restarts, LogId::Controller).await.owner.node;
                let leader = restarts.deployment.controllers.iter().find(|it| it.name() == owner).unwrap();
                leader.crash();
                leader.start();
            }
        };
        let _restarting = has_fault.then(|| world.env().spawn(restart_leaders.boxed()));
        require_progress(&rig).await
    });
}

/// A takeover by any other host waits for the registry for seconds, while the sick host is always ready to have it back.
#[test]
fn a_container_is_not_handed_back_for_ever_to_a_host_without_storage() {
    without_and_with_the_fault(2, async |world, has_fault| {
        let rig = start(world, sized(3, 3)).await;
        let (hosts, registry) = (rig.deployment.hosts(), world.node("registry"));
        if has_fault {
            let late = anabranch_world::Impairment { delay: ms(700), ..Default::default() };
            hosts[1..].iter().for_each(|host| world.impair(&registry, &host.node, late));
        }
        world.cut(&hosts[0].node, &world.node("files-0"));
        world.sleep(90 * SECOND).await;
        let before = world.count("container_moved");
        world.sleep(30 * SECOND).await;
        let moves = world.count("container_moved") - before;
        (moves == 0).then_some(()).ok_or(format!("there were still {moves} moves in 30 s"))
    });
}

/// Only the home's takeovers wait for the registry for seconds. The stand-in has no verdict.
#[test]
fn a_container_is_not_handed_back_for_ever_on_its_way_home() {
    without_and_with_the_fault(1, async |world, has_fault| {
        let rig = start(world, sized(2, 3)).await;
        let home = rig.deployment.hosts().swap_remove(0);
        if has_fault {
            let late = anabranch_world::Impairment { delay: ms(700), ..Default::default() };
            world.impair(&world.node("registry"), &home.node, late);
        }
        home.crash();
        world.sleep(3 * SECOND).await;
        home.start();
        world.sleep(90 * SECOND).await;
        let before = world.count("container_moved");
        world.sleep(30 * SECOND).await;
        let moves = world.count("container_moved") - before;
        (before > 0 && moves == 0).then_some(()).ok_or(format!("{before} moves, and then {moves} in 30 s"))
    });
}

/// The last ledger has two members, and an outage of the registry leaves no witness for it. So a takeover must hear from both, though
/// any two servers look like enough. Each other host in turn is the one that reaches both. Without the fault all do.
#[test]
fn a_stuck_takeover_comes_to_try_the_only_host_that_can_finish_it() {
    without_and_with_the_fault(4, async |world, has_fault| {
        let rig = start(world, sized(5, 3)).await;
        let (hosts, able) = (rig.deployment.hosts(), 1 + world.seed() as usize);
        world.cut(&hosts[0].node, &world.node("log-2"));
        rig.write(KEYS, 10).await.unwrap();
        world.sleep(10 * SECOND).await;
        let record = record_of(&rig, LogId::Container(ContainerId(0))).await;
        assert_eq!((&record.owner.node, record.ledgers.last().unwrap().members.len()), (&hosts[0].name(), 2));

        for (index, host) in hosts.iter().enumerate().skip(1) {
            world.cut(&host.node, &world.node(if has_fault && index != able { "log-0" } else { "log-2" }));
        }
        world.sleep(20 * SECOND).await;
        hosts[0].lose_power();
        world.node("registry").pause();
        world.sleep(10 * SECOND).await;
        world.node("registry").resume();
        require_progress(&rig).await
    });
}
