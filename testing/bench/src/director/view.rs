//! What the director knows of the store: who owns each log, and each stream's segments. It keeps the latest that it
//! heard, so that it can choose a fault's target at once, even while the controller is down.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_model::{ContainerId, LogId, NodeName, OwnerEpoch};
use anabranch_wire::calls::control::LogStatus;

use crate::history::{Moment, Takeover};
use crate::store::{KeyRange, Segment, Status, StreamMap};

pub struct View {
    pub status: Status,
    /// Of the pipeline's streams, and then the audit stream.
    pub maps: Vec<Arc<StreamMap>>,
    /// Of every segment that has been seen, past or present.
    containers: BTreeMap<u64, ContainerId>,
}

impl View {
    pub fn new(status: Status, maps: Vec<Arc<StreamMap>>) -> Self {
        let segments = maps.iter().flat_map(|map| &map.segments);
        Self { status, containers: segments.map(|segment| (segment.id.0, segment.container)).collect(), maps }
    }

    /// A log that is taken over has a new owner even if that has the old one's name, as after a restart.
    pub fn learn_status(&mut self, status: Status, at: Moment) -> Vec<Takeover> {
        let takeovers = status.logs.iter().filter_map(|new| {
            let old = self.status.logs.iter().find(|old| old.log == new.log)?;
            Some(takeovers_between(new.log, (old.epoch, &old.owner), (new.epoch, &new.owner), at))
        });
        let takeovers = takeovers.flatten().collect();
        self.status = status;
        takeovers
    }

    /// Gives the segments that have been sealed, if the map is news.
    pub fn learn_map(&mut self, stream: u32, map: Arc<StreamMap>) -> Option<Vec<u64>> {
        let known = Some(&mut self.maps[stream as usize]).filter(|known| known.epoch < map.epoch)?;
        let sealed =
            known.segments.iter().filter(|old| !map.segments.contains(old)).map(|old| old.id.0).collect();
        self.containers.extend(map.segments.iter().map(|segment| (segment.id.0, segment.container)));
        *known = map;
        Some(sealed)
    }

    pub fn log_of(&self, segment: u64) -> Option<&LogStatus> {
        let log = LogId::Container(*self.containers.get(&segment)?);
        self.status.logs.iter().find(|status| status.log == log)
    }
}

/// One for each epoch. A cluster in trouble answers seldom, so owners may have come and gone unseen.
fn takeovers_between(
    log: LogId,
    old: (OwnerEpoch, &NodeName),
    new: (OwnerEpoch, &NodeName),
    at: Moment,
) -> Vec<Takeover> {
    let owner = |epoch| {
        [old, new].iter().find(|it| it.0.0 == epoch).map_or("an unseen owner".into(), |it| it.1.to_string())
    };
    (old.0.0..new.0.0)
        .map(|epoch| Takeover { at, log: log.to_string(), from: owner(epoch), to: owner(epoch + 1) })
        .collect()
}

/// The number at the end of a node's name, which is its machine's.
pub fn index_of(name: &NodeName) -> Option<u32> {
    name.as_str().rsplit_once('-')?.1.parse().ok()
}

/// The segments that reaching `count` will seal: the widest are halved, or the narrowest adjacent pairs merged.
pub fn sealed_on_the_way(segments: &[Segment], count: u32) -> Vec<u64> {
    let mut ranges: Vec<KeyRange> = segments.iter().map(|segment| segment.range).collect();
    while ranges.len() < count as usize {
        let widest =
            (0..ranges.len()).rev().max_by_key(|&index| ranges[index].width()).expect("there is a segment");
        ranges.splice(widest..=widest, ranges[widest].divide(2));
    }
    while ranges.len() > count as usize {
        let narrowest =
            (1..ranges.len()).min_by_key(|&index| ranges[index - 1].width() + ranges[index].width());
        let second = narrowest.expect("there are two segments");
        ranges.splice(second - 1..=second, ranges[second - 1].join(ranges[second]));
    }
    let sealed = segments.iter().filter(|segment| ranges.binary_search(&segment.range).is_err());
    sealed.map(|segment| segment.id.0).collect()
}

#[cfg(test)]
mod tests {
    use anabranch_model::SegmentId;

    use super::*;

    #[test]
    fn every_takeover_between_two_looks_is_counted() {
        let [a, b] = ["a", "b"].map(|name| name.parse::<NodeName>().unwrap());
        let until = |epoch| {
            takeovers_between(LogId::Controller, (OwnerEpoch(2), &a), (OwnerEpoch(epoch), &b), Moment::NEVER)
        };
        assert_eq!([2, 3, 12].map(|epoch| until(epoch).len()), [0, 1, 10]);
        assert_eq!((&*until(12)[0].from, &*until(12)[9].to), ("a", "b"));
    }

    #[test]
    fn a_scale_seals_the_lowest_keys_first_on_a_tie() {
        let segment = |(range, id)| Segment { id: SegmentId(id), container: ContainerId(0), range };
        let segments: Vec<_> = KeyRange::ALL.divide(4).zip(0..).map(segment).collect();
        let sealed = [5, 4, 3, 2].map(|count| sealed_on_the_way(&segments, count));
        assert_eq!(sealed, [vec![0], vec![], vec![0, 1], vec![0, 1, 2, 3]]);
    }
}
