//! Changes that would take events from a group.

use std::time::Duration;

use anabranch_client::{Error, Force, Retention, StreamSettings, WorkerOptions};
use anabranch_world::World;

use crate::rig::{AGES, Rig, SECOND};

fn keeping(age: Option<Duration>, bytes: Option<u64>) -> StreamSettings {
    StreamSettings { retention: Retention { age, bytes }, autoscale: None }
}

#[test]
fn a_stream_that_workers_read_is_deleted_only_by_force() {
    World::run(1, async |world| {
        let rig = Rig::start(&world, Default::default(), 2).await;
        let _worker = rig.stream.worker("scoring", WorkerOptions::default()).await.unwrap();
        assert!(matches!(rig.stream.delete().await, Err(Error::InUse(why)) if why.contains("scoring")));
        rig.write(5, 10).await.unwrap();
        rig.stream.delete_with(Force::Yes).await.unwrap();

        let other = rig.client.create_stream("other", 1, Default::default()).await.unwrap();
        other.worker("stopped", WorkerOptions::default()).await.unwrap().leave().await.unwrap();
        other.delete().await.unwrap();
        assert!(rig.client.streams().await.unwrap().is_empty());
    });
}

#[test]
fn retention_is_shortened_past_a_group_only_by_force() {
    World::run(2, async |world| {
        let rig = Rig::start(&world, Default::default(), 2).await;
        let is_refused = async |settings| match rig.stream.configure(settings).await {
            Err(Error::InUse(_)) => true,
            other => other.map(|()| false).unwrap(),
        };
        let worker = rig.stream.worker("scoring", WorkerOptions::default()).await.unwrap();
        assert!(!is_refused(keeping(Some(AGES), None)).await);
        rig.write(10, 1000).await.unwrap();
        world.sleep(60 * SECOND).await;
        assert!(is_refused(keeping(Some(30 * SECOND), None)).await);
        assert!(is_refused(keeping(Some(AGES), Some(9_000))).await);
        assert!(!is_refused(keeping(Some(600 * SECOND), Some(20_000))).await);

        worker.leave().await.unwrap();
        assert!(!is_refused(keeping(Some(600 * SECOND), None)).await);
        assert!(is_refused(keeping(Some(599 * SECOND), None)).await);
        assert_eq!(rig.audit().await, 10);
        rig.stream.configure_with(keeping(Some(SECOND), None), Force::Yes).await.unwrap();
        world.sleep(60 * SECOND).await;
        assert_eq!(rig.stream.describe().await.unwrap().summary.bytes, 0);
    });
}
