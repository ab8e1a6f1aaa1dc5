//! The segments that a writer needs to know of, which are few however often the stream has been scaled.
//!
//! A container keeps a name's used numbers for the whole stream, so one segment in each is enough to ask by. That is its
//! *anchor*, the stream's first there. The writer must also see that its former segments are sealed, but an epoch is
//! published only after its seals, so only the segments of the published and latest epochs can be in doubt.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use anabranch_model::{ContainerId, Epoch, Segment, SegmentId};

use super::{Stream, Streams};

/// A cache, which looks at each segment once. Anchors are never forgotten, so it only grows.
#[derive(Default)]
pub(super) struct Anchors(Mutex<Scan>);

#[derive(Default)]
struct Scan {
    through: Option<SegmentId>,
    found: BTreeMap<ContainerId, SegmentId>,
}

impl Streams {
    /// In the order of their ids.
    pub fn segments_for_writers(&self, stream: &Stream, through: Epoch) -> Vec<Segment> {
        // A second segment tells a named writer that the stream has been divided, so that it needs a term.
        let first =
            self.history(stream).enumerate().take_while(|(n, life)| *n < 2 || life.created == Epoch(0));
        let recent = stream.published.iter().chain([&stream.latest]).flat_map(|map| &map.segments);
        let mut ids = self.anchors(stream);
        ids.extend(first.map(|(_, life)| life.segment.id).chain(recent.map(|segment| segment.id)));
        let ids = Vec::from_iter(ids);
        self.lives(&ids).filter(|life| life.created <= through).map(|life| life.segment).collect()
    }

    fn anchors(&self, stream: &Stream) -> BTreeSet<SegmentId> {
        let mut scan = stream.expired.anchors.0.lock().expect("a state is dropped after a panic");
        let scanned = stream.segments.partition_point(|&id| Some(id) <= scan.through);
        for life in self.lives(&stream.segments[scanned..]) {
            scan.through = Some(life.segment.id);
            scan.found.entry(life.segment.container).or_insert(life.segment.id);
        }
        scan.found.values().copied().collect()
    }
}
