//! Takes a scale from its plan to its seals.
//!
//! Between the two, hosts carry open transactions' shadows to the successors, while commits still go to the
//! predecessors and wait for nothing. So a commit after the seals has only the last moments to carry, however large it
//! is. The seals do not wait for that beyond `scale_patience`. None of it is logged: a new leader asks again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use anabranch_model::{ContainerId, KeyRange, Result, StreamId, StreamMap};
use anabranch_platform::Task;
use anabranch_wire::calls::control::RequestId;
use anabranch_wire::calls::orders::CarryAhead;

use super::Leader;
use crate::state::Record;

pub type Scales = BTreeMap<StreamId, Preparation>;

pub struct Preparation {
    deadline: Instant,
    carrying: BTreeMap<ContainerId, Task>,
}

impl Leader {
    /// Returns no record if there are no ranges.
    pub(super) fn admit_scale(
        &mut self,
        stream: StreamId,
        request_id: Option<RequestId>,
        ranges: &[KeyRange],
    ) -> Result<Option<Record>> {
        if ranges.is_empty() {
            return Ok(None);
        }
        self.state().require_room_to_scale(stream, ranges, &self.bounds())?;
        let (in_use, state) = (self.containers_in_use(), self.journal.state());
        let successors =
            self.hosts.spread.place(ranges, &state.streams.get(stream)?.latest.segments, &in_use)?;
        state.queues.require_room(successors.iter().map(|site| site.1), &self.around.settings.limits)?;
        Ok(Some(Record::PlanScale { stream, request_id, successors }))
    }

    pub(super) fn resume_scales(&mut self) {
        for stream in self.streams_where(|stream| stream.plan.is_some()) {
            self.advance_scale(stream);
        }
    }

    pub(super) fn tend_scales(&mut self) {
        for stream in self.scales.keys().copied().collect::<Vec<_>>() {
            self.advance_scale(stream);
        }
    }

    pub(super) fn note_carried_ahead(&mut self, stream: StreamId, container: ContainerId) {
        self.scales.entry(stream).and_modify(|preparation| drop(preparation.carrying.remove(&container)));
        self.advance_scale(stream);
    }

    pub(super) fn advance_scale(&mut self, id: StreamId) {
        let Some(stream) = self.state().streams.get(id).ok().filter(|stream| stream.plan.is_some()) else {
            return drop(self.scales.remove(&id));
        };
        if !self.scales.contains_key(&id) {
            let Some(coming) = stream.coming() else { return };
            let preparation = self.prepare_scale(Arc::new(coming));
            self.scales.insert(id, preparation);
        }
        let Preparation { deadline, carrying } = &self.scales[&id];
        if (carrying.is_empty() || self.now >= *deadline) && !self.commits.holds_back_scale(id) {
            if !carrying.is_empty() {
                self.around.env.count("scale_lost_patience");
            }
            self.around.env.count("scale_sealing");
            self.scales.remove(&id);
            self.propose(Record::Scale(id));
        }
    }

    /// Shadows of segments that earlier scales replaced may need other targets too.
    fn prepare_scale(&mut self, map: Arc<StreamMap>) -> Preparation {
        let streams = &self.journal.state().streams;
        let history = streams.history(streams.get(map.stream).expect("it has a plan"));
        let replaced = history.map(|life| life.segment).filter(|&it| map.overlapping(it.range) != [it]);
        let containers: BTreeSet<_> = replaced.map(|segment| segment.container).collect();
        let call =
            |container| (container, self.couriers.carry_ahead(CarryAhead { container, map: map.clone() }));
        Preparation {
            deadline: self.now + self.around.settings.scale_patience,
            carrying: containers.into_iter().map(call).collect(),
        }
    }
}
