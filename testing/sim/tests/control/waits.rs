//! A wait that every node would share must move nothing, however long it lasts. One that another node can end must pass to it.

use std::sync::Arc;

use anabranch_client::ScalePlan;
use anabranch_model::{ContainerId, LogId};
use anabranch_sim::Process;
use anabranch_world::World;

use crate::control::trial::*;
use crate::rig::{AGES, Rig, SECOND};

fn at_seeds(seeds: u64, scenario: impl AsyncFn(&World)) {
    (0..seeds).for_each(|seed| World::run(seed, async |world| scenario(&world).await));
}

async fn owner_of(rig: &Rig, log: LogId) -> (String, u64) {
    let owner = record_of(rig, log).await.owner;
    (owner.node.to_string(), owner.epoch.0)
}

/// Every log server loses power, and the first is not started again. `owners` restart before they can roll.
async fn leave_a_log_server_off(rig: &Rig, owners: &[Arc<Process>]) {
    let servers = &rig.deployment.cluster.log_servers;
    owners.iter().for_each(|owner| owner.node.pause());
    servers.iter().for_each(|server| server.lose_power());
    servers[1..].iter().for_each(|server| server.start());
    rig.world.sleep(SECOND / 5).await;
    for owner in owners {
        owner.crash();
        owner.node.resume();
        owner.start();
    }
    rig.world.sleep(10 * SECOND).await;
}

/// The takeover must stay where it is for ten minutes. Then the server returns, but its link to that node is broken.
async fn require_the_wait_to_pass_on(rig: &Rig, log: LogId) {
    let (world, server) = (&rig.world, &rig.deployment.cluster.log_servers[0]);
    let (owner, epoch) = owner_of(rig, log).await;
    world.sleep(TEN_MINUTES).await;
    let record = record_of(rig, log).await;
    assert!(record.ledgers.last().unwrap().number.owner().0 < epoch, "the takeover did not wait");
    assert_eq!(record.owner.epoch.0, epoch);
    world.cut(&world.node(&owner), &server.node);
    server.start();
    let began = world.elapsed();
    require_progress(rig).await.unwrap();
    assert!(world.elapsed() - began < 15 * SECOND, "{:?}", world.elapsed() - began);
    rig.audit().await;
}

#[test]
fn a_container_that_waits_for_a_log_server_stays_until_another_host_reaches_that_server() {
    at_seeds(2, async |world| {
        // The leader's own log must go on without the keepers, or it could not assign the container again.
        let mut tuning = sized(3, 3);
        tuning.controller.log.believe_after = Some(SECOND);
        let rig = start(world, tuning).await;
        leave_a_log_server_off(&rig, &[rig.owner_of(ContainerId(0)).await]).await;
        require_the_wait_to_pass_on(&rig, LogId::Container(ContainerId(0))).await;
    });
}

#[test]
fn a_controller_that_waits_for_a_log_server_stays_until_another_reaches_that_server() {
    at_seeds(2, async |world| {
        let rig = start(world, sized(3, 3)).await;
        leave_a_log_server_off(&rig, &rig.deployment.controllers).await;
        require_the_wait_to_pass_on(&rig, LogId::Controller).await;
    });
}

/// Their owners can roll to the two that return, once the keepers have been told to do without the third.
#[test]
fn no_log_is_taken_from_its_owner_when_the_log_servers_lose_power_and_one_stays_off() {
    at_seeds(6, async |world| {
        let rig = start(world, sized(3, 3)).await;
        let logs = (0..3).map(|it| LogId::Container(ContainerId(it)));
        let owners = async || futures::future::join_all(logs.clone().map(|log| owner_of(&rig, log))).await;
        let (before, cluster) = (owners().await, &rig.deployment.cluster);
        let (_, leaders_epoch) = owner_of(&rig, LogId::Controller).await;
        leave_a_log_server_off(&rig, &[]).await;
        world.sleep(60 * SECOND).await;
        assert_eq!(owners().await, before);
        let (_, epoch) = owner_of(&rig, LogId::Controller).await;
        assert!(
            epoch <= leaders_epoch + 1,
            "the controller's log went from epoch {leaders_epoch} to {epoch}"
        );
        cluster.declare_lost(&cluster.log_servers[0]).await.unwrap();
        require_progress(&rig).await.unwrap();
    });
}

#[test]
fn an_outage_of_the_registry_moves_no_container_and_deposes_no_leader() {
    at_seeds(4, async |world| {
        let (_rig, registry) = (start(world, sized(3, 3)).await, world.node("registry"));
        registry.pause();
        world.sleep((10 + 7 * world.seed() as u32) * SECOND).await;
        registry.resume();
        world.sleep(30 * SECOND).await;
        assert_eq!((world.count("container_moved"), world.count("controller_took_over")), (0, 1));
    });
}

#[test]
fn appends_go_on_without_the_registry_after_a_host_has_been_declared_down_and_is_back() {
    at_seeds(4, async |world| {
        let (rig, host) = (start(world, sized(3, 3)).await, world.node("host-0"));
        world.node("registry").pause();
        world.sleep(world.seed() as u32 * SECOND).await;
        host.pause();
        world.sleep(20 * SECOND).await;
        host.resume();
        assert_eq!(world.count("host_declared_down"), 1);
        assert!(world.env().timeout(10 * SECOND, rig.write(KEYS, 10)).await.is_some());
    });
}

#[test]
fn commits_become_readable_though_no_host_reaches_another_and_containers_go_home_once_they_do() {
    at_seeds(3, async |world| {
        let (rig, hosts) = (start(world, sized(5, 3)).await, |index| world.node(&format!("host-{index}")));
        (0..5).for_each(|one| (0..one).for_each(|other| world.cut(&hosts(one), &hosts(other))));
        for segments in [7, 12, 5] {
            let mut transaction = rig.begin_filled(AGES, 4 * KEYS).await;
            rig.deployment.finish("a scale", rig.stream.scale(ScalePlan::To(segments))).await;
            rig.deployment.finish("a commit", rig.commit(&mut transaction)).await;
            rig.deployment.finish("its merges", rig.await_merges(transaction.id())).await;
        }
        world.heal();
        rig.deployment.finish("a whole cluster", rig.client.wait_until_whole(3, |_| {})).await;
        rig.audit().await;
    });
}

/// Only the last of them reaches the server, so every other has its turn to look first.
#[test]
fn a_container_that_waits_for_a_log_server_finds_the_one_host_of_six_that_reaches_it() {
    at_seeds(2, async |world| {
        let rig = start(world, sized(6, 3)).await;
        let (hosts, server) = (rig.deployment.hosts(), &rig.deployment.cluster.log_servers[0]);
        leave_a_log_server_off(&rig, &hosts[..1]).await;
        hosts[..5].iter().for_each(|host| world.cut(&host.node, &server.node));
        server.start();
        require_progress(&rig).await.unwrap();
        rig.audit().await;
    });
}

/// They take the log from each other while they wait, which must not keep the operator's word from taking effect.
#[test]
fn controllers_that_cannot_reach_each_other_lead_soon_after_the_missing_log_server_is_declared_lost() {
    at_seeds(4, async |world| {
        let rig = start(world, sized(3, 3)).await;
        let controllers = &rig.deployment.controllers;
        (0..3)
            .for_each(|one| (0..one).for_each(|to| world.cut(&controllers[one].node, &controllers[to].node)));
        restart_all_but_one_log_server(&rig);
        world.sleep((1 + 100 * world.seed() as u32) * SECOND).await;
        rig.deployment.cluster.declare_lost(&rig.deployment.cluster.log_servers[0]).await.unwrap();
        let began = world.elapsed();
        require_progress(&rig).await.unwrap();
        assert!(world.elapsed() - began < 15 * SECOND, "{:?}", world.elapsed() - began);
    });
}

/// The successor has shown that it can take over, and loses the registry for good as the container moves to it.
#[test]
fn a_container_moves_on_if_its_successor_loses_the_registry_before_its_claim() {
    at_seeds(6, async |world| {
        let (rig, registry) = (start(world, sized(3, 3)).await, world.node("registry"));
        let (hosts, log) = (rig.deployment.hosts(), LogId::Container(ContainerId(0)));
        let before = owner_of(&rig, log).await;
        hosts[0].node.pause();
        while world.count("container_moved") == 0 {
            world.sleep(SECOND / 10_000).await;
        }
        hosts[1..].iter().for_each(|host| world.cut(&host.node, &registry));
        assert_eq!(owner_of(&rig, log).await, before);
        world.sleep(world.seed() as u32 * SECOND / 2).await;
        hosts[0].node.resume();
        let began = world.elapsed();
        require_progress(&rig).await.unwrap();
        assert!(world.elapsed() - began < 15 * SECOND, "{:?}", world.elapsed() - began);
    });
}

/// Two log servers of three are left, which the other hosts reach. Without the fault the registry is never away.
#[test]
fn a_ledger_of_two_members_is_taken_over_without_one_of_them_after_an_outage_of_the_registry() {
    without_and_with_the_fault(1, async |world, has_fault| {
        let rig = start(world, sized(3, 3)).await;
        let (owner, registry) = (rig.owner_of(ContainerId(0)).await, world.node("registry"));
        world.cut(&owner.node, &world.node("log-2"));
        rig.write(KEYS, 10).await.unwrap();
        world.sleep(10 * SECOND).await;
        owner.lose_power();
        world.node("log-0").lose_power();
        if has_fault {
            registry.pause();
        }
        world.sleep(10 * SECOND).await;
        registry.resume();
        require_progress(&rig).await
    });
}
