//! Faults that fill the log servers before anyone has judged them. What would free room must need none.

use anabranch_world::World;

use crate::control::trial::*;
use crate::rig::{Rig, SECOND};

/// Writes many times the budget as fast as it can, while transactions use up the controller's part of the reserve.
async fn flood(rig: &Rig) -> Outcome {
    let env = rig.world.env();
    let write = async {
        for round in 0..60 {
            let stopped = || format!("round {round} was not acknowledged in 10 minutes");
            env.timeout(TEN_MINUTES, rig.write(100, 4000)).await.ok_or_else(stopped)?.unwrap();
        }
        Ok(())
    };
    let begin = async || loop {
        _ = rig.client.begin(SECOND).await;
        env.sleep(ms(2)).await;
    };
    tokio::select! {
        biased;
        outcome = write => outcome,
        never = begin() => never,
    }
}

fn flood_after(hosts: usize, fault: impl AsyncFn(&World, &Rig)) {
    without_and_with_the_fault(2, async |world, has_fault| {
        let rig = start(world, with_budget(4 << 20, sized(hosts, 3))).await;
        if has_fault {
            fault(world, &rig).await;
        }
        flood(&rig).await?;
        require_progress(&rig).await
    });
}

#[test]
fn a_leader_that_lacks_the_registry_is_replaced_though_its_log_is_full() {
    flood_after(3, async |world, rig| world.cut(&rig.leader().await.node, &world.node("registry")));
}

#[test]
fn a_leader_that_lacks_the_registry_and_its_standbys_is_replaced_though_its_log_is_full() {
    flood_after(3, async |world, rig| {
        let leader = rig.leader().await;
        standbys(rig).await.iter().for_each(|standby| world.cut(&standby.node, &leader.node));
        world.cut(&leader.node, &world.node("registry"));
    });
}

#[test]
fn a_host_that_lacks_the_registry_is_relieved_though_the_logs_are_full() {
    flood_after(3, async |world, _| world.cut(&world.node("host-0"), &world.node("registry")));
}

#[test]
fn a_host_that_lacks_storage_is_relieved_though_the_logs_are_full() {
    flood_after(3, async |world, _| world.cut(&world.node("host-0"), &world.node("files-0")));
}

#[test]
fn a_host_that_can_read_the_registry_and_not_write_to_it_is_relieved() {
    flood_after(3, async |_, rig| rig.deployment.cluster.lose_registry_writes_of(&rig.deployment.hosts()[0]));
}

#[test]
fn a_leader_that_can_read_the_registry_and_not_write_to_it_is_replaced() {
    flood_after(3, async |_, rig| rig.deployment.cluster.lose_registry_writes_of(&*rig.leader().await));
}

#[test]
fn a_leader_that_cannot_write_to_the_registry_is_replaced_by_standbys_that_cannot_hear_it() {
    flood_after(3, async |world, rig| {
        let leader = rig.leader().await;
        standbys(rig).await.iter().for_each(|standby| world.cut(&standby.node, &leader.node));
        rig.deployment.cluster.lose_registry_writes_of(&leader);
    });
}

#[test]
fn the_only_host_and_the_only_controller_that_can_write_to_the_registry_are_found() {
    flood_after(4, async |_, rig| {
        let (able, hosts) = (standbys(rig).await[0].name(), rig.deployment.hosts());
        let controllers = rig.deployment.controllers.iter().filter(|it| it.name() != able);
        controllers.chain(&hosts[..3]).for_each(|it| rig.deployment.cluster.lose_registry_writes_of(it));
    });
}

/// The servers ask for a truncation while the successor is still replaying. After that they have nothing new to say.
#[test]
fn a_new_leader_truncates_a_log_that_has_filled_its_servers_though_nothing_else_happens() {
    without_and_with_the_fault(10, async |world, has_fault| {
        let (rig, env) = (start(world, with_budget(4 << 20, sized(3, 3))).await, world.env());
        let (leader, standbys) = (rig.leader().await, standbys(&rig).await);
        standbys.iter().for_each(|standby| standby.lose_power());
        let transaction = rig.client.begin(TEN_MINUTES).await.unwrap();
        if has_fault {
            rig.deployment.cluster.lose_registry_writes_of(&leader);
        }
        // Each renewal leaves an entry among the events. It adds nothing to the state, for which servers would keep
        // room that the successor could use.
        let write = async {
            for _ in 0..30 {
                rig.write(100, 4000).await.unwrap()
            }
        };
        let renew = async {
            for _ in 0..5000 {
                transaction.renew(TEN_MINUTES).await.ok();
                env.sleep(ms(2)).await;
            }
        };
        let ended = futures::join!(env.timeout(120 * SECOND, write), env.timeout(120 * SECOND, renew));
        assert_eq!((ended.0.is_none(), ended.1.is_none()), (has_fault, has_fault), "whether each stalled");
        world.sleep(30 * SECOND).await;

        leader.lose_power();
        standbys.iter().for_each(|standby| standby.start());
        require_progress(&rig).await
    });
}

/// No successor could claim a log, so each must stay with the owner that serves it.
#[test]
fn nothing_moves_while_the_registry_takes_no_ones_writes() {
    for seed in 0..3 {
        World::run(seed, async |world| {
            let rig = start(&world, with_budget(4 << 20, sized(3, 3))).await;
            let cluster = &rig.deployment.cluster;
            cluster.processes().iter().for_each(|it| cluster.lose_registry_writes_of(it));
            let mend = async {
                world.sleep(60 * SECOND).await;
                let changes = (world.count("container_moved"), world.count("controller_took_over"));
                assert_eq!(changes, (0, 1));
                cluster.mend_registry_writes();
            };
            futures::join!(flood(&rig), mend).0.unwrap();
            assert_eq!((world.count("container_moved"), world.count("controller_took_over")), (0, 1));
        });
    }
}
