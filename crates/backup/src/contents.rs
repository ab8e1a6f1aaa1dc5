//! The names of a target's files. One short listing shows its runs and backups, and whether it has been promoted.

use std::collections::BTreeSet;
use std::fmt;

use anabranch_host::backup::Uploader;
use anabranch_model::{Error, Result, Timestamp};
use serde::{Deserialize, Serialize};

pub const FOLDER: &str = "backups/";
pub const ATTACHMENTS: &str = "backup-attachments/";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display, strum::EnumString)]
#[strum(serialize_all = "lowercase")]
pub enum Kind {
    /// No backup, but only how far the copying has come.
    Progress,
    /// One of the many that `--follow` takes, and deletes by itself.
    Standby,
    /// It stays until someone prunes it.
    Single,
}

/// They sort by age, whatever the clocks have done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct IndexName {
    pub run: Uploader,
    pub number: u64,
    pub kind: Kind,
    /// The backup has all that was acknowledged before this, by the clock of the machine that took it.
    pub time: Timestamp,
}

/// A file that several indexes may share: news of named writers, or tokens and quotas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Attachment {
    pub run: Uploader,
    pub number: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Contents {
    pub(crate) runs: BTreeSet<Uploader>,
    pub(crate) indexes: BTreeSet<IndexName>,
    /// No run has written to the folder of any higher container.
    pub(crate) containers: u32,
    /// The nonce of each restore that has claimed the objects for its cluster.
    pub(crate) promoters: BTreeSet<u64>,
}

pub fn run_file(run: Uploader) -> String {
    format!("{FOLDER}run-{run}")
}

pub fn containers_file(count: u32) -> String {
    format!("{FOLDER}containers-{count}")
}

pub fn promotion_file(nonce: u64) -> String {
    format!("{FOLDER}promoted-{nonce}")
}

impl Contents {
    /// Names that it does not know are passed over.
    pub fn of(names: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        let mut contents = Self::default();
        for name in names {
            contents.add(name.as_ref());
        }
        contents
    }

    /// Whether a run or a promotion gives a file this name. Anything else in their folders is someone else's.
    pub(crate) fn is_own(name: &str) -> bool {
        Self::default().add(name).is_some() || Attachment::parse(name).is_some()
    }

    fn add(&mut self, name: &str) -> Option<()> {
        match name.strip_prefix(FOLDER)?.split_once('-')? {
            ("run", run) => _ = self.runs.insert(Uploader::parse(run).filter(|it| run_file(*it) == name)?),
            ("containers", count) => {
                let count =
                    count.parse::<u16>().ok().map(u32::from).filter(|it| containers_file(*it) == name)?;
                self.containers = self.containers.max(count);
            }
            ("promoted", nonce) => {
                self.promoters.insert(nonce.parse().ok().filter(|it| promotion_file(*it) == name)?);
            }
            ("index", rest) => {
                let index = IndexName::parse(rest).filter(|it| it.to_string() == name)?;
                self.runs.insert(index.run);
                self.indexes.insert(index);
            }
            _ => return None,
        }
        Some(())
    }

    /// The oldest comes first. One that is half-written is among them, and reading it shows that.
    pub fn backups(&self) -> impl DoubleEndedIterator<Item = IndexName> + Clone + use<> {
        Vec::from_iter(self.indexes.iter().copied().filter(|it| it.kind != Kind::Progress)).into_iter()
    }

    pub fn require_unpromoted(&self) -> Result<()> {
        self.require_no_promoter_but(None)
    }

    pub(crate) fn require_no_promoter_but(&self, own: Option<u64>) -> Result<()> {
        match self.promoters.iter().find(|it| Some(**it) != own) {
            None => Ok(()),
            Some(&other) => Err(Error::Invalid(format!(
                "this location has been promoted, as its file {} says: it is now a cluster's long-term storage, and holds \
                 no backups; give that cluster's backups another location",
                promotion_file(other)
            ))),
        }
    }
}

impl IndexName {
    pub(crate) fn of_file(name: &str) -> Option<Self> {
        Contents::of([name]).indexes.pop_first()
    }

    fn parse(text: &str) -> Option<Self> {
        let [number, kind, time, run] = Vec::from_iter(text.split('-')).try_into().ok()?;
        let (number, time) = (number.parse().ok()?, Timestamp(time.parse().ok()?));
        Some(Self { run: Uploader::parse(run)?, number, kind: kind.parse().ok()?, time })
    }
}

impl fmt::Display for IndexName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{FOLDER}index-{}-{}-{}-{}", self.number, self.kind, self.time.0, self.run)
    }
}

impl Attachment {
    pub fn parse(name: &str) -> Option<Self> {
        let (run, number) = name.strip_prefix(ATTACHMENTS)?.split_once('-')?;
        Some(Self { run: Uploader::parse(run)?, number: number.parse().ok()? })
            .filter(|it| it.to_string() == name)
    }
}

impl fmt::Display for Attachment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{ATTACHMENTS}{}-{}", self.run, self.number)
    }
}
