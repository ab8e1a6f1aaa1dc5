//! What a machine's limits on packets and descriptors do to its nodes.

use std::time::Duration;

use anabranch_platform::DatagramRole;
use anabranch_world::{Node, World};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const SECOND: Duration = Duration::from_secs(1);

/// Sends `to` this many datagrams in each millisecond, until `from` crashes.
fn flood(from: &Node, to: &Node, each_ms: usize) {
    let address = to.address(9);
    from.start(|env| async move {
        let target = env.resolve(&address).await.unwrap();
        let socket = env.open_datagram_socket(DatagramRole::Calling(target)).unwrap();
        loop {
            (0..each_ms).for_each(|_| socket.send(target, b"x"));
            env.sleep(SECOND / 1000).await;
        }
    });
}

#[test]
fn a_machine_drops_what_is_over_its_rate() {
    World::run(0, |world| async move {
        let (a, b) = (world.node("a"), world.node("b"));
        world.machine("m").add(&b).limit_packets(1000);
        flood(&a, &b, 3);
        world.sleep(10 * SECOND - SECOND / 2000).await;
        assert_eq!((a.sent(), b.received().datagrams), (b.received(), 30_000));
        assert!((19_850..=19_950).contains(&b.received().dropped), "{:?}", b.received());
    });
}

#[test]
fn a_flood_of_one_node_delays_its_neighbours_connections_and_loses_none_of_their_bytes() {
    World::run(0, |world| async move {
        let [caller, server, neighbour, crowd] = ["a", "b", "c", "d"].map(|name| world.node(name));
        world.machine("m").add(&server).add(&neighbour).limit_packets(1000);
        let mut listener = server.env().listen(&server.address(0)).await.unwrap();
        let mut near = caller.env().connect(&listener.address()).await.unwrap();
        let mut far = listener.accept().await.unwrap();
        let sent = Vec::from_iter((0..=250).cycle().take(144_800));
        let mut received = vec![0; sent.len()];

        near.writer.write_all(&sent).await.unwrap();
        far.reader.read_exact(&mut received).await.unwrap();
        assert!((100..120).contains(&world.elapsed().as_millis()), "100 packets took {:?}", world.elapsed());

        flood(&crowd, &neighbour, 10);
        world.sleep(SECOND).await;
        near.writer.write_all(&sent).await.unwrap();
        drop(near);
        received.clear();
        assert!(world.env().timeout(3 * SECOND, far.reader.read_to_end(&mut received)).await.is_none());
        crowd.crash();
        far.reader.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, sent);
    });
}

#[test]
fn packets_among_a_machines_own_nodes_are_free() {
    World::run(0, |world| async move {
        let (a, b) = (world.node("a"), world.node("b"));
        world.machine("m").add(&a).add(&b).limit_packets(10);
        flood(&a, &b, 1);
        world.sleep(SECOND - SECOND / 2000).await;
        assert_eq!((b.received().datagrams, b.received().dropped), (1000, 0));
    });
}

#[test]
fn a_process_without_descriptors_neither_accepts_nor_dials_until_it_closes_one() {
    World::run(0, |world| async move {
        let (caller, server) = (world.node("a").env(), world.node("b"));
        world.machine("m").add(&server).limit_descriptors(2);
        let mut listener = server.env().listen(&server.address(0)).await.unwrap();
        let address = listener.address();
        let _calls = [caller.connect(&address).await.unwrap(), caller.connect(&address).await.unwrap()];
        let first = listener.accept().await.unwrap();
        assert!(listener.accept().await.is_err());
        assert!(server.env().connect(&address).await.is_err());
        drop(first);
        assert!(listener.accept().await.is_ok());
    });
}

#[test]
fn a_named_stream_of_chance_depends_only_on_the_seed_and_the_name() {
    let draw = |seed, name, earlier_draws| {
        World::run(seed, |world| async move {
            (0..earlier_draws).for_each(|_| _ = world.env().random());
            world.rng_for(name).u64(..)
        })
    };
    assert_eq!(draw(1, "faults", 0), draw(1, "faults", 5));
    assert_ne!(draw(1, "faults", 0), draw(2, "faults", 0));
    assert_ne!(draw(1, "faults", 0), draw(1, "copies", 0));
}
