//! An operator names nodes as gone for good, so that an upgrade can be finalised without them.

use anabranch_registry::Location;
use anabranch_sim::pipeline::Tuning;
use anabranch_wire::calls::releases::ServerRole;
use anabranch_world::World;

use crate::rig::{Rig, SECOND};

#[test]
fn a_node_is_not_forgotten_while_it_runs() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 3).await;
        world.sleep(5 * SECOND).await;
        let connect = || Location::Embedded(world.node("registry").address(7400)).connect(&world.env());
        for (role, name) in [
            (ServerRole::LogServer, "log-0"),
            (ServerRole::Host, "host-0"),
            (ServerRole::Controller, "controller-0"),
        ] {
            let (process, operator) = (rig.deployment.cluster.process(name), connect());
            connect().for_node(role, &process.name()).find_cluster().await.unwrap();
            let is_forgotten = async || {
                operator.forget_for_finalising(&[process.name()]).await.unwrap();
                operator.builds().await.unwrap().1.iter().all(|it| it.name != process.name())
            };
            assert!(!is_forgotten().await, "{name} was forgotten while it ran");
            process.crash();
            assert!(is_forgotten().await);
        }
    });
}
