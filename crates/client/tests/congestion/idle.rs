//! A wait that is expected costs almost nothing.

use anabranch_client::{ReadOptions, WorkerOptions};

use crate::SECOND;
use crate::congestion::{at_10_and_80_hosts, traffic_of};
use crate::events::write;
use crate::rig::{Cluster, run_with};

at_10_and_80_hosts!(
    an_idle_terminal_costs_nothing_and_an_idle_worker_three_messages_a_second,
    an_idle_reader_of_every_host_asks_less_than_once_in_two_seconds,
);

async fn an_idle_terminal_costs_nothing_and_an_idle_worker_three_messages_a_second(cluster: Cluster) {
    const WORKERS: u64 = 20;
    let world = &cluster.world;
    cluster.stream("quiet", WORKERS as u32).await;
    cluster.stream("other", 20).await;
    let terminal = cluster.client("terminal").await.stream("other").await.unwrap();
    write(&terminal, 0..100).await;
    for index in 0..WORKERS {
        let options = WorkerOptions { name: Some(format!("worker-{index}")), ..WorkerOptions::default() };
        let source = cluster.client("workers").await.stream("quiet").await.unwrap();
        let mut worker = source.worker("stage", options).await.unwrap();
        world.node("workers").env().spawn(async move { worker.next_batch().await.unwrap() }).detach();
    }
    world.sleep(20 * SECOND).await;
    let nodes = ["terminal", "workers"].map(|name| world.node(name));
    let (terminal, (sent, received)) =
        futures::join!(traffic_of(world, &nodes[0], 20), traffic_of(world, &nodes[1], 20));
    let each_per_s = (sent.messages() + received.messages()) as f64 / (20 * WORKERS) as f64;
    println!("{each_per_s:.2} messages a second for each worker");
    assert!(each_per_s <= 3.0, "{sent:?}, {received:?}");
    assert_eq!(terminal, Default::default());
}

async fn an_idle_reader_of_every_host_asks_less_than_once_in_two_seconds(cluster: Cluster) {
    let (world, hosts) = (&cluster.world, cluster.hosts.len() as u64);
    cluster.stream("quiet", 3 * hosts as u32).await;
    let stream = cluster.client("reader").await.stream("quiet").await.unwrap();
    let _reader = stream.reader(ReadOptions::default()).await.unwrap();
    world.sleep(20 * SECOND).await;
    let (sent, received) = traffic_of(world, &world.node("reader"), 20).await;
    println!("in 20 s it sent {} messages, and was sent {}", sent.messages(), received.messages());
    // Each host sends a heartbeat every two seconds.
    assert!(sent.messages() < 10 && received.messages() < 11 * hosts + 10, "{sent:?}, {received:?}");
}

#[test]
fn a_quiet_reader_notices_within_five_seconds_that_its_own_link_to_the_owner_is_lost() {
    run_with(true, 3, 3, async |cluster| {
        let (source, world) = (cluster.stream("quiet", 1).await, &cluster.world);
        let client = cluster.client("reader").await;
        let stream = client.stream("quiet").await.unwrap();
        let mut reader = stream.reader(ReadOptions::default()).await.unwrap();
        world.sleep(20 * SECOND).await;
        let (container, routes) =
            (stream.map().await.unwrap().segments[0].container, client.routes().await.unwrap());
        let (owner, _) = routes.hosts.iter().find(|(_, owned)| owned.contains(&container)).unwrap();
        world.cut(&world.node("reader"), &world.node(owner.host()));
        let cut_at = world.elapsed();
        write(&source, 0..1).await;
        reader.next_event().await.unwrap().unwrap();
        assert!(world.elapsed() - cut_at < 5 * SECOND, "{:?}", world.elapsed() - cut_at);
    });
}
