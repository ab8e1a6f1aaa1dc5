//! Clients whose only seed is a load balancer, with or without a way to the hosts' own addresses.

use anabranch_client::{Client, Settings};
use anabranch_world::Node;
use futures::future::select;

use crate::events::{read, require_exactly, write};
use crate::rig::{Cluster, PORT, run_on};
use crate::{MILLISECOND, SECOND};

/// It passes its connections to the hosts in turn, from the first.
async fn start_balancer(cluster: &Cluster) -> Node {
    let balancer = cluster.world.node("balancer");
    let (hosts, address) =
        (Vec::from_iter(cluster.hosts.iter().map(|it| it.address(PORT))), balancer.address(PORT));
    balancer.start(|env| async move {
        let mut listener = env.listen(&address).await.unwrap();
        for host in hosts.iter().cycle() {
            let mut near = listener.accept().await.unwrap();
            let Ok(mut far) = env.connect(host).await else { continue };
            let pipe = async move {
                let up = Box::pin(tokio::io::copy(&mut near.reader, &mut far.writer));
                select(up, Box::pin(tokio::io::copy(&mut far.reader, &mut near.writer))).await;
            };
            env.spawn(pipe).detach();
        }
    });
    cluster.world.sleep(MILLISECOND).await;
    balancer
}

async fn connect(shop: &Node, balancer: &Node) -> Client {
    Client::connect_with(&shop.env(), &[balancer.address(PORT)], Settings::default()).await.unwrap()
}

fn hidden_from_hosts(cluster: &Cluster) -> Node {
    let shop = cluster.world.node("shop");
    cluster.hosts.iter().for_each(|host| cluster.world.cut(&shop, host));
    shop
}

#[test]
fn a_client_that_reaches_only_a_balancer_writes_and_reads_at_once() {
    run_on(8, 2, async |cluster| {
        cluster.stream("events", 8).await;
        let (shop, balancer) = (hidden_from_hosts(&cluster), start_balancer(&cluster).await);
        let began = cluster.world.elapsed();
        let stream = connect(&shop, &balancer).await.stream("events").await.unwrap();
        write(&stream, 0..50_000).await;
        require_exactly(&read(&stream).await, 0..50_000);
        assert!(cluster.world.elapsed() - began < SECOND, "{:?}", cluster.world.elapsed() - began);
    });
}

#[test]
fn a_terminal_behind_a_balancer_dials_no_host_after_its_start() {
    run_on(8, 1, async |cluster| {
        cluster.stream("events", 8).await;
        let (shop, balancer) = (hidden_from_hosts(&cluster), start_balancer(&cluster).await);
        let stream = connect(&shop, &balancer).await.stream("events").await.unwrap();
        cluster.world.sleep(5 * SECOND).await;
        let dials = shop.sent().dials;
        for number in 0..100 {
            write(&stream, number..number + 1).await;
            cluster.world.sleep(SECOND).await;
        }
        assert_eq!(shop.sent().dials, dials);
    });
}

#[test]
fn a_client_behind_a_balancer_goes_on_through_another_host_when_its_own_fails() {
    let faults: [fn(&Cluster); 3] =
        [|it| it.hosts[0].crash(), |it| it.hosts[0].pause(), |it| it.isolate(&it.hosts[0])];
    for (which, fault) in faults.into_iter().enumerate() {
        run_on(8, 2, async |cluster| {
            cluster.stream("events", 8).await;
            let (shop, balancer) = (hidden_from_hosts(&cluster), start_balancer(&cluster).await);
            let stream = connect(&shop, &balancer).await.stream("events").await.unwrap();
            write(&stream, 0..20).await;
            fault(&cluster);
            let began = cluster.world.elapsed();
            write(&stream, 20..40).await;
            let took = cluster.world.elapsed() - began;
            println!("fault {which}: {took:.2?}");
            assert!(took < 3 * SECOND, "fault {which}: {took:?}");
            require_exactly(&read(&stream).await, 0..40);
        });
    }
}

#[test]
fn a_client_that_reaches_the_hosts_leaves_the_balancer_before_its_first_call() {
    run_on(3, 2, async |cluster| {
        cluster.stream("events", 3).await;
        let balancer = start_balancer(&cluster).await;
        let client = connect(&cluster.world.node("shop"), &balancer).await;
        balancer.pause();
        let work = async { write(&client.stream("events").await.unwrap(), 0..20).await };
        cluster.world.env().timeout(SECOND / 10, work).await.expect("it waited for the balancer");
    });
}

#[test]
fn a_client_that_met_no_host_at_its_start_finds_one_as_soon_as_its_seed_is_lost() {
    run_on(3, 2, async |cluster| {
        cluster.stream("events", 3).await;
        let (shop, balancer) = (hidden_from_hosts(&cluster), start_balancer(&cluster).await);
        let stream = connect(&shop, &balancer).await.stream("events").await.unwrap();
        cluster.world.sleep(10 * SECOND).await;
        cluster.world.heal();
        balancer.crash();
        cluster.world.env().timeout(SECOND / 2, write(&stream, 0..20)).await.expect("it kept to its seed");
    });
}
