//! How a host checks its links, and what it answers once it has lost them. A client has other ways to leave such a host,
//! which would hide its answers, so these tests call it themselves.

use anabranch_model::{CallerId, Error, Event, Segment, Sequence, WriterId};
use anabranch_wire::calls::events::{Append, Outcome, Sequenced, Source, Write};
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::Node;

use crate::SECOND;
use crate::rig::{Cluster, PORT, run_with};

/// Gives the only segment of a new stream, and its owner.
async fn new_segment(cluster: &Cluster) -> (Segment, Node) {
    let segment = cluster.stream("events", 1).await.map().await.unwrap().segments[0];
    cluster.world.sleep(5 * SECOND).await;
    let routes = cluster.client("admin").await.routes().await.unwrap();
    let (owner, _) = routes.hosts.iter().find(|(_, all)| all.contains(&segment.container)).unwrap();
    (segment, cluster.world.node(owner.host()))
}

async fn append_at(cluster: &Cluster, host: &Node, segment: Segment) -> Outcome {
    let (env, none, one) = (cluster.world.env(), Sequence(0), Sequence(1));
    let stamp = env.wall_clock();
    let event = Event::encode(&mut Default::default(), b"key", b"", stamp).unwrap().encoded().clone();
    let source = Source::Writer(Sequenced {
        writer: WriterId::Anonymous([1; 16]),
        opening: None,
        previous: none,
        first: one,
        last: one,
        acknowledged: none,
        oldest_stamp: stamp,
        newest_stamp: stamp,
    });
    let (bytes, caller) = (event.len() as u32, CallerId::default());
    let appends = vec![Append { container: segment.container, segment: segment.id, bytes, source, caller }];
    let write = Write { no_relay: false, from_relay: false, max_defer_ms: 0, appends };
    let peer = Peer::new(&env, host.address(PORT), PeerSettings { cluster: None, rpc_timeout: 5 * SECOND });
    peer.call_with(&write, &[event]).await.unwrap().0.outcomes.remove(0)
}

#[test]
fn a_gateway_that_is_cut_off_says_so_and_does_not_blame_the_owner() {
    run_with(true, 5, 2, async |cluster| {
        let (segment, owner) = new_segment(&cluster).await;
        let gateway = cluster.hosts.iter().find(|host| **host != owner).unwrap();
        cluster.isolate(gateway);
        cluster.world.sleep(10 * SECOND).await;
        assert_eq!(append_at(&cluster, gateway, segment).await, Outcome::Failed(Error::CutOff));
    });
}

/// Its log gives up after 1.2 s. An owner that wrote nothing would take 2 s to find that it is cut off.
#[test]
fn an_owner_that_is_cut_off_does_not_hold_a_streams_first_append() {
    run_with(true, 5, 2, async |cluster| {
        let (segment, owner) = new_segment(&cluster).await;
        cluster.isolate(&owner);
        let sent = cluster.world.elapsed();
        let outcome = cluster.world.env().timeout(10 * SECOND, append_at(&cluster, &owner, segment)).await;
        let took = cluster.world.elapsed() - sent;
        println!("{outcome:?} after {took:?}");
        assert!(matches!(outcome, Some(Outcome::Failed(_))) && took < 3 * SECOND / 2);
    });
}

/// A host checks at most ten links a second, so on average each is dialled no more often.
#[test]
fn hosts_do_not_all_check_their_links_to_the_same_host_at_once() {
    const HOSTS: usize = 40;
    run_with(true, HOSTS, 1, async |cluster| {
        let dials = || cluster.hosts.iter().map(|host| host.received().dials);
        cluster.world.sleep(SECOND).await;
        let before = Vec::from_iter(dials());
        cluster.world.sleep(SECOND).await;
        let since = Vec::from_iter(dials().zip(before).map(|(now, before)| now - before));
        println!("{since:?}");
        assert!(since.iter().sum::<u64>() > HOSTS as u64 && since.iter().all(|it| *it < HOSTS as u64 / 2));
    });
}
