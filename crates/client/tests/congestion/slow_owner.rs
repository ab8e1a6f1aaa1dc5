//! Each terminal meets a given host seldom, and so with a full budget. A slow host must get no more traffic for all that.

use anabranch_world::Impairment;

use crate::cluster::Cluster;
use crate::terminals::Terminals;
use crate::{MILLISECOND, SECOND, at_10_and_80_hosts, traffic_of};

at_10_and_80_hosts!(a_slow_owner_gets_at_most_a_quarter_more_datagrams_than_usual);

async fn a_slow_owner_gets_at_most_a_quarter_more_datagrams_than_usual(cluster: Cluster) {
    cluster.leave_load_on_sick_hosts().await;
    let (world, owner) = (&cluster.world, &cluster.hosts[5]);
    let terminals = Terminals::start(&cluster, 600, 3 * cluster.hosts.len() as u32).await;
    let usual = traffic_of(world, owner, 4).await.1.datagrams;
    let late = Impairment { delay: 450 * MILLISECOND, ..Impairment::default() };
    world.nodes().iter().filter(|it| *it != owner).for_each(|other| world.impair(other, owner, late));
    world.sleep(SECOND / 2).await;
    let kinds = || ["datagram_enquiry", "datagram_unanswered", "routes_watched"].map(|it| world.count(it));
    let before = kinds();
    let when_slow = traffic_of(world, owner, 4).await.1.datagrams;
    let [enquiries, retries, watches] = std::array::from_fn(|kind| kinds()[kind] - before[kind]);
    println!(
        "{usual}, then {when_slow}: {enquiries} enquiries, {retries} retries; {watches} watches elsewhere"
    );
    assert!(when_slow < usual * 5 / 4, "{when_slow} datagrams, where {usual} are usual");
    world.heal();
    terminals.finish().await;
}
