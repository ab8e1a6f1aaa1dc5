//! Native writers, positions and compaction go on in a restored topic.

use anabranch_client::{Sequence, TopicChange};
use anabranch_sim::kafka::{self, keyed_batch};

use super::topics::{promoted, read_from, with_listeners};
use super::*;

const TOPIC: &str = "orders";

/// One batch, with a record for each key.
async fn produce(site: &Deployment, keys: &[&'static str]) {
    let seeds = site.host_addresses().iter().map(kafka::address_beside).collect();
    let cluster = kafka::Cluster { env: site.world().env(), seeds };
    let batches =
        [keyed_batch(None, keys.iter().map(|key| (0, Some(Bytes::from(*key)), Some(Bytes::from(*key)))))];
    kafka::produce(&cluster, (TOPIC, 0), &batches, Duration::ZERO, |it| it).await;
}

async fn keys(topic: &Stream, from: Start) -> String {
    String::from_utf8(keys_from(topic, from).await.unwrap().concat()).unwrap()
}

#[test]
fn a_position_inside_a_batch_goes_on_after_a_restore_or_is_rewound() {
    World::run(1, async |world| {
        let old = Deployment::start(&world, with_listeners()).await;
        let client = old.client().await;
        let topic = client.create_topic(TOPIC, 1, None, Default::default()).await.unwrap();
        produce(&old, &["a", "b"]).await;
        let backup = back_up(&old, &client).await;
        produce(&old, &["c", "d"]).await;
        let (mut reader, mut positions) = (topic.reader(Default::default()).await.unwrap(), Vec::new());
        for _ in 0..4 {
            reader.next_event().await.unwrap();
            positions.push(reader.position());
        }

        let site = promoted(&old, &backup).await;
        let client = site.client().await;
        let topic = client.stream(TOPIC).await.unwrap();
        produce(&site, &["x", "y"]).await;
        for (position, (is_saved, rest)) in
            positions.into_iter().zip([(true, "bxy"), (true, "xy"), (false, "xy"), (false, "xy")])
        {
            assert_eq!(topic.require_position(&position).await.is_ok(), is_saved);
            assert_eq!(keys(&topic, Start::At(client.rewind_position(position).await.unwrap())).await, rest);
        }
    });
}

#[test]
fn a_named_writers_replay_stores_just_what_a_restored_topic_lacks() {
    World::run(1, async |world| {
        let old = Deployment::start(&world, with_listeners()).await;
        let client = old.client().await;
        let topic = client.create_topic(TOPIC, 1, None, Default::default()).await.unwrap();
        let mut writer = topic.named_writer("till").await.unwrap();
        writer.write(Sequence(1), "a", "a").await.unwrap().await.unwrap();
        let backup = back_up(&old, &client).await;
        writer.write(Sequence(2), "b", "b").await.unwrap().await.unwrap();

        let site = promoted(&old, &backup).await;
        let topic = site.client().await.stream(TOPIC).await.unwrap();
        let mut writer = topic.resume_writer("till", writer.generation()).await.unwrap();
        for (number, key) in (1..).zip(["a", "b"]) {
            writer.write(Sequence(number), key, key).await.unwrap().await.unwrap();
        }
        assert_eq!(keys(&topic, Start::Head).await, "ab");
        assert!(read_from(&site, 0).await.iter().map(|(_, value)| value).eq(["a", "b"]));
    });
}

#[test]
fn a_topic_whose_pass_is_waiting_is_restored_whole_and_compacted_once_that_is_due() {
    World::run(1, async |world| {
        let old = Deployment::start(&world, with_listeners()).await;
        let client = old.client().await;
        let topic = client.create_topic(TOPIC, 1, None, Default::default()).await.unwrap();
        produce(&old, &["a", "b", "a"]).await;
        read_from(&old, 0).await;
        topic.set_compaction(Some(Compaction::default())).await.unwrap();
        world.sleep(60 * SECOND).await;

        let site = promoted(&old, &back_up(&old, &client).await).await;
        let address = site.host_addresses()[0].clone();
        let _compactor = site.cluster.add("compactor", move |env, _| {
            let compactor =
                Compactor { host: "host-0".parse().unwrap(), address: address.clone(), max_keys: 1000 };
            async move { match compactor.run(env).await {} }
        });
        let topic = site.client().await.stream(TOPIC).await.unwrap();
        produce(&site, &["b"]).await;
        let before = read_from(&site, 0).await;
        world.sleep(60 * SECOND).await;
        assert_eq!(keys(&topic, Start::Head).await, "abab");
        topic
            .change_topic(TopicChange::Configure([("segment.ms".into(), Some("0".into()))].into()))
            .await
            .unwrap();
        world.sleep(90 * SECOND).await;
        assert_eq!(keys(&topic, Start::Head).await, "ab");
        assert_eq!(read_from(&site, 0).await, before[2..]);
    });
}
