//! Native clients and Kafka's use the same topics.

use std::collections::BTreeSet;

use anabranch_client::{
    Error, Event, KeyRange, NewEvent, Position, ReadOptions, Sequence, Start, StoredEvent, Stream, Timestamp,
};
use anabranch_records::Partition;
use anabranch_sim::kafka::fetch_request;
use anabranch_world::World;
use bytes::{Bytes, BytesMut};

use super::site::{Site, TOPIC, numbered, value};
use crate::rig::SECOND;

pub async fn read(topic: &Stream, options: ReadOptions) -> Vec<StoredEvent> {
    let options = ReadOptions { until: Some(topic.tail().await.unwrap()), ..options };
    let (mut reader, mut events) = (topic.reader(options).await.unwrap(), Vec::new());
    while let Some(batch) = reader.next_batch().await.unwrap() {
        events.extend(batch);
    }
    events
}

#[test]
fn kafkas_consumers_get_what_any_native_writer_writes_in_the_partition_that_java_would_choose() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 5).await;
        let (topic, partition) = (
            site.rig.client.stream(TOPIC).await.unwrap(),
            Partition::for_record_key(b"card", 5).index() as i32,
        );
        site.produce(partition, &[numbered(7, 0..2)]).await;
        let event = NewEvent {
            key: b"card",
            payload: Some(b"plain"),
            headers: &[("trace", b"1")],
            time: Timestamp(5_000_123),
        };
        topic.writer().write_event(event.encode(&mut BytesMut::new()).unwrap()).await.unwrap().await.unwrap();
        for _ in 0..2 {
            topic
                .named_writer("till")
                .await
                .unwrap()
                .write(Sequence(1), "card", "named")
                .await
                .unwrap()
                .await
                .unwrap();
        }
        let mut transaction = site.rig.client.begin(60 * SECOND).await.unwrap();
        let tombstone = Event::tombstone(&mut BytesMut::new(), b"card", Timestamp(0)).unwrap();
        transaction.write_event(&topic, &tombstone).await.unwrap();
        transaction.flush().await.unwrap();
        site.scale(3).await;
        assert_eq!(site.produce(partition, &[numbered(7, 2..3)]).await, [4]);
        transaction.commit().await.unwrap();

        let values = [value(7, 0), value(7, 1), "plain".into(), "named".into(), value(7, 2), Bytes::new()];
        assert_eq!(site.agreed(partition).await, Vec::from_iter((0..).zip(values)));
        let request = fetch_request(TOPIC, partition, 2, 10_000);
        let records =
            site.connect(&site.cluster.seeds[0]).await.fetch(&request).await.unwrap().unwrap().records;
        assert_eq!((records[0].key.clone(), records[0].timestamp), (Some("card".into()), 5000));
        assert_eq!(records[0].headers[&b"trace"[..]], Some("1".into()));
        assert_eq!(records[3].value, None);
        let own = read(&topic, ReadOptions { key: Some(b"card".into()), ..Default::default() }).await;
        assert_eq!((own.len(), own[0].time(), own[0].header("trace")), (3, event.time, Some(&b"1"[..])));
        assert!(own[2].is_tombstone() && topic.latest("card").await.unwrap().is_none());
    });
}

#[test]
fn a_native_reader_gets_each_record_once_wherever_in_a_batch_it_stops() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 3).await;
        for (round, segments) in (0..2).zip([1, 4]) {
            for partition in 0..3 {
                site.produce(
                    partition,
                    &[0, 3].map(|it| numbered(partition.into(), 6 * round + it..6 * round + it + 3)),
                )
                .await;
            }
            site.scale(segments).await;
        }
        let all = read(&site.topic, ReadOptions::default()).await;
        assert_eq!((all.len(), BTreeSet::from_iter(all.iter().map(StoredEvent::id)).len()), (36, 36));
        let check = |events: &[StoredEvent]| {
            for partition in 0..3 {
                let own = events.iter().map(|it| it.payload()).filter(|it| it[0] == b'0' + partition as u8);
                assert!(
                    own.eq(Vec::from_iter((0..12).map(|it| value(partition, it))).iter().map(|it| &it[..]))
                );
            }
        };
        check(&all);

        let (mut position, mut events) = (site.topic.head().await.unwrap(), Vec::new());
        while events.len() < all.len() {
            let at =
                |position: &Position| ReadOptions { from: Start::At(position.clone()), ..Default::default() };
            let mut reader = site.topic.reader(at(&position)).await.unwrap();
            let undone = reader.next_batch().await.unwrap().unwrap();
            assert!(reader.unread(&undone[0]));
            let undone = reader.next_event().await.unwrap().unwrap();
            assert!(reader.unread(&undone));
            events.extend(reader.next_event().await.unwrap());
            position = reader.position();
            let mut with_the_rest = events.clone();
            for keys in KeyRange::ALL.divide(3) {
                with_the_rest.extend(read(&site.topic, ReadOptions { keys, ..at(&position) }).await);
            }
            check(&with_the_rest);
        }
        check(&events);
    });
}

#[test]
fn what_would_misread_a_topic_is_refused() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let says = |error: Option<Error>, text| {
            assert!(error.as_ref().unwrap().to_string().contains(text), "{error:?}")
        };
        says(site.topic.worker("group", Default::default()).await.err(), "no stage or sink");
        says(site.topic.sink("group", Default::default()).await.err(), "no stage or sink");
        says(
            site.rig.client.create_topic("wide", 4097, None, Default::default()).await.err(),
            "1 to 4096 partitions",
        );
    });
}
