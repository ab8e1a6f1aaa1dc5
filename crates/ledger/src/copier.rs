//! Gives servers copies of one ledger's entries, for a takeover or a repair.

use anabranch_model::{Error, LedgerNumber, LogId, Lsn, OwnerEpoch, Result};
use anabranch_registry::records::Member;
use anabranch_wire::calls::log_server::{Entry, SpaceClass, Stored, WriteBack};

use crate::LogClient;

const COPY_BYTES: usize = 2 << 20;

pub(crate) struct Copier<'a> {
    pub client: &'a LogClient,
    pub log: LogId,
    pub owner: OwnerEpoch,
    pub ledger: LedgerNumber,
    pub acknowledged: Lsn,
    pub space_class: SpaceClass,
}

impl Copier<'_> {
    /// Sends in order, and stops at the first failure. A gap would hide from a later takeover that the server
    /// lacks the entries in it.
    pub async fn send(&self, target: &Member, mut entries: &[Entry]) -> Result<()> {
        let Self { client, log, owner, ledger, acknowledged, space_class } = *self;
        let peer = client.bulk_peer(&target.server)?;
        while !entries.is_empty() {
            let mut bytes = 0;
            let overflows = |entry: &Entry| {
                bytes += entry.bytes();
                bytes > COPY_BYTES
            };
            let (batch, rest) =
                entries.split_at(entries.iter().position(overflows).unwrap_or(entries.len()).max(1));
            entries = rest;
            let body: Vec<_> =
                batch.iter().flat_map(|entry| [entry.head.clone(), entry.body.clone()]).collect();
            let entries = batch.iter().map(|entry| entry.info).collect();
            let request = WriteBack {
                log,
                owner,
                ledger,
                boot: target.identity.boot,
                acknowledged,
                space_class,
                entries,
            };
            match peer.call_with(&request, &body).await?.0 {
                Stored::Durable(_) => {}
                refused => return Err(Error::Unavailable(format!("{} answered {refused:?}", target.server))),
            }
        }
        Ok(())
    }
}
