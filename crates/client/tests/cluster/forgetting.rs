//! Forgetting a named writer, while calls come late, clients crash, and the writer itself is still running.

use std::cell::Cell;
use std::ops::Range;

use anabranch_client::{Error, NamedWriter, Result, ScalePlan, Sequence, Stream};
use anabranch_wire::calls::orders::GetClientUsage;
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::Node;
use futures::FutureExt;

use crate::events::{key, payload, read, require_exactly};
use crate::rig::{Cluster, run_with};
use crate::{MILLISECOND, SECOND};

const EVENTS: u64 = 30;

/// Writes these events under the numbers from 1 up.
async fn write(writer: &mut NamedWriter, events: Range<u64>) -> Result<()> {
    for (sequence, number) in (1..).zip(events) {
        writer.write(Sequence(sequence), key(number), payload(number)).await?;
    }
    writer.flush().await
}

async fn import(stream: &Stream, events: Range<u64>) {
    import_as("import", stream, events).await;
}

async fn import_as(name: &str, stream: &Stream, events: Range<u64>) {
    write(&mut stream.named_writer(name).await.unwrap(), events).await.unwrap();
}

async fn require_nothing_held(cluster: &Cluster, stream: &Stream) {
    let (env, routes) = (cluster.world.env(), cluster.client("admin").await.routes().await.unwrap());
    for (address, containers) in routes.hosts {
        let host = Peer::new(&env, address, PeerSettings { cluster: None, rpc_timeout: SECOND });
        for container in containers {
            let usage = host.call(&GetClientUsage { container }).await.unwrap();
            assert!(usage.is_empty(), "{} has {usage:?} in container {container}", stream.name());
        }
    }
}

/// Runs a story for each host and each number of steps that it may take, until the story says that it took fewer.
fn at_every_step(story: impl AsyncFn(&Cluster, &Node, u64) -> bool) {
    let mut steps_reached = 0;
    for host in 0..3 {
        let (mut steps, was_reached) = (0, Cell::new(true));
        while was_reached.get() {
            steps += 1;
            println!("at step {steps} of host {host}");
            run_with(false, 3, 1, async |cluster| {
                was_reached.set(story(&cluster, &cluster.hosts[host], steps).await)
            });
            steps_reached += u32::from(was_reached.get());
        }
    }
    assert!(steps_reached > 0, "no host was paused at any step");
}

/// The client goes on by another host. The paused one wakes after the writer is forgotten, or in the name's next use.
#[test]
fn whatever_a_paused_host_passes_on_late_each_use_of_a_name_is_stored_once() {
    let try_with = |segments, wakes_early| {
        at_every_step(async |cluster, host, steps| {
            let admin = cluster.stream("events", segments).await;
            let stream = cluster.client("till").await.stream("events").await.unwrap();
            let wake = async || {
                host.resume();
                cluster.world.sleep(2 * SECOND).await;
            };
            let paused = host.pause_after(steps);
            import(&stream, 0..1).await;
            import(&stream, 0..EVENTS).await;
            stream.forget_writer("import").await.unwrap();
            if paused.now_or_never().is_none() {
                return false;
            }
            if wakes_early {
                wake().await;
                require_nothing_held(cluster, &admin).await;
            }
            import(&stream, EVENTS..EVENTS + 1).await;
            wake().await;
            import(&stream, EVENTS..2 * EVENTS).await;
            require_exactly(&read(&admin).await, 0..2 * EVENTS);
            true
        });
    };
    // Each case takes a minute, and has worlds of its own.
    std::thread::scope(|threads| {
        for (segments, wakes_early) in [(1, false), (1, true), (3, false), (3, true)] {
            threads.spawn(move || try_with(segments, wakes_early));
        }
    });
}

/// The name decides which host has its primary container, and the client's calls may all go through one.
#[test]
fn a_writer_is_forgotten_everywhere_or_nowhere_if_its_client_and_a_host_crash_meanwhile() {
    ["import", "export", "backfill", "replay"].into_iter().for_each(crash_while_forgetting);
}

fn crash_while_forgetting(name: &'static str) {
    at_every_step(async |cluster, host, steps| {
        let (admin, node) = (cluster.stream("events", 3).await, cluster.world.node("till"));
        import_as(name, &admin, 0..EVENTS).await;
        let stream = cluster.client("till").await.stream("events").await.unwrap();
        let paused = host.pause_after(steps);
        let mut forget = node.env().spawn(async move { stream.forget_writer(name).await.unwrap() });
        tokio::select! {
            biased;
            () = paused => {}
            () = &mut forget => return false,
        }
        cluster.world.sleep(50 * MILLISECOND).await;
        node.crash();
        host.crash();
        cluster.world.sleep(3 * SECOND).await;

        import_as(name, &admin, 0..EVENTS).await;
        let stored = read(&admin).await.len() as u64;
        assert!([EVENTS, 2 * EVENTS].contains(&stored), "{stored}");
        admin.forget_writer(name).await.unwrap();
        require_nothing_held(cluster, &admin).await;
        true
    });
}

/// A flush would leave the numbers with the primary. Without one, only each container's marks say what it has stored.
#[test]
fn a_writer_that_never_flushed_is_forgotten_everywhere_or_nowhere_if_its_client_and_a_host_crash() {
    for name in ["import", "export", "backfill", "replay"] {
        at_every_step(async |cluster, host, steps| {
            let (admin, node) = (cluster.stream("events", 3).await, cluster.world.node("till"));
            let (mut writer, mut acks) = (admin.named_writer(name).await.unwrap(), Vec::new());
            for number in 0..EVENTS {
                acks.push(writer.write(Sequence(number + 1), key(number), payload(number)).await.unwrap());
            }
            futures::future::try_join_all(acks).await.unwrap();
            let stream = cluster.client("till").await.stream("events").await.unwrap();
            let paused = host.pause_after(steps);
            let mut forget = node.env().spawn(async move { stream.forget_writer(name).await.unwrap() });
            tokio::select! {
                biased;
                () = paused => {}
                () = &mut forget => return false,
            }
            cluster.world.sleep(50 * MILLISECOND).await;
            node.crash();
            host.crash();
            cluster.world.sleep(3 * SECOND).await;

            let is_current = admin.named_writer(name).await.unwrap().generation() == writer.generation();
            import_as(name, &admin, 0..EVENTS).await;
            assert_eq!(read(&admin).await.len() as u64, if is_current { EVENTS } else { 2 * EVENTS });
            true
        });
    }
}

#[test]
fn a_forgotten_writer_cannot_begin_in_a_container_that_has_never_heard_of_it() {
    run_with(false, 3, 1, async |cluster| {
        let stream = cluster.stream("events", 3).await;
        for number in 0..EVENTS {
            let mut writer = stream.named_writer("import").await.unwrap();
            stream.forget_writer("import").await.unwrap();
            assert_eq!(write(&mut writer, number..number + 1).await, Err(Error::WriterForgotten));
        }
        require_nothing_held(&cluster, &stream).await;
    });
}

/// It has its term already, so it need not go to the primary before it registers with another container.
#[test]
fn a_writer_that_is_forgotten_after_its_first_event_registers_with_no_further_container() {
    run_with(false, 3, 1, async |cluster| {
        let stream = cluster.stream("events", 3).await;
        for number in 0..EVENTS {
            let mut writer = stream.named_writer("import").await.unwrap();
            write(&mut writer, number..number + 1).await.unwrap();
            stream.forget_writer("import").await.unwrap();
            let ack = writer.write(Sequence(2), key(number + 1), payload(number + 1)).await.unwrap();
            assert_eq!(ack.await.err(), Some(Error::WriterForgotten));
            require_nothing_held(&cluster, &stream).await;
        }
    });
}

#[test]
fn a_writer_that_is_still_running_when_it_is_forgotten_stops_and_leaves_nothing_in_any_container() {
    run_with(false, 3, 60, async |cluster| {
        let (admin, world, mut rng) =
            (cluster.stream("events", 1).await, &cluster.world, cluster.world.rng());
        let stream = cluster.client("till").await.stream("events").await.unwrap();
        let mut writer = stream.named_writer("import").await.unwrap();
        admin.scale(ScalePlan::To(3)).await.unwrap();
        let forget = async {
            world.sleep(MILLISECOND * rng.u32(..600) / 10).await;
            admin.forget_writer("import").await.unwrap();
        };
        let write_on = async {
            for number in 0..1000 {
                let ack = writer.write(Sequence(number + 1), key(number), payload(number)).await.unwrap();
                if let Err(error) = ack.await {
                    return (number, error);
                }
            }
            panic!("it was never stopped");
        };
        let ((), (acknowledged, error)) = futures::join!(forget, write_on);
        assert_eq!(error, Error::WriterForgotten);
        require_nothing_held(&cluster, &admin).await;
        let resumed = stream.resume_writer("import", writer.generation()).await;
        assert_eq!(resumed.err(), Some(Error::WriterForgotten));
        import(&stream, acknowledged..acknowledged + EVENTS).await;
        require_exactly(&read(&admin).await, 0..acknowledged + EVENTS);
    });
}
