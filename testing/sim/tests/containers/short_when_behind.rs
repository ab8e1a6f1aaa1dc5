//! A container that is behind makes transactions wait for their objects, but not those that are shorter than that wait.

use std::time::Duration;

use anabranch_client::{Step, WorkerOptions};
use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store::Conditions;
use anabranch_world::World;

use crate::rig::{Rig, SECOND};

const STORAGE_LATENCY: Duration = SECOND;

#[test]
fn a_short_transaction_never_waits_for_long_term_storage() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        tuning.host.object_bytes = 1 << 20;
        let rig = Rig::start(&world, tuning, 1).await;
        let sink = rig.client.create_stream("scored", 1, Default::default()).await.unwrap();
        let options = WorkerOptions { commit_every: SECOND / 10, ..Default::default() };
        let mut worker = rig.stream.worker("scoring", options).await.unwrap();
        rig.write(1, 10).await.unwrap();
        rig.deployment
            .cluster
            .log_servers
            .iter()
            .for_each(|server| server.node.disk().slow_writes(SECOND / 20));
        rig.deployment.set_storage(Conditions { latency: STORAGE_LATENCY, ..Conditions::default() }).await;

        let write = async |key: u8| {
            let mut writer = rig.stream.writer();
            loop {
                writer.write([key], vec![0; 20_000]).await.unwrap().await.unwrap();
            }
        };
        let copy = async {
            let (mut longest, mut commits) = (Duration::ZERO, 0);
            while commits < 50 {
                match worker.step().await.unwrap() {
                    Step::Events(events) => {
                        for event in &events {
                            worker.write_event(&sink, event).await.unwrap();
                        }
                    }
                    Step::Tick(tick) => {
                        worker.commit().await.unwrap();
                        (longest, commits) = (longest.max(world.env().now() - tick.due), commits + 1);
                    }
                }
            }
            longest
        };
        tokio::select! {
            biased;
            longest = copy => assert!(longest < STORAGE_LATENCY, "a commit took {longest:?}"),
            _ = futures::future::join_all((0..8).map(write)) => unreachable!("writers never stop"),
        }
        assert!(world.count("container_fell_behind") > 0);
    });
}
