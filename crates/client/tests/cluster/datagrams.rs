//! Terminals' writes that go straight to their owners, on networks that lose, repeat or hold up datagrams.

use std::time::Duration;

use anabranch_client::{Settings, Stream};
use anabranch_world::{Conditions, Impairment};
use futures::future::try_join_all;

use crate::cluster::connections::STALL_LIMIT;
use crate::cluster::meter::Meter;
use crate::events::{key, payload, read, require_exactly, write};
use crate::rig::{Cluster, run_with};
use crate::{MILLISECOND, SECOND};

/// Writes ten events a second, and gives each one's wait.
async fn trickle(cluster: &Cluster, stream: &Stream, numbers: std::ops::Range<u64>) -> Vec<Duration> {
    let mut waits = Vec::new();
    for number in numbers {
        let sent = cluster.world.elapsed();
        write(stream, number..number + 1).await;
        waits.push(cluster.world.elapsed() - sent);
        cluster.world.sleep(SECOND / 10).await;
    }
    waits
}

#[test]
fn a_terminal_reaches_every_owner_without_its_connection_or_any_relay() {
    run_with(true, 3, 3, async |cluster| {
        cluster.stream("events", 6).await;
        let (meter, env) = Meter::on(cluster.world.node("terminal").env());
        let stream = cluster.client_on(&env, Settings::default()).await.stream("events").await.unwrap();
        trickle(&cluster, &stream, 0..1).await;
        let received_bytes = meter.received_bytes();
        trickle(&cluster, &stream, 1..100).await;
        assert_eq!((meter.received_bytes(), meter.sockets()), (received_bytes, 1));
        require_exactly(&read(&stream).await, 0..100);
    });
}

#[test]
fn a_network_that_drops_all_datagrams_delays_no_event() {
    run_with(true, 3, 3, async |cluster| {
        cluster.stream("events", 6).await;
        let (meter, env) = Meter::on(cluster.world.node("terminal").env());
        meter.drop_datagrams();
        let stream = cluster.client_on(&env, Settings::default()).await.stream("events").await.unwrap();
        let waits = trickle(&cluster, &stream, 0..100).await;
        assert!(waits.iter().all(|wait| *wait < 50 * MILLISECOND), "{waits:?}");
    });
}

#[test]
fn a_network_that_begins_to_drop_all_datagrams_delays_few_events() {
    run_with(true, 3, 3, async |cluster| {
        cluster.stream("events", 6).await;
        let (meter, env) = Meter::on(cluster.world.node("terminal").env());
        let stream = cluster.client_on(&env, Settings::default()).await.stream("events").await.unwrap();
        trickle(&cluster, &stream, 0..10).await;
        meter.drop_datagrams();
        let mut waits = trickle(&cluster, &stream, 10..300).await;
        waits.retain(|wait| *wait > 50 * MILLISECOND);
        assert!((1..=cluster.hosts.len()).contains(&waits.len()), "{waits:?}");
        assert!(waits.iter().all(|wait| *wait < 3 * SECOND), "{waits:?}");
        require_exactly(&read(&stream).await, 0..300);
    });
}

#[test]
fn a_path_that_drops_large_datagrams_soon_delays_no_event_and_still_carries_the_small() {
    // Over the longer path a host's word is never prompt, so its own breaker does not open either.
    for latency in [MILLISECOND / 5, 50 * MILLISECOND] {
        run_with(true, 3, 2, async |cluster| {
            let witness = cluster.stream("events", 6).await;
            let (meter, env) = Meter::on(cluster.world.node("terminal").env());
            meter.drop_datagrams_over(1000);
            let far = Impairment { delay: latency * 2, ..Impairment::default() };
            cluster
                .hosts
                .iter()
                .for_each(|host| cluster.world.impair(&cluster.world.node("terminal"), host, far));
            let stream = cluster.client_on(&env, Settings::default()).await.stream("events").await.unwrap();
            let mut writer = stream.writer();
            for number in 0..400 {
                let event = payload(number).repeat(if number % 2 == 0 { 10 } else { 140 });
                let ack = writer.write(key(number), event).await.unwrap();
                env.timeout(10 * SECOND, ack).await.expect("it is lost again and again").unwrap();
                env.sleep(SECOND / 10).await;
            }
            let lost = cluster.world.count("datagram_unanswered");
            assert!((3..=10).contains(&lost), "{lost} were lost");
            let received_bytes = meter.received_bytes();
            trickle(&cluster, &stream, 400..420).await;
            assert_eq!(meter.received_bytes(), received_bytes);
            require_exactly(&read(&witness).await, 0..420);
        });
    }
}

#[test]
fn datagrams_that_are_lost_or_come_twice_store_each_event_once() {
    run_with(true, 3, 3, async |cluster| {
        let stream = cluster.stream("events", 6).await;
        // A client sends no write as a datagram until one of its probes has been answered.
        trickle(&cluster, &stream, 0..1).await;
        cluster.world.set_mishap_chance(0.2);
        trickle(&cluster, &stream, 1..301).await;
        cluster.world.sleep(20 * SECOND).await;
        require_exactly(&read(&stream).await, 0..301);
        assert!(["datagram_unanswered", "datagram_repeated"].iter().all(|it| cluster.world.count(it) > 0));
    });
}

#[test]
fn a_terminal_on_a_slow_network_soon_waits_long_enough_and_keeps_to_datagrams() {
    run_with(true, 8, 3, async |cluster| {
        cluster.stream("events", 8).await;
        let (meter, env) = Meter::on(cluster.world.node("terminal").env());
        let stream = cluster.client_on(&env, Settings::default()).await.stream("events").await.unwrap();
        trickle(&cluster, &stream, 0..10).await;
        cluster.world.set_conditions(Conditions { latency: 100 * MILLISECOND, ..Conditions::default() });
        trickle(&cluster, &stream, 10..50).await;
        let waits = trickle(&cluster, &stream, 50..100).await;
        assert!(waits.iter().all(|wait| *wait > 200 * MILLISECOND), "{waits:?}");
        let received_bytes = meter.received_bytes();
        trickle(&cluster, &stream, 100..150).await;
        assert_eq!(meter.received_bytes(), received_bytes);
        assert!(cluster.world.count("datagram_unanswered") <= 1);
    });
}

#[test]
fn a_terminal_that_is_paused_while_it_asks_after_a_lost_datagram_sends_it_again_as_soon_as_it_wakes() {
    run_with(true, 3, 1, async |cluster| {
        cluster.stream("events", 1).await;
        let world = &cluster.world;
        world.set_time_limit(3600 * SECOND);
        world.set_conditions(Conditions { latency: 5 * MILLISECOND, ..Conditions::default() });
        for step in 0..40 {
            let terminal = world.node(&format!("terminal-{step}"));
            let stream = cluster.client(terminal.name()).await.stream("events").await.unwrap();
            trickle(&cluster, &stream, 0..3).await;
            cluster.hosts.iter().for_each(|host| world.cut_one_way(&terminal, host));
            let saved = stream.writer().write("card", "12.50").await.unwrap();
            world.sleep(10 * MILLISECOND).await;
            world.heal();
            world.sleep(step * 4 * MILLISECOND).await;
            terminal.pause();
            world.sleep(6 * SECOND).await;
            terminal.resume();
            world.env().timeout(2 * SECOND, saved).await.expect("it waited for half its pause").unwrap();
        }
    });
}

#[test]
fn a_terminal_hears_of_a_takeover_from_other_hosts_and_never_waits_for_the_lost_one() {
    run_with(true, 3, 3, async |cluster| {
        cluster.stream("all", 6).await;
        let one = cluster.stream("one", 1).await;
        let client = cluster.client("terminal").await;
        let (all, routes) = (client.stream("all").await.unwrap(), client.routes().await.unwrap());
        let (container, one) =
            (one.map().await.unwrap().segments[0].container, client.stream("one").await.unwrap());
        let (lost, _) = routes.hosts.iter().find(|(_, containers)| !containers.contains(&container)).unwrap();
        trickle(&cluster, &all, 0..10).await;
        cluster.world.node(lost.host()).crash();
        trickle(&cluster, &one, 0..150).await;
        trickle(&cluster, &all, 10..60).await;
        assert_eq!(cluster.world.count("datagram_unanswered"), 0);
    });
}

#[test]
fn a_terminal_that_waits_long_for_a_slow_store_sends_nothing_twice_and_seldom_asks() {
    run_with(true, 3, 3, async |cluster| {
        cluster.stream("events", 6).await;
        let (meter, env) = Meter::on(cluster.world.node("terminal").env());
        let stream = cluster.client_on(&env, Settings::default()).await.stream("events").await.unwrap();
        trickle(&cluster, &stream, 0..10).await;
        let disks = ["log-0", "log-1", "log-2"];
        let stall = |stalled| disks.map(|name| cluster.world.node(name).disk().stall(stalled));
        stall(true);
        let (received_bytes, mut acks) = (meter.received_bytes(), Vec::new());
        for number in 10..110 {
            acks.push(stream.writer().write(key(number), payload(number)).await.unwrap());
            env.sleep(SECOND / 10).await;
        }
        stall(false);
        try_join_all(acks).await.unwrap();
        assert_eq!((cluster.world.count("datagram_unanswered"), meter.received_bytes()), (0, received_bytes));
        assert!((1..100).contains(&cluster.world.count("datagram_held")), "{:?}", cluster.world.counts());
    });
}

#[test]
fn a_writer_that_is_made_ahead_sends_even_its_first_event_as_a_datagram() {
    run_with(true, 3, 3, async |cluster| {
        cluster.stream("events", 6).await;
        let (meter, env) = Meter::on(cluster.world.node("terminal").env());
        let stream = cluster.client_on(&env, Settings::default()).await.stream("events").await.unwrap();
        let mut writer = stream.writer();
        env.sleep(SECOND / 10).await;
        let received_bytes = meter.received_bytes();
        writer.write(key(0), payload(0)).await.unwrap().await.unwrap();
        assert_eq!(meter.received_bytes(), received_bytes);
    });
}

#[test]
fn a_client_that_is_given_every_host_dials_once() {
    run_with(true, 3, 1, async |cluster| {
        for _ in 0..60 {
            cluster.client("terminals").await.streams().await.unwrap();
        }
        assert_eq!(cluster.world.node("terminals").sent().dials, 60);
    });
}

#[test]
fn only_one_of_a_slow_containers_late_writes_is_checked_on() {
    run_with(true, 3, 3, async |cluster| {
        cluster.stream("events", 1).await;
        let env = cluster.world.node("terminal").env();
        let stream = cluster.client_on(&env, Settings::default()).await.stream("events").await.unwrap();
        trickle(&cluster, &stream, 0..10).await;
        let disks = ["log-0", "log-1", "log-2"];
        let stall = |stalled| disks.map(|name| cluster.world.node(name).disk().stall(stalled));
        stall(true);
        let mut acks = Vec::new();
        for number in 10..30 {
            acks.push(stream.writer().write(key(number), payload(number)).await.unwrap());
            env.sleep(10 * MILLISECOND).await;
        }
        env.sleep(SECOND / 5).await;
        assert_eq!(cluster.world.count("datagram_enquiry"), 1);
        stall(false);
        try_join_all(acks).await.unwrap();
    });
}

/// How many timers a terminal sets in five seconds in which the store answers none of its writes.
fn timers_while_waiting_for(writes: u64) -> usize {
    let timers = std::cell::Cell::new(0);
    run_with(true, 3, 3, async |cluster| {
        cluster.stream("events", 6).await;
        let (meter, env) = Meter::on(cluster.world.node("terminal").env());
        let stream = cluster.client_on(&env, Settings::default()).await.stream("events").await.unwrap();
        trickle(&cluster, &stream, 0..10).await;
        let stall =
            |stalled| ["log-0", "log-1", "log-2"].map(|it| cluster.world.node(it).disk().stall(stalled));
        stall(true);
        let mut acks = Vec::new();
        for number in 10..10 + writes {
            acks.push(stream.writer().write(key(number), payload(number)).await.unwrap());
            cluster.world.sleep(SECOND / writes as u32).await;
        }
        cluster.world.sleep(2 * SECOND).await;
        let before = meter.timers();
        cluster.world.sleep(5 * SECOND).await;
        timers.set(timers.get().max(meter.timers() - before));
        stall(false);
        try_join_all(acks).await.unwrap();
    });
    timers.get()
}

#[test]
fn a_backlog_of_late_writes_wakes_a_client_no_more_than_a_few_do() {
    let [few, many] = [20, 200].map(timers_while_waiting_for);
    assert!(many < 2 * few && many < 150, "{few} timers for a few, and {many} for many");
}

#[test]
fn writes_that_are_lost_together_are_found_out_together() {
    run_with(true, 3, 3, async |cluster| {
        cluster.stream("events", 1).await;
        let (world, terminal) = (&cluster.world, cluster.world.node("terminal"));
        let stream = cluster.client("terminal").await.stream("events").await.unwrap();
        trickle(&cluster, &stream, 0..10).await;
        cluster.hosts.iter().for_each(|host| world.cut_one_way(&terminal, host));
        let mut acks = Vec::new();
        for number in 10..16 {
            acks.push(stream.writer().write(key(number), payload(number)).await.unwrap());
            world.sleep(10 * MILLISECOND).await;
        }
        world.heal();
        world.env().timeout(SECOND * 3 / 10, try_join_all(acks)).await.expect("they took turns").unwrap();
        require_exactly(&read(&stream).await, 0..16);
    });
}

#[test]
fn a_slow_spell_does_not_keep_a_terminal_waiting_for_a_host_that_is_lost_soon_or_long_after() {
    [SECOND, 60 * SECOND].into_iter().for_each(lose_the_owner_after_a_slow_spell);
}

fn lose_the_owner_after_a_slow_spell(calm: Duration) {
    run_with(true, 3, 3, async |cluster| {
        let container = cluster.stream("events", 1).await.map().await.unwrap().segments[0].container;
        let client = cluster.client("terminal").await;
        let (stream, routes) = (client.stream("events").await.unwrap(), client.routes().await.unwrap());
        trickle(&cluster, &stream, 0..10).await;
        let disks = ["log-0", "log-1", "log-2"];
        let stall = |stalled| disks.map(|name| cluster.world.node(name).disk().stall(stalled));
        stall(true);
        let slow = stream.writer().write(key(10), payload(10)).await.unwrap();
        cluster.world.sleep(4 * SECOND).await;
        stall(false);
        slow.await.unwrap();
        cluster.world.sleep(calm).await;

        let (owner, _) = routes.hosts.iter().find(|(_, containers)| containers.contains(&container)).unwrap();
        cluster.world.node(owner.host()).crash();
        let waits = trickle(&cluster, &stream, 11..12).await;
        assert!(waits[0] < STALL_LIMIT, "{waits:?}");
    });
}

#[test]
fn a_disconnected_terminal_loses_the_answer_that_was_on_its_way_and_sends_again() {
    run_with(true, 3, 3, async |cluster| {
        let (witness, env) = (cluster.stream("events", 1).await, cluster.world.env());
        let node = cluster.world.node("terminal");
        let client = cluster.client_on(&node.env(), Settings::default()).await;
        let stream = client.stream("events").await.unwrap();
        trickle(&cluster, &stream, 0..3).await;

        // Frozen hosts cannot answer, so the datagram is sure to be in flight.
        cluster.hosts.iter().for_each(|host| host.pause());
        cluster.world.keep_copies_from(&node);
        let mut ack = stream.writer().write(key(3), payload(3)).await.unwrap();
        env.sleep(10 * MILLISECOND).await;
        client.disconnect_for(2 * SECOND);
        cluster.hosts.iter().for_each(|host| host.resume());
        assert!(env.timeout(SECOND * 3 / 2, &mut ack).await.is_none());
        require_exactly(&read(&witness).await, 0..4);
        assert_eq!(cluster.world.release_copies(), 1);

        ack.await.unwrap();
        require_exactly(&read(&witness).await, 0..4);
    });
}
