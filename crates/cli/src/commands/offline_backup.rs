//! `anabranch backup offline`.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anabranch_backup::{OfflineBackup, Progress, Saved, Scratch};
use anabranch_platform::{Disk, Env, RealDisk};
use anabranch_storage::Location;
use anyhow::{Context, Result, ensure};
use clap::Args;

use crate::connection::ClientArgs;
use crate::output::note;

#[derive(Args)]
pub struct Settings {
    /// Each stopped log server's --data-dir, or a copy that was made after they had all stopped
    #[arg(required = true, value_name = "FOLDER")]
    folders: Vec<PathBuf>,

    /// How many log servers the cluster had, with any that are down or lost. One may lack its folder
    #[arg(long, value_name = "COUNT")]
    log_servers: usize,

    /// The old hosts' --long-term
    #[arg(long, value_name = "LOCATION")]
    long_term: Location,

    /// The cluster's folder there, such as cluster-0123456789abcdef. Only a promoted cluster that shares its storage needs it
    #[arg(long, value_name = "NAME")]
    storage_folder: Option<String>,

    /// Whether the cluster was secure. Its tokens and quotas have gone with the registry
    #[arg(long, value_parser = ["on", "off"])]
    security: String,

    /// An empty location for the backup: a folder, or s3://bucket/prefix
    #[arg(long, value_name = "LOCATION")]
    to: Location,

    /// A new folder, with as much room as the log servers' folders take together. Delete it afterwards
    #[arg(long, value_name = "FOLDER")]
    scratch: PathBuf,

    /// Name whatever is missing or damaged, and save the rest. The backup may then lack acknowledged events
    // It saves what is left after a loss beyond the promises. It is off because such a backup looks like a whole one.
    // Use it once all that it names is known to be gone (journal/looking-for-damage.md).
    #[arg(long)]
    accept_loss: bool,
}

impl Settings {
    pub async fn back_up(&self, env: &Env, client: &ClientArgs, progress: &Progress) -> Result<Saved> {
        let storage = if let Location::Directory(folder) = &self.long_term { Some(folder) } else { None };
        for folder in self.folders.iter().chain(storage) {
            ensure!(folder.is_dir(), "there is no folder {}", folder.display());
        }
        let folders =
            self.folders.iter().map(|it| Ok((it.display().to_string(), lock(it, RealDisk::lock_to_read)?)));
        let backup = OfflineBackup {
            folders: folders.collect::<Result<_>>()?,
            log_servers: self.log_servers,
            accepts_loss: self.accept_loss,
            storage: self.long_term.connect(&env.with_tls(client.node_certs()?))?,
            storage_folder: self.storage_folder.clone(),
            was_secure: self.security == "on",
            scratch: self.scratch(env)?,
            target: super::backup::open(env, &self.to, client, Some(client.patience()))?,
            patience: client.patience(),
            progress: progress.clone(),
        };
        let saved = backup.run().await?;
        saved.gaps.iter().for_each(|gap| note(format_args!("gap: {gap}")));
        Ok(saved)
    }

    fn scratch(&self, env: &Env) -> Result<Scratch> {
        let path = &self.scratch;
        fs::create_dir(path)
            .with_context(|| format!("cannot make {}; --scratch must be new", path.display()))?;
        let disk = |name| lock(&path.join(name), RealDisk::lock);
        Ok(Scratch {
            disks: [disk("log-0")?, disk("log-1")?],
            more_disks: [disk("log-2")?, disk("log-3")?],
            storage: Location::Directory(path.join("objects")).connect(env)?,
        })
    }
}

fn lock(folder: &Path, how: fn(&Path) -> std::io::Result<RealDisk>) -> Result<Arc<dyn Disk>> {
    Ok(Arc::new(how(folder).with_context(|| format!("cannot use {}", folder.display()))?))
}
