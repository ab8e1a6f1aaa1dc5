//! A backup's *index*. It names all that the backup needs, and no other index, so any backup can be deleted by itself.

use std::collections::BTreeMap;

use anabranch_controller::Catalog;
use anabranch_host::backup::{BackupObject, StreamCopy, cluster_folder};
use anabranch_model::{ClusterId, ContainerId, Cut, Error, Result, StreamId};
use anabranch_wire::calls::backup::{AccessRecords, WriterEvent};
use anabranch_wire::calls::control::BackupCut;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::assurances::Assurances;
use crate::contents::{Attachment, Contents, IndexName};
use crate::migration::{decode, learn_level};
use crate::shortfall::Shortfall;
use crate::target::Target;
use crate::tuning::{CONCURRENT_FILES, SAMPLED_OBJECTS, UNCHECKED_OBJECTS};

pub type Copies = BTreeMap<(ContainerId, StreamId), StreamCopy>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Index {
    pub source: ClusterId,
    /// Names the folder of the objects, which a promotion gives to its cluster.
    pub heir: ClusterId,
    pub copies: Copies,
    /// `None` if the index only saves progress.
    pub at_cut: Option<AtCut>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AtCut {
    pub cut: BackupCut,
    pub writers: BTreeMap<ContainerId, SavedFeed>,
    /// `None` if the cluster is not secure.
    pub access: Option<Attachment>,
    /// The run's later attachments are for later backups.
    pub next_attachment: u64,
    /// They hold for every restore of this backup.
    pub assurances: Assurances,
    pub shortfall: Shortfall,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SavedFeed {
    pub attachments: Vec<Attachment>,
    pub newest: Vec<WriterEvent>,
}

/// An index that has been read.
#[derive(Clone, Debug)]
pub struct Backup {
    pub name: IndexName,
    pub(crate) index: Index,
}

#[derive(Clone, Debug)]
pub struct Summary {
    pub source: ClusterId,
    /// Of every stream, with the changelogs of groups that have state.
    pub cut: Cut,
    pub groups: usize,
    pub event_bytes: u64,
    pub assurances: Assurances,
    pub shortfall: Shortfall,
}

impl Backup {
    pub fn decode(name: IndexName, bytes: &[u8]) -> Result<Self> {
        Ok(Self { name, index: decode(bytes)? })
    }

    /// `None` if it is half-written, or has just been deleted.
    #[anabranch_platform::boxed]
    pub async fn read(target: &Target, name: IndexName) -> Result<Option<Self>> {
        let backup = match target.read_file(&name.to_string()).await {
            Err(Error::NotFound(_)) => return Ok(None),
            bytes => Self::decode(name, &bytes.inspect(|it| learn_level(&target.env, it))?)?,
        };
        if backup.is_credible(target).await? {
            return Ok(Some(backup));
        }
        match target.has(&name.to_string()).await? {
            true => Err(Error::Damaged(format!("{name} names far more objects than the location has"))),
            false => Ok(None),
        }
    }

    /// A few bytes can name more objects than any memory holds. So a great number is believed only if most of a sample exist.
    async fn is_credible(&self, target: &Target) -> Result<bool> {
        let mut ranges = Vec::new();
        for (&key, copy) in &self.index.copies {
            ranges.extend(copy.objects().into_iter().map(|(uploader, numbers)| (key, uploader, numbers)));
        }
        let count =
            ranges.iter().map(|(.., numbers)| numbers.end - numbers.start).fold(0, u64::saturating_add);
        if count <= UNCHECKED_OBJECTS {
            return Ok(true);
        }
        let (step, folder) = (count / SAMPLED_OBJECTS, self.folder());
        let (mut sample, mut skip) = (Vec::new(), step / 2);
        for ((container, stream), uploader, mut numbers) in ranges {
            while skip < numbers.end - numbers.start && (sample.len() as u64) < SAMPLED_OBJECTS {
                (numbers.start, skip) = (numbers.start + skip, step);
                sample.push(format!(
                    "{folder}{}",
                    BackupObject { container, stream, number: numbers.start, uploader }
                ));
            }
            skip = skip.saturating_sub(numbers.end - numbers.start);
        }
        let found = try_join_all(Vec::from_iter(sample.iter().map(|it| target.has(it)))).await?;
        Ok(2 * found.into_iter().filter(|it| *it).count() > sample.len())
    }

    /// The backup with that number, or else the newest. It never takes an older one in place of one that is damaged.
    pub async fn find(target: &Target, contents: &Contents, number: Option<u64>) -> Result<Self> {
        let mut listed = contents.clone();
        'listings: loop {
            for name in listed.backups().rev() {
                if number.is_some_and(|it| it != name.number) {
                    continue;
                }
                if let Some(backup) = Self::read(target, name).await? {
                    return Ok(backup);
                }
                // A standby deletes an index only once there are newer ones.
                let now = target.contents().await?;
                if !now.indexes.contains(&name) {
                    listed = now;
                    continue 'listings;
                }
            }
            return Err(Error::Invalid(match (number, listed.runs.is_empty()) {
                (_, true) => "this location holds no backups; check its path".into(),
                (None, false) => {
                    "no backup here is complete; run `anabranch backup` again to finish one".into()
                }
                (Some(number), false) => {
                    format!("there is no complete backup {number} here; see `anabranch backup list`")
                }
            }));
        }
    }

    pub fn summary(&self) -> Result<Summary> {
        let (Index { source, .. }, saved) = (&self.index, &self.at_cut()?.cut);
        let mut cut = saved.cut.clone();
        cut.positions.iter_mut().for_each(|it| it.cluster = Some(*source));
        let (event_bytes, assurances) = (self.event_bytes(), self.at_cut()?.assurances);
        Ok(Summary {
            source: *source,
            cut,
            groups: Catalog::decode(saved)?.group_count(),
            event_bytes,
            assurances,
            shortfall: self.at_cut()?.shortfall.clone(),
        })
    }

    /// Names the folder that a promotion would give its cluster.
    pub fn heir(&self) -> ClusterId {
        self.index.heir
    }

    pub(crate) fn require_source(&self, expected: ClusterId) -> Result<()> {
        let (what, found) = ("this location of backups".into(), self.index.source);
        (found == expected).then_some(()).ok_or(Error::WrongCluster { what, found, expected })
    }

    pub(crate) fn at_cut(&self) -> Result<&AtCut> {
        self.index.at_cut.as_ref().ok_or_else(|| Error::Damaged(format!("{} has no cut", self.name)))
    }

    pub(crate) fn event_bytes(&self) -> u64 {
        self.index.copies.values().map(StreamCopy::event_bytes).fold(0, u64::saturating_add)
    }

    pub(crate) fn folder(&self) -> String {
        cluster_folder(self.index.heir)
    }

    pub(crate) fn objects(&self) -> Vec<BackupObject> {
        let mut all = Vec::new();
        for (&(container, stream), copy) in &self.index.copies {
            for (uploader, numbers) in copy.objects() {
                all.extend(numbers.map(|number| BackupObject { container, stream, number, uploader }));
            }
        }
        all
    }

    pub(crate) fn needs(&self, object: &BackupObject) -> bool {
        let copy = self.index.copies.get(&(object.container, object.stream));
        copy.is_some_and(|it| it.uploader_of(object.number) == Some(object.uploader))
    }

    pub(crate) fn attachments(&self) -> impl Iterator<Item = Attachment> {
        let of = |it: &AtCut| {
            Vec::from_iter(it.writers.values().flat_map(|it| it.attachments.clone()).chain(it.access))
        };
        self.index.at_cut.iter().flat_map(of)
    }

    pub(crate) async fn read_access(&self, target: &Target) -> Result<Option<AccessRecords>> {
        let Some(attachment) = self.at_cut()?.access else { return Ok(None) };
        read_attachment(target, attachment).await.map(Some)
    }

    /// In no order.
    pub(crate) async fn read_writers(&self, target: &Target) -> Result<Vec<(ContainerId, Vec<WriterEvent>)>> {
        let (mut all, mut reads) = (Vec::new(), Vec::new());
        for (&container, SavedFeed { attachments, newest }) in &self.at_cut()?.writers {
            all.push((container, newest.clone()));
            for &attachment in attachments {
                reads.push(
                    async move { Ok::<_, Error>((container, read_attachment(target, attachment).await?)) },
                );
            }
        }
        all.extend(stream::iter(reads).buffered(CONCURRENT_FILES).try_collect::<Vec<_>>().await?);
        Ok(all)
    }
}

/// Every complete backup, with the oldest first. One whose index is damaged has the error in place of its summary.
pub async fn list(target: &Target) -> Result<Vec<(IndexName, Result<Summary>)>> {
    let contents = target.contents().await?;
    contents.require_unpromoted()?;
    let describe = async |name| match Backup::read(target, name).await {
        Err(error) if !error.is_refusal() => Err(error),
        read => Ok(read.transpose().map(|backup| (name, backup.and_then(|it| it.summary())))),
    };
    let all: Vec<_> =
        stream::iter(contents.backups().map(describe)).buffered(CONCURRENT_FILES).try_collect().await?;
    Ok(all.into_iter().flatten().collect())
}

async fn read_attachment<T: DeserializeOwned>(target: &Target, attachment: Attachment) -> Result<T> {
    match target.read_file(&attachment.to_string()).await {
        Err(Error::NotFound(_)) => Err(Error::Damaged(format!("{attachment} is missing"))),
        bytes => decode(&bytes?),
    }
}
