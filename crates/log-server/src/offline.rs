//! Reads the folder of a server that has stopped. It needs no registry, and changes nothing.

use std::sync::Arc;

use anabranch_model::{ClusterId, Error, LedgerNumber, LogId, Lsn, NodeName, Result, Timestamp};
use anabranch_platform::{Disk, Env};
use anabranch_wire::calls::keepers::{KeeperSet, KeptLogs};
use anabranch_wire::calls::log_server::{ConfirmedMarks, Entry, EntryInfo, Parts};
use bytes::BytesMut;

use crate::folder::{Folder, FoundManifests, MANIFEST_NAMES, file_name, read_patiently};
use crate::journal::Manifest;
use crate::keeper::FoundKeeperFiles;
use crate::mark::MarkFile;
use crate::recovery::{Recovered, recover};

pub struct OfflineJournal {
    env: Env,
    folder: Folder,
    recovered: Recovered,
    marks: ConfirmedMarks,
    keeper: FoundKeeperFiles,
}

impl OfflineJournal {
    /// `None` if no server has joined a cluster on this disk.
    pub async fn open(env: &Env, disk: Arc<dyn Disk>) -> Result<Option<Self>> {
        let unusable = |error| Error::Invalid(format!("{error}; check its mount and permissions"));
        // A failure to open these would otherwise be worded for a running server.
        for name in
            disk.list().await.map_err(unusable)?.iter().filter(|it| MANIFEST_NAMES.contains(&it.as_str()))
        {
            disk.open(name).await.map_err(unusable)?;
        }
        let manifest = FoundManifests::read(env, &*disk).await?.newest;
        let Some(manifest) = manifest.filter(|it| it.cluster != Manifest::NO_CLUSTER) else {
            return Ok(None);
        };
        let marks = MarkFile::read(env, &*disk).await.map_err(unusable)?.confirmed;
        let durable = MarkFile::read_durable(env, &*disk).await.map_err(unusable)?;
        let mut keeper = FoundKeeperFiles::read(env, &*disk).await?;
        if keeper.writer().is_some_and(|it| !manifest.boots.contains(&it)) {
            keeper.ignore_contents();
        }
        let folder = Folder::open(disk).await.map_err(unusable)?;
        let mut recovered = recover(env, &folder, manifest, durable).await.map_err(unusable)?;
        recovered.damaged |= recovered.journal.durable() < durable;
        Ok(Some(Self { env: env.clone(), folder, recovered, marks, keeper }))
    }

    pub fn cluster(&self) -> ClusterId {
        self.recovered.journal.manifest.cluster
    }

    pub fn server(&self) -> &NodeName {
        &self.recovered.journal.manifest.server
    }

    /// What the registry had last confirmed to it.
    pub fn marks(&self) -> ConfirmedMarks {
        self.marks
    }

    /// The last set of keepers that it knew of, with the records that it kept if it was one. An earlier release's folder has none.
    pub fn keepers(&self) -> Option<(&KeeperSet, &KeptLogs)> {
        Some((self.keeper.contents.set.as_ref()?, &self.keeper.contents.logs))
    }

    /// By its own clock. The folder has all that the server had stored by then. An earlier release's folder does not say.
    pub fn last_written(&self) -> Option<Timestamp> {
        self.recovered.last_written
    }

    /// Whether it may have had entries of which no trace is left.
    pub fn is_damaged(&self) -> bool {
        self.recovered.damaged || self.recovered.journal.manifest.damaged
    }

    /// Each ledger, with the entry before which all are known to have been acknowledged.
    pub fn ledgers(&self) -> impl Iterator<Item = (LogId, LedgerNumber, Lsn)> {
        self.recovered.index.ledgers().map(|(log, number, ledger)| (log, number, ledger.acknowledged))
    }

    /// Only the registry knew which of them had been truncated or replaced.
    pub fn entries(&self, log: LogId, ledger: LedgerNumber) -> impl Iterator<Item = EntryInfo> {
        let ledger = self.recovered.index.ledger(log, ledger).into_iter();
        ledger.flat_map(|it| it.held().flat_map(|run| it.run_from(run.start))).map(|it| it.info)
    }

    /// `None` unless the entry is here, and intact.
    pub async fn read(&self, log: LogId, ledger: LedgerNumber, lsn: Lsn) -> Option<Entry> {
        let entry = self.recovered.index.ledger(log, ledger)?.run_from(lsn).next()?;
        let mut bytes = BytesMut::new();
        for extent in &entry.extents {
            let (slot, offset) = self.recovered.journal.locate(extent.start);
            let (file, name) = (self.folder.find(slot)?, file_name(slot));
            let read = read_patiently(&self.env, &*file, &name, offset, extent.bytes as usize).await;
            bytes.extend_from_slice(&read.ok()?);
        }
        Entry::split_from(entry.info, Parts::Whole, &mut bytes.freeze()).ok()
    }
}
