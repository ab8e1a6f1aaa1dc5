//! A named writer's old numbers, once they are only in long-term storage.

use anabranch_client::{Retention, StreamSettings, WriteCounts};
use anabranch_model::{Offset, Result, Segment, Sequence, WriterName};
use anabranch_storage::file_store::Conditions;
use anabranch_wire::calls::events::FindOldNumbers;
use anabranch_world::World;

use crate::raw::peer_at;
use crate::rig::{Rig, SECOND, tiering_soon};

const EVENTS: u64 = 10_000;

/// Numbers like timestamps, of which no three are at equal intervals. All are even.
fn irregular(steps: std::ops::Range<u64>) -> impl Iterator<Item = u64> {
    steps.map(|step| 1_700_000_000_000 + 10 * step * step)
}

async fn write(rig: &Rig, keys: &str, numbers: impl Iterator<Item = u64>) -> Result<(u64, u64)> {
    let mut writer = rig.stream.named_writer("till").await?;
    for number in numbers {
        writer.write(Sequence(number), format!("{keys}-{number}"), "").await?;
    }
    writer.flush().await?;
    let WriteCounts { stored, skipped } = writer.counts();
    Ok((stored, skipped))
}

/// Leaves nothing in storage but a name's old numbers, and nothing in any cache.
async fn start(world: &World, segments: u32) -> Rig {
    let mut tuning = tiering_soon();
    (tuning.host.collect_interval, tuning.controller.retention_interval) = (SECOND, SECOND);
    tuning.host.page_extents = 2;
    let rig = Rig::start(world, tuning, segments).await;
    for from in (0..EVENTS).step_by(2000) {
        assert_eq!(write(&rig, "first", irregular(from..from + 2000)).await, Ok((2000, 0)));
        rig.await_tiering().await;
    }
    let retention = Retention { age: Some(SECOND), bytes: None };
    rig.stream.configure(StreamSettings { retention, autoscale: None }).await.unwrap();
    await_none_of(&rig, &format!("/stream-{}/", rig.stream.id())).await;
    for host in rig.deployment.hosts() {
        host.crash();
        host.start();
    }
    rig
}

async fn await_none_of(rig: &Rig, folder: &str) {
    let are_gone =
        async || rig.deployment.objects().into_keys().find(|name| name.contains(folder)).map_or(Ok(()), Err);
    rig.deployment.require("collection", are_gone).await;
}

#[test]
fn old_numbers_outlive_their_events_and_are_collected_with_their_name_or_their_stream() {
    for segments in [1, 6] {
        World::run(0, async |world| {
            let rig = start(&world, segments).await;
            let with_those_between = || irregular(0..EVENTS).flat_map(|number| [number, number + 1]);
            assert_eq!(write(&rig, "second", with_those_between()).await, Ok((EVENTS, EVENTS)));
            assert_eq!(write(&rig, "third", with_those_between()).await, Ok((0, 2 * EVENTS)));
            assert!(world.count("number_page_read") > 0);

            rig.stream.forget_writer("till").await.unwrap();
            await_none_of(&rig, "/stream-").await;
            assert_eq!(write(&rig, "first", irregular(0..EVENTS)).await, Ok((EVENTS, 0)));
            rig.await_tiering().await;
            rig.stream.delete().await.unwrap();
            await_none_of(&rig, "/stream-").await;
        });
    }
}

#[test]
fn while_storage_is_out_an_old_number_waits_and_new_ones_do_not() {
    World::run(0, async |world| {
        let rig = start(&world, 6).await;
        rig.deployment.set_storage(Conditions { outage: true, ..Conditions::default() }).await;
        assert_eq!(write(&rig, "first", irregular(EVENTS..2 * EVENTS)).await, Ok((EVENTS, 0)));
        let mut replay = std::pin::pin!(write(&rig, "second", irregular(0..1).flat_map(|it| [it, it + 1])));
        rig.require_waiting("a replay", &mut replay).await;
        rig.deployment.set_storage(Conditions::default()).await;
        assert_eq!(replay.await, Ok((1, 1)));
    });
}

#[test]
fn an_old_number_whose_page_is_damaged_is_refused_and_new_ones_are_stored() {
    World::run(0, async |world| {
        let rig = start(&world, 6).await;
        for name in rig.deployment.objects().keys() {
            rig.deployment.shelf.damage(name, |bytes| bytes[0] ^= 1);
        }
        let refused = write(&rig, "first", irregular(0..1)).await.unwrap_err();
        assert!(refused.is_refusal() && refused.to_string().contains("restore the object"), "{refused}");
        assert_eq!(write(&rig, "first", irregular(EVENTS..EVENTS + 100)).await, Ok((100, 0)));
    });
}

/// Through the container's owner, and through the hosts that relay to it.
#[test]
fn a_lookup_reads_no_more_once_its_caller_has_left() {
    World::run(0, async |world| {
        let rig = start(&world, 1).await;
        let generation = rig.stream.named_writer("till").await.unwrap().generation();
        let Segment { id: anchor, container, .. } = rig.segments().await[0];
        let numbers = Vec::from_iter(irregular(0..EVENTS).step_by(10).map(|it| Sequence(it + 1)));
        let (name, since) = (WriterName::of("till"), Offset(0));
        let request = FindOldNumbers { relayed: false, container, anchor, name, generation, numbers, since };
        rig.deployment.set_storage(Conditions { latency: SECOND, ..Conditions::default() }).await;
        let pages_read = || world.count("number_page_read");
        for host in rig.deployment.hosts() {
            let (peer, before) = (peer_at(&rig, &host), pages_read());
            let lookup = peer.call_while_wanted(&request);
            let has_begun = async || (pages_read() > before).then_some(()).ok_or(String::new());
            rig.deployment.require("a lookup", has_begun).await;
            drop(lookup);
            world.sleep(SECOND / 10).await;
            let on_leaving = pages_read();
            world.sleep(60 * SECOND).await;
            assert_eq!(pages_read(), on_leaving);
        }
    });
}

/// Its lookup takes far longer than its bid, and is void if the other has taken the term back by then.
#[test]
fn an_opening_that_must_look_its_number_up_in_slow_storage_gets_its_turn_while_another_keeps_writing() {
    for seed in 0..3 {
        World::run(seed, async |world| {
            let rig = start(&world, 6).await;
            rig.deployment.set_storage(Conditions { latency: SECOND / 4, ..Conditions::default() }).await;
            let trickle = async {
                let mut writer = rig.stream.named_writer("till").await.unwrap();
                for number in irregular(EVENTS..100 * EVENTS) {
                    writer.write(Sequence(number), "key", "").await.unwrap().await.unwrap();
                    world.sleep(SECOND / 200).await;
                }
            };
            let late = async {
                for step in (0..EVENTS).step_by(2000) {
                    world.sleep(10 * SECOND).await;
                    let passed_over = write(&rig, "late", irregular(step..step + 1).map(|it| it + 1));
                    // One lookup alone takes 6 to 10 s here, with no cache and an index that is as deep as can be.
                    let lookups_before = world.count("named_writer_looked_up");
                    let starve = async {
                        while world.count("named_writer_looked_up") <= lookups_before + 4 {
                            world.sleep(SECOND / 10).await;
                        }
                    };
                    tokio::select! {
                        biased;
                        counts = passed_over => assert_eq!(counts, Ok((1, 0))),
                        () = starve => panic!("it never got a turn"),
                    }
                }
            };
            tokio::select! {
                biased;
                () = late => {}
                () = trickle => unreachable!(),
            }
        });
    }
}

#[test]
#[should_panic(expected = "objects of the forgotten name are left")] // Known bug 108
fn a_forgotten_names_old_numbers_are_collected_though_a_name_with_older_ones_lives() {
    World::run(0, async |world| {
        let rig = start(&world, 1).await;
        let objects_before = rig.deployment.objects().len();
        let mut writer = rig.stream.named_writer("later").await.unwrap();
        for number in irregular(0..EVENTS) {
            writer.write(Sequence(number), "key", "").await.unwrap();
        }
        writer.flush().await.unwrap();
        rig.await_tiering().await;
        rig.stream.forget_writer("later").await.unwrap();
        world.sleep(60 * SECOND).await;
        assert!(rig.deployment.objects().len() <= objects_before, "objects of the forgotten name are left");
    });
}
