//! Claims the long-term storage of `anabranch up`, if that lies within its data folder.
//!
//! A cluster that has been stopped cannot tell whether it is a copy, and so deletes nothing older. But a copy of this
//! folder has a storage of its own, and the folder is locked, so no other cluster can need these objects.

use std::convert::Infallible;
use std::io;
use std::path::Path;

use anabranch_registry::Registry;
use anabranch_registry::records::{DeletionClaim, LogServerRecord, StorageClaim};
use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};

/// Whether `storage` is a plain folder in its parent, with no link or mount that may lead to another cluster's.
pub fn is_within_its_parent(storage: &Path) -> io::Result<bool> {
    let look =
        |path: &Path| statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::TYPE | StatxFlags::MNT_ID);
    let (found, parent) = (look(storage)?, look(&storage.join(".."))?);
    let [mount, parents] = [&found, &parent].map(|it| (it.stx_mnt_id, it.stx_dev_major, it.stx_dev_minor));
    Ok(FileType::from_raw_mode(found.stx_mode.into()) == FileType::Directory && mount == parents)
}

/// A claim names the log servers as they run, so it is made again whenever one starts.
pub async fn keep_claimed(registry: &Registry) -> Infallible {
    let mut servers = registry.follow::<LogServerRecord>();
    loop {
        servers.next().await;
        let claim = async {
            registry.cluster().await?;
            StorageClaim::make(registry).await?;
            DeletionClaim::make(registry, true).await
        };
        if let Err(error) = claim.await {
            tracing::warn!(%error, "cannot claim the storage, so old objects may be held");
        }
    }
}

#[test]
fn storage_behind_a_link_or_a_mount_may_be_another_clusters() {
    let folder = tempfile::tempdir().unwrap();
    let (own, linked) = (folder.path().join("own"), folder.path().join("linked"));
    std::fs::create_dir(&own).unwrap();
    std::os::unix::fs::symlink(&own, &linked).unwrap();
    let verdicts = [&*own, &linked, Path::new("/proc")].map(|it| is_within_its_parent(it).unwrap());
    assert_eq!(verdicts, [true, false, false]);
}
