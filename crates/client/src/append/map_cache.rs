//! What a client knows of a stream's segments, and how it learns more.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use anabranch_model::{ContainerId, Epoch, Error, Result, Segment, SegmentId, StreamId, StreamMap};
use anabranch_wire::calls::control::{GetMap, GetSegments};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::{Named, Stored};
use crate::transport::{Awaited, Hosts, Wait};

/// Where events go in one epoch.
#[derive(Clone, Debug)]
pub struct Layout {
    pub map: Arc<StreamMap>,
    pub named: Stored,
}

impl Layout {
    pub fn new(map: Arc<StreamMap>) -> Self {
        Self { map, named: Stored::default() }
    }

    /// The same epoch, with one of its segments replaced. `None` unless the successors have just that segment's keys.
    pub fn patched(&self, sealed: SegmentId, successors: &[Segment]) -> Option<Self> {
        let place = self.map.segments.iter().position(|segment| segment.id == sealed)?;
        let keys = self.map.segments[place].range;
        let end = successors
            .iter()
            .try_fold(keys.start(), |start, it| (it.range.start() == start).then_some(it.range.end()));
        (end == Some(keys.end())).then(|| {
            let mut map = StreamMap::clone(&self.map);
            map.segments.splice(place..=place, successors.iter().copied());
            Self::new(Arc::new(map))
        })
    }

    pub fn has(&self, segment: Segment) -> bool {
        *self.map.segment_for(anabranch_model::KeyHash(segment.range.start() as u32)) == segment
    }
}

pub struct SegmentMapCache {
    pub hosts: Arc<Hosts>,
    pub stream: StreamId,
    /// A datagram's denial counts as unknown. So writes use connections until one has shown that the token may write.
    pub is_writable: AtomicBool,
    map: Mutex<Arc<StreamMap>>,
    learned_at: Mutex<Instant>,
    /// Unlike `learned_at`, only the store moves it on.
    fetched_at: Mutex<Instant>,
    first_segments: OnceCell<Vec<Segment>>,
    anchors: Mutex<BTreeMap<ContainerId, SegmentId>>,
}

impl SegmentMapCache {
    pub fn new(hosts: &Arc<Hosts>, map: StreamMap) -> Self {
        Self {
            hosts: hosts.clone(),
            stream: map.stream,
            is_writable: AtomicBool::new(!hosts.env.is_secure()),
            map: Mutex::new(Arc::new(map)),
            learned_at: Mutex::new(hosts.env.now()),
            fetched_at: Mutex::new(hosts.env.now()),
            first_segments: OnceCell::new(),
            anchors: Mutex::default(),
        }
    }

    pub fn map(&self) -> Arc<StreamMap> {
        self.map.lock().clone()
    }

    /// How long it is since the store last gave a map, or it was renewed.
    pub fn age(&self) -> Duration {
        self.hosts.env.now().saturating_duration_since(*self.learned_at.lock())
    }

    /// When the store last gave a map.
    pub fn fetched_at(&self) -> Instant {
        *self.fetched_at.lock()
    }

    pub fn renew(&self) {
        *self.learned_at.lock() = self.hosts.env.now();
    }

    /// Gives the latest map known, this one included.
    pub fn learn(&self, map: StreamMap) -> Arc<StreamMap> {
        self.renew();
        *self.fetched_at.lock() = self.hosts.env.now();
        let mut known = self.map.lock();
        if map.epoch > known.epoch {
            *known = Arc::new(map);
        }
        known.clone()
    }

    /// Waits, for as long as it takes, for an epoch later than `after`.
    pub async fn layout_after(&self, after: Epoch, named: Option<&Named>) -> Result<Layout> {
        let mut map = self.map();
        if map.epoch <= after {
            let request = GetMap { stream: self.stream, after };
            map = self.learn(self.hosts.query_until(&request, None, Wait::Suspicious).await?);
        }
        self.hosts.env.count("client_followed_scale");
        match named {
            Some(writer) => self.layout_of(map, writer, None).await,
            None => Ok(Layout::new(map)),
        }
    }

    pub async fn layout_of(
        &self,
        map: Arc<StreamMap>,
        writer: &Named,
        deadline: Option<Duration>,
    ) -> Result<Layout> {
        let request = GetSegments { stream: self.stream, through: map.epoch };
        let (ask, current) =
            (|| self.hosts.query_until(&request, deadline, Wait::Suspicious), Layout::new(map));
        let mut history = ask().await?;
        loop {
            let marks = writer.marks(&history, &current, deadline);
            match self.hosts.waits.watch(Awaited::Writes, |_| true, marks).await {
                // Some of the segments may have been forgotten meanwhile.
                Err(error @ Error::NotFound(_)) => {
                    if std::mem::replace(&mut history, ask().await?) == history {
                        return Err(error);
                    }
                }
                named => return Ok(Layout { named: named?, ..current }),
            }
        }
    }

    /// The stream's first segment in a container, which is never forgotten.
    pub async fn anchor_in(&self, container: ContainerId) -> Result<SegmentId> {
        if let Some(&anchor) = self.anchors.lock().get(&container) {
            return Ok(anchor);
        }
        let (request, deadline) =
            (GetSegments { stream: self.stream, through: self.map().epoch }, self.hosts.settings.patience);
        let history = self.hosts.query_until(&request, Some(deadline), Wait::Suspicious).await?;
        let mut anchors = self.anchors.lock();
        anchors.extend(history.segments.iter().rev().map(|segment| (segment.container, segment.id)));
        let missing = || Error::NotFound(format!("stream {} in container {container}", self.stream));
        anchors.get(&container).copied().ok_or_else(missing)
    }

    /// Those that the stream was created with, in key order.
    pub async fn first_segments(&self) -> Result<&[Segment]> {
        let ask = async || {
            let mut segments =
                self.hosts.query(&GetSegments { stream: self.stream, through: Epoch(0) }).await?.segments;
            segments.sort_by_key(|segment| segment.range.start());
            Ok(segments)
        };
        self.first_segments.get_or_try_init(ask).await.map(Vec::as_slice)
    }
}

#[cfg(test)]
mod tests {
    use anabranch_model::KeyRange;

    use super::*;

    #[test]
    fn only_a_split_or_a_move_is_patched_into_a_map() {
        let divided = |count, first_id| {
            let segment = |(id, range)| Segment { id: SegmentId(id), container: ContainerId(0), range };
            Vec::from_iter((first_id..).zip(KeyRange::ALL.divide(count)).map(segment))
        };
        let (halves, quarters) = (divided(2, 0), divided(4, 10));
        let layout = Layout::new(Arc::new(StreamMap {
            stream: StreamId(1),
            epoch: Epoch(0),
            segments: halves.clone(),
        }));
        let patched =
            |successors: &[Segment]| Some(layout.patched(SegmentId(0), successors)?.map.segments.clone());
        assert_eq!(patched(&quarters[..2]), Some(vec![quarters[0], quarters[1], halves[1]]));
        for others in [&divided(1, 20)[..], &quarters[..1], &quarters[1..2], &quarters[..3], &[]] {
            assert_eq!(patched(others), None);
        }
    }
}
