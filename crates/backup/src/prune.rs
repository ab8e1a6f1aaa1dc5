//! Deletes old backups, and all that only they needed. It is safe beside a run, a promotion or another prune.
//!
//! The *horizon* is a backup that every run which may still finish has seen, if not a later one. Such a run needs only what
//! the horizon needs, and what was made after it. So anything older is garbage, unless a backup that stays needs it.
//!
//! The horizon is the newest backup, unless a later run has begun. That run may have missed the last few, and have built on
//! an index that is now gone.

use std::collections::BTreeSet;
use std::time::Duration;

use anabranch_controller::Catalog;
use anabranch_host::backup::{BackupObject, visible_stream};
use anabranch_model::{Error, Result};
use anabranch_storage::Listing;
use futures::{StreamExt, TryStreamExt, stream};

use crate::contents::{ATTACHMENTS, Attachment, Contents, IndexName, Kind, run_file};
use crate::index::Backup;
use crate::progress::Progress;
use crate::target::Target;
use crate::tuning::{
    CONCURRENT_FILES, DELETIONS_PER_CALL, POSSIBLE_BASES, RUNS_REMEMBERED, STANDBY_NEWEST, STANDBY_SPACING,
};
use crate::verify::missing_from;

/// A backup stays if any of these says so. The newest always stays.
#[derive(Clone, Copy, Debug, Default)]
pub struct Keep {
    pub newest: usize,
    pub younger_than: Duration,
    /// Those that were not taken by a standby.
    pub all_single: bool,
}

#[derive(Clone, Debug)]
pub struct Pruned {
    pub deleted_backups: usize,
    pub kept_backups: usize,
    pub deleted_bytes: u64,
    /// What the newest backup needs, and the listing lacked.
    pub missing: Vec<BackupObject>,
}

pub async fn prune(target: &Target, keep: Keep, progress: &Progress) -> Result<Pruned> {
    progress.begin("reading the indexes", 0);
    let Plan { contents, newest, horizon, kept, go } = loop {
        if let Some(plan) = Plan::read(target, keep).await? {
            break plan;
        }
    };
    target.delete(&Vec::from_iter(go.iter().map(IndexName::to_string))).await?;

    progress.begin("listing the objects", 0);
    let objects = target.list(&newest.folder()).await?;
    // A listing may take any time. One that ends after a promotion can have the new cluster's objects.
    target.contents().await?.require_unpromoted()?;
    let missing = missing_from(&objects, &newest);
    let files = (objects, target.list(ATTACHMENTS).await?);
    let garbage =
        horizon.map_or(Ok(Vec::new()), |horizon| find_garbage(files, &contents, &horizon, &kept))?;
    let deleted_bytes = garbage.iter().map(|(_, bytes)| bytes).sum();
    progress.begin("deleting", deleted_bytes);
    for batch in garbage.chunks(DELETIONS_PER_CALL) {
        let (names, sizes): (Vec<_>, Vec<u64>) = batch.iter().cloned().unzip();
        target.delete(&names).await?;
        progress.advance(sizes.iter().sum::<u64>() as usize);
    }
    Ok(Pruned {
        deleted_backups: go.iter().filter(|it| it.kind != Kind::Progress).count(),
        kept_backups: kept.iter().filter(|it| it.name.kind != Kind::Progress).count(),
        deleted_bytes,
        missing,
    })
}

struct Plan {
    contents: Contents,
    newest: Backup,
    /// Without one, no object is known to be garbage.
    horizon: Option<Backup>,
    kept: Vec<Backup>,
    go: Vec<IndexName>,
}

impl Plan {
    /// Gives none if the indexes have changed meanwhile in a way that could move the horizon.
    async fn read(target: &Target, keep: Keep) -> Result<Option<Self>> {
        let contents = target.contents().await?;
        contents.require_unpromoted()?;
        let newest = Backup::find(target, &contents, None).await.map_err(explain_damage)?;
        let (stay, mut go) = sort_out(&contents, newest.name, keep, target);
        let reads = Vec::from_iter(stay.into_iter().map(|name| Backup::read(target, name)));
        let kept: Vec<_> =
            stream::iter(reads).buffered(CONCURRENT_FILES).try_collect().await.map_err(explain_damage)?;
        let mut kept = Vec::from_iter(kept.into_iter().flatten().chain([newest.clone()]));
        // A half-written index is listed too, and must not take the place of a backup.
        while kept.iter().filter(|it| it.name.kind != Kind::Progress).count() < keep.newest
            && let Some(place) = go.iter().rposition(|it| it.kind != Kind::Progress)
        {
            kept.extend(Backup::read(target, go.remove(place)).await.map_err(explain_damage)?);
        }
        kept.sort_by_key(|it| it.name);
        // A promotion that comes after this look takes the newest backup, or a later one.
        let now = target.contents().await?;
        now.require_unpromoted()?;

        let bases = possible_bases(&contents, newest.name);
        if !contents.indexes.contains(&newest.name) || possible_bases(&now, newest.name) > bases {
            return Ok(None);
        }
        let mut backups = kept.iter().filter(|it| it.name.kind != Kind::Progress && it.name <= newest.name);
        let horizon = backups.nth_back(bases - 1).cloned();
        Ok(Some(Self { contents, newest, horizon, kept, go }))
    }
}

/// How many of the newest backups a run may still be building on.
fn possible_bases(contents: &Contents, newest: IndexName) -> usize {
    if contents.runs.last() > Some(&newest.run) { POSSIBLE_BASES } else { 1 }
}

fn explain_damage(error: Error) -> Error {
    let Error::Damaged(what) = error else { return error };
    Error::Damaged(format!("{what}, so nothing has been pruned; delete that file to give its backup up"))
}

/// The other indexes that stay, and those that go.
fn sort_out(
    contents: &Contents,
    newest: IndexName,
    keep: Keep,
    target: &Target,
) -> (Vec<IndexName>, Vec<IndexName>) {
    let least = possible_bases(contents, newest);
    let older = contents.backups().rev().filter(|it| *it < newest);
    let (counted, now) =
        (BTreeSet::from_iter(older.take(keep.newest.max(least) - 1)), target.env.wall_clock());
    let stays = |it: &IndexName| match it.kind {
        _ if *it > newest || counted.contains(it) => true,
        Kind::Progress => least > 1,
        Kind::Single if keep.all_single => true,
        Kind::Single | Kind::Standby => now.since(it.time) < keep.younger_than,
    };
    contents.indexes.iter().copied().filter(|it| *it != newest).partition(stays)
}

/// Names, with their sizes.
fn find_garbage(
    (objects, attachments): (Listing, Listing),
    contents: &Contents,
    horizon: &Backup,
    kept: &[Backup],
) -> Result<Vec<(String, u64)>> {
    let (folder, run, at_cut) = (horizon.folder(), horizon.name.run, horizon.at_cut()?);
    let (living, last_stream) = Catalog::decode(&at_cut.cut)?.streams();
    let is_older =
        |object: &BackupObject| match horizon.index.copies.get(&(object.container, object.stream)) {
            _ if object.uploader != run => object.uploader < run,
            Some(copy) => object.number < copy.numbers().end,
            None => Some(visible_stream(object.stream))
                .is_some_and(|it| it <= last_stream && !living.contains(&it)),
        };
    // A run's file tells a promoted cluster whose objects it may collect, so it goes only once they are gone.
    let mut present = BTreeSet::from_iter(contents.indexes.iter().map(|it| it.run));
    let mut garbage = Vec::new();
    for (name, bytes) in objects {
        let Some(object) = name.strip_prefix(&folder).and_then(BackupObject::parse) else { continue };
        present.insert(object.uploader);
        if is_older(&object) && !kept.iter().any(|it| it.needs(&object)) {
            garbage.push((name, bytes));
        }
    }
    let needed = BTreeSet::from_iter(kept.iter().flat_map(Backup::attachments));
    let next = Attachment { run, number: at_cut.next_attachment };
    let is_garbage =
        |name: &str| Attachment::parse(name).is_some_and(|it| it < next && !needed.contains(&it));
    garbage.extend(attachments.into_iter().filter(|(name, _)| is_garbage(name)));
    garbage.extend(
        contents
            .runs
            .range(..run)
            .rev()
            .skip(RUNS_REMEMBERED)
            .filter(|it| !present.contains(it))
            .map(|it| (run_file(*it), 0)),
    );
    Ok(garbage)
}

/// The indexes that a run deletes once it has written `newest`: saved progress, and most of a standby's backups.
pub(crate) fn superseded_by(newest: IndexName, contents: &Contents) -> Vec<IndexName> {
    let older = contents.indexes.range(..newest).copied();
    let mut standby = Vec::from_iter(older.clone().filter(|it| it.kind == Kind::Standby));
    standby.truncate(standby.len().saturating_sub(STANDBY_NEWEST - 1));
    let mut spans = BTreeSet::new();
    standby.retain(|it| !spans.insert(u128::from(it.time.0) / STANDBY_SPACING.as_micros()));
    older.filter(|it| it.kind == Kind::Progress).chain(standby).collect()
}

#[cfg(test)]
mod tests {
    use anabranch_host::backup::Uploader;
    use anabranch_model::Timestamp;

    use super::*;

    #[test]
    fn a_standby_keeps_its_newest_backups_the_first_of_each_hour_and_every_single_one() {
        let (run, mut contents) = (Uploader { number: 1, nonce: 1 }, Contents::default());
        for number in 0..150 {
            let kind = if number == 7 { Kind::Single } else { Kind::Standby };
            let name = IndexName { run, number, kind, time: Timestamp(0) + Duration::from_secs(60 * number) };
            contents.indexes.extend([IndexName { kind: Kind::Progress, ..name }, name]);
            superseded_by(name, &contents).iter().for_each(|it| assert!(contents.indexes.remove(it)));
        }
        assert!(contents.indexes.iter().map(|it| it.number).eq([0, 7, 60, 120].into_iter().chain(140..150)));
    }
}
