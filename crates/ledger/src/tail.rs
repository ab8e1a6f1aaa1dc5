//! Reads the latest records of a log that has another owner, or none. It needs no snapshot, and writes nothing.

use std::ops::Range;

use anabranch_model::{LogId, Lsn, NodeName, Result};
use anabranch_registry::records::LogRecord;
use anabranch_wire::calls::log_server::{Entry, Parts};

use crate::batch::{Assembler, Contents, begins_batch};
use crate::reach::find_acknowledged;
use crate::read::LedgerRead;
use crate::{LogClient, StateMachine, Stopped, heads};

pub struct LogTail<'a> {
    client: &'a LogClient,
    log: LogId,
    pub(crate) record: LogRecord,
    /// Each entry tells its servers how far the log was acknowledged when it was sent. So this is past every entry that
    /// was acknowledged before another acknowledged one was sent.
    pub end: Lsn,
    /// Those that answered first.
    prompt: Vec<NodeName>,
}

impl<'a> LogTail<'a> {
    /// Needs the registry and a quorum of the log's servers. Gives `None` if the log has not begun.
    pub async fn find(client: &'a LogClient, log: LogId) -> Result<Option<Self>> {
        let found = find_acknowledged(client, log).await?;
        Ok(found.map(|(record, end, prompt)| Self { client, log, record, end, prompt }))
    }

    /// Gives `visit` each record, with its entry, of the batches that begin at or after `from` and have not been truncated.
    pub async fn for_each_record<M: StateMachine>(
        &self,
        from: Lsn,
        mut visit: impl FnMut(Lsn, M::Record),
    ) -> Result<(), Stopped> {
        let (mut assembler, mut has_begun) = (Assembler::default(), false);
        let add = |entry: Entry| {
            has_begun |= begins_batch(&entry.head);
            if has_begun
                && let Some((decoder, Contents::Records, mut batch)) = assembler.add::<M>(&entry.head)?
            {
                while !batch.is_empty() {
                    visit(entry.info.lsn, decoder.next_record(&mut batch)?.1);
                }
            }
            Ok(())
        };
        heads::for_each(from.max(self.record.start)..self.end, |unread| self.read_heads(unread), add).await
    }

    /// Gives one or more from the start of `unread`.
    pub(crate) async fn read_heads(&self, unread: Range<Lsn>) -> Result<Vec<Entry>, Stopped> {
        let (&Self { client, log, .. }, (ledger, entries)) = (self, self.record.first_ledger_of(unread));
        let mut servers = Vec::from_iter(ledger.servers().cloned());
        servers.sort_by_key(|server| (!self.prompt.contains(server), client.is_avoided(server)));
        let source = LedgerRead { client, log, ledger: ledger.number, servers };
        Ok(source.read(entries, Parts::Heads, u64::MAX).await?)
    }
}
