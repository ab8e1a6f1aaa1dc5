//! What targets attack, and how they show that it is still fit to use.

use std::sync::Arc;

use anabranch_client::{Client, ReadOptions, StoredEvent, Stream};
use anabranch_ledger::{IfMissing, Log, LogClient, Node};
use anabranch_model::{ContainerId, Event, KeyHash, KeyRange, LogId, OwnerEpoch, Result, Timestamp};
use anabranch_registry::Location;
use anabranch_sim::pipeline::Tuning;
use anabranch_sim::{Cluster, Process, Shape};
use anabranch_world::World;
use bytes::{Bytes, BytesMut};

use crate::{PORT, SECOND};

pub async fn small_cluster(world: &World) -> Arc<Cluster> {
    world.set_time_limit(600 * SECOND);
    Cluster::start(world, Shape { file_bytes: 8 << 10, budget_bytes: 4 << 20, ..Tuning::default().shape })
        .await
}

/// Of a log whose number no bent call is likely to hit.
pub async fn take_over(cluster: &Cluster, epoch: u64) -> Log {
    let (world, log) = (&cluster.world, LogId::Container(ContainerId(0xfeed_f00d)));
    let registry = Location::Embedded(world.node("registry").address(PORT)).connect(&world.env());
    let (name, machine) = ("owner".parse().expect("it is valid"), "owner".parse().expect("it is valid"));
    let node = Node { name, machine, address: world.node("owner").address(PORT), zone: None };
    let client = LogClient::new(&world.env(), &registry, cluster.id, node, Default::default());
    Log::take_over(&client, log, OwnerEpoch(epoch), IfMissing::Create, &|_| ())
        .await
        .expect("there is no rival")
}

pub fn restart<'a>(processes: impl Iterator<Item = &'a Arc<Process>>) {
    for process in processes {
        process.crash();
        process.start();
    }
}

pub fn event_in(range: KeyRange) -> Bytes {
    let key = (0..10_000_u32).map(u32::to_le_bytes).find(|key| range.contains(KeyHash::of(key)));
    let event = Event::encode(&mut BytesMut::new(), &key.unwrap_or_default(), &[7; 30], Timestamp(1));
    event.expect("it is small").encoded().clone()
}

pub async fn read_all(stream: &Stream) -> Result<Vec<StoredEvent>> {
    let options = ReadOptions { until: Some(stream.tail().await?), ..Default::default() };
    let (mut reader, mut events) = (stream.reader(options).await?, Vec::new());
    while let Some(batch) = reader.next_batch().await? {
        events.extend(batch);
    }
    Ok(events)
}

pub async fn use_every_stream(client: &Client) -> Result<()> {
    client.create_stream("afterwards", 2, Default::default()).await?;
    for summary in client.streams().await? {
        let stream = client.stream(summary.name.as_str()).await?;
        if summary.name.as_changelog().is_some() {
            read_all(&stream).await?;
            continue;
        }
        stream.configure(Default::default()).await?;
        stream.writer().write("key", "last").await?.await?;
        let events = read_all(&stream).await?;
        assert_eq!(events.iter().filter(|it| it.event.payload() == b"last").count(), 1);
    }
    client.groups().await?;
    let stream = client.stream("afterwards").await?;
    let mut transaction = client.begin(60 * SECOND).await?;
    transaction.write(&stream, "key", "committed").await?;
    transaction.commit().await.map(drop)
}
