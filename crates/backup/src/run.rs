//! One *run* of `anabranch backup`, which takes any number of backups, each from where the last one ended.
//!
//! A run announces itself in the target before it looks at anything there, and looks again after each index. So of two
//! runs the earlier stops, and no lock is left for anyone to break. No two runs write the same name.
//!
//! The announcement names the run's *floor*: the newest index that it had seen by then. It builds on none that is older.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anabranch_client::Client;
use anabranch_controller::Catalog;
use anabranch_host::backup::{Uploader, Wanted, cluster_folder, visible_stream};
use anabranch_model::{ClusterId, Error, Result, Timestamp};
use anabranch_platform::{Backoff, Env};
use anabranch_wire::calls::control::{BackupCut, CatalogSegment};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use crate::access::SavedAccess;
use crate::assurances::Assurances;
use crate::contents::{Attachment, Contents, FOLDER, IndexName, Kind, containers_file, run_file};
use crate::copy::{AllWanted, Copier, missing_bytes};
use crate::folder::Folder;
use crate::index::{AtCut, Backup, Index};
use crate::migration::encode;
use crate::needs::{Inventory, Needed};
use crate::offline::Coverage;
use crate::overtaking::Holds;
use crate::progress::Progress;
use crate::shortfall::Shortfall;
use crate::target::Target;
use crate::tuning::{ALWAYS_LISTED_FILES, CONCURRENT_FILES, LISTING_BUDGET, PROGRESS_SAVED_EVERY};
use crate::writers::{Extent, Feeds};
use crate::{cut, prune};

/// A run's number has so many random bits, so that two that begin together are still in some order.
const RANDOM_BITS: u32 = 20;

pub struct Run {
    env: Env,
    kind: Kind,
    copier: Arc<Copier>,
    /// It names only objects that have been stored.
    index: Index,
    /// Of the next backup.
    number: u64,
    /// Of the last index that only saved progress. No two may have the same name.
    progress_time: Timestamp,
    containers: u32,
    feeds: Feeds,
    access: SavedAccess,
    /// The location, until the cluster has noted that it has backups.
    unnoted: Option<Arc<Folder>>,
    next_attachment: u64,
    /// A write to the target has failed.
    is_broken: bool,
    /// As [`Saved::files_checked`].
    pub(crate) files_checked: Option<Timestamp>,
    /// They are saved with each of its backups.
    pub assurances: Assurances,
    /// Of an offline backup.
    pub(crate) shortfall: Shortfall,
    pub(crate) whole_until: Option<Timestamp>,
}

pub struct Saved {
    pub backup: Backup,
    pub copied_bytes: u64,
    /// Each of its files has been seen at the location since then. `None` until a standby has first listed a large location.
    pub files_checked: Option<Timestamp>,
    /// What an offline backup that accepts a loss has gone on without, for an operator.
    pub gaps: Vec<String>,
    /// Of an offline backup.
    pub coverage: Option<Coverage>,
    /// Indexes that this one makes needless.
    pub(crate) superseded: Vec<String>,
}

impl Saved {
    pub async fn delete_superseded(&self, target: &Target) -> Result<()> {
        target.try_to_delete(&self.superseded).await
    }
}

impl Run {
    #[anabranch_platform::boxed]
    pub async fn start(client: &Client, target: &Target, kind: Kind, progress: &Progress) -> Result<Self> {
        let env = target.env.clone();
        progress.begin("looking at the earlier backups", 0);
        // A run at the wrong location must not stop the one that belongs there.
        let files = target.list(FOLDER).await?;
        let before = Contents::of(files.keys());
        before.require_unpromoted()?;
        let floor = newest_index(client, target, &before).await?.map(|it| it.name.to_string());
        if let Some(folder) = &target.folder
            && !before.runs.iter().any(|run| files.contains_key(&run_file(*run)))
        {
            folder.require_new(client).await?;
        }

        let ordinal = before.runs.last().map_or(0, |it| it.number >> RANDOM_BITS) + 1;
        let number = ordinal << RANDOM_BITS | env.secret() >> (u64::BITS - RANDOM_BITS);
        let uploader = Uploader { number, nonce: env.secret() };
        target.write_file(&run_file(uploader), floor.unwrap_or_default().into()).await?;
        let contents = target.contents().await?;
        require_newest(&contents, uploader)?;

        let base = newest_index(client, target, &contents).await?;
        // An earlier run's first index may still arrive, and name another folder.
        let is_first = base.as_ref().is_none_or(|it| it.name.kind == Kind::Progress);
        let mut files_checked = Some(env.wall_clock());
        let (missing, index) = match base {
            Some(base) => {
                let listing = Inventory::list(target, &base);
                // A standby lists again as soon as it has a backup.
                let inventory = match kind {
                    Kind::Standby if Needed::by(&base).len() > ALWAYS_LISTED_FILES => {
                        env.timeout(LISTING_BUDGET, listing).await.transpose()?
                    }
                    _ => Some(listing.await?),
                };
                files_checked = files_checked.filter(|_| inventory.is_some());
                let missing = inventory.iter().flat_map(|it| it.faults(&base)).map(|it| it.file);
                (missing.collect(), Index { at_cut: None, ..base.index })
            }
            None => {
                let heir = ClusterId(env.secret().max(1));
                (Vec::new(), Index { source: client.cluster(), heir, copies: BTreeMap::new(), at_cut: None })
            }
        };
        let mut run = Self {
            copier: Copier::new(
                client.clone(),
                target.noting_writes(),
                uploader,
                cluster_folder(index.heir),
                progress.clone(),
            ),
            number: contents.backups().map(|it| it.number).max().map_or(1, |it| it.saturating_add(1)),
            progress_time: Timestamp(0),
            containers: contents.containers,
            feeds: Feeds::new(env.secret()),
            access: SavedAccess::default(),
            unnoted: target.folder.clone(),
            next_attachment: 0,
            is_broken: false,
            assurances: Assurances::default(),
            shortfall: Shortfall::default(),
            whole_until: None,
            files_checked,
            env,
            kind,
            index,
        };
        run.copy_again(&missing)?;
        // Objects in a folder that no index names could never be pruned.
        if is_first {
            run.save_progress().await?;
        }
        Ok(run)
    }

    /// Has the next backup do without these files, which are missing or damaged. Tells whether the last one needs any.
    pub(crate) fn copy_again(&mut self, faulty: &[Needed]) -> Result<bool> {
        let mut is_any_needed = false;
        for file in faulty {
            match *file {
                Needed::Object(object) => {
                    let copy = self.index.copies.get_mut(&(object.container, object.stream));
                    if let Some(copy) =
                        copy.filter(|it| it.uploader_of(object.number) == Some(object.uploader))
                    {
                        tracing::warn!(%object, "an object is missing or damaged, so its events are copied again");
                        copy.trim_to(&BTreeMap::new())?;
                        self.feeds.begin_again();
                        is_any_needed = true;
                    }
                }
                Needed::Attachment(attachment) => {
                    if self.access.do_without(attachment) || self.feeds.do_without(attachment) {
                        tracing::warn!(%attachment, "an attachment is missing or damaged, and is written again");
                        is_any_needed = true;
                    }
                }
            }
        }
        Ok(is_any_needed)
    }

    /// Its backups will be of a secure cluster that has no tokens or quotas.
    pub(crate) fn note_access_lost(&mut self) {
        self.access = SavedAccess::lost();
    }

    /// Whether a backup may be tried again after this one's error.
    pub fn can_go_on(&self) -> bool {
        !self.is_broken
    }

    /// If this is dropped before it ends, the run must be dropped too.
    #[anabranch_platform::boxed]
    pub async fn back_up(&mut self) -> Result<Saved> {
        assert!(self.can_go_on(), "a run ends with its first failed write");
        if let Some(folder) = &self.unnoted {
            folder.note_used(&self.copier.client).await?;
            self.unnoted = None;
        }
        let (mut backoff, mut holds, mut copied_bytes) = (Backoff::default(), Holds::default(), 0);
        loop {
            self.copier.progress.begin("taking a cut", 0);
            holds.delay_deletions(&self.copier.client, true).await?;
            let time = self.whole_until.into_iter().fold(self.env.wall_clock(), Timestamp::min);
            let Some((cut, wanted)) = self.take_cut().await? else {
                backoff.wait(&self.env).await;
                continue;
            };
            let copied = self.copy(&wanted).await;
            copied_bytes += self.copier.progress.step().done_bytes;
            match copied {
                // What has been copied is kept, so the next cut has less to do.
                Err(Error::Truncated { .. } | Error::NotFound(_)) if self.can_go_on() => {
                    self.env.count("backup_overtaken");
                    self.feeds.begin_again();
                    holds.tighten(&self.env, &self.copier.client, &cut.cut).await?;
                    backoff.wait(&self.env).await;
                }
                copied => {
                    copied?;
                    holds.delay_deletions(&self.copier.client, false).await.ok();
                    return self.finish(cut, time, copied_bytes).await;
                }
            }
        }
    }

    async fn take_cut(&mut self) -> Result<Option<(BackupCut, AllWanted)>> {
        let client = self.copier.client.clone();
        self.feeds.catch_up(&client).await?;
        let Some(cut) = cut::take(&client).await? else { return Ok(None) };
        let catalog = Catalog::decode(&cut)?;
        self.env.level().raise(catalog.level);
        let segments = catalog.segments();

        // The bases of compaction have no named writers.
        let streams = BTreeSet::from_iter(cut.cut.positions.iter().map(|it| it.stream));
        let written = segments.iter().filter(|it| streams.contains(&it.stream));
        let containers = BTreeSet::from_iter(written.map(|it| it.segment.container));
        let extent = Extent::of(segments.iter().map(|it| (it.stream, it.segment.id, it.kept.end)));
        if !self.feeds.advance_to(&client, &containers, &extent).await? {
            return Ok(None);
        }
        // After the cut, so that every client that it knows has its token.
        let name = || next_attachment(self.copier.uploader, &mut self.next_attachment);
        self.access.refresh(&client, &self.copier.target, name).await?;

        let (mut wanted, mut losses) = (AllWanted::new(), catalog.accepted_losses());
        for CatalogSegment { stream, segment, kept, successors, .. } in segments {
            let of_stream = wanted.entry((segment.container, stream)).or_default();
            let losses = losses.remove(&segment.id).unwrap_or_default();
            of_stream.insert(segment.id, Wanted { range: kept, is_sealed: successors.is_some(), losses });
        }
        for (container, (stream, segment, range)) in self.feeds.pages() {
            if wanted.contains_key(&(container, visible_stream(*stream))) {
                let pages = Wanted { range: range.clone(), is_sealed: false, losses: Vec::new() };
                wanted.insert((container, *stream), [(*segment, pages)].into());
            }
        }
        // An empty copy stays for as long as its stream, or the numbers of its objects would begin again.
        let (living, copies) = (catalog.streams().0, &mut self.index.copies);
        copies.retain(|(_, stream), _| living.contains(&visible_stream(*stream)));
        wanted.keys().for_each(|key| _ = copies.entry(*key).or_default());
        for (key, copy) in copies {
            copy.trim_to(wanted.get(key).unwrap_or(&BTreeMap::new()))?;
        }
        self.copier.continuity.doubt(&self.feeds.take_lost(), &wanted);
        Ok(Some((cut, wanted)))
    }

    async fn copy(&mut self, wanted: &AllWanted) -> Result<()> {
        let copier = self.copier.clone();
        copier.progress.begin("copying events", missing_bytes(&self.index.copies, wanted));
        copier.continuity.confirm(&self.index.copies, wanted).await?;
        let containers = wanted.keys().last().map_or(0, |(container, _)| container.0 + 1);
        if containers > self.containers {
            copier.target.write_file(&containers_file(containers), Vec::new()).await?;
            self.containers = containers;
        }
        loop {
            let mut writes = Vec::new();
            for (name, events) in
                self.feeds.spill(|| next_attachment(copier.uploader, &mut self.next_attachment))
            {
                let (target, contents) = (&copier.target, encode(&self.env, &events)?);
                writes.push(async move { target.write_file(&name.to_string(), contents).await });
            }
            let copy = copier.copy(&mut self.index.copies, wanted, self.env.now() + PROGRESS_SAVED_EVERY);
            let written = futures::try_join!(copy, try_join_all(writes));
            self.is_broken = written.is_err();
            let (all_read, _) = written?;
            if missing_bytes(&self.index.copies, wanted) == 0 {
                return Ok(());
            }
            self.save_progress().await?;
            all_read?;
        }
    }

    async fn save_progress(&mut self) -> Result<()> {
        self.progress_time = self.env.wall_clock().max(Timestamp(self.progress_time.0 + 1));
        let (_, superseded) =
            self.write_index(Kind::Progress, self.progress_time, encode(&self.env, &self.index)?).await?;
        if let Err(error) = self.copier.target.try_to_delete(&superseded).await {
            tracing::warn!(%error, "some old indexes are left for later");
        }
        Ok(())
    }

    async fn finish(&mut self, cut: BackupCut, time: Timestamp, copied_bytes: u64) -> Result<Saved> {
        let (writers, access) = (self.feeds.saved(), self.access.attachment());
        let at_cut = Some(AtCut {
            cut,
            writers,
            access,
            next_attachment: self.next_attachment,
            assurances: self.assurances,
            shortfall: self.shortfall.clone(),
        });
        let index = Index { at_cut, ..self.index.clone() };
        let (name, superseded) = self.write_index(self.kind, time, encode(&self.env, &index)?).await?;
        self.number += 1;
        Ok(Saved {
            backup: Backup { name, index },
            copied_bytes,
            files_checked: self.files_checked,
            gaps: self.shortfall.gaps.clone(),
            coverage: None,
            superseded,
        })
    }

    async fn write_index(
        &mut self,
        kind: Kind,
        time: Timestamp,
        index: Vec<u8>,
    ) -> Result<(IndexName, Vec<String>)> {
        let (target, run) = (&self.copier.target, self.copier.uploader);
        let name = IndexName { run, number: self.number, kind, time };
        self.is_broken = true;
        require_written(target, run).await?;
        target.write_file(&name.to_string(), index).await?;
        let listing = target.list(FOLDER).await?;
        let contents = Contents::of(listing.keys());
        if let Err(error) = require_newest(&contents, run) {
            // Once a later run has a backup, a prune may have taken this one's objects for abandoned. Until then it may have
            // deleted every other backup, so this one must stay.
            let later = contents.backups().rfind(|it| it.run > run && contents.promoters.is_empty());
            if let Some(later) = later
                && target.has(&later.to_string()).await?
            {
                target.delete(&[name.to_string()]).await?;
            }
            return Err(error);
        }
        if !target.take_written().into_iter().chain([run_file(run)]).all(|it| listing.contains_key(&it)) {
            target.delete(&[name.to_string()]).await?;
            return Err(files_are_lost());
        }
        self.is_broken = false;
        Ok((name, prune::superseded_by(name, &contents).iter().map(IndexName::to_string).collect()))
    }
}

/// A mount that went and came back has left files on the disk beneath. The run's own file shows which disk this is, so it
/// is looked for both before them and after the index.
async fn require_written(target: &Target, run: Uploader) -> Result<()> {
    let written = target.take_written();
    let looks = stream::iter(Vec::from_iter(written.iter().map(|it| target.has(it))))
        .buffer_unordered(CONCURRENT_FILES);
    if written.is_empty() || (target.has(&run_file(run)).await? && looks.try_all(std::future::ready).await?) {
        return Ok(());
    }
    require_newest(&target.contents().await?, run).and(Err(files_are_lost()))
}

fn files_are_lost() -> Error {
    Error::Unavailable(
        "the location has lost this backup's files, as if it had been emptied or unmounted".into(),
    )
}

fn next_attachment(run: Uploader, next: &mut u64) -> Attachment {
    *next += 1;
    Attachment { run, number: *next - 1 }
}

fn require_newest(contents: &Contents, run: Uploader) -> Result<()> {
    contents.require_unpromoted()?;
    match contents.runs.last() <= Some(&run) {
        true => Ok(()),
        false => Err(Error::Invalid(
            "another `anabranch backup` has begun at this location, so this one has stopped; run one at a time there"
                .into(),
        )),
    }
}

/// One that is damaged is passed over. An earlier one then gives none of its objects, since a prune may be deleting them.
async fn newest_index(client: &Client, target: &Target, contents: &Contents) -> Result<Option<Backup>> {
    let mut damage = None;
    for &name in contents.indexes.iter().rev() {
        let read = Backup::read(target, name).await;
        read.iter().flatten().try_for_each(|it| it.require_source(client.cluster()))?;
        match read {
            Ok(None) => {}
            Err(error @ Error::Damaged(_)) => {
                tracing::warn!(%error, "an index is damaged, so all events are copied again");
                damage = Some(error);
            }
            Ok(Some(mut earlier)) if damage.is_some() => {
                earlier.index.copies.values_mut().try_for_each(|it| it.trim_to(&BTreeMap::new()))?;
                return Ok(Some(earlier));
            }
            found => return found,
        }
    }
    match damage {
        Some(Error::Damaged(what)) => Err(Error::Damaged(format!(
            "{what}, and nothing else shows whose backups are here; delete that file, or choose another location"
        ))),
        _ => Ok(None),
    }
}
