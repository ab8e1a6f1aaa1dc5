//! A cluster with compactors, whose one stream is compacted as often as it can be.

use std::collections::BTreeMap;
use std::time::Duration;

use anabranch_client::{Compaction, Position, ReadOptions, Result, Start, StoredEvent, Stream};
use anabranch_controller::{CompactionPace, SegmentMemory};
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;

pub use crate::rig::add_compactors;
use crate::rig::{Rig, SECOND};

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Segments are truncated and forgotten as soon as a pass has taken in their events.
pub fn hasty() -> Tuning {
    let mut tuning = crate::rig::tiering_soon();
    let controller = &mut tuning.controller;
    controller.compaction = CompactionPace { least_segment_bytes: 1, quiet_interval: Duration::ZERO };
    controller.segment_memory = SegmentMemory { usual: Duration::ZERO, least: Duration::ZERO };
    (controller.retention_interval, controller.retention_patience) = (ms(200), Duration::ZERO);
    (controller.sample_interval, tuning.host.collect_interval) = (ms(300), SECOND);
    tuning
}

pub async fn start(world: &World, tuning: Tuning, keep_tombstones: Duration) -> Rig {
    let rig = Rig::start(world, tuning, 3).await;
    rig.stream.set_compaction(Some(Compaction { keep_tombstones })).await.unwrap();
    add_compactors(&rig, "compactor", 1000);
    rig
}

/// Waits until all that has been written is in a base, and gone from the stream's own segments.
pub async fn await_pass(rig: &Rig) {
    let tail = rig.stream.tail().await.unwrap();
    let is_compacted = async || {
        let from = Start::At(rig.stream.compacted_until().await.unwrap().ok_or("there is no base")?);
        let rest =
            read(&rig.stream, ReadOptions { from, until: Some(tail.clone()), ..Default::default() }).await;
        rest.is_ok_and(|(events, _)| events.is_empty()).then_some(()).ok_or("events follow the base".into())
    };
    rig.deployment.require("a pass", is_compacted).await;
    rig.world.sleep(SECOND).await;
}

/// Without `until`, it reads to the present.
pub async fn read(stream: &Stream, mut options: ReadOptions) -> Result<(Vec<StoredEvent>, Position)> {
    if options.until.is_none() {
        (options.until, options.until_or_later) = (Some(stream.tail().await?), true);
    }
    let (mut reader, mut events) = (stream.reader(options).await?, Vec::new());
    while let Some(batch) = reader.next_batch().await? {
        events.extend(batch);
    }
    Ok((events, reader.position()))
}

pub fn text(bytes: &[u8]) -> String {
    String::from_utf8(bytes.to_vec()).unwrap()
}

/// What a reader of these events takes each key's value to be.
pub fn table(events: &[StoredEvent]) -> BTreeMap<String, String> {
    let latest = BTreeMap::from_iter(events.iter().map(|event| (text(event.key()), event)));
    latest
        .into_iter()
        .filter(|(_, it)| !it.is_tombstone())
        .map(|(key, it)| (key, text(it.payload())))
        .collect()
}

pub fn is_in_storage(rig: &Rig, text: &str) -> bool {
    rig.deployment.objects().values().any(|object| object.windows(text.len()).any(|it| it == text.as_bytes()))
}
