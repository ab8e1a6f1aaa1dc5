//! Hosts read their objects back, and name those that are damaged or missing, though no reader has asked for them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anabranch_storage::file_store::{Draft, ObjectBackend};
use anabranch_wire::calls::control::{Cause, Problem};
use anabranch_world::World;
use bytes::Bytes;
use futures::FutureExt;

use crate::rig::{Rig, SECOND, tiering_soon};

const INTERVAL: Duration = Duration::from_secs(120);
const BLOCK_BYTES: usize = 256 << 10;

/// One container has so many objects, of several blocks each. Gives them, oldest first.
async fn start(world: &World, objects: usize, interval: Duration) -> (Rig, Vec<(String, Bytes)>) {
    let mut tuning = tiering_soon();
    (tuning.hosts, tuning.host.scrub_interval) = (1, interval);
    let rig = Rig::start(world, tuning, 1).await;
    while rig.deployment.objects().len() < objects {
        rig.deployment.finish("a write", rig.write(3, 200_000)).await;
        rig.await_tiering().await;
    }
    let objects = Vec::from_iter(rig.deployment.objects());
    (rig, objects)
}

async fn problems(rig: &Rig) -> Vec<Problem> {
    rig.deployment.finish("the status", rig.client.status()).await.problems
}

fn is_named(problems: &[Problem], cause: Cause, name: &str) -> bool {
    problems.iter().any(|it| it.cause == cause && it.detail.contains(name.split_once('/').unwrap().1))
}

#[test]
fn any_damage_to_an_object_is_named_until_the_object_is_restored() {
    for seed in 0..12 {
        World::run(seed, async |world| {
            let ((rig, objects), mut rng) = (start(&world, 3, INTERVAL).await, world.rng());
            world.sleep(INTERVAL + 30 * SECOND).await;
            let scrub = rig.containers().await[0].scrub;
            assert!(scrub.age.is_some_and(|it| it < INTERVAL) && scrub.damaged == 0, "{scrub:?}");

            let (name, whole) = &objects[rng.usize(..objects.len())];
            rig.deployment.backend.damage(name, |bytes| match (seed % 4, rng.usize(..bytes.len())) {
                (0, _) => bytes.truncate(bytes.len().min(BLOCK_BYTES + 1) - 1),
                (1, at) => bytes.truncate(at),
                (_, at) => bytes[at] ^= 1,
            });
            world.sleep(INTERVAL + 30 * SECOND).await;
            let found = problems(&rig).await;
            assert!(is_named(&found, Cause::CannotRead, name), "seed {seed}: {found:?}");
            assert_eq!(rig.containers().await[0].scrub.damaged, 1);

            let mut draft = rig.deployment.backend.begin(name, 0).await.unwrap();
            draft.push(whole);
            draft.publish().await.unwrap();
            world.sleep(40 * SECOND).await;
            assert_eq!(problems(&rig).await, [], "seed {seed}");
        });
    }
}

/// The collector's listing, which would miss it too, comes only every ten minutes.
#[test]
fn a_missing_object_is_named() {
    World::run(0, async |world| {
        let (rig, objects) = start(&world, 6, INTERVAL).await;
        rig.deployment.backend.lose(&objects[0].0);
        world.sleep(INTERVAL + 30 * SECOND).await;
        assert!(is_named(&problems(&rig).await, Cause::ObjectsMissing, &objects[0].0));
    });
}

#[test]
fn a_pass_reads_each_object_once_at_a_bounded_rate_and_one_bad_read_accuses_none() {
    World::run(0, async |world| {
        let (rig, objects) = start(&world, 20, 86_400 * SECOND).await;
        let reads = Arc::new(AtomicU64::new(0));
        let counted = reads.clone();
        rig.deployment.backend.spoil_reads(move |bytes| {
            let is_spoilt =
                bytes.starts_with(b"\xffANB") && bytes.len() > 100 && counted.fetch_add(1, Relaxed) == 3;
            std::future::ready(if is_spoilt { vec![0; bytes.len()].into() } else { bytes }).boxed()
        });
        for _ in 0..1200 {
            let before = reads.load(Relaxed);
            world.sleep(SECOND).await;
            assert!(reads.load(Relaxed) - before <= 1);
            assert_eq!(rig.containers().await[0].scrub.damaged, 0);
        }
        assert_eq!(reads.load(Relaxed), objects.len() as u64 + 1);
    });
}

#[test]
fn the_last_object_is_reached_though_no_owner_lasts_for_a_whole_pass() {
    World::run(0, async |world| {
        let (rig, objects) = start(&world, 30, 5 * SECOND).await;
        let (name, host) = (&objects[objects.len() - 1].0, rig.deployment.hosts().remove(0));
        host.crash();
        rig.deployment.backend.damage(name, |bytes| bytes[100] ^= 1);
        for _ in 0..30 {
            host.start();
            world.sleep(20 * SECOND).await;
            assert_eq!(rig.containers().await[0].scrub.age, None);
            if is_named(&problems(&rig).await, Cause::CannotRead, name) {
                return;
            }
            host.crash();
        }
        panic!("every owner has begun with the same objects");
    });
}
