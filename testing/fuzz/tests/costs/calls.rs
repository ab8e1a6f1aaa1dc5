//! Calls to a host, of kinds that no client library would make.

use std::time::Duration;

use anabranch_client::{Client, ReadOptions, Stream};
use anabranch_fuzz::gateway::Gateway;
use anabranch_model::{Grant, KeyHash, KeyRange, Offset, Principal, Right, Segment, Sequence, WriterName};
use anabranch_sim::Credential;
use anabranch_sim::pipeline::Tuning;
use anabranch_wire::calls::events::{FindOldNumbers, GetRoutes, Subscribe, Ticks, WatchRoutes};
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::World;
use bytes::Bytes;
use futures::future::join_all;
use futures::{FutureExt, StreamExt};

use crate::costs::allocator::{growth_mib, held_bytes};
use crate::costs::http::{MIB, SECOND, fill};

async fn owner_of(gateway: &Gateway, stream: &Stream) -> Peer {
    let (container, routes) =
        (stream.known_map().segments[0].container, gateway.client.routes().await.unwrap());
    let (owner, _) = routes.hosts.into_iter().find(|(_, has)| has.contains(&container)).unwrap();
    Peer::new(
        &gateway.deployment.world().env(),
        owner,
        PeerSettings { cluster: None, rpc_timeout: 60 * SECOND },
    )
}

fn subscription(stream: &Stream, range: KeyRange) -> Subscribe {
    let Segment { id: segment, container, .. } = stream.known_map().segments[0];
    let (from, until, linger_ms, ticks) = (Offset(0), None, 0, None);
    Subscribe { no_relay: true, container, segment, range, from, until, linger_ms, ticks, preview: false }
}

#[test]
fn a_small_call_that_waits_does_not_keep_the_buffer_of_the_large_frame_before_it() {
    World::run(0, async |world| {
        let gateway = Gateway::start(&world).await;
        let host = owner_of(&gateway, &fill(&gateway, 1, 0, b"").await).await;
        let (large, small) = ([Bytes::from(vec![1; 4 * MIB])], [Bytes::from_static(b"x")]);
        let attack = async {
            for _ in 0..50 {
                let answered = host.call_with(&GetRoutes, &large);
                drop(host.call_with(&WatchRoutes { known: u64::MAX, wait_ms: 2000 }, &small));
                answered.await.unwrap();
            }
        };
        assert!(growth_mib(attack).await < 32);
    });
}

/// Each is charged under 1 KiB, and a read buffer has 4 KiB at least.
#[test]
fn tiny_calls_that_arrive_one_by_one_and_wait_do_not_each_keep_a_read_buffer() {
    World::run(0, async |world| {
        let gateway = Gateway::start(&world).await;
        let host = owner_of(&gateway, &fill(&gateway, 1, 0, b"").await).await;
        let attack =
            async {
                for _ in 0..3000 {
                    drop(host.call_with(
                        &WatchRoutes { known: u64::MAX, wait_ms: 2000 },
                        &[Bytes::from_static(b"x")],
                    ));
                    world.sleep(Duration::from_micros(200)).await;
                }
            };
        assert!(growth_mib(attack).await < 8);
    });
}

/// Every other event has the key, so each is a part of its own in the connection's queue.
#[test]
fn an_idle_connection_keeps_no_room_for_its_longest_queue_of_replies() {
    World::run(0, async |world| {
        let gateway = Gateway::start(&world).await;
        let stream = fill(&gateway, 1, 0, b"").await;
        let mut writer = stream.writer();
        for key in ["wanted", "other"].iter().cycle().take(256) {
            writer.write(key, [1; 2100]).await.unwrap();
        }
        writer.flush().await.unwrap();
        let hash = u64::from(KeyHash::of(b"wanted").0);
        let search = subscription(&stream, KeyRange::new(hash, hash + 1).unwrap());
        let mut idle = Vec::new();
        for _ in 0..10 {
            let host = owner_of(&gateway, &stream).await;
            host.call(&GetRoutes).await.unwrap();
            let mut replies = Vec::from_iter((0..32).map(|_| host.subscribe(&search, MIB as u32)));
            world.sleep(Duration::from_millis(1)).await;
            join_all(replies.iter_mut().map(StreamExt::next)).await;
            drop(replies);
            host.call(&GetRoutes).await.unwrap();
            idle.push(host);
        }
        world.sleep(SECOND).await;
        let before_bytes = held_bytes();
        drop(idle);
        world.sleep(Duration::from_millis(10)).await;
        let each_kib = ((before_bytes - held_bytes()) / 10) >> 10;
        println!("both ends of each held {each_kib} KiB");
        assert!(each_kib < 48);
    });
}

/// One event in 32 has the key, so each subscription has found some while it waits for its next turn.
#[test]
fn thousands_of_subscriptions_that_pick_out_keys_hold_little_while_they_search() {
    World::run(0, async |world| {
        let host = Tuning::default().host.within(500_000_000);
        let gateway = Gateway::start_with(&world, Tuning { host, ..Tuning::default() }).await;
        let stream = fill(&gateway, 1, 0, b"").await;
        let mut writer = stream.writer();
        for number in 0..2048 {
            writer.write(if number % 32 == 0 { "wanted" } else { "other" }, [1; 1000]).await.unwrap();
        }
        writer.flush().await.unwrap();
        let (host, hash) = (owner_of(&gateway, &stream).await, u64::from(KeyHash::of(b"wanted").0));
        let search =
            Subscribe { preview: true, ..subscription(&stream, KeyRange::new(hash, hash + 1).unwrap()) };
        let attack = async {
            for mut replies in Vec::from_iter((0..4000).map(|_| host.subscribe(&search, MIB as u32))) {
                replies.next().await.unwrap().unwrap();
            }
        };
        assert!(growth_mib(attack).await < 100);
    });
}

#[test]
fn a_reader_does_not_wait_for_each_of_another_streams_subscriptions() {
    World::run(0, async |world| {
        let gateway = Gateway::start(&world).await;
        let crowded = fill(&gateway, 1, 8, &vec![1; 100_000]).await;
        let other = gateway.client.create_stream("other", 2, Default::default()).await.unwrap();
        let mut writer = other.writer();
        for key in 0..20 {
            writer.write([key], [1; 10_000]).await.unwrap();
        }
        writer.flush().await.unwrap();
        let until = Some(other.tail().await.unwrap());

        world.set_longest_poll(SECOND / 10_000);
        let (host, search) = (owner_of(&gateway, &crowded).await, subscription(&crowded, KeyRange::ALL));
        let mut crowd = Vec::from_iter(
            (0..5000).map(|_| host.subscribe(&Subscribe { preview: true, ..search }, MIB as u32)),
        );
        host.call(&GetRoutes).await.unwrap();
        let mut count_served = || crowd.iter_mut().filter_map(|it| it.next().now_or_never()?).count();
        let served_before = count_served();
        let mut reader = other.reader(ReadOptions { until, ..Default::default() }).await.unwrap();
        while reader.next_batch().await.unwrap().is_some() {}
        let served_meanwhile = count_served();
        println!("{served_before} were served before the reader came, and {served_meanwhile} while it read");
        assert!(served_before + served_meanwhile < 1000);
    });
}

#[test]
fn a_reader_does_not_wait_for_each_of_another_clients_subscriptions_to_the_same_stream() {
    for is_relayed in [false, true] {
        World::run(0, async |world| {
            world.set_tls(Credential::node());
            let gateway = Gateway::start(&world).await;
            let stream = fill(&gateway, 1, 0, b"").await;
            let mut writer = stream.writer();
            for key in 0..8 {
                writer.write([key], vec![1; 100_000]).await.unwrap();
            }
            writer.flush().await.unwrap();
            let (owner, hosts) = (owner_of(&gateway, &stream).await, gateway.deployment.host_addresses());
            let host = hosts.iter().find(|it| (*it != owner.address()) == is_relayed).unwrap();
            let connect = async |name: &str| {
                let grants = vec![Grant { right: Right::Read, prefix: "s".into() }];
                let token = gateway.client.create_token(Principal { client: name.parse().unwrap(), grants });
                let env = world.node(name).env().with_tls(Some(Credential::bearer(&token.await.unwrap())));
                let host =
                    Peer::new(&env, host.clone(), PeerSettings { cluster: None, rpc_timeout: 60 * SECOND });
                host.call(&GetRoutes).await.map(|_| host).unwrap()
            };
            let (mallory, ann) = (connect("mallory").await, connect("ann").await);
            let search = Subscribe { no_relay: false, preview: true, ..subscription(&stream, KeyRange::ALL) };
            ann.subscribe(&search, MIB as u32).next().await.unwrap().unwrap();

            world.set_longest_poll(SECOND / 10_000);
            let mut crowd = Vec::from_iter((0..5000).map(|_| mallory.subscribe(&search, MIB as u32)));
            mallory.call(&GetRoutes).await.unwrap();
            ann.subscribe(&search, MIB as u32).next().await.unwrap().unwrap();
            let served = crowd.iter_mut().filter_map(|it| it.next().now_or_never()??.ok()).count();
            println!("{served} were served first");
            assert!(served < 1000);
            assert!(crowd.pop().unwrap().next().await.is_some_and(|it| it.is_ok()), "the crowd was refused");
        });
    }
}

#[test]
fn a_lookup_of_old_numbers_does_not_wait_for_those_of_each_of_another_clients_streams() {
    World::run(0, async |world| {
        world.set_tls(Credential::node());
        let gateway = Gateway::start_with(&world, Tuning { hosts: 1, ..Tuning::default() }).await;
        let hosts = gateway.deployment.host_addresses();
        // Stores 2,000 irregular numbers in each stream, and gives lookups that read all their pages.
        let prepare = async |client: &str, streams: u32| {
            let grants = vec![Grant { right: Right::Admin, prefix: client.into() }];
            let token = gateway.client.create_token(Principal { client: client.parse().unwrap(), grants });
            let env = world.node(client).env().with_tls(Some(Credential::bearer(&token.await.unwrap())));
            let own = Client::connect_with(&env, &hosts, Default::default()).await.unwrap();
            let mut lookups = Vec::new();
            for name in (0..streams).map(|number| format!("{client}-{number}")) {
                let stream = own.create_stream(&name, 1, Default::default()).await.unwrap();
                let mut writer = stream.named_writer("till").await.unwrap();
                for step in 1..=2000 {
                    writer.write(Sequence(2 * step * step), "", "").await.unwrap();
                }
                writer.flush().await.unwrap();
                let Segment { id: anchor, container, .. } = stream.known_map().segments[0];
                lookups.push(FindOldNumbers {
                    no_relay: false,
                    container,
                    anchor,
                    name: WriterName::of("till"),
                    generation: writer.generation().1,
                    numbers: Vec::from_iter((1..=2000).map(|step| Sequence(2 * step * step + 1))),
                    since: Offset(0),
                });
            }
            (
                Peer::new(&env, hosts[0].clone(), PeerSettings { cluster: None, rpc_timeout: 60 * SECOND }),
                lookups,
            )
        };
        let ((mallory, many), (ann, one)) = (prepare("mallory", 30).await, prepare("ann", 1).await);
        let pages_read_during_anns = async || {
            let before = world.count("number_page_read");
            ann.call_while_wanted(&one[0]).await.unwrap();
            world.count("number_page_read") - before
        };
        let alone = pages_read_during_anns().await;
        let in_crowd = async |lookup| {
            loop {
                mallory.call_while_wanted(lookup).await.unwrap();
            }
        };
        world.set_longest_poll(SECOND / 10_000);
        let crowded = tokio::select! {
            biased;
            _ = join_all(many.iter().cycle().take(16 * 30).map(in_crowd)) => unreachable!(),
            pages = world.sleep(SECOND).then(|()| pages_read_during_anns()) => pages,
        };
        println!("{alone} pages alone, and {crowded} in the crowd");
        assert!(crowded < 100 * alone);
    });
}

/// 5,000 subscriptions wait at a segment's tail for keys that have no events, and one event comes. Gives how many have
/// searched it by the time that another stream has been written to.
fn followers_served_before_a_write(event_bytes: usize) -> usize {
    World::run(0, async |world| {
        let gateway = Gateway::start(&world).await;
        let crowded = fill(&gateway, 1, 1, b"first").await;
        let other = gateway.client.create_stream("other", 2, Default::default()).await.unwrap();
        let mut writer = other.writer();
        let mut write = async || {
            for key in 0..20 {
                writer.write([key], "payment").await.unwrap();
            }
            writer.flush().await.unwrap();
        };
        write().await;
        let host = owner_of(&gateway, &crowded).await;
        let follow = subscription(&crowded, KeyRange::new(0, 1).unwrap());
        let mut crowd = Vec::from_iter((0..5000).map(|_| host.subscribe(&follow, MIB as u32)));
        for replies in &mut crowd {
            replies.next().await.unwrap().unwrap();
        }

        world.set_longest_poll(SECOND / 10_000);
        crowded.writer().write("key", vec![1; event_bytes]).await.unwrap().await.unwrap();
        write().await;
        host.call(&GetRoutes).await.unwrap();
        let served = crowd.iter_mut().filter_map(|it| it.next().now_or_never()?).count();
        println!("{served} were served");
        served
    })
}

#[test]
fn a_write_does_not_wait_for_each_of_the_followers_that_another_streams_event_has_woken() {
    assert!(followers_served_before_a_write(MIB / 2) < 1000);
    assert!(followers_served_before_a_write(100) < 4000);
}

#[test]
fn thousands_of_subscriptions_hold_little_while_they_spread_a_commit() {
    World::run(0, async |world| {
        let host = Tuning::default().host.within(500_000_000);
        let gateway = Gateway::start_with(&world, Tuning { host, ..Tuning::default() }).await;
        let stream = fill(&gateway, 1, 0, b"").await;
        let mut transaction = gateway.client.begin(60 * SECOND).await.unwrap();
        for number in 0..2048 {
            let key = if number % 32 == 0 { "wanted" } else { "other" };
            transaction.write(&stream, key, [1; 1000]).await.unwrap();
        }
        transaction.commit().await.unwrap();
        let (host, hash) = (owner_of(&gateway, &stream).await, u64::from(KeyHash::of(b"wanted").0));
        let search = Subscribe {
            preview: true,
            ticks: Some(Ticks { next_in_ms: 60_000, every_ms: 60_000 }),
            ..subscription(&stream, KeyRange::new(hash, hash + 1).unwrap())
        };
        // They come a few at a time, so that each gets a whole delivery.
        let attack = async {
            let mut crowd = Vec::new();
            for _ in 0..50 {
                crowd.extend((0..100).map(|_| host.subscribe(&search, MIB as u32)));
                world.sleep(SECOND / 200).await;
            }
        };
        assert!(growth_mib(attack).await < 120);
    });
}

const STORAGE_LATENCY: Duration = Duration::from_millis(50);
const EVENT_BYTES: usize = 64 << 10;

/// The stream `s` has 32 MiB, and `other` has one event. They are in one container, and only in storage, which is slow.
async fn cold_streams(world: &World) -> (Gateway, Stream, Stream) {
    let mut host = Tuning::default().host.within(100_000_000);
    host.cache_for = SECOND;
    let gateway = Gateway::start_with(world, Tuning { host, ..Tuning::default() }).await;
    let stream = fill(&gateway, 1, 512, &[1; EVENT_BYTES]).await;
    let other = gateway.client.create_stream("other", 16, Default::default()).await.unwrap();
    let (map, container) = (other.known_map(), stream.known_map().segments[0].container);
    let beside = map.segments.iter().find(|it| it.container == container).unwrap();
    let key = (0..u32::MAX).map(u32::to_le_bytes).find(|key| beside.range.contains(KeyHash::of(key)));
    let mut writer = other.writer();
    writer.write(key.unwrap(), "cold").await.unwrap();
    writer.flush().await.unwrap();
    world.sleep(60 * SECOND).await;
    let env = world.env();
    gateway.deployment.backend.spoil_reads(move |read| env.sleep(STORAGE_LATENCY).map(|()| read).boxed());
    (gateway, stream, other)
}

/// Asks for a few bytes of each block in turn, and comes back to one only when the cache has dropped it.
fn glance(stream: &Stream, number: u64) -> Subscribe {
    let from = Offset(number % 120 * (256 << 10) + 1000);
    Subscribe { from, until: Some(from + 8), preview: true, ..subscription(stream, KeyRange::ALL) }
}

#[test]
fn reads_that_are_given_up_at_once_leave_no_backlog_of_fetches_from_storage() {
    World::run(0, async |world| {
        let (gateway, stream, _) = cold_streams(&world).await;
        let host = owner_of(&gateway, &stream).await;
        for first in (0..2000).step_by(20) {
            let _given_up =
                Vec::from_iter((first..first + 20).map(|it| host.subscribe(&glance(&stream, it), 1)));
            host.call(&GetRoutes).await.unwrap();
        }
        let before = world.count("block_fetched");
        world.sleep(10 * SECOND).await;
        let backlog = world.count("block_fetched") - before;
        assert!(before > 0 && backlog < 100, "{backlog} blocks were fetched for no one, after {before}");
    });
}

#[test]
fn a_read_from_storage_does_not_wait_for_each_of_another_streams() {
    World::run(0, async |world| {
        let (gateway, stream, other) = cold_streams(&world).await;
        let host = owner_of(&gateway, &stream).await;
        let _crowd = Vec::from_iter((0..5000).map(|it| host.subscribe(&glance(&stream, it), 1)));
        host.call(&GetRoutes).await.unwrap();
        let before = world.count("block_fetched");
        other.reader(Default::default()).await.unwrap().next_event().await.unwrap().unwrap();
        let meanwhile = world.count("block_fetched") - before;
        assert!((1..200).contains(&meanwhile), "{meanwhile} blocks were fetched meanwhile");
    });
}
