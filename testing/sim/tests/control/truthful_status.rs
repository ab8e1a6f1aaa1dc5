//! What status, `/readyz` and drains say of a node rests on what is known of it, and never on silence.

use std::time::Duration;

use anabranch_client::NodeRole;
use anabranch_registry::Location;
use anabranch_registry::records::{LogRecord, LogServerRecord};
use anabranch_wire::calls::control::Cause;
use anabranch_world::{Impairment, World};

use crate::control::trial::*;
use crate::rig::{Rig, SECOND};

fn cut_from_registry(rig: &Rig, node: &str) {
    rig.world.cut(&rig.world.node(node), &rig.world.node("registry"));
}

async fn await_lack_of_registry(rig: &Rig, node: &str) {
    let is_shown = async || {
        let problems = rig.client.status().await.unwrap().problems;
        let is_shown = problems.iter().any(|it| it.cause == Cause::Registry && it.subject.contains(node));
        is_shown.then_some(()).ok_or(format!("{problems:?}"))
    };
    rig.deployment.require("a node without the registry to be shown", is_shown).await;
}

#[test]
fn a_log_server_without_the_registry_is_shown_and_keeps_the_cluster_from_being_whole() {
    World::run(0, async |world| {
        let rig = start(&world, sized(3, 3)).await;
        cut_from_registry(&rig, "log-1");
        await_lack_of_registry(&rig, "log-1").await;
        let warnings = rig.deployment.cluster.process("log-1").health().warnings;
        assert!(warnings.iter().any(|it| it.contains("registry")), "{warnings:?}");
        rig.require_waiting("a whole cluster", rig.client.wait_until_whole(3, |_| {})).await;
        world.heal();
        rig.deployment.finish("a whole cluster", rig.client.wait_until_whole(3, |_| {})).await;
    });
}

#[test]
fn a_zone_is_not_called_spare_while_the_nodes_of_the_others_lack_the_registry() {
    World::run(0, async |world| {
        let rig = cut_two_zones_nodes_from_registry(&world, "host").await;
        let zones = rig.client.status().await.unwrap().zones;
        assert_eq!(zones[0].risks, ["the other hosts would not reach the registry"]);
        assert!(zones[1..].iter().all(|it| it.risks.is_empty()), "{zones:?}");
    });
}

#[test]
fn a_zone_that_is_called_spare_while_the_other_log_servers_lack_the_registry_can_be_lost() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let rig = cut_two_zones_nodes_from_registry(&world, "log").await;
            if rig.client.status().await.unwrap().zones[0].risks.is_empty() {
                rig.deployment.cluster.processes_in(0).iter().for_each(|it| it.lose_for_good());
                require_progress(&rig).await.unwrap();
            }
        });
    }
}

async fn cut_two_zones_nodes_from_registry(world: &World, role: &str) -> Rig {
    let mut tuning = sized(3, 3);
    tuning.shape.zones = 3;
    let rig = start(world, tuning).await;
    (1..3).for_each(|it| cut_from_registry(&rig, &format!("{role}-{it}")));
    world.sleep(20 * SECOND).await;
    rig
}

#[test]
fn a_host_is_not_called_drained_while_no_other_could_take_a_container_over() {
    World::run(0, async |world| {
        let rig = start(&world, sized(3, 3)).await;
        let drain = |name| rig.client.drain_node(NodeRole::Host, name, |_| {});
        for name in ["host-0", "host-1"] {
            rig.deployment.finish("a drain", drain(name)).await;
        }
        cut_from_registry(&rig, "host-2");
        await_lack_of_registry(&rig, "host-2").await;
        for name in ["host-0", "host-1"] {
            assert_eq!(world.env().timeout(SECOND / 4, drain(name)).await, None, "{name}");
        }
        world.heal();
        rig.deployment.finish("the drain", drain("host-0")).await;
    });
}

/// Without its log, the leader cannot declare the host up again.
#[test]
fn a_host_that_was_declared_down_does_not_say_that_it_is_drained() {
    World::run(0, async |world| {
        let rig = start(&world, sized(3, 3)).await;
        let obstacles = |host| rig.deployment.cluster.process(host).health().obstacles;
        rig.deployment.finish("a drain", rig.client.drain_node(NodeRole::Host, "host-2", |_| {})).await;
        world.node("host-1").pause();
        world.sleep(10 * SECOND).await;
        rig.deployment.cluster.log_servers.iter().for_each(|it| it.node.disk().stall(true));
        world.node("host-1").resume();
        let mut said = Vec::new();
        for _ in 0..100 {
            world.sleep(SECOND / 50).await;
            said.extend(obstacles("host-1"));
        }
        assert!(said.iter().all(|it| !it.contains("drained")), "{said:?}");
        assert!(said.iter().any(|it| it.contains("declared down")), "{said:?}");
        assert_eq!(obstacles("host-2"), ["it is drained"]);
    });
}

#[test]
fn a_log_server_is_not_called_drained_by_a_look_from_before_an_undrain() {
    let races = (0..12).filter(|step| {
        World::run(0, async |world| undrain_during_a_look(&world, ms(100 + 400 * step)).await)
    });
    assert!(races.count() > 0, "no look was overtaken");
}

/// A slow link makes each look at the logs slow, so that one can roll back to the server meanwhile. Gives whether a look
/// that found nothing to wait for was overtaken like that.
async fn undrain_during_a_look(world: &World, after: Duration) -> bool {
    let rig = start(world, sized(3, 4)).await;
    rig.deployment.finish("a drain", rig.client.drain_node(NodeRole::LogServer, "log-0", |_| {})).await;
    let slow = Impairment { delay: ms(800), ..Impairment::default() };
    world.impair(&world.node("log-1"), &rig.leader().await.node, slow);
    let (registry, name) = (
        Location::Embedded(world.node("registry").address(7400)).connect(&world.env()),
        "log-0".parse().unwrap(),
    );
    let is_used = async || {
        let logs = registry.list::<LogRecord>().await.unwrap().entries;
        logs.iter().any(|(_, it)| it.value.ledgers.last().unwrap().servers().any(|it| *it == name))
    };
    let undrain_and_drain = async {
        world.sleep(after).await;
        let drained = registry.get::<LogServerRecord>(&name).await.unwrap().unwrap().value;
        rig.deployment.cluster.undrain_directly(&name).await.unwrap();
        while !is_used().await {
            world.sleep(SECOND / 100).await;
        }
        registry.put(&name, &drained).await.unwrap();
    };
    let mut is_overtaken = false;
    let note = |pending: &[String]| is_overtaken |= pending == ["another look, since its record has changed"];
    let both =
        futures::future::join(rig.client.drain_node(NodeRole::LogServer, "log-0", note), undrain_and_drain);
    world.env().timeout(60 * SECOND, both).await;
    is_overtaken
}
