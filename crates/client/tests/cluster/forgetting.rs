//! Forgetting a named writer, while calls come late, clients crash, and the writer itself is still running.

use std::ops::Range;

use anabranch_client::{Error, NamedWriter, Result, ScalePlan, Sequence, Stream};
use anabranch_wire::calls::orders::GetClientUsage;
use anabranch_wire::rpc::{Peer, PeerSettings};

use crate::cluster::{Cluster, run_with};
use crate::events::{key, payload, read, require_exactly};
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
    write(&mut stream.named_writer("import").await.unwrap(), events).await.unwrap();
}

async fn require_nothing_held(cluster: &Cluster, stream: &Stream) {
    let (env, routes) = (cluster.world.env(), cluster.client("admin").await.routes().await.unwrap());
    for (address, containers) in routes.hosts {
        let host = Peer::new(&env, address, PeerSettings { cluster: None, patience: SECOND });
        for container in containers {
            let usage = host.call(&GetClientUsage { container }).await.unwrap();
            assert!(usage.is_empty(), "{} has {usage:?} in container {container}", stream.name());
        }
    }
}

/// The client goes on by another host. The paused one wakes after the writer is forgotten, or in the name's next use.
#[test]
fn whatever_a_paused_host_passes_on_late_each_use_of_a_name_is_stored_once() {
    run_with(false, 3, 60, async |cluster| {
        let (admin, world, mut rng) =
            (cluster.stream("events", 1).await, &cluster.world, cluster.world.rng());
        let stream = cluster.client("till").await.stream("events").await.unwrap();
        let (host, wakes_early) = (cluster.hosts[rng.usize(..3)].clone(), rng.bool());
        let wake = async || {
            host.resume();
            world.sleep(2 * SECOND).await;
        };
        let pause = async {
            world.sleep(MILLISECOND * rng.u32(..400) / 10).await;
            host.pause();
        };
        let first_use = async {
            import(&stream, 0..EVENTS).await;
            stream.forget_writer("import").await.unwrap();
        };
        futures::join!(pause, first_use);
        if wakes_early {
            wake().await;
            require_nothing_held(&cluster, &admin).await;
        }
        import(&stream, EVENTS..EVENTS + 1).await;
        wake().await;
        import(&stream, EVENTS..2 * EVENTS).await;
        require_exactly(&read(&admin).await, 0..2 * EVENTS);
    });
}

#[test]
fn a_writer_is_forgotten_everywhere_or_nowhere_if_its_client_crashes_meanwhile() {
    run_with(false, 3, 40, async |cluster| {
        let (admin, world) = (cluster.stream("events", 3).await, &cluster.world);
        import(&admin, 0..EVENTS).await;
        let (stream, node) =
            (cluster.client("till").await.stream("events").await.unwrap(), world.node("till"));
        node.env().spawn(async move { stream.forget_writer("import").await.unwrap() }).detach();
        world.sleep(MILLISECOND * world.rng().u32(..200) / 10).await;
        node.crash();
        world.sleep(SECOND).await;

        import(&admin, 0..EVENTS).await;
        let stored = read(&admin).await.len() as u64;
        assert!([EVENTS, 2 * EVENTS].contains(&stored), "{stored}");
        admin.forget_writer("import").await.unwrap();
        require_nothing_held(&cluster, &admin).await;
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
