//! A revocation must reach a host by any path that still works.

use anabranch_client::{Client, Grant, Principal, Right};
use anabranch_sim::Credential;
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;

use crate::rig::{Rig, SECOND};

/// A terminal's token is revoked, and a minute later it writes again.
fn is_acknowledged(is_cut_from_registry: bool) -> bool {
    World::run(0, async |world| {
        world.set_shield(Credential::node());
        let rig = Rig::start(&world, Tuning::default(), 1).await;
        let grants = vec![Grant { right: Right::Write, prefix: "payments".into() }];
        let principal = Principal { client: "till".parse().unwrap(), grants };
        let token = rig.client.create_token(principal).await.unwrap();
        let env = world.env().with_shield(Some(Credential::bearer(&token)));
        let addresses = rig.deployment.host_addresses();
        let terminal = Client::connect_with(&env, &addresses[..1], Default::default()).await.unwrap();
        let mut writer = terminal.stream("payments").await.unwrap().writer();
        let mut write = async || writer.write("card", "payment").await?.await;
        rig.deployment.finish("the first write", write()).await;

        let administrator =
            Client::connect_with(&world.env(), &addresses[1..], Default::default()).await.unwrap();
        if is_cut_from_registry {
            world.cut(&rig.deployment.hosts()[0].node, &world.node("registry"));
        }
        rig.deployment.finish("the revocation", administrator.revoke_token(token.hash().id())).await;
        world.sleep(60 * SECOND).await;
        world.env().timeout(60 * SECOND, write()).await == Some(Ok(()))
    })
}

#[test]
fn control_a_revoked_token_stops_working() {
    assert!(!is_acknowledged(false));
}

#[test]
#[should_panic(expected = "a revoked token's write was acknowledged")] // Known bug 58
fn a_revoked_token_stops_working_at_a_host_that_cannot_reach_the_registry() {
    assert!(!is_acknowledged(true), "a revoked token's write was acknowledged");
}
