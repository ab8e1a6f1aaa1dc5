//! What the tests of the cores share: events that say who they are, and a stream that scales on demand.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::{
    ContainerId, Epoch, Event, KeyHash, KeyRange, Segment, SegmentId, StreamId, StreamMap, Timestamp,
};
use bytes::BytesMut;
use fastrand::Rng;

pub const SECOND: Duration = Duration::from_secs(1);
/// Segments begin and end at eighths of the key space, and key `n` lies in the `n`th eighth.
pub const KEYS: u64 = 8;

#[expect(clippy::disallowed_methods, reason = "an Instant cannot be made up; only differences are used")]
pub fn some_instant() -> Instant {
    Instant::now()
}

pub fn eighths(start: u64, end: u64) -> KeyRange {
    let width = KeyRange::ALL.width() / KEYS;
    KeyRange::new(start * width, end * width).unwrap()
}

pub fn event(key: u64, number: u64) -> Event {
    padded_event(key, number, 0)
}

pub fn padded_event(key: u64, number: u64, padding_bytes: usize) -> Event {
    let fits = |name: &[u8; 4]| eighths(key, key + 1).contains(KeyHash::of(name));
    let name = (0..).map(u32::to_le_bytes).find(fits).unwrap();
    Event::encode(&mut BytesMut::new(), &name, &vec![0; padding_bytes], Timestamp(number)).unwrap()
}

/// The numbers of some events, in order, for each key.
pub fn by_key<'a>(events: impl IntoIterator<Item = &'a Event>) -> BTreeMap<KeyHash, Vec<u64>> {
    let mut numbers: BTreeMap<_, Vec<_>> = BTreeMap::new();
    events.into_iter().for_each(|event| numbers.entry(event.key_hash()).or_default().push(event.time().0));
    numbers
}

pub fn take_any<T>(rng: &mut Rng, pool: &mut Vec<T>) -> Option<T> {
    (!pool.is_empty()).then(|| pool.swap_remove(rng.usize(..pool.len())))
}

pub struct Epochs {
    pub maps: Vec<Arc<StreamMap>>,
    segments: u64,
}

impl Epochs {
    /// `cuts` are the eighths, other than 0, at which segments begin.
    pub fn new(cuts: &[u64]) -> Self {
        let mut epochs = Self { maps: Vec::new(), segments: 0 };
        epochs.scale(cuts);
        epochs
    }

    pub fn latest(&self) -> Arc<StreamMap> {
        self.maps.last().unwrap().clone()
    }

    pub fn is_sealed(&self, id: SegmentId) -> bool {
        self.latest().segments.iter().all(|segment| segment.id != id)
    }

    pub fn successors(&self, segment: Segment) -> Option<Vec<Segment>> {
        let since = self.maps.iter().skip_while(|map| !map.segments.contains(&segment));
        let mut without = since.filter(|map| !map.segments.contains(&segment));
        without.next().map(|map| map.overlapping(segment.range).to_vec())
    }

    /// A segment whose range does not change lives on.
    pub fn scale(&mut self, cuts: &[u64]) {
        let old = self.maps.last().map(|map| map.segments.clone()).unwrap_or_default();
        let bounds = [&[0], cuts, &[KEYS]].concat();
        let segments = bounds.windows(2).map(|pair| eighths(pair[0], pair[1])).map(|range| {
            old.iter().find(|segment| segment.range == range).copied().unwrap_or_else(|| {
                self.segments += 1;
                Segment {
                    id: SegmentId(self.segments),
                    container: ContainerId(self.segments as u32 % 3),
                    range,
                }
            })
        });
        let map = StreamMap {
            stream: StreamId(1),
            epoch: Epoch(self.maps.len() as u64),
            segments: segments.collect(),
        };
        self.maps.push(Arc::new(map));
    }

    pub fn scale_at_random(&mut self, rng: &mut Rng) {
        let share = rng.u8(1..4);
        self.scale(&Vec::from_iter((1..KEYS).filter(|_| rng.u8(..5) < share)));
    }
}
