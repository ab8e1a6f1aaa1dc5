//! An accepted loss gives no offset twice, and makes no consumer skip a sound record.

use std::collections::BTreeSet;

use anabranch_client::{Retention, StreamSettings};
use anabranch_kafka::{COORDINATORS_STREAM, accept_losses};
use anabranch_sim::kafka::{Protocol, fetch_request};
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;
use bytes::Bytes;

use super::site::{Site, TOPIC, numbered, value};
use super::transactions::{started, values};
use crate::rig::{SECOND, tiering_soon};

async fn start(world: &World) -> Site {
    Site::tuned(world, Tuning { hosts: 3, ..tiering_soon() }, 1).await
}

impl Site {
    /// The objects that the work comes to be stored in.
    async fn objects_of(&self, work: impl Future) -> Vec<String> {
        self.rig.world.sleep(10 * SECOND).await;
        let earlier = BTreeSet::from_iter(self.rig.deployment.objects().into_keys());
        work.await;
        self.rig.world.sleep(10 * SECOND).await;
        self.rig.deployment.objects().into_keys().filter(|it| !earlier.contains(it)).collect()
    }

    /// Five records each, of a native writer.
    async fn write_lots(&self, lots: i32) -> Vec<Vec<String>> {
        let mut objects = Vec::new();
        for lot in 0..lots {
            let write = async {
                let mut writer = self.topic.writer();
                for number in 5 * lot..5 * lot + 5 {
                    writer.write("key", value(0, number)).await.unwrap();
                }
                writer.flush().await.unwrap();
            };
            objects.push(self.objects_of(write).await);
        }
        objects
    }

    async fn lose(&self, objects: &[String]) {
        objects.iter().for_each(|name| self.rig.deployment.backend.damage(name, |it| *it = b"gone".into()));
        for host in self.rig.deployment.hosts() {
            host.crash();
            host.start();
        }
        self.rig.world.sleep(10 * SECOND).await;
    }

    async fn accept(&self, stream: &str) {
        let stream = self.rig.client.stream(stream).await.unwrap();
        let found = stream.find_losses().await.unwrap();
        assert!(!found.is_empty());
        accept_losses(&self.rig.client, &stream, &found).await.unwrap();
    }
}

fn in_place(numbers: impl IntoIterator<Item = i32>) -> Vec<(i64, Bytes)> {
    numbers.into_iter().map(|it| (it.into(), value(0, it))).collect()
}

#[test]
fn native_records_behind_a_loss_keep_the_offsets_that_a_listener_has_given() {
    World::run(1, |world| async move {
        let site = start(&world).await;
        let lots = site.write_lots(3).await;
        assert_eq!(site.agreed(0).await, in_place(0..15));
        world.sleep(2 * SECOND).await;
        site.lose(&lots[1]).await;
        site.accept(TOPIC).await;
        assert_eq!(site.agreed(0).await, in_place((0..5).chain(10..15)));

        let retention = Retention { age: Some(SECOND), bytes: None };
        site.topic.configure(StreamSettings { retention, ..Default::default() }).await.unwrap();
        world.sleep(100 * SECOND).await;
        assert_eq!(site.offset_at(&site.cluster.seeds[0], 0, -2).await, 15);
    });
}

#[test]
#[should_panic(expected = "they have other records' offsets")] // Known bug 2957
fn native_records_between_two_losses_keep_their_offsets() {
    World::run(1, |world| async move {
        let site = start(&world).await;
        let lots = site.write_lots(4).await;
        site.agreed(0).await;
        world.sleep(2 * SECOND).await;
        site.lose(&[&lots[0][..], &lots[2]].concat()).await;
        site.accept(TOPIC).await;
        assert!(site.agreed(0).await == in_place((5..10).chain(15..20)), "they have other records' offsets");
    });
}

#[test]
#[should_panic(expected = "the write waits for the storage")] // Known bug 2715
fn a_new_leader_takes_a_batch_without_long_term_storage() {
    World::run(1, |world| async move {
        let site = start(&world).await;
        site.objects_of(site.produce(0, &[numbered(7, 0..1)])).await;
        let outage = anabranch_storage::file_store::Conditions { outage: true, ..Default::default() };
        site.rig.deployment.set_storage(outage).await;
        let mut leader = site.connect(&site.add_twin("twin", &site.leader(0).await).1).await;
        let answer = leader.produce(TOPIC, 0, numbered(8, 0..1)).await;
        assert!(matches!(answer, Ok(Ok(1))), "the write waits for the storage");
    });
}

#[test]
fn native_records_behind_a_loss_are_counted_back_from_a_producers_batch() {
    World::run(1, |world| async move {
        let site = start(&world).await;
        let lots = site.write_lots(3).await;
        assert_eq!(site.produce(0, &[numbered(0, 0..1)]).await, [15]);
        site.lose(&lots[1]).await;
        // It knows of no checkpoints.
        site.topic.accept_losses(&site.topic.find_losses().await.unwrap()).await.unwrap();
        assert_eq!(site.agreed(0).await[..10], in_place((0..5).chain(10..15)));
    });
}

#[test]
fn records_whose_offsets_cannot_be_found_go_on_from_higher_than_any_that_was_given() {
    World::run(1, |world| async move {
        let site = start(&world).await;
        let lots = site.write_lots(4).await;
        site.lose(&[&lots[0][..], &lots[2]].concat()).await;
        site.accept(TOPIC).await;
        let (offsets, values): (Vec<_>, Vec<_>) = site.agreed(0).await.into_iter().unzip();
        assert!(offsets[0] >= 20 && offsets.iter().copied().eq(offsets[0]..offsets[0] + 10), "{offsets:?}");
        assert!(values.into_iter().eq((5..10).chain(15..20).map(|it| value(0, it))));
    });
}

#[test]
fn a_loss_at_the_end_gives_no_offset_again_even_at_a_listener_with_an_old_view() {
    World::run(1, |world| async move {
        let site = start(&world).await;
        site.produce(0, &[numbered(7, 0..5)]).await;
        let lost = site.objects_of(site.produce(0, &[numbered(7, 5..10)])).await;
        site.lose(&lost).await;
        let mut leader = site.connect_to_leader(0).await;
        assert!(leader.offset_at(TOPIC, 0, -1).await.unwrap().is_err());
        site.accept(TOPIC).await;
        let offset = site.produce(0, &[numbered(8, 0..1)]).await[0];
        assert!(offset >= 10, "the new record has offset {offset}");
        let fetched = leader.fetch(&fetch_request(TOPIC, 0, 10, 1000)).await.unwrap().unwrap();
        assert_eq!(fetched.records[0].offset, offset);
        assert_eq!(site.produce(0, &[numbered(7, 10..11)]).await, [offset + 1]);
        assert_eq!(site.agreed(0).await.len(), 7);
    });
}

#[test]
fn damaged_records_expire_like_any_others_and_their_offsets_are_not_given_again() {
    for is_counted in [true, false] {
        World::run(1, |world| async move {
            let site = start(&world).await;
            let retention = Retention { age: Some(200 * SECOND), bytes: None };
            site.topic.configure(StreamSettings { retention, ..Default::default() }).await.unwrap();
            let lots = site.write_lots(1).await;
            world.sleep(100 * SECOND).await;
            site.write_lots(1).await;
            if is_counted {
                site.agreed(0).await;
                world.sleep(2 * SECOND).await;
            }
            site.lose(&lots[0]).await;
            world.sleep(110 * SECOND).await;
            let offsets = Vec::from_iter(site.agreed(0).await.into_iter().map(|(offset, _)| offset));
            assert!(
                offsets.len() == 5 && if is_counted { offsets[0] == 5 } else { offsets[0] >= 10 },
                "{offsets:?}"
            );
            assert_eq!(site.produce(0, &[numbered(7, 0..1)]).await, [offsets[4] + 1]);
        });
    }
}

#[test]
fn a_producer_stays_fenced_when_the_row_that_fenced_it_is_lost() {
    for protocol in Protocol::BOTH {
        World::run(1, |world| async move {
            let site = start(&world).await;
            let mut first = started(&site, "till", protocol).await;
            first.send(TOPIC, 0, &["before"]).await.unwrap();
            first.commit().await.unwrap();
            let lost = site.objects_of(started(&site, "till", protocol)).await;
            site.lose(&lost).await;
            site.accept(COORDINATORS_STREAM).await;
            assert!(first.send(TOPIC, 0, &["fenced"]).await.is_err());
            let mut third = started(&site, "till", protocol).await;
            third.send(TOPIC, 0, &["after"]).await.unwrap();
            third.commit().await.unwrap();
            assert_eq!(values(&site, 0).await, ["before", "after"]);
        });
    }
}
