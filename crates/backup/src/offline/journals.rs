//! Finds every log again in the stopped log servers' folders.
//!
//! An acknowledged entry was on two servers at least. So while no more than one folder is missing or damaged, the others
//! have every such entry that its log still needs. An entry that was never acknowledged is kept too, as a takeover may keep it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anabranch_host::oldest_needed_entry;
use anabranch_ledger::{Entry, IfMissing, Import, LastSnapshot, Lines, Log, LogClient, Stretch};
use anabranch_log_server::OfflineJournal;
use anabranch_model::{ClusterId, ContainerId, Error, LedgerNumber, LogId, Lsn, OwnerEpoch, Result};
use anabranch_platform::{Disk, Env};
use anabranch_registry::records::LEAST_QUORUM;
use anabranch_wire::calls::log_server::EntryInfo;
use futures::future::join_all;

use crate::progress::Progress;
use crate::tuning::{ENTRIES_READ_AT_ONCE, UNSTORED_MARKS};

pub struct Journals {
    env: Env,
    pub cluster: ClusterId,
    journals: Vec<OfflineJournal>,
    logs: BTreeMap<LogId, FoundLog>,
}

#[derive(Default)]
struct FoundLog {
    /// One owner's ledgers agree where they overlap, so they count as one.
    entries: BTreeMap<(OwnerEpoch, Lsn), Copies>,
    /// The highest that came with each owner's entries.
    acknowledged: BTreeMap<OwnerEpoch, Lsn>,
}

impl FoundLog {
    fn held(&self) -> impl Iterator<Item = Stretch> {
        self.entries.keys().map(|&(owner, lsn)| (LedgerNumber::new(owner, 0), lsn..lsn.next()))
    }

    fn copies(&self, line: &[Stretch]) -> Vec<&Copies> {
        let keys = line.iter().map(|(ledger, run)| (ledger.owner(), run.start)..(ledger.owner(), run.end));
        keys.flat_map(|it| self.entries.range(it)).map(|(_, copies)| copies).collect()
    }
}

struct Copies {
    info: EntryInfo,
    /// Each with the number of its journal.
    places: Vec<(usize, LedgerNumber)>,
}

impl Journals {
    pub async fn open(env: &Env, folders: &[(String, Arc<dyn Disk>)]) -> Result<Self> {
        let (mut journals, mut servers) = (Vec::<OfflineJournal>::new(), BTreeSet::new());
        for (name, disk) in folders {
            let opened = OfflineJournal::open(env, disk.clone()).await;
            let journal = opened
                .map_err(|it| Error::Invalid(format!("cannot read {name}: {it}")))?
                .ok_or_else(|| {
                    Error::Invalid(format!(
                        "{name} has no log server's journal; check the path, or leave it out"
                    ))
                })?;
            let (found, expected) = (journal.cluster(), journals.first().unwrap_or(&journal).cluster());
            if found != expected {
                return Err(Error::WrongCluster { what: name.clone(), found, expected });
            }
            if !servers.insert(journal.server().clone()) {
                let server = journal.server();
                return Err(Error::Invalid(format!(
                    "{name} is a second folder of log server {server}; give only its newest"
                )));
            }
            journals.push(journal);
        }
        let logs = find_logs(&journals)?;
        if !logs.contains_key(&LogId::Controller) {
            return Err(gap(LogId::Controller, "no folder has any of it"));
        }
        Ok(Self { env: env.clone(), cluster: journals[0].cluster(), journals, logs })
    }

    /// Fails if the folders that are missing or damaged may have had the only copies of an entry.
    pub fn require_enough(&self, log_servers: usize) -> Result<()> {
        let missing = log_servers - self.journals.len();
        if missing == 0 {
            self.require_no_other_server()?;
        }
        let damaged =
            Vec::from_iter(self.journals.iter().filter(|it| it.is_damaged()).map(|it| it.server().as_str()));
        if missing + damaged.len() < LEAST_QUORUM {
            return Ok(());
        }
        Err(Error::Damaged(format!(
            "a loss cannot be ruled out, since any two log servers may have had the only copies of an event. Of \
             {log_servers} folders, missing: {missing}; damaged: {damaged:?}. Find the others, or give --accept-loss"
        )))
    }

    /// Each server notes its own marks, and the sum of all. One that is busy makes a mark each second.
    fn require_no_other_server(&self) -> Result<()> {
        let marks = || self.journals.iter().map(OfflineJournal::marks);
        let explained =
            marks().fold(0, |sum: u64, it| sum.saturating_add(it.own.0).saturating_add(UNSTORED_MARKS));
        if marks().all(|it| it.total <= explained) {
            return Ok(());
        }
        Err(Error::Damaged(
            "a loss cannot be ruled out, since these folders show that the cluster has had a further log server, or that \
             one of them is old. Find that folder, or count its server in --log-servers even if it was removed"
                .into(),
        ))
    }

    /// Of each entry, counted once.
    pub fn sizes(&self) -> impl Iterator<Item = u64> {
        let entries = self.logs.values().flat_map(|it| it.entries.values());
        entries.map(|it| u64::from(it.info.head_bytes) + u64::from(it.info.body_bytes))
    }

    /// Gives the containers, each of which then has a log.
    pub async fn import_all(self, client: &LogClient, progress: &Progress) -> Result<BTreeSet<ContainerId>> {
        let epoch = self.import(LogId::Controller, client, progress).await?.next();
        let replay = async {
            let log =
                Log::take_over(client, LogId::Controller, epoch, IfMissing::RegistryIsStale, &drop).await?;
            anabranch_controller::containers_in(log).await
        };
        let containers = replay
            .await
            .map_err(|it| Error::Damaged(format!("the controller's log cannot be replayed: {it}")))?;
        let is_unknown = |log: &&LogId| matches!(log, LogId::Container(it) if !containers.contains(it));
        if let Some(log) = self.logs.keys().find(is_unknown) {
            return Err(gap(LogId::Controller, format!("it does not know of log {log}")));
        }
        for log in containers.iter().copied().map(LogId::Container) {
            if self.logs.contains_key(&log) {
                self.import(log, client, progress).await?;
            } else {
                // A container counts as begun before its first entry. If it had accepted any order, the leader finds that.
                Import::new(client, log, OwnerEpoch(0)).await.finish().await?;
            }
        }
        Ok(containers)
    }

    /// Gives the epoch of the log's last owner.
    async fn import(&self, log: LogId, client: &LogClient, progress: &Progress) -> Result<OwnerEpoch> {
        let found = &self.logs[&log];
        let (&owner, &acknowledged) = found.acknowledged.last_key_value().expect("it was found by a ledger");
        let line = self.choose_line(log, Lines::of(found.held(), acknowledged)).await?;
        let line_end = line.last().map_or(Lsn(0), |(_, newest)| newest.end);
        if line_end < acknowledged {
            return Err(gap(log, format!("it had reached entry {acknowledged}, and no folder goes so far")));
        }
        let of_line = found.copies(&line);
        let (mut import, mut end) = (Import::new(client, log, owner).await, Lsn(0));
        for batch in of_line.chunks(ENTRIES_READ_AT_ONCE) {
            // One that is damaged everywhere may have been truncated. If it is needed, its owner finds that.
            let reads = Vec::from_iter(batch.iter().map(|copies| self.read(log, copies)));
            let intact = Vec::from_iter(join_all(reads).await.into_iter().flatten());
            import.add(&intact).await?;
            end = intact.last().map_or(end, |it| it.info.lsn.next());
            progress.advance(intact.iter().map(Entry::bytes).sum());
        }
        if end < line_end {
            return Err(gap(log, format!("every copy of entry {end} is damaged")));
        }
        let first = import.first();
        match import.finish().await? {
            true => Ok(owner),
            false => Err(gap(
                log,
                format!(
                    "it has no snapshot after entry {first}, and the one before that is missing or damaged"
                ),
            )),
        }
    }

    async fn choose_line(&self, log: LogId, Lines { detached, attached }: Lines) -> Result<Vec<Stretch>> {
        for line in detached {
            let (mut snapshot, mut entries, first) = (LastSnapshot::default(), Vec::new(), line[0].1.start);
            for copies in self.logs[&log].copies(&line) {
                let damaged = || gap(log, format!("every copy of entry {} is damaged", copies.info.lsn));
                let entry = self.read(log, copies).await.ok_or_else(damaged)?;
                snapshot.note(entry.info.lsn, &entry.head);
                entries.push(entry);
            }
            let Some(checkpoint) = snapshot.start() else { continue };
            let needed = match log {
                LogId::Controller => None,
                LogId::Container(_) => {
                    oldest_needed_entry(&self.env, &entries[(checkpoint - first) as usize..])
                        .map_err(|it| Error::Damaged(format!("log {log} cannot be replayed: {it}")))?
                }
            };
            // No truncation takes events that are needed, so otherwise this snapshot was never acknowledged.
            if needed.is_none_or(|it| it >= first) {
                return Ok(line);
            }
        }
        Ok(attached)
    }

    async fn read(&self, log: LogId, Copies { info, places }: &Copies) -> Option<Entry> {
        for &(number, ledger) in places {
            let journal = &self.journals[number];
            match journal.read(log, ledger, info.lsn).await {
                None => {
                    tracing::warn!(server = %journal.server(), %log, lsn = %info.lsn, "a copy of an entry is damaged")
                }
                intact => return intact,
            }
        }
        None
    }
}

fn find_logs(journals: &[OfflineJournal]) -> Result<BTreeMap<LogId, FoundLog>> {
    let mut logs = BTreeMap::<_, FoundLog>::new();
    for (number, journal) in journals.iter().enumerate() {
        for (id, ledger, acknowledged) in journal.ledgers() {
            let log = logs.entry(id).or_default();
            let highest = log.acknowledged.entry(ledger.owner()).or_default();
            *highest = acknowledged.max(*highest);
            for info in journal.entries(id, ledger) {
                let copies = log
                    .entries
                    .entry((ledger.owner(), info.lsn))
                    .or_insert(Copies { info, places: Vec::new() });
                if copies.info != info {
                    let (one, other) = (journals[copies.places[0].0].server(), journal.server());
                    return Err(Error::Damaged(format!(
                        "log servers {one} and {other} differ at entry {} of log {id}, so their folders are of two \
                         histories of the cluster",
                        info.lsn
                    )));
                }
                copies.places.push((number, ledger));
            }
        }
    }
    Ok(logs)
}

fn gap(log: LogId, evidence: impl std::fmt::Display) -> Error {
    Error::Damaged(format!(
        "log {log} has a gap: {evidence}. Check that every log server's newest folder is given"
    ))
}
