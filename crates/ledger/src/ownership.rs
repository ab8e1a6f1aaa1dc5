//! An owner's hold on its log's record in the registry.
//!
//! Every write requires that the record still names this owner. Once one has found that it does not, the owner
//! stops for good.

use anabranch_model::{BootId, Error, LedgerNumber, LogId, OwnerEpoch};
use anabranch_registry::records::{LogRecord, Owner, stale_registry};
use anabranch_registry::{Registry, Revision, Swap, Versioned};

use crate::{LogClient, Wait};

/// An owner counts its ledgers from a random number below this. Two histories that go on from one snapshot use the same
/// epochs, and must not take each other's entries for their own.
const FIRST_COUNTS: u32 = 1 << 30;

/// Why an owner can do no more.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stopped {
    #[error("the log has another owner, of epoch {0} or later")]
    Superseded(OwnerEpoch),
    #[error(transparent)]
    Failed(#[from] Error),
    /// Applying a record broke an invariant of the state machine. Any other owner would probably meet the same.
    #[error("an invariant is broken: {0}")]
    Halted(String),
}

/// What it means if the registry has no ledger of a log. The registry cannot say, since an old backup lacks logs too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IfMissing {
    /// The controller's log says that this container is new, so its log cannot have acknowledged any event.
    Create,
    /// The log has begun. The controller's always has, with the cluster.
    RegistryIsStale,
}

pub(crate) struct Ownership {
    registry: Registry,
    log: LogId,
    record: LogRecord,
    revision: Revision,
    ledger_count: u32,
}

impl Ownership {
    pub async fn claim(
        client: &LogClient,
        log: LogId,
        epoch: OwnerEpoch,
        if_missing: IfMissing,
        waiting: &(dyn Fn(Wait) + Sync),
    ) -> Result<Self, Stopped> {
        let (registry, node) = (client.registry.clone(), &client.node);
        let claim = BootId(client.env.random());
        let owner = Owner {
            epoch,
            claim,
            node: node.name.clone(),
            address: node.address.clone(),
            boot: client.boot(),
        };
        let mut found = registry.get_patiently::<LogRecord>(&log).await?;
        if if_missing == IfMissing::RegistryIsStale && !has_ledger(found.as_ref()) {
            found = on_missing_log(client, log, waiting).await?;
        }
        loop {
            let (expected, owner) = (found.as_ref().map(|found| found.revision), owner.clone());
            let record = match found.map(|found| found.value) {
                Some(record) if record.owner.epoch >= epoch => {
                    return Err(Stopped::Superseded(record.owner.epoch));
                }
                Some(record) => LogRecord { owner, ..record },
                None => LogRecord::new(owner),
            };
            match registry.swap(&log, expected, &record).await? {
                Swap::Written(revision) => {
                    let ledger_count = claim.0 as u32 % FIRST_COUNTS;
                    return Ok(Self { registry, log, record, revision, ledger_count });
                }
                Swap::Conflict(other) => found = other,
            }
        }
    }

    pub fn record(&self) -> &LogRecord {
        &self.record
    }

    /// A number that no other owner can use. One that lost a roll to a takeover has left entries under its own.
    pub fn next_ledger_number(&mut self) -> LedgerNumber {
        self.ledger_count += 1;
        LedgerNumber::new(self.record.owner.epoch, self.ledger_count)
    }

    /// Changes the record, and drops the ledgers that then hold nothing.
    pub async fn update(&mut self, change: impl FnOnce(&mut LogRecord)) -> Result<(), Stopped> {
        let mut record = self.record.clone();
        change(&mut record);
        let empty: Vec<_> = record
            .closed_ledgers()
            .filter(|(_, entries)| entries.is_empty())
            .map(|(ledger, _)| ledger.number)
            .collect();
        record.ledgers.retain(|ledger| !empty.contains(&ledger.number));
        match self.registry.swap(&self.log, Some(self.revision), &record).await? {
            Swap::Written(revision) => {
                (self.record, self.revision) = (record, revision);
                Ok(())
            }
            Swap::Conflict(Some(Versioned { value, .. })) if value.owner.epoch > self.record.owner.epoch => {
                Err(Stopped::Superseded(value.owner.epoch))
            }
            Swap::Conflict(_) => {
                Err(stale_registry(format!("it has lost a write to its record of log {}", self.log)).into())
            }
        }
    }
}

fn has_ledger(record: Option<&Versioned<LogRecord>>) -> bool {
    record.is_some_and(|it| !it.value.ledgers.is_empty())
}

/// Never ends, unless the ledger is only the controller's first and has yet to be put in place.
async fn on_missing_log(
    client: &LogClient,
    log: LogId,
    waiting: &(dyn Fn(Wait) + Sync),
) -> Result<Option<Versioned<LogRecord>>, Error> {
    let registry = &client.registry;
    if registry.find_cluster().await?.is_none() {
        waiting(Wait::Init);
    }
    let found = registry.cluster().await?;
    if found != client.cluster {
        return Err(Error::WrongCluster { what: "the registry".into(), found, expected: client.cluster });
    }
    let record = registry.get_patiently::<LogRecord>(&log).await?;
    if !has_ledger(record.as_ref()) {
        let evidence = "it has begun, but the registry has no ledger of it";
        client.stop_at_log_that_went_back(log, evidence, waiting).await?;
    }
    Ok(record)
}
