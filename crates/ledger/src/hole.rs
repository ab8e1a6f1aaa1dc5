//! Notices acknowledged entries that no server has any more, as when all have gone back to snapshots under a running owner.
//!
//! A takeover could not replay past such a *hole*, so whatever was acknowledged after it would be lost too. But the owner still has
//! the state, and usually the events. So it takes no data until a snapshot lies beyond the hole, and has the events tiered at once.
//! It must not stop, since its memory has the only copy.

use std::ops::Range;

use anabranch_model::Lsn;
use anabranch_registry::records::{Ledger, LogRecord};

use crate::ranges::missing;
use crate::shared::Shared;
use crate::survey::Answers;

impl Shared {
    /// The survey must have been sent after the entries before `acknowledged` were.
    pub(crate) fn look_for_hole(&self, acknowledged: Lsn, answers: &Answers) {
        // Servers may have been told of a truncation or a roll since the survey was sent, so this is the latest record.
        let record = self.record();
        let found = find_last_hole(&record, acknowledged, answers);
        let mut window = self.window.lock();
        self.progress.send_if_modified(|progress| {
            let before = (progress.lost_before, window.takes_no_data);
            if let Some(Range { start, end }) = found.filter(|it| Some(it.end) > progress.lost_before) {
                self.client.env.count("log_hole_found");
                tracing::error!(
                    log = %self.id,
                    "no log server has entries {start} to {end} any more, though they were acknowledged. Keep this process \
                     running until it has saved them from its memory; see \"Log servers that have gone back\" in the runbook"
                );
                progress.lost_before = Some(end);
            }
            if progress.lost_before.take_if(|end| *end <= record.start).is_some() {
                tracing::info!(log = %self.id, "the entries that the log servers had lost are no longer needed");
            }
            window.takes_no_data = progress.lost_before > Some(record.checkpoint);
            before != (progress.lost_before, window.takes_no_data)
        });
    }
}

/// A server that has not answered may have anything.
fn find_last_hole(record: &LogRecord, acknowledged: Lsn, answers: &Answers) -> Option<Range<Lsn>> {
    let open = record.ledgers.last().map(|open| (open, open.first.max(record.start)..acknowledged));
    let find = |(ledger, entries): (&Ledger, Range<Lsn>)| {
        let holdings = ledger.servers().map(|server| answers.get(server)).collect::<Option<Vec<_>>>()?;
        let runs = holdings.into_iter().flat_map(|it| &it.held).filter(|(of, _)| *of == ledger.number);
        let mut held = Vec::from_iter(runs.map(|(_, run)| run.clone()));
        held.sort_by_key(|run| run.start);
        missing(entries.start..entries.end.min(acknowledged), held).pop()
    };
    record.closed_ledgers().chain(open).filter_map(find).last()
}
