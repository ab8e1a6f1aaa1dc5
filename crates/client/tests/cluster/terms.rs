//! Openings of one name that take the term from each other.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_client::{NamedWriter, ScalePlan, Sequence, Stream, WriteCounts};
use anabranch_world::Impairment;
use futures::future::join_all;

use crate::events::{key, payload, read};
use crate::rig::{Cluster, run};
use crate::{MILLISECOND, SECOND};

async fn stream_on(cluster: &Cluster, node: &str) -> Stream {
    cluster.client(node).await.stream("events").await.unwrap()
}

/// Processes write at once, with no fault. Each has numbers of its own, at equal intervals.
fn require_all_stored(processes: u64, nth: fn(u64, u64) -> u64) {
    for first_segments in [1, 8] {
        run(3, async |cluster| {
            let (admin, world) = (cluster.stream("events", first_segments).await, &cluster.world);
            admin.scale(ScalePlan::To(6)).await.unwrap();
            let race = async |process: u64| {
                let (stream, mut rng) = (stream_on(&cluster, &format!("till-{process}")).await, world.rng());
                let mut writer = stream.named_writer("till").await.unwrap();
                for number in (0..2000).map(|step| nth(process, step)) {
                    writer.write(Sequence(number), key(rng.u64(..)), payload(number)).await.unwrap();
                    if rng.u32(..200) == 0 {
                        world.sleep(rng.u32(..5) * MILLISECOND).await;
                    }
                }
                writer.flush().await.unwrap();
                assert_eq!(writer.counts(), WriteCounts { stored: 2000, skipped: 0 });
            };
            join_all((0..processes).map(race)).await;
            assert_eq!(read(&admin).await.len() as u64, 2000 * processes);
        });
    }
}

#[test]
fn processes_that_have_every_second_or_fifth_number_each_store_all_their_events() {
    require_all_stored(2, |process, step| 1 + process + 2 * step);
    require_all_stored(5, |process, step| 1 + process + 5 * step);
}

#[test]
fn processes_that_each_have_a_range_of_numbers_store_all_their_events() {
    require_all_stored(2, |process, step| 1 + 2000 * process + step);
}

#[test]
fn thirty_processes_that_each_have_every_thirtieth_number_store_all_their_events() {
    run(1, async |cluster| {
        let (admin, world) = (cluster.stream("events", 6).await, &cluster.world);
        let race = async |process: u64| {
            let (stream, mut rng) = (stream_on(&cluster, &format!("till-{process}")).await, world.rng());
            let (mut writer, mut acks) = (stream.named_writer("till").await.unwrap(), Vec::new());
            for number in (1 + process..).step_by(30).take(200) {
                acks.extend(writer.write(Sequence(number), key(rng.u64(..)), payload(number)).await);
            }
            _ = writer.flush().await;
            join_all(acks).await.into_iter().flatten().count()
        };
        let acknowledged: usize = join_all((0..30).map(race)).await.into_iter().sum();
        assert!(read(&admin).await.len() >= acknowledged, "acknowledged events are not stored");
        assert_eq!((acknowledged, read(&admin).await.len()), (6000, 6000));
    });
}

/// As when HTTP requests go to any host. Each opening's own numbers are irregular.
#[test]
fn consecutive_numbers_that_openings_have_written_in_turns_are_skipped_whatever_their_keys() {
    run(2, async |cluster| {
        let (admin, mut rng) = (cluster.stream("events", 6).await, cluster.world.rng());
        let mut writers = join_all([(); 3].map(async |()| admin.named_writer("till").await.unwrap())).await;
        for number in 1..=600 {
            let writer = &mut writers[rng.usize(..3)];
            writer.write(Sequence(number), key(number), payload(number)).await.unwrap();
            writer.flush().await.unwrap();
        }
        let mut replay = admin.named_writer("till").await.unwrap();
        for number in 1..=600 {
            replay.write(Sequence(number), key(number + 1), payload(number)).await.unwrap();
        }
        replay.flush().await.unwrap();
        assert_eq!(replay.counts(), WriteCounts { stored: 0, skipped: 600 });
    });
}

#[test]
fn a_replay_stores_what_a_crash_left_unsaved_below_numbers_that_are_flushed() {
    run(5, async |cluster| {
        let (admin, world) = (cluster.stream("events", 8).await, &cluster.world);
        let write = async |writer: &mut NamedWriter, numbers: std::ops::Range<u64>| {
            for number in numbers {
                writer.write(Sequence(number), key(number), payload(number)).await.unwrap();
            }
        };
        let mut later = admin.named_writer("till").await.unwrap();
        write(&mut later, 2000..3000).await;
        later.flush().await.unwrap();
        let mut earlier = stream_on(&cluster, "till").await.named_writer("till").await.unwrap();
        write(&mut earlier, 1..100).await;
        earlier.flush().await.unwrap();
        world.cut(&world.node("till"), &cluster.hosts[world.rng().usize(..cluster.hosts.len())]);
        write(&mut earlier, 100..2000).await;
        world.sleep(30 * MILLISECOND).await;
        world.node("till").crash();
        write(&mut later, 3000..4000).await;
        later.flush().await.unwrap();
        let mut replay = admin.named_writer("till").await.unwrap();
        write(&mut replay, 1..2000).await;
        replay.flush().await.unwrap();
        assert_eq!(read(&admin).await.len(), 3999);
    });
}

#[test]
fn a_distant_process_gets_its_turn_while_nearer_ones_keep_writing() {
    for near_processes in [1, 3] {
        run(3, async |cluster| {
            let (_admin, world) = (cluster.stream("events", 8).await, &cluster.world);
            let mut far = stream_on(&cluster, "far").await.named_writer("till").await.unwrap();
            for host in &cluster.hosts {
                let slow = Impairment { delay: 40 * MILLISECOND, ..Default::default() };
                world.impair(host, &world.node("far"), slow);
                world.impair(&world.node("far"), host, slow);
            }
            let trickle = async |process: u64| {
                let stream = stream_on(&cluster, &format!("near-{process}")).await;
                let mut near = stream.named_writer("till").await.unwrap();
                for number in (1 + process..).step_by(near_processes) {
                    near.write(Sequence(number), key(number), payload(number)).await.unwrap().await.unwrap();
                    world.sleep(20 * MILLISECOND).await;
                }
            };
            let once = async {
                world.sleep(SECOND).await;
                let saved = far.write(Sequence(1 << 30), key(0), payload(0)).await.unwrap();
                world.env().timeout(10 * SECOND, saved).await.expect("it never got a turn").unwrap();
            };
            tokio::select! {
                biased;
                () = once => {}
                _ = join_all((0..near_processes as u64).map(trickle)) => {}
            }
        });
    }
}

/// The new opening gives up sooner than the distant process has asked others to wait.
#[test]
fn a_name_can_be_written_to_with_a_short_deadline_after_a_distant_process_has_had_its_turn() {
    run(3, async |cluster| {
        let (admin, world) = (cluster.stream("events", 8).await, &cluster.world);
        let mut far = stream_on(&cluster, "far").await.named_writer("till").await.unwrap();
        for host in &cluster.hosts {
            let slow = Impairment { delay: 150 * MILLISECOND, ..Default::default() };
            world.impair(host, &world.node("far"), slow);
            world.impair(&world.node("far"), host, slow);
        }
        let mut near = stream_on(&cluster, "near").await.named_writer("till").await.unwrap();
        let trickle = async {
            for number in 1.. {
                near.write(Sequence(number), key(number), payload(number)).await.unwrap().await.unwrap();
                world.sleep(20 * MILLISECOND).await;
            }
        };
        let once = async { far.write(Sequence(1 << 30), key(0), payload(0)).await.unwrap().await.unwrap() };
        tokio::select! {
            biased;
            () = once => {}
            () = trickle => {}
        }
        cluster.hosts.iter().for_each(|host| world.cut(host, &world.node("near")));
        world.sleep(60 * SECOND).await;
        let mut late = admin.named_writer("till").await.unwrap();
        let saved = late.write(Sequence(1 << 31), key(1), payload(1)).await.unwrap();
        world.env().timeout(SECOND / 2, saved).await.expect("it waited for a term that was over").unwrap();
    });
}

/// Each process writes some of the same irregular numbers, with keys of its own, and opens the name anew now and then.
#[test]
fn processes_that_write_any_numbers_through_faults_store_each_once_and_in_order() {
    for (segments, scales, span) in [(1, false, 12), (1, true, 12), (1, false, 1500), (6, true, 1500)] {
        run(if span < 100 { 15 } else { 3 }, async |cluster| {
            let (admin, world) = (cluster.stream("events", segments).await, &cluster.world);
            let race = async |process: u64| {
                let (stream, mut rng) = (stream_on(&cluster, &format!("till-{process}")).await, world.rng());
                let numbers = Vec::from_iter((1..=span).filter(|_| rng.u8(..3) == 0).map(|it| it * it));
                let mut stored = 0;
                for numbers in numbers.chunks(rng.usize(span as usize / 6..span as usize / 2)) {
                    let mut writer = stream.named_writer("till").await.unwrap();
                    for &number in numbers {
                        let key = [process as u8, rng.u8(..4)];
                        writer.write(Sequence(number), key, number.to_be_bytes()).await.unwrap();
                        if rng.u64(..span) < 8 {
                            world.sleep(rng.u32(..20) * MILLISECOND).await;
                        }
                    }
                    writer.flush().await.unwrap();
                    stored += writer.counts().stored + writer.uncounted();
                }
                (numbers, stored)
            };
            let meddle = async {
                let mut rng = world.rng();
                for round in 0..6 {
                    let host = &cluster.hosts[rng.usize(..cluster.hosts.len())];
                    let till = world.node(&format!("till-{}", rng.u8(..4)));
                    if rng.bool() {
                        world.cut_one_way(host, &till)
                    } else {
                        world.cut_one_way(&till, host)
                    }
                    world.sleep(rng.u32(..40) * MILLISECOND).await;
                    world.heal();
                    if scales && round == 2 {
                        admin.scale(ScalePlan::To(4)).await.unwrap();
                    }
                }
            };
            let (written, ()) = futures::join!(join_all((0..4).map(race)), meddle);
            let (mut found, mut last_by_key) = (Vec::new(), BTreeMap::new());
            for event in read(&admin).await {
                let number = u64::from_be_bytes(event.payload().try_into().unwrap());
                assert!(last_by_key.insert(event.key().to_vec(), number) < Some(number));
                found.push(number);
            }
            found.sort();
            let meant = BTreeSet::from_iter(written.iter().flat_map(|(numbers, _)| numbers));
            assert!(found.iter().eq(meant.iter().copied()), "{} stored of {}", found.len(), meant.len());
            assert!(written.iter().map(|(_, stored)| stored).sum::<u64>() >= found.len() as u64);
        });
    }
}
