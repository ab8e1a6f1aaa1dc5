//! The controller's log goes back to before some segments were forgotten, and the containers' logs do not.

use std::collections::BTreeMap;

use anabranch_client::{ReadOptions, Retention, Start, Stream, StreamSettings};
use anabranch_model::{ContainerId, Error, LogId, Offset, Place, Position, Result, Segment};
use anabranch_registry::Location;
use anabranch_registry::records::{LogRecord, Salvage};
use anabranch_sim::Credential;
use anabranch_sim::pipeline::Tuning;
use anabranch_wire::calls::events::{ListSegments, Subscribe};
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::World;

use crate::rig::{AGES, Rig, SECOND};

const KEYS: u32 = 50;

/// Counts the events in these segments and in all that they lead to, as `anabranch salvage` reads them.
async fn salvage(stream: &Stream, segments: &[Segment]) -> Result<u32> {
    let (mut unread, mut events) = (BTreeMap::from_iter(segments.iter().map(|&it| (it.id, it))), 0);
    while let Some((id, segment)) = unread.pop_first() {
        let at = |offset| Position {
            cluster: None,
            stream: stream.id(),
            places: vec![Place { range: segment.range, segment, offset }],
        };
        let open = |offset| {
            let (from, until) = (Start::At(at(offset)), Some(at(Subscribe::ALL_THAT_IS_LEFT)));
            stream.reader(ReadOptions { from, until, keys: segment.range, ..ReadOptions::default() })
        };
        let mut reader = open(Offset(0)).await?;
        loop {
            match reader.next_batch().await {
                Ok(Some(batch)) => events += batch.len() as u32,
                Ok(None) => break,
                Err(Error::Truncated { head, .. }) => reader = open(head).await?,
                Err(error) => return Err(error),
            }
        }
        let next = reader.position().places.into_iter().map(|it| it.segment);
        unread.extend(next.filter(|it| it.id > id).map(|it| (it.id, it)));
    }
    Ok(events)
}

fn restore_after_forgetting(is_secure: bool) {
    World::run(0, async |world| {
        if is_secure {
            world.set_tls(Credential::node());
        }
        let (mut tuning, memory) = (Tuning::default(), 120 * SECOND);
        tuning.controller.segment_memory.usual = memory;
        // A leader then goes on from a stale record, so that not even a salvage can bring the later ledger back.
        tuning.controller.log.believe_after = Some(AGES);
        let rig = Rig::start(&world, tuning, 3).await;
        let (deployment, cluster) = (&rig.deployment, &rig.deployment.cluster);
        let keeping_for = |age| StreamSettings { retention: Retention { age, bytes: None }, autoscale: None };
        rig.stream.configure(keeping_for(Some(SECOND))).await.unwrap();
        let registry = Location::Embedded(world.node("registry").address(7400)).connect(&world.env());
        let record = async || registry.get_patiently::<LogRecord>(&LogId::Controller).await.unwrap().unwrap();
        let backup = record().await.value;
        // What the next leader logs is in a ledger that the backup lacks.
        deployment.controllers.iter().for_each(|it| it.crash());
        deployment.controllers.iter().for_each(|it| it.start());
        for segments in [1, 6, 1, 4] {
            rig.scale(segments).await;
        }
        world.sleep(2 * memory).await;
        rig.stream.configure(keeping_for(None)).await.unwrap();
        deployment.finish("a write", rig.write(KEYS, 10)).await;

        deployment.controllers.iter().for_each(|it| it.crash());
        let newest = record().await;
        let set_back = LogRecord { owner: newest.value.owner, ..backup };
        registry.swap(&LogId::Controller, Some(newest.revision), &set_back).await.unwrap();
        deployment.controllers.iter().for_each(|it| it.start());
        world.sleep(20 * SECOND).await;
        assert!(world.count("logs_out_of_step") > 0);
        cluster.processes().iter().for_each(|it| it.crash());
        cluster.processes().iter().for_each(|it| it.start());
        world.sleep(20 * SECOND).await;

        let described = deployment.finish("a description", rig.stream.describe()).await;
        let mut segments = Vec::from_iter(described.segments.iter().map(|it| it.segment));
        assert_eq!(salvage(&rig.stream, &segments).await, Ok(0), "the controller's segments lead to events");
        for container in (0..described.containers).map(ContainerId) {
            segments.extend(rig.stream.segments_in(container).await.unwrap());
        }
        assert_eq!(salvage(&rig.stream, &segments).await, Ok(KEYS));

        // Rights go by the name, so the right to one stream must not list another.
        let host = deployment.host_addresses().remove(0);
        let host = Peer::new(&world.env(), host, PeerSettings { cluster: None, rpc_timeout: SECOND });
        let (container, stream, name) = (segments[0].container, rig.stream.id(), "other".parse().unwrap());
        let request = ListSegments { no_relay: false, container, stream, name, after: None };
        assert_eq!(host.call(&request).await, Ok(Vec::new()));
    });
}

#[test]
fn a_salvage_finds_the_segments_that_came_after_forgotten_ones() {
    [false, true].into_iter().for_each(restore_after_forgetting);
}

/// A host is added after the backup, and the stream is spread over its container too.
/// Gives how many events a salvage finds, unless it fails or does not end.
fn salvage_with_an_added_container(seed: u64, does_host_return: bool, forgets: bool) -> Option<u32> {
    World::run(seed, async |world| {
        let mut tuning = Tuning::default();
        if forgets {
            tuning.controller.segment_memory.usual = 120 * SECOND;
        }
        let rig = Rig::start(&world, tuning, 3).await;
        let (deployment, cluster) = (&rig.deployment, &rig.deployment.cluster);
        let (backup, added) = (cluster.registry_store.copy(), ContainerId(rig.containers().await.len() as _));
        deployment.controllers.iter().for_each(|it| it.crash());
        deployment.controllers.iter().for_each(|it| it.start());
        deployment.add_host();
        world.sleep(10 * SECOND).await;
        rig.scale(16).await;
        if forgets {
            for age in [Some(SECOND), None] {
                let retention = Retention { age, bytes: None };
                rig.stream.configure(StreamSettings { retention, autoscale: None }).await.unwrap();
                world.sleep(240 * SECOND).await;
            }
        }
        deployment.finish("a write", rig.write(KEYS, 10)).await;
        assert!(rig.segments().await.iter().any(|it| it.container == added));

        let processes = cluster.processes();
        processes.iter().for_each(|it| it.crash());
        cluster.registry_store.restore(&backup);
        processes[0].start();
        let registry = Location::Embedded(processes[0].node.address(7400)).connect(&world.env());
        Salvage { evidence: "a test".into(), may_deliver_orders: true }.declare(&registry).await.unwrap();
        let added_host = deployment.hosts().pop().unwrap();
        let returning = processes[1..].iter().filter(|it| does_host_return || it.name() != added_host.name());
        returning.for_each(|it| it.start());
        world.sleep(60 * SECOND).await;

        let read_all = async {
            let stream = deployment.client().await.stream(rig.stream.name().as_str()).await?;
            let described = stream.describe().await?;
            let mut segments = Vec::from_iter(described.segments.iter().map(|it| it.segment));
            for container in (0..described.containers).map(ContainerId) {
                segments.extend(stream.segments_in(container).await?);
            }
            salvage(&stream, &segments).await
        };
        world.env().timeout(120 * SECOND, read_all).await?.ok()
    })
}

#[test]
fn a_salvage_finds_the_events_of_a_container_that_was_added_since_the_backup() {
    for seed in 0..4 {
        assert_eq!(salvage_with_an_added_container(seed, true, seed % 2 == 1), Some(KEYS));
    }
}

#[test]
fn a_salvage_does_not_pass_over_an_added_container_whose_host_stays_away() {
    for forgets in [false, true] {
        let events = salvage_with_an_added_container(0, false, forgets);
        assert!(events.is_none_or(|it| it == KEYS), "the salvage missed events and said nothing");
    }
}
