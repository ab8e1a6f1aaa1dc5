//! A client cannot tell the original's hosts from the copy's, so it must never hear of them.

use super::*;

/// Two of the copy's three hosts never start, so its registry and its placement keep the original's addresses for them.
#[test]
fn a_copys_routes_never_name_a_host_of_the_original() {
    for seed in 0..3 {
        World::run(seed, async |world| {
            let rig = original(&world).await;
            let copy = Copy::start_registry(&rig, snapshots(&rig));
            let own = copy.start_host(copy.start_own_storage());
            let controllers = &rig.deployment.controllers;
            controllers.iter().for_each(|it| world.cut(&it.node, &world.node("copy-controller-0")));
            copy.start_log_servers_and_controller().await;

            let settings = PeerSettings { cluster: None, rpc_timeout: SECOND };
            let host = Peer::new(&world.env(), own.clone(), settings);
            let containers = rig.containers().await.len();
            let until_all_are_served = async {
                loop {
                    if let Ok(routes) = host.call(&GetRoutes).await {
                        assert!(routes.hosts.iter().all(|(address, _)| *address == own), "{routes:?}");
                        if routes.hosts[0].1.len() == containers {
                            return Ok(());
                        }
                    }
                    world.sleep(SECOND / 500).await;
                }
            };
            rig.deployment.finish("the copy's takeovers", until_all_are_served).await;
        });
    }
}
