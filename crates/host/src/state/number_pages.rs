//! Keeps the pages of named writers' old numbers, which must outlive the stream's retention.
//!
//! A stream's pages are the bytes of one *hidden* segment, in a hidden stream. So they go through the log, and are
//! tiered, checked, read and collected just as events are, but in objects of their own. No client or order can name
//! that segment. It is truncated as names are forgotten, and deleted with the stream.

use anabranch_ledger::BodyPlace;
use anabranch_model::{
    ContainerId, Error, KeyRange, Offset, Result, Segment, SegmentId, StreamId, WriterName, codec,
};

use super::{Record, SegmentState, State};

/// The controller counts ids up from 0, and so gives out none with this bit.
const HIDDEN: u64 = 1 << 63;

pub(super) fn hidden_stream(stream: StreamId) -> StreamId {
    StreamId(stream.0 | HIDDEN)
}

/// The one that a hidden stream belongs to. Any other is itself.
pub(crate) fn visible_stream(stream: StreamId) -> StreamId {
    StreamId(stream.0 & !HIDDEN)
}

pub(super) fn is_hidden(segment: SegmentId) -> bool {
    segment.0 & HIDDEN != 0
}

fn hidden_segment(stream: StreamId) -> SegmentId {
    SegmentId(stream.0 | HIDDEN)
}

impl State {
    /// The next page that should be written, with its body.
    pub fn due_number_page(&self) -> Option<(Record, Vec<u8>)> {
        let ((stream, name), page) = self.marks.named.due_page()?;
        Some((Record::NumberPage { stream, name }, codec::encode(&page).to_vec()))
    }

    pub fn number_pages(&self, stream: StreamId) -> Result<&SegmentState> {
        self.segments.get(&hidden_segment(stream)).ok_or_else(|| Error::NotFound(format!("stream {stream}")))
    }

    pub(super) fn append_number_page(&mut self, key @ (stream, _): (StreamId, WriterName), body: BodyPlace) {
        let (id, stream) = (hidden_segment(stream), hidden_stream(stream));
        let segment = self.segments.entry(id).or_insert_with(|| {
            self.segments_by_stream.insert(stream, vec![id]);
            SegmentState::new(stream, Segment { id, container: ContainerId(0), range: KeyRange::ALL })
        });
        self.marks.named.note_paged(key, segment.length, body.bytes);
        segment.append(body, &mut self.runs);
        self.shelves.entry(stream).or_default().note_logged(body, false);
    }

    /// Drops all before the first page of any name that is left.
    pub(super) fn truncate_number_pages(&mut self, stream: StreamId) {
        if let Some(segment) = self.segments.get_mut(&hidden_segment(stream)) {
            let first = self.marks.named.first_page(stream).unwrap_or(Offset(u64::MAX));
            if first > segment.head {
                segment.truncate(first, &mut self.runs);
            }
        }
    }

    pub(super) fn truncate_all_number_pages(&mut self) {
        let hidden = self.segments_by_stream.range(StreamId(HIDDEN)..);
        for stream in Vec::from_iter(hidden.map(|(stream, _)| visible_stream(*stream))) {
            self.truncate_number_pages(stream);
        }
    }
}
