//! What a lost zone costs a large cluster and its clients, and an owner that is cut off with its log servers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{Client, Settings, Stream};
use anabranch_model::LogId;
use anabranch_platform::Env;
use anabranch_sim::pipeline::{TicketHolder, Tuning};
use anabranch_sim::{Credential, Shape};
use anabranch_world::{Conditions, Node, World};
use futures::FutureExt;
use futures::future::join_all;

use super::trial::ms;
use super::waits::{Kind, Waits};
use crate::rig::{Rig, SECOND};

const TERMINALS: u64 = 120;
/// Between one terminal's writes, on average.
const GAP: Duration = ms(133);

async fn terminal(env: Env, stream: Stream, waits: Arc<Waits>) {
    let mut writer = stream.writer();
    loop {
        env.sleep(GAP.mul_f64(2.0 * env.random_fraction())).await;
        let (wait, waits) = (waits.begin(Kind::Write), waits.clone());
        let ack = writer.write(env.random().to_le_bytes(), vec![0; 100]).await.unwrap();
        env.spawn(async move { ack.await.map(|()| waits.end(wait)).unwrap() }).detach();
    }
}

/// A secure cluster whose hosts have two containers each loses its leader's zone, and gets it back.
fn lose_a_zone_among(hosts: usize, seed: u64, strike: impl Fn(&World, &[Node])) {
    World::run(seed, async |world| {
        world.set_tls(Credential::node());
        let mut tuning = Tuning { hosts, ..Tuning::default() };
        (tuning.shape, tuning.host.containers) = (Shape { log_servers: hosts, zones: 3, ..tuning.shape }, 2);
        let rig = Rig::start(&world, tuning, 2 * hosts as u32).await;
        let (cluster, node) = (&rig.deployment.cluster, world.node("terminals"));
        let env = TicketHolder::new(&rig.deployment, node.name(), "payments").await.unwrap().env;
        world.set_conditions(Conditions::default());
        world.set_longest_poll(Duration::ZERO);
        let (waits, mut terminals) = (Arc::new(Waits::new(&world)), Vec::new());
        for _ in 0..TERMINALS {
            let client =
                Client::connect_with(&env, &rig.deployment.host_addresses(), Settings::default()).await;
            let stream = client.unwrap().stream("payments").await.unwrap();
            terminals.push(env.spawn(terminal(env.clone(), stream, waits.clone())));
        }
        world.sleep(7 * SECOND).await;

        let zone = cluster.shape.zone_of(rig.leader().await.node.name()).unwrap();
        let (began, counts, sent) = (world.elapsed(), world.counts(), node.sent());
        let count = |what| world.count(what) - counts.get(what).unwrap_or(&0);
        strike(&world, &Vec::from_iter(cluster.processes_in(zone).iter().map(|it| it.node.clone())));
        let containers = 2 * hosts as u64 / 3;
        while count("container_moved") < containers {
            assert!(world.elapsed() < began + SECOND, "only {} have moved", count("container_moved"));
            world.sleep(ms(5)).await;
        }
        let (records, passes) = (count("seats_changed"), count("containers_reviewed"));
        println!("{records} records and {passes} passes in {:.0?}", world.elapsed() - began);
        assert!(records <= 8 && passes * containers <= 3000);
        world.sleep(began + 3 * SECOND - world.elapsed()).await;
        let longest = waits.longest(Kind::Write, &(began..world.elapsed()));
        let writes = waits.within(Kind::Write, &(began..world.elapsed())).len() as u64;
        let further = (node.sent().messages() - sent.messages()).saturating_sub(writes) / TERMINALS;
        println!("the longest write took {longest:.0?}, and each terminal sent {further} further messages");
        assert!(longest < SECOND && further <= 16);
        assert!(count("datagram_told_of_new_routes") >= TERMINALS);
        assert_eq!([count("routes_fetched_whole"), count("container_moved")], [0, containers]);
        let mut served = BTreeMap::<_, usize>::new();
        for log in
            rig.client.status().await.unwrap().logs.into_iter().filter(|it| it.log != LogId::Controller)
        {
            *served.entry(log.owner).or_default() += 1;
        }
        assert!(served.values().all(|containers| *containers == 3), "{served:?}");

        let returned = world.elapsed();
        world.heal();
        world.nodes().iter().for_each(Node::resume);
        cluster.processes_in(zone).iter().for_each(|process| process.start());
        while count("container_moved") < 2 * containers {
            assert!(world.elapsed() < returned + 30 * SECOND, "only {} moves", count("container_moved"));
            world.sleep(ms(100)).await;
        }
        world.sleep(SECOND).await;
        let longest = waits.longest(Kind::Write, &(returned..world.elapsed()));
        println!(
            "the zone was back in {:.1?}, and the longest write took {longest:.0?}",
            world.elapsed() - returned
        );
        assert!(longest < ms(100));
    });
}

fn freeze(_: &World, zone: &[Node]) {
    zone.iter().for_each(Node::pause);
}

#[test]
fn a_frozen_zone_among_180_hosts_takes_a_few_records_and_stalls_no_write_for_a_second() {
    lose_a_zone_among(180, 0, freeze);
}

#[test]
fn each_survivor_of_a_frozen_zone_gets_one_container_and_its_return_stalls_no_write() {
    (0..3).for_each(|seed| lose_a_zone_among(18, seed, freeze));
}

#[test]
fn the_same_holds_for_a_zone_that_is_cut_off_though_clients_still_reach_it() {
    let cut_off = |world: &World, zone: &[Node]| {
        let is_server = |it: &Node| {
            ["host", "log", "controller", "registry"].iter().any(|role| it.name().starts_with(role))
        };
        for other in world.nodes().iter().filter(|it| is_server(it) && !zone.contains(it)) {
            zone.iter().for_each(|node| world.cut(node, other));
        }
    };
    (0..3).for_each(|seed| lose_a_zone_among(18, seed, cut_off));
}

/// Each detour is turned away, since its holder can ask neither its home nor a controller whose stream that is.
#[test]
fn commits_go_on_with_the_moves_when_a_zone_of_a_secure_cluster_crashes_with_the_leader() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            world.set_tls(Credential::node());
            let mut tuning = Tuning { hosts: 6, ..Tuning::default() };
            (tuning.shape, tuning.host.containers) = (Shape { log_servers: 6, zones: 3, ..tuning.shape }, 2);
            let rig = Rig::start(&world, tuning, 24).await;
            world.set_conditions(Conditions::default());
            let env = TicketHolder::new(&rig.deployment, "workers", "payments").await.unwrap().env;
            world.sleep(6 * SECOND).await;
            let mut workers = Vec::new();
            for _ in 0..12 {
                let hosts = rig.deployment.host_addresses();
                let client = Client::connect_with(&env, &hosts, Settings::default()).await.unwrap();
                let stream = client.stream("payments").await.unwrap();
                let mut transaction = client.begin(60 * SECOND).await.unwrap();
                for key in 0_u32..200 {
                    transaction.write(&stream, key.to_le_bytes(), "12.50").await.unwrap();
                }
                transaction.flush().await.unwrap();
                workers.push((stream, transaction));
            }
            let cluster = &rig.deployment.cluster;
            let zone = cluster.shape.zone_of(rig.leader().await.node.name()).unwrap();
            cluster.processes_in(zone).iter().for_each(|process| process.crash());
            let began = world.elapsed();
            let commits = workers.iter_mut().map(async |(stream, transaction)| {
                for key in 0_u32..200 {
                    transaction.write(stream, key.to_le_bytes(), "12.50").await.unwrap();
                }
                transaction.commit().await.unwrap();
            });
            // As while etcd elects a leader.
            let registry = world.node("registry");
            registry.pause();
            futures::join!(world.sleep(ms(350)).map(|()| registry.resume()), join_all(commits));
            let took = world.elapsed() - began;
            println!("{took:.0?}, with {} detours", world.count("shadow_detoured"));
            assert!(world.count("shadow_detoured") > 0 && took < SECOND, "seed {seed}: {took:?}");
        });
    }
}

/// No other host can take the log over, so the client has no one else to turn to.
#[test]
fn an_owner_that_is_cut_off_with_a_quorum_of_its_log_goes_on_serving() {
    for seed in 0..3 {
        World::run(seed, async |world| {
            let tuning = Tuning::default();
            let tuning =
                Tuning { hosts: 7, shape: Shape { log_servers: 7, zones: 3, ..tuning.shape }, ..tuning };
            let rig = Rig::start(&world, tuning, 7).await;
            world.set_conditions(Conditions::default());
            rig.write(70, 10).await.unwrap();
            rig.deployment.finish("a whole cluster", rig.client.wait_until_whole(3, |_| {})).await;
            world.sleep(6 * SECOND).await;
            let logs = rig.client.status().await.unwrap().logs;
            let is_alone = |servers: &[_]| {
                logs.iter().filter(|it| servers.iter().all(|server| it.servers.contains(server))).count() == 1
            };
            let pairs = logs.iter().filter(|it| it.log != LogId::Controller).flat_map(|log| {
                (0..3).map(move |left_out| (log, [1, 2].map(|it| log.servers[(left_out + it) % 3].clone())))
            });
            let (log, servers) = pairs.into_iter().find(|(_, servers)| is_alone(servers)).unwrap();
            let island = [&log.owner, &servers[0], &servers[1]].map(|it| world.node(it.as_str()));
            for other in rig.deployment.cluster.processes().iter().filter(|it| !island.contains(&it.node)) {
                island.iter().for_each(|node| world.cut(node, &other.node));
            }
            for _ in 0..8 {
                world.sleep(3 * SECOND).await;
                for filler_bytes in [10, 4000] {
                    let written = world.env().timeout(5 * SECOND, rig.write(70, filler_bytes)).await;
                    written
                        .unwrap_or_else(|| panic!("seed {seed}: writes wait at {:?}", world.elapsed()))
                        .unwrap();
                }
            }
            assert!(world.count("host_declared_down") > 0);
            world.heal();
            rig.deployment.finish("a whole cluster", rig.client.wait_until_whole(3, |_| {})).await;
            rig.write(70, 10).await.unwrap();
            assert_eq!(rig.audit().await, 18 * 70);
        });
    }
}
