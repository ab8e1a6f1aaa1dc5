//! The controller's log goes back to before some segments were forgotten, and the containers' logs do not.

use anabranch_client::{Retention, StreamSettings};
use anabranch_model::{ContainerId, LogId};
use anabranch_registry::Location;
use anabranch_registry::records::LogRecord;
use anabranch_sim::Credential;
use anabranch_sim::pipeline::Tuning;
use anabranch_wire::calls::events::ListSegments;
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::World;

use crate::log_hazards::truncated_since_backup::{event_bytes, save_offline};
use crate::rig::{AGES, Rig, SECOND};

const KEYS: u32 = 50;

fn restore_after_forgetting(is_secure: bool) {
    World::run(0, async |world| {
        if is_secure {
            world.set_tls(Credential::node());
        }
        let (mut tuning, memory) = (Tuning::default(), 120 * SECOND);
        tuning.controller.segment_memory.usual = memory;
        // A leader then goes on from a stale record, so that not even an offline backup can bring the later ledger back.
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
        let (whole, latest) = (event_bytes(&rig, KEYS).await, rig.segments().await);

        deployment.controllers.iter().for_each(|it| it.crash());
        rig.deployment.cluster.make_keepers_forget().await;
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
        assert!(
            described.segments.iter().all(|it| !latest.contains(&it.segment)),
            "the controller knows of them"
        );

        // Rights go by the name, so the right to one stream must not list another.
        let host = deployment.host_addresses().remove(0);
        let host = Peer::new(&world.env(), host, PeerSettings { cluster: None, rpc_timeout: SECOND });
        let (container, stream, name) = (latest[0].container, rig.stream.id(), "other".parse().unwrap());
        let request = ListSegments { no_relay: false, container, stream, name, after: None };
        assert_eq!(host.call(&request).await, Ok(Vec::new()));

        let (saved, gaps) = save_offline(&rig, |_| {}).await;
        assert_eq!(saved, (1, whole), "{gaps}");
        assert!(gaps.contains("only events"), "{gaps}");
    });
}

#[test]
fn an_offline_backup_finds_the_segments_that_came_after_forgotten_ones() {
    [false, true].into_iter().for_each(restore_after_forgetting);
}

/// A host is added after the backup, and the stream is spread over its container too.
fn save_with_an_added_container(seed: u64, forgets: bool) {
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

        let whole = event_bytes(&rig, KEYS).await;

        cluster.processes().iter().for_each(|it| it.crash());
        cluster.registry_store.restore(&backup);
        assert_eq!(save_offline(&rig, |_| {}).await, ((1, whole), String::new()));
    })
}

#[test]
fn an_offline_backup_finds_the_events_of_a_container_that_was_added_since_the_registrys_time() {
    (0..4).for_each(|seed| save_with_an_added_container(seed, seed % 2 == 1));
}
