//! Keeps a run from taking the empty mount point beneath its location for a new location.

use std::path::PathBuf;

use anabranch_client::Client;
use anabranch_model::{Checksum, Error, Result};
use anabranch_wire::calls::control::NoteBackupFolder;

/// A location that can be unmounted.
#[derive(Clone, Debug)]
pub struct Folder {
    /// It is absolute.
    pub path: PathBuf,
    /// Without links or `..`. Both spellings count, since a link may go with the mount that it is on.
    pub resolved: Option<PathBuf>,
    /// The operator has said that its earlier backups are gone on purpose.
    pub may_be_emptied: bool,
}

impl Folder {
    /// For a folder in which no run has announced itself.
    pub(crate) async fn require_new(&self, client: &Client) -> Result<()> {
        if self.may_be_emptied || !self.ask(client, false).await? {
            return Ok(());
        }
        Err(Error::Invalid(format!(
            "{} has had this cluster's backups, and lacks the files `backups/run-*` that they left, as if it had been \
             emptied or unmounted; mount it, or go on there by taking one backup with --afresh, which deletes nothing",
            self.path.display()
        )))
    }

    pub(crate) async fn note_used(&self, client: &Client) -> Result<()> {
        self.ask(client, true).await.map(drop)
    }

    /// Whether the cluster remembered the folder already.
    async fn ask(&self, client: &Client, is_used: bool) -> Result<bool> {
        let mut is_known = false;
        for path in self.resolved.iter().filter(|it| **it != self.path).chain([&self.path]) {
            let folder = Checksum::of(PathBuf::from_iter(path.components()).as_os_str().as_encoded_bytes());
            is_known |= client.query(&NoteBackupFolder { folder, is_used }).await?;
        }
        Ok(is_known)
    }
}
