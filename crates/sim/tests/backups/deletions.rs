//! Streams that are deleted faster than a backup can copy them.

use anabranch_model::{Retention, StreamSettings};
use anabranch_world::Impairment;

use super::location::Location;
use super::*;

#[test]
fn frequent_deletions_stop_neither_a_distant_backup_nor_retention() {
    World::run(1, async |world| {
        let ((site, client, stream, _), (_, target)) = (start(&world).await, Location::open(&world));
        let retention = Retention { age: Some(Duration::from_secs(10)), bytes: None };
        stream.configure(StreamSettings { retention, autoscale: None }).await.unwrap();
        let far = world.node("standby");
        let delay = Impairment { delay: Duration::from_millis(200), ..Impairment::default() };
        world.impair(&far, &site.hosts()[0].node, delay);
        let distant =
            Client::connect_with(&far.env(), &site.host_addresses(), Default::default()).await.unwrap();

        let use_scratch_streams = async |job: u64| {
            loop {
                let scratch =
                    client.create_stream(&format!("scratch-{job}"), 1, Default::default()).await.unwrap();
                write(&scratch, 10).await;
                world.sleep(Duration::from_millis(100 + 10 * job)).await;
                let deleted = world.env().timeout(Duration::from_secs(6), scratch.delete()).await;
                deleted.expect("a deletion waited too long").unwrap();
            }
        };
        let back_up_often = async {
            let mut run = Run::start(&distant, &target, Kind::Standby, &Progress::default()).await.unwrap();
            for _ in 0..10 {
                write(&stream, 10).await;
                let saved = world.env().timeout(Duration::from_secs(10), run.back_up()).await;
                assert_eq!(problems(&target, &saved.expect("the backup starved").unwrap().backup).await, 0);
            }
        };
        tokio::select! {
            biased;
            _ = futures::future::join_all((0..10).map(&use_scratch_streams)) => {}
            () = back_up_often => {}
        }
        assert!(world.count("backup_overtaken") > 0 && world.count("retention_enforced") > 0);
        assert_eq!(world.count("retention_held_for_backup"), 0);
    });
}
