//! Every way to write and to read, against a stream, a topic and a compacted topic.

use anabranch_client::{Compaction, ReadOptions, Stream, Verdict};
use anabranch_records::Partition;
use anabranch_world::World;
use bytes::Bytes;

use super::native::read;
use super::site::Site;

const PARTITIONS: u32 = 3;
const EVENTS: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Stream,
    Topic,
    CompactedTopic,
}

/// A key and a value.
type Pair = (Bytes, Bytes);

struct Subject {
    site: Site,
    kind: Kind,
    stream: Stream,
}

fn for_each_kind(scenario: impl AsyncFn(&Subject)) {
    for kind in [Kind::Stream, Kind::Topic, Kind::CompactedTopic] {
        println!("in a {kind:?}");
        World::run(1, async |world| {
            let site = Site::start(&world, PARTITIONS).await;
            let stream = match kind {
                Kind::Stream => site.rig.client.create_stream("plain", 2, Default::default()).await.unwrap(),
                Kind::Topic | Kind::CompactedTopic => site.topic.clone(),
            };
            if kind == Kind::CompactedTopic {
                stream.set_compaction(Some(Compaction::default())).await.unwrap();
            }
            scenario(&Subject { site, kind, stream }).await;
        });
    }
}

/// Each has a key of its own, so compaction removes none.
fn pairs() -> Vec<Pair> {
    Vec::from_iter((0..EVENTS).map(|it| (format!("key-{it:02}").into(), format!("value-{it:02}").into())))
}

impl Subject {
    /// Requires that native readers get each of [`pairs`] once, and that Kafka's consumers do in a topic.
    async fn require_all(&self) {
        let events = read(&self.stream, ReadOptions::default()).await;
        let mut found = Vec::from_iter(
            events.iter().map(|it| (Bytes::copy_from_slice(it.key()), Bytes::copy_from_slice(it.payload()))),
        );
        found.sort();
        assert_eq!(found, pairs());
        for partition in Partition::all(PARTITIONS).filter(|_| self.kind != Kind::Stream) {
            let own =
                pairs().into_iter().filter(|it| Partition::for_record_key(&it.0, PARTITIONS) == partition);
            let expected = Vec::from_iter((0..).zip(own.map(|(_, value)| value)));
            assert_eq!(self.site.agreed(partition.index() as i32).await, expected);
        }
    }

    /// Runs a stage whose input is [`pairs`], with the subject as its output or as its dead letters.
    async fn run_stage(&self, rejects: bool) {
        let (input, mut done) = (&self.site.rig.stream, 0);
        let mut writer = input.writer();
        for (key, value) in pairs() {
            writer.write(key, value).await.unwrap();
        }
        writer.flush().await.unwrap();
        let mut worker = input.worker("copy", Default::default()).await.unwrap();
        while done < EVENTS {
            for event in worker.next_batch().await.unwrap() {
                done += 1;
                if rejects {
                    let reject = async |_: &mut _| {
                        Ok::<_, anabranch_client::Error>(Verdict::<()>::Reject("no".into()))
                    };
                    worker.or_dead_letter(&event, &self.stream, reject).await.unwrap();
                } else {
                    worker.write_event(&self.stream, &event).await.unwrap();
                }
            }
        }
        worker.commit().await.unwrap();
    }
}

#[test]
fn all_that_a_stage_writes_is_read() {
    for_each_kind(async |subject| {
        subject.run_stage(false).await;
        subject.require_all().await;
    });
}

#[test]
fn all_dead_letters_are_read() {
    for_each_kind(async |subject| {
        subject.run_stage(true).await;
        subject.require_all().await;
    });
}
