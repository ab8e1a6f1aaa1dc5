//! Keeps owners from acting on a registry that has gone back in time.
//!
//! Every answer to a survey or a fence says what the registry has confirmed to that server. The answers are
//! remembered, because a server that finds the registry stale exits, and the only ones left may be those that have not
//! noticed yet.
//!
//! A server that has restarted may have been down for all the time that the registry lacks, while the log went on with
//! others. So a takeover that finds only such members must hear from enough other servers to meet one of those.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{LogId, NodeName, Result};
use anabranch_registry::records::Ledger;
use anabranch_registry::{Marks, Registry};
use anabranch_wire::calls::log_server::{ConfirmedMarks, Survey};
use parking_lot::Mutex;

use crate::LogClient;
use crate::lost_disk::not_declared_lost;
use crate::settings::quorum;

const RETRY_AFTER: Duration = Duration::from_millis(100);

/// What each log server last said. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Witnesses(Arc<Mutex<BTreeMap<NodeName, ConfirmedMarks>>>);

impl Witnesses {
    pub fn note(&self, server: &NodeName, confirmed: ConfirmedMarks) {
        self.0.lock().insert(server.clone(), confirmed);
    }

    /// Fails if the registry lacks something that it has confirmed. Waits for it for as long as it takes.
    pub async fn require_current(&self, registry: &Registry) -> Result<()> {
        // What is heard during the read may be later than the read.
        let heard = self.0.lock().clone();
        let marks = Marks::read(registry).await?;
        heard.iter().try_for_each(|(server, confirmed)| marks.require(server, *confirmed))
    }
}

/// Returns once a member of `ledger` answers that has not restarted, or too few servers are silent to have acknowledged
/// an entry by themselves. Until then it tells `waiting` which are silent. A server that knows the registry to be stale
/// does not start, and so stays among them.
pub(crate) async fn await_witness(
    client: &LogClient,
    log: LogId,
    ledger: &Ledger,
    waiting: impl Fn(Vec<NodeName>),
) -> Result<()> {
    let (env, needed) = (&client.env, quorum(ledger.copies));
    let mut heard = BTreeSet::new();
    // Only if the prompt answers are not enough does it wait for the slow ones.
    let mut enough = needed;
    loop {
        let answers = client.survey_all(Survey::of(log), enough).await;
        if ledger
            .members
            .iter()
            .any(|it| answers.get(&it.server).is_some_and(|now| now.identity == it.identity))
        {
            return Ok(());
        }
        heard.extend(answers.into_keys());
        let silent = Vec::from_iter(client.roster().keys().filter(|it| !heard.contains(*it)).cloned());
        if silent.len() < needed {
            return Ok(());
        }
        if std::mem::replace(&mut enough, usize::MAX) == usize::MAX {
            let silent = not_declared_lost(&client.registry, silent).await?;
            // A cluster that can only be read is known to have a stale registry.
            if silent.len() < needed || client.find_salvage().await?.is_some() {
                return Ok(());
            }
            waiting(silent);
            env.sleep(RETRY_AFTER).await;
        }
    }
}
