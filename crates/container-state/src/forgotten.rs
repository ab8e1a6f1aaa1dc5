//! Drops the segments that retention has emptied, and still gives every writer its final marks in them.
//!
//! Marks are kept by stream and outlive their segments. A writer says which stream it means by an *anchor*: the stream's
//! first segment in this container, which is never forgotten.

use anabranch_model::{CallerId, Error, Result, SegmentId, StreamId, WriterName};
use anabranch_wire::calls::events::{Outcome, Registration, Sequenced};

use super::State;
use super::orders::ORDERED;

impl State {
    pub(super) fn forget(&mut self, stream: StreamId, segments: &[SegmentId]) {
        let ids = self.segments_by_stream.get_mut(&stream).expect(ORDERED);
        ids.retain(|id| segments.binary_search(id).is_err());
        segments.iter().for_each(|&id| self.drop_segment(id));
    }

    /// For a stream that has a segment here.
    pub fn registration(&self, key @ (stream, _): (StreamId, WriterName)) -> Registration {
        Registration { anchor: self.segments_of(stream)[0], ..self.marks.named.registration(key) }
    }

    /// What an append would be answered if its segment, which must have been one of `stream`'s, were still here.
    pub fn final_mark(
        &self,
        stream: StreamId,
        segment: SegmentId,
        caller: CallerId,
        append: &Sequenced,
    ) -> Result<Outcome> {
        if !matches!(self.segment(segment), Err(Error::NotFound(_))) {
            return Err(Error::Unavailable("an append went with others whose segments are gone".into()));
        }
        self.outcome_unless_stored((stream, segment), true, caller, append)
    }
}
