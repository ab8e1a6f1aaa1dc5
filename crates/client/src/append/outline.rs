//! Follows a stream through its scales without a controller, by asking each segment's container for its successors.
//!
//! A successor is used only once all its predecessors are durably sealed. The result is a division of the keys into whole
//! segments, which is all that writers need. It need not be any one epoch's, so transactions and readers never get it.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_model::{ContainerId, Result, Segment, SegmentId, StreamMap};
use anabranch_wire::calls::control::History;
use anabranch_wire::calls::events::{GetSeals, MAX_CALL_ITEMS};
use futures::future::join_all;

use super::registration::by_container;
use crate::transport::{Hosts, Need, Wait};

/// The successors of sealed segments, in key order.
pub type Seals = BTreeMap<SegmentId, Vec<Segment>>;

/// A stream's segments, as a writer must know them.
#[derive(Clone, PartialEq)]
pub struct Outline {
    pub map: Arc<StreamMap>,
    /// Only for a named writer.
    pub history: Option<Arc<History>>,
    /// The map came from containers, and may be later than its epoch says.
    pub is_traced: bool,
}

impl Outline {
    pub fn new(map: Arc<StreamMap>) -> Self {
        Self { map, history: None, is_traced: false }
    }

    /// Tries once. A named writer needs every container's answer, since it must find all the numbers that are stored.
    pub async fn traced(mut self, hosts: &Arc<Hosts>) -> Result<Self> {
        let (mut seals, mut unasked) = (Seals::new(), self.map.segments.clone());
        while !unasked.is_empty() {
            unasked.sort_by_key(|segment| segment.id);
            let containers = by_container(unasked);
            let calls = containers.values().flat_map(|all| all.chunks(MAX_CALL_ITEMS));
            for found in join_all(Vec::from_iter(calls.map(|it| seals_in(hosts, it[0].container, it)))).await
            {
                seals.extend(if self.history.is_some() { found? } else { found.unwrap_or_default() });
            }
            let later = succeeded(&self.map, &seals);
            unasked = later.segments.iter().copied().filter(|it| !has(&self.map, *it)).collect();
            self.history.iter_mut().for_each(|history| Arc::make_mut(history).segments.extend(&unasked));
            self.map = Arc::new(later);
        }
        Ok(Self { is_traced: true, ..self })
    }
}

async fn seals_in(hosts: &Arc<Hosts>, container: ContainerId, segments: &[Segment]) -> Result<Seals> {
    hosts.env.count("client_asked_for_seals");
    let (route, segments) = (hosts.route(Need::Relay(container))?, segments.iter().map(|it| it.id).collect());
    let request = GetSeals { no_relay: route.direct, container, segments };
    let found = hosts.await_reply(&route, Wait::Suspicious, route.peer.call(&request)).await?;
    Ok(request
        .segments
        .into_iter()
        .zip(found)
        .filter_map(|(id, successors)| Some((id, successors?)))
        .collect())
}

pub fn has(map: &StreamMap, segment: Segment) -> bool {
    *map.segment_for(anabranch_model::KeyHash(segment.range.start() as u32)) == segment
}

/// Replaces each run of sealed segments that share successors, if those have just its keys. The epoch stays.
pub fn succeeded(map: &StreamMap, seals: &Seals) -> StreamMap {
    let successors_of = |segment: &Segment| seals.get(&segment.id).map_or(&[][..], Vec::as_slice);
    let share_one = |a: &Segment, b: &Segment| {
        successors_of(a).last().is_some_and(|last| successors_of(b).first() == Some(last))
    };
    let replace = |run: &[Segment]| {
        let mut successors = Vec::from_iter(run.iter().flat_map(successors_of).copied());
        successors.dedup();
        let end = successors.iter().try_fold(run[0].range.start(), |start, it| {
            (it.range.start() == start).then_some(it.range.end())
        });
        if end == run.last().map(|it| it.range.end()) { successors } else { run.to_vec() }
    };
    StreamMap { segments: map.segments.chunk_by(share_one).flat_map(replace).collect(), ..*map }
}

#[cfg(test)]
mod tests {
    use anabranch_model::{Epoch, KeyRange, StreamId};

    use super::*;

    fn divided(count: u32, first_id: u64) -> Vec<Segment> {
        let segment = |(id, range)| Segment { id: SegmentId(id), container: ContainerId(0), range };
        (first_id..).zip(KeyRange::ALL.divide(count as _)).map(segment).collect()
    }

    #[test]
    fn a_merged_segment_is_used_only_once_all_its_predecessors_are_sealed() {
        let (halves, whole, thirds) = (divided(2, 0), divided(1, 20), divided(3, 30));
        let map = StreamMap { stream: StreamId(1), epoch: Epoch(0), segments: halves.clone() };
        let after = |seals: &[&[Segment]]| {
            succeeded(&map, &(0..).map(SegmentId).zip(seals.iter().map(|it| it.to_vec())).collect()).segments
        };
        assert_eq!(after(&[&whole]), halves);
        assert_eq!(after(&[&whole, &whole]), whole);
        assert_eq!(after(&[&thirds[..2]]), halves);
        assert_eq!(after(&[&thirds[..2], &thirds[1..]]), thirds);
        // The second half was moved before the merge.
        let moved = divided(2, 10)[1];
        assert_eq!(after(&[&whole, &[moved]]), [halves[0], moved]);
    }
}
