//! What a client does about one error or one late reply. Its hosts are stubs, so no other way out hides the rule.

use anabranch_wire::calls::events::EventsCall;
use anabranch_wire::routes::FailoverHints;
use anabranch_wire::rpc::Server;
use anabranch_world::World;

use super::*;
use crate::testing::SECOND;

const CLUSTER: ClusterId = ClusterId(7);
const CONTAINER: ContainerId = ContainerId(0);
const WATCHED_BY_CONNECTION: &str = "watched_by_connection";

fn address(world: &World, name: &str) -> Address {
    world.node(name).address(7400)
}

/// The hosts give the routes, which leave out the one that is drained. They hold every other call, and answer no datagram.
/// The client believes that datagrams work.
async fn connect(world: &World, gateway: &str) -> Arc<Hosts> {
    let listed = [("owner", vec![CONTAINER]), ("relay", vec![]), ("other", vec![])];
    let hosts = Vec::from(listed.map(|(name, containers)| (address(world, name), containers)));
    for name in ["owner", "relay", "other", "drained"] {
        let routes = Routes { version: 1, hosts: hosts.clone(), ..Routes::default() };
        let (env, held) = (world.node(name).env(), Mutex::new(Vec::new()));
        let counter = env.clone();
        let server = Server::new(&env, Some(CLUSTER)).serve(move |call| match call {
            EventsCall::GetRoutes(call) => call.responder.reply(&routes),
            call => {
                if matches!(&call, EventsCall::WatchRoutes(watch) if watch.request.wait_ms > 0) {
                    counter.count(WATCHED_BY_CONNECTION);
                }
                held.lock().push(call);
            }
        });
        env.spawn(server.run(env.listen(&address(world, name)).await.unwrap())).detach();
    }
    let gateway = address(world, gateway);
    let hosts =
        Hosts::connect(&world.env(), std::slice::from_ref(&gateway), Settings::default()).await.unwrap();
    hosts.state.lock().health.trust_all();
    hosts.state.lock().health.on_probe_answered(&gateway, CLUSTER);
    hosts.state.lock().routing.replace_gateway(Some(gateway));
    hosts
}

fn fail_a_relayed_append(hosts: &Arc<Hosts>, error: &Error) {
    hosts.on_failed_append(&hosts.route(Need::Relay(CONTAINER)).unwrap(), hosts.env.now(), error);
}

#[test]
fn only_a_gateway_that_the_routes_leave_out_is_left_at_its_first_error() {
    for (gateway, is_kept) in [("relay", true), ("drained", false)] {
        World::run(0, async |world| {
            let hosts = connect(&world, gateway).await;
            fail_a_relayed_append(&hosts, &Error::NotOwner(CONTAINER));
            assert_eq!(
                hosts.state.lock().routing.is_gateway(&address(&world, gateway)),
                is_kept,
                "{gateway}"
            );
        });
    }
}

#[test]
fn an_owner_that_answers_neither_its_relay_nor_a_datagram_is_not_dialled() {
    World::run(0, async |world| {
        let hosts = connect(&world, "relay").await;
        let error = Error::Unreachable { address: address(&world, "owner"), reason: "it is silent".into() };
        for _ in 0..2 {
            fail_a_relayed_append(&hosts, &error);
            world.sleep(SECOND / 5).await;
            assert!(!hosts.route(Need::Relay(CONTAINER)).unwrap().direct);
        }
        assert_eq!([world.count("datagram_probe"), world.node("owner").received().dials], [1, 0]);
    });
}

#[test]
fn only_a_request_that_goes_straight_to_the_owner_has_the_routes_watched_by_a_connection() {
    for need in [Need::Owner(CONTAINER), Need::Relay(CONTAINER)] {
        for has_failed in [false, true] {
            World::run(0, async |world| {
                let hosts = connect(&world, "relay").await;
                let (route, sent) = (hosts.route(need).unwrap(), hosts.sending_now());
                if has_failed {
                    hosts.await_retry(Purpose::Retry(Some(CONTAINER)), sent.at, sent, SECOND).await;
                } else {
                    let reply = hosts.await_reply::<()>(&route, Wait::Suspicious, std::future::pending());
                    assert!(hosts.env.timeout(2 * LATE_AFTER, reply).await.is_none());
                }
                world.sleep(SECOND / 5).await;
                assert!(world.count("routes_watched") > 0);
                assert_eq!(
                    world.count(WATCHED_BY_CONNECTION) > 0,
                    matches!(need, Need::Owner(_)),
                    "{has_failed}"
                );
            });
        }
    }
}

#[test]
fn a_late_request_leaves_one_watch_and_that_in_another_zone() {
    for seed in 0..8 {
        World::run(seed, async |world| {
            let hosts = connect(&world, "relay").await;
            let hints = [0, 0, 1].map(|zone| FailoverHints { zone: Some(zone), stands_in_for: Vec::new() });
            let routes = hosts.fetch_routes().await.unwrap();
            hosts.learn(&Routes { version: 2, hints: hints.into(), ..routes });
            let route = hosts.route(Need::Owner(CONTAINER)).unwrap();
            let reply = hosts.await_reply::<()>(&route, Wait::Expected(SECOND), std::future::pending());
            assert!(hosts.env.timeout(SECOND / 2, reply).await.is_none());
            assert_eq!([world.count(WATCHED_BY_CONNECTION), world.node("other").received().dials], [1, 1]);
        });
    }
}
