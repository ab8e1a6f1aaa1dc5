//! A stream's shape, and places in it.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ClusterId, ContainerId, Epoch, KeyHash, KeyRange, Offset, SegmentId, StreamId};

/// A segment stays in one container, and covers one key range, for life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub id: SegmentId,
    pub container: ContainerId,
    pub range: KeyRange,
}

/// A stream's segments in one epoch. They are in key order, and cover every key once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamMap {
    pub stream: StreamId,
    pub epoch: Epoch,
    pub segments: Vec<Segment>,
}

impl StreamMap {
    pub fn segment_for(&self, hash: KeyHash) -> &Segment {
        // Most streams are divided evenly, and each step of a search would miss the processor's cache.
        let if_even =
            &self.segments[((u64::from(hash.0) * self.segments.len() as u64) >> u32::BITS) as usize];
        if if_even.range.contains(hash) {
            return if_even;
        }
        &self.segments[self.segments.partition_point(|segment| segment.range.end() <= hash.0.into())]
    }

    pub fn overlapping(&self, range: KeyRange) -> &[Segment] {
        let first = self.segments.partition_point(|segment| segment.range.end() <= range.start());
        let end = self.segments.partition_point(|segment| segment.range.start() < range.end());
        &self.segments[first..end]
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StreamSettings {
    pub retention: Retention,
    // It fits the number of segments to the load. It is off because only the stream's owner knows the right rate for a
    // segment, and each scale costs open transactions a pull. Set it where the load varies widely
    // (journal/autoscaling.md).
    pub autoscale: Option<Autoscale>,
}

/// Events may go once either limit is passed. With neither, they stay for ever.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    pub age: Option<Duration>,
    pub bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Autoscale {
    pub min_segments: u32,
    pub max_segments: u32,
    /// What one segment should take.
    pub events_per_s: f64,
    /// A rise is followed within this time, and a fall within twice this. Load is averaged over two thirds of it, so
    /// make that a multiple of the interval between any bursts, such as a stage's commits.
    #[serde(default = "default_react_s")]
    pub react_s: u32,
}

impl Autoscale {
    pub const DEFAULT_REACT_S: u32 = 15;
    pub const MAX_REACT_S: u32 = 600;
}

fn default_react_s() -> u32 {
    Autoscale::DEFAULT_REACT_S
}

/// Where an event was first stored. No other event of the cluster has the same, and every reader gets the same, whatever
/// scales, failovers and compactions come between. Of two events with one key, the later has the greater id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EventId {
    pub segment: SegmentId,
    pub offset: Offset,
}

/// Both parts have a fixed width, so that ids sort as text just as they do here.
impl EventId {
    /// The least id that is higher. It is no event's.
    pub fn successor(self) -> Self {
        Self { offset: self.offset + 1, ..self }
    }

    /// Its text: the segment and the offset, in 16 hexadecimal digits each. Formatting would pad them a digit at a time.
    pub fn to_ascii(self) -> [u8; 33] {
        let mut text = [b'-'; 33];
        for (number, digits) in [self.segment.0, self.offset.0].into_iter().zip(text.chunks_mut(17)) {
            hex::encode_to_slice(number.to_be_bytes(), &mut digits[..16]).expect("there is just room");
        }
        text
    }
}

impl std::str::FromStr for EventId {
    type Err = crate::Error;

    fn from_str(text: &str) -> crate::Result<Self> {
        let number = |digits: &str| <[u8; 8] as hex::FromHex>::from_hex(digits).ok().map(u64::from_be_bytes);
        let parts = text.split_once('-').and_then(|(segment, offset)| number(segment).zip(number(offset)));
        let (segment, offset) = parts.ok_or_else(|| {
            crate::Error::Invalid(
                "an event's id is two numbers of 16 hexadecimal digits, with a hyphen between".into(),
            )
        })?;
        Ok(Self { segment: SegmentId(segment), offset: Offset(offset) })
    }
}

impl fmt::Display for EventId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(str::from_utf8(&self.to_ascii()).expect("it is ASCII"))
    }
}

/// The next event for the keys in `range` is at or after `offset` in `segment`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// All or part of the segment's range.
    pub range: KeyRange,
    pub segment: Segment,
    pub offset: Offset,
}

/// How far some or all of a stream's keys have been read. It means the same after any scale.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// Every cluster numbers its streams and segments alike, so a position would mean something else in another.
    /// The client sets this in each one that it gives out, and refuses one that names another cluster.
    pub cluster: Option<ClusterId>,
    pub stream: StreamId,
    /// In key order, and not overlapping.
    pub places: Vec<Place>,
}

/// A position over all the keys of one stream or several, which splits no transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub positions: Vec<Position>,
}
