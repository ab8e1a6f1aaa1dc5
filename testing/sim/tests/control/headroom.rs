//! What each node asks of the registry, and what it sends and gets while idle, is small, and the same in a large cluster as in a small one.

use std::time::Duration;

use anabranch_sim::{Cluster, RegistryTraffic};
use anabranch_wire::calls::log_server::MakeMark;
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::{Impairment, Node, World};
use futures::future::join_all;

use crate::control::trial::sized;
use crate::rig::{Rig, SECOND};

const MEASURED: Duration = Duration::from_secs(10);

/// There are as many log servers as hosts. Each host has a segment with events that have been tiered.
async fn settled(world: &World, hosts: usize) -> Rig {
    let mut tuning = sized(hosts, hosts);
    tuning.host.tier_after = SECOND;
    // Each log is truncated as often as it can be, as it is under a heavy load.
    (tuning.host.log.replay_bytes, tuning.host.log.truncate_bytes) = (1, 1);
    let rig = Rig::start(world, tuning, hosts as u32).await;
    world.set_conditions(Default::default());
    world.set_longest_poll(Duration::ZERO);
    rig.deployment.finish("a whole cluster", rig.client.wait_until_whole(3, |_| {})).await;
    rig.write(4 * hosts as u32, 10).await.unwrap();
    rig.await_tiering().await;
    world.sleep(15 * SECOND).await;
    rig
}

/// For each log server and second: the requests that the registry gets during `work`, and the records in its replies.
async fn registry_traffic(cluster: &Cluster, work: impl Future) -> (f64, f64) {
    cluster.take_registry_traffic();
    assert!(cluster.world.env().timeout(MEASURED, work).await.is_none());
    let RegistryTraffic { requests, records } = cluster.take_registry_traffic();
    let rate = |count| count as f64 / cluster.log_servers.len() as f64 / MEASURED.as_secs_f64();
    (rate(requests), rate(records))
}

fn messages(node: &Node) -> u64 {
    node.sent().messages() + node.received().messages()
}

fn require_headroom(hosts: usize) {
    World::run(0, async |world| {
        let rig = settled(&world, hosts).await;
        let (cluster, nodes) = (&rig.deployment.cluster, world.nodes());
        let before = Vec::from_iter(nodes.iter().map(messages));
        assert_eq!(registry_traffic(cluster, std::future::pending::<()>()).await, (0.0, 0.0), "while idle");
        let idle_rates = |role: &'static str| {
            let own = nodes.iter().zip(&before).filter(move |(node, _)| node.name().starts_with(role));
            own.map(|(node, before)| (messages(node) - before) / MEASURED.as_secs())
        };
        let busiest = idle_rates("host-").max().unwrap();
        assert!(busiest <= 400, "an idle host sends and gets {busiest} messages a second");
        // These serve the hosts, so their share of each host's messages is what must not grow.
        for (role, limit) in [("log-", 15), ("controller-", 75), ("registry", 6)] {
            let rate = idle_rates(role).sum::<u64>() / hosts as u64;
            assert!((1..=limit).contains(&rate), "{role}: {rate} messages a second for each idle host");
        }

        let keep_writing = async {
            loop {
                rig.write(4 * hosts as u32, 500).await.unwrap();
                world.sleep(SECOND / 2).await;
            }
        };
        let (requests, records) = registry_traffic(cluster, keep_writing).await;
        assert!(requests <= 15.0 && records <= 15.0, "{requests} requests, and {records} records");
    });
}

/// A server that marks only now and then is the hard case, since the one that publishes the total keeps changing.
#[test]
fn eighty_busy_log_servers_read_few_marks_and_ask_less_of_a_slow_registry() {
    for longest_pause in [2 * SECOND, 8 * SECOND] {
        World::run(0, async |world| {
            let cluster = Cluster::start(&world, sized(0, 80).shape).await;
            world.set_conditions(Default::default());
            world.sleep(20 * SECOND).await;
            let keep_marking = async |node: &Node| {
                let settings = PeerSettings { cluster: Some(cluster.id), rpc_timeout: SECOND };
                let server = Peer::new(&world.env(), node.address(7400), settings);
                loop {
                    world.sleep(longest_pause.mul_f64(world.env().random_fraction())).await;
                    server.call(&MakeMark).await.unwrap();
                }
            };
            let work = || join_all(cluster.log_servers.iter().map(|server| keep_marking(&server.node)));
            let prompt = registry_traffic(&cluster, work()).await;
            let late = Impairment { delay: SECOND * 3 / 4, ..Impairment::default() };
            cluster
                .log_servers
                .iter()
                .for_each(|server| world.impair(&world.node("registry"), &server.node, late));
            registry_traffic(&cluster, work()).await;
            let slow = registry_traffic(&cluster, work()).await;
            println!("requests and records: {prompt:.2?} if it is prompt, and {slow:.2?} if it is slow");
            assert!(prompt.0 <= 4.0 && prompt.1 <= 4.0 && slow.0 < prompt.0 && slow.1 < prompt.1);
        });
    }
}

#[test]
fn ten_hosts_leave_the_control_plane_its_headroom() {
    require_headroom(10);
}

#[test]
fn eighty_hosts_leave_the_control_plane_its_headroom() {
    require_headroom(80);
}
