//! Streams that are created, scaled or deleted faster than a backup can cut or copy them.

use anabranch_client::ScalePlan;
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

/// The leader is far from its host, so at any time some stream is being created or scaled, and each cut meets a deletion.
#[test]
fn streams_that_keep_being_created_scaled_or_deleted_starve_no_slow_cut() {
    for (scales, deletes) in [(false, false), (true, false), (false, true)] {
        World::run(1, async |world| {
            let ((site, client, ..), (_, target)) = (start(&world).await, Location::open(&world));
            let delay = Impairment { delay: Duration::from_millis(100), ..Impairment::default() };
            site.controllers.iter().for_each(|it| world.impair(&it.node, &site.hosts()[0].node, delay));
            let change_streams = async |job: u32| {
                world.sleep(Duration::from_millis(47) * job).await;
                for round in 0.. {
                    let name = format!("scratch-{job}-{round}");
                    let scratch = promptly(&world, client.create_stream(&name, 1, Default::default())).await;
                    for segments in [2, 1].into_iter().cycle().take_while(|_| scales) {
                        promptly(&world, scratch.scale(ScalePlan::To(segments))).await;
                    }
                    if deletes {
                        promptly(&world, scratch.delete()).await;
                    }
                }
            };
            let back_up_often = async {
                let mut run =
                    Run::start(&client, &target, Kind::Standby, &Progress::default()).await.unwrap();
                for _ in 0..3 {
                    world.sleep(Duration::from_secs(3)).await;
                    let saved = world.env().timeout(Duration::from_secs(15), run.back_up()).await;
                    let saved = saved.unwrap_or_else(|| panic!("starved, with {scales} and {deletes}"));
                    assert_eq!(problems(&target, &saved.unwrap().backup).await, 0);
                }
            };
            tokio::select! {
                biased;
                _ = futures::future::join_all((0..20).map(&change_streams)) => {}
                () = back_up_often => {}
            }
        });
    }
}

async fn promptly<T>(world: &World, change: impl Future<Output = Result<T>>) -> T {
    world.env().timeout(Duration::from_secs(7), change).await.expect("a change waited too long").unwrap()
}
