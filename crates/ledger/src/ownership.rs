//! An owner's hold on its log's record.
//!
//! The keepers are the authority. Each version goes to them first, and then to the registry, where all but takeovers read it.
//! The owner uses it only once both have it. So the registry never has a version that might be given up, and it still has the
//! last that was used if every keeper is lost.
//!
//! Every write requires that no later owner has claimed the log. Once one has found that one has, the owner stops for good.

use anabranch_model::{BootId, Error, LedgerNumber, LogId, OwnerEpoch};
use anabranch_registry::records::{LogRecord, Owner, stale_registry};
use anabranch_registry::{Revision, Swap, Versioned};
use anabranch_wire::calls::keepers::{Claim, KeptLog, RecordVersion};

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

/// What it means if a log's record has no ledger. The record cannot say, since all its copies may have been lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IfMissing {
    /// The controller's log says that this container is new, so its log cannot have acknowledged any event.
    Create,
    /// The log has begun. The controller's always has, with the cluster.
    RegistryIsStale,
}

pub(crate) struct Ownership {
    client: LogClient,
    log: LogId,
    claim: Claim,
    record: LogRecord,
    revision: Revision,
    ledger_count: u32,
}

impl Ownership {
    /// Claims the log in the registry, which settles a race between two claimants before either disturbs the keepers.
    pub async fn claim(
        client: &LogClient,
        log: LogId,
        epoch: OwnerEpoch,
        if_missing: IfMissing,
        waiting: &(dyn Fn(Wait) + Sync),
    ) -> Result<Self, Stopped> {
        let (registry, node) = (&client.registry, &client.node);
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
            found = await_cluster(client, log, waiting).await?;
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
                    let (client, claim) =
                        (client.clone(), Claim { epoch, made: client.env.wall_clock(), nonce: claim.0 });
                    return Ok(Self { client, log, claim, record, revision, ledger_count });
                }
                Swap::Conflict(other) => found = other,
            }
        }
    }

    /// Claims the log from the keepers, and goes by their record if that is later than the registry's.
    pub async fn consult_keepers(
        &mut self,
        if_missing: IfMissing,
        waiting: &(dyn Fn(Wait) + Sync),
    ) -> Result<(), Stopped> {
        let kept =
            self.client.keep(self.log, KeptLog { claim: self.claim, ..KeptLog::default() }, waiting).await?;
        // Two copies of the registry may each have granted this epoch, and fences tell owners apart only by that.
        if kept.version.claim.epoch >= self.claim.epoch {
            return Err(Stopped::Superseded(kept.version.claim.epoch));
        }
        if let Some(later) = LogRecord::from_kept(&kept)?.filter(|it| it.version > self.record.version) {
            // Only one keeper may have it, and an operator can give up only a ledger that the registry has.
            self.client.env.count("log_record_taken_from_keepers");
            self.update(|record| *record = LogRecord { owner: record.owner.clone(), ..later }, waiting)
                .await?;
        }
        if if_missing == IfMissing::RegistryIsStale && self.record.ledgers.is_empty() {
            self.client
                .stop_at_log_that_went_back(self.log, "it has begun, but its record has no ledger", waiting)
                .await?;
        }
        Ok(())
    }

    /// Returns once most keepers have shown that they would take a write.
    pub async fn check_claim(&self, waiting: &(dyn Fn(Wait) + Sync)) -> Result<(), Stopped> {
        self.client
            .keep(self.log, KeptLog { claim: self.claim, ..KeptLog::default() }, waiting)
            .await
            .map(drop)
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
    pub async fn update(
        &mut self,
        change: impl FnOnce(&mut LogRecord),
        waiting: &(dyn Fn(Wait) + Sync),
    ) -> Result<(), Stopped> {
        let mut record = self.record.clone();
        change(&mut record);
        let empty: Vec<_> = record
            .closed_ledgers()
            .filter(|(_, entries)| entries.is_empty())
            .map(|(ledger, _)| ledger.number)
            .collect();
        record.ledgers.retain(|ledger| !empty.contains(&ledger.number));
        record.version = RecordVersion { claim: self.claim, writes: self.record.version.writes + 1 };
        let registry = &self.client.registry;
        self.client.keep(self.log, registry.to_kept(&record)?, waiting).await?;
        match registry.swap(&self.log, Some(self.revision), &record).await? {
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

/// For a record that lacks a ledger, which may only be the controller's first that has yet to be put in place. Reads it again.
async fn await_cluster(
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
    registry.get_patiently::<LogRecord>(&log).await
}
