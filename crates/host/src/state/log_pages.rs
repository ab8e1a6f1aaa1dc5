//! Pages the index of what is in the log out to the log itself, for when tiering cannot empty it.
//!
//! A page replaces some of a run's extents by one, and lists them in an entry's body. It may list other pages.
//! Tiering takes an extent whole, and the log is then truncated past the entries that were tiered. So a page covers only
//! entries that the stream's backlog has joined into one item, which is planned all at once and released all at once.
//! That item also keeps the page's own entry, which is later, in the log.

use std::collections::BTreeMap;
use std::ops::Range;

use anabranch_ledger::BodyPlace;
use anabranch_model::{Lsn, Result, StreamId, codec};
use serde::{Deserialize, Serialize};

use super::run::{Extent, Located, RunId, locate_logged};
use super::{Record, State};

/// Fewer extents are not worth a page. So each level of pages has at most a quarter as many as the one below.
const LEAST_EXTENTS: usize = 4;
/// A page then has a few kilobytes, which is little to read for one event.
const MOST_EXTENTS: usize = 512;

/// Which entry has an extent of the log, or the page that lists its parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum InLog {
    Events(Lsn),
    /// `first` is the entry of its first events, and `bytes` is the size of the page.
    Page {
        first: Lsn,
        lsn: Lsn,
        bytes: u32,
        level: u8,
    },
}

impl InLog {
    /// A run's extents are in this order.
    pub fn first(self) -> Lsn {
        match self {
            Self::Events(first) | Self::Page { first, .. } => first,
        }
    }

    fn level(self) -> u8 {
        match self {
            Self::Events(_) => 0,
            Self::Page { level, .. } => level,
        }
    }

    /// For a page that is logged at `body`, and lists these.
    pub(super) fn page_of(self, body: BodyPlace) -> Self {
        Self::Page { first: self.first(), lsn: body.lsn, bytes: body.bytes, level: self.level() + 1 }
    }
}

/// Where a page is, and the offset in its run of the first byte that is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LogPage {
    pub lsn: Lsn,
    pub(super) at: u32,
    pub(super) bytes: u32,
    pub(super) start: u64,
}

impl LogPage {
    /// Says where the parts of `whole` are, given the body of the page's entry.
    pub fn open(self, body: &[u8], whole: &Located) -> Result<Vec<Located>> {
        let extents = codec::decode(&body[self.at as usize..][..self.bytes as usize])?;
        let offset_of = |start| whole.offset + (start - self.start);
        Ok(locate_logged(&extents, &(self.start..self.start + whole.bytes), offset_of, whole.commit)
            .collect())
    }
}

impl State {
    /// The runs that have enough extents for a page. Small commits leave very many that have not.
    pub fn pageable_runs(&self) -> BTreeMap<StreamId, Vec<RunId>> {
        self.runs.logged_by_stream(LEAST_EXTENTS)
    }

    /// The extents that are worth a page each, of those that these runs have in `items`, which are the first of their
    /// stream's backlog. Each run is looked at once, since there may be a million of them and hundreds of items.
    pub fn due_log_pages(&self, runs: &[RunId], items: &[Range<Lsn>]) -> Vec<(RunId, Range<u64>)> {
        let entries = Lsn(0)..items.last().map_or(Lsn(0), |it| it.end);
        let kind = |it: InLog| (items.partition_point(|item| item.end <= it.first()), it.level());
        let mut due = Vec::new();
        for &id in runs {
            let run = self.runs.get(id);
            let extents = Vec::from_iter(run.logged.range(run.logged_in(&entries)));
            let alike = extents.chunk_by(|a, b| kind(a.within) == kind(b.within));
            for page in alike.flat_map(|it| it.chunks(MOST_EXTENTS)).filter(|it| it.len() >= LEAST_EXTENTS) {
                let range = page[0].start..page[page.len() - 1].end();
                if u32::try_from(range.end - range.start).is_ok() {
                    due.push((id, range));
                }
            }
        }
        due
    }

    /// The record and the body for one of [`State::due_log_pages`].
    pub fn log_page(&self, run: RunId, range: Range<u64>) -> (Record, Vec<u8>) {
        let extents = self.runs.get(run);
        let extents: Vec<Extent<InLog>> = extents.logged.range(extents.logged_at(&range)).copied().collect();
        (Record::LogPage { run, range }, codec::encode(&extents))
    }
}
