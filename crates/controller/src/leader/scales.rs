//! Takes a scale from its plan to its seals.

use anabranch_model::{KeyRange, Result, StreamId};
use anabranch_wire::calls::control::RequestId;

use super::Leader;
use crate::state::{Record, Site, Stream};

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
        let (containers, state) = (self.containers_for_new_segments(Some(stream)), self.journal.state());
        state.streams.get(stream)?.require_room_for_markers(ranges)?;
        let successors =
            self.hosts.spread.place(ranges, &state.streams.get(stream)?.latest.segments, &containers)?;
        self.require_room_for_successors(stream, &successors)?;
        Ok(Some(Record::PlanScale { stream, request_id, successors }))
    }

    pub(super) fn require_room_for_successors(&self, stream: StreamId, successors: &[Site]) -> Result<()> {
        let (ranges, containers): (Vec<_>, Vec<_>) = successors.iter().copied().unzip();
        self.state().require_room_to_scale(stream, &ranges, &self.bounds())?;
        self.state().queues.require_room(Some(stream), containers, &self.context.settings.limits)
    }

    pub(super) fn resume_scales(&mut self) {
        for stream in self.streams_where(|stream| stream.plan.is_some()) {
            self.advance_scale(stream);
        }
    }

    pub(super) fn advance_scale(&mut self, id: StreamId) {
        if let Some(seals) = self.state().streams.get(id).ok().and_then(Stream::admit_seals)
            && self.salvage.is_none()
        {
            self.context.env.count("scale_sealing");
            self.propose(seals);
        }
    }
}
