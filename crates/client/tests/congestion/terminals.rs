//! Card terminals that go on writing at their own pace, whether or not they are answered.

use std::sync::Arc;
use std::time::Duration;

use anabranch_client::Stream;
use anabranch_platform::Task;
use anabranch_world::Node;
use futures::future::join_all;
use parking_lot::Mutex;

use crate::SECOND;
use crate::events::{number, payload, read};
use crate::rig::Cluster;

pub const EVENTS_PER_SECOND: u32 = 7;

/// Each event's task gives when it was written, and how long it waited.
type Events = Arc<Mutex<Vec<Task<(Duration, Duration)>>>>;

pub struct Terminals {
    /// They all share it, and it has no limits.
    pub node: Node,
    stream: Stream,
    events: Events,
    writing: Task,
}

impl Terminals {
    /// Returns once they have found that datagrams work.
    pub async fn start(cluster: &Cluster, count: u32, segments: u32) -> Self {
        let (stream, node) = (cluster.stream("payments", segments).await, cluster.world.node("terminals"));
        let open = async |_| cluster.client(node.name()).await.stream("payments").await.unwrap();
        let (streams, events) = (join_all((0..count).map(open)).await, Events::default());
        let (env, mut rng, written) = (node.env(), cluster.world.rng_for("terminals"), events.clone());
        let (origin, began) = (env.now(), cluster.world.elapsed());
        let writing = node.env().spawn(async move {
            let mut writers = Vec::from_iter(streams.iter().map(Stream::writer));
            for number in 0_u32.. {
                env.sleep_until(origin + SECOND * number / (EVENTS_PER_SECOND * count)).await;
                let (clock, sent) = (env.clone(), env.now());
                let writer = &mut writers[(number % count) as usize];
                let ack = writer.write(rng.u64(..).to_le_bytes(), payload(number.into())).await.unwrap();
                let wait =
                    async move { ack.await.map(|()| (began + (sent - origin), clock.now() - sent)).unwrap() };
                written.lock().push(env.spawn(wait));
            }
        });
        cluster.world.sleep(2 * SECOND).await;
        Self { node, stream, events, writing }
    }

    /// The hosts of the stream's segments.
    pub async fn owners(&self, cluster: &Cluster) -> Vec<Node> {
        let (map, routes) =
            (self.stream.map().await.unwrap(), cluster.client("admin").await.routes().await.unwrap());
        let owners = routes
            .hosts
            .iter()
            .filter(|(_, owned)| map.segments.iter().any(|it| owned.contains(&it.container)));
        owners.map(|(address, _)| cluster.world.node(address.host())).collect()
    }

    /// Requires that every event is stored once. Gives when each was written, and how long it waited.
    pub async fn finish(self) -> Vec<(Duration, Duration)> {
        drop(self.writing);
        let events = std::mem::take(&mut *self.events.lock());
        let waits = join_all(events).await;
        let mut stored = Vec::from_iter(read(&self.stream).await.iter().map(number));
        stored.sort_unstable();
        assert!(stored.into_iter().eq(0..waits.len() as u64), "events were lost or repeated");
        waits
    }
}
