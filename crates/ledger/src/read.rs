//! Reads entries from whichever server has them. One that is silent, damaged or short is passed over.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{Error, LedgerNumber, LogId, Lsn, NodeName, Result};
use anabranch_platform::Backoff;
use anabranch_wire::calls::log_server::{Entry, Parts, Read};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::shared::Shared;
use crate::{LogClient, Stopped, Wait};

/// A read gives about this much at most.
const READ_BYTES: u64 = 2 << 20;
/// The next server is asked too, after this share of the timeout.
const HEDGES_PER_TIMEOUT: u32 = 4;
/// A takeover is waiting for heads, and most are small.
const HEDGES_OF_HEADS_PER_TIMEOUT: u32 = 16;

/// Reads a log's acknowledged entries.
#[derive(Clone)]
pub struct LogReader(Arc<Shared>);

impl LogReader {
    pub(crate) fn new(log: &Arc<Shared>) -> Self {
        Self(log.clone())
    }

    /// Gives one or more entries from the start of `entries`. Fails if no server can give the first one now.
    pub async fn read(&self, entries: Range<Lsn>, parts: Parts) -> Result<Vec<Entry>> {
        self.read_up_to(entries, parts, u64::MAX).await
    }

    /// As [`LogReader::read`], but stops after the entry that takes it to `max_bytes`.
    pub async fn read_up_to(&self, entries: Range<Lsn>, parts: Parts, max_bytes: u64) -> Result<Vec<Entry>> {
        let log = &self.0;
        assert!(
            !entries.is_empty() && entries.end <= log.progress.borrow().acknowledged,
            "only what is acknowledged is read"
        );
        let record = log.record();
        if entries.start < record.start {
            return Err(Error::NotFound(format!("entry {} of log {}", entries.start, log.id)));
        }
        let (ledger, entries) = record.first_ledger_of(entries);

        let roster = log.client.roster();
        let own = &log.client.node;
        let distance = |server: &NodeName| {
            roster.get(server).map_or((true, true), |it| (it.machine != own.machine, it.zone != own.zone))
        };
        let mut servers: Vec<_> = ledger.servers().cloned().collect();
        servers.sort_by_cached_key(|server| {
            (log.silent.lock().contains(server), log.client.is_avoided(server), distance(server))
        });
        LedgerRead { client: &log.client, log: log.id, ledger: ledger.number, servers }
            .read(entries, parts, max_bytes)
            .await
    }

    /// Gives one or more heads from the start of `entries`, however long that takes. `waiting` is told what for.
    pub(crate) async fn read_heads_patiently(
        &self,
        entries: Range<Lsn>,
        waiting: &(dyn Fn(Wait) + Sync),
    ) -> Result<Vec<Entry>, Stopped> {
        let mut backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(500));
        loop {
            self.0.progress.borrow().stopped.clone().map_or(Ok(()), Err)?;
            match self.read(entries.clone(), Parts::Heads).await {
                Ok(heads) => return Ok(heads),
                Err(error) => waiting(Wait::Unreadable(error)),
            }
            backoff.wait(&self.0.client.env).await;
        }
    }
}

pub(crate) struct LedgerRead<'a> {
    pub client: &'a LogClient,
    pub log: LogId,
    pub ledger: LedgerNumber,
    /// In the order to try them.
    pub servers: Vec<NodeName>,
}

impl LedgerRead<'_> {
    pub async fn read(&self, entries: Range<Lsn>, parts: Parts, max_bytes: u64) -> Result<Vec<Entry>> {
        let LogClient { env, settings, .. } = self.client;
        let max_bytes = max_bytes.min(READ_BYTES) as u32;
        let request = Read { log: self.log, ledger: self.ledger, entries, parts, max_bytes };
        let hedges = if parts == Parts::Heads { HEDGES_OF_HEADS_PER_TIMEOUT } else { HEDGES_PER_TIMEOUT };
        let mut untried = self.servers.iter();
        let mut reads = FuturesUnordered::new();
        loop {
            reads.extend(untried.next().map(|server| self.read_from(server, &request)));
            match env.timeout(settings.rpc_timeout / hedges, reads.next()).await {
                Some(Some(Ok(entries))) if !entries.is_empty() => return Ok(entries),
                Some(Some(_)) | None => env.count("ledger_read_passed_over"),
                Some(None) => {
                    let (lsn, log, servers) = (request.entries.start, self.log, &self.servers);
                    return Err(Error::Unavailable(format!(
                        "none of {servers:?} can give entry {lsn} of log {log}"
                    )));
                }
            }
        }
    }

    async fn read_from(&self, server: &NodeName, request: &Read) -> Result<Vec<Entry>> {
        let peer = self.client.bulk_peer(server)?;
        let (was_connected, sent) = (peer.has_connected(), self.client.env.now());
        let (infos, mut bytes) = match peer.call_with(request, &[]).await {
            // An idle connection outlasts its server's power cut unnoticed, and its end says nothing of the server now.
            Err(Error::ConnectionLost { .. })
                if was_connected && !peer.is_slow(self.client.env.now() - sent) =>
            {
                peer.call_with(request, &[]).await?
            }
            reply => reply?,
        };
        let mut entries = Vec::with_capacity(infos.len());
        for (info, lsn) in infos.into_iter().zip(request.entries.start.0..request.entries.end.0) {
            if info.lsn != Lsn(lsn) {
                return Err(Error::Malformed(format!("{server} gave entry {} for {lsn}", info.lsn)));
            }
            entries.push(Entry::split_from(info, request.parts, &mut bytes)?);
        }
        Ok(entries)
    }
}
