//! Opens the pages of the index that release 0.1.0 may have left in the log (`state::log_pages`).

use anabranch_container_state::{DataLocation, Located};
use anabranch_ledger::Progress;
use anabranch_model::{Error, Lsn, Result};

use super::Container;

impl Container {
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
