//! What a busy cluster asks of long-term storage, and how it fares when each request takes long.

use std::time::Duration;

use anabranch_client::{Retention, StreamSettings};
use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store::Conditions;
use anabranch_world::World;

use crate::pipeline::idle_storage::count_requests;
use crate::rig::{Rig, SECOND, tiering_soon};

async fn set_latency(rig: &Rig, latency: Duration) {
    rig.deployment.set_storage(Conditions { latency, ..Conditions::default() }).await;
}

#[test]
fn a_busy_cluster_makes_fewer_other_requests_than_it_puts_objects() {
    for file_stores in [1, 40] {
        World::run(0, async |world| {
            let rig = Rig::start(&world, Tuning { hosts: 8, file_stores, ..tiering_soon() }, 8).await;
            world.set_conditions(Default::default());
            let count = count_requests(&rig).await;
            let work = async || {
                for _ in 0..150 {
                    rig.write(100, 10).await.unwrap();
                    world.sleep(SECOND / 5).await;
                }
                (count(), world.count("object_tiered"))
            };
            let (before, after) = (work().await, work().await);
            let (requests, objects) = (after.0 - before.0, after.1 - before.1);
            println!("{requests} requests for {objects} objects in {file_stores} places");
            assert!(objects > 200 && requests <= 2 * objects, "{requests} requests for {objects} objects");
        });
    }
}

#[test]
fn retention_keeps_up_with_many_small_streams_on_slow_storage() {
    const STREAMS: usize = 40;
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..tiering_soon() };
        tuning.controller.retention_interval = SECOND;
        let rig = Rig::start(&world, tuning, 1).await;
        set_latency(&rig, SECOND / 10).await;
        let settings = StreamSettings {
            retention: Retention { age: Some(2 * SECOND), bytes: None },
            ..Default::default()
        };
        let mut writers = Vec::new();
        for number in 0..STREAMS {
            writers
                .push(rig.client.create_stream(&format!("s{number}"), 1, settings).await.unwrap().writer());
        }
        for _ in 0..60 {
            for writer in &mut writers {
                drop(writer.write("key", "data").await.unwrap());
            }
            world.sleep(SECOND).await;
        }
        let (made, left) = (world.count("object_tiered") as usize, rig.deployment.objects().len());
        assert!(made > 40 * STREAMS && left < 15 * STREAMS, "{left} of {made} objects are left");
    });
}

/// Times are simulated, and so exact. The objects are small, so that there are many.
#[test]
fn a_backlog_drains_in_many_objects_at_once_and_is_read_far_ahead_beside_idle_streams() {
    const EVENTS: u32 = 1500;
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        tuning.host.object_bytes = 1 << 20;
        let rig = Rig::start(&world, tuning, 1).await;
        world.set_conditions(Default::default());
        for number in 0..4 {
            rig.client.create_stream(&format!("idle{number}"), 250, Default::default()).await.unwrap();
        }
        rig.deployment.set_storage(Conditions { outage: true, ..Conditions::default() }).await;
        rig.write(EVENTS, 64_000).await.unwrap();

        set_latency(&rig, SECOND / 5).await;
        let began = world.elapsed();
        while world.count("object_tiered") < 60 {
            world.sleep(SECOND / 100).await;
        }
        let tiering = world.elapsed() - began;
        world.sleep(40 * SECOND).await;

        let (count, began) = (world.count("block_fetched"), world.elapsed());
        let (mut reader, mut events) = (rig.stream.reader(Default::default()).await.unwrap(), 0);
        while events < EVENTS as usize {
            events += reader.next_batch().await.unwrap().unwrap().len();
        }
        let (reading, fetched) = (world.elapsed() - began, world.count("block_fetched") - count);
        let blocks: usize = rig.deployment.objects().values().map(|it| it.len().div_ceil(256 << 10)).sum();
        println!("tiering took {tiering:?}, and reading {reading:?}");
        assert!(tiering < 4 * SECOND && reading < 3 * SECOND);
        assert_eq!(fetched, blocks as u64, "each block is fetched once");
        assert_eq!(rig.audit().await, EVENTS as usize);
    });
}

/// After a power cut, the first put waits ten seconds for the challenge, with its plan made.
#[test]
fn a_put_whose_stream_is_deleted_meanwhile_is_no_failure_and_leaves_nothing() {
    for is_under_way in [false, true] {
        World::run(0, async |world| {
            let mut tuning = Tuning { hosts: 1, ..tiering_soon() };
            tuning.host.log.replay_bytes = 1;
            let rig = Rig::start(&world, tuning, 1).await;
            if is_under_way {
                world.sleep(20 * SECOND).await;
                let slow = Conditions { write_bytes_per_s: Some(5000), ..Conditions::default() };
                rig.deployment.set_storage(slow).await;
            } else {
                rig.deployment.cluster.processes().iter().for_each(|it| it.lose_power());
                rig.deployment.cluster.processes().iter().for_each(|it| it.start());
            }
            rig.deployment.finish("a write", rig.write(100, 1000)).await;
            world.sleep(2 * SECOND).await;
            rig.deployment.finish("a deletion", rig.stream.delete()).await;
            world.sleep(60 * SECOND).await;
            assert_eq!((world.count("upload_retried"), rig.deployment.objects().len()), (0, 0));
            assert_eq!(world.count("object_deleted"), u64::from(is_under_way));
        });
    }
}
