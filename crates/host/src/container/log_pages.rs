//! Keeps the index small while objects wait for the registry, by paging it out to the log (`state::log_pages`).

use anabranch_ledger::Progress;
use anabranch_model::{Error, Lsn, Result, StreamId};

use super::Container;
use crate::state::{DataLocation, Located, Record};

impl Container {
    /// Pages out what is before `durable`, as far as the log has room. `planned` gives a stream's first entry that is in no
    /// plan yet. No page goes across that, since a plan takes a page by its first entry.
    pub(super) fn page_out_to_log(&self, durable: Lsn, planned: impl Fn(StreamId) -> Lsn) {
        let mut core = self.core.lock();
        self.work.notify_one();
        for (stream, runs) in core.state().pageable_runs() {
            let (planned, mut items) = (planned(stream).min(durable), Vec::new());
            for mut rest in [Lsn(0)..planned, planned..durable] {
                while let Some(tiering_queue) = core.state().shelves().get(&stream)
                    && let Some((entries, _)) =
                        tiering_queue.next_batch(rest.clone(), self.settings.object_bytes)
                {
                    rest.start = entries.end;
                    let join = Record::JoinBacklog { stream, entries: entries.clone() };
                    if tiering_queue.can_join(&entries) && !core.propose_if_room(join, &[]) {
                        return;
                    }
                    items.push(entries);
                }
            }
            for (run, range) in core.state().due_log_pages(&runs, &items) {
                let (record, page) = core.state().log_page(run, range);
                if !core.propose_if_room(record, &page) {
                    return;
                }
                self.env.count("index_paged_to_log");
            }
        }
    }

    /// Replaces each page that is in the log by what it says.
    pub(super) async fn open_log_pages(&self, mut located: Vec<Located>) -> Result<Vec<Located>> {
        if !located.iter().any(|it| matches!(it.location, DataLocation::LogPage(_))) {
            return Ok(located);
        }
        let mut opened = Vec::new();
        located.reverse();
        while let Some(next) = located.pop() {
            let DataLocation::LogPage(page) = next.location else {
                opened.push(next);
                continue;
            };
            self.await_durable(page.lsn).await?;
            located.extend(page.open(&self.entry_body(page.lsn).await?, &next)?.into_iter().rev());
        }
        Ok(opened)
    }

    /// The state names a page before the log has it.
    async fn await_durable(&self, lsn: Lsn) -> Result<()> {
        let mut progress = self.progress.clone();
        let is_settled = |it: &Progress| it.acknowledged > lsn || !it.has_quorum || it.stopped.is_some();
        let is_durable = progress.wait_for(is_settled).await.is_ok_and(|it| it.acknowledged > lsn);
        is_durable.then_some(()).ok_or(Error::NotOwner(self.id))
    }
}
