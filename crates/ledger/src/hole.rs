//! Notices acknowledged entries that no server has any more, as when all have gone back to snapshots under a running owner.
//!
//! A takeover could not replay past such a *hole*, so whatever was acknowledged after it would be lost too. But the owner still has
//! the state, and usually the events. So it takes no data until a snapshot lies beyond the hole, and has the events tiered at once.
//! It must not stop, since its memory has the only copy.

use std::ops::Range;

use anabranch_model::Lsn;
use anabranch_registry::records::{Ledger, LogRecord, Member};

use crate::ranges::missing;
use crate::settings::quorum;
use crate::shared::Shared;
use crate::survey::Answers;

impl Shared {
    /// The survey must have been sent after the entries before `acknowledged` were.
    pub(crate) fn look_for_hole(&self, acknowledged: Lsn, answers: &Answers) {
        // Servers may have been told of a truncation or a roll since the survey was sent, so this is the latest record.
        let record = self.record();
        let gaps = find_gaps(&record, acknowledged, answers);
        let found = gaps.iter().rfind(|it| it.is_hole).map(|it| it.entries.clone());
        let mut window = self.window.lock();
        self.progress.send_if_modified(|progress| {
            let before = (progress.lost_before, window.takes_no_data);
            if let Some(Range { start, end }) = found.filter(|it| Some(it.end) > progress.lost_before) {
                self.client.env.count("log_hole_found");
                tracing::error!(
                    log = %self.id,
                    "no log server that answers has entries {start} to {end}, though they were acknowledged. Keep this process \
                     running until it has saved them from its memory; see \"Log servers that have gone back\" in the runbook"
                );
                progress.lost_before = Some(end);
            }
            if progress.lost_before.take_if(|end| *end <= record.start || (gaps.is_empty() && *end <= acknowledged)).is_some() {
                tracing::info!(log = %self.id, "the entries that the log servers lacked are back, or are no longer needed");
            }
            window.takes_no_data = progress.lost_before > Some(record.checkpoint);
            before != (progress.lost_before, window.takes_no_data)
        });
    }
}

/// Acknowledged entries that none of the servers which have answered has.
struct Gap {
    entries: Range<Lsn>,
    /// All their servers have answered, or a quorum has in later boots. Otherwise it is likely that one is only away.
    is_hole: bool,
}

/// The last of each ledger that has one, in order.
fn find_gaps(record: &LogRecord, acknowledged: Lsn, answers: &Answers) -> Vec<Gap> {
    let open = record.ledgers.last().map(|open| (open, open.first.max(record.start)..acknowledged));
    let find = |(ledger, entries): (&Ledger, Range<Lsn>)| {
        let runs = ledger.servers().filter_map(|server| answers.get(server)).flat_map(|it| &it.held);
        let mut held =
            Vec::from_iter(runs.filter(|(of, _)| *of == ledger.number).map(|(_, run)| run.clone()));
        held.sort_by_key(|run| run.start);
        let entries = missing(entries.start..entries.end.min(acknowledged), held).pop()?;
        let has_restarted =
            |it: &&Member| answers.get(&it.server).is_some_and(|now| now.identity != it.identity);
        let silent = ledger.servers().filter(|server| !answers.contains_key(server)).count();
        let (restarted, quorum) =
            (ledger.members.iter().filter(has_restarted).count(), quorum(ledger.copies));
        Some(Gap { entries, is_hole: silent == 0 || (silent < quorum && restarted >= quorum) })
    };
    record.closed_ledgers().chain(open).filter_map(find).collect()
}
