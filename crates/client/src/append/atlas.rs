//! What a client knows of a stream's segments, and how it learns more.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::{
    ContainerId, Epoch, Error, KeyHash, KeyRange, Result, Segment, SegmentId, Sequence, StreamId, StreamMap,
    WriterId,
};
use anabranch_wire::calls::control::{GetMap, GetSegments};
use anabranch_wire::calls::events::{ForgetWriter, GetMarks, Mark};
use futures::future::try_join_all;
use parking_lot::Mutex;

use crate::doubt::Doubt;
use crate::hosts::{Awaited, Hosts, Need, Wait, retry, retry_query};

/// Where events go in one epoch.
#[derive(Clone, Debug)]
pub struct Layout {
    pub map: Arc<StreamMap>,
    /// A named writer's marks, highest first: final ones in the segments of earlier epochs, and those so far in this one's.
    marks: Vec<(KeyRange, Sequence)>,
}

impl Layout {
    pub fn new(map: Arc<StreamMap>, mut marks: Vec<(KeyRange, Sequence)>) -> Self {
        marks.sort_by_key(|&(_, mark)| std::cmp::Reverse(mark));
        Self { map, marks }
    }

    /// Whether some life of the writer had stored this event when the marks were asked for.
    pub fn has_stored(&self, sequence: Sequence, hash: KeyHash) -> bool {
        self.marks.iter().take_while(|(_, mark)| sequence <= *mark).any(|(range, _)| range.contains(hash))
    }

    pub fn highest_mark(&self) -> Option<Sequence> {
        self.marks.first().map(|&(_, mark)| mark)
    }

    pub fn has(&self, segment: Segment) -> bool {
        self.map.overlapping(segment.range) == [segment]
    }
}

pub struct Atlas {
    pub hosts: Arc<Hosts>,
    pub stream: StreamId,
    map: Mutex<Arc<StreamMap>>,
    learned_at: Mutex<Instant>,
}

impl Atlas {
    pub fn new(hosts: &Arc<Hosts>, map: StreamMap) -> Self {
        Self {
            hosts: hosts.clone(),
            stream: map.stream,
            map: Mutex::new(Arc::new(map)),
            learned_at: Mutex::new(hosts.env.now()),
        }
    }

    pub fn map(&self) -> Arc<StreamMap> {
        self.map.lock().clone()
    }

    /// How long it is since the store last gave a map, or it was renewed.
    pub fn age(&self) -> Duration {
        self.hosts.env.now().saturating_duration_since(*self.learned_at.lock())
    }

    pub fn renew(&self) {
        *self.learned_at.lock() = self.hosts.env.now();
    }

    /// Gives the latest map known, this one included.
    pub fn learn(&self, map: StreamMap) -> Arc<StreamMap> {
        self.renew();
        let mut known = self.map.lock();
        if map.epoch > known.epoch {
            *known = Arc::new(map);
        }
        known.clone()
    }

    /// Waits, for as long as it takes, for an epoch later than `after`.
    pub async fn layout_after(&self, after: Epoch, named: Option<WriterId>) -> Result<Layout> {
        let mut map = self.map();
        if map.epoch <= after {
            let request = GetMap { stream: self.stream, after };
            map = self.learn(self.hosts.query_until(&request, None, Wait::Suspicious).await?);
        }
        self.hosts.env.count("client_followed_scale");
        match named {
            Some(writer) => self.layout_of(map, writer, None).await,
            None => Ok(Layout::new(map, Vec::new())),
        }
    }

    pub async fn layout_of(
        &self,
        map: Arc<StreamMap>,
        writer: WriterId,
        deadline: Option<Duration>,
    ) -> Result<Layout> {
        let request = GetSegments { stream: self.stream, through: map.epoch };
        let all = by_container(self.hosts.query_until(&request, deadline, Wait::Suspicious).await?);
        let current = &Layout::new(map.clone(), Vec::new());
        let asks = all.iter().map(|(&container, segments)| {
            retry_query(&self.hosts.env, deadline, move || self.marks(container, segments, writer, current))
        });
        let marks = self.hosts.waits.watch(Awaited::Writes, |_| true, try_join_all(asks)).await?;
        Ok(Layout::new(map, marks.concat()))
    }

    pub async fn forget(&self, through: Epoch, writer: WriterId) -> Result<()> {
        let hosts = &self.hosts;
        let all = by_container(hosts.query(&GetSegments { stream: self.stream, through }).await?);
        let asks = all.iter().map(|(&container, segments)| {
            retry(&hosts.env, hosts.settings.call_deadline, move || async move {
                let route = hosts.route(Need::Relay(container))?;
                let request =
                    ForgetWriter { relayed: route.direct, container, writer, segments: ids(segments) };
                hosts.attend(&route, Wait::Suspicious, route.peer.call(&request)).await
            })
        });
        let doubt = Doubt::default();
        try_join_all(asks.map(|ask| doubt.track(ask))).await.map(drop)
    }

    async fn marks(
        &self,
        container: ContainerId,
        segments: &[Segment],
        writer: WriterId,
        current: &Layout,
    ) -> Result<Vec<(KeyRange, Sequence)>> {
        let route = self.hosts.route(Need::Relay(container))?;
        let request = GetMarks { relayed: route.direct, container, writer, segments: ids(segments) };
        let marks = self.hosts.attend(&route, Wait::Suspicious, route.peer.call(&request)).await?;
        let is_settled = |(&segment, mark): (_, &Mark)| mark.sealed || current.has(segment);
        if marks.len() != segments.len() || !segments.iter().zip(&marks).all(is_settled) {
            return Err(Error::Unavailable("a writer's marks are not final yet".into()));
        }
        let all = segments.iter().zip(marks).map(|(segment, mark)| (segment.range, mark.sequence));
        Ok(all.filter(|(_, mark)| *mark > Sequence(0)).collect())
    }
}

fn by_container(segments: Vec<Segment>) -> BTreeMap<ContainerId, Vec<Segment>> {
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    segments.into_iter().for_each(|segment| groups.entry(segment.container).or_default().push(segment));
    groups
}

fn ids(segments: &[Segment]) -> Vec<SegmentId> {
    segments.iter().map(|segment| segment.id).collect()
}
