//! Writers want far more than the log servers' disks take. The controller's log is on the same disks.

use anabranch_client::Stream;
use anabranch_sim::pipeline::Tuning;
use anabranch_wire::calls::log_server::LimitWrites;
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::World;

use crate::rig::{Rig, SECOND};

async fn write_without_waiting(stream: Stream) {
    let mut writer = stream.writer();
    for key in 0_u64.. {
        drop(writer.write(key.to_le_bytes(), vec![0; 40_000]).await.unwrap());
    }
}

#[test]
fn a_query_is_answered_within_the_usual_deadline_while_events_queue_for_slow_disks() {
    World::run(0, async |world| {
        let (mut tuning, env) = (Tuning::default(), world.env());
        (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (256 << 20, 8 << 20);
        let rig = Rig::start(&world, tuning, 6).await;
        world.set_conditions(Default::default());
        for server in &rig.deployment.cluster.log_servers {
            let peer = Peer::new(
                &env,
                server.node.address(7400),
                PeerSettings { cluster: None, rpc_timeout: SECOND },
            );
            peer.call(&LimitWrites { bytes_per_second: Some(1 << 20) }).await.unwrap();
        }
        let mut writers = Vec::new();
        for number in 0..6 {
            let stream =
                rig.client.create_stream(&format!("s{number}"), 6, Default::default()).await.unwrap();
            writers.push(env.spawn(write_without_waiting(stream)));
        }
        let deadline = anabranch_client::Settings::default().call_deadline.unwrap();
        let end = world.elapsed() + 40 * SECOND;
        while world.elapsed() < end {
            env.timeout(deadline, rig.stream.describe()).await.expect("the query had no answer").unwrap();
            world.sleep(SECOND / 10).await;
        }
    });
}
