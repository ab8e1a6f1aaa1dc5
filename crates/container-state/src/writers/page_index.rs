//! What all names' pages of old numbers come to. It follows from the names, so no snapshot has it.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::{Offset, StreamId, WriterName};

use super::old_numbers::OldNumbers;

#[derive(Default)]
pub struct PageIndex {
    /// Where each name's pages begin.
    first_pages: BTreeSet<(StreamId, Offset, WriterName)>,
    /// Of the pages that each stream's names need.
    pub needed_bytes: BTreeMap<StreamId, u64>,
    /// The names with many pages that overlap.
    pub unsorted: BTreeSet<(StreamId, WriterName)>,
}

impl PageIndex {
    pub(super) fn add(&mut self, key @ (stream, name): (StreamId, WriterName), old: &OldNumbers) {
        let Some((at, bytes)) = old.extent() else { return };
        self.first_pages.insert((stream, at, name));
        *self.needed_bytes.entry(stream).or_default() += bytes;
        self.unsorted.extend(old.needs_sorting().then_some(key));
    }

    pub(super) fn remove(&mut self, key @ (stream, name): (StreamId, WriterName), old: &OldNumbers) {
        let Some((at, bytes)) = old.extent() else { return };
        self.first_pages.remove(&(stream, at, name));
        let left = self.needed_bytes.remove(&stream).expect("they were added") - bytes;
        self.needed_bytes.extend((left > 0).then_some((stream, left)));
        self.unsorted.remove(&key);
    }

    /// The earliest that is needed, and its name.
    pub fn first_page(&self, stream: StreamId) -> Option<(Offset, WriterName)> {
        let first = self.first_pages.range((stream, Offset(0), WriterName::default())..).next();
        first.filter(|it| it.0 == stream).map(|&(_, at, name)| (at, name))
    }
}
