//! The one list of files that a backup needs beside its index. Whatever confirms, verifies, prunes or restores goes by it.

use std::collections::BTreeSet;

use anabranch_host::backup::BackupObject;
use anabranch_model::{Error, Result};
use anabranch_storage::Listing;
use bytes::Bytes;
use futures::{StreamExt, stream};

use crate::contents::{ATTACHMENTS, Attachment, IndexName};
use crate::index::Backup;
use crate::target::Target;
use crate::tuning::CONCURRENT_OBJECTS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Needed {
    Attachment(Attachment),
    Object(BackupObject),
}

/// A file that is missing or damaged.
#[derive(Clone, Debug)]
pub struct Fault {
    pub file: Needed,
    /// It names the file.
    pub what: String,
}

/// The objects and attachments that a location has, with their sizes.
pub struct Inventory {
    pub objects: Listing,
    pub attachments: Listing,
}

impl Needed {
    pub fn by(backup: &Backup) -> BTreeSet<Self> {
        backup
            .attachments()
            .map(Self::Attachment)
            .chain(backup.objects().into_iter().map(Self::Object))
            .collect()
    }

    /// What all of these backups need, or `None` if none has an intact index. Damage to such a file spoils them all alike.
    pub async fn by_all(target: &Target, names: Vec<IndexName>) -> Result<Option<BTreeSet<Self>>> {
        let reads = Vec::from_iter(names.into_iter().map(|name| Backup::read(target, name)));
        let (mut reads, mut shared) = (stream::iter(reads).buffered(CONCURRENT_OBJECTS), None);
        while let Some(read) = reads.next().await {
            let needed = match read {
                Ok(Some(backup)) => Self::by(&backup),
                Ok(None) | Err(Error::Damaged(_)) => continue,
                // Another release may be able to restore it.
                Err(error) if error.is_refusal() => BTreeSet::new(),
                Err(error) => return Err(error),
            };
            shared = Some(shared.map_or_else(|| needed.clone(), |shared: BTreeSet<_>| &shared & &needed));
        }
        Ok(shared)
    }

    fn name(self, folder: &str) -> String {
        match self {
            Self::Attachment(attachment) => attachment.to_string(),
            Self::Object(object) => format!("{folder}{object}"),
        }
    }

    /// Fails with `Error::Damaged` unless it is there and intact.
    pub async fn read(self, target: &Target, folder: &str) -> Result<Bytes> {
        let name = self.name(folder);
        let read = match self {
            Self::Attachment(_) => target.read_file(&name).await,
            Self::Object(object) => match target.get(&name).await {
                Ok(bytes) if object.verify(&bytes).is_err() => {
                    Err(Error::Damaged(format!("{name} is not intact")))
                }
                read => read,
            },
        };
        match read {
            Err(Error::NotFound(_)) => Err(Error::Damaged(format!("{name} is missing"))),
            read => read,
        }
    }
}

impl Inventory {
    pub async fn list(target: &Target, backup: &Backup) -> Result<Self> {
        let folder = backup.folder();
        let (objects, attachments) = futures::try_join!(target.list(&folder), target.list(ATTACHMENTS))?;
        Ok(Self { objects, attachments })
    }

    /// The backup must be older than the listing.
    pub fn faults(&self, backup: &Backup) -> Vec<Fault> {
        let folder = backup.folder();
        let fault = |file: Needed| {
            let name = file.name(&folder);
            let is_there = match file {
                Needed::Attachment(_) => self.attachments.get(&name).is_some_and(|bytes| *bytes > 0),
                Needed::Object(_) => {
                    self.objects.get(&name).is_some_and(|it| BackupObject::may_be_whole(*it))
                }
            };
            (!is_there).then(|| Fault { file, what: format!("{name} is missing or cut short") })
        };
        Needed::by(backup).into_iter().filter_map(fault).collect()
    }
}

/// Fails with `Error::Superseded` if the files have rightly gone with their backup, as happens beside a standby.
pub async fn require_faultless(target: &Target, backup: IndexName, mut faults: Vec<Fault>) -> Result<()> {
    if faults.is_empty() {
        return Ok(());
    }
    let contents = target.contents().await?;
    if !contents.indexes.contains(&backup) {
        let needed = Needed::by(&Backup::find(target, &contents, None).await?);
        faults.retain(|it| needed.contains(&it.file));
    }
    let (first, others) = faults.split_first().ok_or(Error::Superseded)?;
    let others = match others.len() {
        0 => String::new(),
        count => format!(", and {count} more of its files are missing or damaged"),
    };
    Err(Error::Damaged(format!("backup {} is incomplete: {}{others}", backup.number, first.what)))
}
