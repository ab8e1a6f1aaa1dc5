//! An event that a busy log never has room for is stored all the same, once and in order.

use std::time::Duration;

use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store::Conditions;
use anabranch_world::World;
use futures::future::{join_all, try_join_all};

use crate::raw::{Part, RawTransaction};
use crate::rig::{AGES, Rig, SECOND};

const LARGE_BYTES: usize = 1_200_000;

/// Runs `work` while other streams' writers send all that they can. Gives the number of events in the stream.
fn beside_a_flood(seed: u64, work: impl AsyncFn(&Rig)) -> usize {
    World::run(seed, async |world| {
        let mut tuning = Tuning { hosts: 3, ..Tuning::default() };
        (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (8 << 20, 128 << 10);
        tuning.host.object_bytes = 512 << 10;
        let rig = Rig::start(&world, tuning, 3).await;
        let latency = Duration::from_millis(50);
        rig.deployment.set_storage(Conditions { latency, ..Conditions::default() }).await;
        let other_client = rig.deployment.client().await;
        let flood = join_all((0..6).map(async |number| {
            let name = format!("other-{number}");
            let mut writer = other_client.create_stream(&name, 3, Default::default()).await.unwrap().writer();
            loop {
                for key in 0..20_u8 {
                    drop(writer.write([key], vec![0; 20_000]).await.unwrap());
                }
                writer.flush().await.unwrap();
            }
        }));
        let (env, work) = (world.env(), async {
            world.sleep(2 * SECOND).await;
            work(&rig).await;
        });
        tokio::select! {
            biased;
            done = env.timeout(100 * SECOND, work) => done.expect("a large event is still waiting"),
            _ = flood => unreachable!(),
        }
        assert!(world.count("large_event_held") > 0);
        rig.deployment.cluster.check_disk_budgets();
        rig.audit().await
    })
}

/// Sends large events among small ones, without waiting in between.
async fn write_mixed(rig: &Rig) {
    let (mut writer, mut saved) = (rig.stream.writer(), Vec::new());
    for filler_bytes in [10, LARGE_BYTES, 10, LARGE_BYTES, LARGE_BYTES, 10] {
        saved.push(rig.send(&mut writer, 0..2, filler_bytes).await);
    }
    try_join_all(saved).await.unwrap();
}

#[test]
fn large_events_keep_their_places_among_small_ones_though_hosts_lose_power() {
    for seed in 0..4 {
        let work = async |rig: &Rig| {
            let restart = async {
                for host in rig.deployment.hosts() {
                    rig.world.sleep(SECOND + 150 * seed as u32 * SECOND / 1000).await;
                    host.lose_power();
                    host.start();
                }
            };
            tokio::join!(write_mixed(rig), write_mixed(rig), restart);
        };
        assert_eq!(beside_a_flood(seed, work), 24);
    }
}

#[test]
fn a_transactions_large_events_are_stored_while_others_saturate_a_small_log() {
    let work = async |rig: &Rig| {
        let mut transaction = rig.begin_filled(AGES, 6).await;
        for filler_bytes in [LARGE_BYTES, 10] {
            rig.fill_with(&mut transaction, 6, filler_bytes).await.unwrap();
        }
        rig.commit(&mut transaction).await.unwrap();
        rig.await_merges(transaction.id()).await.unwrap();
    };
    assert_eq!(beside_a_flood(0, work), 18);
}

#[test]
fn a_large_event_is_stored_in_a_detour_while_others_saturate_a_small_log() {
    let work = async |rig: &Rig| {
        let (segments, mut transaction) = (rig.segments().await, RawTransaction::begin(rig).await);
        for (index, &origin) in segments.iter().enumerate() {
            let mut part = Part::first(origin);
            for step in [1, 2] {
                part = part.then(segments[(index + step) % segments.len()].container);
                for filler_bytes in [LARGE_BYTES, 10, LARGE_BYTES] {
                    transaction.add(part, &transaction.draft_with(origin, 1, filler_bytes)).await;
                }
            }
        }
        transaction.commit().await.unwrap();
        rig.await_merges(transaction.txn).await.unwrap();
    };
    assert_eq!(beside_a_flood(0, work), 18);
}
