//! Puts the entries of another cluster's log on this one's servers, under the same numbers, for an owner to take over.

use std::ops::Range;

use anabranch_model::{LedgerNumber, LogId, Lsn, OwnerEpoch, Result};
use anabranch_registry::records::{Ledger, LogRecord, Member, Owner};
use anabranch_wire::calls::log_server::{Entry, SpaceClass};
use futures::future::try_join_all;

use crate::LogClient;
use crate::batch::{begins_snapshot, ends_snapshot};
use crate::copier::Copier;

pub struct Import<'a> {
    copier: Copier<'a>,
    members: Vec<Member>,
    run: LastRun,
}

impl<'a> Import<'a> {
    /// `epoch` is that of the log's last owner. Every server gets every entry.
    pub async fn new(client: &'a LogClient, log: LogId, epoch: OwnerEpoch) -> Self {
        client.roster_known().await;
        let roster = client.roster();
        let members = roster.values().map(|it| Member { server: it.name.clone(), identity: it.identity });
        let (ledger, space_class) = (LedgerNumber::new(epoch, 1), SpaceClass::Data);
        Self {
            copier: Copier { client, log, owner: epoch, ledger, acknowledged: Lsn(0), space_class },
            members: members.collect(),
            run: LastRun::default(),
        }
    }

    /// Takes entries in order. The log begins after the last gap among them.
    pub async fn add(&mut self, entries: &[Entry]) -> Result<()> {
        entries.iter().for_each(|entry| self.run.note(entry));
        try_join_all(self.members.iter().map(|it| self.copier.send(it, entries))).await.map(drop)
    }

    pub fn run(&self) -> &LastRun {
        &self.run
    }

    /// Puts the log in the registry, if it can be replayed. Tells whether it can.
    pub async fn finish(self) -> Result<bool> {
        let Self { copier: Copier { client, log, owner: epoch, ledger: number, .. }, members, run } = self;
        let (first, Some(checkpoint)) = (run.entries.start, run.checkpoint()) else { return Ok(false) };
        let (node, address) = (client.node.name.clone(), client.node.address.clone());
        let owner = Owner { epoch, claim: client.boot(), node, address, boot: client.boot() };
        let ledger = Ledger { number, first, copies: client.settings.copies, members, stand_ins: Vec::new() };
        let record = LogRecord { start: first, checkpoint, ledgers: vec![ledger], ..LogRecord::new(owner) };
        client.registry.put(&log, &record).await?;
        Ok(true)
    }
}

/// Follows a log's entries in order, and knows those since the last gap among them.
#[derive(Default)]
pub struct LastRun {
    pub entries: Range<Lsn>,
    begun: Option<Lsn>,
    /// Where its last whole snapshot begins.
    pub snapshot: Option<Lsn>,
}

impl LastRun {
    pub fn note(&mut self, Entry { info, head, .. }: &Entry) {
        if info.lsn != self.entries.end {
            *self = Self { entries: info.lsn..info.lsn, ..Self::default() };
        }
        self.entries.end = info.lsn.next();
        self.begun = begins_snapshot(head).then_some(info.lsn).or(self.begun);
        self.snapshot = self.begun.filter(|_| ends_snapshot(head)).or(self.snapshot);
    }

    /// Where a replay can begin: at a whole snapshot, or else at the log's very first entry.
    pub fn checkpoint(&self) -> Option<Lsn> {
        self.snapshot.or((self.entries.start == Lsn(0)).then_some(Lsn(0)))
    }
}
