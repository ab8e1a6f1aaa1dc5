//! One node has lost only its link to the registry. It can truncate its log no more, and the others could.

use std::sync::Arc;

use anabranch_sim::Process;
use anabranch_sim::pipeline::Tuning;

use crate::control::trial::*;
use crate::rig::{AGES, Rig};

const BUDGET_BYTES: u64 = 8 << 20;
/// Of 100 KB each, so several times the budget.
const ROUNDS: u32 = 500;

fn cut_from_the_registry(tuning: &Tuning, victim: impl AsyncFn(&Rig) -> Arc<Process>) {
    without_and_with_the_fault(3, async |world, has_fault| {
        let rig = start(world, with_budget(BUDGET_BYTES, tuning.clone())).await;
        if has_fault {
            world.cut(&victim(&rig).await.node, &world.node("registry"));
        }
        for round in 0..ROUNDS {
            let work = async {
                rig.write(25, 4000).await.unwrap();
                rig.commit(&mut rig.client.begin(AGES).await.unwrap()).await.unwrap();
            };
            let stopped = || format!("round {round} of {ROUNDS} was not acknowledged in 10 minutes");
            world.env().timeout(TEN_MINUTES, work).await.ok_or_else(stopped)?;
            world.sleep(ms(100)).await;
        }
        Ok(())
    });
}

#[test]
fn writes_go_on_when_the_leader_alone_cannot_reach_the_registry() {
    cut_from_the_registry(&sized(3, 3), async |rig| rig.leader().await);
}

#[test]
fn writes_go_on_when_the_leader_reaches_neither_the_registry_nor_its_standbys() {
    cut_from_the_registry(&sized(3, 3), async |rig| {
        let leader = rig.leader().await;
        standbys(rig).await.iter().for_each(|standby| rig.world.cut(&standby.node, &leader.node));
        leader
    });
}

#[test]
fn writes_go_on_when_one_host_alone_cannot_reach_the_registry() {
    cut_from_the_registry(&sized(6, 6), async |rig| rig.deployment.hosts().swap_remove(0));
}
