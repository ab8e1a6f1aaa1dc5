//! Shows whether a backup could be restored, and changes nothing.

use std::time::Duration;

use anabranch_host::backup::BackupObject;
use anabranch_model::{Error, Result};
use anabranch_storage::Listing;
use bytes::Bytes;
use futures::{StreamExt, stream};

use crate::contents::{Contents, IndexName};
use crate::index::Backup;
use crate::progress::Progress;
use crate::restore::Seeds;
use crate::target::Target;
use crate::tuning::CONCURRENT_OBJECTS;

/// Reads every byte of the backup, and builds all that a restore would. Gives what is wrong with it.
pub async fn verify(target: &Target, backup: &Backup, progress: &Progress) -> Result<Vec<String>> {
    progress.begin("listing the objects", 0);
    let (folder, objects) = (backup.folder(), backup.objects());
    let listing = target.list(&folder).await?;
    progress.begin("verifying", objects.iter().filter_map(|it| listing.get(&format!("{folder}{it}"))).sum());

    let mut problems = Vec::new();
    let mut note = |outcome: Result<()>| match outcome {
        Err(Error::Damaged(what) | Error::Malformed(what) | Error::Unreadable(what)) => {
            problems.push(what);
            Ok(())
        }
        Err(Error::Superseded) => Ok(()),
        other => other,
    };
    note(Seeds::build(target, &Contents::default(), backup).await.map(drop))?;
    let read = |object| {
        let (target, name, folder) = (target.clone(), backup.name, folder.clone());
        target.env.clone().spawn(async move { read_object(&target, name, &folder, object).await })
    };
    let mut reads = stream::iter(objects).map(read).buffered(CONCURRENT_OBJECTS);
    while let Some(read) = reads.next().await {
        note(read.map(|bytes| progress.advance(bytes.len())))?;
    }
    Ok(problems)
}

/// Fails with `Error::Damaged` unless it is there and intact, or as [`require_unpruned`] does.
pub(crate) async fn read_object(
    target: &Target,
    backup: IndexName,
    folder: &str,
    object: BackupObject,
) -> Result<Bytes> {
    match target.get(&format!("{folder}{object}")).await {
        Err(Error::NotFound(_)) => {
            require_unpruned(target, backup, object).await?;
            Err(Error::Damaged(format!("{folder}{object} is missing")))
        }
        Ok(bytes) if object.verify(&bytes).is_err() => {
            Err(Error::Damaged(format!("{folder}{object} is not intact")))
        }
        read => read,
    }
}

/// Fails with `Error::Superseded` if the object has rightly gone with its backup, as happens beside a standby.
async fn require_unpruned(target: &Target, backup: IndexName, missing: BackupObject) -> Result<()> {
    let contents = target.contents().await?;
    let is_needed =
        contents.indexes.contains(&backup) || Backup::find(target, &contents, None).await?.needs(&missing);
    is_needed.then_some(()).ok_or(Error::Superseded)
}

/// Those that a listing shows to be missing or cut short, or `None` if the listing takes longer than `budget`.
pub(crate) async fn find_missing(
    target: &Target,
    backup: &Backup,
    budget: Option<Duration>,
) -> Result<Option<Vec<BackupObject>>> {
    let folder = backup.folder();
    let listing = match budget {
        Some(budget) => target.env.timeout(budget, target.list(&folder)).await,
        None => Some(target.list(&folder).await),
    };
    Ok(listing.transpose()?.map(|it| missing_from(&it, backup)))
}

pub(crate) fn missing_from(listing: &Listing, backup: &Backup) -> Vec<BackupObject> {
    let (folder, mut objects) = (backup.folder(), backup.objects());
    objects.retain(|it| {
        !listing.get(&format!("{folder}{it}")).is_some_and(|it| BackupObject::may_be_whole(*it))
    });
    objects
}

pub(crate) async fn require_none_missing(
    target: &Target,
    backup: &Backup,
    missing: &[BackupObject],
) -> Result<()> {
    let Some(first) = missing.first() else { return Ok(()) };
    require_unpruned(target, backup.name, *first).await?;
    let (number, count, folder) = (backup.name.number, missing.len(), backup.folder());
    Err(Error::Damaged(format!(
        "backup {number} is incomplete: {count} of its objects are missing or cut short, such as {folder}{first}"
    )))
}
