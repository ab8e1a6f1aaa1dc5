//! Retention, paging, scales and commits go on while nodes fail, and the manifests are held against the storage.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_client::{ReadOptions, Retention, StreamSettings};
use anabranch_model::Sequence;
use anabranch_registry::records::ObjectManifest;
use anabranch_registry::{Location, Registry};
use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store::Conditions;
use anabranch_world::World;

use crate::rig::{AGES, Rig, SECOND, tiering_soon};

const KEYS: u8 = 12;
const ROUNDS: u64 = 120;

/// Each object's name, without its cluster and its maker.
fn stored(rig: &Rig) -> BTreeSet<String> {
    let stem = |name: String| Some(name.split_once('/')?.1.rsplit_once('-')?.0.to_owned());
    rig.deployment.objects().into_keys().filter_map(stem).collect()
}

async fn listed(rig: &Rig, registry: &Registry) -> BTreeSet<String> {
    let manifests = rig.deployment.require("the manifests", async || {
        registry.list::<ObjectManifest>().await.map_err(|error| error.to_string())
    });
    let mut names = BTreeSet::new();
    for (container, manifest) in manifests.await.entries {
        for (stream, numbers) in manifest.value.objects {
            names.extend(numbers.map(|it| format!("container-{container}/stream-{stream}/{it:012}")));
        }
    }
    names
}

async fn do_harm(rig: &Rig, kind: u8, seconds: u32) {
    let (world, deployment) = (&rig.world, &rig.deployment);
    let restart = |nodes: &[std::sync::Arc<anabranch_sim::Process>]| {
        nodes.iter().for_each(|it| it.lose_power());
        nodes.iter().for_each(|it| it.start());
    };
    let host = world.rng().choice(deployment.hosts()).unwrap();
    match kind {
        0 => restart(&[host]),
        1 => restart(&[deployment.hosts(), deployment.cluster.log_servers.clone()].concat()),
        2 | 3 => {
            let node = if kind == 2 { world.node("registry") } else { host.node.clone() };
            node.pause();
            world.sleep(seconds * SECOND).await;
            node.resume();
        }
        4 => {
            deployment.set_storage(Conditions { outage: true, ..Conditions::default() }).await;
            restart(&[host]);
            world.sleep(seconds * SECOND).await;
            deployment.set_storage(Conditions { latency: SECOND / 20, ..Conditions::default() }).await;
        }
        _ => {}
    }
}

fn churn(seed: u64) {
    World::run(seed, async |world| {
        let (mut tuning, mut rng) = (Tuning { hosts: 2, ..tiering_soon() }, world.rng());
        (tuning.host.tier_after, tuning.host.collect_interval) = (SECOND / 4, SECOND / rng.u32(1..5));
        (tuning.host.page_extents, tuning.controller.retention_interval) = (rng.usize(2..6), SECOND / 2);
        let rig = Rig::start(&world, tuning, 2).await;
        let registry = Location::Embedded(world.node("registry").address(7400)).connect(&world.env());
        let retain = async |bytes| {
            let settings = StreamSettings { retention: Retention { age: None, bytes }, autoscale: None };
            rig.deployment.finish("a change of settings", rig.stream.configure(settings)).await;
        };
        retain(Some(rng.u64(10_000..100_000))).await;
        let work = async {
            let (mut rng, mut number) = (world.rng(), 0);
            let mut writer = rig.deployment.finish("an opening", rig.stream.named_writer("till")).await;
            for round in 0..ROUNDS {
                let payload = [&round.to_le_bytes()[..], &[0; 100]].concat();
                if rng.u8(..4) == 0 {
                    let mut transaction = rig.deployment.finish("beginning", rig.client.begin(AGES)).await;
                    for key in 0..KEYS {
                        transaction.write(&rig.stream, [key], payload.clone()).await.unwrap();
                    }
                    rig.deployment.finish("a flush", transaction.flush()).await;
                    world.sleep(rng.u32(..2) * SECOND).await;
                    if rng.u8(..3) == 0 {
                        rig.scale(rng.u32(1..6)).await;
                    }
                    rig.deployment.finish("a commit", transaction.commit()).await;
                    rig.deployment.finish("a merge", rig.await_merges(transaction.id())).await;
                } else {
                    for key in 0..KEYS {
                        number += rng.u64(1..1000);
                        writer.write(Sequence(number), [key], payload.clone()).await.unwrap();
                    }
                    rig.deployment.finish("a flush", writer.flush()).await;
                }
                world.sleep(rng.u32(..1000) * SECOND / 1000).await;
            }
        };
        let has_ended = std::cell::Cell::new(false);
        let harm = async {
            let mut rng = world.rng();
            while !has_ended.get() {
                world.sleep(rng.u32(..3000) * SECOND / 1000).await;
                do_harm(&rig, rng.u8(..10), rng.u32(..5)).await;
                let (before, present) = (listed(&rig, &registry).await, stored(&rig));
                let after = listed(&rig, &registry).await;
                let gone = before.intersection(&after).find(|it| !present.contains(*it));
                assert_eq!(gone, None, "an object that a manifest lists is not there");
            }
        };
        futures::join!(harm, async {
            work.await;
            has_ended.set(true);
        });
        retain(None).await;
        rig.await_tiering().await;
        world.sleep(60 * SECOND).await;
        assert_eq!(stored(&rig), listed(&rig, &registry).await, "the storage and the manifests differ");
        assert!(world.count("object_deleted") > 0 && world.count("numbers_paged_out") > 0);
        assert_eq!(world.count("objects_missing"), 0);

        let until = Some(rig.deployment.finish("the tail", rig.stream.tail()).await);
        let mut reader = rig.stream.reader(ReadOptions { until, ..Default::default() }).await.unwrap();
        let mut rounds = BTreeMap::<_, Vec<_>>::new();
        while let Some(it) = rig.deployment.finish("a read", reader.next_event()).await {
            let round = u64::from_le_bytes(*it.event.payload().first_chunk().unwrap());
            rounds.entry(it.event.key()[0]).or_default().push(round);
        }
        assert_eq!(rounds.len(), usize::from(KEYS));
        rounds.values().for_each(|it| assert_eq!(*it, Vec::from_iter(it[0]..ROUNDS)));
    });
}

#[test]
fn the_manifests_list_just_the_objects_that_retention_keeps_while_nodes_fail() {
    (0..2).for_each(churn);
}
