//! Backs up a cluster that has stopped and has lost its registry, from its log servers' folders and long-term storage.
//!
//! The logs are found again (`journals`), and copied into a cluster within this process (`private_cluster`). Its owners take
//! them over as after any crash: they finish decided merges, and check the containers' orders against the controller's.
//! An ordinary backup is then taken of that. Nothing of the old cluster is changed (`overlay`), so a failure costs only time.

mod journals;
mod overlay;
mod private_cluster;

use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{Error, Result};
use anabranch_platform::Disk;
use anabranch_registry::records::LEAST_QUORUM;
use anabranch_storage::LongTerm;
use anabranch_wire::calls::log_server::ENTRY_CHARGE_BYTES;

use self::journals::Journals;
use self::overlay::{Overlay, find_folder};
use self::private_cluster::{PrivateCluster, out_of_step};
use crate::tuning::SPARE_LOG_BYTES;
use crate::{Kind, Progress, Run, Saved, Target};

pub struct OfflineBackup {
    /// The log servers', each with a name for messages.
    pub folders: Vec<(String, Arc<dyn Disk>)>,
    /// How many the cluster had. No folder can tell.
    pub log_servers: usize,
    /// Goes on though so many folders are missing or damaged that the logs' last entries may be gone.
    pub accepts_loss: bool,
    pub storage: Arc<dyn LongTerm>,
    /// Needed only if the cluster was once promoted, and shares its storage.
    pub storage_folder: Option<String>,
    /// The backup then restores only as a secure cluster. It has no tokens or quotas.
    pub was_secure: bool,
    pub scratch: Scratch,
    pub target: Target,
    /// How long it may go without progress.
    pub patience: Duration,
    pub progress: Progress,
}

/// Empty places, to be thrown away afterwards.
pub struct Scratch {
    pub disks: [Arc<dyn Disk>; LEAST_QUORUM],
    pub storage: Arc<dyn LongTerm>,
}

impl OfflineBackup {
    /// Some of its tasks last until the process ends.
    #[anabranch_platform::boxed]
    pub async fn run(&self) -> Result<Saved> {
        let (env, given, counted) = (&self.target.env, self.folders.len(), self.log_servers);
        if counted < given.max(LEAST_QUORUM) {
            let least = given.max(LEAST_QUORUM);
            return Err(Error::Invalid(format!(
                "--log-servers is {counted}, but there were at least {least}"
            )));
        }
        // Each try may settle undecided commits in its own way, so it must build on no other backup.
        if !self.target.contents().await?.indexes.is_empty() {
            return Err(Error::Invalid(
                "that location has been used; an offline backup needs an empty one".into(),
            ));
        }
        self.progress.begin("reading the log servers' folders", 0);
        let journals = Journals::open(env, &self.folders).await?;
        if !self.accepts_loss {
            journals.require_enough(counted)?;
        }
        let storage = Target::new(env, self.storage.clone(), Some(self.patience));
        let folder = find_folder(&storage, journals.cluster, self.storage_folder.as_deref()).await?;
        let storage =
            Overlay::new(self.storage.clone(), folder, journals.cluster, self.scratch.storage.clone());
        let cluster = PrivateCluster::new(env, journals.cluster);
        tokio::select! {
            biased;
            error = cluster.failure() => Err(error),
            saved = self.back_up(&cluster, journals, storage) => saved,
            error = self.stall(&cluster) => Err(error),
        }
    }

    async fn back_up(&self, cluster: &PrivateCluster, journals: Journals, storage: Overlay) -> Result<Saved> {
        let charged_bytes: u64 = journals.sizes().map(|it| it + ENTRY_CHARGE_BYTES).sum();
        let importer = cluster.start_logs(&self.scratch.disks, 2 * charged_bytes + SPARE_LOG_BYTES).await?;
        self.progress.begin("copying the logs", journals.sizes().sum());
        let containers = journals.import_all(&importer, &self.progress).await?;

        let client = cluster.start_owners(Arc::new(storage)).await?;
        cluster.await_takeovers(&client, containers, &self.progress).await?;
        let mut run = Run::start(&client, &self.target, Kind::Single, &self.progress).await?;
        if self.was_secure {
            run.note_access_lost();
        }
        let saved = run.back_up().await;
        client.status().await?.read_only.map_or(saved, |evidence| Err(out_of_step(&evidence)))
    }

    /// Servers wait for ever for what is missing, since it may come back. Here it will not.
    async fn stall(&self, cluster: &PrivateCluster) -> Error {
        loop {
            let before = self.progress.step();
            self.target.env.sleep(self.patience).await;
            if self.progress.step() == before {
                let (doing, troubles) = (before.doing, cluster.troubles().await);
                return Error::Unavailable(format!(
                    "the backup has got no further in {:?} of {doing}: {troubles}. If it is only slow, raise --wait",
                    self.patience
                ));
            }
        }
    }
}
