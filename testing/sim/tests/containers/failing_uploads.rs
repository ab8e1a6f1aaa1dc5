//! A host that cannot put objects is relieved, though its reads and its small puts succeed.

use anabranch_sim::pipeline::Tuning;
use anabranch_world::{Impairment, World};

use crate::rig::{Rig, SECOND, tiering_soon};

#[test]
fn load_leaves_a_host_whose_large_uploads_alone_fail() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning { hosts: 3, ..tiering_soon() }, 3).await;
        let host = rig.deployment.hosts().swap_remove(0);
        let narrow = Impairment { largest_packet_bytes: Some(1000), ..Impairment::default() };
        for store in world.nodes().iter().filter(|it| it.name().starts_with("files")) {
            world.impair(&host.node, store, narrow);
        }
        rig.deployment.finish("a write", rig.write(100, 1000)).await;
        // Until it has timed out, the put is only slow.
        while world.next_count().await.1 != "upload_retried" {}
        world.sleep(10 * SECOND).await;

        // It must not be given containers again just because it now puts nothing.
        for second in 0..120 {
            let hosts = rig.deployment.finish("status", rig.client.status()).await.hosts;
            let has_any = hosts.iter().any(|it| it.name == host.name() && !it.containers.is_empty());
            assert!(!has_any, "it had a container {second} s after the limit");
            world.sleep(SECOND).await;
        }
        assert_eq!(rig.backlog_bytes().await, 0);

        world.heal();
        rig.deployment.finish("a whole cluster", rig.client.wait_until_whole(3, |_| {})).await;
        assert_eq!(rig.audit().await, 100);
    });
}
