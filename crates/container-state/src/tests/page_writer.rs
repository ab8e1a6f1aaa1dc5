//! Pages the index out to the log as release 0.1.0 did.

use std::collections::BTreeMap;
use std::ops::Range;

use anabranch_model::{Lsn, StreamId, codec};

use crate::log_pages::InLog;
use crate::run::{Extent, RunId};
use crate::{Record, State};

/// Fewer extents are not worth a page. So each level of pages has at most a quarter as many as the one below.
const LEAST_EXTENTS: usize = 4;
/// A page then has a few kilobytes, which is little to read for one event.
const MOST_EXTENTS: usize = 512;

impl State {
    /// The runs that have enough extents for a page. Small commits leave very many that have not.
    pub fn pageable_runs(&self) -> BTreeMap<StreamId, Vec<RunId>> {
        let of = |&stream: &StreamId| {
            let runs = self.runs.of_stream(stream).filter(|(_, run)| run.logged.len() >= LEAST_EXTENTS);
            let mut ids = Vec::from_iter(runs.map(|(id, _)| id));
            ids.sort_unstable();
            (!ids.is_empty()).then_some((stream, ids))
        };
        self.shelves.keys().filter_map(of).collect()
    }

    /// The extents that are worth a page each, of those that these runs have in `items`, which are the first of their
    /// stream's backlog. Each run is looked at once, since there may be a million of them and hundreds of items.
    pub fn due_log_pages(&self, runs: &[RunId], items: &[Range<Lsn>]) -> Vec<(RunId, Range<u64>)> {
        let entries = Lsn(0)..items.last().map_or(Lsn(0), |it| it.end);
        let kind = |it: InLog| (items.partition_point(|item| item.end <= it.first()), it.level());
        let mut due = Vec::new();
        for &id in runs {
            let run = self.runs.get(id);
            let extents = Vec::from_iter(&run.logged[run.logged_in(&entries)]);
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
        let extents: Vec<Extent<InLog>> = extents.logged[extents.logged_at(&range)].to_vec();
        (Record::LogPage { run, range }, codec::encode(&extents))
    }
}
