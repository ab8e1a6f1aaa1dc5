use std::time::Duration;

use anabranch_client::{Client, Error, ErrorKind, NodeRole, Settings, Stream, StreamSettings};
use anabranch_world::World;
use futures::future::join_all;

use crate::cluster::meter::Meter;
use crate::events::{key, payload, read, require_exactly, write};
use crate::rig::{Cluster, PORT, run, run_on, run_with};
use crate::{MILLISECOND, SECOND};

pub const STALL_LIMIT: Duration = Duration::from_secs(3);

/// Writes an event every `gap` for eight seconds, and gives the longest wait for an acknowledgement.
async fn longest_stall(cluster: &Cluster, stream: Stream, gap: Duration) -> Duration {
    let (env, mut writer, mut waits) = (cluster.world.env(), stream.writer(), Vec::new());
    let events = (SECOND * 8).div_duration_f64(gap) as u64;
    for number in 0..events {
        let (clock, sent) = (env.clone(), env.now());
        let ack = writer.write(key(number), payload(number)).await.unwrap();
        waits.push(env.spawn(async move { ack.await.map(|()| clock.now() - sent).unwrap() }));
        env.sleep(gap).await;
    }
    let longest = join_all(waits).await.into_iter().max().unwrap();
    require_exactly(&read(&stream).await, 0..events);
    longest
}

/// Light and heavy clients, some of which have the stricken host as their home.
fn appends_resume_in_time_after(fault: impl Fn(&Cluster)) {
    appends_resume_in_time_among(3, fault);
}

fn appends_resume_in_time_among(hosts: usize, fault: impl Fn(&Cluster)) {
    run_on(hosts, 3, async |cluster| {
        let mut loads = Vec::new();
        for (index, gap_ms) in [5, 5, 5, 5, 100, 100, 100, 100, 100, 100].into_iter().enumerate() {
            let name = format!("client-{index}");
            let client = cluster.client(&name).await;
            let stream =
                client.create_stream(&name, 2 * hosts as u32, StreamSettings::default()).await.unwrap();
            loads.push(longest_stall(&cluster, stream, MILLISECOND * gap_ms));
        }
        let strike = async {
            cluster.world.sleep(SECOND * 2).await;
            fault(&cluster);
        };
        let (stalls, ()) = futures::join!(join_all(loads), strike);
        println!("{stalls:.2?}");
        assert!(stalls.iter().all(|stall| *stall < STALL_LIMIT), "{stalls:?}");
        // After a crash, every client may hear of the move before it next writes to that host.
        assert!(
            cluster.world.count("client_append_failed") + cluster.world.count("datagram_told_of_new_routes")
                > 0
        );
    });
}

#[test]
fn appends_resume_within_three_seconds_of_a_hosts_crash() {
    appends_resume_in_time_after(|cluster| cluster.hosts[0].crash());
}

#[test]
fn appends_resume_within_three_seconds_of_a_hosts_freeze() {
    appends_resume_in_time_after(|cluster| cluster.hosts[0].pause());
}

#[test]
fn appends_resume_within_three_seconds_when_only_clients_can_reach_a_host() {
    appends_resume_in_time_after(|cluster| cluster.isolate(&cluster.hosts[0]));
}

#[test]
fn appends_resume_within_three_seconds_when_several_hosts_freeze_at_once() {
    appends_resume_in_time_among(9, |cluster| cluster.hosts[..3].iter().for_each(|host| host.pause()));
}

/// With so few left, some client is sure to choose a frozen host for its gateway, and the other two for its watches.
#[test]
fn clients_get_new_routes_though_their_gateway_and_their_first_watches_are_at_frozen_hosts() {
    run_with(false, 5, 3, async |cluster| {
        let mut loads = Vec::new();
        for name in (0..40).map(|index| format!("terminal-{index}")) {
            let client = cluster.client(&name).await;
            let stream = client.create_stream(&name, 5, StreamSettings::default()).await.unwrap();
            loads.push(longest_stall(&cluster, stream, MILLISECOND * 100));
        }
        let strike = async {
            cluster.world.sleep(SECOND * 2).await;
            cluster.hosts[..3].iter().for_each(|host| host.pause());
        };
        let longest = futures::join!(join_all(loads), strike).0.into_iter().max().unwrap();
        assert!(longest < STALL_LIMIT, "{longest:?}");
    });
}

#[test]
fn terminals_whose_home_freezes_with_several_owners_soon_get_new_routes_elsewhere() {
    run_with(true, 9, 3, async |cluster| {
        let mut loads = Vec::new();
        for name in (0..60).map(|index| format!("terminal-{index}")) {
            let client = cluster.client(&name).await;
            let stream = client.create_stream(&name, 9, StreamSettings::default()).await.unwrap();
            loads.push(longest_stall(&cluster, stream, MILLISECOND * 100));
        }
        let strike = async {
            cluster.world.sleep(SECOND * 2).await;
            cluster.hosts[..3].iter().for_each(|host| host.pause());
        };
        let longest = futures::join!(join_all(loads), strike).0.into_iter().max().unwrap();
        println!("{longest:.2?}");
        assert!(
            longest < STALL_LIMIT && cluster.world.count("datagram_told_of_new_routes") > 0,
            "{longest:?}"
        );
    });
}

#[test]
fn a_client_that_cannot_reach_an_owner_relays_through_another_host() {
    appends_resume_in_time_after(|cluster| {
        (0..10).for_each(|index| {
            cluster.world.cut(&cluster.world.node(&format!("client-{index}")), &cluster.hosts[0])
        });
    });
}

#[test]
fn appends_resume_within_three_seconds_though_a_probe_is_stuck_at_a_relay() {
    leave_a_probe_stuck_at_a_relay(false);
}

/// The owner wakes, and only one relay has lost it. So no new routes come to end the wait.
#[test]
fn appends_resume_within_three_seconds_though_a_probe_is_stuck_at_a_relay_and_no_container_moves() {
    leave_a_probe_stuck_at_a_relay(true);
}

/// A reset fails the relayed appends, which leaves each writer with one probe. That is relayed to the frozen owner too.
fn leave_a_probe_stuck_at_a_relay(owner_wakes: bool) {
    run_with(false, 3, 10, async |cluster| {
        let (owner, mut loads) = (&cluster.hosts[0], Vec::new());
        for name in (0..6).map(|index| format!("terminal-{index}")) {
            let client = cluster.client(&name).await;
            let stream = client.create_stream(&name, 6, StreamSettings::default()).await.unwrap();
            cluster.world.cut(&cluster.world.node(&name), owner);
            loads.push(longest_stall(&cluster, stream, MILLISECOND * 10));
        }
        let strike = async {
            let failures = || cluster.world.count("client_append_failed");
            cluster.world.sleep(SECOND * 4).await;
            owner.pause();
            cluster.world.sleep(MILLISECOND * 50).await;
            let before = failures();
            cluster.hosts[1..].iter().for_each(|relay| cluster.world.reset(relay, owner));
            cluster.world.sleep(MILLISECOND * 50).await;
            let after = failures();
            cluster.world.sleep(MILLISECOND * 100).await;
            assert!(before < after && after == failures(), "no probe is stuck");
            if owner_wakes {
                cluster.world.cut(&cluster.hosts[1], owner);
                owner.resume();
            }
        };
        let longest = futures::join!(join_all(loads), strike).0.into_iter().max().unwrap();
        println!("{longest:.2?}");
        assert!(longest < STALL_LIMIT, "{longest:?}");
        assert!(!owner_wakes || cluster.world.count("container_moved") == 0);
    });
}

#[test]
fn a_gateway_that_cannot_reach_an_owner_is_bypassed() {
    run(3, async |cluster| {
        let stream = cluster.stream("events", 6).await;
        cluster.world.cut(&cluster.hosts[0], &cluster.hosts[1]);
        for index in 0..8 {
            let (env, relayed) =
                (cluster.world.node("terminal").env(), Settings { datagrams: false, ..Settings::default() });
            let terminal = cluster.client_on(&env, relayed).await.stream("events").await.unwrap();
            write(&terminal, index * 10..(index + 1) * 10).await;
        }
        require_exactly(&read(&stream).await, 0..80);
        assert!(cluster.world.count("gateway_bypassed") > 0);
    });
}

/// Only the last host can serve, and a terminal is cut off from it for so long that it counts as failed.
async fn require_return_to_last_host(cluster: &Cluster, stream: Stream, outage: Duration) {
    let (terminal, last) = (cluster.world.node("terminal"), cluster.hosts.last().unwrap());
    cluster.world.cut(&terminal, last);
    let mut writer = stream.writer();
    let ack = writer.write(key(0), payload(0)).await.unwrap();
    cluster.world.sleep(outage).await;
    cluster.world.mend(&terminal, last);
    let saved = cluster.world.env().timeout(SECOND * 5, ack).await;
    saved.expect("the terminal never tried the host again").unwrap();
}

#[test]
fn a_terminal_that_fell_back_on_a_drained_host_returns_to_the_one_that_had_failed() {
    for (patience, outage) in [(SECOND / 10, SECOND), (SECOND / 10, SECOND * 60), (SECOND, SECOND * 60)] {
        run(3, async |cluster| {
            let admin = cluster.client("admin").await;
            admin.create_stream("events", 3, StreamSettings::default()).await.unwrap();
            for host in ["host-0", "host-1"] {
                admin.drain_node(NodeRole::Host, host, |_| {}).await.unwrap();
            }
            let (env, settings) =
                (cluster.world.node("terminal").env(), Settings { patience, ..Settings::default() });
            let stream = cluster.client_on(&env, settings).await.stream("events").await.unwrap();
            require_return_to_last_host(&cluster, stream, outage).await;
        });
    }
}

#[test]
fn a_terminal_whose_home_is_cut_off_returns_to_the_only_other_host_though_it_had_failed() {
    run_on(2, 3, async |cluster| {
        cluster.stream("events", 2).await;
        let stream = cluster.client("terminal").await.stream("events").await.unwrap();
        write(&stream, 0..10).await;
        cluster.isolate(&cluster.hosts[0]);
        require_return_to_last_host(&cluster, stream, SECOND * 60).await;
    });
}

#[test]
fn a_relay_stops_calling_a_silent_owner_that_has_been_declared_down() {
    // The news may come at any point in one of those calls.
    for delay in [0, 1, 2, 3].map(|quarters| SECOND / 4 * quarters) {
        run_with(false, 3, 1, async |cluster| {
            let (stream, world) = (cluster.stream("events", 6).await, &cluster.world);
            let calls = || world.count("relay_called_silent_owner");
            let (client, lost) = (cluster.client("admin").await, &cluster.hosts[1]);
            world.cut(&cluster.hosts[0], lost);
            let mut written = 0;
            while calls() == 0 {
                let terminal = cluster.client("terminal").await.stream("events").await.unwrap();
                write(&terminal, written..written + 10).await;
                written += 10;
            }
            world.sleep(delay).await;
            lost.pause();
            cluster.until(async || client.routes().await.unwrap().hosts.len() == 2).await;
            world.sleep(SECOND * 5).await;
            let before = calls();
            world.sleep(SECOND * 30).await;
            assert_eq!(calls(), before);
            require_exactly(&read(&stream).await, 0..written);
        });
    }
}

#[test]
fn a_terminal_has_one_socket_and_no_timers_while_idle_and_a_heavy_client_goes_to_owners() {
    run(3, async |cluster| {
        cluster.stream("events", 6).await;
        let (meter, env) = Meter::on(cluster.world.node("terminal").env());
        let stream = cluster.client_on(&env, Settings::default()).await.stream("events").await.unwrap();
        for number in 0..100 {
            write(&stream, number..number + 1).await;
            assert_eq!(meter.sockets(), 1);
            env.sleep(SECOND / 10).await;
        }
        cluster.world.sleep(SECOND).await;
        let timers = meter.timers();
        cluster.world.sleep(SECOND * 60).await;
        assert_eq!(meter.timers(), timers);

        write(&stream, 100..50_000).await;
        assert_eq!(meter.sockets(), cluster.hosts.len());
    });
}

#[test]
fn a_terminal_that_waits_for_a_slow_store_opens_no_connection() {
    run(3, async |cluster| {
        cluster.stream("events", 1).await;
        let (meter, env) = Meter::on(cluster.world.node("terminal").env());
        let stream = cluster.client_on(&env, Settings::default()).await.stream("events").await.unwrap();
        let (connections, disks) = (meter.connections(), ["log-0", "log-1", "log-2"]);
        let stall = |stalled| disks.map(|name| cluster.world.node(name).disk().stall(stalled));
        stall(true);
        futures::join!(write(&stream, 0..1), async {
            env.sleep(SECOND * 4).await;
            stall(false);
        });
        assert_eq!(meter.connections(), connections);
    });
}

#[test]
fn a_terminal_that_gets_only_errors_opens_less_than_a_connection_a_second_and_ends_with_one_socket() {
    run(3, async |cluster| {
        cluster.stream("events", 6).await;
        let (meter, env) = Meter::on(cluster.world.node("terminal").env());
        let stream = cluster.client_on(&env, Settings::default()).await.stream("events").await.unwrap();
        let (before, servers) = (meter.connections(), ["log-0", "log-1"].map(|it| cluster.world.node(it)));
        servers.iter().for_each(|server| server.pause());
        futures::join!(write(&stream, 0..10), async {
            env.sleep(SECOND * 12).await;
            println!("{} connections", meter.connections() - before);
            assert!(meter.connections() - before < 12);
            servers.iter().for_each(|server| server.resume());
        });
        env.sleep(SECOND * 4).await;
        assert_eq!(meter.sockets(), 1);
    });
}

#[test]
fn a_terminal_on_a_congested_network_grows_patient_enough_to_connect_and_is_impatient_again_afterwards() {
    run_on(8, 3, async |cluster| {
        cluster.stream("events", 8).await;
        let (meter, env) = Meter::on(cluster.world.node("terminal").env());
        let client = cluster.client_on(&env, Settings::default()).await;
        let (stream, before) = (client.stream("events").await.unwrap(), meter.connections());
        meter.slow_connecting_by(SECOND * 3);
        client.disconnect_for(MILLISECOND);
        let got_through = env.timeout(SECOND * 15, write(&stream, 0..20)).await;
        println!("{} connections", meter.connections() - before);
        assert!(got_through.is_some() && meter.connections() - before < 10);

        meter.slow_connecting_by(Duration::ZERO);
        env.sleep(SECOND * 15).await;
        let timeouts =
            || cluster.world.count("client_lost_host") + cluster.world.count("datagram_unanswered");
        let before = timeouts();
        cluster.hosts.iter().for_each(|host| host.pause());
        assert!(env.timeout(SECOND * 3 / 2, write(&stream, 20..21)).await.is_none());
        assert!(timeouts() > before);
    });
}

#[test]
fn terminals_leave_a_home_that_is_cut_off_within_two_seconds() {
    run_on(8, 3, async |cluster| {
        cluster.stream("events", 8).await;
        let terminals = (0..80).map(async |number| {
            let stream = cluster.client("terminal").await.stream("events").await.unwrap();
            cluster.world.sleep(SECOND + MILLISECOND * 10 * number as u32).await;
            let sent = cluster.world.elapsed();
            write(&stream, number..number + 1).await;
            cluster.world.elapsed() - sent
        });
        let strike = async {
            cluster.world.sleep(SECOND).await;
            cluster.isolate(&cluster.hosts[7]);
        };
        let longest = futures::join!(join_all(terminals), strike).0.into_iter().max().unwrap();
        println!("{longest:.2?}");
        assert!(SECOND / 10 < longest && longest < SECOND * 2, "{longest:?}");
    });
}

/// The owner writes to its log as soon as a first append waits for an opening. If it did not, it would find out only
/// later, by other means, that it is cut off.
#[test]
fn terminals_leave_a_home_that_is_cut_off_soon_after_their_first_append() {
    run_on(8, 3, async |cluster| {
        cluster.stream("events", 8).await;
        let terminals = (0..80).map(async |number| {
            let stream = cluster.client("terminal").await.stream("events").await.unwrap();
            cluster.world.sleep(SECOND + MILLISECOND * 10 * number as u32).await;
            let sent = cluster.world.elapsed();
            write(&stream, number..number + 1).await;
            let took = cluster.world.elapsed() - sent;
            assert!(took < SECOND * 3 / 2, "{took:?}");
        });
        let strike = async {
            cluster.world.sleep(SECOND).await;
            cluster.isolate(&cluster.hosts[7]);
        };
        futures::join!(join_all(terminals), strike);
    });
}

#[test]
fn terminals_open_no_connection_when_a_host_other_than_their_home_crashes() {
    run(3, async |cluster| {
        cluster.stream("events", 6).await;
        let mut terminals = Vec::new();
        for _ in 0..12 {
            let (meter, env) = Meter::on(cluster.world.node("terminal").env());
            let stream = cluster.client_on(&env, Settings::default()).await.stream("events").await.unwrap();
            terminals.push((meter.connections(), meter, stream));
        }
        cluster.hosts[0].crash();
        cluster.world.sleep(MILLISECOND).await;
        let undisturbed = terminals.iter().filter(|(_, meter, _)| meter.sockets() == 1);
        let writes = (0..).zip(undisturbed).map(async |(index, (before, meter, stream))| {
            write(stream, index * 10..(index + 1) * 10).await;
            assert_eq!(meter.connections(), *before);
        });
        assert!(!join_all(writes).await.is_empty() && cluster.world.count("client_append_failed") > 0);
    });
}

#[test]
fn a_fourth_host_becomes_the_home_of_about_a_quarter_of_the_terminals() {
    run(1, async |cluster| {
        let (stream, world) = (cluster.stream("events", 1).await, &cluster.world);
        let mut terminals = Vec::new();
        for _ in 0..40 {
            let (meter, env) = Meter::on(world.node("terminal").env());
            let stream = cluster.client_on(&env, Settings::default()).await.stream("events").await.unwrap();
            terminals.push((meter, stream.writer()));
        }
        cluster.start_host(3);
        let writes = terminals.iter_mut().map(async |(_, writer)| {
            for number in 0..500 {
                writer.write(key(number), payload(number)).await.unwrap().await.unwrap();
                world.sleep(SECOND / 10).await;
            }
        });
        join_all(writes).await;
        assert_eq!(read(&stream).await.len(), 40 * 500);
        assert!(terminals.iter().all(|(meter, _)| meter.sockets() == 1));

        world.node("host-3").crash();
        world.sleep(SECOND).await;
        let moved = terminals.iter().filter(|(meter, _)| meter.sockets() == 0).count();
        assert!((4..=16).contains(&moved), "{moved}");
    });
}

#[test]
fn a_client_that_is_told_to_disconnect_stays_away_and_then_resumes() {
    run(3, async |cluster| {
        cluster.stream("events", 6).await;
        let (meter, env) = Meter::on(cluster.world.node("terminal").env());
        let client = cluster.client_on(&env, Settings::default()).await;
        let stream = client.stream("events").await.unwrap();
        // Frozen hosts cannot answer, so the appends are sure to be in flight.
        cluster.hosts.iter().for_each(|host| host.pause());
        let drop_out = async {
            env.sleep(MILLISECOND * 3).await;
            client.disconnect_for(SECOND * 2);
            cluster.hosts.iter().for_each(|host| host.resume());
            for _ in 0..19 {
                env.sleep(SECOND / 10).await;
                assert_eq!(meter.sockets(), 0);
            }
        };
        futures::join!(write(&stream, 0..500), drop_out);
        require_exactly(&read(&stream).await, 0..500);
        assert!(cluster.world.count("client_append_failed") > 0);
    });
}

#[test]
fn a_short_disconnection_does_not_end_a_longer_one() {
    run(3, async |cluster| {
        cluster.stream("events", 1).await;
        let client = cluster.client("terminal").await;
        let (stream, began) = (client.stream("events").await.unwrap(), cluster.world.elapsed());
        client.disconnect_for(SECOND * 10);
        client.disconnect_for(SECOND);
        write(&stream, 0..1).await;
        assert!(cluster.world.elapsed() - began >= SECOND * 10);
    });
}

#[test]
fn connecting_to_a_dead_cluster_names_the_address_that_cannot_be_reached() {
    World::run(0, async |world| {
        let address = world.node("nobody").address(PORT);
        let outcome =
            Client::connect_with(&world.env(), std::slice::from_ref(&address), Settings::default()).await;
        assert!(matches!(outcome, Err(Error::Unreachable { address: named, .. }) if named == address));
    });
}

#[test]
fn a_writer_with_a_deadline_gives_up_truthfully_and_takes_no_more() {
    run(3, async |cluster| {
        cluster.stream("events", 1).await;
        let settings = Settings { write_deadline: Some(SECOND * 5), ..Settings::default() };
        let stream = cluster.client_on(&cluster.world.env(), settings).await.stream("events").await.unwrap();
        cluster.hosts.iter().for_each(|host| host.pause());
        let mut writer = stream.writer();
        let sent = writer.write("key", "sent").await.unwrap();
        cluster.world.sleep(SECOND * 3).await;
        let held = writer.write("key", "held").await.unwrap();
        assert_eq!(sent.await.unwrap_err().kind(), ErrorKind::Unknown);
        assert_eq!(held.await.unwrap_err().kind(), ErrorKind::NotApplied);
        assert!(writer.write("key", "more").await.is_err() && writer.flush().await.is_err());
    });
}
