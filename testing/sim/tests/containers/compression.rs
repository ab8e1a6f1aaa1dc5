//! Objects are compressed if their events allow, and readers cannot tell.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anabranch_client::ReadOptions;
use anabranch_model::Error;
use anabranch_storage::file_store::Conditions;
use anabranch_wire::calls::orders::ObjectCheck;
use anabranch_world::World;
use fastrand::Rng;
use futures::FutureExt;
use futures::future::try_join_all;

use crate::rig::{AGES, Rig, SECOND, tiering_soon};

const EVENT_BYTES: usize = 1000;
/// A block holds about so many events.
const BLOCK_EVENTS: usize = 256;
const LATENCY: Duration = Duration::from_millis(200);

async fn start(world: &World, segments: u32, object_bytes: u64) -> Rig {
    let mut tuning = tiering_soon();
    (tuning.hosts, tuning.host.compresses_objects, tuning.host.object_bytes) = (1, true, object_bytes);
    (tuning.host.scrub_interval, tuning.host.cache_for) = (60 * SECOND, 5 * SECOND);
    Rig::start(world, tuning, segments).await
}

/// Each has so many random bytes, and then zeros.
fn payloads(rng: &mut Rng, count: usize, random_bytes: usize) -> Vec<Vec<u8>> {
    let payload = |_| {
        let mut payload = vec![0; EVENT_BYTES];
        rng.fill(&mut payload[..random_bytes]);
        payload
    };
    (0..count).map(payload).collect()
}

async fn store(rig: &Rig, payloads: &[Vec<u8>]) {
    let (mut writer, mut acks) = (rig.stream.writer(), Vec::new());
    for payload in payloads {
        acks.push(writer.write(&payload[..4], payload).await.unwrap());
    }
    rig.deployment.finish("the writes", try_join_all(acks)).await;
    rig.await_tiering().await;
}

/// The new owner knows no object's layout.
async fn restart_host(rig: &Rig) {
    let host = &rig.deployment.hosts()[0];
    host.crash();
    host.start();
    rig.world.sleep(10 * SECOND).await;
    let is_checked = async || {
        let checks = Vec::from_iter(rig.containers().await.into_iter().map(|it| it.object_check));
        (checks == [ObjectCheck::NoneKnownMissing]).then_some(()).ok_or(format!("{checks:?}"))
    };
    rig.deployment.require("the check of objects", is_checked).await;
}

/// All that can be read, and why no more can.
async fn read(rig: &Rig) -> (Vec<Vec<u8>>, Option<Error>) {
    let until = Some(rig.deployment.finish("a cut", rig.stream.tail()).await);
    let mut reader = rig.stream.reader(ReadOptions { until, ..Default::default() }).await.unwrap();
    let mut payloads = Vec::new();
    loop {
        match reader.next_batch().await {
            Ok(Some(batch)) => payloads.extend(batch.iter().map(|it| it.event.payload().to_vec())),
            ended => return (payloads, ended.err()),
        }
    }
}

fn stored_bytes(rig: &Rig) -> usize {
    rig.deployment.objects().values().map(|it| it.len()).sum()
}

#[test]
fn objects_of_every_mix_of_compressible_and_other_events_are_read_whole_and_pass_every_check() {
    let mut misguesses = 0;
    for seed in 0..6 {
        misguesses += World::run(seed, async |world| {
            let mut rng = world.rng();
            let (rig, mut written) = (start(&world, 1 + seed as u32 % 3, 3 << 20).await, Vec::new());
            for _ in 0..6 {
                let mut stretch = || {
                    let (count, random_bytes) =
                        (rng.usize(1..1500), [20, 150, 600, EVENT_BYTES][rng.usize(..4)]);
                    payloads(&mut rng, count, random_bytes)
                };
                let round = [stretch(), stretch()].concat();
                store(&rig, &round).await;
                written.extend(round);
            }
            assert!(world.count("object_compressed") > 0);
            written.sort();
            world.sleep(10 * SECOND).await;
            for _ in 0..2 {
                let (mut all, error) = read(&rig).await;
                all.sort();
                assert!(error.is_none() && all == written, "seed {seed}: {error:?}");
                restart_host(&rig).await;
            }
            world.sleep(120 * SECOND).await;
            let scrub = rig.containers().await[0].scrub;
            assert!(scrub.age.is_some() && scrub.damaged == 0, "{scrub:?}");
            let described = rig.stream.describe().await.unwrap().summary.stored_bytes;
            assert_eq!(described, Some(stored_bytes(&rig) as u64));
            world.count("object_layout_misguessed")
        });
    }
    // One that went unnoticed would pass for damage, and the read would succeed at its next try.
    assert!(misguesses > 0);
}

#[test]
fn a_transactions_events_that_bypass_the_log_are_compressed_too() {
    World::run(0, async |world| {
        let rig = start(&world, 1, 16 << 20).await;
        let mut transaction = rig.begin_filled(AGES, 0).await;
        transaction.expect_flush_in(10 * SECOND);
        let written = payloads(&mut world.rng(), 20_000, 100);
        for payload in &written {
            transaction.write(&rig.stream, "key", payload).await.unwrap();
        }
        world.sleep(10 * SECOND).await;
        rig.deployment.finish("a commit", transaction.commit()).await;
        rig.await_tiering().await;
        assert!(world.count("log_bypassed") > 0);
        assert!(stored_bytes(&rig) < written.len() * EVENT_BYTES / 5, "{} bytes", stored_bytes(&rig));
        world.sleep(10 * SECOND).await;
        assert!(read(&rig).await == (written, None));
    });
}

/// Two headers vouch for all the objects between them only if each counts the compressed sizes of those before it.
#[test]
fn a_takeover_reads_two_headers_to_check_the_sizes_of_many_compressed_objects() {
    World::run(0, async |world| {
        let rig = start(&world, 1, 100_000).await;
        while rig.deployment.objects().len() < 30 {
            store(&rig, &payloads(&mut world.rng(), 3000, 100)).await;
        }
        let reads = Arc::new(AtomicU64::new(0));
        let counted = reads.clone();
        rig.deployment.backend.spoil_reads(move |bytes| {
            counted.fetch_add(bytes.starts_with(b"\xffANZ").into(), Relaxed);
            std::future::ready(bytes).boxed()
        });
        restart_host(&rig).await;
        assert_eq!(reads.load(Relaxed), 2);
    });
}

#[test]
fn a_cold_read_takes_no_more_round_trips_for_being_compressed_but_for_the_first_object() {
    let cost = |random_bytes| {
        World::run(0, async |world| {
            let rig = start(&world, 4, 16 << 20).await;
            for _ in 0..12 {
                store(&rig, &payloads(&mut world.rng(), 10 * BLOCK_EVENTS, random_bytes)).await;
            }
            restart_host(&rig).await;
            rig.deployment.set_storage(Conditions { latency: LATENCY, ..Conditions::default() }).await;
            let began = world.elapsed();
            assert_eq!(read(&rig).await.0.len(), 120 * BLOCK_EVENTS);
            ((world.elapsed() - began).div_duration_f64(LATENCY), world.count("object_layout_misguessed"))
        })
    };
    let (plain, compressed) = (cost(EVENT_BYTES), cost(150));
    assert!(plain.1 == 0 && compressed.0 < plain.0 + 1.5, "{plain:?} against {compressed:?}");
}

fn events_read_despite(damage: impl Fn(usize) -> Range<usize>) -> usize {
    World::run(0, async |world| {
        let rig = start(&world, 1, 16 << 20).await;
        let written = payloads(&mut world.rng(), 8 * BLOCK_EVENTS, 150);
        store(&rig, &written).await;
        restart_host(&rig).await;
        let (name, object) = rig.deployment.objects().pop_first().unwrap();
        rig.deployment.backend.damage(&name, |bytes| bytes[damage(object.len())].fill(0xaa));
        let (all, error) = read(&rig).await;
        assert!(written.starts_with(&all));
        assert_eq!(matches!(error, Some(Error::Damaged(_))), all.len() < written.len(), "{error:?}");
        world.sleep(150 * SECOND).await;
        assert_eq!(rig.containers().await[0].scrub.damaged, 1);
        all.len()
    })
}

#[test]
fn damage_to_a_compressed_object_costs_only_its_block_and_none_if_it_is_in_a_table() {
    assert_eq!(events_read_despite(|_| 0..40), 8 * BLOCK_EVENTS);
    assert_eq!(events_read_despite(|bytes| bytes - 20..bytes), 8 * BLOCK_EVENTS);
    let before = events_read_despite(|bytes| bytes * 9 / 16..bytes * 9 / 16 + 1);
    assert!(before.abs_diff(4 * BLOCK_EVENTS) < 10, "{before} events");
}
