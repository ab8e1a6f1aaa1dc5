//! The folders that have had this cluster's backups. Nothing at an empty folder can tell a new location from the mount
//! point beneath an old one, so the cluster remembers.

use anabranch_model::Checksum;
use serde::{Deserialize, Serialize};

use crate::tuning::MOST_BACKUP_FOLDERS;

/// Checksums of their paths. The one where a run last began comes first.
#[derive(Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct BackupFolders(Vec<Checksum>);

impl BackupFolders {
    pub fn contains(&self, folder: Checksum) -> bool {
        self.0.contains(&folder)
    }

    pub fn is_latest(&self, folder: Checksum) -> bool {
        self.0.first() == Some(&folder)
    }

    pub(super) fn note(&mut self, folder: Checksum) {
        self.0.retain(|it| *it != folder);
        self.0.insert(0, folder);
        self.0.truncate(MOST_BACKUP_FOLDERS);
    }
}
