//! Shows whether a backup could be restored, and changes nothing.

use std::collections::BTreeMap;

use anabranch_model::{Error, Result};
use futures::{StreamExt, stream};

use crate::contents::Contents;
use crate::index::Backup;
use crate::needs::{Fault, Needed};
use crate::progress::Progress;
use crate::restore::Seeds;
use crate::target::Target;
use crate::tuning::CONCURRENT_OBJECTS;

/// Reads every byte of the backup, and builds all that a restore would. Gives what is wrong with it.
///
/// It fails with `Error::NotFound` if the backup is pruned meanwhile.
#[anabranch_platform::boxed]
pub async fn verify(target: &Target, backup: &Backup, progress: &Progress) -> Result<Vec<String>> {
    Verifier::new(target, progress).problems(backup).await
}

/// As [`verify`], but it goes on with a later backup if one is pruned meanwhile.
pub async fn verify_newest(target: &Target, progress: &Progress) -> Result<(Backup, Vec<String>)> {
    let mut verifier = Verifier::new(target, progress);
    loop {
        let contents = target.contents().await?;
        contents.require_unpromoted()?;
        let backup = Backup::find(target, &contents, None).await?;
        match verifier.problems(&backup).await {
            Err(Error::NotFound(_)) => {}
            problems => return Ok((backup, problems?)),
        }
    }
}

/// It reads no file twice, so it can catch up with a standby that replaces its backups every second.
pub(crate) struct Verifier {
    pub target: Target,
    pub progress: Progress,
    /// What is wrong with each file that has been read, if anything is.
    verdicts: BTreeMap<Needed, Option<String>>,
}

impl Verifier {
    pub fn new(target: &Target, progress: &Progress) -> Self {
        Self { target: target.clone(), progress: progress.clone(), verdicts: BTreeMap::new() }
    }

    /// Reads those of the backup's files that are `chosen`.
    pub async fn faults(&mut self, backup: &Backup, chosen: impl Fn(&Needed) -> bool) -> Result<Vec<Fault>> {
        let (mut files, folder, target) = (Needed::by(backup), backup.folder(), self.target.clone());
        let mean_bytes = backup.event_bytes() / files.len().max(1) as u64;
        files.retain(chosen);
        let unread = Vec::from_iter(files.iter().copied().filter(|it| !self.verdicts.contains_key(it)));
        self.progress.begin("verifying", mean_bytes * unread.len() as u64);
        let read = |file: Needed| {
            let (target, folder) = (target.clone(), folder.clone());
            target.env.clone().spawn(async move { (file, file.read(&target, &folder).await.map(drop)) })
        };
        let mut reads = stream::iter(unread).map(read).buffered(CONCURRENT_OBJECTS);
        while let Some((file, read)) = reads.next().await {
            self.verdicts.insert(file, problem_in(read)?);
            self.progress.advance(mean_bytes as usize);
        }
        Ok(files
            .into_iter()
            .filter_map(|file| Some(Fault { file, what: self.verdicts[&file].clone()? }))
            .collect())
    }

    /// All that it has found to be missing or damaged.
    pub fn faulty(&self) -> impl Iterator<Item = Needed> {
        self.verdicts.iter().filter(|(_, verdict)| verdict.is_some()).map(|(file, _)| *file)
    }

    async fn problems(&mut self, backup: &Backup) -> Result<Vec<String>> {
        let mut problems = Vec::from_iter(self.faults(backup, |_| true).await?.into_iter().map(|it| it.what));
        let unbuilt = problem_in(
            Seeds::build(&self.target, &Contents::default(), backup, backup.heir(), true).await.map(drop),
        )?;
        problems.extend(unbuilt.filter(|it| !problems.contains(it)));
        match self.target.has(&backup.name.to_string()).await? {
            true => Ok(problems),
            false => {
                Err(Error::NotFound(format!("backup {} has been pruned meanwhile, and", backup.name.number)))
            }
        }
    }
}

fn problem_in(outcome: Result<()>) -> Result<Option<String>> {
    match outcome {
        Err(Error::Damaged(what) | Error::Malformed(what) | Error::Unreadable(what)) => Ok(Some(what)),
        other => other.map(|()| None),
    }
}
