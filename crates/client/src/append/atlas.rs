//! What a client knows of a stream's segments, and how it learns more.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use anabranch_model::{
    ContainerId, Epoch, KeyHash, KeyRange, Result, Segment, Sequence, StreamId, StreamMap,
};
use anabranch_wire::calls::control::{GetMap, GetSegments};
use anabranch_wire::calls::events::Registration;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::Named;
use crate::hosts::{Awaited, Hosts, Wait};

/// Where events go in one epoch.
#[derive(Clone, Debug)]
pub struct Layout {
    pub map: Arc<StreamMap>,
    pub named: Stored,
}

/// What a name's containers said of it. An anonymous writer has nothing here.
#[derive(Clone, Debug, Default)]
pub struct Stored {
    /// Highest first: final ones in the segments of earlier epochs, and those so far in this one's.
    marks: Vec<(KeyRange, Sequence)>,
    /// Ranges of numbers that are used whatever the key, with both their ends. They are in order, and do not overlap.
    used: Vec<(Sequence, Sequence)>,
    pub highest_flushed: Sequence,
    pub next_counters: BTreeMap<ContainerId, u64>,
}

impl Stored {
    pub fn new(mut marks: Vec<(KeyRange, Sequence)>, registrations: &[(ContainerId, Registration)]) -> Self {
        marks.sort_by_key(|&(_, mark)| std::cmp::Reverse(mark));
        let next_counters =
            registrations.iter().map(|(container, it)| (*container, it.next_counter)).collect();
        // A mark is always the number of an event that is stored.
        let points = marks.iter().map(|&(_, mark)| (mark, mark));
        let mut used =
            Vec::from_iter(registrations.iter().flat_map(|(_, it)| it.used.ranges()).chain(points));
        used.sort_unstable();
        used.dedup_by(|next, range| {
            let overlaps = next.0 <= range.1;
            range.1 = if overlaps { range.1.max(next.1) } else { range.1 };
            overlaps
        });
        let highest_flushed = registrations.iter().map(|(_, it)| it.used.highest()).max().unwrap_or_default();
        Self { marks, used, highest_flushed, next_counters }
    }

    /// Whether some opening of the writer had stored this event, or used its number, when the containers were asked.
    pub fn contains(&self, sequence: Sequence, hash: KeyHash) -> bool {
        let used = self.used.get(self.used.partition_point(|(_, through)| *through < sequence));
        let mut marks = self.marks.iter().take_while(|(_, mark)| sequence <= *mark);
        used.is_some_and(|(from, _)| *from <= sequence) || marks.any(|(range, _)| range.contains(hash))
    }

    pub fn highest_mark(&self) -> Option<Sequence> {
        self.marks.first().map(|&(_, mark)| mark)
    }
}

impl Layout {
    pub fn new(map: Arc<StreamMap>) -> Self {
        Self { map, named: Stored::default() }
    }

    pub fn has(&self, segment: Segment) -> bool {
        self.map.overlapping(segment.range) == [segment]
    }
}

pub struct Atlas {
    pub hosts: Arc<Hosts>,
    pub stream: StreamId,
    /// A datagram's denial counts as unknown. So writes use connections until one has shown that the token may write.
    pub(super) is_writable: AtomicBool,
    map: Mutex<Arc<StreamMap>>,
    learned_at: Mutex<Instant>,
    first_segments: OnceCell<Vec<Segment>>,
}

impl Atlas {
    pub fn new(hosts: &Arc<Hosts>, map: StreamMap) -> Self {
        Self {
            hosts: hosts.clone(),
            stream: map.stream,
            is_writable: AtomicBool::new(!hosts.env.is_shielded()),
            map: Mutex::new(Arc::new(map)),
            learned_at: Mutex::new(hosts.env.now()),
            first_segments: OnceCell::new(),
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
        let all = self.hosts.query_until(&request, deadline, Wait::Suspicious).await?;
        let current = Layout::new(map);
        let named =
            self.hosts.waits.watch(Awaited::Writes, |_| true, writer.marks(all, &current, deadline)).await?;
        Ok(Layout { named, ..current })
    }

    /// Those that the stream was created with, in key order.
    pub async fn first_segments(&self) -> Result<&[Segment]> {
        let ask = async || {
            let mut segments =
                self.hosts.query(&GetSegments { stream: self.stream, through: Epoch(0) }).await?;
            segments.sort_by_key(|segment| segment.range.start());
            Ok(segments)
        };
        self.first_segments.get_or_try_init(ask).await.map(Vec::as_slice)
    }
}
