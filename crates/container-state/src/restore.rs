//! Builds the state with which a restored container's log begins.

use std::ops::Range;

use anabranch_model::{KeyRange, Offset, Result, Segment, SegmentId, StreamId, Timestamp};
use anabranch_wire::calls::control::CatalogSegment;

use super::writers::SavedWriters;
use super::{Archived, Makers, SegmentState, State, TieringQueue};

impl State {
    /// Every segment up to `newest_segment` that is not added counts as deleted.
    pub fn for_restore(makers: Makers, newest_segment: SegmentId) -> Self {
        Self { makers, newest_segment: Some(newest_segment), ..Self::default() }
    }

    /// A stream's segments must come in the order of their ids.
    pub fn restore_segment(&mut self, described: &CatalogSegment) {
        let &CatalogSegment { stream, ref name, segment, ref kept, ref successors, is_open } = described;
        self.add_restored(stream, segment, kept.clone()).successors = successors.clone();
        self.stream_names.insert(stream, name.clone());
        if !is_open && successors.is_none() {
            self.closed.entry(stream).or_default().insert(segment.id);
        }
    }

    pub fn restore_number_pages(&mut self, stream: StreamId, id: SegmentId, kept: Range<Offset>) {
        self.add_restored(stream, Segment { id, container: Default::default(), range: KeyRange::ALL }, kept);
    }

    fn add_restored(&mut self, stream: StreamId, segment: Segment, kept: Range<Offset>) -> &mut SegmentState {
        self.segments_by_stream.entry(stream).or_default().push(segment.id);
        self.shelves.add(stream);
        let added = self.segments.entry(segment.id).or_insert(SegmentState::new(stream, segment));
        (added.head, added.length) = (kept.start, kept.end);
        added
    }

    pub fn restore_objects(&mut self, stream: StreamId, objects: TieringQueue) {
        self.shelves.change(stream, |queue| *queue = objects);
    }

    /// `times` has where each stretch ends, with its latest time.
    pub fn restore_index(
        &mut self,
        id: SegmentId,
        archive: Vec<Archived>,
        times: impl Iterator<Item = (Offset, Timestamp)>,
    ) {
        let segment = self.segments.get_mut(&id).expect("it has been added");
        segment.archive = archive;
        times.for_each(|(end, latest)| segment.times.add(latest, segment.head.0..end.0));
    }

    pub fn restore_writers(&mut self, writers: SavedWriters) -> Result<()> {
        self.marks.named.restore(writers)?;
        self.truncate_all_number_pages();
        Ok(())
    }
}
