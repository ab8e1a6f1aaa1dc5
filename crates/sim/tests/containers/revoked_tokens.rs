//! A revocation must reach a host by any path that still works.

use anabranch_client::{Client, Grant, Principal, Right};
use anabranch_sim::Credential;
use anabranch_sim::pipeline::Tuning;
use anabranch_wire::calls::control::OpenStream;
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::World;

use crate::rig::{Rig, SECOND};

/// A token is revoked, and a minute later its holder calls the host that it has called before.
fn is_honoured(is_cut_from_registry: bool) -> bool {
    World::run(0, async |world| {
        world.set_shield(Credential::node());
        let rig = Rig::start(&world, Tuning::default(), 1).await;
        let grants = vec![Grant { right: Right::Admin, prefix: "payments".into() }];
        let principal = Principal { client: "thief".parse().unwrap(), grants };
        let token = rig.client.create_token(principal).await.unwrap();
        let env = world.env().with_shield(Some(Credential::bearer(&token)));
        let addresses = rig.deployment.host_addresses();
        let host = Peer::new(&env, addresses[0].clone(), PeerSettings { cluster: None, patience: SECOND });
        let request = OpenStream { name: "payments".parse().unwrap() };
        host.call(&request).await.unwrap();

        let administrator =
            Client::connect_with(&world.env(), &addresses[1..], Default::default()).await.unwrap();
        if is_cut_from_registry {
            world.cut(&rig.deployment.hosts()[0].node, &world.node("registry"));
        }
        rig.deployment.finish("the revocation", administrator.revoke_token(token.hash().id())).await;
        world.sleep(60 * SECOND).await;
        host.call(&request).await.is_ok()
    })
}

#[test]
fn control_a_revoked_token_stops_working() {
    assert!(!is_honoured(false));
}

#[test]
#[should_panic(expected = "a revoked token was honoured")] // Known bug 58
fn a_revoked_token_stops_working_at_a_host_that_cannot_reach_the_registry() {
    assert!(!is_honoured(true), "a revoked token was honoured");
}
