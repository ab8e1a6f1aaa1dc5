//! Puts the entries of another cluster's log on this one's servers, under the same numbers, for an owner to take over.

use anabranch_model::{LedgerNumber, LogId, Lsn, OwnerEpoch, Result};
use anabranch_registry::records::{Ledger, LogRecord, Member, Owner};
use anabranch_wire::calls::log_server::{Entry, SpaceClass};
use futures::future::try_join_all;

use crate::LogClient;
use crate::copier::Copier;
use crate::rediscover::LastSnapshot;

pub struct Import<'a> {
    copier: Copier<'a>,
    members: Vec<Member>,
    first: Lsn,
    next: Lsn,
    snapshot: LastSnapshot,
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
            first: Lsn(0),
            next: Lsn(0),
            snapshot: LastSnapshot::default(),
        }
    }

    /// Takes entries in order. The log begins after the last gap among them.
    pub async fn add(&mut self, entries: &[Entry]) -> Result<()> {
        for Entry { info, head, .. } in entries {
            if std::mem::replace(&mut self.next, info.lsn.next()) != info.lsn {
                (self.first, self.snapshot) = (info.lsn, LastSnapshot::default());
            }
            self.snapshot.note(info.lsn, head);
        }
        try_join_all(self.members.iter().map(|it| self.copier.send(it, entries))).await.map(drop)
    }

    pub fn first(&self) -> Lsn {
        self.first
    }

    /// Puts the log in the registry, if it has its very first entry or a whole snapshot. Tells whether it has.
    pub async fn finish(self) -> Result<bool> {
        let Self { copier: Copier { client, log, owner: epoch, ledger: number, .. }, members, first, .. } =
            self;
        let Some(checkpoint) = self.snapshot.start().or((first == Lsn(0)).then_some(first)) else {
            return Ok(false);
        };
        let (node, address) = (client.node.name.clone(), client.node.address.clone());
        let owner = Owner { epoch, claim: client.boot(), node, address, boot: client.boot() };
        let ledger = Ledger { number, first, copies: client.settings.copies, members, stand_ins: Vec::new() };
        let record = LogRecord { start: first, checkpoint, ledgers: vec![ledger], ..LogRecord::new(owner) };
        client.registry.put(&log, &record).await?;
        Ok(true)
    }
}
