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
            rig.deployment.backend.damage(name, |bytes| bytes[0] ^= 1);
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
        let generation = rig.stream.named_writer("till").await.unwrap().generation().1;
        let Segment { id: anchor, container, .. } = rig.segments().await[0];
        let numbers = Vec::from_iter(irregular(0..EVENTS).step_by(10).map(|it| Sequence(it + 1)));
        let (name, since) = (WriterName::of("till"), Offset(0));
        let request = FindOldNumbers { no_relay: false, container, anchor, name, generation, numbers, since };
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

/// A name that comes and goes has the first one's pages rewritten while those are being searched in slow storage.
#[test]
fn a_replay_skips_exactly_the_old_numbers_while_their_pages_are_rewritten_and_hosts_fail() {
    for seed in 0..3 {
        World::run(seed, async |world| {
            let rig = start(&world, 1).await;
            let stored_bytes = || rig.deployment.objects().values().map(|it| it.len()).sum::<usize>();
            let (bytes_before, sorts_before) = (stored_bytes(), world.count("number_pages_sorted"));
            rig.deployment.set_storage(Conditions { latency: SECOND / 4, ..Conditions::default() }).await;
            let come_and_go = async {
                for round in 0..4 {
                    let mut writer = rig.stream.named_writer("later").await.unwrap();
                    for number in irregular(0..EVENTS) {
                        writer.write(Sequence(number), "key", "").await.unwrap();
                    }
                    writer.flush().await.unwrap();
                    rig.stream.forget_writer("later").await.unwrap();
                    world.sleep((seed as u32 + round) * SECOND / 2).await;
                    if round % 2 == 0 {
                        let owner = rig.owner_of(rig.segments().await[0].container).await;
                        owner.lose_power();
                        owner.start();
                    }
                    world.sleep(10 * SECOND).await;
                }
            };
            let replay = async {
                loop {
                    assert_eq!(
                        write(&rig, "again", irregular(0..EVENTS).step_by(100)).await,
                        Ok((0, EVENTS / 100))
                    );
                    world.sleep(SECOND / 2).await;
                }
            };
            tokio::select! {
                biased;
                () = come_and_go => {}
                () = replay => unreachable!(),
            }
            world.sleep(60 * SECOND).await;
            assert!(
                world.count("number_pages_sorted") > sorts_before && stored_bytes() <= bytes_before * 3 / 2
            );
            let with_those_between = irregular(0..EVENTS).flat_map(|number| [number, number + 1]);
            assert_eq!(write(&rig, "last", with_those_between).await, Ok((EVENTS, EVENTS)));
        });
    }
}

#[test]
fn lookups_stay_short_while_two_processes_write_in_ranges_that_are_far_apart() {
    World::run(0, async |world| {
        let mut tuning = tiering_soon();
        tuning.host.collect_interval = SECOND;
        let rig = Rig::start(&world, tuning, 1).await;
        let mut low = rig.stream.named_writer("till").await.unwrap();
        let (mut high, mut pages_read) = (rig.stream.named_writer("till").await.unwrap(), Vec::new());
        for round in 0..300 {
            let before = world.count("number_page_read");
            for (writer, range) in [(&mut low, 0), (&mut high, 1 << 50)] {
                for number in irregular(10 * round..10 * round + 10) {
                    writer.write(Sequence(range + number), "key", "").await.unwrap();
                }
                writer.flush().await.unwrap();
            }
            pages_read.push(world.count("number_page_read") - before);
            world.sleep(SECOND / 4).await;
        }
        // That counts what sorts have read at the same time.
        let mean = pages_read[200..].iter().sum::<u64>() / 100;
        assert!(mean <= 30, "a lookup read too many pages: {mean}");
        assert_eq!(write(&rig, "again", irregular(0..3000)).await, Ok((0, 3000)));
    });
}

#[test]
fn a_lookup_whose_pages_are_rewritten_under_it_still_finds_its_number() {
    World::run(0, async |world| {
        let rig = start(&world, 1).await;
        let generation = rig.stream.named_writer("till").await.unwrap().generation().1;
        let mut writer = rig.stream.named_writer("later").await.unwrap();
        for number in irregular(0..EVENTS) {
            writer.write(Sequence(number), "key", "").await.unwrap();
        }
        writer.flush().await.unwrap();
        let Segment { id: anchor, container, .. } = rig.segments().await[0];
        let (name, numbers, since) =
            (WriterName::of("till"), Vec::from_iter(irregular(0..1).map(Sequence)), Offset(0));
        let request = FindOldNumbers { no_relay: false, container, anchor, name, generation, numbers, since };
        let peer = peer_at(&rig, &*rig.owner_of(container).await);
        world.sleep(5 * SECOND).await;
        let sorts = world.count("number_pages_sorted");
        rig.stream.forget_writer("later").await.unwrap();
        // A lookup waits for the log between choosing its pages and reading them. In a slow log that is never idle,
        // some lookup is always waiting.
        let servers = &rig.deployment.cluster.log_servers;
        servers.iter().for_each(|server| server.node.disk().slow_writes(SECOND / 20));
        let keep_writing = async {
            let mut writer = rig.stream.writer();
            while world.count("number_pages_sorted") == sorts {
                writer.write("key", "").await.unwrap();
                world.sleep(SECOND / 200).await;
            }
        };
        let keep_looking = async |turn: u32| {
            world.sleep(turn * SECOND / 200).await;
            while world.count("number_pages_sorted") == sorts {
                let (found, ()) = futures::join!(peer.call_while_wanted(&request), world.sleep(SECOND));
                assert_eq!(found.map(|found| found.used), Ok(vec![true]));
            }
        };
        rig.deployment
            .finish("a sort", async {
                Ok(futures::join!(keep_writing, futures::future::join_all((0..200).map(keep_looking))))
            })
            .await;
        assert!(world.count("lookup_begun_again") > 0);
    });
}

/// As a job does that runs every minute. With a second range, the name uses terms.
#[test]
fn a_name_whose_openings_each_make_one_append_stays_small() {
    for ranges in [&[0][..], &[0, 1 << 50]] {
        World::run(0, async |world| {
            let rig = Rig::start(&world, tiering_soon(), 1).await;
            for (round, range) in (0..300).flat_map(|round| ranges.iter().map(move |range| (round, range))) {
                let numbers = irregular(10 * round..10 * round + 10).map(|it| it + range);
                assert_eq!(write(&rig, "first", numbers).await, Ok((10, 0)));
            }
            assert!(world.count("numbers_paged_out") > 10, "all its numbers are kept in memory");
            let with_those_between = irregular(0..3000).flat_map(|number| [number, number + 1]);
            assert_eq!(write(&rig, "second", with_those_between).await, Ok((3000, 3000)));
        });
    }
}

/// Only the primary hears of a small flush, and no container hears of the answer to an opening's only append.
#[test]
fn a_name_whose_openings_each_make_one_append_stays_small_in_a_divided_stream() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, tiering_soon(), 2).await;
        for round in 0..300 {
            let (mut writer, mut acks) = (rig.stream.named_writer("till").await.unwrap(), Vec::new());
            for number in irregular(10 * round..10 * round + 10) {
                acks.push(writer.write(Sequence(number), number.to_string(), "").await.unwrap());
            }
            futures::future::try_join_all(acks).await.unwrap();
        }
        assert!(world.count("numbers_paged_out") > 10, "all its numbers are kept in memory");
        let mut writer = rig.stream.named_writer("till").await.unwrap();
        writer.write(Sequence(1), "key", "").await.unwrap();
        writer.flush().await.unwrap();
        assert_eq!(writer.counts().stored, 1, "numbers that were never flushed count as flushed");
        let with_those_between = irregular(0..3000).flat_map(|number| [number, number + 1]);
        assert_eq!(write(&rig, "second", with_those_between).await, Ok((3000, 3000)));
    });
}
