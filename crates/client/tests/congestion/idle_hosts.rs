//! Hosts that no client uses send little, and still find out one that has frozen.

use anabranch_world::Traffic;

use crate::SECOND;
use crate::congestion::at_10_and_80_hosts;
use crate::rig::Cluster;

at_10_and_80_hosts!(an_idle_host_sends_few_messages_and_is_replaced_within_a_second_if_it_freezes);

async fn an_idle_host_sends_few_messages_and_is_replaced_within_a_second_if_it_freezes(cluster: Cluster) {
    let world = &cluster.world;
    world.sleep(20 * SECOND).await;
    let sent = || cluster.hosts.iter().map(|host| host.sent()).sum::<Traffic>().messages();
    let before = sent();
    world.sleep(4 * SECOND).await;
    let each_per_s = (sent() - before) / (4 * cluster.hosts.len() as u64);
    println!("{each_per_s} messages a second from each host");
    // Seven of them also report to both standbys, and probe the leader.
    assert!(each_per_s <= 30 + 100 / cluster.hosts.len() as u64, "{each_per_s}");

    let moves = world.count("container_moved");
    cluster.hosts[5].pause();
    world.sleep(SECOND).await;
    assert_eq!(world.count("container_moved") - moves, 1);
}
