//! A server that echoes, and hands every other call to the test to answer as it pleases.

use std::time::Duration;

use anabranch_model::{Address, ClusterId};
use anabranch_wire::rpc::{Inbound, Peer, PeerSettings, Server};
use anabranch_world::{Node, World};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

anabranch_wire::service! {
    TestCall = 200 {
        1: Echo -> String,
        2: Ask -> u32,
    }
}

#[derive(Serialize, Deserialize)]
pub struct Echo(pub String);

#[derive(Serialize, Deserialize)]
pub struct Ask(pub u32);

pub const CLUSTER: ClusterId = ClusterId(7);
pub const RPC_TIMEOUT: Duration = Duration::from_secs(1);
pub const SETTINGS: PeerSettings = PeerSettings { cluster: Some(CLUSTER), rpc_timeout: RPC_TIMEOUT };

/// Simulated time is free, and nothing that is going to happen takes this long.
pub const AGES: Duration = Duration::from_secs(100);

const SEEDS: u64 = 10;

pub struct Rig {
    pub world: World,
    pub server: Node,
    pub caller: Node,
    pub address: Address,
    pub peer: Peer,
    pub asked: mpsc::UnboundedReceiver<Inbound<Ask>>,
}

impl Rig {
    pub fn run(scenario: impl AsyncFn(&mut Self)) {
        for seed in 0..SEEDS {
            World::run(seed, async |world| {
                let (server, caller) = (world.node("server"), world.node("caller"));
                let (address, asked) = (server.address(1), serve(&server).await);
                let peer = Peer::new(&caller.env(), address.clone(), SETTINGS);
                scenario(&mut Self { world, server, caller, address, peer, asked }).await;
            });
        }
    }

    pub async fn next_asked(&mut self) -> Inbound<Ask> {
        self.asked.recv().await.expect("the server is running")
    }

    pub async fn assert_serving(&self) {
        assert_eq!(self.peer.call(&Echo("there?".into())).await, Ok("there?".into()));
    }
}

pub async fn serve(node: &Node) -> mpsc::UnboundedReceiver<Inbound<Ask>> {
    let (env, (asks, asked)) = (node.env(), mpsc::unbounded_channel());
    let server = Server::new(&env, Some(CLUSTER)).serve(move |call| match call {
        TestCall::Echo(call) => call.responder.reply_with(&call.request.0, &[call.body]),
        TestCall::Ask(call) => drop(asks.send(call)),
    });
    env.spawn(server.run(env.listen(&node.address(1)).await.unwrap())).detach();
    asked
}
