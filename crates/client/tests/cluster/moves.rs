//! Every kind of request follows its container, or leaves its gateway, as soon as the routes have changed.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use anabranch_client::{NodeRole, ReadOptions, Settings, Start, Stream};
use anabranch_wire::calls::events::GetRoutes;
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::Node;
use futures::FutureExt;
use futures::future::join_all;

use crate::cluster::meter::Meter;
use crate::events::{key, payload, read, require_exactly, write};
use crate::rig::{Cluster, PORT, run_on, run_with};
use crate::{MILLISECOND, SECOND};

const HOSTS: usize = 6;

/// When the requests of some clients began and ended, by the world's clock.
struct Load<'a> {
    cluster: &'a Cluster,
    is_over: Cell<bool>,
    requests: RefCell<Vec<(&'static str, Duration, Duration)>>,
}

impl<'a> Load<'a> {
    /// Runs clients of every kind from a second before `fault` until a second after it.
    async fn during<T>(cluster: &'a Cluster, fault: impl Future<Output = T>) -> (Self, T) {
        let load = Self { cluster, is_over: false.into(), requests: RefCell::default() };
        cluster.stream("events", 2 * HOSTS as u32).await;
        cluster.stream("followed", 2 * HOSTS as u32).await;
        let trouble = async {
            cluster.world.sleep(SECOND).await;
            let outcome = fault.await;
            cluster.world.sleep(SECOND).await;
            load.is_over.set(true);
            outcome
        };
        let clients = (0..8).map(async |_| {
            futures::join!(
                load.terminal(),
                load.heavy_writer(),
                load.committer(),
                load.reader(),
                load.caller()
            )
        });
        let outcome = futures::join!(trouble, join_all(clients)).0;
        (load, outcome)
    }

    async fn repeat(&self, kind: &'static str, gap: Duration, mut request: impl AsyncFnMut(u64)) {
        let (world, mut rng) = (&self.cluster.world, self.cluster.world.rng());
        while !self.is_over.get() {
            let began = world.elapsed();
            request(rng.u64(..1 << 32)).await;
            self.requests.borrow_mut().push((kind, began, world.elapsed()));
            world.sleep(gap.mul_f64(0.5 + rng.f64())).await;
        }
    }

    async fn open(&self, name: &str) -> Stream {
        self.cluster.client("client").await.stream(name).await.unwrap()
    }

    async fn terminal(&self) {
        let stream = self.open("events").await;
        self.repeat("terminal", SECOND / 10, async |number| write(&stream, number..number + 1).await).await;
    }

    async fn heavy_writer(&self) {
        let stream = self.open("events").await;
        let mut writer = stream.writer();
        self.repeat("heavy writer", 20 * MILLISECOND, async |first| {
            for number in first..first + 10 {
                writer.write(key(number), payload(number).repeat(200)).await.unwrap();
            }
            writer.flush().await.unwrap();
        })
        .await;
    }

    /// A commit to a stream that has writers waits for its merges, so this takes a detour to no avail.
    async fn committer(&self) {
        let client = self.cluster.client("client").await;
        let stream = client.stream("events").await.unwrap();
        self.repeat("flush", SECOND / 10, async |number| {
            let mut transaction = client.begin(10 * SECOND).await.unwrap();
            transaction.write(&stream, key(number), payload(number)).await.unwrap();
            transaction.flush().await.unwrap();
            transaction.abort().await.unwrap();
        })
        .await;
    }

    async fn reader(&self) {
        let (source, stream) = (self.open("followed").await, self.open("followed").await);
        let mut reader =
            stream.reader(ReadOptions { from: Start::Tail, ..ReadOptions::default() }).await.unwrap();
        self.repeat("write and read", SECOND / 10, async |number| {
            write(&source, number..number + 1).await;
            while reader.next_event().await.unwrap().unwrap().payload()[..] != payload(number) {}
        })
        .await;
    }

    async fn caller(&self) {
        let client = self.cluster.client("client").await;
        self.repeat("call", SECOND / 10, async |_| drop(client.stream("events").await.unwrap())).await;
    }

    /// Requires that every request ended within `limit` of when it began, or of `moved_at` if that is later.
    #[track_caller]
    fn require_delays_under(&self, limit: Duration, moved_at: Duration) {
        let requests = self.requests.borrow();
        let delays =
            requests.iter().map(|&(kind, began, ended)| (ended.saturating_sub(began.max(moved_at)), kind));
        let longest = delays.max().unwrap();
        println!("{longest:.1?}");
        assert!(longest.0 < limit, "{longest:?}");
    }
}

/// Gives the time at which the last host, which is sound, has routes without those that are `lost`.
async fn when_left_out(cluster: &Cluster, lost: &[Node]) -> Duration {
    let (env, address) = (cluster.world.env(), cluster.hosts.last().unwrap().address(PORT));
    let peer = Peer::new(&env, address, PeerSettings { cluster: None, rpc_timeout: SECOND });
    let is_lost = |(host, _): &_| lost.iter().any(|lost| lost.address(PORT) == *host);
    while peer.call(&GetRoutes).await.unwrap().hosts.iter().any(is_lost) {
        env.sleep(MILLISECOND).await;
    }
    cluster.world.elapsed()
}

fn requests_resume_with_the_routes(count: usize, strike: impl Fn(&Node)) {
    run_on(HOSTS, 2, async |cluster| {
        let fault = async {
            cluster.hosts[..count].iter().for_each(&strike);
            when_left_out(&cluster, &cluster.hosts[..count]).await
        };
        let (load, moved_at) = Load::during(&cluster, fault).await;
        load.require_delays_under(100 * MILLISECOND, moved_at);
    });
}

#[test]
fn every_request_resumes_within_100_ms_of_the_move_from_a_frozen_host() {
    requests_resume_with_the_routes(1, Node::pause);
}

#[test]
fn every_request_resumes_within_100_ms_of_the_move_from_two_frozen_hosts() {
    requests_resume_with_the_routes(2, Node::pause);
}

#[test]
fn every_request_resumes_within_100_ms_of_the_move_from_a_crashed_host() {
    requests_resume_with_the_routes(1, Node::crash);
}

#[test]
fn no_request_waits_50_ms_in_a_planned_move() {
    run_on(HOSTS, 2, async |cluster| {
        let admin = cluster.client("admin").await;
        let moves = async {
            for host in ["host-0", "host-1", "host-2"] {
                admin.drain_node(NodeRole::Host, host, |_| {}).await.unwrap();
            }
        };
        Load::during(&cluster, moves).await.0.require_delays_under(50 * MILLISECOND, Duration::ZERO);
    });
}

/// It still has the old routes, so its datagram goes to a host that is gone.
#[test]
fn a_terminal_that_was_idle_while_a_host_was_drained_and_stopped_does_not_wait_50_ms() {
    for drained in 0..3 {
        run_with(true, 3, 1, async |cluster| {
            let (world, admin) = (&cluster.world, cluster.client("admin").await);
            cluster.stream("events", 3).await;
            let stream = cluster.client("terminal").await.stream("events").await.unwrap();
            for number in 0..30 {
                write(&stream, number..number + 1).await;
            }
            admin.drain_node(NodeRole::Host, &format!("host-{drained}"), |_| {}).await.unwrap();
            cluster.hosts[drained].crash();
            world.sleep(SECOND).await;
            let began = world.elapsed();
            write(&stream, 30..31).await;
            let took = world.elapsed() - began;
            assert!(took < 50 * MILLISECOND, "{took:?}");
        });
    }
}

#[test]
fn calls_go_through_soon_after_a_new_controller_leads() {
    run_on(HOSTS, 2, async |cluster| {
        let (world, admin) = (&cluster.world, cluster.client("admin").await);
        let fault = async {
            world.node(admin.status().await.unwrap().leader.as_str()).pause();
            while world.next_count().await.1 != "controller_took_over" {}
            world.elapsed()
        };
        let (load, elected_at) = Load::during(&cluster, fault).await;
        load.require_delays_under(150 * MILLISECOND, elected_at);
    });
}

#[test]
fn terminals_follow_a_frozen_owner_without_using_a_connection() {
    run_with(true, HOSTS, 2, async |cluster| {
        cluster.stream("events", 2 * HOSTS as u32).await;
        let (meter, env) = Meter::on(cluster.world.node("terminals").env());
        let terminals = (0..50).map(async |_| {
            // However long the servers take to replace the host, no timeout comes first.
            let settings = Settings { patience: 5 * SECOND, ..Settings::default() };
            let stream = cluster.client_on(&env, settings).await.stream("events").await.unwrap();
            write(&stream, 0..1).await;
            stream
        });
        let (streams, before) = (join_all(terminals).await, (meter.connections(), meter.received_bytes()));
        cluster.hosts[0].pause();
        let writes = streams.iter().map(async |stream| {
            for number in 0..30 {
                write(stream, number..number + 1).await;
            }
        });
        join_all(writes).await;
        assert_eq!((meter.connections(), meter.received_bytes()), before);
        assert!(cluster.world.count("datagram_unanswered") > 0);
    });
}

/// A former owner that is up refuses at once, so no request is ever late enough to check its connection.
#[test]
fn a_reader_whose_datagrams_have_stopped_getting_through_follows_a_planned_move() {
    for drained in ["host-0", "host-1", "host-2"] {
        run_with(true, 3, 2, async |cluster| {
            cluster.stream("events", 1).await;
            let (meter, env) = Meter::on(cluster.world.node("reader").env());
            let stream = cluster.client_on(&env, Settings::default()).await.stream("events").await.unwrap();
            for number in 0..20 {
                write(&stream, number..number + 1).await;
            }
            meter.drop_datagrams();
            cluster.client("admin").await.drain_node(NodeRole::Host, drained, |_| {}).await.unwrap();
            require_exactly(&env.timeout(SECOND / 10, read(&stream)).await.expect("it is stuck"), 0..20);
        });
    }
}

#[test]
fn a_terminal_that_has_just_been_cut_off_for_long_is_as_quick_as_ever_to_leave_a_frozen_host() {
    for (frozen, is_idle) in [(0, false), (1, false), (2, false), (0, true), (1, true), (2, true)] {
        run_on(3, 1, async |cluster| {
            cluster.stream("events", 6).await;
            let (world, terminal) = (&cluster.world, cluster.world.node("terminal"));
            let stream = cluster.client("terminal").await.stream("events").await.unwrap();
            cluster.hosts.iter().for_each(|host| world.cut(&terminal, host));
            futures::join!(write(&stream, 0..10), world.sleep(8 * SECOND).map(|()| world.heal()));
            for number in 0..30 {
                write(&stream, number..number + u64::from(!is_idle)).await;
                world.sleep(SECOND / 10).await;
            }
            cluster.hosts[frozen].pause();
            let began = world.elapsed();
            write(&stream, 0..10).await;
            assert!(world.elapsed() - began < SECOND * 3 / 2, "{:?}", world.elapsed() - began);
        });
    }
}

#[test]
fn a_terminal_with_many_writes_held_is_as_quick_as_ever_to_leave_a_frozen_owner() {
    run_with(true, 3, 2, async |cluster| {
        cluster.stream("events", 6).await;
        let stream = cluster.client("terminal").await.stream("events").await.unwrap();
        let (world, disks) = (&cluster.world, ["log-0", "log-1", "log-2"]);
        let stall = |stalled| disks.map(|name| world.node(name).disk().stall(stalled));
        write(&stream, 0..10).await;
        stall(true);
        let mut acks = Vec::new();
        for number in 0..100 {
            acks.push(stream.writer().write(key(number), payload(number)).await.unwrap());
            world.sleep(SECOND / 10).await;
        }
        cluster.hosts[0].pause();
        stall(false);
        let moved_at = when_left_out(&cluster, &cluster.hosts[..1]).await;
        futures::future::try_join_all(acks).await.unwrap();
        assert!(world.elapsed() - moved_at < 100 * MILLISECOND, "{:?}", world.elapsed() - moved_at);
    });
}

#[test]
fn a_write_that_still_waits_at_a_former_gateway_leaves_it_with_the_routes() {
    run_with(false, 3, 1, async |cluster| {
        let (world, admin) = (&cluster.world, cluster.client("admin").await);
        cluster.stream("events", 1).await;
        let settings = Settings { patience: 60 * SECOND, ..Settings::default() };
        let terminals = (0..30).map(async |_| {
            let client = cluster.client_on(&world.node("terminal").env(), settings.clone()).await;
            client.stream("events").await.unwrap()
        });
        let streams = join_all(terminals).await;
        write(&streams[0], 0..1).await;
        let stall =
            |is_stalled| (0..3).for_each(|it| world.node(&format!("log-{it}")).disk().stall(is_stalled));
        let trouble = async {
            // Some terminals hear of the new host, and take it as their gateway while their writes are held.
            cluster.start_host(3);
            cluster.until(async || admin.routes().await.unwrap().hosts.len() == 4).await;
            stall(true);
            world.sleep(8 * SECOND).await;
            assert!(world.count("client_moved_to_new_host") > 0);
            stall(false);
            cluster.hosts[0].pause();
            when_left_out(&cluster, &cluster.hosts[..1]).await
        };
        let writes = streams.iter().map(async |stream| {
            world.sleep(SECOND).await;
            write(stream, 0..1).await;
        });
        let moved_at = futures::join!(trouble, join_all(writes)).0;
        // Those whose gateway it still is look elsewhere after a tenth of their timeout. None may wait for all of it.
        assert!(world.elapsed() - moved_at < 10 * SECOND, "{:?}", world.elapsed() - moved_at);
    });
}

#[test]
fn a_reader_leaves_a_connection_that_crawls_within_three_seconds() {
    run_with(false, 3, 3, async |cluster| {
        let (source, world) = (cluster.stream("events", 3).await, &cluster.world);
        let (meter, env) = Meter::on(world.node("reader").env());
        let stream = cluster.client_on(&env, Settings::default()).await.stream("events").await.unwrap();
        let (mut reader, mut writer) =
            (stream.reader(ReadOptions::default()).await.unwrap(), source.writer());
        let writes = async {
            for number in 0..3000 {
                if number % 1000 == 100 {
                    meter.make_connections_crawl();
                }
                let written_at = payload(world.elapsed().as_millis() as u64);
                writer.write(key(number), written_at.repeat(100)).await.unwrap();
                world.sleep(10 * MILLISECOND).await;
            }
        };
        let reads = async {
            let mut longest = Duration::ZERO;
            for _ in 0..3000 {
                let written_at = crate::events::number(&reader.next_event().await.unwrap().unwrap());
                longest = longest.max(world.elapsed() - Duration::from_millis(written_at));
            }
            longest
        };
        let longest = futures::join!(writes, reads).1;
        println!("{longest:.2?}, {} connections", meter.connections());
        assert!(SECOND / 2 < longest && longest < 3 * SECOND, "{longest:?}");
    });
}
