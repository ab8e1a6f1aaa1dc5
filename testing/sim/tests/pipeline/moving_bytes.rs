//! Events move from ledger to ledger, out of the cache and into objects, while something else happens to them.

use anabranch_client::ReadOptions;
use anabranch_model::Offset;
use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store::Conditions;
use anabranch_wire::calls::events::Subscribe;
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::World;
use futures::StreamExt;

use crate::rig::{AGES, Rig, SECOND};

fn eager_tiering(hosts: usize) -> Tuning {
    let mut tuning = Tuning { hosts, ..Tuning::default() };
    (tuning.host.tier_after, tuning.host.collect_interval) = (SECOND / 2, SECOND / 10);
    (tuning.host.log.replay_bytes, tuning.host.log.truncate_bytes) = (4 << 10, 4 << 10);
    tuning
}

/// So that nothing is read from a cache.
async fn audit_after_a_power_cut(rig: &Rig) -> usize {
    let processes = rig.deployment.cluster.processes();
    processes.iter().for_each(|process| process.lose_power());
    processes.iter().for_each(|process| process.start());
    rig.audit().await
}

async fn until(rig: &Rig, what: &str, condition: impl Fn() -> bool) {
    rig.deployment.require(what, async || condition().then_some(()).ok_or(String::new())).await;
}

#[test]
fn two_replaced_owners_whose_objects_land_late_overwrite_and_delete_nothing() {
    World::run(0, async |world| {
        let mut tuning = eager_tiering(3);
        tuning.controller.settle_time = AGES;
        let rig = Rig::start(&world, tuning, 1).await;
        let (container, files) =
            (rig.stream.map().await.unwrap().segments[0].container, world.node("files-0"));
        let mut replaced = Vec::new();
        for _ in 0..2 {
            let routes = rig.client.routes().await.unwrap();
            let (address, _) = routes.hosts.iter().find(|it| it.1.contains(&container)).unwrap();
            let at = rig.deployment.host_addresses().iter().position(|it| it == address).unwrap();
            let owner = rig.deployment.hosts().swap_remove(at);
            world.cut(&owner.node, &files);
            rig.write(50, 100).await.unwrap();
            world.sleep(2 * SECOND).await;
            owner.node.pause();
            rig.deployment.finish("a write to the next owner", rig.write(1, 100)).await;
            replaced.push(owner);
        }
        rig.write(50, 100).await.unwrap();
        world.sleep(3 * SECOND).await;
        let objects = rig.deployment.objects();
        assert!(!objects.is_empty());

        // They can reach long-term storage, and nothing that could tell them that they have been replaced.
        world.heal();
        for owner in &replaced {
            let others = rig.deployment.cluster.processes().into_iter().map(|process| process.node.clone());
            others
                .filter(|node| ![&files, &owner.node].contains(&node))
                .for_each(|node| world.cut(&owner.node, &node));
            owner.node.resume();
        }
        until(&rig, "the late objects", || rig.deployment.objects().len() >= objects.len() + 2).await;
        world.sleep(30 * SECOND).await;
        let now = rig.deployment.objects();
        assert!(objects.iter().all(|(name, bytes)| now.get(name) == Some(bytes)));
        world.heal();
        assert_eq!(audit_after_a_power_cut(&rig).await, 152);
    });
}

#[test]
fn a_replaced_owner_whose_object_has_been_collected_does_not_call_its_events_lost() {
    World::run(0, async |world| {
        let mut tuning = eager_tiering(3);
        (tuning.controller.settle_time, tuning.host.cache_for) = (AGES, SECOND);
        let rig = Rig::start(&world, tuning, 1).await;
        let segment = rig.stream.map().await.unwrap().segments[0];
        let routes = rig.client.routes().await.unwrap();
        let (address, _) = routes.hosts.iter().find(|it| it.1.contains(&segment.container)).unwrap();
        let at = rig.deployment.host_addresses().iter().position(|it| it == address).unwrap();
        let owner = rig.deployment.hosts().swap_remove(at);

        // Its object is stored, but the record of that gets nowhere.
        rig.write(50, 100).await.unwrap();
        while world.count("object_tiered") == 0 {
            world.next_count().await;
        }
        for process in rig.deployment.cluster.processes() {
            if ["log", "controller"].iter().any(|role| process.node.name().starts_with(role)) {
                world.cut(&owner.node, &process.node);
            }
        }
        world.cut(&owner.node, &world.node("registry"));
        owner.node.pause();
        until(&rig, "the orphan's deletion", || world.count("object_deleted") > 0).await;
        owner.node.resume();

        let loyal =
            Peer::new(&world.env(), address.clone(), PeerSettings { cluster: None, rpc_timeout: AGES });
        let (container, range, segment) = (segment.container, segment.range, segment.id);
        let request = Subscribe {
            no_relay: true,
            container,
            segment,
            range,
            from: Offset(0),
            until: None,
            linger_ms: 0,
            ticks: None,
            preview: false,
        };
        let error = loyal.subscribe(&request, 1 << 20).next().await.unwrap().unwrap_err();
        assert!(world.count("block_fetched") > 0 && !error.is_refusal(), "{error}");
        world.heal();
        assert_eq!(rig.audit().await, 50);
    });
}

#[test]
fn the_log_keeps_events_until_their_object_is_durable() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, eager_tiering(1), 2).await;
        rig.deployment.set_storage(Conditions { latency: AGES, ..Conditions::default() }).await;
        for _ in 0..40 {
            rig.write(20, 500).await.unwrap();
            world.sleep(SECOND / 2).await;
        }
        assert!(world.count("snapshot_taken") > 0 && rig.deployment.objects().is_empty());
        assert_eq!(audit_after_a_power_cut(&rig).await, 800);
        assert!(rig.deployment.objects().is_empty());
    });
}

#[test]
fn eviction_races_merges_and_cold_reads() {
    for seed in 0..5 {
        World::run(seed, async |world| {
            let mut tuning = eager_tiering(1);
            (tuning.host.memory_bytes, tuning.host.cache_for) = (32 << 10, SECOND / 100);
            (tuning.host.object_bytes, tuning.host.page_extents) = (2 << 10, 2);
            let rig = Rig::start(&world, tuning, 1).await;
            rig.deployment.set_storage(Conditions { latency: SECOND / 50, ..Conditions::default() }).await;
            let commit = async {
                for _ in 0..30 {
                    let mut transaction = rig.begin_filled(AGES, 100).await;
                    rig.write(5, 2000).await.unwrap();
                    world.sleep(SECOND * world.rng().u32(..8) / 10).await;
                    rig.commit(&mut transaction).await.unwrap();
                }
            };
            let read_after = async |seconds: u32| {
                world.sleep(seconds * SECOND).await;
                let (mut reader, mut read) =
                    (rig.stream.reader(ReadOptions::default()).await.unwrap(), Vec::new());
                while read.len() < 30 * 105 {
                    let batch = rig.deployment.finish("a read", reader.next_batch()).await.unwrap();
                    read.extend(
                        batch.into_iter().map(|it| (it.offset, it.commit, it.event.encoded().clone())),
                    );
                }
                read
            };
            let ((), reads) =
                futures::join!(commit, futures::future::join_all([0, 1, 3, 6, 9].map(read_after)));
            assert!(["block_fetched", "entry_fetched"].iter().all(|event| world.count(event) > 0));
            assert_eq!(audit_after_a_power_cut(&rig).await, 30 * 105);
            let settled = read_after(0).await;
            assert!(reads.iter().all(|read| *read == settled));
        });
    }
}

#[test]
fn what_is_sent_again_at_a_roll_is_stored_once() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 3).await;
        let servers = &rig.deployment.cluster.log_servers;
        // One server has the entries and the others cannot take them, so only a new ledger gets them a quorum.
        servers[1..].iter().for_each(|server| server.node.pause());
        let saved = rig.send(&mut rig.stream.writer(), 0..100, 10).await;
        world.sleep(SECOND / 10).await;
        let rolls = world.count("ledger_rolled");
        for server in &servers[1..] {
            server.crash();
            server.start();
        }
        rig.deployment.finish("the writes", saved).await;
        until(&rig, "a roll", || world.count("ledger_rolled") > rolls).await;
        assert_eq!(audit_after_a_power_cut(&rig).await, 100);
    });
}
