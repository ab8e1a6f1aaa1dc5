//! What the metrics and the status page say of a group's lag.

use anabranch_client::WorkerOptions;
use anabranch_http::page::Lookout;
use anabranch_registry::Location;
use anabranch_world::World;
use futures::future::join_all;

use crate::rig::{Rig, SECOND};

#[test]
fn the_metrics_show_no_lag_of_0_after_a_write_and_watchers_still_share_their_views() {
    World::run(0, async |world| {
        let (rig, env) = (Rig::start(&world, Default::default(), 1).await, world.env());
        rig.stream.worker("group", WorkerOptions::default()).await.unwrap().leave().await.unwrap();
        let page = Lookout::new(&env, Location::Embedded(world.node("registry").address(7400)).connect(&env));
        let look = async || {
            let view = page.view().await.unwrap();
            (view.taken, view.contents.as_ref().unwrap().groups[0].lag_bytes)
        };
        world.sleep(2 * SECOND).await;
        let (first_taken, lag_bytes) = look().await;
        assert_eq!(lag_bytes, 0);

        rig.stream.writer().write("key", "value").await.unwrap().await.unwrap();
        let views = join_all((0..10).map(|_| look())).await;
        let (taken, lag_bytes) = views[0];
        assert!(lag_bytes > 0 && views.iter().all(|view| *view == views[0]), "{views:?}");
        assert!(taken >= first_taken + SECOND, "the leader was asked twice within a second");
    });
}
