//! Measures the CPU that one call takes over TLS on loopback, at each end, for bodies of several sizes.
//!
//! Calls go one at a time, so both ends sleep in between, and their bodies are not in the processor's cache.
//! Then it measures many connections that each wait for a deferrable call. That needs `ulimit -n` of 8,192.
//!
//! `cargo run --release -p anabranch-tls --features authority --example call_cost`

use std::time::Duration;

use anabranch_model::{Address, Result};
use anabranch_platform::Env;
use anabranch_tls::{Authority, NodeCerts};
use anabranch_wire::rpc::{Peer, PeerSettings, Server};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SOURCE_BYTES: usize = 256 << 20;
const MOST_CALLS: usize = 4000;
const WAITING_CONNECTIONS: usize = 3000;
const WAIT: Duration = Duration::from_secs(8);
const ROUNDS: usize = 7;

anabranch_wire::service! {
    CostCall = 200 {
        1: Take -> (),
        2: GetCpuTime -> Duration,
        3: Wait -> (),
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Take;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetCpuTime;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wait;

#[tokio::main(flavor = "current_thread")]
async fn serve(certs: NodeCerts, listening: tokio::sync::oneshot::Sender<Address>) {
    let env = Env::real().with_tls(Some(certs));
    let listener = env.listen(&"127.0.0.1:0".parse().unwrap()).await.unwrap();
    listening.send(listener.address()).unwrap();
    let server = Server::new(&env, None).serve(move |call| match call {
        CostCall::Take(call) => call.responder.reply(&()),
        CostCall::Wait(call) => std::mem::forget(call),
        CostCall::GetCpuTime(call) => call.responder.reply(&env.cpu_time()),
    });
    server.run(listener).await;
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let certs = NodeCerts::load(&Authority::open(folder.path())?.issue(&["127.0.0.1"])?)?;
    let (env, (listening, address)) =
        (Env::real().with_tls(Some(certs.clone())), tokio::sync::oneshot::channel());
    std::thread::spawn(|| serve(certs, listening));
    let (address, settings) =
        (address.await.unwrap(), PeerSettings { cluster: None, rpc_timeout: Duration::from_secs(1) });
    let peer = Peer::new(&env, address.clone(), settings);
    let source = Bytes::from(vec![1; SOURCE_BYTES]);
    println!("body bytes, then the median µs of CPU for a call: caller, server");
    for bytes in [100, 4000, 30_000, 130_000, 262_144, 2_000_000] {
        let (calls, mut rounds) = (MOST_CALLS.min(SOURCE_BYTES / bytes), Vec::new());
        for _ in 0..ROUNDS {
            let (caller, server) = (env.cpu_time(), peer.call(&GetCpuTime).await?);
            for call in 0..calls {
                peer.call_with(&Take, &[source.slice(call * bytes..(call + 1) * bytes)]).await?;
            }
            rounds.push([env.cpu_time() - caller, peer.call(&GetCpuTime).await? - server]);
        }
        rounds.sort_by_key(|[caller, server]| *caller + *server);
        let [caller, server] = rounds[ROUNDS / 2].map(|time| time.as_secs_f64() * 1e6 / calls as f64);
        println!("{bytes:>8} {caller:>8.1} {server:>8.1}");
    }
    let mut waiting = Vec::new();
    for _ in 0..WAITING_CONNECTIONS {
        let peer = Peer::new(&env, address.clone(), settings);
        peer.call(&Take).await?;
        waiting.push(peer.call_deferrable(&Wait, &[source.slice(..1)]));
    }
    let (caller, server) = (env.cpu_time(), peer.call(&GetCpuTime).await?);
    env.sleep(WAIT).await;
    let used = [env.cpu_time() - caller, peer.call(&GetCpuTime).await? - server];
    let [caller, server] = used.map(|time| 100.0 * time.div_duration_f64(WAIT));
    println!("% of a core for {} waiting connections: {caller:.2} {server:.2}", waiting.len());
    Ok(())
}
