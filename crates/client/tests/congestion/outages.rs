//! What clients send while the store is slow, refuses them, or does not answer.

use anabranch_client::NodeRole;
use anabranch_world::Node;
use futures::future::join_all;

use crate::congestion::terminals::{EVENTS_PER_SECOND, Terminals};
use crate::congestion::{at_10_and_80_hosts, traffic_of};
use crate::events::write;
use crate::rig::{Cluster, run, run_with};
use crate::{MILLISECOND, SECOND};

const TERMINALS: u32 = 100;
const USUAL_PER_SECOND: u64 = (TERMINALS * EVENTS_PER_SECOND) as u64;

at_10_and_80_hosts!(
    an_event_takes_two_messages_and_at_most_three_when_every_write_is_late,
    terminals_that_no_host_can_serve_send_under_two_fifths_of_their_usual_traffic,
    terminals_that_reach_no_host_send_under_two_fifths_of_their_usual_traffic,
    a_silent_owner_is_never_dialled_and_is_sent_ever_less_however_the_other_routes_change,
    calls_wait_for_a_leader_at_their_gateways_and_go_through_at_once_when_there_is_one,
);

async fn terminals_on_every_host(cluster: &Cluster) -> Terminals {
    Terminals::start(cluster, TERMINALS, 3 * cluster.hosts.len() as u32).await
}

fn log_servers(cluster: &Cluster) -> Vec<Node> {
    (0..cluster.hosts.len()).map(|machine| cluster.world.node(&format!("log-{machine}"))).collect()
}

async fn an_event_takes_two_messages_and_at_most_three_when_every_write_is_late(cluster: Cluster) {
    let (terminals, world) = (terminals_on_every_host(&cluster).await, &cluster.world);
    let per_event = async || {
        let (sent, received) = traffic_of(world, &terminals.node, 5).await;
        (sent.messages() + received.messages()) as f64 / (5 * USUAL_PER_SECOND) as f64
    };
    let when_prompt = per_event().await;
    let stall = |is_stalled| log_servers(&cluster).iter().for_each(|server| server.disk().stall(is_stalled));
    let slow_disks = async {
        for _ in 0..50 {
            stall(true);
            world.sleep(295 * MILLISECOND).await;
            stall(false);
            world.sleep(5 * MILLISECOND).await;
        }
    };
    let when_late = async {
        world.sleep(10 * SECOND).await;
        per_event().await
    };
    let when_late = futures::join!(when_late, slow_disks).0;
    println!("{when_prompt:.2} messages for each event, and {when_late:.2} when late");
    assert!(when_prompt < 2.02 && when_late < 3.0, "{when_prompt}, {when_late}");
    terminals.finish().await;
}

/// Gives the share of their usual traffic that they send once the trouble has lasted for 40 s.
async fn require_little_traffic(cluster: &Cluster, terminals: &Terminals) -> f64 {
    cluster.world.sleep(10 * SECOND).await;
    let (sent, _) = traffic_of(&cluster.world, &terminals.node, 10).await;
    let share = sent.messages() as f64 / (10 * USUAL_PER_SECOND) as f64;
    println!("{share:.2} of the usual traffic: {sent:?}");
    // A terminal writes to a new container at once, and meets all 80 only after half a minute.
    cluster.world.sleep(20 * SECOND).await;
    let (sent, _) = traffic_of(&cluster.world, &terminals.node, 10).await;
    let later_share = sent.messages() as f64 / (10 * USUAL_PER_SECOND) as f64;
    println!("and then {later_share:.2}: {sent:?}");
    assert!(share < 1.0 && later_share < 0.4, "{share}, {later_share}");
    later_share
}

async fn terminals_that_no_host_can_serve_send_under_two_fifths_of_their_usual_traffic(
    cluster: Cluster,
) -> f64 {
    let terminals = terminals_on_every_host(&cluster).await;
    log_servers(&cluster).iter().for_each(Node::pause);
    let share = require_little_traffic(&cluster, &terminals).await;
    log_servers(&cluster).iter().for_each(Node::resume);
    let ended = cluster.world.elapsed();
    terminals.finish().await;
    println!("the backlog took {:?}", cluster.world.elapsed() - ended);
    share
}

async fn terminals_that_reach_no_host_send_under_two_fifths_of_their_usual_traffic(cluster: Cluster) -> f64 {
    let (terminals, world) = (terminals_on_every_host(&cluster).await, &cluster.world);
    cluster.hosts.iter().for_each(|host| world.cut(&terminals.node, host));
    let share = require_little_traffic(&cluster, &terminals).await;
    world.heal();
    let healed = world.elapsed();
    let caught_up = terminals.finish().await.into_iter().map(|(at, wait)| at + wait).max().unwrap() - healed;
    println!("the backlog took {caught_up:?}");
    assert!(share < 1.0 / 3.0, "{share}");
    assert!(caught_up < 12 * SECOND, "the backlog cleared slowly: {caught_up:?}");
    share
}

/// Only the controllers and the log servers hear it, so it keeps its container.
async fn a_silent_owner_is_never_dialled_and_is_sent_ever_less_however_the_other_routes_change(
    cluster: Cluster,
) -> f64 {
    cluster.leave_load_on_sick_hosts().await;
    let (terminals, admin) = (terminals_on_every_host(&cluster).await, cluster.client("admin").await);
    let (world, owner) = (&cluster.world, &cluster.hosts[5]);
    cluster
        .hosts
        .iter()
        .chain([&terminals.node])
        .filter(|it| *it != owner)
        .for_each(|it| world.cut(it, owner));
    let changes = async {
        for host in &cluster.hosts[6..10] {
            world.sleep(4 * SECOND).await;
            admin.drain_node(NodeRole::Host, host.name(), |_| {}).await.unwrap();
        }
    };
    let to_owner = || ["datagram_unanswered", "datagram_enquiry", "datagram_probe"].map(|it| world.count(it));
    let share_in_20_s = async || {
        let before: u64 = to_owner().iter().sum();
        world.sleep(20 * SECOND).await;
        let usual = 20 * USUAL_PER_SECOND / cluster.hosts.len() as u64;
        (to_owner().iter().sum::<u64>() - before) as f64 / usual as f64
    };
    let shares = async { (share_in_20_s().await, share_in_20_s().await) };
    let ((at_first, later), (sent, _), ()) =
        futures::join!(shares, traffic_of(world, &terminals.node, 40), changes);
    let bypasses = world.count("gateway_bypassed");
    println!(
        "the owner got {at_first:.2} and {later:.2} of its usual datagrams, and {bypasses} bypasses; {sent:?}"
    );
    assert!(terminals.owners(&cluster).await.contains(owner));
    // Each terminal has to find the silence out once, with a write and up to three enquiries.
    assert!(at_first < 4.0 && later < 1.5 && bypasses == 0, "{at_first}, {later}, {bypasses}");
    assert!(sent.messages() < 40 * USUAL_PER_SECOND * 5 / 4, "{sent:?}");
    world.heal();
    terminals.finish().await;
    (at_first + later) / 2.0
}

async fn calls_wait_for_a_leader_at_their_gateways_and_go_through_at_once_when_there_is_one(
    cluster: Cluster,
) -> f64 {
    const CALLERS: u64 = 200;
    let world = &cluster.world;
    let clients = join_all((0..CALLERS).map(|_| cluster.client("callers"))).await;
    (0..3).for_each(|machine| world.node(&format!("controller-{machine}")).crash());
    world.sleep(SECOND / 10).await;
    let calls = join_all(clients.iter().map(async |client| client.begin(60 * SECOND).await.unwrap()));
    let outage = async {
        world.sleep(5 * SECOND).await;
        let (sent, _) = traffic_of(world, &world.node("callers"), 10).await;
        cluster.start_controller(0);
        while world.next_count().await.1 != "controller_took_over" {}
        (sent, world.elapsed())
    };
    let (sent, elected_at) = futures::join!(outage, calls).0;
    let (each_per_s, took) = (sent.messages() as f64 / (10 * CALLERS) as f64, world.elapsed() - elected_at);
    println!("{each_per_s:.2} messages a second from each caller, and all were answered within {took:?}");
    assert!(each_per_s < 4.0 && took < 200 * MILLISECOND, "{each_per_s}, {took:?}");
    each_per_s
}

#[test]
fn a_container_that_refuses_gets_at_most_13_probes_in_the_first_second_and_then_two_a_second() {
    run(2, async |cluster| {
        let (stream, world) = (cluster.stream("events", 1).await, &cluster.world);
        write(&stream, 0..1).await;
        log_servers(&cluster).iter().for_each(Node::pause);
        let failures_in = async |span| {
            let before = world.count("client_append_failed");
            world.sleep(span).await;
            world.count("client_append_failed") - before
        };
        let outage = async {
            while world.next_count().await.1 != "client_append_failed" {}
            let probes = (failures_in(SECOND).await, failures_in(10 * SECOND).await);
            log_servers(&cluster).iter().for_each(Node::resume);
            probes
        };
        let (at_first, later) = futures::join!(outage, write(&stream, 1..2)).0;
        assert!((1..=13).contains(&at_first) && (1..=20).contains(&later), "{at_first}, {later}");
    });
}

fn require_under(limit: f64, hosts: usize, scenario: impl AsyncFn(Cluster) -> f64) {
    run_with(true, hosts, 1, async |cluster| {
        let traffic = scenario(cluster).await;
        assert!(traffic < limit, "more traffic than the aim: {traffic}");
    });
}

#[test]
fn a_silent_owner_among_80_hosts_is_sent_less_than_usual() {
    require_under(
        1.0,
        80,
        a_silent_owner_is_never_dialled_and_is_sent_ever_less_however_the_other_routes_change,
    );
}

#[test]
fn terminals_that_none_of_80_hosts_can_serve_send_under_a_third_of_their_usual_traffic() {
    require_under(
        1.0 / 3.0,
        80,
        terminals_that_no_host_can_serve_send_under_two_fifths_of_their_usual_traffic,
    );
}

#[test]
fn a_call_that_waits_for_a_leader_costs_under_three_messages_a_second() {
    require_under(
        3.0,
        10,
        calls_wait_for_a_leader_at_their_gateways_and_go_through_at_once_when_there_is_one,
    );
}
