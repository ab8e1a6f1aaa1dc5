//! An operator's wait ends only once the log servers have read their journals back, and what was damaged is repaired.

use anabranch_backup::OfflineBackup;
use anabranch_client::NodeRole;
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;

use crate::log_hazards::truncated_since_backup::{event_bytes, save_offline};
use crate::rig::{AGES, Rig};

const KEYS: u32 = 20;
const ROUNDS: u32 = 10;

/// Flips a bit on the first server, waits, and then loses the other servers. Tells whether the bit was in an entry.
fn flip_and_wait(seed: u64, drains: bool) -> bool {
    World::run(seed, async |world| {
        let mut tuning = Tuning::default();
        (tuning.host.tier_after, tuning.shape.file_bytes) = (AGES, 64 << 10);
        let rig = Rig::start(&world, tuning, 3).await;
        let (deployment, servers) = (&rig.deployment, &rig.deployment.cluster.log_servers);
        for _ in 0..ROUNDS {
            deployment.finish("a write", rig.write(KEYS, 2000)).await;
        }
        let whole = event_bytes(&rig, KEYS * ROUNDS).await;
        deployment.finish("a whole cluster", rig.client.wait_until_whole(1, |_| {})).await;

        servers[0].node.disk().flip_any_bit();
        match drains {
            true => {
                let name = servers[2].name();
                deployment
                    .finish("a drain", rig.client.drain_node(NodeRole::LogServer, name.as_str(), |_| {}))
                    .await
            }
            false => deployment.finish("a whole cluster", rig.client.wait_until_whole(1, |_| {})).await,
        }
        let was_found = world.count("log_server_read_damaged_entry") > 0;
        let (saved, gaps) = save_offline(&rig, |it: &mut OfflineBackup| it.folders.truncate(1)).await;
        assert_eq!(saved, (1, whole), "seed {seed}: {gaps}");
        assert_eq!(gaps.lines().count(), 1, "seed {seed}: {gaps}");
        was_found
    })
}

#[test]
fn node_wait_does_not_pass_until_a_flipped_bit_is_repaired() {
    assert!((0..24).filter(|seed| flip_and_wait(*seed, false)).count() > 8);
}

#[test]
fn a_drain_does_not_end_until_a_flipped_bit_on_another_server_is_repaired() {
    assert!((0..12).filter(|seed| flip_and_wait(*seed, true)).count() > 4);
}
