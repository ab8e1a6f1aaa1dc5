//! One client takes all that it can of a server, and another must still be served.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use anabranch_model::{Address, CallerId, ClientId, Error, ErrorKind, Principal, Result, Secret};
use anabranch_platform::{Caller, Env, Socket, TlsLayer};
use anabranch_wire::rpc::{Gate, Inbound, PROTOCOL_VERSION, Peer, Server, ServerLimits, Unparsed};
use anabranch_world::World;
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::sync::mpsc;

use crate::raw::{HEADER_BYTES, HELLO_BYTES, REQUEST, frame, hello};
use crate::rig::{AGES, Ask, CLUSTER, Echo, RPC_TIMEOUT, SETTINGS, TestCall};

const LIMITS: ServerLimits = ServerLimits { connections: 64, buffer_bytes: 1 << 20, call_bytes: 1 << 20 };

/// A connection's first byte says who is calling.
#[derive(Clone, Copy)]
struct Identity(u8);

const NODE: Identity = Identity(0);
const GREEDY: Identity = Identity(1);
const HONEST: Identity = Identity(2);
/// The server's end of its connections takes bytes that it cannot send yet, as TLS does.
const ENCRYPTED: Identity = Identity(3);
const TLS_SEND_BYTES: usize = 64 << 10;
/// The server's end of its connections says that it keeps a part of a record, as TLS can.
const UNFINISHED: Identity = Identity(4);
const RECORD_BYTES: usize = 32 << 10;

#[async_trait]
impl TlsLayer for Identity {
    async fn connect(&self, mut socket: Socket, _: &Address) -> io::Result<Socket> {
        socket.writer.write_u8(self.0).await.map(|()| socket)
    }

    async fn accept(&self, mut socket: Socket) -> io::Result<(Socket, Caller)> {
        let who = socket.reader.read_u8().await?;
        if who == ENCRYPTED.0 {
            socket.writer = Box::new(BufWriter::with_capacity(TLS_SEND_BYTES, socket.writer));
        }
        socket.kept_bytes = (who == UNFINISHED.0).then(|| Arc::new(RECORD_BYTES.into()));
        Ok((socket, if who == NODE.0 { Caller::Node } else { Caller::Bearer(Secret([who; 32])) }))
    }
}

struct OpenGate {
    quota: u64,
}

#[async_trait]
impl Gate for OpenGate {
    async fn authenticate(&self, token: &Secret) -> Result<Arc<Principal>> {
        Ok(Arc::new(Principal { client: format!("client-{}", token.0[0]).parse()?, grants: Vec::new() }))
    }

    fn connection_quota(&self, _: ClientId) -> u64 {
        self.quota
    }

    async fn revoked(&self, _: &Secret) {
        std::future::pending().await
    }

    async fn screen(&self, _: CallerId, _: &Arc<Principal>, call: Unparsed) -> Option<Unparsed> {
        Some(call)
    }
}

struct Fixture {
    world: World,
    address: Address,
    /// These stay unanswered.
    asked: mpsc::UnboundedReceiver<Inbound<Ask>>,
}

impl Fixture {
    fn run(quota: u64, scenario: impl AsyncFn(&mut Self)) {
        World::run(1, async |world| {
            let (node, (asks, asked)) = (world.node("server"), mpsc::unbounded_channel());
            let (env, address) = (node.env().with_tls(Some(NODE)), node.address(1));
            let server = Server::new(&env, Some(CLUSTER)).with_limits(LIMITS);
            let server = server.with_gate(Arc::new(OpenGate { quota })).serve(move |call| match call {
                TestCall::Echo(call) => call.responder.reply(&call.request.0),
                TestCall::Ask(call) => drop(asks.send(call)),
            });
            env.spawn(server.run(env.listen(&address).await.unwrap())).detach();
            scenario(&mut Self { world, address, asked }).await;
        });
    }

    fn peer(&self, who: Identity) -> Peer {
        Peer::new(&self.world.env().with_tls(Some(who)), self.address.clone(), SETTINGS)
    }

    /// Connects again and again, until it is turned away.
    async fn connect_all(&self, who: Identity) -> (Vec<Peer>, Error) {
        let mut peers = Vec::new();
        loop {
            let peer = self.peer(who);
            match echo(&peer).await {
                Ok(_) => peers.push(peer),
                Err(error) => return (peers, error),
            }
            assert!(peers.len() <= LIMITS.connections);
        }
    }
}

async fn echo(peer: &Peer) -> Result<String> {
    peer.call(&Echo("there?".into())).await
}

#[test]
fn a_client_at_its_quota_of_connections_is_told_so_and_others_are_let_in() {
    Fixture::run(5, async |fixture| {
        let (greedy, error) = fixture.connect_all(GREEDY).await;
        assert_eq!((greedy.len(), error.kind()), (5, ErrorKind::NotApplied));
        assert!(error.to_string().contains("quota of connections"), "{error}");
        assert_eq!(fixture.connect_all(HONEST).await.0.len(), 5);
    });
}

#[test]
fn a_full_server_makes_room_for_a_client_until_it_has_as_many_connections_as_the_other() {
    Fixture::run(u64::MAX, async |fixture| {
        let (greedy, _) = fixture.connect_all(GREEDY).await;
        let (honest, _) = fixture.connect_all(HONEST).await;
        assert_eq!((greedy.len(), honest.len()), (LIMITS.connections, LIMITS.connections / 2));
        let served = join_all(greedy.iter().map(echo)).await.iter().flatten().count();
        assert_eq!(served, LIMITS.connections / 2);
    });
}

#[test]
fn more_connections_win_a_client_no_larger_share_of_calls() {
    Fixture::run(40, async |fixture| {
        let (greedy, _) = fixture.connect_all(GREEDY).await;
        let _held: Vec<_> = greedy.iter().flat_map(|peer| (0..100).map(|n| peer.call(&Ask(n)))).collect();
        fixture.world.env().sleep(AGES).await;
        assert_eq!(echo(&greedy[0]).await.map_err(|error| error.kind()), Err(ErrorKind::NotApplied));

        // This is far more than an even share among all the connections.
        let (honest, before) = (fixture.peer(HONEST), fixture.asked.len());
        let _held = honest.call_with(&Ask(0), &[Bytes::from(vec![0; LIMITS.call_bytes / 4])]);
        echo(&honest).await.unwrap();
        assert_eq!(fixture.asked.len(), before + 1);
    });
}

#[test]
fn a_client_within_its_share_of_calls_is_served_however_many_connections_it_has() {
    Fixture::run(30, async |fixture| {
        let (greedy, (honest, _)) = (fixture.peer(GREEDY), fixture.connect_all(HONEST).await);
        let _held: Vec<_> = (0..4000).map(|n| greedy.call(&Ask(n))).collect();
        fixture.world.env().sleep(AGES).await;
        assert_eq!(echo(&greedy).await.map_err(|error| error.kind()), Err(ErrorKind::NotApplied));

        let before = fixture.asked.len();
        let _held = honest[0].call_with(&Ask(0), &[Bytes::from(vec![0; LIMITS.call_bytes / 4])]);
        echo(&honest[0]).await.unwrap();
        assert_eq!(fixture.asked.len(), before + 1);
    });
}

#[test]
fn a_client_that_fills_the_buffers_does_not_get_a_slower_neighbour_evicted() {
    Fixture::run(40, async |fixture| {
        let env = fixture.world.env();
        let all_but_a_byte =
            [hello(PROTOCOL_VERSION, CLUSTER), frame(REQUEST, 1, &[7], 100_001), vec![0; 100_000]];
        let start_frame = async |who| {
            let mut socket = env.with_tls(Some(who)).connect(&fixture.address).await.unwrap();
            socket.writer.write_all(&all_but_a_byte.concat()).await.ok();
            env.sleep(RPC_TIMEOUT).await;
            socket
        };
        let mut honest = start_frame(HONEST).await;
        let mut greedy = Vec::new();
        for _ in 0..20 {
            greedy.push(start_frame(GREEDY).await);
        }
        assert!(fixture.world.count("connection_evicted") > 0);
        honest.writer.write_u8(0).await.unwrap();
        let call = env.timeout(AGES, fixture.asked.recv()).await.flatten();
        assert_eq!(call.map(|call| call.body.len()), Some(100_001));
    });
}

#[test]
fn calls_that_only_wait_do_not_block_a_nodes_connection() {
    Fixture::run(1, async |fixture| {
        let node = fixture.peer(NODE);
        let waiting: Vec<_> = (0..150_000).map(|n| node.call(&Ask(n))).collect();
        let answer = fixture.world.env().timeout(AGES, echo(&node)).await;
        assert_eq!((answer, fixture.asked.len()), (Some(Ok("there?".into())), waiting.len()));
    });
}

#[test]
fn a_slow_answer_to_a_call_without_a_body_is_waited_for_by_a_node_as_by_a_client() {
    for who in [NODE, HONEST] {
        Fixture::run(1, async |fixture| {
            let peer = fixture.peer(who);
            let reply = peer.call(&Ask(1));
            let call = fixture.asked.recv().await.unwrap();
            fixture.world.sleep(10 * RPC_TIMEOUT).await;
            call.responder.reply(&1);
            assert_eq!(reply.await, Ok(1));
        });
    }
}

#[test]
fn replies_that_a_client_does_not_take_let_go_of_the_larger_buffers_that_they_are_part_of() {
    Fixture::run(1, async |fixture| {
        fixture
            .world
            .set_conditions(anabranch_world::Conditions { buffer_bytes: 4096, ..Default::default() });
        let env = fixture.world.env();
        let mut socket = env.with_tls(Some(GREEDY)).connect(&fixture.address).await.unwrap();
        socket.writer.write_all(&hello(PROTOCOL_VERSION, CLUSTER)).await.unwrap();
        for id in 1..=3 {
            socket.writer.write_all(&frame(REQUEST, id, &[7], 0)).await.unwrap();
            let buffer = Bytes::from(vec![0; 2 << 20]);
            fixture.asked.recv().await.unwrap().responder.reply_with(&0, &[buffer.slice(..10_000)]);
            env.sleep(RPC_TIMEOUT).await;
            assert!(buffer.is_unique(), "reply {id} keeps its buffer");
        }
    });
}

/// Forty callers are each sent a reply that TLS takes whole. Gives how many of them are then closed.
fn evictions_after_replies(are_taken: bool) -> u64 {
    let evictions = std::cell::Cell::new(0);
    Fixture::run(40, async |fixture| {
        fixture
            .world
            .set_conditions(anabranch_world::Conditions { buffer_bytes: 4096, ..Default::default() });
        let (env, reply) = (fixture.world.env(), Bytes::from(vec![0; TLS_SEND_BYTES - 1000]));
        let mut sockets = Vec::new();
        for _ in 0..40 {
            let mut socket = env.with_tls(Some(ENCRYPTED)).connect(&fixture.address).await.unwrap();
            let call = [hello(PROTOCOL_VERSION, CLUSTER), frame(REQUEST, 1, &[7], 0)].concat();
            socket.writer.write_all(&call).await.unwrap();
            fixture.asked.recv().await.unwrap().responder.reply_with(&0, std::slice::from_ref(&reply));
            env.sleep(RPC_TIMEOUT).await;
            if are_taken {
                socket.reader.read_exact(&mut vec![0; reply.len()]).await.unwrap();
            }
            sockets.push(socket);
        }
        evictions.set(fixture.world.count("connection_evicted"));
    });
    evictions.get()
}

#[test]
fn replies_that_are_stalled_inside_tls_count_against_the_buffers_until_they_are_taken() {
    let stalled = 40 - evictions_after_replies(false) as usize;
    assert!(stalled * TLS_SEND_BYTES <= LIMITS.buffer_bytes, "{stalled} connections keep their replies");
    assert_eq!(evictions_after_replies(true), 0);
}

#[test]
fn records_that_are_unfinished_inside_tls_count_against_the_buffers() {
    Fixture::run(60, async |fixture| {
        let (env, mut sockets) = (fixture.world.env(), Vec::new());
        for _ in 0..60 {
            let mut socket = env.with_tls(Some(UNFINISHED)).connect(&fixture.address).await.unwrap();
            socket.writer.write_all(&hello(PROTOCOL_VERSION, CLUSTER)).await.unwrap();
            env.sleep(RPC_TIMEOUT).await;
            sockets.push(socket);
        }
        let stalled = 60 - fixture.world.count("connection_evicted") as usize;
        assert!(stalled * RECORD_BYTES <= LIMITS.buffer_bytes, "{stalled} connections keep their records");
    });
}

/// The clock is real, since a simulated one stands still while a call is handled. What is checked is a count.
#[tokio::test]
async fn a_server_does_its_other_work_between_a_clients_calls_that_each_take_a_millisecond() {
    let (env, handled) = (Env::real().with_tls(Some(NODE)), Arc::new(AtomicUsize::new(0)));
    let (clock, count) = (env.clone(), handled.clone());
    let server = Server::new(&env, Some(CLUSTER)).with_gate(Arc::new(OpenGate { quota: 1 }));
    let server = server.serve(move |_: TestCall| {
        let end = clock.now() + Duration::from_millis(1);
        while clock.now() < end {}
        count.fetch_add(1, Relaxed);
    });
    let listener = env.listen(&"127.0.0.1:0".parse().unwrap()).await.unwrap();
    let (address, _server) = (listener.address(), env.spawn(server.run(listener)));

    let mut socket = env.with_tls(Some(GREEDY)).connect(&address).await.unwrap();
    let calls = (1..=100).flat_map(|id| frame(REQUEST, id, &[7], 0));
    let flood = Vec::from_iter(hello(PROTOCOL_VERSION, CLUSTER).into_iter().chain(calls));
    socket.writer.write_all(&flood).await.unwrap();
    while let before @ ..100 = handled.load(Relaxed) {
        tokio::task::yield_now().await;
        let in_a_row = handled.load(Relaxed) - before;
        assert!(in_a_row <= 2, "{in_a_row} calls were handled in a row");
    }
}

/// One client has a call waiting on each of its connections. Counts the heartbeats that it is sent in about a second.
async fn heartbeats_a_second(world: &World, connections: usize, interval_ms: u32) -> usize {
    let (node, (asks, _unanswered)) = (world.node("server"), mpsc::unbounded_channel());
    let (env, address) = (node.env().with_tls(Some(NODE)), node.address(1));
    let server = Server::new(&env, Some(CLUSTER)).with_gate(Arc::new(OpenGate { quota: u64::MAX }));
    let server = server.serve(move |call: TestCall| drop(asks.send(call)));
    let _server = env.spawn(server.run(env.listen(&address).await.unwrap()));

    let (env, mut hello) = (world.env().with_tls(Some(GREEDY)), hello(PROTOCOL_VERSION, CLUSTER));
    hello[12..16].copy_from_slice(&interval_ms.to_le_bytes());
    let connect = async |_| {
        let mut socket = env.connect(&address).await.unwrap();
        socket.writer.write_all(&hello).await.unwrap();
        socket.reader.read_exact(&mut [0; HELLO_BYTES]).await.unwrap();
        socket
    };
    let count = async |mut socket: Socket| {
        socket.writer.write_all(&frame(REQUEST, 1, &[7], 0)).await.unwrap();
        let mut received = Vec::new();
        env.timeout(Duration::from_millis(1010), socket.reader.read_to_end(&mut received)).await;
        (received.len() / HEADER_BYTES, socket)
    };
    let sockets = join_all((0..connections).map(connect)).await;
    join_all(sockets.into_iter().map(count)).await.iter().map(|(heartbeats, _)| heartbeats).sum()
}

#[test]
fn a_client_with_many_connections_is_sent_heartbeats_less_often_than_it_asks() {
    for (connections, expected) in [(10, 500..=1_100), (1_000, 5_000..=11_000)] {
        World::run(1, async |world| {
            let heartbeats = heartbeats_a_second(&world, connections, 10).await;
            assert!(expected.contains(&heartbeats), "{connections} connections had {heartbeats}");
        });
    }
}

#[test]
fn a_client_with_the_usual_patience_has_all_its_heartbeats_however_many_connections_it_has() {
    World::run(1, async |world| {
        let heartbeats = heartbeats_a_second(&world, 5_000, 250).await;
        assert!(heartbeats >= 3 * 5_000, "{heartbeats}");
    });
}

/// Makes each of a server's writes take a millisecond, and counts them.
#[derive(Clone)]
struct SlowWrites(Env, Arc<AtomicUsize>);

struct SlowWriter(Box<dyn AsyncWrite + Send + Unpin>, SlowWrites);

#[async_trait]
impl TlsLayer for SlowWrites {
    async fn connect(&self, socket: Socket, address: &Address) -> io::Result<Socket> {
        NODE.connect(socket, address).await
    }

    async fn accept(&self, mut socket: Socket) -> io::Result<(Socket, Caller)> {
        socket.writer = Box::new(SlowWriter(socket.writer, self.clone()));
        NODE.accept(socket).await
    }
}

impl AsyncWrite for SlowWriter {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let SlowWrites(clock, writes) = &self.1;
        spin(clock, Duration::from_millis(1));
        writes.fetch_add(1, Relaxed);
        Pin::new(&mut self.0).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}

fn spin(clock: &Env, span: Duration) {
    let end = clock.now() + span;
    while clock.now() < end {}
}

/// The thread is held until every connection is due a heartbeat. As for calls, the clock is real and a count is checked.
#[test]
fn a_server_does_its_other_work_between_the_heartbeats_of_a_clients_many_connections() {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let (env, writes, (asks, mut asked)) = (Env::real(), Arc::default(), mpsc::unbounded_channel());
        let own = env.with_tls(Some(SlowWrites(env.clone(), Arc::clone(&writes))));
        let server = Server::new(&own, Some(CLUSTER)).with_gate(Arc::new(OpenGate { quota: u64::MAX }));
        let server = server.serve(move |call: TestCall| drop(asks.send(call)));
        let listener = own.listen(&"127.0.0.1:0".parse().unwrap()).await.unwrap();
        let (address, _server) = (listener.address(), own.spawn(server.run(listener)));

        let mut held = Vec::new();
        for _ in 0..100 {
            let mut socket = env.with_tls(Some(GREEDY)).connect(&address).await.unwrap();
            let call = [hello(PROTOCOL_VERSION, CLUSTER), frame(REQUEST, 1, &[7], 0)].concat();
            socket.writer.write_all(&call).await.unwrap();
            held.push((socket, asked.recv().await));
        }
        for _ in 0..3 {
            spin(&env, Duration::from_millis(300));
            let enough = writes.load(Relaxed) + held.len();
            while let Some(before) = Some(writes.load(Relaxed)).filter(|it| *it < enough) {
                tokio::task::yield_now().await;
                let in_a_row = writes.load(Relaxed) - before;
                assert!(in_a_row <= 10, "{in_a_row} heartbeats were sent in a row");
            }
        }
    });
}
