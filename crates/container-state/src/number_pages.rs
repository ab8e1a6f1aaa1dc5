//! Keeps the pages of named writers' old numbers, which must outlive the stream's retention.
//!
//! A stream's pages are the bytes of one *hidden* segment, in a hidden stream. So they go through the log, and are
//! tiered, checked, read and collected just as events are, but in objects of their own. No client or order can name
//! that segment. It is truncated as names are forgotten, and deleted with the stream.
//!
//! Pages that no name needs can lie behind a living name's. Once they are half as much as those that are needed, the name
//! with the earliest page has all its pages rewritten at the end, and then the next.

use anabranch_ledger::BodyPlace;
use anabranch_model::{
    ContainerId, Error, KeyRange, Offset, Result, Segment, SegmentId, StreamId, WriterName, codec,
};

use super::{PageSort, Record, SegmentState, SortedPages, State};

/// The controller counts ids up from 0, and so gives out none with this bit.
const HIDDEN: u64 = 1 << 63;

pub(super) fn hidden_stream(stream: StreamId) -> StreamId {
    StreamId(stream.0 | HIDDEN)
}

/// The one that a hidden stream belongs to. Any other is itself.
pub fn visible_stream(stream: StreamId) -> StreamId {
    StreamId(stream.0 & !HIDDEN)
}

pub fn is_hidden(segment: SegmentId) -> bool {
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

    /// The names whose pages should be rewritten. One may come twice.
    pub fn names_to_sort(&self) -> Vec<(StreamId, WriterName)> {
        let named = &self.marks.named;
        let hindmost = |&stream| Some((stream, self.name_that_keeps_garbage(stream)?));
        named
            .pages()
            .needed_bytes
            .keys()
            .filter_map(hindmost)
            .chain(named.pages().unsorted.iter().copied())
            .collect()
    }

    fn name_that_keeps_garbage(&self, stream: StreamId) -> Option<WriterName> {
        let (named, pages) = (&self.marks.named, self.number_pages(stream).ok()?);
        let ((first, name), needed_bytes) =
            (named.pages().first_page(stream)?, *named.pages().needed_bytes.get(&stream)?);
        (pages.length - first > needed_bytes + needed_bytes / 2).then_some(name)
    }

    /// Gives none unless one is due. A name may have only one sort under way.
    pub fn plan_sort(&self, key @ (stream, name): (StreamId, WriterName)) -> Option<PageSort> {
        let (named, is_of_all) = (&self.marks.named, self.name_that_keeps_garbage(stream) == Some(name));
        let since = self.number_pages(stream).ok()?.length;
        (is_of_all || named.pages().unsorted.contains(&key))
            .then(|| named.plan_sort(key, since, is_of_all))?
    }

    pub(super) fn note_sorted(&mut self, key: (StreamId, WriterName), pages: SortedPages) {
        self.marks.named.note_sorted(key, pages);
        self.truncate_number_pages(key.0);
    }

    pub(super) fn append_number_page(&mut self, key: (StreamId, WriterName), body: BodyPlace) {
        let start = self.append_to_number_pages(key.0, body);
        self.marks.named.note_paged(key, start, body.bytes);
    }

    /// Gives where it lies.
    pub(super) fn append_to_number_pages(&mut self, stream: StreamId, body: BodyPlace) -> Offset {
        let (id, stream) = (hidden_segment(stream), hidden_stream(stream));
        let segment = self.segments.entry(id).or_insert_with(|| {
            self.segments_by_stream.insert(stream, vec![id]);
            SegmentState::new(stream, Segment { id, container: ContainerId(0), range: KeyRange::ALL })
        });
        let start = segment.length;
        segment.append(body, &mut self.runs);
        self.shelves.note_logged(stream, body, false);
        start
    }

    /// Drops all before the first page of any name that is left.
    pub(super) fn truncate_number_pages(&mut self, stream: StreamId) {
        if let Some(segment) = self.segments.get_mut(&hidden_segment(stream)) {
            let first = self.marks.named.pages().first_page(stream).map_or(Offset(u64::MAX), |(at, _)| at);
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
