//! Restarts and drains stall no writer for a second, be it a terminal or a heavy one, and lose nothing.

use std::cell::Cell;

use anabranch_client::{Client, Error, NodeRole, StreamSettings};
use anabranch_wire::calls::orders::ContainerReport;
use futures::future::join_all;

use crate::events::{key, payload, read, require_exactly, write};
use crate::rig::{Cluster, run};
use crate::{MILLISECOND, SECOND};

const CONTROLLERS: u32 = 3;

async fn under_load(cluster: &Cluster, work: impl AsyncFnOnce(&Client)) {
    let (env, is_done) = (&cluster.world.env(), &Cell::new(false));
    let load = async |index: usize, gap_ms: u32| {
        let name = format!("client-{index}");
        let client = cluster.client(&name).await;
        let stream = client.create_stream(&name, 6, StreamSettings::default()).await.unwrap();
        let (mut writer, mut waits) = (stream.writer(), Vec::new());
        for number in (0..).take_while(|_| !is_done.get()) {
            let (clock, sent) = (env.clone(), env.now());
            let ack = writer.write(key(number), payload(number)).await.unwrap();
            waits.push(env.spawn(async move { ack.await.map(|()| clock.now() - sent).unwrap() }));
            env.sleep(MILLISECOND * gap_ms).await;
        }
        let waits = join_all(waits).await;
        require_exactly(&read(&stream).await, 0..waits.len() as u64);
        waits.into_iter().max().unwrap()
    };
    let loads = [20, 20, 100, 100, 100, 100, 100, 100].into_iter().enumerate();
    let operate = async {
        env.sleep(SECOND * 2).await;
        work(&cluster.client("admin").await).await;
        env.sleep(SECOND * 2).await;
        is_done.set(true);
    };
    let (stalls, ()) = futures::join!(join_all(loads.map(|(index, gap_ms)| load(index, gap_ms))), operate);
    println!("longest stall: {:.0?}", stalls.iter().max().unwrap());
    assert!(stalls.iter().all(|stall| *stall < SECOND), "{stalls:?}");
}

#[test]
fn a_rolling_restart_stalls_no_one_for_a_second() {
    run(2, async |cluster| {
        let roles = [
            ("log", Cluster::start_log_server as fn(&Cluster, usize)),
            ("host", Cluster::start_host),
            ("controller", Cluster::start_controller),
        ];
        under_load(&cluster, async |admin| {
            for (role, start) in roles {
                for machine in 0..cluster.hosts.len() {
                    cluster.world.node(&format!("{role}-{machine}")).crash();
                    cluster.world.sleep(MILLISECOND * (cluster.world.env().random() % 2000) as u32).await;
                    start(&cluster, machine);
                    admin.wait_until_whole(CONTROLLERS, |_| {}).await.unwrap();
                }
            }
        })
        .await;
    });
}

#[test]
fn a_drained_host_is_missed_by_no_one_and_stays_drained_through_a_restart() {
    run(3, async |cluster| {
        under_load(&cluster, async |admin| {
            admin.drain_node(NodeRole::Host, "host-0", |_| {}).await.unwrap();
            cluster.world.sleep(SECOND).await;
            // Whoever still used it would now wait for longer than is allowed.
            cluster.hosts[0].pause();
            cluster.world.sleep(SECOND * 3).await;
            cluster.hosts[0].crash();
            cluster.start_host(0);
            cluster.world.sleep(SECOND * 10).await;
            let host = admin.status().await.unwrap().hosts.remove(0);
            assert!(host.up && host.draining && host.containers.is_empty(), "{host:?}");

            admin.undrain_node(NodeRole::Host, "host-0").await.unwrap();
            admin.wait_until_whole(CONTROLLERS, |_| {}).await.unwrap();
            assert!(admin.status().await.unwrap().hosts.iter().all(|host| host.containers.len() == 1));
        })
        .await;
    });
}

#[test]
fn a_removed_hosts_segments_are_spread_and_its_replacement_adopts_its_container() {
    run(3, async |cluster| {
        under_load(&cluster, async |admin| {
            let segments = async || {
                admin.wait_until_whole(CONTROLLERS, |_| {}).await.unwrap();
                cluster.world.sleep(SECOND * 2).await;
                let hosts = admin.status().await.unwrap().hosts;
                let count = |it: &ContainerReport| it.segments.len();
                Vec::from_iter(hosts.iter().map(|host| host.containers.iter().map(count).collect::<Vec<_>>()))
            };
            admin.remove_node(NodeRole::Host, "host-0", |_| {}).await.unwrap();
            cluster.hosts[0].crash();
            assert_eq!(Vec::from_iter(segments().await.iter().map(|it| it.iter().sum::<usize>())), [24, 24]);
            cluster.start_host(3);
            cluster.until(async || admin.status().await.unwrap().hosts.len() == 3).await;
            assert_eq!(segments().await, [[16], [16], [16]]);
        })
        .await;
    });
}

#[test]
fn every_log_server_can_be_replaced_in_turn() {
    run(3, async |cluster| {
        cluster.world.node("files-0").pause();
        under_load(&cluster, async |admin| {
            for machine in 0..3 {
                cluster.start_log_server(machine + 3);
                cluster.until(async || admin.status().await.unwrap().log_servers.len() == 4).await;
                admin.remove_node(NodeRole::LogServer, &format!("log-{machine}"), |_| {}).await.unwrap();
                cluster.world.node(&format!("log-{machine}")).crash();
            }
            // Nothing has been tiered, so the new owners have only the copies to read from.
            for machine in 0..3 {
                cluster.hosts[machine].crash();
                cluster.start_host(machine);
                let rest_is_whole = tokio::sync::Notify::new();
                let whole = admin.wait_until_whole(CONTROLLERS, |pending| {
                    let outage = ["long-term storage fails", "cannot tier", "cannot look for its objects"];
                    if pending.iter().all(|it| outage.iter().any(|words| it.contains(words))) {
                        rest_is_whole.notify_one();
                    }
                });
                tokio::select! {
                    biased;
                    whole = whole => whole.unwrap(),
                    () = rest_is_whole.notified() => {}
                }
            }
        })
        .await;
    });
}

#[test]
fn of_drains_that_race_those_that_would_leave_too_few_are_refused() {
    run(3, async |cluster| {
        let admin = cluster.client("admin").await;
        for (role, prefix, allowed) in [(NodeRole::Host, "host", 2), (NodeRole::LogServer, "log", 1)] {
            let drain = async |machine| admin.drain_node(role, &format!("{prefix}-{machine}"), |_| {}).await;
            let outcomes = join_all((0..3).map(drain)).await;
            let refused = outcomes.iter().filter(|it| matches!(it, Err(Error::Invalid(_)))).count();
            assert_eq!((outcomes.iter().flatten().count(), refused), (allowed, 3 - allowed), "{outcomes:?}");
            assert!(matches!(admin.remove_node(role, "typo", |_| {}).await, Err(Error::NotFound(_))));
        }
        write(&cluster.stream("events", 6).await, 0..100).await;
    });
}
