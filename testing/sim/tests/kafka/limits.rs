//! What a client can make a listener hold, and for how long.

use anabranch_sim::Credential;
use anabranch_sim::kafka::{self, batch, fetch_request, produce_request};
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;
use kafka_protocol::ResponseError::MessageTooLarge;
use kafka_protocol::messages::ApiVersionsRequest;

use super::site::{LITTLE_MEMORY, Site, TOPIC, numbered};
use crate::rig::SECOND;

async fn small_site(world: &World) -> Site {
    Site::tuned(world, Tuning { kafka_memory_bytes: Some(LITTLE_MEMORY), ..Tuning::default() }, 1).await
}

#[test]
fn a_request_past_a_limit_is_refused_at_once_and_the_largest_batch_is_served() {
    World::run(1, |world| async move {
        let site = small_site(&world).await;
        for (length, key) in [(u32::MAX, 0), ((16 << 20) + 1, 0), ((1 << 20) + 1, 3), (0, 3)] {
            let (mut connection, began) = (site.connect_to_leader(0).await, world.elapsed());
            connection.send_frame(length, &[0, key]).await.unwrap();
            assert!(connection.receive_frame().await.is_err() && world.elapsed() - began < SECOND);
        }
        let mut connection = site.connect_to_leader(0).await;
        let of_size = |bytes| batch(None, [(0, vec![1; bytes].into())]);
        assert_eq!(connection.produce(TOPIC, 0, of_size(8 << 20)).await.unwrap(), Err(MessageTooLarge));
        assert_eq!(connection.produce(TOPIC, 0, of_size((8 << 20) - 200)).await.unwrap(), Ok(0));
        assert_eq!(site.agreed(0).await[0].1.len(), (8 << 20) - 200);
    });
}

#[test]
fn clients_that_stall_hold_up_no_small_request_and_lose_their_room_in_the_end() {
    World::run(1, |world| async move {
        let site = small_site(&world).await;
        site.produce(0, &[batch(None, [(0, vec![1; 4 << 20].into())])]).await;
        let (mut sender, mut reader) = (site.connect_to_leader(0).await, site.connect_to_leader(0).await);
        sender.send_frame(16 << 20, &[0, 0]).await.unwrap();
        reader.send(&fetch_request(TOPIC, 0, 0, 1), 12).await.unwrap();
        let (mut other, began) = (site.connect_to_leader(0).await, world.elapsed());
        assert_eq!(other.produce(TOPIC, 0, numbered(7, 0..1)).await.unwrap(), Ok(1));
        assert!(world.elapsed() - began < SECOND);
        assert_eq!(
            other.produce(TOPIC, 0, batch(None, [(0, vec![1; 100_000].into())])).await.unwrap(),
            Ok(2)
        );
        assert_eq!(other.fetch(&fetch_request(TOPIC, 0, 1, 1)).await.unwrap().unwrap().records.len(), 1);
        assert!(sender.receive_frame().await.is_err());
    });
}

#[test]
fn clients_that_stall_in_large_requests_keep_no_other_large_one_from_its_turn() {
    World::run(1, |world| async move {
        let site = Site::start(&world, 1).await;
        let large = |bytes| batch(None, [(0, vec![1; bytes].into())]);
        site.produce(0, &[large(1 << 20)]).await;
        let (mut sender, mut reader) = (site.connect_to_leader(0).await, site.connect_to_leader(0).await);
        sender.send_frame(1 << 20, &[0, 0]).await.unwrap();
        for _ in 0..20 {
            reader.send(&fetch_request(TOPIC, 0, 0, 1 << 20), 12).await.unwrap();
        }
        let (mut other, began) = (site.connect_to_leader(0).await, world.elapsed());
        for offset in 1..5 {
            assert_eq!(other.produce(TOPIC, 0, large(300_000)).await.unwrap(), Ok(offset));
            let fetched = other.fetch(&fetch_request(TOPIC, 0, offset, 1 << 20)).await.unwrap();
            assert_eq!(fetched.unwrap().records.len(), 1);
        }
        assert!(world.elapsed() - began < SECOND);
    });
}

#[test]
fn a_partition_that_has_left_the_cache_is_not_crowded_out_of_a_fetch_by_later_ones() {
    World::run(1, |world| async move {
        let tuning = Tuning { hosts: 1, kafka_memory_bytes: Some(LITTLE_MEMORY), ..Tuning::default() };
        let site = Site::tuned(&world, tuning, 2).await;
        let batches = vec![batch(None, [(0, vec![1; 50_000].into())]); 40];
        site.produce(0, &batches).await;
        site.produce(1, &batches[..4]).await;
        let mut request = fetch_request(TOPIC, 0, 0, 160_000).with_max_bytes(160_000);
        let cached = request.topics[0].partitions[0].clone().with_partition(1);
        request.topics[0].partitions.push(cached);
        let response = site.connect_to_leader(0).await.call(&request, 12).await.unwrap();
        let partitions = response.responses[0].partitions.iter();
        assert_eq!(Vec::from_iter(partitions.map(|it| it.records.as_ref().unwrap().len() / 50_000)), [3, 0]);
    });
}

#[test]
fn requests_that_name_very_many_partitions_hold_up_no_ordinary_one_and_end_with_their_clients() {
    World::run(1, |world| async move {
        let (site, mut crowd) = (small_site(&world).await, Vec::new());
        let mut wide = fetch_request(TOPIC, 0, 0, 1).with_min_bytes(1 << 20).with_max_wait_ms(30_000);
        wide.topics[0].partitions = vec![wide.topics[0].partitions[0].clone(); 900];
        for _ in 0..5 {
            crowd.push(site.connect_to_leader(0).await);
            crowd.last_mut().unwrap().send(&wide, 12).await.unwrap();
        }
        let (mut other, began) = (site.connect_to_leader(0).await, world.elapsed());
        assert_eq!(other.produce(TOPIC, 0, numbered(7, 0..1)).await.unwrap(), Ok(0));
        assert_eq!(other.fetch(&fetch_request(TOPIC, 0, 0, 1)).await.unwrap().unwrap().records.len(), 1);
        drop(crowd);
        assert_eq!(other.fetch(&wide.with_min_bytes(1)).await.unwrap().unwrap().records.len(), 1);
        assert!(world.elapsed() - began < SECOND);
    });
}

#[test]
fn a_producer_that_wants_no_answer_can_leave_at_once() {
    World::run(1, |world| async move {
        let site = small_site(&world).await;
        let mut connection = site.connect_to_leader(0).await;
        for number in 0..10 {
            connection
                .send(&produce_request(TOPIC, 0, numbered(7, number..number + 1)).with_acks(0), 11)
                .await
                .unwrap();
        }
        drop(connection);
        world.sleep(SECOND).await;
        assert_eq!(site.agreed(0).await.len(), 10);
    });
}

#[test]
fn connections_past_the_limit_are_closed_until_others_go() {
    World::run(1, |world| async move {
        let (site, mut open) = (small_site(&world).await, Vec::new());
        let is_served = async |connection: &mut kafka::Connection| {
            connection.call(&ApiVersionsRequest::default(), 0).await.is_ok()
        };
        for _ in 0..100 {
            let mut connection = site.connect(&site.cluster.seeds[0]).await;
            if is_served(&mut connection).await {
                open.push(connection);
            }
        }
        assert!((10..100).contains(&open.len()), "{}", open.len());
        open.pop();
        world.sleep(SECOND).await;
        assert!(is_served(&mut site.connect(&site.cluster.seeds[0]).await).await);
    });
}

#[test]
fn a_secure_cluster_has_no_listener_that_cannot_check_tokens() {
    World::run(1, |world| async move {
        world.set_tls(Credential::node());
        let (env, address) = (world.env(), world.node("host").address(9092));
        let listener = world.node("host").env().listen(&address).await.unwrap();
        let Err(refusal) =
            anabranch_kafka::run(env, listener, kafka::settings(&address, LITTLE_MEMORY), None).await;
        assert!(refusal.to_string().contains("checks tokens"));
    });
}
