//! Makes a lost registry anew, from the log servers' disks and long-term storage, without losing an acknowledged event.
//!
//! | step | module | changes |
//! | --- | --- | --- |
//! | finds every log server, and judges its disk | `census` | nothing |
//! | replays every log, and compares the logs with each other and with the storage | `examination` | nothing |
//! | writes down what it has decided, in one record | `plan` | the new registry |
//! | starts the log servers, which then refuse the old registry for good | `completion` | their disks |
//! | brings each log's end to a quorum, and creates the cluster under its old id | `completion` | both |
//!
//! No old owner needs to be fenced, since a log server answers a rebuild only after a restart, and a ledger is bound to its
//! members' boots. Hosts and controllers wait for the cluster's record, which is written last. So a rebuild can be stopped at any
//! point. The next run finishes its plan, or begins afresh if the registry has been emptied again.

mod census;
mod completion;
mod examination;
mod plan;
mod tuning;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anabranch_ledger::{LogClient, LogSettings, Node};
use anabranch_model::{ClusterId, Error, NodeName, Result};
use anabranch_platform::{Backoff, Env};
use anabranch_registry::Registry;
use anabranch_registry::rebuild::RebuildPlan;
use anabranch_storage::LongTerm;

use crate::tuning::RETRY_PAUSE;

/// Begins the error of a run that has failed after its plan was written down.
pub const UNFINISHED: &str = "the rebuild is unfinished";

pub struct Rebuild<'a> {
    pub env: &'a Env,
    /// The new one.
    pub registry: &'a Registry,
    pub storage: Arc<dyn LongTerm>,
    /// Of each ledger.
    pub copies: usize,
    /// These log servers are not waited for.
    pub lost: BTreeSet<NodeName>,
    /// It goes on though acknowledged events may be missing.
    pub accepts_loss: bool,
    /// How long any one step may keep failing.
    pub timeout: Duration,
    /// It is told of each step, and of what that waits for.
    pub progress: &'a dyn Fn(String),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rebuilt {
    pub cluster: ClusterId,
    /// An earlier run had finished, and nothing has been changed.
    pub was_done: bool,
    /// Logs that disagree have been accepted.
    pub is_read_only: bool,
    pub warnings: Vec<String>,
}

impl Rebuild<'_> {
    pub async fn run(&self) -> Result<Rebuilt> {
        let registry = self.registry;
        let first_look = async { Ok((registry.find_cluster().await?, RebuildPlan::find(registry).await?)) };
        let (cluster, plan) = registry.read_within(self.timeout, first_look).await?;
        let plan = match (cluster, plan) {
            (Some(_), Some(plan)) => plan,
            (Some(cluster), None) => {
                return Err(refusal(format!(
                    "the registry holds cluster {cluster}. A rebuild needs an empty one, so check --registry, or empty it \
                     if it is a stale backup"
                )));
            }
            (None, earlier) => {
                let logs = self.connect().await?;
                let plan = match earlier {
                    Some(plan) => plan,
                    None => plan::make(self, &logs).await?,
                };
                completion::carry_out(self, &logs, &plan).await?;
                plan
            }
        };
        let (was_done, is_read_only) = (cluster.is_some(), plan.salvage.is_some());
        Ok(Rebuilt { cluster: plan.cluster, was_done, is_read_only, warnings: plan.warnings })
    }

    /// Its calls name each server's boot, which implies the cluster.
    async fn connect(&self) -> Result<LogClient> {
        let node = Node {
            name: "rebuild".parse()?,
            machine: "rebuild".parse()?,
            zone: None,
            address: "rebuild:0".parse()?,
        };
        let settings = LogSettings { copies: self.copies, ..LogSettings::default() };
        let cluster = self.keep_trying(async || census::find_cluster(self.registry).await).await?;
        LogClient::registered(self.env, self.registry, cluster, node, settings).await
    }

    /// Gives up on a refusal, or once the step has been failing for too long.
    async fn keep_trying<T>(&self, mut step: impl AsyncFnMut() -> Result<T>) -> Result<T> {
        let (mut deadline, mut backoff) = (None, Backoff::new(RETRY_PAUSE.0, RETRY_PAUSE.1));
        loop {
            match step().await {
                Err(error)
                    if !error.is_refusal()
                        && self.env.now() < *deadline.get_or_insert(self.env.now() + self.timeout) =>
                {
                    (self.progress)(format!("waiting, since {}", error.reason()));
                }
                outcome => return outcome,
            }
            backoff.wait(self.env).await;
        }
    }
}

fn refusal(reason: String) -> Error {
    Error::Invalid(format!("nothing has been changed, since {reason}"))
}

fn joined<T: ToString>(items: impl IntoIterator<Item = T>, separator: &str) -> String {
    Vec::from_iter(items.into_iter().map(|it| it.to_string())).join(separator)
}
