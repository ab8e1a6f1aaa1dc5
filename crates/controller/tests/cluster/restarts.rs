//! Controllers that are restarted one soon after another, as in an upgrade.

use anabranch_model::LogId;

use crate::cluster::*;
use crate::tills::Tills;

#[test]
fn a_restarted_leader_that_leads_again_is_not_deposed_for_the_silence_of_its_earlier_process() {
    for seed in 0..4 {
        run(seed, 2, async |cluster @ Cluster { world, .. }| {
            let tills = Tills::open(cluster).await;
            let first = cluster.leader().await;
            for _ in 0..2 {
                let leader = cluster.leader().await;
                // A process that is stopping leaves some probes unanswered.
                leader.pause();
                world.sleep(SECOND / 10).await;
                leader.crash();
                world.sleep(SECOND / 4).await;
                start(world, leader.name());
                world.sleep(SECOND).await;
            }
            assert_eq!(cluster.leader().await.name(), first.name());
            tills.audit().await;
            let epoch = cluster.owner(LogId::Controller).await.epoch.0;
            assert_eq!((epoch, world.count("leader_found_sick")), (3, 0), "at seed {seed}");
        });
    }
}
