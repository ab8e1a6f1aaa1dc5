//! News of a planned move must not fill the network while the takeover needs it.

use anabranch_client::ReadOptions;
use anabranch_world::Impairment;
use futures::future::join_all;

use crate::rig::run_with;
use crate::{MILLISECOND, SECOND};

#[test]
fn idle_readers_hear_gradually_that_a_container_has_gone_home() {
    const READERS: u64 = 100;
    run_with(true, 10, 1, async |cluster| {
        let (world, admin) = (&cluster.world, cluster.client("admin").await);
        let container = cluster.stream("quiet", 1).await.map().await.unwrap().segments[0].container;
        let routes = admin.routes().await.unwrap();
        let (other, _) = routes.hosts.iter().rfind(|(_, owned)| !owned.contains(&container)).unwrap();
        let open = async |_| {
            let stream = cluster.client("readers").await.stream("quiet").await.unwrap();
            stream.reader(ReadOptions::default()).await.unwrap()
        };
        let _readers = join_all((0..READERS).map(open)).await;

        let (slow, late) =
            (world.node(other.host()), Impairment { delay: 60 * MILLISECOND, ..Impairment::default() });
        cluster.hosts.iter().filter(|it| **it != slow).for_each(|other| world.impair(other, &slow, late));
        cluster.until(async || world.count("host_found_sick") > 0).await;
        world.sleep(3 * SECOND).await;
        world.heal();
        while world.next_count().await.1 != "verdict_lifted" {}
        let watches_in = async |span| {
            let before = world.count("routes_watched");
            world.sleep(span).await;
            world.count("routes_watched") - before
        };
        let (at_once, later) = (watches_in(100 * MILLISECOND).await, watches_in(2 * SECOND).await);
        assert!(at_once < READERS / 2 && at_once + later >= READERS, "{at_once}, {later}");
    });
}
