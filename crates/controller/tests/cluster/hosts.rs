use std::collections::BTreeMap;

use anabranch_wire::calls::control::NodeRole;
use anabranch_world::{Conditions, Node};

use crate::cluster::*;
use crate::tills::Tills;

#[test]
fn failed_hosts_container_moves_within_two_seconds_and_comes_back() {
    for (seed, fail) in (0..9).zip([Node::crash, Node::pause, Node::lose_power].into_iter().cycle()) {
        run(seed, 1, async |cluster @ Cluster { world, .. }| {
            let (tills, host) = (Tills::open(cluster).await, world.node(HOSTS[0]));
            fail(&host);
            let took = cluster.until(async || cluster.host_of(0).await != HOSTS[0]).await;
            world.sleep(20 * SECOND).await;
            if seed % 3 == 1 {
                host.resume()
            } else {
                start(world, HOSTS[0])
            }
            world.sleep(SECOND).await;
            cluster.until_containers_are_home().await;

            let stall = tills.audit().await;
            println!("seed {seed}: moved in {took:?}, slowest transaction {stall:?}");
            assert!(took < 2 * SECOND && stall < 3 * SECOND, "{took:?} {stall:?}");
            assert_eq!((world.count("host_declared_down"), world.count("container_moved")), (1, 2));
        });
    }
}

#[test]
fn swamped_host_is_kept_until_it_freezes() {
    run(1, 1, async |cluster @ Cluster { world, .. }| {
        let (tills, host) = (Tills::open(cluster).await, world.node(HOSTS[0]));
        host.swamp();
        world.sleep(4 * SECOND).await;
        assert_eq!((world.count("host_declared_down"), world.count("container_moved")), (0, 0));
        host.pause();
        assert!(cluster.until(async || world.count("container_moved") > 0).await < 2 * SECOND);
        tills.audit().await;
    });
}

#[test]
fn hosts_that_keep_falling_silent_for_a_moment_are_soon_left_in_place_until_that_is_over() {
    run(1, 1, async |cluster @ Cluster { world, .. }| {
        let tills = Tills::open(cluster).await;
        for host in HOSTS.map(|name| world.node(name)).iter().cycle().take(9) {
            host.pause();
            world.sleep(SECOND * 3 / 2).await;
            host.resume();
            world.sleep(SECOND * 3 / 2).await;
        }
        assert_eq!(world.count("host_declared_down"), 3);

        world.sleep(30 * SECOND).await;
        world.node(HOSTS[0]).pause();
        assert!(cluster.until(async || cluster.host_of(0).await != HOSTS[0]).await < SECOND * 3 / 2);
        tills.audit().await;
    });
}

#[test]
fn host_and_leader_failing_together_stall_commits_for_under_three_seconds() {
    for seed in 0..4 {
        run(seed, 3, async |cluster @ Cluster { world, .. }| {
            let tills = Tills::open(cluster).await;
            for node in [cluster.leader().await, world.node(HOSTS[0]), world.node(LOG_SERVERS[0])] {
                node.lose_power();
            }
            world.sleep(5 * SECOND).await;
            let stall = tills.audit().await;
            println!("seed {seed}: {stall:?}");
            assert!(stall < 3 * SECOND, "{stall:?}");
        });
    }
}

#[test]
fn hosts_that_all_restart_get_their_own_containers_again() {
    run(1, 1, async |cluster @ Cluster { world, .. }| {
        let tills = Tills::open(cluster).await;
        HOSTS.iter().for_each(|name| world.node(name).crash());
        for name in HOSTS {
            world.sleep(SECOND / 2).await;
            start(world, name);
        }
        cluster.until_containers_are_home().await;
        tills.audit().await;
        assert_eq!(world.count("host_declared_down"), 0);
    });
}

#[test]
fn paused_controller_wakes_and_declares_no_one_dead() {
    run(1, 1, async |cluster @ Cluster { world, .. }| {
        let (tills, leader) = (Tills::open(cluster).await, cluster.leader().await);
        leader.pause();
        world.sleep(120 * SECOND).await;
        leader.resume();
        world.sleep(5 * SECOND).await;
        tills.audit().await;
        assert_eq!((world.count("host_declared_down"), world.count("container_moved")), (0, 0));
    });
}

#[test]
fn controller_that_was_cut_off_declares_no_one_dead() {
    for (seed, others) in (0..8).zip([HOSTS.to_vec(), [HOSTS, LOG_SERVERS].concat()].into_iter().cycle()) {
        run(seed, 1, async |cluster @ Cluster { world, .. }| {
            let (tills, leader) = (Tills::open(cluster).await, cluster.leader().await);
            cluster.cut(&leader, &others);
            world.sleep(90 * SECOND).await;
            for other in others.iter().rev() {
                world.mend(&leader, &world.node(other));
                world.sleep(SECOND / 4).await;
            }
            world.sleep(5 * SECOND).await;
            tills.audit().await;
            assert_eq!((world.count("host_declared_down"), world.count("container_moved")), (0, 0));
        });
    }
}

#[test]
fn container_stuck_on_a_host_without_log_servers_is_moved() {
    run(1, 1, async |cluster @ Cluster { world, .. }| {
        let (tills, host) = (Tills::open(cluster).await, world.node(HOSTS[0]));
        cluster.cut(&host, &LOG_SERVERS);
        world.node(HOSTS[1]).crash();
        host.crash();
        start(world, HOSTS[0]);
        cluster
            .until(async || cluster.host_of(0).await == HOSTS[2] && cluster.host_of(1).await == HOSTS[2])
            .await;
        assert!(tills.audit().await < 10 * SECOND);
    });
}

#[test]
fn serving_container_is_moved_if_its_host_alone_lacks_log_servers_but_not_if_all_do() {
    run(1, 1, async |cluster @ Cluster { world, .. }| {
        let tills = Tills::open(cluster).await;
        LOG_SERVERS.iter().for_each(|name| world.node(name).pause());
        world.sleep(20 * SECOND).await;
        LOG_SERVERS.iter().for_each(|name| world.node(name).resume());
        world.sleep(10 * SECOND).await;
        assert_eq!(world.count("container_moved"), 0);

        cluster.cut(&world.node(HOSTS[0]), &LOG_SERVERS);
        assert!(cluster.until(async || cluster.host_of(0).await != HOSTS[0]).await < 10 * SECOND);
        tills.audit().await;
    });
}

#[test]
fn joining_host_is_given_segments_and_a_long_dead_one_loses_them() {
    run(1, 1, async |cluster @ Cluster { world, client }| {
        let stream = client.create_stream("scored", 12, Default::default()).await.unwrap();
        let spread = async || {
            let mut spread = BTreeMap::<_, usize>::new();
            stream
                .map()
                .await
                .unwrap()
                .segments
                .iter()
                .for_each(|it| *spread.entry(it.container).or_default() += 1);
            spread.into_values().collect::<Vec<_>>()
        };
        let tills = Tills::open(cluster).await;
        assert_eq!(spread().await, [4; 3]);
        start(world, "host-3");
        cluster.until(async || spread().await == [3; 4]).await;
        world.node(HOSTS[0]).crash();
        assert!(cluster.until(async || spread().await == [4; 3]).await > 60 * SECOND);
        tills.audit().await;
    });
}

#[test]
fn status_shows_an_undrain_or_a_removal_as_soon_as_it_is_answered() {
    run(1, 1, async |Cluster { world, client }| {
        let is_draining = async || {
            let hosts = client.status().await.unwrap().hosts;
            hosts.into_iter().find(|it| it.name.as_str() == HOSTS[2]).map(|it| it.draining)
        };
        // The leader's watch of the registry now often loses the race with a client's next call.
        world.set_conditions(Conditions {
            spike_chance: 0.1,
            longest_spike: SECOND / 10,
            ..Default::default()
        });
        for round in 0..40 {
            client.drain_node(NodeRole::Host, HOSTS[2], |_| {}).await.unwrap();
            assert_eq!(is_draining().await, Some(true), "in round {round}");
            client.undrain_node(NodeRole::Host, HOSTS[2]).await.unwrap();
            assert_eq!(is_draining().await, Some(false), "in round {round}");
        }
        client.remove_node(NodeRole::Host, HOSTS[2], |_| {}).await.unwrap();
        assert_eq!(is_draining().await, None);
    });
}
