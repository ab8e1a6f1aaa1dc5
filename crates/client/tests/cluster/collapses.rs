//! Overload must end with its cause. Each of these once went on, kept up by the clients' own retries.

use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{Settings, Stream};
use anabranch_platform::Task;
use futures::future::join_all;

use crate::cluster::meter::Meter;
use crate::events::{key, payload, write};
use crate::rig::{Cluster, run_with};
use crate::{MILLISECOND, SECOND};

const HOSTS: usize = 10;
const EVENTS_PER_SECOND: u32 = 7;

/// Terminals that share a machine, and have found that datagrams work.
async fn terminals(cluster: &Cluster, count: usize) -> (Arc<Meter>, Vec<Stream>) {
    cluster.stream("events", 2 * HOSTS as u32).await;
    let (meter, env) = Meter::on(cluster.world.node("terminals").env());
    let streams = (0..count).map(async |_| {
        let stream = cluster.client_on(&env, Settings::default()).await.stream("events").await.unwrap();
        write(&stream, 0..100).await;
        stream
    });
    (meter, join_all(streams).await)
}

/// Has each write for so long without waiting for answers. Each task gives an event's wait.
async fn offer(cluster: &Cluster, streams: &[Stream], seconds: u32) -> Vec<Task<Duration>> {
    let (env, mut rng, mut waits) = (cluster.world.env(), cluster.world.rng(), Vec::new());
    for stream in streams.iter().cycle().take(streams.len() * (seconds * EVENTS_PER_SECOND) as usize) {
        let (clock, sent, number) = (env.clone(), env.now(), rng.u64(..));
        let ack = stream.writer().write(key(number), payload(number)).await.unwrap();
        waits.push(env.spawn(async move { ack.await.map(|()| clock.now() - sent).unwrap() }));
        env.sleep(SECOND / EVENTS_PER_SECOND / streams.len() as u32).await;
    }
    waits
}

async fn longest(waits: Vec<Task<Duration>>) -> Duration {
    join_all(waits).await.into_iter().max().unwrap()
}

fn stall_disks(cluster: &Cluster, is_stalled: bool) {
    (0..HOSTS).for_each(|machine| cluster.world.node(&format!("log-{machine}")).disk().stall(is_stalled));
}

/// The link has room for the events as datagrams, and not by connections.
#[test]
fn a_machine_whose_network_was_starved_for_a_while_catches_up() {
    run_with(true, HOSTS, 3, async |cluster| {
        let ((meter, streams), env) = (terminals(&cluster, 20).await, cluster.world.env());
        let usual_packets = 20 * EVENTS_PER_SECOND;
        meter.limit_packets(usual_packets / 2, env.now());
        let mut behind = offer(&cluster, &streams, 4).await;
        meter.limit_packets(usual_packets * 2, env.now());
        behind.extend(offer(&cluster, &streams, 15).await);
        let afterwards = longest(offer(&cluster, &streams, 3).await).await;
        let behind = longest(behind).await;
        println!("{behind:.1?}, then {afterwards:.1?}; {} connections", meter.connections());
        assert!(behind > SECOND && afterwards < 100 * MILLISECOND, "{behind:?}, {afterwards:?}");
    });
}

#[test]
fn writes_that_a_slow_store_holds_are_not_sent_again_and_cost_few_packets() {
    run_with(true, HOSTS, 2, async |cluster| {
        let (meter, streams) = terminals(&cluster, 5).await;
        let before = (meter.datagrams(), meter.received_bytes(), meter.connections());
        stall_disks(&cluster, true);
        let waits = offer(&cluster, &streams, 20).await;
        let (events, sent) = (waits.len(), meter.datagrams() - before.0);
        assert_eq!(meter.received_bytes(), before.1);
        stall_disks(&cluster, false);
        longest(waits).await;
        // The servers may move a container as the disks recover, and its writes must then go to the new owner.
        let moved = cluster.world.count("append_awaited_takeover") as usize;
        let afterwards = meter.datagrams() - before.0 - sent - moved;
        println!("{events} events took {sent} datagrams, and {afterwards} more at the end");
        assert!(sent < events * 7 / 4 && afterwards < events / 10, "{events}, {sent}, {afterwards}");
        assert!(meter.received_bytes() == before.1 || cluster.world.count("container_moved") > 0);
        assert_eq!(meter.connections(), before.2);
    });
}

/// Whether or not the terminal goes on writing.
#[test]
fn answers_that_are_lost_when_a_slow_store_catches_up_are_soon_made_good() {
    for goes_on_for_s in [5, 0] {
        run_with(true, HOSTS, 2, async |cluster| {
            let ((meter, streams), world) = (terminals(&cluster, 1).await, &cluster.world);
            stall_disks(&cluster, true);
            let waits = offer(&cluster, &streams, 20).await;
            meter.lose_answers(waits.len() / 5);
            stall_disks(&cluster, false);
            let ended = world.elapsed();
            let caught_up = async {
                longest(waits).await;
                world.elapsed() - ended
            };
            let took = futures::join!(caught_up, offer(&cluster, &streams, goes_on_for_s)).0;
            println!("{took:.1?}");
            assert!(took < 3 * SECOND, "{took:?}");
        });
    }
}
