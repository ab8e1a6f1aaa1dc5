//! What is said of sick nodes, and what goes unnoticed.

use std::sync::Arc;

use anabranch_client::{NodeRole, ScalePlan};
use anabranch_sim::pipeline::Tuning;

use crate::control::trial::*;
use crate::rig::{AGES, SECOND};

/// As many hosts are slow as may be relieved at once, and they are mended. Those that took their containers then become slow.
fn pass_the_slowness_on(slow_hosts: usize, tuning: &Tuning) {
    without_and_with_the_fault(3, async |world, has_fault| {
        let rig = start(world, tuning.clone()).await;
        let hosts = async || rig.client.status().await.unwrap().hosts;
        rig.deployment.hosts()[..slow_hosts].iter().for_each(|host| delay_sending(world, &host.node, ms(40)));
        world.sleep(8 * SECOND).await;
        let before = hosts().await;
        assert!(before[..slow_hosts].iter().all(|host| host.verdict.is_some() && host.containers.is_empty()));

        world.heal();
        for successor in before.iter().filter(|host| has_fault && host.containers.len() > 1) {
            delay_sending(world, &world.node(successor.name.as_str()), ms(40));
        }
        world.sleep(TEN_MINUTES / 2).await;
        let after = hosts().await;
        let summary = Vec::from_iter(after.iter().map(|it| (it.containers.len(), it.verdict.is_some())));
        let is_well = after[..slow_hosts].iter().all(|host| host.verdict.is_none());
        is_well.then_some(()).ok_or(format!("after 5 minutes, containers and verdicts are {summary:?}"))
    });
}

#[test]
fn a_host_that_is_well_again_gets_its_load_back_though_its_successor_has_become_slow() {
    let mut tuning = sized(6, 3);
    tuning.controller.max_sick_hosts = 1;
    pass_the_slowness_on(1, &tuning);
}

/// The two successors are also two of the three observers of each.
#[test]
fn two_hosts_that_are_well_again_get_their_load_back_though_their_observers_have_become_slow() {
    pass_the_slowness_on(2, &sized(6, 3));
}

/// Without the fault it is a host that is slow.
#[test]
fn the_cluster_is_not_whole_while_a_log_server_is_sick() {
    without_and_with_the_fault(3, async |world, has_fault| {
        let rig = Arc::new(start(world, sized(3, 3)).await);
        let writer = rig.clone();
        let _writing = world.env().spawn(async move {
            loop {
                writer.write(KEYS, 10).await.unwrap();
                writer.world.sleep(ms(20)).await;
            }
        });
        delay_sending(world, &world.node(if has_fault { "log-0" } else { "host-0" }), ms(40));
        world.sleep(30 * SECOND).await;
        let whole = world.env().timeout(20 * SECOND, rig.client.wait_until_whole(3, |_| {})).await;
        let status = rig.client.status().await.unwrap();
        let verdict = status.log_servers[0].verdict.or(status.hosts[0].verdict).expect("it is sick");
        whole.map_or(Ok(()), |_| Err(format!("`node wait` returned, though of log-0: {verdict}")))
    });
}

/// Either host alone could do everything. Without the fault there is a third, to pull through.
#[test]
fn a_commit_becomes_readable_though_the_link_between_the_only_two_hosts_is_broken() {
    without_and_with_the_fault(3, async |world, has_fault| {
        let rig = start(world, sized(3 - usize::from(has_fault), 3)).await;
        let stream = rig.client.create_stream("scored", 2, Default::default()).await.unwrap();
        let hosts = rig.deployment.hosts();
        world.cut(&hosts[0].node, &hosts[1].node);
        let mut transaction = rig.client.begin(AGES).await.unwrap();
        for key in 0..KEYS {
            transaction.write(&stream, key.to_le_bytes(), b"score").await.unwrap();
        }
        transaction.flush().await.unwrap();
        stream.scale(ScalePlan::To(1)).await.unwrap();
        transaction.commit().await.unwrap();
        let readable = world.env().timeout(TEN_MINUTES, transaction.wait_until_readable()).await;
        readable.map(drop).ok_or("the commit was answered, and cannot be read after 10 minutes".into())
    });
}

/// The client was given both hosts' addresses. Without the fault the second host crashes, in place of being cut off.
#[test]
fn a_client_finds_a_drained_host_that_has_been_given_the_containers_back() {
    without_and_with_the_fault(3, async |world, has_fault| {
        let rig = start(world, sized(2, 3)).await;
        rig.client.drain_node(NodeRole::Host, "host-0", |_| {}).await.unwrap();
        rig.write(KEYS, 10).await.unwrap();
        let other = rig.deployment.hosts().swap_remove(1);
        match has_fault {
            true => rig.deployment.controllers.iter().for_each(|it| world.cut(&it.node, &other.node)),
            false => other.crash(),
        }
        world.sleep(5 * SECOND).await;
        require_progress(&rig).await
    });
}

/// The load is three times the budget.
#[test]
fn writes_go_on_though_most_hosts_have_lost_long_term_storage() {
    for (hosts, most) in [(3, 2), (8, 7)] {
        without_and_with_the_fault(1, async |world, has_fault| {
            let rig = start(world, with_budget(8 << 20, sized(hosts, 3))).await;
            let (storage, hosts) = (world.node("files-0"), rig.deployment.hosts());
            let cut_off = &hosts[..if has_fault { most } else { 1 }];
            cut_off.iter().for_each(|host| world.cut(&host.node, &storage));
            for round in 0..250 {
                let written = world.env().timeout(TEN_MINUTES, rig.write(KEYS, 4000)).await;
                written.ok_or(format!("round {round} was not acknowledged in 10 minutes"))?.unwrap();
            }
            cut_off.iter().for_each(|host| world.mend(&host.node, &storage));
            rig.deployment.finish("a whole cluster", rig.client.wait_until_whole(3, |_| {})).await;
            rig.audit().await;
            Ok(())
        });
    }
}

/// The last host reaches all that it needs, but no other host, so it is found silent. The others then lose long-term
/// storage. Without the fault it reaches them.
#[test]
fn old_events_can_be_read_though_the_only_host_with_long_term_storage_has_a_verdict() {
    without_and_with_the_fault(3, async |world, has_fault| {
        let rig = start(world, sized(4, 3)).await;
        rig.await_tiering().await;
        let hosts = rig.deployment.hosts();
        let (last, others) = hosts.split_last().unwrap();
        others.iter().filter(|_| has_fault).for_each(|host| world.cut(&host.node, &last.node));
        world.sleep(5 * SECOND).await;
        assert_eq!(rig.client.status().await.unwrap().hosts[3].verdict.is_some(), has_fault);

        others.iter().for_each(|host| world.cut(&host.node, &world.node("files-0")));
        world.sleep(60 * SECOND).await;
        let (held, moves) =
            (rig.client.status().await.unwrap().hosts[3].containers.len(), world.count("container_moved"));
        if held < hosts.len() {
            return Err(format!("the only host with storage has {held} containers"));
        }
        require_progress(&rig).await?;
        rig.audit().await;
        world.sleep(60 * SECOND).await;
        assert_eq!(world.count("container_moved"), moves);
        Ok(())
    });
}

/// The leader reaches two hosts, which lack long-term storage. The standbys reach two as well, one of which has it.
#[test]
fn a_leader_whose_hosts_lack_storage_gives_way_to_a_standby_that_reaches_as_many_and_a_better_one() {
    without_and_with_the_fault(2, async |world, has_fault| {
        let rig = start(world, sized(3, 3)).await;
        let (hosts, leader) = (rig.deployment.hosts(), rig.leader().await);
        standbys(&rig).await.iter().for_each(|standby| world.cut(&standby.node, &hosts[0].node));
        if has_fault {
            world.cut(&leader.node, &hosts[2].node);
        }
        hosts[..2].iter().for_each(|host| world.cut(&host.node, &world.node("files-0")));
        world.sleep(TEN_MINUTES / 2).await;
        let held = rig.client.status().await.unwrap().hosts[2].containers.len();
        (held == hosts.len()).then_some(()).ok_or(format!("the only host with storage has {held} containers"))
    });
}
