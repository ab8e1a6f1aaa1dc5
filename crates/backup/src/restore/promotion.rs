//! What a restore in place does to its location, whose older backups it uses up.

use anabranch_model::{Error, Result};

use crate::contents::{ATTACHMENTS, Contents, FOLDER, promotion_file};
use crate::index::Backup;
use crate::needs::{Inventory, Needed, require_faultless};
use crate::target::Target;
use crate::tuning::LISTING_BUDGET;
use crate::verify::Verifier;

/// Reads every file that some older backup could do without, so none of those is whole unless this one is. The other
/// files are checked as far as time allows.
pub async fn check(verifier: &mut Verifier, contents: &Contents, backup: &Backup) -> Result<()> {
    let target = &verifier.target.clone();
    let checks = async {
        let older = Vec::from_iter(contents.backups().filter(|it| *it < backup.name));
        if let Some(shared) = Needed::by_all(target, older).await? {
            let faults = verifier.faults(backup, |it| !shared.contains(it)).await?;
            require_faultless(target, backup.name, faults).await?;
        }
        let rest = async {
            let missing = Inventory::list(target, backup).await?.faults(backup);
            require_faultless(target, backup.name, missing).await?;
            require_faultless(target, backup.name, verifier.faults(backup, |_| true).await?).await
        };
        target.env.timeout(LISTING_BUDGET, rest).await.unwrap_or_else(|| {
            tracing::warn!("the objects that all backups here share are too many to check now; the cluster will report any damage");
            Ok(())
        })
    };
    checks.await.map_err(|error| match error {
        Error::Damaged(what) => Error::Damaged(format!(
            "{what}, so it has not been promoted; restore an earlier backup with --number and --long-term, or accept the \
             damage with --unverified"
        )),
        other => other,
    })
}

/// Claims the location, so that no run or prune can go on. It fails with `Error::Superseded`, and keeps the claim, if the
/// location has changed since the backup was chosen from `chosen_from`.
pub async fn claim(target: &Target, nonce: u64, mut chosen_from: Contents) -> Result<()> {
    target.write_file(&promotion_file(nonce), Vec::new()).await?;
    let contents = target.contents().await?;
    if let Err(error) = contents.require_no_promoter_but(Some(nonce)) {
        withdraw(target, nonce).await?;
        return Err(error);
    }
    chosen_from.promoters.insert(nonce);
    (contents == chosen_from).then_some(()).ok_or(Error::Superseded)
}

pub async fn withdraw(target: &Target, nonce: u64) -> Result<()> {
    target.delete(&[promotion_file(nonce)]).await
}

/// If this nonce has claimed the location, deletes the backups' own files, except the one that says so.
pub async fn tidy(target: &Target, nonce: u64) -> Result<()> {
    let mut files = target.list(FOLDER).await?;
    if files.remove(&promotion_file(nonce)).is_none() {
        return Ok(());
    }
    files.extend(target.list(ATTACHMENTS).await?);
    target.delete(&Vec::from_iter(files.into_keys().filter(|it| Contents::is_own(it)))).await
}
