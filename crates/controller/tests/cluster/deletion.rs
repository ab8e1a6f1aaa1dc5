//! A stream is deleted while the controller cannot reach one of its containers, though writers still can.

use anabranch_client::{Client, Stream};
use anabranch_model::{Error, ErrorKind, Result};
use futures::FutureExt;

use crate::cluster::*;

/// A stream whose containers hear nothing from any controller for a while, too short for them to be moved.
async fn out_of_reach(cluster: &Cluster) -> Stream {
    let stream = cluster.client.create_stream("payments", 1, Default::default()).await.unwrap();
    write(&stream).await.unwrap();
    let owner = cluster.host_of(stream.map().await.unwrap().segments[0].container.0).await;
    cluster.cut(&cluster.world.node(&owner), &CONTROLLERS);
    let world = cluster.world.clone();
    let heal = async move {
        world.sleep(SECOND * 7 / 10).await;
        world.heal();
    };
    cluster.world.env().spawn(heal).detach();
    stream
}

async fn write(stream: &Stream) -> Result<()> {
    stream.writer().write("key", "payment").await?.await.map(drop)
}

/// Deletes the stream through a host that the controller can reach, and checks a write that follows `observed`.
fn nothing_is_written_after(observed: impl AsyncFn(&Client, &Stream)) {
    let mut writes_in_time = 0;
    // A client's gateway is drawn at random, and may be the host that is cut off.
    for seed in 0..6 {
        run(seed, 1, async |cluster @ Cluster { world, .. }| {
            let hosts = HOSTS.map(|name| world.node(name).address(7400));
            let client = Client::connect_with(&world.env(), &hosts, Default::default()).await.unwrap();
            let stream = out_of_reach(cluster).await;
            let handle = client.stream("payments").await.unwrap();
            let deleted = handle.clone();
            let deletion = world.env().spawn(async move { deleted.delete().await });
            world.sleep(SECOND / 10).await;
            writes_in_time += usize::from(write(&stream).await.is_ok());
            observed(&client, &handle).await;
            assert_eq!(write(&stream).await.map_err(|error| error.kind()), Err(ErrorKind::Refused));
            deletion.map(Result::unwrap).await;
        });
    }
    assert!(writes_in_time > 0, "the container always heard of the deletion at once");
}

#[test]
fn no_write_is_acknowledged_after_a_deletion_or_its_repeat_was_answered() {
    nothing_is_written_after(async |_, stream| stream.delete().await.unwrap());
}

#[test]
fn no_write_is_acknowledged_once_the_name_is_said_to_be_free() {
    nothing_is_written_after(async |client, _| {
        assert!(matches!(client.stream("payments").await, Err(Error::UnknownStream(_))));
    });
    nothing_is_written_after(async |_, stream| {
        assert!(matches!(stream.describe().await, Err(Error::UnknownStream(_))));
    });
}

#[test]
fn a_name_is_not_created_again_while_its_old_stream_can_be_written() {
    nothing_is_written_after(async |client, _| {
        client.create_stream("payments", 1, Default::default()).await.unwrap();
    });
}

#[test]
fn a_new_leader_answers_a_deletion_only_once_a_frozen_container_has_applied_it() {
    run(1, 2, async |cluster @ Cluster { world, client }| {
        let stream = client.create_stream("payments", 3, Default::default()).await.unwrap();
        let (leader, frozen) = (cluster.leader().await, world.node(HOSTS[0]));
        frozen.pause();
        let deleted = stream.clone();
        let deletion = world.env().spawn(async move { deleted.delete().await });
        cluster.until(async || client.streams().await.unwrap().is_empty()).await;
        leader.crash();
        deletion.await.unwrap();
        for container in 0..3 {
            assert_ne!(cluster.host_of(container).await, HOSTS[0]);
        }
    });
}
