//! Clients take all that they can of a server without security, and a node must still be let in and served at once.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anabranch_model::{Address, ErrorKind};
use anabranch_platform::Env;
use anabranch_wire::rpc::{Membership, Peer, Registration, Server};
use anabranch_world::World;
use async_trait::async_trait;
use futures::future::join_all;

use crate::rig::{CLUSTER, Echo, SETTINGS, TestCall};

const DESCRIPTORS: u64 = 256;

struct Everyone;

#[async_trait]
impl Membership for Everyone {
    async fn admit(&self, _: Registration) -> bool {
        true
    }
}

fn server(env: &Env) -> Server {
    Server::new(env, Some(CLUSTER)).with_membership(Arc::new(Everyone))
}

async fn serve(world: &World) -> Address {
    let node = world.node("server");
    world.machine("server").add(&node).limit_descriptors(DESCRIPTORS);
    let (env, address) = (node.env(), node.address(1));
    let server = server(&env).serve(|call| {
        if let TestCall::Echo(call) = call {
            call.responder.reply(&call.request.0)
        }
    });
    env.spawn(server.run(env.listen(&address).await.unwrap())).detach();
    address
}

async fn assert_node_is_served_at_once(world: &World, address: &Address) {
    let (node, began) = (Peer::new(&world.node("node").env(), address.clone(), SETTINGS), world.elapsed());
    assert_eq!(node.call_as_any_node().call(&Echo("there?".into())).await, Ok("there?".into()));
    assert!(world.elapsed() - began < Duration::from_millis(100));
}

#[test]
fn clients_are_turned_away_before_the_descriptors_run_out_and_a_node_is_let_in() {
    World::run(1, async |world| {
        let (address, mut clients) = (serve(&world).await, Vec::new());
        let error = loop {
            let client = Peer::new(&world.node("clients").env(), address.clone(), SETTINGS);
            match client.call(&Echo("there?".into())).await {
                Ok(_) => clients.push(client),
                Err(error) => break error,
            }
        };
        assert_eq!((clients.len(), error.kind()), (144, ErrorKind::NotApplied));
        assert_node_is_served_at_once(&world, &address).await;
    });
}

#[test]
fn a_node_does_not_wait_to_be_accepted_behind_callers_that_say_nothing() {
    World::run(1, async |world| {
        let (address, clients) = (serve(&world).await, world.node("clients").env());
        assert_node_is_served_at_once(&world, &address).await;
        let _silent = join_all((0..1000).map(|_| clients.connect(&address))).await;
        assert_node_is_served_at_once(&world, &address).await;
    });
}

/// The clock is real, since a simulated one stands still while a call is handled. What is checked is a count.
#[tokio::test]
async fn a_server_without_security_does_its_other_work_between_a_clients_slow_calls() {
    let (env, handled) = (Env::real(), Arc::new(AtomicUsize::new(0)));
    let (clock, count) = (env.clone(), handled.clone());
    let server = server(&env).serve(move |_: TestCall| {
        let end = clock.now() + Duration::from_millis(1);
        while clock.now() < end {}
        count.fetch_add(1, Relaxed);
    });
    let listener = env.listen(&"127.0.0.1:0".parse().unwrap()).await.unwrap();
    let client = Peer::new(&env, listener.address(), SETTINGS);
    client.set_timeout_factor(600);
    let _server = env.spawn(server.run(listener));
    let _calls = Vec::from_iter((0..100).map(|_| client.call(&Echo("there?".into()))));
    while let before @ ..100 = handled.load(Relaxed) {
        tokio::task::yield_now().await;
        let in_a_row = handled.load(Relaxed) - before;
        assert!(in_a_row <= 2, "{in_a_row} calls were handled in a row");
    }
}
