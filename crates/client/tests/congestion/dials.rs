//! A connection costs a handshake and seven packets or more, so trouble must not have clients open many.

use anabranch_client::Client;
use anabranch_world::Impairment;
use futures::future::join_all;

use crate::congestion::terminals::Terminals;
use crate::congestion::traffic_of;
use crate::rig::run_with;
use crate::{MILLISECOND, SECOND};

/// Each host says that it is cut off, and sends its clients on to the next.
#[test]
fn terminals_dial_less_than_once_a_second_while_every_host_is_cut_off() {
    const TERMINALS: u32 = 50;
    run_with(false, 10, 1, async |cluster| {
        let (terminals, world) = (Terminals::start(&cluster, TERMINALS, 30).await, &cluster.world);
        cluster.hosts.iter().for_each(|host| cluster.isolate(host));
        let (sent, _) = traffic_of(world, &terminals.node, 30).await;
        let each = sent.dials / u64::from(TERMINALS);
        assert!((6..30).contains(&each), "{each} dials from each");
        world.heal();
        terminals.finish().await;
    });
}

/// About one in ten has that host for its gateway, and does close that connection.
#[test]
fn a_worker_keeps_its_connection_to_a_host_that_leaves_the_routes_and_returns() {
    const WORKERS: u64 = 20;
    run_with(true, 10, 1, async |cluster| {
        let (world, slow) = (&cluster.world, &cluster.hosts[5]);
        cluster.stream("wide", 10).await;
        let clients = join_all((0..WORKERS).map(|_| cluster.client("workers"))).await;
        let commit = async |client: &Client| {
            let (stream, mut transaction) =
                (client.stream("wide").await.unwrap(), client.begin(60 * SECOND).await.unwrap());
            for key in 0_u32..200 {
                transaction.write(&stream, key.to_le_bytes(), "12.50").await.unwrap();
            }
            transaction.commit().await.unwrap();
        };
        let until_routes_have = async |hosts| {
            for client in &clients {
                cluster.until(async || client.routes().await.unwrap().hosts.len() == hosts).await;
            }
        };
        join_all(clients.iter().map(commit)).await;
        let late = Impairment { delay: 60 * MILLISECOND, ..Impairment::default() };
        cluster.hosts.iter().filter(|it| *it != slow).for_each(|other| world.impair(other, slow, late));
        until_routes_have(9).await;
        world.heal();
        until_routes_have(10).await;
        world.sleep(SECOND).await;
        let before = world.node("workers").sent().dials;
        join_all(clients.iter().map(commit)).await;
        let dials = world.node("workers").sent().dials - before;
        assert!(dials < WORKERS / 2, "{dials}");
    });
}
