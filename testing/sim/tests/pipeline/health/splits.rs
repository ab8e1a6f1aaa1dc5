//! The controllers and hosts split into two sides, and clients still reach both.

use anabranch_model::{Error, Offset, TxnId};
use anabranch_wire::calls::control::GetOutcome;
use anabranch_wire::calls::events::Subscribe;
use anabranch_wire::rpc::{Peer, PeerSettings};
use futures::StreamExt;

use super::trial::at_seeds;
use crate::rig::SECOND;

#[test]
fn hosts_on_the_side_that_lost_tell_readers_and_the_controllers_callers_that_they_are_cut_off() {
    at_seeds(1, async |trial| {
        let (world, leader) = (&trial.world, trial.rig.leader().await.node.clone());
        let (hosts, segment) = (trial.all("host"), trial.rig.segments().await[0]);
        let (own, others) = hosts.split_at(hosts.len() / 2);
        let standbys = trial.all("controller").into_iter().filter(|it| *it != leader);
        for node in standbys.chain(others.iter().cloned()) {
            own.iter().chain([&leader]).for_each(|it| world.cut(&node, it));
        }
        world.sleep(5 * SECOND).await;

        let read = Subscribe {
            no_relay: true,
            container: segment.container,
            segment: segment.id,
            range: segment.range,
            from: Offset(0),
            until: None,
            linger_ms: 0,
            ticks: None,
            preview: false,
        };
        for host in if trial.rig.leader().await.node == leader { others } else { own } {
            let settings = PeerSettings { cluster: None, rpc_timeout: 60 * SECOND };
            let peer = Peer::new(&world.env(), host.address(7400), settings);
            assert_eq!(peer.subscribe(&read, 1).next().await.unwrap().err(), Some(Error::CutOff));
            assert_eq!(peer.call(&GetOutcome { txn: TxnId::default() }).await, Err(Error::CutOff));
        }
    });
}
