//! Without security, so only the API's totals apply.

use std::time::Duration;

use anabranch_client::Stream;
use anabranch_fuzz::gateway::{Connection, Gateway, request};
use anabranch_model::{ContainerId, KeyHash, KeyRange, Offset, Place, Position, Segment, Token};
use anabranch_world::{Conditions, World};
use futures::future::join_all;

use crate::costs::allocator::{growth_mib, held_bytes};

pub const MIB: usize = 1 << 20;
pub const SECOND: Duration = Duration::from_secs(1);

/// The stream `s`, with so many events, spread evenly over its segments. They have been tiered when this returns.
pub async fn fill(gateway: &Gateway, segments: u32, events: usize, payload: &[u8]) -> Stream {
    let creation = gateway.client.create_stream("s", segments, Default::default());
    let stream = gateway.deployment.finish("a stream", creation).await;
    let mut writer = stream.writer();
    for segment in stream.known_map().segments.iter().cycle().take(events) {
        let key = (0..u32::MAX).map(u32::to_le_bytes).find(|key| segment.range.contains(KeyHash::of(key)));
        writer.write(key.unwrap(), payload).await.unwrap();
    }
    writer.flush().await.unwrap();
    gateway.deployment.world().sleep(12 * SECOND).await;
    stream
}

/// Makes so many copies of a request, and gives the connections on which it succeeded. No body is read.
async fn begin(gateway: &Gateway, target: &str, copies: usize) -> Vec<Connection> {
    let begin = async |_| {
        let mut connection = gateway.send(&request(target, b"")).await;
        (connection.status().await == Some(200)).then_some(connection)
    };
    join_all((0..copies).map(begin)).await.into_iter().flatten().collect()
}

async fn follow_from(gateway: &Gateway, stream: &Stream, segment: Segment, places: u64) -> Vec<Connection> {
    let segment = Segment { range: KeyRange::new(0, 2 * places).unwrap(), ..segment };
    // Neighbours differ, so that they cannot be read as one.
    let offsets = [Offset(0), stream.tail().await.unwrap().places[0].offset];
    let place = |index| Place {
        range: KeyRange::new(2 * index, 2 * index + 2).unwrap(),
        segment,
        offset: offsets[index as usize % 2],
    };
    let shares = KeyRange::ALL.width() / segment.range.width();
    let position = Position { cluster: None, stream: stream.id(), places: (0..places).map(place).collect() };
    begin(gateway, &format!("GET /v1/streams/s/follow?share=0/{shares}&from={}", Token::from(position)), 16)
        .await
}

#[test]
fn a_position_of_thousands_of_places_counts_as_many_readers() {
    World::run(0, async |world| {
        let gateway = Gateway::start(&world).await;
        let stream = fill(&gateway, 1, 1, b"news").await;
        assert_eq!(follow_from(&gateway, &stream, stream.known_map().segments[0], 4096).await.len(), 4);
    });
}

#[test]
fn places_in_a_container_that_does_not_exist_are_not_all_tried_ten_times_a_second() {
    World::run(0, async |world| {
        let gateway = Gateway::start(&world).await;
        let stream = fill(&gateway, 1, 1, b"news").await;
        let nowhere = Segment { container: ContainerId(99), ..stream.known_map().segments[0] };
        let followers = follow_from(&gateway, &stream, nowhere, 256).await;
        world.sleep(5 * SECOND).await;
        let before = world.count("client_resubscribed");
        world.sleep(2 * SECOND).await;
        let tries_per_s = (world.count("client_resubscribed") - before) / 2;
        assert!(followers.len() == 16 && tries_per_s < 16 * 500, "{tries_per_s} tries a second");
    });
}

#[test]
fn a_follower_whose_stream_outgrows_the_room_for_readers_is_told_to_try_again_and_misses_nothing() {
    World::run(0, async |world| {
        let gateway = Gateway::start(&world).await;
        let stream = fill(&gateway, 1, 0, b"").await;
        let mut followers = begin(&gateway, "GET /v1/streams/s/follow", 64).await;
        stream.scale(anabranch_client::ScalePlan::To(257)).await.unwrap();
        stream.writer().write("key", "news").await.unwrap().await.unwrap();
        // There is room for a few, and which those are depends on the order in which they hear of the scale.
        let mut turned_away = Vec::new();
        for follower in &mut followers {
            let (first, last) = (follower.line().await.unwrap(), follower.line().await.unwrap());
            if last["events"][0]["data"] != "news" {
                assert_eq!(last["kind"], "not_applied", "{last}");
                turned_away.push(first);
            }
        }
        // Each now counts as two readers, of the 64 that there is room for.
        assert!(turned_away.len() >= 32, "only {} were turned away", turned_away.len());
        drop(followers);
        for first in turned_away {
            world.sleep(SECOND).await;
            let rest = format!("GET /v1/streams/s/events?from={}", first["position"].as_str().unwrap());
            assert_eq!(gateway.call(&rest, b"").await.1["events"][0]["data"], "news");
        }
    });
}

#[test]
fn batches_of_tiny_events_are_charged_for_the_key_that_each_takes_from_the_query() {
    World::run(0, async |world| {
        let gateway = Gateway::start(&world).await;
        let (target, lines) =
            (format!("POST /v1/streams/s/batch?key={}", "k".repeat(1024)), "{\"data\":0}\n");
        let batch = lines.repeat(10_000);
        let flood = async { drop(join_all((0..50).map(|_| gateway.call(&target, batch.as_bytes()))).await) };
        assert!(growth_mib(flood).await < 64 + 32);

        fill(&gateway, 1, 0, b"").await;
        assert_eq!(gateway.call(&target, batch.as_bytes()).await.1["stored"], 10_000);
        let never_fits = format!("{{\"data\":\"{}\"}}\n", "x".repeat(1000)).repeat(10_000);
        assert_eq!(gateway.call(&target, never_fits.as_bytes()).await.0, 413);
    });
}

/// Sixteen followers stop reading. Then one reads on, and must get every event.
fn growth_under_deaf_followers_mib(segments: u32, events: usize, payload: &[u8]) -> isize {
    World::run(0, async |world| {
        let (gateway, mut followers) = (Gateway::start(&world).await, Vec::new());
        fill(&gateway, segments, events, payload).await;
        let stall = async {
            followers = begin(&gateway, "GET /v1/streams/s/follow", 16).await;
            world.sleep(5 * SECOND).await;
        };
        let growth_mib = growth_mib(stall).await;
        let (mut follower, mut read) = (followers.swap_remove(15), 0);
        drop(followers);
        while read < events {
            read += follower.line().await.unwrap()["events"].as_array().unwrap().len();
        }
        assert_eq!(read, events);
        growth_mib
    })
}

/// The hosts' caches take the stream's 96 MiB, in this test and the next.
#[test]
fn deaf_followers_hold_no_event_for_each_segment() {
    assert!(growth_under_deaf_followers_mib(48, 96, &vec![b'x'; MIB]) < 96 + 128);
}

#[test]
fn deaf_followers_hold_no_large_event_as_json() {
    assert!(growth_under_deaf_followers_mib(1, 2, &vec![1; 8 * MIB]) < 2 * 128);
}

#[test]
fn answers_that_are_not_read_are_charged_until_they_are() {
    World::run(0, async |world| {
        let gateway = Gateway::start(&world).await;
        fill(&gateway, 4096, 0, b"").await;
        let answer_bytes = gateway.call("GET /v1/streams/s", b"").await.1.to_string().len();
        world.set_conditions(Conditions { buffer_bytes: 64 << 10, ..Conditions::default() });
        let mut unread = Vec::new();
        for _ in 0..30 {
            unread.extend(begin(&gateway, "GET /v1/streams/s", 10).await);
        }
        assert!(unread.len() * answer_bytes <= 64 * MIB, "{} of {answer_bytes} bytes", unread.len());
        drop(unread);
        world.sleep(SECOND).await;
        assert_eq!(gateway.call("GET /v1/streams/s", b"").await.0, 200);
    });
}

/// What the gateway still holds once so many names have each been sent these batches, and been answered.
fn held_for_idle_writers_mib(names: usize, batches: &[&[u64]]) -> isize {
    let line = |number: &u64| format!("{{\"data\":0,\"sequence\":{number}}}\n");
    let batches = Vec::from_iter(batches.iter().map(|numbers| String::from_iter(numbers.iter().map(line))));
    World::run(0, async |world| {
        let gateway = Gateway::start(&world).await;
        fill(&gateway, 1, 0, b"").await;
        for name in 0..names {
            let opened = gateway.call(&format!("POST /v1/streams/s/writer?writer={name}"), b"").await.1;
            let generation = opened["generation"].as_str().unwrap();
            let target = format!("POST /v1/streams/s/batch?writer={name}&generation={generation}");
            for batch in &batches {
                assert_eq!(gateway.call(&target, batch.as_bytes()).await.0, 200);
            }
        }
        let before_bytes = held_bytes();
        world.node("gateway").crash();
        world.sleep(Duration::from_micros(1)).await;
        let held_mib = (before_bytes - held_bytes()) >> 20;
        println!("it held {held_mib} MiB");
        held_mib
    })
}

#[test]
fn idle_named_writers_keep_no_room_for_their_largest_batches() {
    assert!(held_for_idle_writers_mib(32, &[&Vec::from_iter(1..=10_000)]) < 2);
}

/// The repeat opens the name again, and is told of all its short series of numbers.
#[test]
fn idle_named_writers_are_counted_by_the_used_numbers_that_they_keep() {
    let short_series = Vec::from_iter((0..24 * 60).map(|index| 1 + 2 * index + index / 60));
    assert!(held_for_idle_writers_mib(512, &[&short_series, &[1]]) < 12);
}
