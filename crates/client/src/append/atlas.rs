//! What a client knows of a stream's segments, and how it learns more.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use anabranch_model::{Epoch, Result, Segment, StreamId, StreamMap};
use anabranch_wire::calls::control::{GetMap, GetSegments};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::{Named, Stored};
use crate::hosts::{Awaited, Hosts, Wait};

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
