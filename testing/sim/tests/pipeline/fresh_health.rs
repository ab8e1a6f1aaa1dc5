//! An idle cluster seldom looks at its storage, and must still not be called whole once that has failed.

use std::time::Duration;

use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store::Conditions;
use anabranch_wire::calls::control::Cause;
use anabranch_world::World;

use crate::rig::{Rig, SECOND};

/// Each way of asking is the first after the fault, in a run of its own.
fn require_noticed_at_once(file_stores: usize, fail: impl AsyncFn(&Rig)) {
    for is_status_first in [false, true] {
        World::run(0, async |world| {
            let rig = Rig::start(&world, Tuning { hosts: 4, file_stores, ..Tuning::default() }, 4).await;
            world.sleep(30 * SECOND).await;
            let is_called_whole = async |within: Duration| {
                world.env().timeout(within, rig.client.wait_until_whole(1, |_| {})).await == Some(Ok(()))
            };
            assert!(is_called_whole(SECOND).await);
            assert_eq!(rig.client.checked_status().await.unwrap().problems, []);

            fail(&rig).await;
            if is_status_first {
                let problems = rig.client.checked_status().await.unwrap().problems;
                assert_eq!(problems.first().map(|it| it.cause), Some(Cause::Storage));
            }
            assert!(!is_called_whole(30 * SECOND).await, "the cluster is called whole");

            world.heal();
            rig.deployment.cluster.processes().iter().for_each(|it| it.start());
            rig.deployment.set_storage(Conditions::default()).await;
            assert!(is_called_whole(120 * SECOND).await);
        });
    }
}

#[test]
fn an_idle_cluster_is_not_called_whole_just_after_its_storage_has_failed() {
    require_noticed_at_once(1, async |rig| {
        rig.deployment.set_storage(Conditions { outage: true, ..Conditions::default() }).await
    });
}

#[test]
fn an_idle_cluster_is_not_called_whole_just_after_one_host_has_lost_its_storage() {
    require_noticed_at_once(1, async |rig| {
        rig.world.cut(&rig.world.node("host-3"), &rig.world.node("files-0"))
    });
}

#[test]
fn an_idle_cluster_is_not_called_whole_just_after_one_of_many_file_stores_has_failed() {
    require_noticed_at_once(20, async |rig| {
        rig.deployment.cluster.processes().iter().find(|it| it.node.name() == "files-17").unwrap().crash()
    });
}
