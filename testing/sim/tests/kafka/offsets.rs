//! Finding records by offset and by time.

use anabranch_client::{Chain, ChainedEvent};
use anabranch_kafka::CHECKPOINTS_STREAM;
use anabranch_records::{Batch, Partition, StoredBatch};
use anabranch_sim::kafka::{batch, fetch_request};
use anabranch_storage::file_store::Conditions;
use anabranch_world::World;
use bytes::Bytes;
use kafka_protocol::ResponseError::OffsetOutOfRange;

use super::site::{LITTLE_MEMORY, Site, TOPIC, numbered};
use crate::rig::{SECOND, tiering_soon};

/// Sixty batches of two records and 200 KB. Record `n` has the time `10 * n`, but record 31 has 900.
fn large_batches() -> Vec<Bytes> {
    let record = |number: i32| {
        (if number == 31 { 900 } else { 10 * i64::from(number) }, vec![number as u8; 100_000].into())
    };
    (0..60).map(|it| batch(Some((7, 0, 2 * it)), [record(2 * it), record(2 * it + 1)])).collect()
}

async fn with_large_batches(world: &World) -> Site {
    let mut tuning = tiering_soon();
    tuning.kafka_memory_bytes = Some(LITTLE_MEMORY);
    let site = Site::tuned(world, tuning, 1).await;
    for (batches, segments) in large_batches().chunks(30).zip([3, 1]) {
        for batches in batches.chunks(5) {
            site.produce(0, batches).await;
            world.sleep(SECOND).await;
        }
        site.scale(segments).await;
    }
    world.sleep(2 * SECOND).await;
    site
}

#[test]
fn consumers_that_are_behind_get_each_record_once_from_scans_that_read_ahead() {
    World::run(1, |world| async move {
        let tuning =
            anabranch_sim::pipeline::Tuning { kafka_memory_bytes: Some(32 << 20), ..Default::default() };
        let site = Site::tuned(&world, tuning, 1).await;
        let values = Vec::from_iter((0..150_u8).map(|it| bytes::Bytes::from(vec![it; 80_000])));
        for (part, segments) in values.chunks(50).zip([2, 1, 3]) {
            let batches = part.iter().map(|it| anabranch_sim::kafka::batch(None, [(0, it.clone())]));
            site.produce(0, &Vec::from_iter(batches)).await;
            site.scale(segments).await;
        }
        // Two thirds of them fit in the cache.
        let (address, expected) = (&site.cluster.seeds[0], Vec::from_iter((0..).zip(values)));
        let (first, second) = tokio::join!(site.read(address, 0), site.read(address, 0));
        assert!(first == expected && second == expected && world.count("kafka_scan_kept") > 4);
    });
}

#[test]
fn a_fetch_that_starts_inside_a_batch_gets_all_of_it_however_little_it_asks_for() {
    World::run(1, |world| async move {
        let site = with_large_batches(&world).await;
        for address in &site.cluster.seeds {
            site.offset_at(address, 0, -1).await;
            let mut connection = site.connect(address).await;
            for offset in [119, 1, 77, 42, 0, 61] {
                let fetched = connection.fetch(&fetch_request(TOPIC, 0, offset, 1)).await.unwrap().unwrap();
                let found =
                    fetched.records.iter().map(|it| (it.offset, it.value.as_ref().unwrap()[0].into()));
                assert!(found.eq([offset & !1, offset | 1].map(|it| (it, it))), "from {offset}");
                assert_eq!((fetched.start, fetched.end), (0, 120));
            }
            let mut fetch =
                async |offset| connection.fetch(&fetch_request(TOPIC, 0, offset, 1)).await.unwrap();
            assert!(fetch(120).await.unwrap().records.is_empty());
            assert_eq!([fetch(121).await.err(), fetch(-1).await.err()], [Some(OffsetOutOfRange); 2]);
        }
    });
}

#[test]
fn a_search_by_time_finds_the_first_record_that_is_as_late_though_times_are_out_of_order() {
    World::run(1, |world| async move {
        let site = with_large_batches(&world).await;
        for address in &site.cluster.seeds {
            for (time_ms, offset) in
                [(0, 0), (1, 1), (300, 30), (301, 31), (900, 31), (901, 91), (1190, 119), (1191, -1)]
            {
                assert_eq!(site.offset_at(address, 0, time_ms).await, offset, "at {time_ms}");
            }
        }
    });
}

#[test]
fn a_new_leader_starts_from_saved_checkpoints_and_knows_the_producers() {
    World::run(1, |world| async move {
        let site = with_large_batches(&world).await;
        let (_twin, address) = site.add_twin("twin", &site.leader(0).await);
        let mut connection = site.connect(&address).await;
        assert_eq!(connection.produce(TOPIC, 0, large_batches()[58].clone()).await.unwrap(), Ok(116));
        assert!(world.count("kafka_checkpoints_loaded") > 0);
        assert!(
            site.rig
                .client
                .stream(CHECKPOINTS_STREAM)
                .await
                .unwrap()
                .describe()
                .await
                .unwrap()
                .summary
                .compaction
                .is_some()
        );
        // It has read none of the topic's old events, so it needs no storage to go on.
        site.rig.deployment.set_storage(Conditions { outage: true, ..Conditions::default() }).await;
        assert_eq!(connection.produce(TOPIC, 0, numbered(7, 120..121)).await.unwrap(), Ok(120));
    });
}

#[test]
fn checkpoints_that_are_gone_spoilt_or_of_an_earlier_topic_change_no_offset() {
    World::run(1, |world| async move {
        let site = with_large_batches(&world).await;
        let checkpoints = site.rig.client.stream(CHECKPOINTS_STREAM).await.unwrap();
        let saved = checkpoints.latest("orders/0").await.unwrap().unwrap();
        let end_for_a_new_listener =
            async |name| site.offset_at(&site.add_twin(name, &site.cluster.seeds[0]).1, 0, -1).await;
        checkpoints.writer().write("orders/0", &saved.payload()[..20]).await.unwrap().await.unwrap();
        assert_eq!(end_for_a_new_listener("first").await, 120);

        checkpoints.writer().write("orders/0", saved.payload()).await.unwrap().await.unwrap();
        site.topic.delete().await.unwrap();
        site.rig.client.create_topic(TOPIC, 1, None, Default::default()).await.unwrap();
        assert_eq!(end_for_a_new_listener("second").await, 0);
        assert_eq!(site.produce(0, &[numbered(7, 0..3)]).await, [0]);

        checkpoints.delete().await.unwrap();
        assert_eq!(end_for_a_new_listener("third").await, 3);
    });
}

/// After a restore too, a checkpoint may lie beyond all that its topic has.
#[test]
fn a_checkpoint_whose_position_is_not_the_topics_is_ignored() {
    World::run(1, |world| async move {
        let site = with_large_batches(&world).await;
        site.rig.client.create_topic("other", 1, None, Default::default()).await.unwrap();
        site.scale(2).await;
        world.sleep(2 * SECOND).await;
        let checkpoints = site.rig.client.stream(CHECKPOINTS_STREAM).await.unwrap();
        let saved = checkpoints.latest("orders/0").await.unwrap().unwrap();
        checkpoints.writer().write("other/0", saved.payload()).await.unwrap().await.unwrap();
        assert_eq!(
            site.connect(&site.cluster.seeds[0]).await.offset_at("other", 0, -1).await.unwrap(),
            Ok(0)
        );
    });
}

#[test]
fn a_sealed_segment_takes_not_even_a_chains_first_append() {
    World::run(1, |world| async move {
        let (site, partition) = (Site::start(&world, 1).await, Partition::new(0, 1).unwrap());
        let (chain, segment) = (Chain::new(&site.topic, 0), site.topic.known_map().segments[0]);
        site.scale(2).await;
        let event = StoredBatch { link: Some(1), ..StoredBatch::unlinked(partition, Batch::gap(1)) }
            .to_event()
            .unwrap();
        assert_eq!(
            chain.append(segment, vec![ChainedEvent { previous: 0, link: 1, is_urgent: false, event }]).await,
            [Ok(false)]
        );
    });
}

#[test]
fn a_listener_that_has_fallen_behind_gives_no_old_end_and_calls_no_offset_out_of_range() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let (twin, address) = site.add_twin("twin", &site.cluster.seeds[0]);
        assert_eq!(site.offset_at(&address, 0, -1).await, 0);
        site.rig.deployment.hosts().iter().for_each(|host| world.cut(&twin.node, &host.node));
        site.produce(0, &[numbered(7, 0..5)]).await;
        let mut connection = site.connect(&address).await;
        assert!(connection.offset_at(TOPIC, 0, -1).await.unwrap().unwrap_err().is_retriable());
        assert!(
            connection.fetch(&fetch_request(TOPIC, 0, 3, 1000)).await.unwrap().err().unwrap().is_retriable()
        );
        world.heal();
        assert_eq!(site.offset_at(&address, 0, -1).await, 5);
    });
}

#[test]
fn a_waiting_fetch_ends_as_soon_as_a_record_comes() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let mut connection = site.connect(&site.cluster.seeds[0]).await;
        let (request, began) = (fetch_request(TOPIC, 0, 0, 1000).with_max_wait_ms(20_000), world.elapsed());
        let produce = async {
            world.sleep(3 * SECOND).await;
            site.produce(0, &[numbered(7, 0..2)]).await
        };
        assert_eq!(tokio::join!(connection.fetch(&request), produce).0.unwrap().unwrap().records.len(), 2);
        assert!(world.elapsed() - began < 4 * SECOND);
    });
}

/// A consumer reads until it has reached the end offset, and would wait for ever before a gap with nothing in it.
#[test]
fn offsets_without_records_at_the_end_are_served_as_an_empty_batch() {
    World::run(1, |world| async move {
        let (site, partition) = (Site::start(&world, 1).await, Partition::new(0, 1).unwrap());
        site.produce(0, &[numbered(7, 0..2)]).await;
        let (chain, segment) = (Chain::new(&site.topic, 0), site.topic.known_map().segments[0]);
        let event = StoredBatch { link: Some(1), ..StoredBatch::unlinked(partition, Batch::gap(100)) }
            .to_event()
            .unwrap();
        let previous = chain.end_in(segment).await.unwrap().link;
        assert_eq!(
            chain.append(segment, vec![ChainedEvent { previous, link: 1, is_urgent: false, event }]).await,
            [Ok(true)]
        );
        assert_eq!(site.offset_at(&site.cluster.seeds[0], 0, -1).await, 102);
        let fetched = site
            .connect(&site.cluster.seeds[0])
            .await
            .fetch(&fetch_request(TOPIC, 0, 50, 1))
            .await
            .unwrap()
            .unwrap();
        assert_eq!(
            (fetched.records.len(), Batch::parse(fetched.bytes).unwrap().end_offset()),
            (0, fetched.end)
        );
        assert_eq!(site.produce(0, &[numbered(7, 2..3)]).await, [102]);
    });
}
