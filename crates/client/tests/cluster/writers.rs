use anabranch_client::{
    Error, ErrorKind, MAX_PAYLOAD_BYTES, ScalePlan, Sequence, Settings, Stream, WriteCounts,
};
use futures::FutureExt;

use crate::events::{key, payload, read, require_exactly, write};
use crate::rig::run;
use crate::{MILLISECOND, SECOND};

#[test]
fn events_keep_their_order_through_scales_and_resets_and_a_crash() {
    run(10, async |cluster| {
        let (admin, world) = (cluster.stream("events", 4).await, &cluster.world);
        let stream = cluster.client("writer").await.stream("events").await.unwrap();
        let load = async {
            let mut writer = stream.writer();
            for number in 0..4000 {
                writer.write(key(number), payload(number)).await.unwrap();
                world.sleep(MILLISECOND).await;
            }
            writer.flush().await.unwrap();
        };
        let trouble = async {
            let mut rng = world.rng();
            for turn in 0..20 {
                admin.scale(ScalePlan::To(rng.u32(1..12))).await.unwrap();
                world.reset(&world.node("writer"), &cluster.hosts[rng.usize(..3)]);
                world.sleep(MILLISECOND * rng.u32(..100)).await;
                if turn == 10 {
                    cluster.hosts[1].crash();
                }
            }
        };
        futures::join!(load, trouble);
        require_exactly(&read(&admin).await, 0..4000);
        assert!(world.count("client_followed_scale") > 1);
    });
}

#[test]
fn fifty_thousand_writers_lose_and_double_nothing_when_an_owner_freezes_and_wakes() {
    run(1, async |cluster| {
        let (stream, world) = (cluster.stream("events", 6).await, &cluster.world);
        let mut writers: Vec<_> = (0..50_000).map(|_| stream.writer()).collect();
        for round in 0..3 {
            for (index, writer) in (0_u64..).zip(&mut writers) {
                writer.write(index.to_le_bytes(), [round]).await.unwrap();
            }
            world.sleep(MILLISECOND * 3).await;
            match round {
                0 => cluster.hosts[0].pause(),
                1 => world.sleep(SECOND * 20).map(|()| cluster.hosts[0].resume()).await,
                _ => {}
            }
        }
        for writer in &mut writers {
            writer.flush().await.unwrap();
        }
        let mut rounds = vec![Vec::new(); writers.len()];
        for event in read(&stream).await {
            rounds[u64::from_le_bytes(event.key().try_into().unwrap()) as usize].push(event.payload()[0]);
        }
        assert!(rounds.iter().all(|rounds| rounds == &[0, 1, 2]));
    });
}

async fn replay(stream: &Stream, events: u64) -> anabranch_client::NamedWriter {
    let mut writer = stream.named_writer("till").await.unwrap();
    for number in 0..events {
        writer.write(Sequence(number + 1), key(number), payload(number)).await.unwrap();
    }
    writer
}

#[test]
fn a_named_writer_that_is_killed_in_flight_replays_its_outbox_across_scales() {
    run(10, async |cluster| {
        let (admin, world, mut rng) =
            (cluster.stream("events", 3).await, &cluster.world, cluster.world.rng());
        for life in 1..=8 {
            replay(&cluster.client("till").await.stream("events").await.unwrap(), life * 100).await;
            let kill = world.sleep(MILLISECOND * rng.u32(1..8)).map(|()| world.node("till").crash());
            futures::join!(admin.scale(ScalePlan::To(rng.u32(1..9))), kill).0.unwrap();
        }
        replay(&admin, 900).await.flush().await.unwrap();
        require_exactly(&read(&admin).await, 0..900);
    });
}

#[test]
fn a_named_writer_says_how_many_events_it_stored_and_skipped_though_its_connections_break() {
    run(10, async |cluster| {
        let (admin, world) = (cluster.stream("events", 3).await, &cluster.world);
        replay(&admin, 100).await.flush().await.unwrap();
        admin.scale(ScalePlan::To(5)).await.unwrap();
        replay(&admin, 200).await.flush().await.unwrap();
        let mut writer = replay(&cluster.client("till").await.stream("events").await.unwrap(), 300).await;
        world.sleep(MILLISECOND * world.rng().u32(1..4)).await;
        cluster.hosts.iter().for_each(|host| world.reset(&world.node("till"), host));
        writer.flush().await.unwrap();
        assert_eq!(writer.highest_stored(), Some(Sequence(200)));
        assert_eq!(writer.counts(), WriteCounts { stored: 100, skipped: 200 });
    });
}

#[test]
fn a_named_writer_that_is_forgotten_is_stored_again() {
    run(1, async |cluster| {
        let stream = cluster.stream("events", 3).await;
        replay(&stream, 50).await.flush().await.unwrap();
        stream.scale(ScalePlan::To(5)).await.unwrap();
        stream.forget_writer("till").await.unwrap();
        let mut writer = replay(&stream, 50).await;
        writer.flush().await.unwrap();
        assert_eq!(read(&stream).await.len(), 100);
        assert!(matches!(writer.write(Sequence(50), "key", "").await, Err(Error::Invalid(_))));
    });
}

#[test]
fn writes_wait_while_the_buffer_is_full() {
    run(1, async |cluster| {
        cluster.stream("events", 1).await;
        let settings = Settings { write_buffer_bytes: 100_000, ..Settings::default() };
        let stream = cluster.client_on(&cluster.world.env(), settings).await.stream("events").await.unwrap();
        let mut writer = stream.writer();
        let accepted = std::iter::from_fn(|| writer.write("key", [0; 10_000]).now_or_never()).count();
        assert_eq!(accepted, 9);
        writer.write("key", "last").await.unwrap().await.unwrap();
        assert_eq!(read(&stream).await.len(), 10);
    });
}

#[test]
fn the_largest_event_is_stored_and_a_larger_one_is_refused() {
    run(1, async |cluster| {
        let stream = cluster.stream("events", 2).await;
        let (mut writer, bytes) = (stream.writer(), vec![7; MAX_PAYLOAD_BYTES + 1]);
        assert!(matches!(writer.write("key", &bytes).await, Err(Error::TooLarge { .. })));
        writer.write("key", &bytes[1..]).await.unwrap().await.unwrap();
        assert!(read(&stream).await[0].payload() == &bytes[1..]);
    });
}

#[test]
fn a_bad_name_an_unknown_stream_and_a_deleted_one_are_refused() {
    run(1, async |cluster| {
        let client = cluster.client("user").await;
        assert!(matches!(client.stream("no spaces").await, Err(Error::Invalid(_))));
        assert!(matches!(client.stream("events").await, Err(Error::UnknownStream(_))));
        let stream = cluster.stream("events", 2).await;
        write(&stream, 0..10).await;
        stream.delete().await.unwrap();
        let heir = cluster.stream("events", 2).await;
        let ack = stream.writer().write("key", "late").await.unwrap();
        assert_eq!(ack.await.unwrap_err().kind(), ErrorKind::Refused);
        assert!(matches!(stream.describe().await, Err(Error::NotFound(_))));
        assert!(read(&heir).await.is_empty());
    });
}
