//! The bound on handshakes, counted in steps and in CPU time, so that it holds however busy the machine is.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::Address;
use anabranch_platform::{Caller, Env, Socket, Task, TlsLayer};
use async_trait::async_trait;
use futures::future::join_all;
use parking_lot::Mutex;

const FLOOD: usize = 2000;
const COST: Duration = Duration::from_micros(250);

/// Each handshake takes `COST` of the thread's time, and is then noted.
#[derive(Clone)]
struct Costly {
    env: Env,
    done: Arc<Mutex<Vec<Option<IpAddr>>>>,
}

#[async_trait]
impl TlsLayer for Costly {
    async fn connect(&self, socket: Socket, _: &Address) -> io::Result<Socket> {
        Ok(socket)
    }

    async fn accept(&self, socket: Socket) -> io::Result<(Socket, Caller)> {
        let until = self.env.cpu_time() + COST;
        while self.env.cpu_time() < until {}
        self.done.lock().push(socket.peer);
        Ok((socket, Caller::Stranger))
    }
}

impl Costly {
    fn new() -> Self {
        Self { env: Env::real(), done: Arc::default() }
    }

    fn arrive(&self, from: &str) -> Task {
        let socket = Socket { peer: from.parse().ok(), ..Socket::new(tokio::io::empty(), tokio::io::sink()) };
        let env = self.env.with_tls(Some(self.clone()));
        self.env.spawn(async move { drop(env.admit(socket).await) })
    }
}

#[tokio::test]
async fn a_flood_of_handshakes_gets_half_of_the_time_and_other_work_waits_behind_few() {
    let tls_layer = Costly::new();
    let (began, done) = (tls_layer.env.now(), tls_layer.done.clone());
    let flood = Vec::from_iter((0..FLOOD).map(|_| tls_layer.arrive("10.0.0.1")));
    let other_work = tls_layer.env.spawn(async move {
        let (mut seen, mut most_between_turns) = (0, 0);
        while seen < FLOOD {
            tokio::task::yield_now().await;
            let before = std::mem::replace(&mut seen, done.lock().len());
            most_between_turns = most_between_turns.max(seen - before);
        }
        most_between_turns
    });
    join_all(flood).await;
    let (took, used) = (tls_layer.env.now() - began, COST * FLOOD as u32);
    assert!(took > used * 19 / 10, "handshakes used {used:?} of {took:?}");
    let most_between_turns = other_work.await;
    assert!(most_between_turns < FLOOD / 10, "other work waited behind {most_between_turns} handshakes");
}

#[tokio::test]
async fn a_caller_from_another_network_does_not_wait_behind_a_flood() {
    let tls_layer = Costly::new();
    let flood = Vec::from_iter((0..FLOOD).map(|index| tls_layer.arrive(&format!("fd00::{index}"))));
    tls_layer.arrive("10.0.0.2").await;
    let place = tls_layer.done.lock().iter().position(|peer| peer.unwrap().is_ipv4()).unwrap();
    assert!(place < FLOOD / 10, "it waited behind {place} handshakes");
    join_all(flood).await;
}
