//! A leader that is only busy keeps its place, and slow answers do not make it send more.

use anabranch_model::LogId;
use anabranch_world::{Impairment, World};
use futures::future::join_all;

use crate::cluster::{CONTROLLERS, Cluster, HOSTS, SECOND, run, start};
use crate::tills::{Tills, contents};

async fn leaders_epoch(cluster: &Cluster) -> u64 {
    cluster.owner(LogId::Controller).await.epoch.0
}

/// Each answer from a host to the only controller takes a quarter of a second.
fn delay_answers(world: &World, hosts: &[impl AsRef<str>]) {
    let late = Impairment { delay: SECOND / 4, ..Impairment::default() };
    for host in hosts {
        world.impair(&world.node(host.as_ref()), &world.node(CONTROLLERS[0]), late);
    }
}

#[test]
fn swamped_leader_is_kept_until_it_freezes() {
    for seed in 0..3 {
        run(seed, 3, async |cluster @ Cluster { world, .. }| {
            let (tills, leader) = (Tills::open(cluster).await, cluster.leader().await);
            leader.swamp();
            world.sleep(8 * SECOND).await;
            assert_eq!(leaders_epoch(cluster).await, 1);
            leader.pause();
            assert!(cluster.until(async || leaders_epoch(cluster).await > 1).await < 2 * SECOND);
            tills.audit().await;
        });
    }
}

#[test]
fn standby_that_cannot_reconnect_to_a_swamped_leader_believes_the_hosts_that_hear_it_for_a_while() {
    for (seed, seconds, epoch) in [(0, 3, 1), (1, 3, 1), (2, 6, 2)] {
        run(seed, 3, async |cluster @ Cluster { world, .. }| {
            let (tills, leader) = (Tills::open(cluster).await, cluster.leader().await);
            leader.swamp();
            cluster.cut(&leader, &CONTROLLERS);
            world.sleep(3 * SECOND / 2).await;
            world.heal();
            world.sleep(seconds * SECOND - 3 * SECOND / 2).await;
            leader.resume();
            world.sleep(3 * SECOND).await;
            assert_eq!(leaders_epoch(cluster).await, epoch);
            tills.audit().await;
        });
    }
}

#[test]
fn merges_that_nobody_awaits_are_not_sent_again_to_a_slow_host() {
    run(0, 1, async |Cluster { world, client }| {
        let stream = client.create_stream("scored", 6, Default::default()).await.unwrap();
        delay_answers(world, &HOSTS);
        let before = world.count("slow_call_followed");
        let commit = async |number: u32| {
            world.sleep(number * SECOND / 20).await;
            let mut transaction = client.begin(60 * SECOND).await.unwrap();
            transaction.write(&stream, number.to_le_bytes(), b"score").await.unwrap();
            world.sleep(2 * SECOND).await;
            transaction.commit().await.unwrap();
        };
        join_all((0..100).map(commit)).await;
        world.sleep(SECOND).await;
        assert_eq!(world.count("slow_call_followed") - before, 0);
        assert_eq!(contents(&stream).await.len(), 100);
    });
}

#[test]
fn thousands_of_open_transactions_cost_each_container_three_kilobytes_a_second() {
    run(0, 1, async |cluster @ Cluster { world, client }| {
        client.create_stream("scored", 6, Default::default()).await.unwrap();
        let _open = join_all((0..6000).map(async |_| client.begin(600 * SECOND).await.unwrap())).await;
        let leader = cluster.leader().await;
        let bytes_in_20_s = async |ends_transactions: bool| {
            let before = leader.sent().bytes;
            for _ in 0..20 {
                if ends_transactions {
                    client.begin(60 * SECOND).await.unwrap().abort().await.unwrap();
                }
                world.sleep(SECOND).await;
            }
            leader.sent().bytes - before
        };
        let idle_bytes = bytes_in_20_s(false).await;
        let bytes_per_s = (bytes_in_20_s(true).await - idle_bytes) / 20 / HOSTS.len() as u64;
        assert!((1000..3000).contains(&bytes_per_s), "{bytes_per_s}");
    });
}

#[test]
fn slow_hosts_get_one_assignment_for_each_round_trip() {
    run(0, 1, async |cluster @ Cluster { world, .. }| {
        let hosts = Vec::from_iter((0..23).map(|number| format!("host-{number}")));
        delay_answers(world, &hosts);
        let before = world.count("assignment_sent");
        for host in &hosts[HOSTS.len()..] {
            start(world, host);
            world.sleep(SECOND / 20).await;
        }
        world.sleep(SECOND).await;
        let each = (world.count("assignment_sent") - before) / hosts.len() as u64;
        assert!((1..=5).contains(&each), "{each} in two seconds");
        cluster.until_containers_are_home().await;
    });
}
