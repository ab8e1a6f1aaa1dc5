//! Faults that fill the log servers before anyone has judged them. What would free room must need none.

use anabranch_world::World;

use crate::rig::{Rig, SECOND};
use crate::trial::*;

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
#[should_panic(expected = "with the fault, 2 of 2 seeds failed")] // Known bug 77
fn a_host_that_can_read_the_registry_and_not_write_to_it_is_relieved() {
    flood_after(3, async |_, rig| rig.deployment.cluster.lose_registry_writes_of(&rig.deployment.hosts()[0]));
}

#[test]
#[should_panic(expected = "with the fault, 2 of 2 seeds failed")] // Known bug 77
fn a_leader_that_can_read_the_registry_and_not_write_to_it_is_replaced() {
    flood_after(3, async |_, rig| rig.deployment.cluster.lose_registry_writes_of(&*rig.leader().await));
}
